# 5 kW and 5 W were identical

**How it showed.** A new build gave the same number in another unit, and `compare --exit-code` passed.
Found by the directed tests of 0.4.0.

**Cause.** Signals were matched by name and Arrow type, which holds neither unit, shape nor items.

**Fix.** A signal whose type, shape, unit or items have changed makes the runs `different`, and is listed among the
changes and in `redefined`. Its values are not compared. Another spelling of one unit, or an added item, is no change.

**Cost.** 5 kW and 5000 W are `different` too; `--signal` leaves such a signal out. A changed type used to be
`incomplete`.

**Test.** `test_equal_bits_that_mean_something_else_are_different` in `tests/client/compare/test_comparison.py`.
