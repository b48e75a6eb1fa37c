# 441: Drive ran as reverse beside a state without its prefix

**How it showed.** A recording of only `Gear_D` and `Shifting` was fed by number to an input that numbers drive otherwise. Found by a tester
(a model) of sheets and recordings.

**Cause.** The fix of 383 finds a prefix among the recorded names, and these two share none.

**Fix.** A name that shares no word is also compared by its last one.

**Not taken.** Trying every word would refuse more sound files.

**Cost.** Such a state needs a `map` if its last word is like another item by chance.

**Test.** In `tests/scenario/read/tables/test_mdf_conversions.py`, by this bug's number.
