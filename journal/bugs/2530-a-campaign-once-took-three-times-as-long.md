# 2530: a campaign once took three times as long

**Open, and not traced.** Found by a benchmark. Its rows were right.

**How it showed.** At 04a39d2a, on a quiet machine, `taskset -c 0-19 python -m bench release night campaign --seed 270109` gave `campaign` in 34.8, 28.7 and then 88.7 s.
The median run took 13 s, and there was no fault. Workers took 401.7, 393.2 and 381.3 CPU seconds, so the extra minute was spent waiting. The benchmark deletes the logs of a batch that passes.

**Tries to reproduce it.** The same seed, on 20 cores of another idle machine, the two commits in turn, without the comparison with `convoy reference`. 7361b0ec was measured with `--convoy`.

| Commit | Batch, s | Median run, s | Workers, CPU s |
| --- | --- | --- | --- |
| 7361b0ec | 103.2, 90.3, 95.3 | 24.8 to 30.8 | 546 to 678 |
| 04a39d2a | 29.3, 30.3, 31.9, 34.3, 33.3, 29.1 | 14.0 to 15.0 | 413 to 447 |

At 1d793593, 17 batches with `--runs 40` on 6 shared cores took 27.1 to 34.1 s.
None of these 26 batches had a recovery or a move. A search found no `failed` in the hosts' audit logs, and no warning in the fleets' logs.

**A likely cause: a slow loop.** In each batch of 7361b0ec, the last run had a loop that averaged only 1.46, 1.41 and 1.32 steps a round trip.
It was another case each time. Twice its scouts were off, as they "gained nothing when last tried".
2,000 steps at 1.41 for each round trip of 62 ms take 88 s, with little CPU. That fits the slow batch of 04a39d2a, but its last run's status was not seen. [1440](1440-a-rounded-loop-fell-to-lockstep-pace.md) has like signs, though with scouts on.

**The first guess** was that a worker stood until a limit of 60 s ended it (`HANG_TIMEOUT_S`, or `_SILENT_S` in `host/copy.py`), as 88.7 is 28.7 and 60.
Nothing else supports that, and nothing rules it out.

**To tell them apart,** keep the last run's status. A lost worker should show in `recoveries` or as `failed` in its host's audit log, and a slow loop in `steps_per_round_trip`.

**Test.** None, as it was not reproduced.
