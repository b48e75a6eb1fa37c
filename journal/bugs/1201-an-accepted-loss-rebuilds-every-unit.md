# 1201. An accepted loss rebuilt every unit

**How it showed.** In the rig's record `campaign-restores`, seed 170052. No host had a fault, but after `override --accept-loss` the units of runs under way were rebuilt. The rows were right.
For that second, the runs' notes said that each host was draining, had no seat or lacked the model. None of these was so.

**Cause.** Since the fix of [842](842-an-accepted-loss-opened-a-closed-build.md), a host runs nothing until its supplier's hosts have given back their closings. It does that by ending all its copies.
So a model without snapshots is replayed from step 0. Earlier records of overrides all had hosts' faults too, which excuse most rebuilds.

**Fix.** The host keeps what masters send its copies meanwhile, and ends only those that the closings then refuse. To a master that is a slow link. The host reports the copies as stuck, so the run is `stalled`, with the true reason.

**Test.** `tests/master/test_accepted_loss.py`.
