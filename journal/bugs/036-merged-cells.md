# A merged cell set only the first of its cases

**How it showed.** -20 °C merged over three cases ran one at -20 and two at the vehicle's 25.
Found by the directed tests of 0.4.0.

**Cause.** A workbook stores the value in the range's first cell only, and openpyxl's streaming reader does not report ranges.

**Fix.** The ranges are read from the sheet's XML and filled once the header is known: under it into columns that have a heading,
and above it sideways, so that one unit can stand over several columns. Filling everything was rejected on paper: a merged title
would outvote the header, a tall heading would become a case, and a case two rows high would run twice.

**Cost.** One more pass over the sheet's XML.

**Test.** `test_a_merged_cell_sets_all_that_it_covers` in `tests/scenario/read/tables/test_workbooks.py`.
