# When more is lost than the log can bear

*Overrides, write-offs, generations and twins are gone since 0.7.0: see [never continued](never-continued.md).*

## The problem

The log is safe while at most a minority lacks data. Beyond that it went on without a word. With two emptied disks and a lagging
third, a run's saved step fell from 6,060 to 1,520, a finished batch vanished, and every broker showed `up`. A restore of every
broker let a revoked customer back in. The merge trusts its peers' memory, and two empty peers confirm each other.

## What counts as evidence

| Option | Outcome |
| --- | --- |
| Halt whenever a majority starts without a witness | Rejected: every power cut would need an operator. |
| Hosts keep each broker's count of commits | Rejected on paper. It is one number for all logs, but a late host cannot tell two disks lost at once from two lost a week apart. |
| Hosts keep saved steps and a digest of the directory | Rejected on paper: it needs a survey of masters for each dial, and misses an epoch that hosts have already fenced. |
| **Hosts keep signed log positions** | Chosen. A position is true for ever, so it can be checked at any time by one replica, and the log already had `known` for "saved, though not here". |
| **A merge counts the members that have forgotten** | Chosen too. It needs no host, and acts before the first election. It halts even if the third copy happens to be whole, since nothing can show that. |

Receipts are signed because a supplier could otherwise halt everyone. Signatures are checked only for receipts that have news, so a broker
that 256 hosts dial at once checks none. A sample of 32 runs is enough, as one loss halts all logs, and an old disk lacks the newest records.

The halt is for the whole cluster, and not for one log. A lost directory entry can concern any run or customer, and a frozen log lets
the operator put a better disk back before a stale copy wins a higher epoch.

Revocations also lie beside the credentials, so an override does not undo them. Carrying them in receipts was rejected: even hashed,
they would let a supplier test who has been revoked.

## What we got wrong

The simulator of disasters failed 4 of its first 200 seeds, and 30 of 800 after the first fixes.

- **Positions were not unique.** Restored brokers elect the next epoch again, and write other records at the lost positions. The stride
  of epochs now comes from the brokers' lives, so two histories meet once in 16,384 times. This one was found on paper.
- **An era began at the next election, whenever that was,** and so excused a loss long after a write-off. Masters now resign at once.
- **Accepting a loss cleared `known`.** The emptied founders of a log that had moved away then elected a master of an empty log beside
  the real one. Now `known` falls only to the best copy that a search of all former members finds.
- **A follower of the directory held the lost records, but could not stand,** and the log stalled with no reason given. It now stands.
- **A disk that was put back during the halt was outvoted** by two brokers that had merged before it came. All now merge again.
- **A former member refused every candidate** for a log whose later members had all lost it. It now asks again at an override.
- **A false alarm,** in 1 of 2,500 seeds with no loss: a founder told its peers that it had merged, and died before that was on its disk.

A real fleet on two busy cores showed one more. An override a second after the brokers' start came before their merges had ended, so they found
the same loss again, and halted again. The simulator of disasters always waits before it overrides. An override now waits up to 4 s for
those merges. Letting it excuse every broker that is still forgetful was rejected on paper: one that is emptied later hears of the same override.

## What is left

With whole machines restored and no host up, nothing knows. A loss within the last second before every broker died may be on no receipt.

## An operator's steps in full

**A machine is gone.** While a majority is left, nothing is lost and runs go on. After 5 minutes its logs are copied to the other
brokers, if those have enough machines. Start a new broker, and run
`convoy broker replace broker-2 broker-4 10.0.0.4:443 --wait`. A removal is refused if too few brokers or
machines would be left, and waits while a broker that stays is down. A dead broker that has the only copies needs an override.
A removed name is never used again. Stop a removed broker that is still running: it only turns callers away.

**A majority is gone.** Its runs are `stalled`, with the brokers in `waiting_for`. If they cannot be brought back, `convoy broker override broker-1 broker-2` says what may be lost, and changes
nothing. With `--accept-loss`, each log goes on from the best copy that is left, once every other broker is up or written off:

- A run may lose its newest saved steps, so its `saved_step` can go down. They are computed again, to the same bits.
- A run with no replica left fails.
- The newest batches, deletions, enrolments and revocations may be undone.
- A written-off broker [must never run again](../docs/guarantees.md): disable its service, and take it out of profiles.
- Logs have fewer replicas until brokers are added; then they get their full number, and spread over the machines, by themselves.
- If none of the directory's replicas is left, it goes on from the best copy on another broker, as every broker follows it.
- The retention is suspended until you set it again. If any log was at risk, open invitations are void.

A broker keeps 128 MiB for deletions (a quarter of a disk under 512 MiB). So `convoy delete` works on full disks, also on
the runs that they have stalled. Delete until `convoy broker list` shows the brokers `up`, which takes about 100 MB. If something else has
used up that reserve, free some space first. A log that has most of its replicas on full disks cannot move, so make room before you replace them.

**To back up,** as the broker's user or root, take one broker at a time: stop it, copy its `data` into a new, empty folder, start it, and wait for `/health`. An atomic snapshot of the file
system needs no stop; a plain copy of a running broker's files is unsound. Copy `broker.toml`, `credentials` and `authority` once, and guard them
as you do the keys. Never copy the witness.

**To restore,** stop the brokers that need it, move each one's `data` aside, put its own backup into an **empty** `data`, and start them. Leave `credentials` alone if it
survives: it keeps revocations in force, and shows that the store is old. If a majority was restored or emptied, and anything
[shows that this may have lost something](../docs/log.md#losses), all brokers halt in the state `data lost`. Runs show `stalled`, and other requests fail with the reason.

Never copy a backup over other data. A crash leaves `logs.sqlite-wal`, which SQLite would replay onto the backup, and so ruin it. A broker refuses to start on
such a mix if the backup has `logs.closed`, which a clean stop leaves. Backups from 0.4.0 lack that file.

Restored brokers know no address that is newer than their backups. So first put a founder's present `address` in every `broker.toml`.
If two later brokers have both moved since, one must answer at its old address until step 3.

1. `convoy broker override` lists the evidence. If a newer disk exists after all, start its broker on it.
2. With all brokers up or written off, run `convoy broker override --accept-loss` on a broker's machine, as its user. Runs go on from the best copy, to the same bits.
   If that would erase entries of the directory that a broker still holds, the command first names that broker, and must be repeated.
3. Submit missing batches again, and repeat newer revocations, deletions, cancellations, invitations, changes of address and settings. The retention is suspended until you set it again,
   and every open invitation is void. A supplier's runs wait until [all its hosts have dialled](../docs/supplier.md#closing-and-reopening). Take new backups, as older ones will be [set aside](../docs/log.md).

**If whole machines are restored,** only hosts, clients and brokers that ran on can know. Until step 3, keep everyone who was revoked since the backup from reaching them.

**If histories have parted,** as when a rebuilt site has founded a second cluster, `convoy broker override` lists them and goes ahead with nothing else.
Name a broker of the right one with `--keep BROKER --accept-loss`. The others set their stores aside, and are refilled. If that halts the cluster, go on at step 1.

**After most brokers have rebooted,** they cannot rule out such a restore. So customers and operators' changes wait until [most hosts have dialled](../docs/log.md#doubt), and `convoy broker list`
names the missing ones. A retired host counts as missing until it has run `convoy host leave`, or is revoked. If the hosts cannot come and nothing was restored, `convoy broker override --accept-loss` ends the wait.
That too suspends the retention and voids open invitations.

**The code.** Brokers that wait or have halted may have forgotten an operator's revocation, so `--accept-loss` then needs `--code`. It is in the file `override-code-*` in the
`credentials` of any broker that is up, and changes at every start. Run on that machine as the broker's user, the command finds it by itself.
