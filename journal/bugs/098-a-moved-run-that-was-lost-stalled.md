# 98. A run that had moved, and then lost all replicas, stalled for ever

**How it showed.** Found by the directed tests of 0.4.0. After a removal and an override, 6 of 45 runs stayed `stalled`, waiting for the removed broker. The override had not named them, and their batch could not be deleted.

**Cause.** The override and the status judged a run by the members that it was first placed on.

**Fix.** Both rest on what every broker says that it holds (`broker/census.py`). After an override, the directory's master begins an empty log for each
run that is nowhere, and its master ends it as failed. Without an override, such a run halts the brokers. In a rerun the override named 23 runs, and those 23 failed.

**Cost.** Lost runs fail only once every broker is up or written off. A census of all logs follows each override, and each start without a witness; its time was not measured.

**Test.** The two tests of runs that had moved, and `test_an_override_does_not_excuse_a_later_loss`, in `tests/broker/upkeep/test_membership.py`. `tests/sim/operations` fails with the old rule planted.
