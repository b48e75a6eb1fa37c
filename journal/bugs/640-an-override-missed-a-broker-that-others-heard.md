# 640. An override missed a broker that only others heard

**How it showed.** Found by a tester (a model) of [402](402-a-backup-revived-an-undone-removal.md)'s fix. broker-2 was replaced by broker-4, and all were restored from before that. The operator then
changed their mind, and restored the later backups, but left broker-2 running. `override --accept-loss` named nobody, broker-2's history won, and the later backups' batches were gone again.

**Cause.** The override compares the copies of the brokers that the answering one hears. broker-2 had never heard of broker-4, so did not dial it, and broker-4 had it as removed.
The acceptance reached broker-2 through the other two, and made its copy the best.

**Fix.** Each broker also says whom it hears. One that has not asked all of those takes no override, and the client goes on to another.

**Not taken.** Having peers pass on each other's histories: more messages, for the same answer. Keeping broker-2 out: it may be the only one that holds what was saved since.

**Cost.** No loss can be accepted while no broker hears all those that are up.

**Test.** `test_a_broker_that_does_not_hear_the_best_copy_accepts_no_loss` in `tests/broker/restore/test_generations.py`. On a fleet, those later backups are now [set aside](../generations.md).
