# When a dead host's units land on a busy core

## The problem

The check on separate machines broke "others go on" three times, at `5eec24e`, `393829d` and `fa8a59d`. A supplier had two
one-core hosts. One died just as the vault came out of a hang, and about 80 motors, half of them costly, went to the other.
Their runs showed `running` and saved nothing for up to 45 s. Status had expected about 5 s. The bits were right.

`bench/heir.py` makes that case on four cores: 160 loops, 70 with a pack of over 1 ms a step, on two pinned hosts. It also
adds up the CPU that the replays took, which is the floor for one core.

## What it showed

The replays took 10 s of CPU, and the last run waited 49 s. So there were two faults: too much to replay, and too little of
the core to do it with.

| Cause | How it showed |
| --- | --- |
| A replay got the same share as each live worker, and as each replay that had already caught up. | The slowest one's wait grew with the live load, not only with the others' replays. |
| A group got its first snapshot only once its replay would take 0.25 s. Eighty of those are 20 s. | 6 of 58 units came from a snapshot. |
| A snapshot was uploaded only 64 saved steps after it was taken. On a crowded core that is many seconds. | The vault lagged far behind the hosts. |
| After a hang, the vault was left alone for 10 s, and a replay that had begun without it never asked again. | With the hang across the death, 20 s of replays and a wait of about 76 s. |
| `expected_recovery_s` gave each replay a core of its own. | 5.4 s expected, 49 s measured. |

## Options

Seconds until the dead host's runs save again, with `--hang 8 0`. Each is one run on a shared, loaded machine, and all rows
equalled the reference. Rows marked * ran before the benchmark kept the relay and the S3 server off the hosts' cores.

| Option | Worst | |
| --- | --- | --- |
| As it was* | 49.1 | |
| Snapshots due by the whole host's replays, and an even share of CPU* | 32.2 | Not enough by itself. |
| That, with replays at niceness 5 and live workers at 14* | 18.3, 25.0, 18.1 | |
| Live workers and scouts both at 19* | 13.9 | Lost: real steps must still come before scouts. |
| Live workers at 19, scouts as `SCHED_IDLE` | 19.0*, 15.7 | |
| That, with a snapshot uploaded as soon as its step is saved | 10.4, 15.0 | Chosen first, at `7e94349`. |

An unprivileged process can raise its niceness but never lower it. So every worker starts at 5, as if it had to catch up, and
steps back when it has. At 19 that left no lower niceness for scouts, hence `SCHED_IDLE`.

Niceness 14 had lost before the upload was made earlier, and we did not try it again until a crowded machine made us doubt
`SCHED_IDLE`: a starved scout that exits holds locks that every fork needs. With the same snapshots on both sides:

| Live workers, scouts | Median recovery | Worst | The heir's own runs' longest pause: median, worst |
| --- | --- | --- | --- |
| 19, `SCHED_IDLE`; seeds 11 and 12 | 12.2, 13.3 | 13.9, 14.5 | 4.4 to 4.7, 8.6 to 10.7 |
| **14, 19**; the same seeds, alternately | 10.3, 10.5 | 12.5, 14.6 | 2.0 to 2.2, 4.9 to 5.0 |
| 19, `SCHED_IDLE`; four other seeds | 11.7 to 12.6 | 13.6 to 22.8 | median 2.6 to 5.0 |
| **14, 19**; those four | 9.0 to 12.0 | 15.9 to 18.2 | median 1.5 to 2.0 |

The milder one was chosen. More of its units came from snapshots (53 and 55, against 41 and 29), which we did not trace.

| Not built | Why |
| --- | --- |
| The agent holds back live inputs while replays run | It is a second scheduler, and would idle cores that the kernel keeps busy. |
| Replays at niceness 2 | Eighty of them would starve the agent, and so its heartbeats. |
| A hot twin of each costly group | It doubles the CPU of just the models that are short of it. |
| Wait for the vault, as long as a replay would take | Replaying at once and starting again when the vault returns costs only CPU that was waiting anyway. |

## Result

At `7e94349`:

| Median and worst, and the replays' CPU | Before | After |
| --- | --- | --- |
| The vault hangs for 8 s before the death | 23.0, 49.1; 9.9 | 8.9, 10.4; 5.7, and 11.3, 15.0; 7.7 |
| No hang | 16.7, 32.7; 9.2 | 8.4, 11.0; 5.3 |
| It hangs from 4 s before until 7 s after | worst about 76; 20.1 | 14.0, 15.3; 8.9 |
| No snapshots (`--replay --after 20`) | 13.0, 43.4; 10.2 | 9.8, 16.3; 10.3 |
| The same with 8 runs, 2 of them costly | 13.3, 17.3; 11.0 | 5.9, 13.1 |

4 s of each figure is the wait for the silent host. The price is paid by the heir's own runs: their longest pause was about
3 s, and became 3.5 s for the median run and 7 to 11.5 s at worst, which niceness 14 halves. `expected_recovery_s` was 7.6, 9.6 and 12.9 s in the
second, fourth and fifth rows, so it is still short on a crowded core.

## What it broke

Hangs were timed by the clock. A live worker that got a twentieth of a replay's share could outlast its timeout in one
slow step, and a second time fails the run. With `hang_timeout_s = 1` and `--replay --after 20 --seed 3`:

| A hang is timed by | Units lost, and rebuilt | Worst wait |
| --- | --- | --- |
| The clock | 80, 204 | 45 s |
| The clock, less the wait for a core that `schedstat` shows | 82, 144 | 23 s |
| **The clock while the worker is blocked, and its CPU time while it is runnable** | 78, 78 | 14 s |

The kernel adds a wait to `schedstat` only when it ends, so the longest waits were the ones that it missed. The first two
rows ran on a busier machine.

## All masters picked the same heir

In the full night with ten hosts killed, at `1575118`, one supplier lost two hosts. All their 54 units went to one of its 20
others, and took up to 24 s. Each master counts only its own promises, and placed its two or three groups on the emptiest host.
The 5% of chance in that choice was too little.

An orphaned group now gets the better of two hosts drawn by lot, among those that are not full, slow or losing its workers. On one
machine, with 130 runs, 10 brokers and 2 of 11 hosts killed, on two seeds, and all rows equal to the reference:

| | Units lost | The most on one heir | Heirs used, of 9 |
| --- | --- | --- | --- |
| The emptiest | 31, 28 | 18, 17 | 4, 4 |
| **The better of two** | 30, 30 | 8, 7 | 8, 9 |

With one or two survivors nothing changes. The night was not run again with it. A drained host's groups still go to the emptiest,
as their runs do not wait for them.

## Wrong guesses

- That running replays first would be enough. No order beats the sum of the replays, so the snapshots had to change too.
- That the more CPU replays got, the better.
- That the cause was the agent assuming four heirs. It was wrong, and now counts the supplier's real cores, but the
  threshold for a first snapshot and the late upload mattered more.

## What remains

Without snapshots, or before the first, a core that inherits N seconds of replays needs N seconds. Nothing refuses a run
because its supplier could not recover it in time.
