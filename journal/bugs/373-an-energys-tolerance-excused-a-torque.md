# 373: A tolerance for an energy excused a torque

**How it showed.** With `--abs-tol '0.01 kWh'`, 300 and -300 N.m were within tolerance. Found by a tester (a model) of
the clients.

**Cause.** Both have the same exponents.

**Fix.** A unit that is spelled as a force times a length fits only others that are, unless the pattern is the signal's
whole name.

**Cost.** A torque that a model declares in `J` counts as an energy.

**Test.** In `tests/client/compare/test_tolerances.py`, by this bug's number.
