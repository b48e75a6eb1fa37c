# 3022: Shifted singles on a coarse grid feed the row before

**How it showed.** A 100 Hz log cut at 70,000 s gave 960 of 2,000 steps the row before. A log of changes cut at 18,000 s gave 203 of 2,482. Found by a tester (a model) of the table readers' fixes.

**Cause.** With a reach of two places of the grid, every time is near some tick, so none was doubted.

**Fix.** `_coarse_doubt` asks whether all errors against a round rate lie within one place, in too many rows for chance.

**Cost.** A task's stamps from a coarse binary clock need `round_times`, even with rows missing.

**What failed.** One slack for all rows, and rates over 1 kHz, found periods that the log did not have.

**What remains.** Tables that are too short to rule chance out, grids coarser than the period, and some logs of changes, as at 400 Hz.
Of 800 drawn tables (1 Hz to 1 kHz, 12 to 2,001 rows, cut at 100 to 43,200 s, five formats, half with rows missing), 352 were fed wrongly before this fix and that of 3021, and 96 are now. One of the 96 was refused before.

**Test.** In `tests/scenario/read/tables/test_doubtful_times.py`, by this bug's number.
