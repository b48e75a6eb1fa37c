"""A hand-over delays its run, so masters move only when that is likely to pay."""

from functools import partial
from random import Random

import pytest
from msgspec.structs import replace
from support import banded
from support.front import Cluster, ring

from convoy.broker.upkeep import leader_balance
from convoy.master.within import rounds
from convoy.wire.messages import requests as rq
from convoy.wire.messages.stepping import Reading


@pytest.fixture
def cluster():
    """Of twelve runs, b2's four have ended."""
    cluster = Cluster()
    cluster.submit([ring(10_000)] * 12)
    cluster.run(leader_balance._LEVELLING_S)
    for run in list(cluster["b2"].broker.held.led):
        cluster.demand(rq.Cancel(run))
    return cluster


def make_lag(cluster, *names):
    for name in names:
        cluster[name].broker.tick = partial(cluster[name].broker.tick, wait_s=0.05)


@pytest.mark.parametrize("lagging", [(), ("b1", "b2", "b3")], ids=["none lags", "all lag"])
def test_masters_stay_as_runs_end(cluster, lagging):
    make_lag(cluster, *lagging)
    cluster.run(8)
    assert cluster.masters() == {"b1": 4, "b2": 0, "b3": 4}


def test_a_broker_that_lags_gives_runs_to_one_that_leads_fewer_and_does_not(cluster):
    make_lag(cluster, "b1")
    cluster.run(8)
    assert cluster.masters() == {"b1": 2, "b2": 2, "b3": 4}


@pytest.mark.parametrize("fault", ["restart", "pause"])
def test_masters_spread_when_a_broker_returns_long_after_the_last_change(cluster, fault):
    if fault == "restart":
        cluster["b1"].kill()
        cluster["b1"].boot()
    else:
        cluster["b1"].process.pause()
        cluster.run(3)
        cluster["b1"].process.resume()
    cluster.run(10)
    assert sorted(cluster.masters().values()) == [2, 3, 3]


def test_a_broker_gets_no_runs_until_every_host_has_dialled_it_again():
    cluster = Cluster(hosts=6)
    cluster["b2"].kill()
    runs = cluster.submit([ring(10_000)] * 18)
    cluster.hosts["ash-1"].blocked.add("b2")
    cluster["b2"].boot()
    cluster.run(leader_balance._LEVELLING_S + 2)
    assert cluster.masters()["b2"] == 0
    cluster.hosts["ash-1"].blocked.clear()
    cluster.until(lambda: cluster.masters()["b2"] >= 5, 5)
    cluster.run(5)
    assert not any(status.recoveries for status in cluster.status(runs))


@pytest.mark.parametrize("another_dies", [False, True])
def test_a_returning_broker_is_not_swamped_while_elections_are_slow(monkeypatch, another_dies):
    """Runs that are between two masters show in nobody's count, and must not make every broker a giver."""
    # Its commits take up to 0.5 s by lot, so a few long ones in a row would rightly make it give all away.
    monkeypatch.setattr("convoy.broker.upkeep.slowness._SLOW_COMMIT_S", 1.0)
    cluster = Cluster(brokers=8)
    cluster.submit([ring(10_000)] * 96)
    cluster.run(4)
    cluster["b1"].kill()
    cluster.run(8)
    cluster["b1"].boot()
    cluster.until(lambda: cluster["b1"].broker.state == "up")
    cluster.run(2)
    cluster["b1"].disk.sync_s = 0.25
    if another_dies:
        cluster["b2"].kill()
    counts = []
    for _ in range(60):
        cluster.run(0.25)
        counts.append(cluster.masters()["b1"])
    share = 96 / len(cluster.live())
    assert share / 2 < counts[-1] and max(counts) < 1.5 * share, counts


def test_a_run_keeps_its_master_while_its_models_start():
    """A new master would start them afresh, which takes some models minutes."""
    cluster, slow = Cluster(), []
    host = cluster.hosts["ash-1"]
    send = host.send
    host.send = lambda *sent: slow.append(sent) if isinstance(sent[1], Reading) else send(*sent)
    cluster["b2"].kill()
    runs = cluster.submit([ring(10_000)] * 9)
    cluster["b2"].boot()
    cluster.run(10)
    assert len(slow) == len(runs) and cluster.masters()["b2"] == 0
    host.send = send
    for sent in slow:
        send(*sent)
    cluster.until(lambda: cluster.masters()["b2"] >= 2, 5)


def test_a_coupled_run_keeps_its_master_until_a_span_has_just_begun(monkeypatch):
    """A new master repeats the span's rounds, which on full hosts take a minute."""
    monkeypatch.setattr(rounds, "_YOUNG_SPAN_S", 1.0)
    cluster, is_held = Cluster(), []
    for name, host in list(cluster.hosts.items()):
        host.kill()
        cluster.start_host(name, banded.with_floats(replace(host.interface, scouts=True)))
    take, held = rounds.Rounds.take, []
    monkeypatch.setattr(
        rounds.Rounds, "take", lambda *answer: held.append(answer) if is_held else take(*answer)
    )
    cluster["b2"].kill()
    cluster.run(5)
    runs = cluster.submit([banded.smoothed(Random(0), ring(10_000), 16)] * 9, scouts=True)
    cluster.until(lambda: all((status.saved_step or 0) >= 16 for status in cluster.status(runs)))
    is_held.append(True)
    cluster.run(2)
    cluster["b2"].boot()
    cluster.run(10)
    assert cluster.masters()["b2"] == 0
    is_held.clear()
    for answer in held:
        take(*answer)
    cluster.until(lambda: cluster.masters()["b2"] >= 2, 20)
