# 352: a run that has begun stalls once no host has its platform

**How it showed.** What is left of 279. A library is updated on the last host while a run has saved rows. The run stalled until the old library was back, even if the
new one gave the same bits. The fix of 26 brought this: 0.4.0 went on, and failed only if a replay differed.

**Cause.** Its second computation, like any recovery, needed a new instance on the platform that it pinned.

**Fix.** Once no host has a group's platforms, its second copy is started on another platform of the same builds (`copies/repeats.py`). It gives no new row, and never stands in.

- If the run has all its rows, and that copy gives them again, the run finishes. Its rows and its manifest are those of the first platform.
- If the run has more to compute, and that copy gives all the saved rows again, the run gets the new platform as in [279](279-new-runs-pinned-a-drained-platform.md). Every row of its result is then one that the new platform gives
  from step 0, and the manifest names that. A client takes the job only from a replica that has the rows it reads.
- If the rows differ, that counts against the platform and not the model. The run stalls, says so, and goes on if the old one returns.

| Other way | Why not |
| --- | --- |
| Pin the new platform at once, and go back if a replay differs | For a time, rows of one platform would stand under the other's name. |
| Fail the run if the rows differ, as 0.4.0 did | The update may be undone in a minute. |
| Keep copies of the old libraries while runs pin them | A library may need its own files, licence or daemon, which were updated with it. |

**Cost.** A run that moves replays the moved group twice and the others once, since they may have been fed unsaved rows of the old platform. It stands for at least 13 s.

**Tests.** `tests/host/test_platform_changes_fleet.py`.
