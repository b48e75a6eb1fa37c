# The archive, when the brokers are restored

**Stale:** deleting, ownership and restores are now as in [Brokers only add to an archive](add-only-archive.md).

## The problem

[The archive](archive.md) holds the only copy of most results, yet it was kept in step with the directory as if the directory were always right. After a restore it is not.
An old backup hid finished runs ([2002](bugs/2002-an-older-state-hid-finished-runs.md)), a drill deleted the real cluster's batches ([2003](bugs/2003-a-trial-restore-deleted-batches.md)),
and newer batches were out of reach ([2005](bugs/2005-batches-newer-than-the-backup.md)).

The rule now: **the archive is a log.** Nothing in it is replaced by less, one cluster may change it, and restored brokers learn from it. Each archive and each file stands by itself.
The options below were weighed on paper, unless a figure is given.

## Who may change it

A backup has the cluster's keys and all its history up to some point. So no id or secret tells a copy from the original.

| Option | Why not, or why |
| --- | --- |
| A mark with the cluster's id and generation | A copy of a stopped cluster, with its hosts, never halts. So it has the same generation. That is the case of 2003. |
| A mark with the directory's newest entry | It misses a drill on a fresh backup, while the real cluster is idle. |
| A mark with where the brokers' data lies | It misses cloned machines, and a restore in place that nobody notices. |
| A lease, renewed every few seconds | A write every few seconds for ever, and a version each in a bucket. A drill takes over while the real cluster rests. |
| Conditional writes | Folders and many S3 servers lack them, and they fence no delete. |
| Every `override --accept-loss` claims | A drill that follows the manual runs that command too. |
| Only a command claims | Safe, but a restore by the released manual would leave archiving stopped. |
| **A mark with the entry, the last override and the place; a command for the rest** | Chosen. |

`upkeep/ownership.py` has the rule. A **home** is a hash of the cluster, a machine's id and name, and a `data` folder. An **era** is a hash of the generation and the last `Vouched` entry.

| The cluster has | It is |
| --- | --- |
| No broker in a home of the mark | A stranger, which only reads until `convoy broker claim-archive`. |
| A home, the mark's era and the mark's entry | The owner. |
| A home and the era, but not the entry | A stranger: it was restored, and nobody has said so. |
| A home and a new era | The heir, as an operator has accepted a restore in place. It leaves a bid, and takes over after 7 s. An owner that still runs refuses the bid, which is what stops cloned machines. |

A mark is an empty file whose name says it all. So it needs no room, cannot be half read, and takes one listing to check. The greatest counts, so a late write of the last owner undoes no claim.
It is renewed only after a seal, a deletion, a `keep` or a change of the retention. The marks are listed again just before each delete.

An archive with no mark is taken beside one that the cluster owns, or if neither it nor the directory has an archived batch. Otherwise it needs a claim: we first took those of 7361b0ec unasked ([2366](bugs/2366-a-trial-of-the-upgrade-deleted-batches.md)).
A claim suspends the retention, which also waits while the brokers own no archive ([2363](bugs/2363-a-claim-revived-the-retention.md)).

## Which version of a run counts

A run has a version in its log, and one in each index of its batch's folder. A finished one beats an unfinished one, then [a failure that withholds rows](bugs/2360-a-restore-served-disputed-rows.md) wins, then more steps, then rows beat figures. On a tie the archive wins, as it was shown first.

| Option | Why not, or why |
| --- | --- |
| The archive's index always wins | With the archive away, restored brokers can finish a run that the archive has as cancelled. |
| The fuller index wins whole | Each history may have finished other runs. |
| Cancel the restored batch, then compare | Finished runs would show as `cancelled` meanwhile, and `wait` would return that. |
| **Choose for each run** | Chosen. An index that is best for all is sealed as it is, which writes nothing, so a drill can do it. Otherwise a new one is gathered. Only runs that the archive has as unfinished are stopped first. |

Every file of a version is read before that version displaces anything. An index now lists the runs that somebody deleted apart from those that it merely lacks, and only the former are deleted again.

## Batches that the directory never had

The index now holds the directory's record of the batch, with its key, so a repeated submission gives the same batch. One broker lists the archives' top folders each minute, and after each override.
For an index of 7361b0ec, the record is rebuilt from the statuses. Such an index does not say whose it is, and two clusters could share a folder then. So that batch is marked as kept.

`TakenIn` is a new entry. A `Batch` and then an `Archived` would have needed none, but between the two the directory has runs with no logs, which halts the brokers.

## Room, and damage

Files of rows that only deleted runs have go first, unread. To rewrite the rest takes room, so each archive holds a reserve of 2 MiB. No new batch is written until that is back.
We rejected removing a shared file from the full archive first, as other runs would then have one copy. A deletion's new files may go to one archive alone. The others keep their old files until they have the new.

## What we got wrong

- The mark first named only the homes of the directory's members. Two of 60 seeds of `sim.archive` wrote all of those off, and left strangers. It now names up to 12, by site and then by machine.
- A broker kept serving the end that it had last seen of a run, after the archive had given a fuller one. It now asks the archive about every sealed run.

## Costs

- One broker lists `owner/` every 2 s, and all of them together about as often again: some 90,000 requests a day for each bucket. Each round of work and each delete add one.
- After an override, nothing is archived or removed for about 12 s more.
- Brokers that all change their machines, names or folders at once stop archiving until an operator claims. So does the second of two clusters that shared an archive.

## What is left

- Brokers of 7361b0ec heed no mark. A drill with that build can still delete.
- A clone that has the machines' memory, and needs no override, passes for the owner until the real one next marks ([2842](bugs/2842-a-clone-with-the-machines-memory.md)). Other clones may add batches, but delete nothing ([2622](bugs/2622-a-clone-that-needs-no-override.md)).
- Between an override and the first look at an archive, lists lack the newer batches. Other answers wait ([2111](bugs/2111-an-older-state-until-the-archive-is-read.md)).
