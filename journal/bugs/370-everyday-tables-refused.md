# 370: Tables that 0.4.0 read rightly were refused

**How it showed.** A section's title merged across a workbook's row, a rising `t_motor` or `t_motor_degC`, and a time
stamp beside the time. Found by a tester (a model) of the clients.

**Cause.** The fixes for merged cells and for second tables knew too few exceptions.

**Fix.** Such a merged text is a remark. A unit at the end of a name excuses a column, and so does a word such as
`motor` if the column starts elsewhere than the times. A stamp, or the same times in another unit, is the same clock if
it keeps pace within half a row. None of this holds beyond an empty column.

**Cost.** The tester also listed nine titles, such as `Revision: C` above a plain temperature, or `Cycle time [ms],10`
above a plain `time`. They stay refused, on purpose: each has the form of a title that does state the column's unit
(211, 220), and the message says what to add.

**Test.** In `tests/scenario/test_margins.py`, by this bug's number.
