# The solver's bits changed under the same version

**How it showed.** After an upgrade from 0.7.0, a run under way failed and blamed its model or a host, and so did a rerun.
Found by a tester of the operator's tools.

**Cause.** The arithmetic had changed, and the version was still 1. With a higher one alone, hosts refuse the run, and one that is under way asks them for ever.

**Fix.** The version is 2. A master fails a run of another version at once, with the reason, and its rows stay. A rerun is refused.

**Cost.** Runs with Convoy's solver do not outlast this upgrade.

**Test.** `tests/master/test_retired_solver.py`.
On a real upgrade from 0.7.0, a run paused at step 10,870 failed so with all its rows, and the rerun was refused.
The tester's script asks for that run to finish, which would need version 1 to be kept.
