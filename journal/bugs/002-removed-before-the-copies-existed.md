# 2. `remove --wait` said "removed" before the new replica had any log

**How it showed.** Found by the directed tests of 0.4.0. The newcomer's disk was full. The command said "broker-3 is removed", and of 20 runs the brokers held 20, 20 and 0.

**Cause.** A change of members ended once a majority of the new set had saved it, and the two that stayed were such a majority.

**Fix.** The master ends a change only once every newcomer holds the record that began it (`Replication._end_change`). Until then the leaver keeps its copy.
If a newcomer that lacks it is no longer wanted, the log goes back to its old members.

**Cost.** A removal waits for a newcomer that is full or slow.

**Test.** `test_a_leaving_broker_keeps_its_copies_until_the_newcomer_has_them` and the next in `tests/broker/upkeep/test_membership.py`. `tests/sim/operations` fails with the old rule planted.
