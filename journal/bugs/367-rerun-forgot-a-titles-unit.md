# 367: `rerun --current-models` forgot a title's unit

**How it showed.** Under `All temperatures in °C`, 40 ran as 40 K once the supplier had changed to kelvin. The file
itself was refused. Found by a tester (a model) of the clients.

**Cause.** The plan kept the units in titles only for tables.

**Fix.** It keeps them for parameters too, and a rerun checks them as a submission does.

**Cost.** A few bytes in such a plan.

**Test.** In `tests/scenario/read/tables/test_margins.py`, by this bug's number.
