# 2662: `convoy reference` passed a NaN in its second row 0

**How it showed.** If only the second computation had NaN in row 0, it exited 0 with a note. Found by a review.

**Cause.** Any failure before the first row counted as a model that starts in no runner, which hosts run as an open one.

**Fix.** A NaN is an output, so it counts as a difference.

**Cost.** None.

**Test.** In `tests/cli/customer/test_second_computation.py`, by this bug's number.
