# 1661: Sound tables look like sums, or like two tables

**How it shows.** An even ramp of four rows from zero ends in the sums of both its columns, and needs a `range`. An unused rising column needs `time` if its unit is missing or not a usual one:
`distance_m`, a row number, `fuel [l]`, or a heat flow in Convoy's own CSV results. Release 0.5.0 read them all. Found by a tester (a model) of the fixes of 294 and 804.

**Fix.** A last row that continues each value's straight line is no summary. A rising column is no rival if its heading says what else it is: by any unit that is none of time, by the name of a
common quantity or a row's number, by an ending such as `_m`, or as a unit's output. A word for time overrules all of those but a usual unit. A CSV result beside its manifest is one table, in seconds.

`time,speed,gear,distance` has the structure of 294's `time,w,v,x`, so only the word can tell them apart. The words that are listed are those which pass, so one that is missing costs a line, and no wrong input.
A list of words for time alone would have fed a table headed `Tiempo` on another's times.

**Test.** In `tests/scenario/read/tables/test_blocks_and_times.py`, by this bug's number.

**Narrowed** by [1930](1930-a-word-hid-a-second-tables-times.md): an unknown unit or a dotted name no longer rules times out.
