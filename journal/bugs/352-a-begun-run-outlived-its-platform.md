# 352: a run that has begun stalls once no host has its platform

**How it showed.** What is left of 279. A library is updated on the last host while a run has saved rows. The run stalls until the old library is back, even if the
new one gives the same bits. The fix of 26 brought this: 0.4.0 went on, and failed only if a replay differed.

**Cause.** Its second computation, like any recovery, needs a new instance on the platform that it pins.

**Open.** Two ways were weighed, and neither was built.

| Way | Why not |
| --- | --- |
| Replay on the new platform, and go on if the saved rows come again | Rows of two platforms would stand under one name. If they differ, the run must go back to waiting, and today a difference always ends it. |
| Keep copies of the old libraries while runs pin them | A library may need its own files, licence or daemon, which were updated with it. |

Drain the last host, and let its runs finish before updating it.

**Test.** `tests/host/test_platform_changes_fleet.py`, expected to fail.
