# 2367: a restored large batch got its archived end only after minutes

**Fixed.** Found by a tester of the archive.

**How it showed.** 3,000 runs were cancelled again at 20 a second. Two of five tries had not ended after 90 s.

**Cause.** The batch was paused only on meeting a waiting run. Each cancellation was awaited, and let the next run in, so none was ever met.

**Fix.** What to stop is decided at once. The pause comes first, and the cancellations go together.

**Cost.** None.

**Tests.** `test_a_large_batch_is_paused_before_its_runs_are_cancelled_again` in `tests/broker/archive/test_restored_brokers.py`.
