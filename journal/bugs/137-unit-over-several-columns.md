# 137: a unit over several columns reached only the first

**How it showed.** `Temperature [°C]` merged over two parameters, and saved as CSV or merged from the first column, ran
20 and 30 as 293.15 K and 30 K. Found by a tester (a model) of the clients.

**Cause.** A CSV file keeps a merged cell in its first column only, and a merge from the first column was taken for a
title. A unit that one column showed was excused for all.

**Fix.** A unit is a `Mention` for the empty cells to its right, in tables too, and one column no longer excuses
another. A bare unit that is merged from the first column counts for all that it covers.

**Cost.** A column under an empty cell, in another unit of the same quantity as its left neighbour, needs its own unit.

**Test.** `test_a_case_is_refused_if_its_number_may_be_in_a_titles_unit` in `tests/scenario/read/tables/test_nothing_dropped.py`,
and `test_so_is_one_that_begins_in_the_first_column_but_a_title_is_not` in `tests/scenario/read/tables/test_workbooks.py`.

**Set aside.** Using the unit for the empty cells would be a guess, as a column without a unit has one too.
