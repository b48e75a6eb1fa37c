# 362: A second table's times went unnoticed as `sec` or `Zeit [hh:mm:ss]`

**How it showed.** After an empty column, the second table still ran on the first one's times. Found by a tester (a
model) of the clients.

**Cause.** A heading that is only a unit did not count, and any unit that was not spelled like seconds excused a column.

**Fix.** After an empty column, only a known unit of another quantity excuses it. Cells that cannot be read as times
count if they hold a colon and differ.

**Cost.** One table with an empty column before its time stamps is refused.

**Test.** In `tests/scenario/read/tables/test_margins.py`, by this bug's number.
