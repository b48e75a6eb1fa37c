# 330. A late answer halted the brokers after an override

**How it showed.** Found by seed 730248 of the operations' simulator. Three brokers were written off, and with them every copy of a run. The run's log went on
without its records, as the override had said. Then the brokers halted for the loss of one of them.

**Cause.** A search for that record had begun before the log went on, and its last answer came afterwards. The log no longer needed a rescue, so the missing record counted as a new loss.

**Fix.** A search finds no loss once its log has a record of a later era, which is the rule of `LogState.check_kept` too.

**Cost.** One comparison for each search.

**Test.** `tests/log/test_late_searches.py`, which scripts the answers. It was not shown on a fleet.
