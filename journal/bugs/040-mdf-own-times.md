# One MDF channel changed another

**How it showed.** Adding a figure on a second channel turned a model's ramp into steps, and moved a jump.
Found by the directed tests of 0.4.0.

**Cause.** Channels were resampled to the union of their times, which has no repeated time, and integers were held only in that
case.

**Fix.** A table may have times for each column (`Table.lengths`). A better union would still interpolate twice, and change last
bits. The new field first changed the hash by which manifests name every table, which the tests of stored releases caught; it is
now encoded only when used.

**Cost.** An unscaled integer channel that feeds a floating-point input now always follows `interpolation`, as it did when read
alone.

**Test.** `test_a_channel_gives_the_same_bits_whichever_others_are_read` in `tests/scenario/read/tables/test_workbooks.py`.
