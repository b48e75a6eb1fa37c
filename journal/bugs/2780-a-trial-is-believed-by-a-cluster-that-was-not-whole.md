# 2780: A trial is believed by a cluster that was not whole

**Open.** Found by a review of [the fix of 2580 and 2581](../trial-restores.md). A trial's receipt or notice still counts if all real brokers have restarted or been in doubt together since it was signed,
if the broker that is shown it is in doubt or does not hear the signer's real namesake, if the trial ran on a clone with the same host name and folder, or if most hosts have worked for the trial.
A trial's link is still taken, under a name that is not heard, by a broker that has no majority or an empty store, or whose cluster has restarted since the trial began.

**Why it stays.** Each is also what a real disaster looks like. Brokers that have all lost power hold the same bytes as brokers that moved, saved more, and were put back on their old disks.
A broker that is not heard may have been restored elsewhere, and have written the others off. Disbelieving would turn a needless halt into a loss that nobody sees, or keep restored brokers from finding each other.
A client drops what a trial gave it at its first contact with the whole cluster, which keeps the time short.

**Test.** `test_a_trials_receipt_halts_no_cluster_that_has_lost_power_since` in `tests/broker/restore/test_twins.py` is expected to fail. The test after it shows the same receipt to restored brokers, which must halt.
