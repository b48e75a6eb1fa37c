# 379: Times of day ran as a constant, and milliseconds as seconds

**How it showed.** With `extend = true`, as a refusal advised, a log that started at 14:00:00 fed only its first row.
`time` in ms beside `time_s` ran 1,000 times too slowly. Found by a tester (a model) of the clients.

**Cause.** `extend` switched off every check of a table's times. Neighbouring columns of times were never compared.

**Fix.** A table is refused if it starts after the run's end and after 1 h. A time with no unit is refused if another
column spans the same time only in some other unit.

**Cost.** A table whose first event is after 1 h needs a row for time 0 in a shorter run. Refusing every table that
starts after the end was not taken: a short trial of a long scenario is ordinary.

**Test.** In `tests/scenario/read/tables/test_margins.py`, by this bug's number.
