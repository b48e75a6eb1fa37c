# 3029: The fix of 2741 weakened tests, and its refusal names no line

Closed by [tables that state their times and their end](../stated-times.md). What follows is the earlier, partial fix.

**How it showed.** The tests would have passed if every table were refused, or if a doubt were too narrow to refuse any. Found by a tester (a model) of the table readers' fixes.

**Cause.** Tests of mending became tests of mending or doubt, with no bound.

**Fix.** The property test bounds the refusals of each kind by those that 2741 gave, and the logs of changes allow one doubt. Shifted singles go through the whole reader and its refusal.

**Cost.** None.

**What remains.** The refusal gives the time, but not its line, as the resolver has no lines. The remedy is a line for the whole table, so nobody needs to find that row. A second property test now draws missing rows, late cuts and short formats.

**A lead, not built.** `Rounding` could carry a bit for each line of the sheet that holds a sample of its column. It is no part of a key's digest.

**Test.** In `tests/scenario/read/tables/test_doubtful_times.py`, by this bug's number.
