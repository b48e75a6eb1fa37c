# 352: a run that has begun stalls once no host has its platform

**How it showed.** What is left of 279. A library is updated on the last host while a run has saved rows. The run stalled until the old library was back, even if the
new one gave the same bits. The fix of 26 brought this: 0.4.0 went on, and failed only if a replay differed.

**Cause.** Its second computation, like any recovery, needed a new instance on the platform that it pinned.

**Fixed for a run that keeps its instances.** Once it has all its rows, and no host has a group's platforms, the second copy is started on another platform of the same builds (`copies/repeats.py`).
If that gives every row again, the run finishes, with the rows and the manifest of the first platform. If not, that counts against the platform and not the model: the run stalls, says so, and goes on if the old one returns.

**Open for a run that loses a unit before its last row.** No fix is possible that keeps its bits. Equal rows up to the saved step say nothing of the next, and the only thing that could tell is gone.

| Way | Why not |
| --- | --- |
| Go on with another platform once that has given the saved rows again | Built, and taken out. A tester (a model) had a run move on the proof of one saved step, after a worker died on a draining host. It finished with 12, where the run with no fault gives 10. |
| Fail the run if the rows differ, as 0.4.0 did | The same wrong bits where they differ only later. And the update may be undone in a minute. |
| Keep copies of the old libraries while runs pin them | A library may need its own files, licence or daemon, which were updated with it. |

**Why it waits, and does not fail.** Only the owner knows whether the old library will return, and a host that is updated looks the same either way. A time limit would fail
sound runs whenever an update is undone after it, as the 5 s of [279](279-new-runs-pinned-a-drained-platform.md) show for runs that have not begun. The stalled run names its supplier, gives up its seats to others, and can be cancelled.

**Cost.** None but a stall that was there before. Drain the last host, and let its runs finish before updating it.

**Tests.** `tests/host/models/test_platform_changes_fleet.py`. One case of `test_a_run_that_loses_its_unit_in_an_update_ends_with_the_bits_of_the_old_library` is expected to fail, and the other shows why.
