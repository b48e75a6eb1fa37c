# 378: A sweep fed two units through one factor

**How it showed.** Cycles in km/h and in mph both went through `factor = 0.27778`, or into an input with no unit. Found
by a tester (a model) of the clients.

**Cause.** Each case is resolved alone, and a factor or a missing unit switches its check off.

**Fix.** On loading, the cases that feed one model through a connection without `convert` must state one unit. Behind a
factor, a constant's unit in the vehicle counts too.

**Cost.** A sweep that sets a model's unit by a parameter, along with its file, must be split. The vehicle's own file
counts only if a case reads it.

**Test.** In `tests/scenario/read/tables/test_margins.py`, by this bug's number.
