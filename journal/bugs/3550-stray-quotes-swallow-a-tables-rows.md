# 3550: Stray quotes swallowed a table's rows, or fed another column

Closed by the rule in [reading CSV files](../csv-reading.md#stray-quotes). What follows is the earlier, partial fix.

**How it showed.** A tester (a model) of the fixes wrote the note `"cold` in one row and `17"` in a later one. The rows between them were not fed. Quotes in two columns fed another column's value, and quotes in two comments hid rows too.

**Cause.** The rules of 3460 and 3461 looked only at the characters beside the quotes.

**Fix.** A row that is wrapped or short is split again with its quotes as plain text, and is refused if it fits the sheet that way too: by its width, or by having values in the columns where the first 1,000 rows have them. A comment never runs over several lines unless it is quoted whole. A quote that stands alone is still a sign.

**Cost.** A true note is refused if its lines look like rows. In random sheets with wrapped notes, that met 1 of 10,000 whose rows were full, as spreadsheets save them, and about 1 in 70 of those whose rows left out their last cells. In such uneven sheets, a few pairs of stray quotes are still read as a note: those whose lines are short and show no value between the quotes on a later line.

**Test.** `tests/scenario/read/test_ditto_marks.py`.

**Other options.** Refusing two lines with a number in the same column would refuse a plain wrapped note between two columns of numbers.
