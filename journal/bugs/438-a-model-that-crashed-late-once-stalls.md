# 438. A model that once crashed late, and then always crashes at once, stalls its run (open)

**How it shows.** A thread of the model aborts soon after initialisation begins. Once it is late, so a few rows are saved. Every later copy dies before its replay begins, and the run is
`stalled`, with "was lost 16 times with no progress", where it should fail. Found by a tester (a model) of the promises, with the script of [97](097-workers-restarted-for-ever.md) on crowded cores.

**Cause.** A worker that dies between calls at step 0, in a group that has got further, counts as its host's trouble.

**Tried.** Those crashes were counted once a copy had crashed between calls at a new step. That run then failed, as it should. But so did a healthy one, whose model has a thread that checks
its licence every 8 ms and aborts while that is away. It was taken out.

A second attempt failed the run after 13 such crashes on two hosts. On the fake clock that ended the hopeless run within two minutes, and the healthy one with it. It was taken out too.
It showed that the fake worker of the expected failure reported no calls, so that its crashes never counted as a model's, and no fix could have passed. It now does.

**Why it stays.** The two models' copies end alike for as long as the outage lasts: one between calls at a new step, and all others at step 0. A control start with default values cannot tell them apart
where a parameter turns the check on, and the scenario's own start has passed before. A stall can be cancelled and a failure cannot be undone, so both stall, with the supplier's reference.

**Confinement does not settle it,** though it did for most of [201](201-a-hopeless-start-stalled.md). A confined model can still read a licence file of its host's, so no policy rules out the healthy case.
And a model that only computes gets the same calls at each start, so if it started once and now cannot, its host is the likelier cause. Only time could tell, and any limit fails a sound run in a longer outage, as in [158](158-refused-licence-with-no-control.md).

**Tests.** The last two of `tests/master/test_hopeless_starts_fleet.py`, and of `test_opening.py`. The first of each pair is expected to fail.
