# 2420: A copy of a replaced key still worked, and renewed itself (fixed)

**How it showed.** A customer renewed its key and used the new one. After the broker's restart, a copy of the old key was admitted and got a new key of its own. Found by a review of the documents of 7361b0ec (K5).

**Cause.** A renewal voided nothing. Only revoking the name ended its keys.

**Fix.** A renewed certificate names the key that it replaces. Once the new key has signed anything, the broker records `Replaced`, in the directory and [beside its credentials](2475-a-restore-and-then-a-rotation-lock-out-a-member.md).
That voids the old key, any other key that it has asked for, its dashboard sessions, and a person's open links. A host has one link to each broker, which its own next dial takes.

What keeps the owner in:

| Case | Why it goes on |
| --- | --- |
| A lost answer, a crash, a full or read-only folder | The new key signs nothing until it is saved. It then sends `Taken` at once, as a host may not dial for months. |
| Two commands renew one folder together | A lock lets one save its key, and the other takes that up. |
| A running program has the old key in memory | When refused, it reads the folder again. |
| `deployment/` has a machine's first key | `convoy deploy` renews it there. The old key did not ask for that renewal, so it stands beside the machine's own. |
| A broker's backup | Brokers' keys are not voided. Whoever has one has the intermediate too, and `rotate` ends both. |

| Not chosen | Why |
| --- | --- |
| Void the old key as the new one is certified | A lost answer would lock the party out. |
| The key that was certified last voids all others | After `rotate`, `deploy` and the host both renew. Copying the deployment's key over the host's would lock it out. So would copies that had renewed apart before the upgrade. |
| A time of grace | A thief renews within it. |

**Cost.** Nothing tells a thief's copy from the owner's. So a profile on a second machine, or a host's backup from before its last renewal, needs an invitation. A thief who renews first shuts the owner out, who is told why.
A key that was replaced before this fix is named by no certificate, and stays. A renewed certificate is about 220 bytes longer. One more message, and one more field in `Met`.

**Tests.** `test_a_copy_of_a_replaced_key_cannot_renew_itself` on a fleet, and `tests/broker/test_known_keys.py`.
