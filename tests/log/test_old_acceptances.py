"""A loss was accepted long ago, and brokers come back with disks that know nothing of it."""

import pytest
from sim.cluster import Cluster
from sim.disk import Image

from convoy.log.model import DIRECTORY


def after_an_accepted_loss(names="abc", seed=0):
    """Returns the cluster, and backups from before the halt and from during it."""
    cluster = Cluster(names, seed=seed, witness=True)
    cluster.create(DIRECTORY, "abc")
    cluster.clock.run(1)
    cluster.save(DIRECTORY)
    before = {name: cluster.copy_disk(name) for name in names}
    cluster.checker.suspend()
    cluster["a"].note_loss("an earlier loss")
    cluster.clock.run(2)
    during = {name: cluster.copy_disk(name) for name in names}
    cluster["a"].accept_losses()
    cluster.save(DIRECTORY)
    cluster.clock.run(3)
    return cluster, before, during


def halted(cluster):
    cluster.clock.run(10)
    return "".join(name for name in cluster.running() if cluster[name].losses)


def lose(cluster, disks, survivor):
    cluster.kill(survivor)
    cluster.save(DIRECTORY)
    cluster.kill(list(disks))
    for name, disk in disks.items():
        cluster.brokers[name].disk.swap(disk)
    cluster.start(list(disks))
    cluster.create(DIRECTORY, "abc")
    assert halted(cluster) == "".join(disks)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("disks", ["empty", "before", "during"])
@pytest.mark.parametrize("names", ["abc", "abcd"])
def test_an_old_acceptance_lifts_no_later_halt(names, disks, restarts, seed):  # bug 403
    cluster, before, during = after_an_accepted_loss(names, seed)
    images = {"empty": {name: Image() for name in names}, "before": before, "during": during}[disks]
    lose(cluster, {name: images[name] for name in names[:-1]}, names[-1])
    if restarts:
        cluster.restart(names[:-1])
    cluster.start(names[-1])
    assert halted(cluster) == names
    assert cluster.leaders(DIRECTORY) == []
    cluster[names[-1]].accept_losses()
    assert not halted(cluster)
    cluster.create(DIRECTORY, "abc")
    cluster.save(DIRECTORY)


def test_one_backup_from_during_an_accepted_halt_halts_nobody():
    cluster, _, during = after_an_accepted_loss()
    cluster.restart("a", disk=during["a"])
    assert not halted(cluster)
    cluster.save(DIRECTORY)


def test_a_broker_that_was_down_for_the_second_acceptance_takes_it():
    cluster, before, _ = after_an_accepted_loss()
    lose(cluster, {name: before[name] for name in "ab"}, "c")
    cluster.cut_power("b")
    cluster.start("c")
    assert halted(cluster) == "ac"
    cluster["c"].accept_losses()
    cluster.clock.run(2)
    cluster.start("b")
    assert not halted(cluster)
    cluster.save(DIRECTORY)
