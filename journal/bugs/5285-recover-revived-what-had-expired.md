# 5285: `recover` revived what had expired before a change of the retention

**Who found it.** A tester (a model) of the operator's tools. It was in no release.

**How it showed.** After the retention was shortened, a recovery from the newest stores brought back every expired batch that was not yet pruned.

**Cause.** The marks alone cannot tell an expiry before a change from one by brokers that had forgotten it, so both were void.

**Fix.** An expiry stands if some store's directory has both it and every change that the archives know.

**Cost.** With no such store, those batches still come back.

**Test.** `test_what_has_expired_stays_gone_after_a_change_of_the_retention`.
