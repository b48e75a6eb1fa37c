# 5347: `cancel` blames brokers that are up (open)

**Found** by a tester of the clients.

**How it shows.** `cancel` of a run whose model has one seat exits with 1, and says that it waits for all three brokers. `status` then shows it `running`.

**Cause.** `broker/runs/local_status.py` takes only a run's end as an answer to a cancellation, and such a run first computes its steps again.

**Fix.** None yet. Its master's status should do.

**Test.** `test_its_reply_blames_no_broker`, which is expected to fail.
