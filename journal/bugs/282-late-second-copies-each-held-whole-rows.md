# 282: the second computation of a wide run took its master past 3 GB

**How it showed.** With 200 units of 100 outputs and no fault, a broker went from 191 to 3,808 MB after the last row. Found by a tester (a model) in the promise check.

**Cause.** Second copies that started over 2 s late each formed a [cohort](../computing-twice.md#reading-the-log) of their own, with a window of whole rows.

**Fix.** A cohort gathers for as long as copies keep arriving, and a run has one at a time. Latecomers read only their own columns.

**Cost.** Each latecomer unpacks the whole log.

**Test.** `test_second_copies_that_start_one_by_one_never_hold_several_windows_of_whole_rows` in `tests/master/test_repeats.py`.
