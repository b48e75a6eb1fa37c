# 181. A named override hid a restore

**How it showed.** All machines were restored while the hosts were away. A broker then died and was written off, with the words "No log is
at risk". When the hosts returned, the brokers went on, and denied a finished run. Suspected by a tester (a model), and confirmed with the
test below.

**Cause.** Every override voided all earlier receipts, and began an era that excused the missing records.

**Fix.** The ledger notes the brokers whose going put no log at risk. Such an override voids no receipt, and a broker that is shown one
halts if its log goes on without the record, in whatever era. An override that does put logs at risk still voids them all, as their records
may rightly be gone. It now says that it gives up what a restore has lost, too.

**Cost.** A field in the ledger, in envelopes and in receipts.

**Test.** `test_an_override_that_risks_no_log_hides_no_restore` in `tests/broker/test_probation.py`.

**What remains.** An override that puts only some runs at risk voids the receipts for the directory too, and so still hides a restore.
`test_an_override_that_risks_one_log_hides_no_restore_of_another` shows it, and is expected to fail.
