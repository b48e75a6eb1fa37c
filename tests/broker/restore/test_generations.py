"""A store that has missed a generation is set aside, and no other is."""

from itertools import product
from random import Random

import pytest
from msgspec import msgpack
from support.front import OPERATOR, ring
from support.restores import back_up, cut, reboot, with_known_hosts

from convoy.log.generations import Relation, relate
from convoy.log.model import Generation, Lineage, Origin
from convoy.wire.formats.records import Kind
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq


def restore_and_accept(cluster, backups):
    reboot(cluster, list(backups), backups)
    cluster.run(6)
    cluster["b1"].logs.note_loss("the count of commits shows it")
    cluster.demand(admin.Override([]), "b1", OPERATOR)
    cluster.demand(admin.Override([], True), "b1", OPERATOR)
    cluster.run(12)


def set_aside(cluster):
    return [name for name, machine in cluster.machines.items() if machine.disk.undone]


def test_of_any_two_stores_at_most_one_yields_and_none_is_heard_that_missed_a_closing():
    def origin():
        numbers = sorted(random.sample(range(1, 5), random.randint(0, 3)))
        line = tuple(Generation(number, random.choice([b"a", b"b"])) for number in numbers)
        lineage, trust = Lineage(line, random.randint(0, len(line))), random.randrange(3)
        return Origin(lineage, is_serving=trust > 1, is_vouched=trust > 0, founding=random.randrange(3))

    random, seen = Random(0), set()
    for one, other in ((origin(), origin()) for _ in range(3000)):
        seen.add(frozenset([relate(one, other), relate(other, one)]))
        if relate(one, other) is Relation.EARLIER and one.lineage.closed:
            assert one.lineage.generations[one.lineage.closed - 1] in other.lineage.generations
    pairs = {" ".join(sorted(each.name for each in pair)) for pair in seen}
    assert pairs == {"SAME", "EARLIER LATER", "SUPERSEDING UNDONE", "PARTED"}


def test_a_broker_that_was_down_for_the_override_and_a_backup_made_since_keep_their_stores():
    cluster, run = with_known_hosts(brokers=5)
    backups = back_up(cluster)
    cluster["b5"].kill()
    del backups["b5"]
    restore_and_accept(cluster, backups)
    cluster.run(30)
    cluster["b5"].boot()
    cluster.run(15)
    assert cluster["b5"].logs.lineage.closed
    since = back_up(cluster)
    cluster.finish(cluster.submit([ring(2)]))
    reboot(cluster, ["b2"], since)
    cluster.run(10)
    assert not set_aside(cluster) and cluster.status([run], "b2")[0].state == "finished"


def test_an_empty_store_that_hosts_reach_before_its_peers_is_not_set_aside():  # bug 843
    cluster, run = with_known_hosts()
    restore_and_accept(cluster, back_up(cluster))
    cluster.finish(cluster.submit([ring(2)]))
    cluster["b3"].kill(empty_disk=True)
    cluster.network.cut(["b1", "b2"], ["b3"])
    cluster["b3"].boot()
    cluster.run(2)
    cluster.network.heal()
    cluster.run(10)
    assert not set_aside(cluster) and cluster.status([run], "b3")[0].state == "finished"


@pytest.mark.parametrize("seed", range(3))
def test_two_restores_of_the_same_backups_that_know_nothing_of_each_other_are_told_apart(seed):
    cluster, run = with_known_hosts(seed)
    cut(cluster, cluster.hosts)
    monday = back_up(cluster)
    restore_and_accept(cluster, monday)
    cluster.demand(rq.Delete(run))
    cluster.run(2)
    undone, first = back_up(cluster), cluster["b1"].logs.lineage.current
    restore_and_accept(cluster, monday)
    second = cluster["b1"].logs.lineage.current
    assert first != second and first.number == second.number
    reboot(cluster, ["b3"], undone)
    cluster.run(10)
    assert set_aside(cluster) == ["b3"] and cluster.status([run], "b3")[0].state == "finished"


def with_an_undone_time_of_a_higher_number():  # bug 761
    """Gives the cluster, runs of both histories and of the present one alone, and the undone stores."""
    cluster, run = with_known_hosts()
    cut(cluster, cluster.hosts)
    monday = back_up(cluster)
    for _ in range(2):
        restore_and_accept(cluster, back_up(cluster))
    undone = back_up(cluster)
    restore_and_accept(cluster, monday)
    cut(cluster, cluster.hosts, False)
    cluster.finish(later := cluster.submit([ring(2)]))
    cluster.run(2)
    cut(cluster, cluster.hosts)
    return cluster, [run, *later], undone


def choose(cluster, broker, at):
    """No override goes ahead until it names a history."""
    before = set_aside(cluster)
    for lost in [], [broker]:
        assert "histories that have parted" in cluster.refusal(admin.Override(lost, True), at, OPERATOR)
    assert f"{broker} (" in cluster.demand(admin.Override([], keep=broker), at, OPERATOR).text
    cluster.run(5)
    assert set_aside(cluster) == before
    cluster.demand(admin.Override([], True, keep=broker), at, OPERATOR)
    cluster.run(12)


@pytest.mark.parametrize("rebooted", [[], ["b2"]])
def test_brokers_keep_their_stores_and_serve_beside_an_undone_one_with_a_higher_number(rebooted):
    cluster, runs, undone = with_an_undone_time_of_a_higher_number()
    reboot(cluster, ["b3"], undone)
    cut(cluster, cluster.hosts, False)
    reboot(cluster, rebooted)
    cluster.run(10)
    assert set_aside(cluster) == ["b3"]
    assert all({each.state for each in cluster.status(runs, at)} == {"finished"} for at in cluster.machines)


def with_an_emptied_broker_that_heard_the_undone_store_first():
    cluster, runs, undone = with_an_undone_time_of_a_higher_number()
    cluster.network.cut(["b1"], ["b2", "b3"])
    reboot(cluster, ["b3"], undone)
    cluster["b2"].kill(empty_disk=True)
    cluster["b2"].boot()
    cut(cluster, cluster.hosts, False)
    cluster.run(5)
    cluster.network.heal()
    cluster.run(10)
    return cluster, runs


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 761: the operator must choose a history")
def test_brokers_serve_again_by_themselves_though_an_emptied_one_heard_the_undone_store_first():
    cluster, runs = with_an_emptied_broker_that_heard_the_undone_store_first()
    cluster.run(30)
    assert {each.state for each in cluster.status(runs, "b1")} == {"finished"}


@pytest.mark.parametrize("at", ["b1", "b2", "b3"])
def test_an_emptied_broker_that_hears_the_undone_store_first_costs_no_sound_one(at):
    cluster, runs = with_an_emptied_broker_that_heard_the_undone_store_first()
    assert not set_aside(cluster)
    choose(cluster, "b1", at)
    cluster.ask(admin.Override([]), at, OPERATOR)
    cluster.demand(admin.Override([], True), at, OPERATOR)
    cluster.run(12)
    assert "b1" not in set_aside(cluster) and {each.state for each in cluster.status(runs)} == {"finished"}


def test_a_broker_that_is_restored_with_its_memory_outvotes_no_rebooted_one():
    """The mirror of bug 761: the brokers and hosts show the same, but it is b1 that is of the undone time."""
    cluster, _ = with_known_hosts()
    cut(cluster, cluster.hosts)
    restore_and_accept(cluster, monday := back_up(cluster))
    cut(cluster, cluster.hosts, False)
    cluster.finish(cluster.submit([ring(2)]))
    cluster.run(2)
    cut(cluster, cluster.hosts)
    undone = back_up(cluster)
    restore_and_accept(cluster, monday)
    restore_and_accept(cluster, back_up(cluster))
    cluster.demand(admin.SetSites({"b1": "x", "b2": "y", "b3": "z"}), "b3", OPERATOR)
    cluster.run(2)
    cluster.network.cut(["b1"], ["b2", "b3"])
    cluster["b1"].kill()
    cluster["b1"].disk.swap_with_memory(undone["b1"])
    cluster["b1"].boot()
    reboot(cluster, ["b3"])
    cluster["b2"].kill(empty_disk=True)
    cluster["b2"].boot()
    cut(cluster, cluster.hosts, False)
    cluster.run(5)
    cluster.network.heal()
    cluster.run(10)
    assert [cluster[name].logs.origin.is_vouched for name in ("b1", "b2", "b3")] == [True, False, False]
    assert not set_aside(cluster) and cluster["b3"].broker.cluster.directory.brokers["b3"].site == "z"


def test_hosts_vouch_for_no_brokers_of_another_history_than_their_last():
    cluster, runs, undone = with_an_undone_time_of_a_higher_number()
    reboot(cluster, list(undone), undone)
    cut(cluster, cluster.hosts, False)
    cluster.run(10)
    assert "cannot tell whether their data is current" in cluster.ask(rq.GetJob(runs[1])).text


@pytest.mark.parametrize("b1_runs_on", [True, False])
def test_a_majority_from_another_history_yields_to_a_broker_that_ran_on_or_was_chosen(b1_runs_on):
    cluster, _ = with_known_hosts()
    monday = back_up(cluster)
    restore_and_accept(cluster, monday)
    undone = back_up(cluster)
    restore_and_accept(cluster, monday)
    cluster.finish(runs := cluster.submit([ring(2)]))
    cluster.run(2)
    reboot(cluster, [] if b1_runs_on else ["b1"])
    reboot(cluster, ["b2", "b3"], undone)
    if not b1_runs_on:
        cluster.run(10)
        choose(cluster, "b1", "b2")
    restore_and_accept(cluster, {})
    assert set_aside(cluster) == ["b2", "b3"] and cluster.status(runs, "b3")[0].state == "finished"


def test_a_machine_that_is_restored_with_its_memory_does_not_repeat_a_generation():
    def generation():
        cluster, _ = with_known_hosts()
        restore_and_accept(cluster, back_up(cluster))
        return cluster["b1"].logs.lineage.current

    assert generation() != generation()


def test_a_write_off_begins_a_generation_only_if_it_puts_the_directory_at_risk():
    cluster, _ = with_known_hosts(brokers=5)
    for lost, generations in (["b5"], 0), (["b2", "b3"], 1):
        for name in lost:
            cluster[name].kill()
        cluster.run(5)
        cluster.demand(admin.Override(lost, True), "b1", OPERATOR)
        cluster.run(15)
        assert cluster["b4"].logs.lineage.closed == generations
    assert not set_aside(cluster)


def test_no_lasting_notice_bars_a_broker_that_was_only_removed():  # bug 652
    cluster, _ = with_known_hosts(brokers=4)
    cluster.demand(admin.RemoveBroker("b4"), "b1", OPERATOR)
    cluster.run(15)
    cluster["b4"].kill()
    restore_and_accept(cluster, {name: image for name, image in back_up(cluster).items() if name != "b4"})
    assert (cluster["b2"].logs.written_off(), cluster["b2"].logs.barred()) == ({"b4"}, set())


def test_the_last_copies_come_back_from_a_store_that_was_set_aside_but_no_undone_cancellation(monkeypatch):
    monkeypatch.setattr("convoy.broker.runs.salvage._PAGE_RECORDS", 2)
    cluster, _ = with_known_hosts(replicas=1)
    cluster.finish(finished := cluster.submit([ring(30)] * 6))
    rows = [cluster.rows(run) for run in finished]
    going = cluster.submit([ring(60)] * 6)
    cluster.run(1)
    monday = back_up(cluster)
    cluster.demand(rq.Cancel(going[0].rpartition("-")[0]))
    cluster.run(2)
    tuesday = back_up(cluster)
    assert cluster["b3"].runs() & {*finished} and cluster["b3"].runs() & {*going}
    restore_and_accept(cluster, monday)
    cluster.finish(going)
    cut(cluster, cluster.hosts)  # so that nothing can be computed again
    restore_and_accept(cluster, {"b3": tuesday["b3"]})
    assert set_aside(cluster) == ["b3"] and [cluster.rows(run) for run in finished] == rows
    cut(cluster, cluster.hosts, False)
    assert {status.state for status in cluster.finish(finished + going)} == {"finished"}


def test_copying_from_a_store_that_was_set_aside_goes_on_after_a_crash(monkeypatch):
    def copying():
        return [
            name
            for name, machine in cluster.machines.items()
            if any(machine.logs.last_index(run, Kind.JOB) and not machine.logs.ended(run) for run in runs)
        ]

    monkeypatch.setattr("convoy.broker.runs.salvage._PAGE_RECORDS", 1)
    cluster, _ = with_known_hosts(replicas=1)
    cluster.finish(runs := cluster.submit([ring(30)] * 6))
    rows, monday = [cluster.rows(run) for run in runs], back_up(cluster)
    cut(cluster, cluster.hosts)
    restore_and_accept(cluster, monday)
    reboot(cluster, ["b3"], monday)
    cluster.run(10)
    cluster.demand(admin.Override([], True), "b1", OPERATOR)
    assert cluster.clock.run_until(copying, 20, 0.002)
    for name in copying():
        cluster[name].kill()
        cluster[name].boot()
    cluster.run(15)
    assert {status.state for status in cluster.status(runs)} == {"finished"}
    assert [cluster.rows(run) for run in runs] == rows


def test_stores_of_release_0_5_get_generations_from_their_accepted_losses():
    def as_stored_then(image, settled):
        ledger = msgpack.decode(image.ledger)
        for key in "lineage", "is_new", "implied":
            del ledger[key]
        image.ledger = msgpack.encode(ledger | {"settled": settled})
        return image

    cluster, run = with_known_hosts()
    monday = back_up(cluster)
    cluster.demand(rq.Delete(run))
    cluster.run(2)
    undone = {"b3": as_stored_then(back_up(cluster)["b3"], 0)}
    cut(cluster, cluster.hosts)  # that release's receipts name no generation
    restore_and_accept(cluster, monday)
    reboot(
        cluster, list(monday), {name: as_stored_then(image, 1) for name, image in back_up(cluster).items()}
    )
    cut(cluster, cluster.hosts, False)
    cluster.run(10)
    assert not set_aside(cluster)
    reboot(cluster, ["b3"], undone)
    cluster.run(10)
    assert set_aside(cluster) == ["b3"] and cluster.status([run], "b3")[0].state == "finished"


def test_a_broker_that_does_not_hear_the_best_copy_accepts_no_loss():  # bug 640
    cluster, _ = with_known_hosts(brokers=4)
    cluster.network.cut(["b2"], ["b4"])
    cluster["b1"].logs.note_loss("a loss")
    cluster.run(5)
    assert "cannot ask what b2 holds" in cluster.ask(admin.Override([], True), "b4", OPERATOR).text
    assert all(machine.logs.losses for machine in cluster.machines.values())


def test_an_unused_founding_yields_only_to_a_used_one_that_serves():  # bug 760
    unused = Origin(is_serving=True, is_vouched=True, founding=1, is_unused=True)
    for is_serving, is_unused in product([False, True], repeat=2):
        other = Origin(is_serving=is_serving, is_vouched=True, founding=2, is_unused=is_unused)
        yields = is_serving and not is_unused
        expected = (Relation.SUPERSEDING, Relation.UNDONE) if yields else (Relation.PARTED, Relation.PARTED)
        assert (relate(unused, other), relate(other, unused)) == expected
