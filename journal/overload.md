# A broker with too many runs

## The problem

With 667 lockstep runs for each broker process, up to 85% of the runs showed `stalled`, and fewer steps were saved than
with a quarter of the runs. `bench/brokers.py --runs 3000` shows the same on one machine at `e37d0de`: two thirds
`stalled`, and `status` takes 11 s.

## Our guess, which was wrong

We took it that a long turn of the event loop made brokers miss each other's heartbeats. So we built two things first:

- an inbox, in which steps get 30 ms of each turn and wait for the rest (`broker/inbox.py`);
- admission, which keeps runs queued while steps wait long (`master/placement/admission.py`).

With both, 4,000 rings on three brokers still ended with all 4,000 `stalled`. Turns took only 95 ms, so admission saw no
reason to hold anything back.

## The cause

We printed, every 4 s, a broker's ticks, garbage collections and longest commit. Commits took 0.3, 1.5, 2.4, 5.6 and then
10.6 s, on an idle disk. At 10 s a broker takes its disk for hung, and gives up every run.

A commit runs in a thread, and made one SQLite call for each record and each head. Each call lets go of the GIL. An event
loop that never rests gives it back only after Python's switch interval of 5 ms. A slow commit makes the next batch
larger, so it feeds itself. Below saturation the loop lets go of the GIL all the time, and nothing shows. A profile did
not show it either: the thread seemed to be in SQLite.

| Option | |
| --- | --- |
| A shorter switch interval | Not built. It only moves the point of collapse, and slows the loop. |
| A process for the disk | Not built. Every record would be copied once more. |
| A few large statements for each commit | Chosen. `executemany` does not do: it lets go of the GIL for each row. `zlib.crc32` does so above 5 KiB, so checksums are taken in pieces. |

## Figures

4,000 rings of four cheap units, three broker processes on separate machines, 84 hosts 25 ms away. One run each.

| | Steps a second | Longest commit | `status` | Runs |
| --- | --- | --- | --- | --- |
| Inbox and admission, a statement for each row | none after 30 s | 10.6 s | up to 8 s | all `stalled` |
| Large statements | 38,600 to 40,800 | 0.12 s | 1.5 to 2.1 s | all `running` |
| The same without the inbox's slices | 36,600 to 39,200 | 0.11 s | 1.9 s | all `running` |

So at this load the inbox gains nothing. We kept it because a turn would otherwise grow with the load: with 8,000 runs on
the three, steps waited 0.3 to 0.9 s while turns stayed near 0.13 s, and no broker lost a run. Its wait is also the
signal that admission needs.

Saving also became thriftier, at the same time as the large statements, so its share of the gain is not known. A record
costs about as much as several steps, so a broker now writes at most 400 a second that are not full.

## What else showed

- **Requests starved.** A submission did one small slice of work in each turn, and waited for several commits in a row
  for each 400 runs. Onto three saturated brokers, 4,000 more runs took about 45 s. Work now gets as much time as it has
  waited, and 1,200 runs are stored at once, which made it 33 s. With 8,000 running, a further 4,000 were still not
  accepted in two minutes. After that try we lowered the wait at which a broker counts as full from 0.4 to 0.25 s.
- **Hosts taken for dead.** An earlier try with 4,000 runs rebuilt 601 units with no fault made. Only heartbeats counted
  as a sign of life, and now any message does. The next try rebuilt none in its first 90 s, and the one after that 70. No
  link had dropped, and 70 is about what one host holds, so we suspected one agent that stood still for 4 to 5 s.

## Hosts that wait for their disk

We blamed the audit log, which agents then wrote from their event loop, and gave it a thread. At `fa8a59d` the 4,000
ran twice with no unit rebuilt. That proved nothing, as the 70 had come only once. So we made the suspected cause worse, and
capped the disk of each host machine, which 40 agents share, at 300 operations a second. Over 6,000 units were rebuilt.

The guess had been half right: it was the disk, but not the audit log. The agent's loop was blocked in `unlink()`, deleting a
snapshot file. That takes the work folder's lock, even for a file that is not there, and a new worker holds the lock while
the disk makes its own folder. Each rebuild starts workers on an heir, which then falls silent too. Whether the first 70
had this cause we cannot know: those hosts' logs were not kept.

| Option | |
| --- | --- |
| Wait longer than 4 s for a host | Not built. Every real death would cost that much more, and a slower disk beats any limit. |
| Heartbeats from a thread of their own | Not built. Steps pass through the same loop, so they would stand still on a host that looks alive. |
| No file call on the loop | Chosen. A test notes each file call of the loop's thread while a worker starts and dies and snapshots come and go. |

That uncovered a second fault. Workers were forked before their audit entry was synced. Their folders starved that sync, all
were given back after 10 s, and their successors were forked while they still waited for the disk, until memory ran out. Now a
worker is forked after the sync, and none while 64 killed ones have yet to end.

| 4,000 runs of 600 steps on 560 hosts; one run each | Units rebuilt | The batch |
| --- | --- | --- |
| `fa8a59d`, disks capped | over 6,000 | not recorded |
| `bca2bf1`, disks capped | 0 | 164 s |
| `bca2bf1`, no cap | 0 | 146 s |

At `bca2bf1` all results equalled the reference. The audit logs of two of the 14 machines held 6,478 failures after those two
batches. They cost no rebuild, so we take them for new copies that were given back after waiting 10 s for the log, but did not read them.

The loop still touches the disk to save a renewed certificate, to start a process, and to log if standard error is a file.

## The rules in full

**Admission.** A place is sized from the models' memory and probed cost at 100 steps a second. Each host grants places by
priority, then submission time, and an earlier run takes them back from one that has not started. So masters need no
shared view, and nothing deadlocks. A company, and within it a person, gets its [share](../docs/supplier.md#shares) of the cores even on a full host.

A host has about 8 starts under way for each core. While it lacks CPU and its copies keep ending, it takes no run beyond 8 copies a core.
So an overload of short runs is a queue. Long runs are all let in.

| A run that waits for | Holds |
| --- | --- |
| [seats](../docs/supplier.md#seats) | Nothing. The directory records a run's seats, all or none, before it asks for places. Later runs cannot take the seats that it lacks, nor any that it needs once its seats have twice come free while it lacked others. |
| cores or memory | Its other places, and its seats unless an earlier run wants them. |

A copy that has been idle for 10 s, as in a stalled run, leaves its cores to others.

A recovery gets its place at once, and may overcommit CPU but not memory or seats. After 20 s of refusals its run gives up
all its places and queues again, so that two runs cannot each hold what the other lacks. After a restart, a host keeps each model
for recoveries during its first 3 s on offer, and all of them while it prepares one that a run needs. It knows of the restart from its disk, or from the first broker that it hears.

**Memory.** A broker leads runs of up to 1.5 GiB together, by an estimate from their wiring, delays and widths. The others are
`queued` in their logs, and their status says so. They get room by priority, then submission time, and smaller ones may pass.

A run that only waits for hosts or seats, or has been stalled for 8 s, gives up its room to a batch that has less. If no broker hears
its supplier, it gives it up to any run, until that supplier returns. Runs that have started go first, and may take half as much
again; beyond that they are handed to a broker that has room. A run larger than the budget runs too, beside small ones only.

**Busy brokers.** Steps get 2 ms of each pass of the event loop, so heartbeats, saving and requests always go on. While
steps wait over 0.25 s, further runs stay queued. For 0.8 to 2 s after a peer is lost, a busy broker takes only the
steps of runs that it has just taken over.

**Placement.** Masters place their groups in the same instant, and cannot see each other's choices. So the broker that accepts a batch
deals its groups out, the costliest first, each to the emptiest host. A dead host's groups each get the emptier of two drawn by lot.

**Moves,** until [one rule](one-scheduler.md) replaced these. A new copy catches up, from an image if there is one, while the old one works, and then takes over. A host loses all its groups if it is draining. One that lags
2.5 times as much as the others for 4 s without more work loses groups until that is 1.25 times. It gets none for 2 minutes, and then a few at a time while it keeps up. One that stays 1.1 times as busy as the mean loses
the fewest groups that make up the excess, once their replays are worth it.

**CPU on a host** goes first to the agent, then to replays that a run waits for (niceness 5), other workers (14) and scouts (19).
