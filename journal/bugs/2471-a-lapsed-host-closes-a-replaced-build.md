# 2471: a lapsed host brought a lifted limit back onto a replaced build

**Found by** a tester of the fix of 2051.

**How it showed.** A short-lived host closed a model and lapsed. The supplier reopened the model, a run began, and the FMU was replaced. When that host returned, the run stalled.
Once, the run's note was instead that its worker "was lost 6 times with no progress". That was not traced.

**Cause.** A replaced build's terms close nothing if they are those that its host last gave the model. `Closings.new_in` looked for those only among hosts that had not left.

**Fix.** It also looks in the statement with which the host left. Limits that are still in force pass to the build as before.

**Cost.** None.

**Test.** In `tests/broker/directory/test_returning_hosts.py`, by this bug's number.
