# 292: A rising temperature was taken for a second time column

**How it showed.** `time,gear,t_oil,speed` was refused if `t_oil` never fell, even with `degC` in the row of units.
Found by a tester (a model) of the readers, `compare` and the dashboard.

**Cause.** The fix of 214 took any heading that starts with a lone `t` for a time, and read its unit from the heading
only.

**Open.** No fix has been tried.

**Test.** In `tests/scenario/test_everyday_files.py`, by this bug's number.
