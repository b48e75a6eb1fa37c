# 3173: A swept limit in two units was compared as plain numbers

**How it showed.** Found by a tester of the clients. An output with no unit, at 60 degC, broke `"45 degC"` and passed `"113 degF"` in one sweep.

**Cause.** Nothing is converted for an end with no unit, and 378 looked only at connections.

**Fix.** In one batch, a build's output with no unit may meet a column, constant or other output in only one unit (`ImpliedUnits`). Reruns are exempt.

**Cost.** A batch that sets such an output's unit by a parameter must be split. A single unit is still taken to be the output's.

**Test.** By this bug's number, in `tests/scenario/read/tables/test_column_units.py` and `tests/client/api/test_commands_on_nights.py`.

**Other options.** Refusing on loading, as 378 does, cannot see the model, and would refuse the sound sweep in which the output has a unit.
