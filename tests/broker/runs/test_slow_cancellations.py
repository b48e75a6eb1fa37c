"""Cancelling a run that must first compute its steps again."""

import pytest
from broker.runs.test_pausing import SCENARIO, hosted, pause, status, under_way
from support import toys
from support.front import Cluster
from support.stepping import Host

from convoy.host.owner.config import Policy
from convoy.wire.messages import requests as rq


def test_its_reply_blames_no_broker(monkeypatch):  # bug 5347
    def advance(group, inputs, count, budget_s, advance=toys.ToyGroup.advance):
        return advance(group, inputs, min(count, 1), budget_s)

    monkeypatch.setattr(toys.ToyGroup, "advance", advance)
    cluster = Cluster()
    cluster.start_host("cedar-1", toys.interface("cedar"), defaults=Policy(seats=1))
    cluster.hosts["cedar-1"].slice_s = 0.2  # for each step
    cluster.run(2)
    (run,) = cluster.submit([toys.ring(["cedar"], 100_000)])
    cluster.run(30)
    (status,) = cluster.demand(rq.Cancel(run)).runs
    assert not cluster.machines.keys() & set(status.waiting_for or ())
    assert status.state == "running" and status.notes[-1].startswith("It is cancelled")


@pytest.fixture(params=["one seat", "a licence server"])
def cluster(request, monkeypatch):
    """Only ash's model may have just one instance."""
    cluster, seats = Cluster(hosts=0), 1 if request.param == "one seat" else None
    for name in "ash-1", "ash-2":
        cluster.start_host(name, toys.interface("ash"), defaults=Policy(seats=seats))
    for supplier in "birch", "cedar":
        cluster.start_host(f"{supplier}-1", toys.interface(supplier), defaults=Policy(seats=4))
    monkeypatch.setattr(
        Host, "reaches_out", property(lambda host: not seats and host.config.supplier == "ash")
    )
    cluster.run(6)
    return cluster


def far_along(cluster):
    run = under_way(cluster)
    cluster.until(lambda: status(cluster, run).computed_step >= 300)
    assert status(cluster, run).saved_step <= 0
    return run


def ended(cluster, run):
    cluster.until(lambda: status(cluster, run).state == "cancelled", 120)
    cluster.until(lambda: not hosted(cluster))
    return status(cluster, run)


def assert_has_its_rows(cluster, run):
    end = ended(cluster, run)
    assert 280 <= end.saved_step < 1500 and cluster.rows(run) == toys.lockstep(SCENARIO)[: end.saved_step + 1]


@pytest.mark.parametrize("fault", ["", "before", "after"])
@pytest.mark.parametrize("is_paused", [False, True])
def test_no_pause_or_takeover_drops_its_steps(cluster, is_paused, fault):  # bug 4223
    run = far_along(cluster)
    master = cluster[status(cluster, run).master]
    if is_paused:
        pause(cluster, run)
        cluster.until(lambda: not hosted(cluster))
    if fault == "before":
        master.kill()
    cluster.begin(rq.Cancel(run), next(name for name, each in cluster.machines.items() if each is not master))
    cluster.run(0.5)
    if fault == "after":
        master.kill()
    assert_has_its_rows(cluster, run)


@pytest.mark.parametrize("is_paused", [False, True])
@pytest.mark.parametrize("fails_over", [False, True])
def test_nor_does_another_suppliers_absence(cluster, fails_over, is_paused):  # bug 5901
    run = far_along(cluster)
    if is_paused:
        pause(cluster, run)
    cluster.hosts["birch-1"].kill()
    cluster.run(100)
    if fails_over:
        cluster[status(cluster, run).master].kill()
        cluster.run(10)
    cluster.demand(rq.Cancel(run))
    del cluster.hosts["birch-1"]
    assert_has_its_rows(cluster, run)


@pytest.mark.parametrize("is_paused", [False, True])
@pytest.mark.parametrize("returns", [False, True])
def test_it_waits_a_minute_for_the_supplier_that_must_confirm_them(cluster, is_paused, returns):
    run = far_along(cluster)
    if is_paused:
        pause(cluster, run)
    for name in "ash-1", "ash-2":
        cluster.hosts[name].kill()
    cluster.run(10)
    cluster.demand(rq.Cancel(run))
    cluster.run(20)
    for name in "ash-1", "ash-2":
        cluster.hosts[name].start() if returns else cluster.hosts.pop(name)
    if returns:
        assert_has_its_rows(cluster, run)
    else:
        assert "computed only once" in ended(cluster, run).notes[-1]
