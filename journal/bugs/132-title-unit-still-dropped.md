# 132: a title's unit was dropped before a date, or went to the wrong column

**How it showed.** Under `Time in ms, 2024-03-14`, milliseconds ran as seconds. Under `Speed in mph`, `v` ran as m/s if
another column was called `engine_speed`. Found by a tester (a model) of the clients.

**Cause.** Any number after a unit made it the unit of that figure, which counted neither for times nor for cases. A
title's word gave its unit to the headings that contain it, and to no other.

**Fix.** A date is no figure. A figure's unit counts for parameters and constants as it does for tables, and for any
column that it names. A unit stays with some columns only if its word is a whole heading, or says whose quantity it is,
as `wind` does.

**Cost.** `Ambient [degC],23` above a temperature in kelvins is refused until its heading says `[K]`.

**Test.** `test_a_unit_that_may_be_a_columns_is_not_lost` and
`test_a_case_is_refused_if_its_number_may_be_in_a_titles_unit` in `tests/scenario/read/tables/test_nothing_dropped.py`.
