# 400. A removal that waited for full disks did not say so

**How it showed.** Suspected by a tester (a model), and confirmed by the test below. With most disks full, `broker list` said that logs could not move without brokers that were up.

**Cause.** A full broker counts as down for runs' logs, and the message did not tell the two apart.

**Fix.** It names the full disks, and how to make room. The logs still wait, as a move needs a record on a majority of the old members.

**Cost.** None.

**Test.** `test_a_removal_that_waits_for_full_disks_says_so_and_ends_once_they_have_room` in `tests/broker/upkeep/test_membership.py`.
