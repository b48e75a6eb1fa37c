# 77. A misspelt policy still sent hidden values to the brokers

**How it showed.** `[policy.batery_cell]` closed `battery_cell`, as it should. But the host offered the model with the parameters that
the table would have hidden, and the brokers stored their values for good.
Found by the directed tests of 0.4.0.

**Cause.** Closing a model only emptied its list of customers.

**Fix.** Of a model that is open to nobody, only what names the build is published (`narrowed` in `wire/terms.py`). Two more ways for a
model to fall to `[defaults]` are shut: a new FMU waits while host.toml has an error, and so does one whose name is like that of a table
whose own file has gone.

**Cost.** An operator no longer sees a closed model's interface. What brokers stored before stays in their directory.

**Limit.** A table whose name is unlike any model's closes none, as hosts with different models may share one file. It is reported.

**Test.** `tests/host/models/test_closed_builds.py`.
