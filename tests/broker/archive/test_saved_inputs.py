"""The inputs that `convoy host replay` asks for, before and after their batch is archived."""

import pytest
from sim.archive.world import ArchivingCluster
from support.archives import await_archiving
from support.front import ring

from convoy.wire.messages.saved_inputs import AskInputs
from convoy.wire.trust.identity import Identity

OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2425: only logs are read for them")


@pytest.mark.parametrize("is_archived", [False, pytest.param(True, marks=OPEN)])
def test_a_host_gets_the_inputs_of_an_ended_run(is_archived):
    cluster = ArchivingCluster()
    cluster.stores[0].fault = None if is_archived else "down"
    cluster.finish(runs := cluster.submit([ring(50)]))
    if is_archived:
        await_archiving(cluster)
    broker, host = cluster["b1"].broker, Identity("host", "birch", "birch-1")
    page = broker._tasks.spawn(broker._inputs.serve(host, AskInputs(runs[0], "u1")))
    cluster.until(lambda: page.done)
    assert (page.value.problem, page.value.count) == ("", 50)
