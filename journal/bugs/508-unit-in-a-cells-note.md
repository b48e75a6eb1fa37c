# 508: A unit in a cell's note was dropped

**How it showed.** A heading `v` with the note `km/h`, or with the number format `@" km/h"`, fed its numbers as m/s. Suspected by a tester (a model) of the
clients, and confirmed with a test.

**Cause.** Notes were never read, and a number format only where the cell held a number.

**Fix.** Both are mentions, as a title's units are: they can get a sheet refused, and never convert a value. A note above the header counts for all columns.
Any other counts for its own column and for those that it names. Sheets of cases have the same rule.

**Cost.** A note such as `converted from mph` is refused until the heading has its unit. Text boxes and a page's printed header are still not read.

**Test.** `tests/scenario/test_cell_notes.py`.
