# 219: constants such as `I_clamp` were refused

**How it showed.** `I_ramp`, `I_headlamp`, `P_EPS` and `timeout_BMS` could not be wired. The fix of 136 caused it. Found
by a tester (a model) of the readers.

**Cause.** Every ending of a word was tried as a unit, and `amp` counted as another unit than A.

**Fix.** An ending counts after a known word, at a change of case, or if ordinary words do not end so. `amp` is A.

**Cost.** Two capitals after an unknown word in capitals, as in `RATEDHP`, count as part of it.

**Test.** `test_any_other_constant_is_taken_as_it_is` in `tests/scenario/read/tables/test_column_units.py`.
