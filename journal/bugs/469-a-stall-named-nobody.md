# 469. A run whose master could not read its log was stalled, and named nobody

**How it showed.** As a master's disk began to give read errors, two answers had `stalled` and an empty `waiting_for`. Found by a tester (a model) of the core, in one record. No script repeated it on a fleet.

**Cause.** A master that has dropped a run, to build it again from its log, answered with a bare outline.

**Fix.** That answer names the master, which is what the run waits for.

**Cost.** None.

**Test.** `test_a_run_whose_log_is_being_repaired_waits_for_its_master_and_does_not_say_how_it_recovers` in `tests/master/test_tending.py`.
