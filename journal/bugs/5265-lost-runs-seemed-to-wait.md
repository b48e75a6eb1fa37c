# 5265: `recover` took a large batch's lost runs for waiting ones

**Who found it.** A tester (a model) of the operator's tools.

**How it showed.** It named 46 of 68 lost runs. The others, which had finished, were queued again.

**Cause.** A run without a log counted as waiting whenever its first job could be found.

**Fix.** The directory's `Admitted` entries say which runs had begun. The replay also learns the founders from the entries, as without them it voided every admission and removal.

**Cost.** A run that had its log but no row yet is reported and fails too, as in a small batch.

**Test.** `test_a_run_that_had_waited_and_then_finished_is_missed` in `tests/broker/recover/test_nothing_made_up.py`, and `lose_logs` in the random histories.
