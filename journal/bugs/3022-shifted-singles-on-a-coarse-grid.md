# 3022: Shifted singles on a coarse grid feed the row before

Closed by [tables that state their times and their end](../stated-times.md). What follows is the earlier, partial fix.

**How it showed.** A 100 Hz log cut at 70,000 s gave 960 of 2,000 steps the row before. A log of changes cut at 18,000 s gave 203 of 2,482. Found by a tester (a model) of the table readers' fixes.

**Cause.** With a reach of two places of the grid, every time is near some tick, so none was doubted.

**Fix.** The reader asks whether all errors against a round rate lie within one place, in too many rows for chance.

**Cost.** A task's stamps from a coarse binary clock need `round_times`, even with rows missing.

**What failed.** One slack for all rows, and rates over 1 kHz, found periods that the log did not have.

**A second fix.** The demand that a fit be no chance is gone (`_snug_fits`), as a short table that fits is ambiguous. A grid coarser than the period shows in merged times, or in a place skipped every few rows, and no longer passes for an even binary log.
Three bounds on refusals in the property test rose for this: 43 to 45, 64 to 67 and 0 to 7. The seven tables have three rows, and for each a search found a cut that gives the same numbers. The others are 1 kHz tasks on a clock of 1,024 Hz.

**What remains, and why.** A log of changes whose grid is half its period or more. Every multiple of that grid is then the rounding of some tick, so the file is any binary clock's log of events, and the ticks cannot be had back.
A refusal was tried: it also refused 90 of 100 sound logs of such a clock, and `round_times` could offer the spoilt ones nothing but 0. See [the figures](../rounded-times.md).

**Test.** In `tests/scenario/read/tables/test_doubtful_times.py`, by this bug's number.
