# A decimal comma shifted a row

**How it showed.** `high,0,8,` under `name,a.p,comment` set 0.
Found by the directed tests of 0.4.0.

**Cause.** Extra cells were refused only if they held something.

**Fix.** A row that is longer than the header and than another row is refused, unless it is all numbers of which no two can be
one. If all rows are too long, as loggers write them, only a sheet of cases whose digits would fall into a label is refused.

**Cost.** A stray last separator on a row with text is refused. `high,0,8` with no last comma is a valid row, and cannot be told
from one.

**Test.** `test_a_sheet_that_would_lose_a_case_or_a_value_is_refused` in `tests/scenario/read/tables/test_nothing_dropped.py`.
