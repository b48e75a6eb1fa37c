# 141: ordinary title lines were refused

**How it showed.** `Sample time,100,ms`, `Engine,PS`, `Step,3 of the plan`, and `Results in kWh per 100 km` above a
temperature were refused, the last with the advice to head it `[kWh]`. 0.4.0 read them rightly. The fix of
[41](041-stated-units.md) caused it. Found by a tester (a model) of the clients.

**Cause.** A unit in a cell of its own no longer followed its number. One word that may be a unit made a row of units.
The client judged a sheet of cases without knowing any parameter's quantity.

**Fix.** A key, a number and a unit are one figure. A unit that cannot be converted makes a row of units only among
other units. The titles' units travel with a case's plain numbers, in `Origin.mentions`, and are judged against the
model's unit.

**Cost.** A title says nothing to a parameter whose model declares no unit, as it says nothing to such an input.
`ClutchNm` is read, but `CrankNm`, `DrumNm`, `vacuumPa` and `armA` stay refused, as they may hold kNm, mNm, mPa and mA.

**Test.** `test_a_data_loggers_lines_change_nothing` and `test_a_title_about_another_quantity_leaves_the_cases_alone` in
`tests/scenario/read/tables/test_nothing_dropped.py`.

**Checked.** A table and a sheet of cases, as CSV and as workbooks, were saved again in 201 ways. Each variant had the same
outcome before and after the fixes of 131 to 147. Of 35 lines as data loggers write them, two that 0.4.0 read above a table
stay refused, since their unit may be a column's: `Max speed (km/h),131` and `Logger,GL840,ms`.
