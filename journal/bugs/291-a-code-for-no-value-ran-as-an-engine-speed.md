# 291: A code for no value ran as an engine speed

**How it showed.** An unscaled MDF channel in `1/min` fed 65534 for `Init` and 254 for `Error`. Found by a tester (a
model) of the readers, `compare` and the dashboard.

**Cause.** The unit was not known, so one name such as `Off` made the channel a list of states.

**Fix.** `1/min`, `U/min`, `min-1` and `Upm` count as physical. Under any other unknown unit, a code above 1 whose name
suggests a fault is refused.

**Cost.** A list of states with a word such as `Stufe` in its unit field is refused where it records `Error`. Under an
unknown unit, a name that suggests no fault is still judged as in 213.

**Test.** In `tests/scenario/read/tables/test_everyday_files.py`, by this bug's number.
