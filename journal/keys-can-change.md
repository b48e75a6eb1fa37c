# Keys can change

**The problem.** A renewal kept its key, so a key that had once leaked was good for ever. Every broker's machine held the root's key, and the only remedy for its loss was a new cluster and 14 companies' invitations.

## What was built

- **A renewal certifies a new key.** The certificate names its holder's first key, so the register and all revocations work unchanged, and a revocation voids every key of the party.
  The dialler asks before its first request, so even a command that lasts one round trip is renewed. It signs the request, as a proxy that inspects TLS could otherwise put in a key of its own.
- **The root signs numbered intermediates.** A broker looks at its `authority` folder every 2 s, renews itself, and tells its links, whose diallers then ask.
- **The directory records each key** that a broker certifies or sees. Once all brokers have recorded a newer intermediate, the earlier ones are void. They then count only for keys that are recorded, and for no broker.
  Every party keeps that number beside its key.

## Options

These were weighed by reasoning. Only the chosen ones were built.

| Question | Not chosen | Why |
| --- | --- | --- |
| How does the old intermediate end? | Everyone must renew before the operator voids it | A laptop in a drawer would need an invitation. With recorded keys, it comes back by itself. |
| | It expires after a year | An operator who forgets would stop all companies at once. It lasts as long as the root, and ends by replacement. |
| How does the new one travel? | Through the cluster, by a request | Then a broker that was broken into gets it too. It travels as the first one did. No peer renews a broker across intermediates either. |
| Does a renewal void the old key? | Yes | A profile that is copied to a CI server, a read-only secret and a restored backup would all stop working. That was [reversed later](bugs/2420-an-old-key-renews-itself.md). |
| Who signs brokers' certificates? | The root alone | It would have to come out of the safe every year. |

## Traps

- **The roots of 0.5.0 have a path length of 0,** which seems to forbid any intermediate. RFC 5280 (4.2.1.9) does not count one that has its issuer's name, and OpenSSL follows that, in its strict mode too. So ours has the root's name and another key.
  Go counts it anyway, so such a root gets [a twin](bugs/2063-prometheus-refused-an-upgraded-cluster.md). New roots have a length of 1.
- **The root itself has the root's name,** and a random serial number. Shown as an intermediate, it would have outranked all real ones. An intermediate must have another key.
- **A key and its certificate were two files.** A crash between the two renames, or two commands at once, would have parted them. From the first renewal on, both are in `key.pem`.
- **TLS knows nothing of void intermediates.** Our first version checked only the proof inside it, so the holder of an old one could still have ended the TLS connection and relayed that proof.
  A broker now signs the hash of its own TLS certificate, as it did for a public one. An invitation carries the number too.
- **A broker could void all intermediates,** by naming a huge number. A party believes no number above that of the intermediate which it is shown.

## What it does not do

Whoever has used a stolen intermediate or key before the replacement has a recorded key, and stays until that name is revoked. Open links stay open. Browsers and callers of `/v1` check only the root. Receipts and snapshots that were signed under an earlier intermediate still count, as they guard saved data.
The root cannot be replaced, and a migrated cluster's has been on its brokers.

## On a fleet

Release 0.5.0 wrote and ran the `night` fleet, of 3 brokers and 28 hosts, and enrolled two customers. This release then started on those files, unchanged, and `members` named the brokers as holding the root.
While six runs stepped, `convoy rotate` ran twice, 11 s apart, and the root's key was taken away. All 31 nodes had new keys and had voided the earlier intermediate 3.4 and 3.0 s after the command began.
No unit was rebuilt, and all 36,006 rows were those of `convoy reference`. The customer who had been away throughout got in, and was renewed by her first `status`.
`tests/trust/test_changing_keys.py` does the like with one broker down.

A tester upgraded two fleets and a deployment of 0.5.0 with runs under way, and rotated each at least twice. A unit restored from a snapshot of 0.5.0, and an invitation of 0.5.0 still worked.
In the deployment, `authority` was copied to one machine at a time, and a broker was added while the root was away. A machine from an old backup was refused until it had the new `authority`.
A certificate of 100 days was renewed with a new key. Every row equalled the reference. A restore of all brokers found [1620](bugs/1620-a-restore-forgets-renewed-keys.md).
