# 181. A named override hid a restore

**How it showed.** All machines were restored while the hosts were away. A broker then died and was written off, with the words "No log is
at risk". When the hosts returned, the brokers went on, and denied a finished run. Suspected by a tester (a model), and confirmed with the
test below.

**Cause.** Every override voided all earlier receipts, and began an era that excused the missing records.

**Fix.** The ledger notes the brokers whose going put no log at risk. Such an override voids no receipt, and a broker that is shown one
halts if its log goes on without the record, in whatever era. An override that does put logs at risk voids theirs, as their records
may rightly be gone. It says that it gives up what a restore has lost, too.

**Cost.** A field in the ledger, in envelopes and in receipts.

**Test.** `test_an_override_that_risks_no_log_hides_no_restore` in `tests/broker/restore/test_startup_check.py`.

**What remained.** An override that put only some runs at risk voided the receipts for the directory and all other runs too. It now stores the unended logs
that no broker found to be at risk (`model.Spared`), and their receipts stand. Only those can show a restore: a log that rests on the restored disks has lost no step.
Of more than 1,000 it keeps the directory and 999 runs, since one is enough to halt the brokers. An envelope carries the list only until its receiver knows of the override.

**Not taken.** Storing the logs that are at risk: a list that is cut short would halt sound brokers. Having each broker judge its own copies: one that lags does not know the members.

**Limit.** What a log that is at risk lacks cannot be told from what its lost members alone had. The operator is told so before the override.

**Tests.** `test_an_override_that_risks_one_log_hides_no_restore_of_another`, and `test_the_steps_that_an_override_gave_up_halt_nothing` for the sound case.
