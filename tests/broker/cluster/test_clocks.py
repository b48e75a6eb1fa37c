"""No one broker's clock deletes a batch or ends an invitation."""

import pytest
from support.front import OPERATOR, Cluster, ring

from convoy.wire.messages import requests as rq

DAY_S = 86_400


def skew(cluster, name, days):
    """Sets one broker's clock wrong, or with 0 right again."""
    cluster[name].skew_s = days * DAY_S
    cluster.run(1)


def retaining():
    cluster = Cluster()
    cluster.demand(rq.SetRetention(30), who=OPERATOR)
    return cluster


@pytest.mark.parametrize("ahead", ["b1", "b2", "b3", "b1 b2"])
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


def test_a_batch_expires_once_every_clock_that_is_heard_says_so(caplog):
    cluster = retaining()
    cluster.finish(cluster.submit([ring(2)]))
    skew(cluster, "b3", -31)
    cluster.unix_offset_s += 31 * DAY_S
    cluster.run(25)
    assert cluster.status() and "clocks disagree" in caplog.text
    cluster["b3"].kill()
    cluster.run(25)
    assert not cluster.status()


def test_a_clock_that_is_ahead_ends_no_invitation():
    cluster, token = Cluster(), "a" * 64
    cluster.demand(rq.Invite(token, "customer", "korvath", cluster.unix_s + DAY_S), who=OPERATOR)
    skew(cluster, "b1", 2)
    assert cluster.demand(rq.GetMembers(), "b1", OPERATOR).invitations
    granted = cluster["b1"].broker.redeem(token, "newcomer", "b" * 64)
    cluster.until(lambda: granted.done)
    assert granted.value.name == "newcomer"


@pytest.mark.parametrize(("brokers", "replicas"), [(1, 1), (3, 1), (3, 3)])
@pytest.mark.parametrize("wrong", ["ahead", "ahead at a reboot", "ahead at the setting", "behind at the end"])
def test_the_clock_of_a_lone_machine_deletes_nothing(brokers, replicas, wrong):
    cluster = Cluster(brokers=brokers, replicas=replicas, machine_of=lambda _: "one")
    cluster.demand(rq.SetRetention(None if wrong == "ahead at the setting" else 30), who=OPERATOR)
    cluster.unix_offset_s -= 31 * DAY_S
    runs = cluster.submit([ring(2)])
    cluster.finish(runs)
    cluster.run(0 if wrong == "behind at the end" else 25)
    cluster.unix_offset_s += 31 * DAY_S
    if wrong == "ahead at a reboot":
        restart(cluster)
    cluster.run(5)
    cluster.demand(rq.SetRetention(30), who=OPERATOR)
    cluster.run(45)
    assert [status.id for status in cluster.status()] == runs


def restart(cluster):
    for machine in cluster.machines.values():
        machine.kill()
        machine.disk.lose_power()
        machine.boot()


def test_a_lone_broker_deletes_a_batch_that_it_has_seen_age_over_several_starts():
    cluster = Cluster(brokers=1, replicas=1)
    cluster.demand(rq.SetRetention(200 / DAY_S), who=OPERATOR)
    cluster.run(300)
    cluster.finish(cluster.submit([ring(2)]))
    cluster.unix_offset_s += DAY_S
    for _ in range(3):
        cluster.run(65)
        assert cluster.status()
        restart(cluster)
    cluster.run(100)
    assert not cluster.status()
