# 468. A replaced build passed for gone while its host prepared it again

**How it showed.** Found by a tester (a model) of the operator's tools. After a restart that probes again, as every upgrade does, a rerun of a replaced build was refused until that probe ended.
And while an emptied host fetched such a build, its waiting runs were pinned to another platform: a rerun failed, and a plain run got other bits.

**Cause.** The fixes of [428](428-runs-were-refused-during-a-probe.md) and [433](433-a-silent-host-lost-its-runs-platform.md) knew only of the files in the folder. A host said nothing of replaced builds that were not ready.

**Fix.** An offer names the builds that its host has yet to prepare again, or to fetch. Such a host counts as away for runs that pin one, and the catalogue keeps that build.

**Cost.** While a host cannot fetch a pinned build, as its vault has no copy, runs of that build are not pinned to another platform.

**What failed.** At first a build whose preparation had failed stayed listed too, so a rerun of it was accepted and stalled. Another tester (a model) showed that. It now stays only while a run pins it.

**Not chosen.** Having brokers wait for any host that has the model and lacks the build. That needs no message, but a new host without a vault would hold those runs up for good.

**Tests.** `test_so_is_a_rerun_while_the_host_probes_its_replaced_build_again` in `tests/host/links/test_returning_fleet.py`, and
`test_nor_that_of_a_host_that_is_still_taking_in_their_replaced_build` in `tests/host/models/test_platform_changes_fleet.py`.
