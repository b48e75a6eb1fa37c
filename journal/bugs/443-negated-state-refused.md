# 443: A negated state was taken for its opposite

**How it showed.** `Not pressed` and `Pressed` were refused for an input with `released` and `pressed`, which 0.4.0 fed rightly. A lone `Not
pressed` passed as `pressed`. Found by a tester (a model) of sheets and recordings.

**Cause.** The fix of 371 takes a name for the item that it ends with.

**Fix.** An ending after not, non, nicht, un or in is no likeness, and a state is refused if it so negates the item of its number.

**Not taken.** Sparing every item that another state matches exactly would let `Drive sport` run as reverse beside `Drive`.

**Test.** In `tests/scenario/read/tables/test_mdf_conversions.py`, by this bug's number.
