# 1930: A word in a heading hid a second table's times

**How it showed.** In `time [s],w,Time Wallbox [s],v`, the column `v` ran on the first table's times. So did a shorter second table under `Tiempo (seg)`, `T_slope`, `gps.utc` or `Distance [m]`.
Release 0.5.0 refused them all. Found by a tester (a model) of the fix of [1661](1661-sound-tables-look-like-sums-or-two-tables.md), with 1,251 generated CSV files and workbooks, each read by both versions.

**Cause.** Any `wall` or `cpu` made a heading a simulator's clock. Any bracket, a dot or a quantity's name ruled times out, and the cells were then not looked at.

**Fix.** A simulator's clock is named as one, as `cpu_time` is. A bracket counts only if it is a known unit or a rate, and a dot does not count. Any unit of time among the words overrules the name.
So do the cells, if they are clock times or stamps, or end early together with a used column. None of those files that 0.5.0 refuses is read now. The cost is a `time` line for a rising `car.x` with no manifest.

**Tables of one length** were still read as one if the second's times were headed like a quantity or a simulator's clock, as `Slope X` or `wall_time` are.
Now no name excuses a rising column that stands and starts as such times do: after other values, before a used column, and from the table's first time. Only a unit that is none of time does.
The cost is a `time` line for a log such as `time,speed,distance,grade`, if `distance` is unused and has no unit.

**Test.** In `tests/scenario/read/tables/test_blocks_and_times.py` and `test_lookalikes.py`, by this bug's number.
