# Brokers only add to an archive

## The problem

Brokers kept the archive in step with their directory. They rewrote shared files when a run was deleted, removed what seemed left over, and merged versions after a restore.
Each of those needed a fact that no broker can know: that it is no clone, that an empty folder is no missing mount, that no file is still being copied in.
[The guesses](archive-and-restores.md) grew to marks, bids, claims and boot ids, and the area had about 55 bugs. Seven stayed open or narrowed (2782, 2842, 3408, 3423, 3570, 3571, 3590), and an eighth lost finished runs ([4060](bugs/4060-tidying-removed-the-last-sound-copy.md)).

## The rule

A broker has no code that removes a file. It writes only in `cluster-ID/`, which an operator makes. The directory says what is deleted, and `convoy archive prune` acts on that alone, by whole batches or all their rows.
The simulator's archives fail any test in which a broker removes or changes a file.

## What was weighed

None of the losing options was built, so they have no numbers.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Deleting one archived run | A tombstone. Its bytes stay until its batch or its rows go. | Refusing breaks scripts that work today. Rewriting shared files was the source of 3422, 3423 and 4060. |
| What prune believes | The running cluster. | Tombstones need no cluster, but a clone writes them too. That is a planted bug in `sim.archive`, and it loses finished runs. |
| Where tombstones lie | Empty files in one folder. One listing reads them all, and they cover batches that were never archived. | In the batch's folder, prune would have to keep that folder for good. |
| Who writes them | A chore of its own. | In the archivist's loop they would wait behind a read-back, which was 3590. |
| Older releases' batches | They are read where they lie. `adopt` writes one empty file that lets one cluster prune them. | Moving them copies a whole bucket, and a move that breaks off is a new state to get right. |
| A missing mount | Each write first reads `readme.txt`, and a folder store makes no folder above an object's own. | The check alone leaves a race in which one file lands under the mount. |
| The timer's key | A viewer of the operator's company. | An operator's key on each broker could also change the cluster. |
| Expiry beside a failing archive | It waits for all archives. | Writing the figures to any one archive was 3401. |

## Listings that end early

A bucket may answer a listing with 200 and an error. obstore 0.12 takes any XML for a listing, so that reads as the listing's end, on any page.
It shows no raw answer. Our own request would need our own signing, proxies and machine roles, or a presigned URL built from obstore's internals, and neither could be tried on AWS.
So the cluster's marker is named to sort last, and prune and recovery believe a listing only if it got that far. The first name, `README`, sorted first, and would have proven only the first page.
An older release's batch has no such file. Failing on its empty listing was wrong, as SeaweedFS keeps the folders of pruned batches, and that stopped every recovery. So prune and recovery name such a folder, and go on.
Brokers' own listings need no proof, as they only write again what seems to be missing. Vaults still have [the flaw](bugs/4062-a-vaults-listing-can-end-early.md).

## What it costs and gains

- `ownership`, `retrieval`, `tidying`, `intake`, `boots`, `marks`, `folder` and `unread_archive` are gone: 1,114 lines, with half of `sealing`. The layout, the reader for recovery, prune, tombstones and the command add about 600.
- No claim is needed after a power cut, and brokers' keys need no right to delete.
- Room is freed only by the next prune, up to two hours later with the timer.
- The reserve of 2 MiB is gone. A full archive is freed by deleting a batch, but rows cannot expire in it, as their figures must be written first.
- A file of an older release takes two requests to read, the first of which finds nothing. That was not timed.
- A running clone has the cluster's id. It can add tombstones, which a recovery would believe, so prune names them. An operator who prunes through the clone, as a cloned timer would if it dials the clone, removes what the clone has deleted.

## What a review found

We had assumed that `prune` may believe the brokers. A reviewer put brokers and hosts back to a snapshot, and not the archive. They had forgotten a `keep`, and `prune` removed that batch (bug 4244), even while it reported newer batches that they did not know.
0.6.0 had caught that by a mark in the archive, which we had deleted with the rest. Now each change of a `keep` adds a file, and `prune` removes nothing while any archive holds a batch, tombstone or mark that the cluster does not know.
The price is that a stray clone can block pruning, until its files are moved out.

The retention had the same hole (4246). The directory now compares the retention in force before and after each entry, and any difference leaves a mark, so a vouching does too. Two simpler ways lose data:

- Marks that only count changes, or name the setting. Brokers that had let a batch expire knew the mark again once somebody repeated the change, which is what our own advice said to do. A `keep` of a batch that had lost its rows did the same. So a mark names its request.
- Only refusing to prune. The recovery that prune then asks for honoured the wrong expiry's tombstone. So an expiry says how many changes its brokers knew, and counts only if that is all of them, or if a prune has confirmed it.

What expired just before an honest change, and was not yet pruned, thus comes back in a recovery. So does a batch that one history deleted and a forgetful one let expire. Both err towards keeping.
Reading all archives before each expiry would prevent the wrong expiry itself, but a dead archive would then stop the retention. That was not built.

The same reviewer had a trial recovery `adopt` the real cluster's old batches, and prune them (4240). `adopt` then refused batches that name another cluster.
That took silence for consent: indexes from before 0.6.0 name none, and a test lost their files in the same way (4248). Now each batch needs proof. Its index names this cluster, or the running cluster accepted it itself, and not by a recovery.
