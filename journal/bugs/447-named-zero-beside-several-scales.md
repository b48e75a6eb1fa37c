# 447: A named 0 was refused beside several scales

**How it showed.** `Standstill` at 0, with 1 to 100 as x and 101 to 250 as 2x - 100, was refused. Release 0.4.0 read it. Found by a tester
(a model) of sheets and recordings.

**Cause.** The fix of 383 wanted every scale to keep 0.

**Fix.** Only the default and the scale nearest to 0 must.

**Cost.** Where that scale does not keep 0, as with 1000/x, a code 0 outside it stays refused, and `named_values` does not help: the file
gives it no number.

**Test.** In `tests/scenario/read/tables/test_mdf_conversions.py`, by this bug's number.
