# 5347: `cancel` blamed brokers that were up (fixed)

**Found** by a tester of the clients.

**How it showed.** `cancel` of a run whose model has one seat exited with 1, and said that it waited for all three brokers. `status` then showed it `running`.

**Cause.** Only a run's end counted as an answer to a cancellation, and such a run first computes its steps again.

**Fix.** If no end has come within 6 s, its master's status will do. That has a note, and `cancel` says the same and exits with 0.

**Test.** `test_its_reply_blames_no_broker`. The checkers now allow a run with that note in the answer to a cancellation.
