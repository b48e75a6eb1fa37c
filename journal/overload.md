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
