# 442: A note's scale was taken for a figure

**How it showed.** `time column in 10 ms`, `ticks (10 ms)` and `v in 10 km/h` in a spare column were passed over, so the table ran unscaled.
Found by a tester (a model) of sheets and recordings.

**Cause.** The fix of 386 went by the one word before the number.

**Fix.** The unit counts too. Before a fraction of a second, or between `in` and a unit that is no time's, 10 or 100 is a scale. So it is
after a single letter, unless the unit is a time's, and two words after `time`.

**Cost.** A note such as `step in 100 ms` is refused until the time has a unit. A scale of whole seconds after unknown words is still passed
over (375).

**Test.** In `tests/scenario/read/tables/test_margins.py`, by this bug's number.
