# 2781: One broker's missing mount keeps an override from being settled

Found by a review of the fix of [2583](2583-one-brokers-missing-mount-lets-a-restore-delete-a-kept-batch.md), in the simulator. An override had undone a batch's seal, though its logs were dropped.
The directory's master lacked the archive's mount, and the override was never settled. Until it is, no queued run is admitted and nothing is archived.

**Cause.** Only that master looked into the archives, to learn whether the batch was archived or deleted.

**Fix.** If it cannot tell, it asks other brokers, two at each count. The beats cannot say whom to ask, as archives are not surveyed until the override is settled.

**Cost.** One more question between brokers.

**Test.** `test_an_override_settles_while_any_broker_reaches_the_archives` in `tests/broker/archive/test_unable_brokers.py`.
