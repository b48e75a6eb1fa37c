# 4200: A pulse was taken for a row of sums

**How it showed.** `0,0 / 123.445,50 / 123.455,0` was refused: its last time is within a thousandth of the sum of those above.

**Cause.** Under 0 and one other time, the sum is that time again, so every steep edge lies near it.

**Fix.** A time alone shows a sum only if two or more times above it are not zero. Otherwise the value must be near the sum or the mean too. A row that repeats the last time is doubted as before ([804](804-a-row-of-maxima.md)).

**Cost.** Under two rows, an unlabelled summary is now fed if it shows its summed time with other digits than the row above, and its values are neither sums nor means.

**Tests.** In `tests/scenario/read/tables/test_blocks_and_times.py`, by this bug's number.
