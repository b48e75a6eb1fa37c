# 5217: Narrow forms of four older misreadings

**Found** by a tester of scenarios and results.

**How it showed.** A second table of cases, whose names were headed `case`, merged with the first (147). A second table whose times were headed `X_grade` ran on the first one's (294). A plain CAN signal's 0xFF, outside its range, was fed as 215 degC (213). Under two rows, maxima with a rounded time were fed as a sample (4200).

**Cause.** Each earlier fix knew one spelling: the same heading, a word for a quantity, J1939, the same digits.

**Fix.** Each is refused with the line that settles it. Any heading for names counts between two settings. A heading's borrowing of its neighbour's name rules nothing out. On any bus, a field's highest codes must be declared if they lie outside its range. A third row is doubted if it rounds the second's time, and returns to the first's values.

**What is left.** These remain guesses from a sheet's form. A `range` settles any table.

**Cost.** Such a file that was read rightly needs one more line.

**Test.** In `tests/scenario/read`, by this number.
