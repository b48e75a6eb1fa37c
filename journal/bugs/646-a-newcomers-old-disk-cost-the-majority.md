# 646. A newcomer's disk of an undone history cost the cluster its majority

**How it showed.** Found by a tester (a model) of the operator's tools. A restore had undone a broker's addition. Later another broker died, and the operator added the first again, on the disk that it had.
As it started, the two sound brokers stopped serving, and the dead one could not be removed. No data was lost.

**Cause.** That disk remembered a sound broker's life from the undone history, with a higher count than its present one. A broker that hears of a newer life of its own begins another, and must then merge from both other members.

**Fix.** After an accepted loss, a life's count starts at 65,536 times the number of acceptances. That number also counts the acceptances that only receipts remember, so it rises through repeated restores.

**Not taken.** Ignoring the lives of a peer that knows of fewer acceptances. That peer would then ignore the others' lower lives in turn, and never hear of the acceptance.

**Cost.** None. Stored lives are read as before.

**Test.** `test_a_newcomers_disk_of_an_undone_history_costs_no_majority` in `tests/broker/restore/test_timelines.py`. The tester's script passes on a fleet.

**Since 0.6.0,** [generations](../generations.md) have replaced this fix.
