# A broker with too many runs

## The problem

With 667 lockstep runs for each broker process, up to 85% of the runs showed `stalled`, and fewer steps were saved than
with a quarter of the runs. `bench/brokers.py --runs 3000` shows the same on one machine at `e37d0de`: two thirds
`stalled`, and `status` takes 11 s.

## Our guess, which was wrong

We took it that a long turn of the event loop made brokers miss each other's heartbeats. So we built two things first:

- an inbox, in which steps get 30 ms of each turn and wait for the rest (`broker/inbox.py`);
- admission, which keeps runs queued while steps wait long (`master/admission.py`).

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
  link had dropped, and 70 is about what one host holds, so we suspect one agent that stood still for 4 to 5 s. Agents wrote
  their audit log from the event loop, which a slow disk would block; now a thread does. Neither cause is proven: the hosts'
  logs were not kept, 195 hosts squeezed onto three cores rebuilt nothing, and the 4,000 were not run again.
