# Recovering into a new cluster

## The problem

A cluster that had lost its directory's majority was continued by an override, under the same keys. A backup has those keys too, so nothing could tell the real cluster from a trial, or from an old majority that was only cut off.
Each fix for that was a further guess, and three bugs stayed open: an old majority accepted batches that the cluster never saw ([2348](bugs/2348-a-written-off-majority-acts-as-a-second-cluster.md)),
a trial was believed ([2780](bugs/2780-a-trial-is-believed-by-a-cluster-that-was-not-whole.md)), and a restore revived a token ([3573](bugs/3573-a-restore-revived-a-voided-metrics-token.md)).

Now the results move and the identity does not. What is left to decide is how they move, and which of them to believe. Options without a figure were weighed on paper.

## How results move

| Option | Why not, or why |
| --- | --- |
| A live import into a running new cluster | It needs a request that writes rows, with its own authority, tickets and half-imported states. Any operator could then forge results at any time. |
| Copy one store, and edit the members out of it | Tokens and keys would cross unless each kind of entry were removed. A second source could add nothing. |
| Write one broker's store, and let the cluster copy it | Results would lie on one disk for as long as that takes, under members that the new brokers' files do not name. |
| Submit unfinished runs again | They would get new ids, lose their saved rows, and be resolved against today's models. |
| **Write every founder's first store, offline** | Chosen. The log needs no new code. A new directory is written from a short list of entries, so only what is on that list crosses. |

An unfinished run gets one more record, which says that it has given up its places, as in a pause. So thousands of them are admitted in turn, and do not all claim a recovery's right to overcommit.

Archived batches are copied file by file, as an archive may be far larger than the brokers' disks. They become logs only where a store has a fuller version of one of their runs.
Pointing the new cluster at the old folder would be quicker, but the old cluster may live on and prune it.

## What one replica can be trusted for

A replica's `saved` mark lags: it reaches the disk with the next record. So a client may have seen rows, or a run's end, that the only survivor does not know to be saved. Taking only the saved part would lose those.

Every replica's log is one that some master had, and would have saved had it lived. So **all its records may add**: rows, ends and batches. **Only saved records may take away**: deletions and cancellations.
A deletion by the retention that was never saved, and that a `keep` then overtook, would otherwise destroy a kept batch.

Two versions of a run are never joined. One may have been given other platforms, and so other bits. Only replicas with the same epoch at an index mend each other.

## Sources that disagree

| Option for deletions | Why not, or why |
| --- | --- |
| The directory with the highest position decides | A backup that was merely started elects a master, and then outranks a newer disk. Deleted runs would come back. |
| Every deletion counts | After an override under 0.6.0, an undone store has deletions of batches that users have relied on since. |
| **Every deletion counts, unless a later override's history knows the batch** | Chosen. |

A run's fullest version wins: finished, then one that failed for a disputed row, then the most rows. Deleted batches stay on record in the new cluster, or the next recovery would take them from the same old backup.

A store now names its cluster. That picks the archive's folder, so a trial's tombstones are not read, and it keeps a new broker from starting on the old data, with the old tokens.
Stores of 0.6.0 name none, and are related by their first epoch or a shared batch.

## Closings

At first none crossed, and each host stated its own again. But a closed build was then served until its closer had moved, and for good if that host had dropped it (bug 4247).

| Option | Why not, or why |
| --- | --- |
| Only the stores carry them | An archive has none, and a backup lacks the newer ones. |
| Only hosts carry what they have heard | A host that was down, emptied or never upgraded has heard nothing. |
| Hold every build until `reopen` | Every supplier would run `reopen --all`, which opens the closed build too. |
| Take only the newest knowledge | Positions of two branches do not say which is newer. |
| **Inherit all that any store or any moving host knows, each closing once** | Chosen. A closing keeps its host's name, so the same edit lifts it. |

A stale source can bring back a limit that was lifted in the old cluster, which costs one `reopen`. A closing that no store and no moved host has seen holds from when its host moves, as with a host that is cut off.

## What the tests found

- **Nobody could move under their old name.** Brokers took every batch's submitter, and every host that a log names, for a member whose key the register lacked. The simulator has no enrolment, so only the test on real processes showed it.
- **A store that was cut short gave nothing, and exit status 0.** Of 400 randomly damaged copies of a real store, none crashed the command, but over 150 lost runs with only a note. SQLite refuses a file that is shorter than its header says, unless `writable_schema` is on.
  With that, 32 of 100 cut copies give their finished run, against 6. Any damage that may hide something is now listed as a loss.
- **A lost table went unreported** if its batch had been archived and the archive was not given. Random histories found that in their first 45 seeds. After the fix, seeds 0 to 264 passed.
- SQLite writes beside a database to read its write-ahead log. So a store that was not closed is copied first, and any other is opened as immutable.

## Nothing is made up

Testers of 0.7.0 found that `recover` and expiry drew lasting conclusions from single reads (bugs 5260 to 5269). The rule now is that only a record of somebody's decision takes anything away.

| Question | Tried or weighed | Chosen |
| --- | --- | --- |
| When are wrong bytes lasting damage? | In every archive at once (3400), unless they look cut short (3407). A gateway's page passed both. Any number of reads can be outlasted. | Never. The rows wait, and a person deletes the run. |
| What proves an expiry? | An index without rows: a `keep` can void it. The rows' absence: they may be lost. A tombstone alone: a test then showed `prune` outrunning it. | A tombstone or a directory, and `prune` writes the tombstone first. |
| What does a repeat inherit? | The identity, with tombstones written last. Batches that only the first try had copied would still make `prune` refuse. | Nothing. A folder is left over. |
| Where is a waiting successor checked? | Only by the proposer: an entry can be overtaken. For every entry as it is applied: replaying 0.7.0's would void seals whose logs are gone. | As it is applied, if the entry says so. |

The last choice made the replay of an old directory matter more. It had begun with no brokers, so every admission was void in it, and a successor would have waited for ever.

## Cost

On one core, from three stores into three:

| Source | Time | Peak memory |
| --- | --- | --- |
| 100 MB of rows | 1.8 s | 256 MB |
| 1 GB of rows | 12.5 s | 270 MB |
| 50,000 small runs | 25 s | 131 MB |

These are single runs on a shared machine, with synthetic records. Memory does grow with the number of archived runs, as their statuses are held.

Everybody must be invited again. Snapshots were signed under the old root, so units replay from step 0.
A log whose head is damaged in every store was reported as lost, until [5352](bugs/5352-recover-needs-a-logs-head.md).
