# 2344: Thousands of moves in a night are not explained

**Open.** Found by a review of 7361b0ec's documents and journal, as K46. [At full size](../figures/at-full-size.md), a night of 400 runs moved units 3,029 times with no fault. Its rows were right.

**Cause.** One is mended: [a costly model's own time counted as its host's lag](../one-scheduler.md#a-costly-model-was-taken-for-a-lagging-host). A coupled night on full hosts still moved 3,370 units. Queues there come and go within seconds, and we have not shown that those moves gain anything.

**Test.** `tests/host/workers/test_host_load.py`, for the cause that is mended.
