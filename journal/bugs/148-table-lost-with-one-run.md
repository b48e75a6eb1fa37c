# 148: one run that was lost on the way took a batch's table with it

**How it showed.** If a run's rows could not be read while a batch was being written to one file, nothing was written,
the error did not name the run, and an earlier file stayed in place. No file was ever cut short. Found by a tester (a
model) of the clients.

**Cause.** The fix of [60](060-export-stops-at-unreachable-run.md) covered only the asking for each run's plan, and a
table reads the rows later.

**Fix.** The table notes which run failed, and the export begins the file again without that run and any others that are
out of reach by then. `batch_table()` still gives all rows or an error, which now names the run.

**Cost.** The rows before the failure are fetched again.

**Test.** `test_a_table_is_written_past_a_run_that_is_lost_on_the_way` in `tests/client/api/test_commands_on_nights.py`,
which cuts off one run's rows in the client of a real fleet.
