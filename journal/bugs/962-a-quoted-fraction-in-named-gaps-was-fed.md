# 962. A quoted fraction in `named_gaps` was fed (fixed, never released)

**How it showed.** With `named_gaps = ["-999.9"]`, a sheet's -999.9 became an input, and nothing was said. So did "255.0", "1e30" and "+255". Found by a tester (a model) of bug 802's fix.

**Cause.** Only plain whole numbers were looked for. The key takes a fraction only in quotes.

**Fix.** Any entry that reads as a number is refused if it occurs as no named code.

**Test.** `test_a_gap_that_is_no_named_code_is_not_fed` in `tests/scenario/read/tables/test_recordings.py`.
