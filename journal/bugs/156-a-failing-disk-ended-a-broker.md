# 156. A disk that failed every call ended its broker

**How it showed.** With EIO on every call for some seconds, a broker logged that its disk was full, and then exited with a traceback.
Nothing was lost. (It was also found as 179.) Found by testers (models) of the brokers' core and of operating.

**Cause.** Only `Damaged` made it open its store again, and the calls around the store raise OSError. Any failed write gives up the reserve,
without which the disk counted as full.

**Fix.** Once a broker has served, it tries again after any failure to open its files, and a failed try frees the folder's lock. It logs a
full disk only if it holds the reserve, or has found no room for it.

**Cost.** A full disk may be logged a second later.

**Test.** `test_a_broker_outlasts_a_disk_that_fails_every_call_and_does_not_call_it_full` in `tests/broker/storage/test_failing_stores.py`.
