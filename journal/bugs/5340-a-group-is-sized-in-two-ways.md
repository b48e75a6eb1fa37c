# 5340: A scenario within the limits failed at its start (fixed)

**Found** by a tester of the system's limits.

**How it showed.** One output feeds three inputs of its own group with a long delay. `check` passes, and the run fails as a model "could not be loaded". Only the supplier's log says that the delays hold over 512 MiB. Several very large arrays in a group did the same in 0.7.0.

**Cause.** `cell_layout.py` counts the longest delay once, and `assemble.c` keeps a ring for each connection.

**Fix.** `scenario/model/group_size.py` adds up a group's rings, outputs and connected inputs. The resolver and the host's check of a place both call it, so `check` refuses the scenario and says why. The loop keeps its own bound, and a test holds the two to the same last step.

**Cost.** A pass over each group's variables. Outputs that their owner does not publish are not counted.

**Tests.** `tests/scenario/test_group_size.py` and `test_a_scenario_whose_rings_would_not_fit_is_refused`.
