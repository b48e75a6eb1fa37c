# 3342: Ditto marks in a CSV file swallowed a case

**How it showed.** A tester's lead, which the test below confirmed. With a bare `"` in a column of notes in two rows, the second row became part of the first one's note. Its case never ran. Tables have the same reader.

**Cause.** By the rules of CSV, the first mark opens a quoted cell, and the second closes it.

**Fix.** A row over several lines is refused if a cell's opening quote stands alone, and the cell holds a whole row's separators. Refusing every cell over several lines would refuse the wrapped notes that spreadsheets save.

**Cost.** A true note that begins with a line break or a separator, and has that many separators, is refused too.

**Test.** `tests/scenario/read/test_ditto_marks.py`.
