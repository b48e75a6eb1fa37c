# 78. A connection got round a parameter's range

**How it showed.** `grade = 3` was refused for a parameter with `max = 2`. Wired from a constant, it reached the model,
which used it as an index and returned a number that lay behind its table.
Found by the directed tests of 0.4.0.

**Cause.** `host/policy.py` checks the values in a group's spec. A connected value is not there: it arrives step by step,
and may be converted or mapped on the way.

**Fix.** The native loop checks each connected parameter just before it sets it, after conversion and mapping, in
initialisation too (`fmi/native/range.c`). The allowed values are spans: one for `min` and `max`, or one for each item of an
enumeration. An end that is not declared is that of the type, so a wide cell cannot pass and then be cut to 32 bits. Values
are compared as whole numbers that sort alike, so the unit's floating-point modes and flags play no part, and a NaN is outside.
The run fails at that step, and says why.

**Cost.** A run that fed a parameter beyond its range used to finish, and now fails. That includes a value that only passes
through while initial values settle. Inputs are not checked: they are signals, which overshoot, and no page promised it.

**Not taken.** Refusing every connection to a parameter with a range would have ended gain scheduling. Checking in the master
would have left the host to trust a broker.

**Test.** `tests/host/workers/test_connected_parameters.py`.
