"""No wall clock deletes a batch early, and no one machine's decides a stamp or ends an invitation."""

import pytest
from support.front import OPERATOR, Cluster, ring

from convoy.broker.cluster.clock import Clock
from convoy.broker.directory.entries import Counted
from convoy.broker.directory.running_time import RunningTime
from convoy.wire.messages import admin

DAY_S = 86_400


def skew(cluster, name, days):
    """Sets one broker's clock wrong, or with 0 right again."""
    cluster[name].skew_s = days * DAY_S
    cluster.run(1)


def retaining():
    cluster = Cluster()
    cluster.demand(admin.SetRetention(30), who=OPERATOR)
    return cluster


@pytest.mark.parametrize("ahead", ["b1", "b1 b3", "b1 b2 b3"])
@pytest.mark.parametrize("dead", [None, "b2"])
def test_a_clock_that_is_ahead_deletes_nothing(ahead, dead):
    cluster = retaining()
    runs = cluster.submit([ring(2)])
    cluster.finish(runs)
    if dead:
        cluster[dead].kill()
    for name in ahead.split():
        skew(cluster, name, 31)
    cluster.run(25)
    assert [status.id for status in cluster.status()] == runs


@pytest.mark.parametrize("behind", ["b1", "b2", "b3"])
@pytest.mark.parametrize("has_a_third_clock", [True, False])
def test_a_clock_that_was_behind_makes_no_batch_look_old(behind, has_a_third_clock):
    cluster = retaining()
    if not has_a_third_clock:
        cluster["b3" if behind == "b2" else "b2"].kill()
        cluster[behind].kill()
        cluster[behind].boot()
    skew(cluster, behind, -31)
    cluster.run(3)
    runs = [cluster.submit([ring(2)], behind)[0] for _ in range(12)]
    ended = cluster.finish(runs)
    assert behind in {status.master for status in ended}
    assert all(abs(at - cluster.unix_s) < 60 for each in ended for at in (each.submitted_at, each.ended_at))
    skew(cluster, behind, 0)
    cluster.run(25)
    assert [status.id for status in cluster.status()] == runs


def test_a_machine_has_one_vote_on_the_date_however_many_brokers_it_runs(caplog):
    cluster = Cluster(brokers=6, machine_of=lambda name: min(name, "b3"))
    for name in "b3", "b4", "b5", "b6":
        skew(cluster, name, -40)
    ended = cluster.finish(cluster.submit([ring(2)] * 6))
    assert all(abs(each.ended_at - cluster.unix_s) < 60 for each in ended)
    assert "clocks disagree" in caplog.text


def test_two_slow_clocks_beside_two_dead_brokers_delete_nothing():
    cluster = Cluster(brokers=5, replicas=5)
    cluster.demand(admin.SetRetention(30), who=OPERATOR)
    for machine in cluster.machines.values():
        machine.kill()
    for name in "b1", "b2", "b3":
        cluster[name].boot()
    for name in "b1", "b2":
        skew(cluster, name, -40)
    cluster.run(5)
    cluster.finish(runs := cluster.submit([ring(2)]))
    for name in "b1", "b2":
        skew(cluster, name, 0)
    cluster.run(25)
    assert [status.id for status in cluster.status()] == runs


def with_an_old_date(period_s, **options):
    """A cluster with one batch that has just ended, and is overdue by the date."""
    cluster = Cluster(**options)
    cluster.demand(admin.SetRetention(period_s / DAY_S), who=OPERATOR)
    cluster.finish(cluster.submit([ring(2)]))
    cluster.unix_offset_s += DAY_S
    return cluster


def test_a_batch_must_be_due_by_the_date_as_well():
    cluster = with_an_old_date(20)
    cluster.unix_offset_s -= 2 * DAY_S
    cluster.run(50)
    assert cluster.status()
    cluster.unix_offset_s += DAY_S
    cluster.run(10)
    assert not cluster.status()


def test_a_machine_whose_monotonic_clock_races_deletes_nothing_early(monkeypatch):
    def racing(clock):
        reading = stopwatch(clock)
        reading.running_s *= 100 if clock.machines()[clock._name] == "fast" else 1
        return reading

    stopwatch = Clock.stopwatch
    monkeypatch.setattr(Clock, "stopwatch", racing)
    cluster = with_an_old_date(40, brokers=5, machine_of=lambda name: "fast" if name < "b4" else name)
    cluster.run(39)
    assert cluster.status()
    cluster.run(20)
    assert not cluster.status()


def test_time_in_which_most_machines_are_down_counts_as_none():
    cluster = with_an_old_date(40, replicas=1)
    cluster.run(10)
    for name in "b2", "b3":
        cluster[name].process.pause()
    cluster.run(60)
    for name in "b2", "b3":
        cluster[name].process.resume()
    cluster.run(25)
    assert cluster.status()
    cluster.run(35)
    assert not cluster.status()


def test_the_count_outlives_every_broker_that_held_the_batch():
    cluster = with_an_old_date(120)
    due_s = cluster.now_s + 120
    cluster.run(60)
    for old, new in ("b1", "b4"), ("b2", "b5"), ("b3", "b6"):
        cluster.demand(admin.AddBroker(new, f"{new}:443", new), who=OPERATOR)
        cluster.start_machine(new)
        cluster.demand(admin.RemoveBroker(old), old, OPERATOR)
        cluster.until(lambda old=old, new=new: old in cluster[new].broker.cluster.directory.removed)
        cluster[old].kill()
    cluster.run(due_s - 1 - cluster.now_s)
    assert cluster.status()
    cluster.run(50)
    assert not cluster.status()


def test_a_late_count_earns_a_batch_no_time():
    time = RunningTime()
    time.count(1, Counted(0.0, ("batch",), follows=0), bool)
    time.count(2, Counted(3000.0, (), follows=0), bool)  # a deposed master's, of time before that end
    time.count(3, Counted(10.0, (), follows=1), bool)
    assert time.held_s("batch") == 10


def test_a_clock_that_is_ahead_ends_no_invitation():
    cluster, token = Cluster(), "a" * 64
    cluster.demand(admin.Invite(token, "customer", "korvath", cluster.unix_s + DAY_S), who=OPERATOR)
    skew(cluster, "b1", 2)
    assert cluster.demand(admin.GetMembers(), "b1", OPERATOR).invitations
    granted = cluster["b1"].broker.redeem(token, "newcomer", "b" * 64)
    cluster.until(lambda: granted.done)
    assert granted.value.name == "newcomer"


@pytest.mark.parametrize(("brokers", "replicas"), [(1, 1), (3, 1), (3, 3)])
@pytest.mark.parametrize("wrong", ["ahead", "ahead at a reboot", "ahead at the setting", "behind at the end"])
def test_the_clock_of_a_lone_machine_deletes_nothing(brokers, replicas, wrong):
    cluster = Cluster(brokers=brokers, replicas=replicas, machine_of=lambda _: "one")
    cluster.demand(admin.SetRetention(None if wrong == "ahead at the setting" else 30), who=OPERATOR)
    cluster.unix_offset_s -= 31 * DAY_S
    runs = cluster.submit([ring(2)])
    cluster.finish(runs)
    cluster.run(0 if wrong == "behind at the end" else 25)
    cluster.unix_offset_s += 31 * DAY_S
    if wrong == "ahead at a reboot":
        restart(cluster)
    cluster.run(5)
    cluster.demand(admin.SetRetention(30), who=OPERATOR)
    cluster.run(45)
    assert [status.id for status in cluster.status()] == runs


def restart(cluster):
    for machine in cluster.machines.values():
        machine.kill()
        machine.disk.lose_power()
        machine.boot()


def test_a_lone_broker_deletes_a_batch_that_it_has_seen_age_over_several_starts():
    cluster = Cluster(brokers=1, replicas=1)
    cluster.demand(admin.SetRetention(200 / DAY_S), who=OPERATOR)
    cluster.run(300)
    cluster.finish(cluster.submit([ring(2)]))
    cluster.unix_offset_s += DAY_S
    for _ in range(3):
        cluster.run(65)
        assert cluster.status()
        restart(cluster)
    cluster.run(100)
    assert not cluster.status()
