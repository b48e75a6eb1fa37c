# 2584: One broker's missing mount hides newer batches

Found by a tester of the operator's tools. After a restore, broker-1's machine came up without the archives' mount. Batches newer than the backup never came back, though the other two brokers could read them.

**Cause, fix and cost.** As for [2583](2583-one-brokers-missing-mount-lets-a-restore-delete-a-kept-batch.md): the broker that keeps the marks also takes batches in.

**Test.** `tests/broker/archive/test_unable_brokers.py`.
