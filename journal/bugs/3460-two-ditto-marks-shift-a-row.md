# 3460: Two ditto marks in one CSV row shifted its values

**How it showed.** A tester of the fixes wrote the case `c2,",",2,20`. It ran with 20 in the column of the 2. Tables did the same.

**Cause.** `","` is one quoted cell, and short rows are accepted. The fix of 3342 looked only at rows over several lines.

**Fix.** A row is refused if it is shorter than the header or an earlier row, and a cell begins or ends with the separator. Spreadsheets save full rows, so their notes are still read.

**Cost.** A true note of that form in a short row is refused too.

**Test.** `tests/scenario/read/test_ditto_marks.py`.
