# 292: A rising temperature was taken for a second time column

**How it showed.** `time,gear,t_oil,speed` was refused if `t_oil` never fell, even with `degC` in the row of units.
Found by a tester (a model) of the readers, `compare` and the dashboard.

**Cause.** The fix of 214 took any heading that starts with a lone `t` for a time, and read its unit from the heading
only.

**Fix.** A column is no time if the row of units below the header gives it a temperature's unit, or its name is a usual
temperature's, such as `t_oil` or `tCoolant`.

**Cost.** A rising `t1` with no unit stays refused, since `t,v,t1,w` is also how two tables are headed. The tester's
case for it was changed to expect that.

**Test.** In `tests/scenario/read/tables/test_everyday_files.py`, by this bug's number.
