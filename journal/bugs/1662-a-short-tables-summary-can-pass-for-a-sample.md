# 1662: A short table's summary can pass for a sample

**How it shows.** Under the times 0, 10, 25 and 40, a last row with no label has their sum, 75. It is fed as a sample if its used values are means, or sums of digits that the file hides, as 40 is under three of 13.
That matters only to a run that outlasts the true rows. Release 0.5.0 does the same. Found by a tester (a model) of the fix of 804.

**Open.** The time alone shows a sum only from eight numbers on. With fewer, the rule would refuse ordinary times such as 0, 10, 20, 30 and 60.

**Test.** In `tests/scenario/read/tables/test_blocks_and_times.py`, expected to fail.
