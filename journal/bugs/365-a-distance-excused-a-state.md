# 365: A tolerance excused another state

**How it showed.** `compare --abs-tol 1 --exit-code` passed where a fault's flag turned true, or `drive` became
`reverse`. Found by a tester (a model) of the clients.

**Cause.** A tolerance fitted signals of any type.

**Fix.** A distance or a share fits a Boolean or an enumeration only by its whole name. A tolerance in time still
counts.

**Cost.** Comparisons that passed only so now differ.

**Test.** In `tests/client/compare/test_tolerances.py`, by this bug's number.
