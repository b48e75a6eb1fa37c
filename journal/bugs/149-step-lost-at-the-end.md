# 149: with a time tolerance, a step that had gone from the last rows passed

**How it showed.** The earlier run jumped from 1 to 3 in its last two rows, and the later one never did. `--time-tol
0.2` said `within tolerance`. Found by a tester (a model) of the clients.

**Cause.** The fix of [34](034-lost-pulse.md) gave the later run one more row with the earlier one's last value,
whatever that was.

**Fix.** It gets that value only if it lies within twice the range that the signal covered during the tolerance before
its end. Texts and enumerations never get it.

**Cost.** A jump that is merely late, and so falls after the end, is `different` too. The rows cannot tell it from a
lost one, and an early jump has always counted so.

**Test.** `test_a_step_that_has_gone_from_the_last_rows_counts_like_a_new_one`, the test after it and the property test
in `tests/client/compare/test_tolerances.py`.

**Set aside.** With no extra row, every late ramp fails. With a factor of 1, every late curve that bends upwards does.
