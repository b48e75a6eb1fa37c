# 2582: A full broker keeps its share of archiving

Found by a tester of the operator's tools. Beside a broker with a full disk, about a third of the ended batches were never archived, and nothing said so.

**Cause.** Batches were dealt among all brokers that were heard. A full one takes no more records, so to it the runs never end. One without the mount kept its share too.

**Fix.** They are dealt among [the ablest](2583-one-brokers-missing-mount-lets-a-restore-delete-a-kept-batch.md). Full brokers count only if no other is left, as archiving may then be what frees their disks.

**Cost.** The other brokers do that share.

**Test.** `tests/broker/archive/test_unable_brokers.py`.
