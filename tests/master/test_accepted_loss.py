"""What runs under way pay while their hosts give back their closings."""

from support import toys
from support.front import SUPPLIERS, Cluster


def test_waiting_for_closings_holds_every_unit_and_rebuilds_none():  # bug 1201
    cluster = Cluster()
    runs = cluster.submit([toys.ring(SUPPLIERS, 600)])
    cluster.until(lambda: cluster.status(runs)[0].saved_step > 0)

    def wait(awaits):  # as a host's policy watcher does after an accepted loss
        for host in cluster.hosts.values():
            host.agent.awaits_closings = awaits
            host.agent.policy_changed(host.agent.config)
        cluster.run(2)
        return cluster.status(runs)[0]

    first = wait(True)
    cluster.run(100)
    held = wait(True)
    assert (held.state, held.computed_step) == ("stalled", first.computed_step)
    assert held.notes and all("given back their closings" in note for note in held.notes)
    wait(False)
    (run,) = cluster.finish(runs)
    assert (run.state, run.recoveries) == ("finished", [])
