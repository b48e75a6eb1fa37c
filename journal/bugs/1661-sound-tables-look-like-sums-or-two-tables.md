# 1661: Sound tables look like sums, or like two tables

**How it shows.** An even ramp of four rows from zero ends in the sums of both its columns, and needs a `range`. An unused rising column needs `time` if its unit is missing or not a usual one:
`distance_m`, a row number, `fuel [l]`, or a heat flow in Convoy's own CSV results. Release 0.5.0 read them all. Found by a tester (a model) of the fixes of 294 and 804.

**Open.** It is the price of those fixes, and each refusal gives the line to add. Litres could be made a usual unit.

**Test.** In `tests/scenario/read/tables/test_blocks_and_times.py`, expected to fail.
