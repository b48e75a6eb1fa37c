# 5243: A dated footer is called a sample

**Found** by a tester of a scenario's layers.

**How it showed.** A variant's other sheet was refused, as a footer below the inherited range began with a date.

**Cause.** Since [5359](5359-a-range-still-cuts-at-a-nan.md), a time cell that starts with a number makes its line a sample.

**Fix.** The line is a footer if its time cell has a word that no time has, and none of the columns in use has a number.

**Cost.** None.

**Test.** `tests/scenario/read/test_layer_refusals.py`, by this number.
