# A short hop after an input's event or a time event fell through the floor

**How it showed.** In 0.7.0 a ball ended at -19 m for 0. The check of bending had since mended that for smooth indicators, but not for those that jump.
Found by a tester of the solver.

**Cause.** Substeps started short only after state events.

**Fix.** They also do after an event that moves a state or turns an indicator. After any other, the indicators are read once, a short way along the slopes.

**Cost.** One reading of the indicators after each event.

**Test.** `test_a_hop_within_the_step_of_its_cause_lands`, in `tests/fmi/run/test_solver_traces.py`.
