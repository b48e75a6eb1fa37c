# 529. One passing trouble in step 1 failed a run that needs the stop time

**How it showed.** A unit needs its stop time for step 1. Another crashed there once, and the run failed for the first unit's error. So did one passing error in the attempt that had the stop time. Found by a tester (a model) of the core.

**Cause.** The search gave up step 1, and all treatments with it, at the first failure that it could not cure.

**Fix.** A crash or a hang there counts once it has come again, as in any other step. The search gives up after a unit's third failure.

**Cost.** A unit that really fails in step 1 is started up to three times more.

**Test.** `test_one_passing_trouble_in_step_1_costs_no_unit_its_stop_time` in `tests/master/test_opening_fleet.py`.
