# 547. An emptied host still lost the closing of a build, in three ways

**How it showed.** Found by a tester (a model) of the guards. As in [541](541-a-closed-build-opened-with-its-hosts-end.md), a withdrawn build ran on another host once the host that had closed it was emptied.
It took a model with 8 earlier builds, a start before the FMUs were copied in, or a first word from a broker that had missed the closing.

**Cause.** A statement did not give the builds' order, so the limit of 8 dropped the closed ones. No build of an absent model was stated. What the host had first taken back counted as its own knowledge.

**Fix.** A statement lists all builds, oldest first. Builds on the newest one's terms have a limit of their own, and so push out no closed one.
Builds of models that are gone are stated too, in up to half of a statement's spare room.
The host stores which statement it took each build's terms from, and a later one replaces them. It ignores its own statements when brokers send them back, as they may only repeat a lagging broker.

**Cost.** Up to 16 deleted builds of a model are remembered, where it was 8. A host's limits on a build now outlast the model's removal from that host; a host that has the file is still not bound.

**Limits.** A host forgets a deleted build after 8 later ones on other terms than the newest's, as every total has a limit. That has a test which is expected to fail.
By reading: an emptied host that hears only a lagging broker, and restates its terms more often than that broker missed, outranks the statement with the closing.

**Tests.** `test_an_emptied_host_states_again_that_it_closed_a_build` in `tests/host/models/test_closed_builds.py`, and the three others there that name this bug.
