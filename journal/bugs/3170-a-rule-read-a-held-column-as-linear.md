# 3170: A rule read a held column where it meant the linear one

**How it showed.** Found by a tester of the clients. A submitted check compared a falling limit with an Integer. `report --checks` then compared it with a Float64, and passed a run that broke it. Likewise, a second figure turned a ramp's integral from 50 m into 0.5 m.

**Cause.** Holding belongs to the plan's column. Only a whole number that met an interpolated column was refused, and not the reverse.

**Fix.** `require_sampling` refuses both, for every rule that reads a column, unless holding it changes nothing.

**Cost.** Such a run is `not judged` until it is submitted with a second `[tables]` entry. That goes for a stored run's own rule on the column alone, too.

**Test.** `test_no_rule_takes_a_held_column_for_the_linear_one` in `tests/scenario/read/tables/test_column_units.py`.

**Other options.** Sampling for each rule would answer instead of refusing. But a column has one cell, by which the judge's stored summaries, plots and kept columns all know it.
