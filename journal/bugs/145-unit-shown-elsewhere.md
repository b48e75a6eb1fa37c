# 145: a check ignored a unit that the scenario showed elsewhere

**How it showed.** A sweep of `floor = "20 degC"` over 15 and 25 was judged in kelvins. A limit of 100 that fed an input
in m/s with a factor of 1/3.6 was judged as 100 m/s. Found by a tester (a model) of the clients.

**Cause.** A swept value replaced the constant together with its unit, and connections with a factor left no trace in a
column's heading.

**Fix.** The vehicle's unit travels with a swept plain number as a `Mention`, so it is refused beside a signal or an
input in another unit. `Heading.scaled` keeps the factors, and a check is refused if one does not fit the unit that the
column would be given.

**Cost.** A column with no unit that feeds an input through a real gain, and is checked against the same quantity, needs
its unit in brackets.

**Test.** `test_a_plain_number_does_not_take_a_constants_unit_away` and
`test_a_factor_that_shows_another_unit_is_not_overlooked` in `tests/scenario/read/tables/test_column_units.py`.

**Set aside.** Giving the number the vehicle's unit would be a guess, as a parameter's plain number is in the model's.
