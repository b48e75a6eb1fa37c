# 547. An emptied host still lost the closing of a build, in three ways

**How it showed.** Found by a tester (a model) of the guards. As in [541](541-a-closed-build-opened-with-its-hosts-end.md), a withdrawn build ran on another host once the host that had closed it was emptied.
It took a model with 8 earlier builds, a start before the FMUs were copied in, or a first word from a broker that had missed the closing.

**Cause.** A statement did not give the builds' order, so the limit of 8 dropped the closed ones. No build of an absent model was stated. What the host had first taken back counted as its own knowledge.

**First fix, in 0.5.0.** Statements gave the builds' order, and the host noted which statement it had taken each build's terms from. It still forgot a deleted build after 8 later ones on other terms.
An emptied host that heard only a lagging broker could still outrank the statement with the closing.

**Fix.** A closing is in [the record of closings](../closing-is-a-record.md), where no later statement takes it out by leaving it unsaid. It is kept while any host, up or down, has the build.

**Tests.** `test_no_number_of_later_builds_opens_one_that_a_host_still_has` in `tests/broker/directory/test_closings.py`, and `tests/sim/closings`.
