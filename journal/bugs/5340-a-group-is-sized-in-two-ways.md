# 5340: A scenario within the limits fails at its start (open)

**Found** by a tester of the system's limits.

**How it shows.** One output feeds three inputs of its own group with a long delay. `check` passes, and the run fails as a model "could not be loaded". Only the supplier's log says that the delays hold over 512 MiB. Several very large arrays in a group did the same in 0.7.0.

**Cause.** `cell_layout.py` counts the longest delay once, and `assemble.c` keeps a ring for each connection.

**Fix.** None yet. One function should size a group for both.

**Test.** `test_a_scenario_is_refused_or_runs`, which is expected to fail.
