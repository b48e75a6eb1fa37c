"""A cluster that serves believes no copy of itself, and one that was restored still notices."""

import pytest
from msgspec import structs
from sim.archive.world import ArchivingCluster
from sim.disk import Image
from support.front import ring
from support.restores import back_up, cut, reboot, with_known_hosts

from convoy.errors import Unavailable
from convoy.wire.messages.receipts import Receipts


def with_trial():
    """The real cluster, and a receipt that a trial of its backups gave a second ago."""
    real, _ = with_known_hosts(kind=ArchivingCluster, archives=0)
    trial = real.on_trial(back_up(real))
    receipt = trial["b1"].broker.receipts.for_clients()
    real.run(trial.now_s - real.now_s + 1)
    return real, receipt


def halts_on(cluster, receipt, hosts=("",)):
    for host in hosts:
        for name in cluster.live():
            cluster[name].broker.receipts.check(Receipts([receipt]), host)
    cluster.run(10)
    return any(cluster[name].logs.losses for name in cluster.live())


def elsewhere(cluster, name):
    """How a copy of that broker would call, had it started just now."""
    caller = cluster[name].broker.twins.caller(b"")
    return structs.replace(caller, home="elsewhere", since_unix_s=cluster.unix_s, code_digest=b"other")


@pytest.mark.parametrize("restarted", [[], ["b1", "b2", "b3"]])
def test_a_trials_receipt_halts_no_cluster_that_has_served_since(restarted):  # bug 2581
    real, receipt = with_trial()
    for name in restarted:
        reboot(real, [name])
        real.run(5)
    assert not halts_on(real, receipt)
    assert real["b2"].broker.receipts.check(Receipts([receipt])) == [receipt]
    assert real.finish(real.submit([ring(2)]))[0].state == "finished"


@pytest.mark.xfail(strict=True, reason="bug 2780: a trial looks like a move that a restore has undone")
def test_a_trials_receipt_halts_no_cluster_that_has_lost_power_since():
    real, receipt = with_trial()
    reboot(real, real.live())
    real.run(10)
    assert not halts_on(real, receipt)


@pytest.mark.parametrize("place", ["home", "third"])
def test_the_same_receipt_shows_a_loss_to_brokers_that_were_restored_since(place):
    real, receipt = with_trial()
    real.place = place
    real.restore(back_up(real))
    real.run(10)
    assert not real["b1"].logs.losses and not real["b1"].logs.is_unvouched
    assert halts_on(real, receipt)


def test_a_broker_that_is_out_of_touch_may_have_gone_on_elsewhere():
    real, _ = with_trial()
    moved = structs.replace(real["b1"].broker.twins.signer(), home="elsewhere")
    signers = moved, structs.replace(moved, broker="b4")
    assert all(map(real["b2"].broker.twins.is_twin, signers))
    real["b1"].kill()
    real.run(2)
    assert not any(map(real["b2"].broker.twins.is_twin, signers))


def test_the_cluster_that_most_hosts_have_worked_for_is_believed():
    real, receipt = with_trial()
    assert not halts_on(real, receipt, ["ash-1"])
    assert halts_on(real, receipt, ["birch-1"])


def test_a_cluster_that_its_hosts_have_left_disowns_nobody():  # bug 2960
    old_site, receipt = with_trial()
    cut(old_site, old_site.hosts)
    old_site.run(10)
    assert halts_on(old_site, receipt)


def test_a_broker_that_was_removed_before_this_one_met_it_is_no_twin():  # bug 2961
    real, _ = with_trial()
    broker = real["b2"].broker
    signer = structs.replace(broker.twins.signer(), broker="b0")
    broker.cluster.directory.removed.add("b0")
    assert not broker.twins.is_twin(signer)


def test_brokers_with_no_data_put_off_no_caller():  # bugs 3120 to 3122
    real, _ = with_trial()
    rebuilt = ArchivingCluster(archives=0)
    for name in rebuilt.live():
        rebuilt[name].kill()
    rebuilt["b1"].disk.swap(Image())
    rebuilt["b1"].boot()
    rebuilt["b1"].broker.twins.screen("b4", elsewhere(real, "b1"))
    assert rebuilt["b1"].logs.saved_index("directory") == 0


def test_a_copy_gets_no_link_whichever_broker_restarts():  # bug 2580
    real, _ = with_trial()
    own, copy = real["b1"].broker.twins.caller(b""), elsewhere(real, "b1")
    real["b3"].broker.twins.screen("b1", own)
    for name, caller in ("b1", structs.replace(copy, home=own.home)), ("b9", copy):
        with pytest.raises(Unavailable, match="copy"):
            real["b3"].broker.twins.screen(name, caller)
    for event in real["b1"].kill, lambda: reboot(real, ["b3"]), real["b1"].boot:
        event()
        for _ in range(50):
            with pytest.raises(Unavailable, match="copy"):
                real["b3"].broker.twins.screen("b1", copy)
            real.run(0.1)


def test_a_broker_without_a_majority_lets_in_one_that_has_moved():
    real, _ = with_trial()
    moved = elsewhere(real, "b1")
    real["b1"].kill()
    real["b2"].kill()
    real.run(10)
    real["b3"].broker.twins.screen("b1", moved)


def test_restored_brokers_do_not_serve_while_they_put_off_one_whose_move_they_forgot():
    real, _ = with_trial()
    moved = elsewhere(real, "b3")
    real["b3"].kill()
    reboot(real, ["b1", "b2"])
    for _ in range(3):
        for name in real.live():
            with pytest.raises(Unavailable):
                real[name].broker.twins.screen("b3", moved)
        real.run(1.05)
    assert all(real[name].logs.is_unvouched for name in real.live())
    real["b1"].broker.twins.screen("b3", moved)
    real.until(lambda: not real["b1"].logs.is_unvouched)
    real["b1"].broker.twins.screen("b3", moved)
