# 433. A host that was silent for seconds failed a rerun, and changed a queued run's bits

**How it showed.** Two hosts had different releases of a library. The one whose platform the runs pinned was paused for 12 s. Both runs were pinned afresh: the rerun
then failed for its other bits, and the plain run finished with them. Found by a tester (a model) of the fix of 279, before any release had it.

**Cause.** That fix took "no host would take it for 5 s" for "no host has it": an irreversible step on silence.

**Fix.** A run is pinned afresh only once every host that the directory knows of its supplier is there, and has prepared the model.

**Cost.** A host that is gone for good holds that up until it is revoked.

**Test.** `test_no_run_leaves_the_platform_of_a_host_that_is_only_silent` in `tests/host/models/test_platform_changes_fleet.py`.
