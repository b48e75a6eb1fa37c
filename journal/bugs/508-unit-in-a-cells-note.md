# 508: A unit in a cell's note was dropped

**How it showed.** A heading `v` with the note `km/h`, or with the number format `@" km/h"`, fed its numbers as m/s. Suspected by a tester (a model) of the
clients, and confirmed with a test.

**Cause.** Notes were never read, and a number format only where the cell held a number.

**Fix.** Both are mentions, as a title's units are: they can get a sheet refused, and never convert a value. A note above the header counts for all columns.
Any other counts for its own column and for those that it names. Sheets of cases have the same rule.

**A second find.** Found by a tester (a model) of the readers: a heading's note or format that was only `min`, `hours since start` or `knots` was still
dropped, since in a title a unit that is also a word needs an `in` before it. In the header's row such a word now counts if it starts a line, and is alone
or goes on with a comma, a bracket, `since`, `from`, `after` or `elapsed`. The author's name that Excel puts first is left out: `Ms Jones:` was read as ms.

**Open in 0.5.0.** `actually in mph` on the heading `v [m/s]` passes, as `converted from mph` does. Only a note that names the column, as `v in mph`, is held against
a heading's own unit. No fix was tried.

**Cost.** A note such as `converted from mph` is refused until the heading has its unit. Text boxes and a page's printed header are still not read.

**Test.** `tests/scenario/read/tables/test_cell_notes.py`.

**Closed in 0.6.0,** by [stated inputs](../stated-inputs.md). Notes, printed headers and prompts state no column's unit and overrule none. A column that states none is refused.
The test is now in `tests/scenario/read/tables/test_column_units.py`.
