# A cluster that has lost its directory's majority is never continued

## The problem

Up to 0.6.0 an operator could **override** a lost majority, and each log went on from the best copy left, under the same identity. Nothing could show that the lost brokers were really gone, or that a backup was not a trial.
So five mechanisms guessed which cluster was the real one: [generations](generations.md), forks, [twins](trial-restores.md), [notices of write-offs](full-disks-and-write-offs.md), and holds on every supplier's models.
About 65 bugs were in those, and six stayed open: 239, 760, 761, 2348, 2780 and 3573. Each fix had added a case to a guess.

## The rule

Nothing lets the directory go on with less than a majority. `convoy broker recover` founds a new cluster with a new identity instead, so two survivors of one cluster cannot both claim it.
The override had done four jobs, and three still need doing:

| Job | Now |
| --- | --- |
| End a halt | Only the real disks do that. |
| End a doubt after reboots | `convoy broker vouch`. |
| Go on when only a run's majority is gone | `convoy broker give-up`, which the directory decides. |
| Go on when the directory's is | Not this cluster. |

## What we got wrong on the way

**"Just delete the command."** A halt was stored and passed to every broker, since an override would lift it. Without one, two volumes that failed to mount at a boot would have ended a cluster for good.
Three things made the real disks useless when they came back: the stored halt, the witness and commit count that the empty store had overwritten, and the commits that it had claimed to its peers.
Now a suspicion is worked out anew from what the brokers hold, and a store's commits count only once it may vote. Only a log that has gone on without a saved record halts the cluster for good.

**"A minority needs no override."** It did. If one of three brokers is dead and another reboots, the second cannot prove its disk, and waited for the first for ever. Vouching had only ended the doubt, so it now also gives a rebooted broker its vote.
It does nothing for a store that is known to be old. The log's simulator showed that a brand-new broker counts as such until its first merge, so a cluster cannot be founded without one of its brokers any more.

**"With no write-offs, a broker that has its witness needs no doubt."** It may have been stopped while the other two went on and were then restored, and it would vouch for them. So it stays in doubt until most of the directory's members show their witnesses. That closed 239.
The cost: two of three machines that are restored with their memory, while the third is dead, serve until a host or client shows a receipt.

## Trials

| Option | Why, or why not |
| --- | --- |
| Keep twins | They compare clocks and count hosts, and failed whenever the real cluster was not whole (2780). |
| Refuse to start anywhere but at home | Simplest, but moving one broker would need a new step. |
| Away from home, only listen until a broker at home dials | Chosen. Copies never dial, so they cannot wake each other, and the store is not even opened. Moving one broker works as before. |
| Take the home from the ledger of 0.6.0 | It would cover old backups, but stored data that is upgraded in another folder would not open. So a backup from before the upgrade, with credentials from then, is not recognised. |

Moving all brokers at once looks exactly like a trial, and needs the operator to remove two files on each. A clone of a whole machine has the same home, and is only kept out while the real one is heard.

## A run's own majority

| Option | Why, or why not |
| --- | --- |
| Go on under the same id, as the override did | Its `saved_step` could fall, and a finished run could run again. |
| Copy the rows to a new id, and drop the old log | The old id must stay readable, which would need a second name for every log. |
| End the old log on one survivor, and copy it into a new run | Chosen. |

The directory first shuts the brokers out, then names one keeper for each log, so no log is rebuilt twice. The keeper drops what it does not know to be saved, which is about the last half second of rows.
The new run is a batch of one that waits for admission, so it needs no way of its own to be placed. Its master copies records in their order, so a takeover in mid-copy finds a state that the old run once had.
The data of brokers that are given up is not used, even if they run on backups. `convoy broker recover` can use it.

## A second founding

Founders with empty disks and unused credentials cannot know that their cluster exists elsewhere. `has_run` tells them, and `convoy deploy` sets it once a profile in its folder has been used.
We tried setting it whenever a description gains sites, which broke a deployment that gains them before its first start (2921). If outdated files do found a second cluster, receipts and envelopes now name their founding.
The first cluster ignores the second, which halts as soon as it meets a broker, host or client of the first. An unused second cluster no longer gives way by itself: its operator empties its `data`.

## What it costs and gains

The change removed 2,871 lines of source and added 1,372, of which about 500 are `give-up`, the successor and the home. No step's path changed.
An emptied broker whose peers are not all up holds back its votes for its first 3 s. After a real disaster, everyone moves to the new cluster by a command, where only suppliers had to act before.

Whole machines of several brokers that are restored while cut off from the rest can elect a master. When they meet the others, that counts as a log that has gone on without saved records, and all halt for good. No store is overwritten, so `recover` loses nothing.
