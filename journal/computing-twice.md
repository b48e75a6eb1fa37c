# Every run is computed twice

**Replaced in 0.7.0 by [two copies](two-copies.md).** This page says how it was before.

## The problem

A model can pass its probe and still not repeat itself: it reads the clock, or draws a seed that matters only with the scenario's parameters.
Convoy disturbs models too, by forks, pauses and restarts. Such runs finished with other bits ([bug 20](bugs/020-unrepeated-rows-finished.md)).

## Options

| Option | Verdict |
| --- | --- |
| A longer probe | It has neither the run's parameters nor its inputs, nor its pauses. |
| Replay only runs that met a fault | A master cannot know: a short cut leaves no trace, and a random seed needs no fault. |
| Replay every group after the last row | Simple, and needs no further seat. But a model of 1 ms a step adds 180 s to a run, and a late death still costs a whole replay ([bug 113](bugs/113-late-death-cost-a-whole-replay.md)). |
| A second copy of every group from the start | Doubles every host's instances and memory, and every licence. Cheap groups gain nothing by it. |
| **Early for costly groups where that takes no seat, and at the end for the rest** | Chosen. "Costly" was a replay of 10 s or more, and is [now 1.2 s](comparing-before-saving.md). A model that might hold a licence also needs [its owner's leave](bugs/242-an-early-copy-took-a-licence.md). |

## What makes two computations independent

| Case | Counts? |
| --- | --- |
| A copy from step 0 that has given no row first: a second copy, an audit, or a rebuild after the last step | Yes. |
| A moved or rebuilt copy that goes on to work | No. Its later rows have been given once. |
| A copy that sends its own rows again to a new master | No. That is why the mark is the copy's, and not the comparison's. |
| A restored copy, after its audit has taken over | Yes: it descends from the dead copy, and the audit does not. It must be older than the audit, or its snapshot might be the audit's own. |
| A replacement for a lost second copy, from the working copy's snapshot | No. A seed that was drawn at the start and matters only later would be in both. So the death of the second copy's host does cost a replay from step 0, though the run saves on meanwhile. |

We first meant to promote the second copy at once, and restore its replacement. Restoring first, with the second copy as the audit, came to the same
thing with no new path: the roles are swapped when the audit takes over.

## Reading the log

A record has all groups' cells. Fourteen replays at a run's end would each read and unpack the whole log, and hold up to 32 MiB of it. They
share one window of 8 MiB instead, and go at the pace of the slowest, for which the run waits anyway. Trailing copies read alone, so that none holds up another.

## Places

A second copy's reservation ranks before every run, and is made before the working copy is released. So the seat passes within the run, and no
reservation is declined. It may overcommit CPU, like a recovery. A supplier's only host keeps a finished working copy while it drains, or it
could report itself empty and be stopped before the second copy arrives.

## Wrong guesses

- That a second copy could simply be allowed snapshots, since it takes none. One that stood in for a group whose snapshots were in doubt took them, its model's
  crash was put down to saving, and the run never ended. The simulator found that in 12 of 230 seeds, once it drew early copies.
- That any willing host would do at the end. Where the only one could not load the model, a run stalled beside its own, draining, host.
- That a copy from step 0 which is past a step shows that a restored copy's failure there was the snapshot's. It may have passed before the licence server went down.

## What it costs

See [the cost of the fixes](figures/in-full.md#what-the-fixes-cost). Early copies are not moved to even out load, as they would begin afresh.

## The rules in full

No probe can show that a model repeats itself, and a short pause leaves no trace. So a run is `finished` only once a **second copy** of every group
has given all its rows again, from the saved inputs. That copy has no scouts, and is on another host if one has room.
If a model can read the clock, the copy waits for the clock's next second, so that a seed from `time()` differs.
If its rows differ, a further replay rules out a bad host, and then the run fails. Failed and cancelled runs are not computed again.

A second copy starts **early** if its group takes [1.2 s of CPU](comparing-before-saving.md) or more, and would leave half its host's memory and half its [seats](../docs/supplier.md#seats). It takes a seat only if it has images, and gives that up to any run that waits. A model that uses files, sockets or programs
also needs `exact_state` and a second host. An early copy trails the working one by a second, and in a stall by that second's steps, up to 64, unless the group is pure. Saving waits for it while it is under 2.5 s behind. If the working copy is lost, it stands in, and the run waits for no replay.

Any other starts once the last row is saved, in the working copy's stead. It goes before every queued run, and a draining host runs it if no other can.

Another replay from step 0 counts as the second computation only if it takes each step over a second after that row first came. The audit of a restored copy waits for that,
and so does any replay of a group that has given its last row. Once such an audit has caught up, the restored copy gets no more inputs until the audit has taken over,
so a loop waits for that second only once. Any other replay is not held back, and ceases to count.

A lost second copy goes on from its own image, or from step 0. One of the first's would carry over whatever that had drawn by chance.
`repeated_step` in [status](../docs/cli.md#status) shows how far all have come.

A group is **pure** while nothing but its inputs has reached it: no clock, random bytes, environment or file of the host's. A second copy on a like host initialises it, takes only a sixteenth
of its steps, from an image, and must come to the same rows and memory. Failing that, it is computed twice. See [the journal](pure.md).
