# 526. Stalled runs kept other suppliers' cores from all later runs

**How it showed.** One supplier was out. New runs that did not need it stayed `queued` on idle hosts for the whole outage. Found by a tester (a model) of the core.

**Cause.** A host counted the reserved cores of every started copy, whether or not its run could step.

**Fix.** A copy that has had nothing to do for 10 s counts no cores. A host that has only such copies takes a run that wants more cores than it has, as an empty one does. Memory and seats still count.

**Cost.** When the outage ends, CPU may be overcommitted until some runs finish.

**Test.** `test_a_stalled_run_leaves_its_cores_to_the_others` in `tests/master/test_seats.py`.
