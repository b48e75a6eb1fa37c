# 2348: A written-off majority acts as a second cluster

**Open.** Found by a review of 7361b0ec's documents and journal, as K12. Two of three brokers, and the hosts, are cut off from the third. An operator writes the two off there, though they run. They accept a batch, which is unknown once the cut heals.

**Cause.** Nothing tells them of the override. [No fix is whole](../losses-nobody-can-see.md#k12-a-written-off-majority-that-meets-nobody-who-knows) while an override must work without hosts.

**Test.** `tests/broker/restore/test_second_cluster.py` is expected to fail.
