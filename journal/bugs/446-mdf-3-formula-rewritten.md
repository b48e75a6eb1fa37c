# 446: A hexadecimal constant changed in an MDF 3 formula

**How it showed.** `X & 0x0F` was computed as `X & 0x10F`, also in 0.4.0, and `exp(X)` was refused. Found by a tester (a model) of sheets
and recordings.

**Cause.** asammdf turns each x of such a formula into X1 as it reads it.

**Fix.** The text is taken from the field as stored.

**Test.** In `tests/scenario/read/tables/test_mdf_conversions.py`, by this bug's number.
