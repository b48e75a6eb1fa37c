# 645. Restored brokers knew only each other's old addresses

**How it showed.** Found by a tester (a model) of the operator's tools. Two of three brokers got new addresses, and all were then restored from before that. After the accepted loss nobody was served,
and `broker add` had no majority to repeat the moves with. No data was lost.

**Cause.** Every directory had the old addresses, so the two that had moved could not merge from each other. The manual forbade the one way out, which is to correct the founders in `broker.toml`.
That also worked only while the backup had no address of its own for them.

**Fix.** A founder's address in the file is always tried too, like those of [546](546-brokers-that-moved-back-lost-each-other.md). The restore's steps say to correct it.

**What remains.** Only the operator knows an address that every disk has lost, and the file lists only founders. If two later brokers have both moved, one must answer at its old address until `broker add` has been repeated.

**Not taken.** Passing on the addresses that brokers dial from. Those are wrong behind a proxy, and unknown if all have moved.

**Cost.** None.

**Test.** `test_restored_brokers_also_dial_where_their_files_have_a_founder` in `tests/broker/restore/test_timelines.py`. The tester's script passes on a fleet once it takes that step.
