# 84. Replacing a broker while another was dead stalled everything

**How it showed.** Found by the directed tests of 0.4.0. With one of three brokers dead, removing a live one stalled the run, and `submit` failed. With five replicas and two dead, so did
replacing the first of them, and the second replacement could not be added.

**Cause.** A change of members began once most of the new set was alive. But a newcomer takes part in a log only once it has merged from enough of that set, and it could not.

**Fix.** The master asks each broker whether it has recovered for the new set. It begins only once every newcomer, and a majority of each set, has (`Replication.obstacles`).

**Cost.** Such a removal waits until the other dead broker is started or removed too, and `broker list` says so. Runs go on meanwhile.

**Test.** `test_a_replacement_that_would_stall_the_logs_waits_for_the_next` in `tests/broker/upkeep/test_membership.py`. `tests/sim/operations` fails with the old rule planted.
