# 35: a Float32 equal to its limit broke it

**How it showed.** A Float32 held at 0.8 broke `max = 0.8`, and a stop ended the run at row 0.
Found by the directed tests of 0.4.0.

**Cause.** The nearest Float32 is 0.800000012, and the limit stayed a double.

**Fix.** `checks.level` rounds a limit to the signal's type, for checks, stops and crossings, unless that gives 0 or an infinity. A Float32 minus a table's column is 0 where both round to the same Float32.

**Cost.** Reports give the rounded limit. Judges' notes of earlier releases are taken again.

**Test.** `tests/judge/test_float32.py`, which also shows that the next Float32 is outside.
