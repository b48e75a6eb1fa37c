# 2348: A written-off majority acts as a second cluster

**Narrowed.** Found by a review of 7361b0ec's documents and journal, as K12. Two of three brokers, and the hosts, are cut off from the third. An operator writes the two off there, though they run. They accept a batch, which is unknown once the cut heals.

**Cause.** Nothing tells them of the override. [No fix is whole](../losses-nobody-can-see.md#k12-a-written-off-majority-that-meets-nobody-who-knows) while an override must work without hosts.

**Fix for the case that showed it.** A survivor that most hosts do not reach refuses to write off the directory's majority, as it is likely the one that is cut off. Hosts that reach both sides carry the notice across.

**Cost.** After a disaster that took most hosts too, and in a trial with one backup, the operator must add `--without-hosts`.

**What is left.** The old majority is out of reach of the survivor and of every host that knows, but a client that has not been told reaches it. It sees what a sound majority sees when one broker is dead and the largest suppliers are out.
The guarantees oblige that one to accept batches, so it cannot refuse them here.

**Tests.** `tests/broker/restore/test_second_cluster.py`, whose last case is expected to fail. `test_brokers_that_were_written_off_during_such_a_pause_accept_no_batch` now gives that word, as its hosts are away.
