# 61: a batch's table mixed units in one column

**How it showed.** `constants.ambient` held 20 (degC) and 253.15 (K). `eu/day.csv` and `us/day.csv` were both `day.csv`.
Found by the directed tests of 0.4.0.

**Cause.** Each run's settings were bare numbers and names, which were put side by side.

**Fix.** `settings.basis` has their units and the tables' hashes, and `aligned` brings a batch's into line, for its table, reports and the dashboard. Parameters of different models count too. A sweep's files are labelled with as many folders as tell them apart.

**Cost.** A column that was mixed is now headed `NAME [unit]`. Plans of earlier releases do not have their parameters' units, so only their constants are aligned.

**Test.** `tests/scenario/resolve/test_settings.py`, and `tests/cli/customer/test_meaning.py` on a fleet.
