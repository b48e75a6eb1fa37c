# 151: restarting restored brokers ended their doubt

**How it showed.** All brokers' machines were restored with no host up, and rightly served nobody. Two were restarted. Then a finished run was `stalled` at step 8,575 of
60,000, and a revoked member exported results. Found by two testers (models), of the core and of the operator's tools.

**Cause.** The first start wrote a witness, so the second looked like any restart. The [doubt](../doubt.md) was in memory only.

**Fix.** The ledger keeps that a broker started without a witness, until someone has vouched.

**Cost.** One more write at a start.

**Test.** `test_restarting_restored_brokers_does_not_end_their_doubt` in `tests/broker/restore/test_startup_check.py`.
