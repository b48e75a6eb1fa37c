# 118, in part. Takeovers of 13 s and of 8 s

Found by the directed tests of 0.4.0.

## From a hanging disk: fixed

**Cause.** A broker passed for dead only once a write had taken 10 s. Until then it sent heartbeats, so nobody stood against it. It cannot resign either, as a
resignation waits for the disk.

**Fix.** It passes for dead after 3 s, if its disk was quick for the last minute, and the others whose disks were too are most of the brokers. Heartbeats say who is slow.
Passing for dead discards nothing. With 105 runs on a fleet, and one broker's commits held, a client saw new steps after 4.3 s, against 11.4 s (one run each).

| Not built | Why |
| --- | --- |
| 3 s for every write | Brokers that share a disk would all drop out whenever it stalls. A log that needs a disk with commits of 4 s would never finish an election. |
| Saving on the two followers alone | A master's records would leave before they are on its own disk, and the log's safety rests on the rule that none does. |

**Cost.** One write of 3 to 10 s now costs that broker its runs. A disk that was already slow still gets 10 s.

## The 8 s: open

[It was seen once](../takeover.md): after a cut, rows were written by 2.1 s and saved at 8.0 s, while brokers slept. In the simulator, a stall of 6 s on the remaining follower's
disk gives just that: the election is on time, and the first save comes at 6.8 s. Nothing was recorded that could prove that this was the cause.

If it was, no fix is possible. With one of three replicas gone, a row is saved only once both other disks have it. Calling it saved sooner would leave it on one disk.
If that broker then died, and the cut one returned, the other two would elect a master without the row, and a step that was shown as saved would be withdrawn. No disk need be lost for that.
Nor can a fourth broker stand in, as a change of members needs a majority of the old ones, and so the stalled disk. These are two faults at once among three replicas, and waiting is the only safe thing. Five replicas bear both.

**Tests.** The last four of `tests/log/test_liveness.py`. The very last is expected to fail.
