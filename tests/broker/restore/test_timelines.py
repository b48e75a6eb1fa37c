"""A restore begins a second history of the cluster. Disks of both may meet."""

import pytest
from support.front import OPERATOR, ring
from support.restores import back_up, cut, reboot, restore_past_later_runs, with_known_hosts

from convoy.broker.directory.entries import Location, Stated
from convoy.broker.upkeep import rereplication
from convoy.host.links.receipts import KeptReceipts
from convoy.log.model import DIRECTORY
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.messages.access_policy import Statement, Terms


def assert_serve(cluster, runs):
    assert not any(machine.logs.losses for machine in cluster.machines.values())
    assert {status.state for status in cluster.status(runs)} == {"finished"}


def add_b4(cluster):
    cluster.demand(admin.AddBroker("b4", "b4:443", "b4"), who=OPERATOR)
    cluster.start_machine("b4")


def remove(cluster, name, seen_by="b1"):
    cluster.demand(admin.RemoveBroker(name), who=OPERATOR)
    cluster.until(lambda: name in cluster[seen_by].broker.cluster.directory.removed)


def restore_and_accept(cluster, backups):
    for name in cluster.live():
        cluster[name].kill()
    reboot(cluster, list(backups), {name: image.copy() for name, image in backups.items()})
    cluster.run(10)
    cluster.demand(admin.Override([], True), "b1", OPERATOR)
    cluster.run(15)


@pytest.mark.parametrize("seed", range(3))
def test_one_backup_of_a_history_that_was_given_up_halts_nobody(seed):
    cluster, run = with_known_hosts(seed)
    monday = back_up(cluster)
    for name in ["b1", "b2"] * 4:
        reboot(cluster, [name])
        cluster.run(3)
    cluster.finish(cluster.submit([ring(2)]))
    cluster.run(2)
    friday = back_up(cluster)
    reboot(cluster, list(monday), monday)
    cluster.run(10)
    cluster.demand(admin.Override([], True), who=OPERATOR)
    cluster.run(5)
    for name, images in ("b1", None), ("b2", None), ("b3", friday), ("b1", None), ("b2", None):
        reboot(cluster, [name], images)
        cluster.run(10)
        assert_serve(cluster, [run])


def restored_with_later_runs(seed, brokers, newer):
    """Gives the runs that the `newer` brokers' disks hold and the backups lack, and those disks."""
    cluster, _ = with_known_hosts(seed, brokers=brokers, hosts=2)
    stale = next(iter(cluster.hosts))
    cut(cluster, [stale])
    cluster.run(2)
    kept, disks = restore_past_later_runs(cluster, newer)
    return cluster, cluster.hosts[stale], kept, disks


def halt_and_put_in(cluster, newer, disks):
    cut(cluster, cluster.hosts, False)
    cluster.run(10)
    assert all(cluster[name].logs.losses for name in cluster.live())
    reboot(cluster, newer, disks)
    cluster.run(5)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("twist", ["none", "all reboot", "one misses the halt"])
@pytest.mark.parametrize(("brokers", "newer"), [(3, ["b3"]), (5, ["b1"]), (5, ["b4", "b5"])])
def test_a_newer_disk_outranks_what_restored_brokers_saved_in_doubt(brokers, newer, twist, seed):
    cluster, stale, kept, disks = restored_with_later_runs(seed, brokers, newer)
    version = cluster["b1"].broker.cluster.directory.version
    stale.agent.statement = Statement(2, {"toy": Terms(customers=("*",))})
    cut(cluster, [stale.config.name], False)
    stale.agent.offer()
    cluster.run(5)
    assert cluster["b1"].broker.cluster.directory.version > version
    if twist == "all reboot":
        reboot(cluster, list(cluster.machines))
        cluster.run(10)
    if twist == "one misses the halt":
        cluster["b2"].kill()
    halt_and_put_in(cluster, newer, disks)
    cluster.demand(admin.Override([], True), "b1", OPERATOR)
    if twist == "one misses the halt":
        cluster.run(5)
        cluster["b2"].boot()
        cluster.run(10)
        if brokers == 5 and cluster["b1"].logs.losses:  # some evidence needed its answer
            cluster.demand(admin.Override([], True), "b1", OPERATOR)
    cluster.run(20)
    assert_serve(cluster, kept)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("looks_first", [False, True])
def test_an_override_asks_before_it_gives_up_what_a_newer_disk_holds(looks_first, seed):
    cluster, _, _, disks = restored_with_later_runs(seed, 3, ["b3"])
    cluster.demand(admin.Override([], True), who=OPERATOR)  # vouches, wrongly
    cluster.run(2)
    served = cluster.submit([ring(2)])
    halt_and_put_in(cluster, ["b3"], disks)
    if looks_first:
        said = cluster.demand(admin.Override([]), "b1", OPERATOR).text
    else:
        said = cluster.refusal(admin.Override([], True), "b1", OPERATOR)
    assert "saved entries of the directory that are left only on b3," in said
    assert cluster["b1"].logs.losses
    cluster.demand(admin.Override([], True), "b1", OPERATOR)
    cluster.run(20)
    assert_serve(cluster, served)


def test_vouching_brings_back_no_retention_and_no_invitation():
    cluster, run = with_known_hosts()
    days, token = 60 / 86_400, "a" * 64
    cluster.demand(admin.SetRetention(days), who=OPERATOR)
    cluster.demand(admin.Invite(token, "customer", "acme", cluster.unix_s + 1e6, 1), who=OPERATOR)
    cluster.run(1)
    backups = back_up(cluster)
    cluster.demand(admin.SetRetention(None), who=OPERATOR)
    cluster.demand(admin.Withdraw(admin.invitation_id(token)), who=OPERATOR)
    cut(cluster, cluster.hosts)
    reboot(cluster, list(backups), backups)
    cluster.run(10)
    said = cluster.demand(admin.Override([], True), who=OPERATOR).text
    cluster.run(200)
    assert_serve(cluster, [run])
    assert not cluster.demand(admin.GetMembers(), who=OPERATOR).invitations
    assert cluster.demand(rq.GetBrokers(), who=OPERATOR).suspended_retention_days == days
    assert "suspends the retention" in said and "invitation becomes void" in said
    cluster.demand(admin.SetRetention(days), who=OPERATOR)
    cluster.run(100)
    assert "deleted by the retention" in cluster.ask(rq.GetStatus([run])).text


def test_hosts_of_an_earlier_release_that_have_lost_their_receipts_hide_no_restore():
    cluster, _ = with_known_hosts()
    cut(cluster, cluster.hosts)
    b1 = cluster["b1"].broker.cluster
    for name, host in cluster.hosts.items():  # as 0.4.0 saved their terms
        b1.tasks.spawn(b1.directory_log.propose(Stated(host.config.supplier, name, host.agent.statement)))
        host.agent.receipts = KeptReceipts()
    cluster.run(1)
    backups = back_up(cluster)
    (later,) = cluster.submit([ring(2)])
    reboot(cluster, list(backups), backups)
    cut(cluster, cluster.hosts, False)
    cluster.run(10)
    assert not cluster.ask(rq.GetStatus([later]), "b1").refused


def test_an_operator_is_told_where_every_broker_keeps_its_code():
    cluster, _ = with_known_hosts()
    for name, machine in cluster.machines.items():
        machine.broker.operators.code_folder = f"/{name}"
    cluster.run(2)
    assert cluster.demand(rq.GetTicket(True), "b2", OPERATOR).code_folders == ["/b1", "/b2", "/b3"]
    assert cluster.demand(rq.GetTicket(False), "b2").code_folders == []


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(("restored", "rebooted"), [("b3", None), ("b3", "b3"), ("b3", "b1"), ("b2", None)])
def test_one_backup_with_a_removal_that_a_restore_undid_shuts_no_broker_out(restored, rebooted, seed):
    cluster, run = with_known_hosts(seed)
    monday = back_up(cluster)
    add_b4(cluster)
    remove(cluster, "b2", seen_by="b3")
    cluster.run(2)
    tuesday = back_up(cluster)
    cluster["b4"].kill()
    reboot(cluster, list(monday), monday)
    cluster.run(10)
    cluster.demand(admin.Override([], True), "b1", OPERATOR)
    cluster.run(10)
    reboot(cluster, [restored], tuesday)
    if rebooted:
        cluster.run(0.4 * (rebooted == restored))
        reboot(cluster, [rebooted])
    cluster.run(20)
    assert not cluster["b3"].broker.has_dismissed("b2")
    for name in monday:
        listing = cluster.demand(rq.GetBrokers(), name, OPERATOR).brokers
        assert [(each.name, each.state) for each in listing] == [(each, "up") for each in monday]
        assert not cluster[name].logs.absent()
        copy = cluster[name].logs.copy_of(run)
        assert copy.sound and {*copy.members} == monday.keys()
    assert_serve(cluster, [run])


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("brokers", "lost"), [(3, ["b2"]), (5, ["b4", "b5"])])
def test_a_write_off_that_spared_a_log_lets_no_backup_outrank_a_newer_disk(brokers, lost, seed):  # bug 404
    cluster, _, kept, disks = restored_with_later_runs(seed, brokers, ["b3"])
    for name in lost:
        cluster[name].kill()
    cluster.run(5)
    cluster.demand(admin.Override(lost, True), "b1", OPERATOR)
    cluster.run(5)
    halt_and_put_in(cluster, ["b3"], disks)
    cluster.demand(admin.Override([], True), "b1", OPERATOR)
    cluster.run(30)
    assert not any(cluster[name].logs.losses for name in cluster.live())
    assert {status.state for status in cluster.status(kept)} == {"finished"}


def test_an_override_names_a_newer_disk_from_before_a_harmless_write_off():  # bug 404
    cluster, _, _, disks = restored_with_later_runs(0, 3, ["b3"])
    cluster.demand(admin.Override([], True), who=OPERATOR)  # vouches, wrongly
    cluster["b2"].kill()
    cluster.run(5)
    cluster.demand(admin.Override(["b2"], True), "b1", OPERATOR)
    cluster.run(5)
    halt_and_put_in(cluster, ["b3"], disks)
    assert "left only on b3," in cluster.refusal(admin.Override([], True), "b1", OPERATOR)


@pytest.mark.parametrize("seed", range(3))
def test_a_backup_from_before_an_override_keeps_the_moves_that_stand(seed):  # bug 402
    cluster, run = with_known_hosts(seed)
    add_b4(cluster)
    remove(cluster, "b2", seen_by="b3")
    cluster["b2"].kill()
    cluster.run(2)
    backups = back_up(cluster)
    del backups["b2"]
    cluster.finish(cluster.submit([ring(2)]))
    cluster.run(2)
    for _ in range(2):  # the second time, b1 knows of the first override
        reboot(cluster, ["b3", "b4"], backups)
        cluster.run(10)
        cluster.demand(admin.Override([], True), "b1", OPERATOR)
        cluster.run(20)
    assert cluster["b3"].broker.has_dismissed("b2")
    for name in backups:
        copy = cluster[name].logs.copy_of(run)
        assert cluster[name].broker.state == "up" and copy.sound and {*copy.members} == backups.keys()


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("cause", ["removal", "outage"])
def test_a_backup_with_undone_moves_among_present_brokers_costs_no_copy(cause, seed, monkeypatch):  # bug 643
    monkeypatch.setattr(rereplication, "_LOST_S", 10.0)
    cluster, _ = with_known_hosts(seed, brokers=5)
    cluster.finish(runs := cluster.submit([ring(2)] * 25))
    cluster.run(3)
    monday, left = back_up(cluster), ["b2", "b3"]
    for name in left:
        if cause == "removal":
            remove(cluster, name)
        cluster[name].kill()
        cluster.run(20)
    tuesday = back_up(cluster)
    reboot(cluster, list(monday), monday)
    cluster.run(10)
    cluster.demand(admin.Override([], True), "b1", OPERATOR)
    cluster.run(15)
    for name, images in ("b1", tuesday), ("b2", None), ("b3", None):
        reboot(cluster, [name], images)
        cluster.run(12)
    assert all(len(cluster[name].logs._state.active) == 1 for name in monday), "only the directory is awake"
    assert min(sum(cluster[name].logs.copy_of(run).sound for name in monday) for run in runs) == 3
    assert_serve(cluster, runs)


def test_restored_brokers_also_dial_where_their_files_have_a_founder():  # bug 645
    cluster, _ = with_known_hosts()
    cluster.demand(admin.AddBroker("b2", "b2:7", "b2"), who=OPERATOR)
    cluster.run(2)
    backups = back_up(cluster)
    cluster.demand(admin.AddBroker("b2", "b2:8", "b2"), who=OPERATOR)
    cluster.founders["b2"] = Location("b2:8", "b2")
    reboot(cluster, list(backups), backups)
    cluster.run(5)
    addresses = cluster["b1"].broker.addresses
    assert (addresses.all()["b2"], addresses.others()["b2"]) == ("b2:7", ["b2:8"])


@pytest.mark.parametrize("disks", ["old", "empty"])
def test_brokers_that_have_forgotten_each_others_moves_dial_where_a_peer_lists_them(disks):  # bug 542
    cluster, _ = with_known_hosts()
    backups, moved = back_up(cluster), {"b1": "b1:7", "b2": "b2:7"}
    for name, address in moved.items():
        cluster.demand(admin.AddBroker(name, address, name), who=OPERATOR)
    cluster.run(2)
    for name in moved:
        cluster[name].kill(empty_disk=True)
    for name, other in ("b1", "b2"), ("b2", "b1"):  # each alone, so that neither gets the directory
        reboot(cluster, [name], backups) if disks == "old" else cluster[name].boot()
        cluster.run(5)
        addresses = cluster[name].broker.addresses
        assert addresses.own()[other] != addresses.all()[other] == moved[other]
        cluster[name].kill()
        assert addresses.others()[other] == [addresses.own()[other]]  # it may have gone back there: bug 546


@pytest.mark.parametrize("restores", [1, 2])
def test_a_newcomers_disk_of_an_undone_history_costs_no_majority(restores):  # bug 646
    cluster, run = with_known_hosts()
    monday = back_up(cluster)
    cluster.finish(cluster.submit([ring(2)]))
    if restores == 2:
        restore_and_accept(cluster, monday)
    add_b4(cluster)
    for _ in range(5):
        cluster.run(5)
        reboot(cluster, ["b1"])
    cluster.run(5)
    restore_and_accept(cluster, monday)
    cluster["b2"].kill()
    cluster.run(5)
    cluster.demand(admin.AddBroker("b4", "b4:443", "b4"), who=OPERATOR)
    cluster["b4"].boot()
    cluster.run(20)
    if restores == 2:  # it was never restored, so for all that it knows, the others were
        assert {cluster.status([run], at)[0].state for at in ("b1", "b3")} == {"finished"}
        cluster.demand(admin.Override([], True, keep="b1"), "b1", OPERATOR)
        cluster.run(10)
    cluster.demand(admin.RemoveBroker("b2"), "b1", OPERATOR)
    assert_serve(cluster, [run])


def test_a_backup_of_an_undone_history_writes_off_no_live_broker():  # bug 652
    cluster, run = with_known_hosts()
    monday = back_up(cluster)
    add_b4(cluster)
    remove(cluster, "b3")
    cluster["b3"].kill()
    cluster.run(2)
    tuesday = {name: image for name, image in back_up(cluster).items() if name != "b3"}
    cluster.finish(cluster.submit([ring(2)], "b1"))
    restore_and_accept(cluster, tuesday)
    wednesday = back_up(cluster)
    restore_and_accept(cluster, monday)
    assert_serve(cluster, [run])
    reboot(cluster, ["b1"], wednesday)
    cluster.run(20)
    assert not cluster["b2"].logs.written_off()


def test_a_backup_with_an_undone_batch_holds_up_no_peer():  # bug 653
    cluster, _ = with_known_hosts()
    monday = back_up(cluster)
    add_b4(cluster)
    cluster.run(3)
    cluster.finish(cluster.submit([ring(2)] * 12))
    cluster.run(2)
    tuesday = back_up(cluster)
    restore_and_accept(cluster, monday)
    for name, images in ("b1", tuesday), ("b2", None):
        reboot(cluster, [name], images)
        cluster.run(15)
    assert cluster["b2"].broker.state == "up"


@pytest.mark.parametrize("seed", range(3))
def test_restored_founders_go_on_from_a_followers_directory_that_ends_in_an_idle_epoch(seed):  # bug 723
    cluster, run = with_known_hosts(seed, brokers=4)
    backups = back_up(cluster)
    del backups["b1"]
    remove(cluster, "b1", seen_by="b2")
    cluster["b1"].kill()
    cluster.demand(admin.AddBroker("b5", "b5:443", "b5"), "b2", OPERATOR)
    cluster.start_machine("b5")
    cluster.finish(cluster.submit([ring(2)], "b2"))
    for name in backups:  # the directory changes its master, and no entry follows
        reboot(cluster, [name])
        cluster.run(5)
    assert "b5" not in cluster["b5"].logs.members(DIRECTORY)
    reboot(cluster, [*backups, "b5"], back_up(cluster) | backups)
    cluster.run(10)
    cluster.demand(admin.Override([], True), "b2", OPERATOR)
    cluster.run(30)
    for name in cluster.live():
        assert cluster[name].broker.state == "up"
        assert "b1" in cluster[name].broker.cluster.directory.removed  # which only the newer disk held
    assert {status.state for status in cluster.status([run], "b2")} == {"finished"}
