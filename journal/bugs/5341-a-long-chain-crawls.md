# 5341: A chain of 1,000 units crawls (open)

**Found** by a tester of the system's limits.

**How it shows.** 3,000 steps of a chain of 250 units took 20 s. One of 1,000 was at step 100 after 204 s, and had taken 166 s of its broker's CPU.

**Cause.** Not traced. In the simulator, a chain of 250 gets two or three steps in each message, so `master/dataflow.py` may feed blocks that are too small.

**Fix.** None yet. Profile the broker first.

**Test.** None. The simulator takes too long with 1,000 groups, and a smaller chain has no cliff.
