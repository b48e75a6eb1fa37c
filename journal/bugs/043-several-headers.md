# Cases above a wider header were skipped

**How it showed.** A sheet of three cases in two blocks ran one.
Found by the directed tests of 0.4.0.

**Cause.** The row with most headings is the header, and all above it passed as a title.

**Fix.** A header with rows of its own above the chosen one is refused, in tables too. So are a setting with a value above the
header, and a header repeated among the cases.

**Cost.** Blocks must be joined by hand. A block above whose every setting is misspelt still looks like a title.

**Test.** `test_a_sheet_that_would_lose_a_case_or_a_value_is_refused` in `tests/scenario/read/tables/test_nothing_dropped.py`.
