# 5213: A batch's table misstated the times of events

**Found** by a tester of scenarios and results.

**How it showed.** A swept `events.dip.at` was text, and null for a case that kept the vehicle's. Variants that differed in it, or in `solver`, had no column.

**Cause.** A plan did not know its events' names, so the sweep stored their values as labels.

**Fix.** It has the names, and a run's settings include named events and the use of Convoy's solver.

**Cost.** None.

**Test.** `tests/scenario/read/test_layer_refusals.py`, by this number.
