"""What runs under way pay while their hosts give back their closings."""

import pytest
from support import toys
from support.front import SUPPLIERS, Cluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1201")
def test_waiting_for_closings_rebuilds_no_unit():
    cluster = Cluster()
    runs = cluster.submit([toys.ring(SUPPLIERS, 600)])
    cluster.until(lambda: cluster.status(runs)[0].saved_step > 0)
    for awaits in True, False:  # as a host's policy watcher does after an accepted loss
        for host in cluster.hosts.values():
            host.agent.awaits_closings = awaits
            host.agent.policy_changed(host.agent.config)
        cluster.run(1)
    (run,) = cluster.finish(runs)
    assert (run.state, run.recoveries) == ("finished", [])
