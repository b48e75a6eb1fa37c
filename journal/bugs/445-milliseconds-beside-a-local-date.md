# 445: Milliseconds ran as seconds beside a local date

**How it showed.** `time` in ms beside `14.03.2024 10:00:00`, `3/14/2024 10:00:00 AM` or a column `epoch` ran 1,000 times too slowly. Found
by a tester (a model) of sheets and recordings.

**Cause.** The fix of 384 knew only ISO dates and bare clocks, epoch stamps only under some headings, and looked only at the first and last
rows.

**Fix.** A clock counts wherever it stands in a cell, an epoch stamp under any heading, and a column from its first to its last filled cell.

**Cost.** Such a table needs `time_unit`. The date is not read, so a local stamp shows nothing if it has no seconds or the log lasts over a
day.

**Test.** In `tests/scenario/test_margins.py`, by this bug's number. The stamp without seconds is expected to fail.
