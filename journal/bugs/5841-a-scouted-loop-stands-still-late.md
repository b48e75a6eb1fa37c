# 5841: Late in a run, a very fast scouted loop falls to a tenth of its pace (open)

**Found** by the tester of sizes and full length, in [the soak](../soak.md), in 9 runs of 10.

**How it shows.** Two linear lags with scouts, 2 ms away, make 100,000 steps a second. After 200,000 to 550,000 steps they make 5,000 to 10,000, with idle cores. At 60 ms they fall from 30,000. The rows are right.
Scouts work for 50 ms, nothing moves for a second or two but one real step, and then the real units get 13,000 steps at once.

**Cause.** Not traced. It begins at about round 300, where `RealSteps` goes to its gap of 1 s, and 13,000 is about the size of a scout's ring.

**What failed.** To make real steps due at once when 4,096 are proven. On a quiet machine, three times in turn, that gave 493,000 to 608,000 steps in 25 s against 456,000 to 517,000, and the pace fell as before. It was not kept.

**Test.** None in CI, as it is a matter of speed. `python -m bench soak scouts` fails on it.
