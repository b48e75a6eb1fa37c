"""No reply, and no answer between brokers, grows with the size of a batch or of the catalogue."""

import msgspec
import pytest
from support.front import Cluster, ring
from support.lab import U, Y

from convoy.broker.api import customers
from convoy.broker.runs import local_status, status
from convoy.client.api import Client, load_scenarios
from convoy.wire.messages import requests as rq
from convoy.wire.messages.peers import Answer

RUNS = 30


@pytest.fixture
def cluster(monkeypatch):
    monkeypatch.setattr(status, "PAGE_BYTES", 3000)
    monkeypatch.setattr(local_status, "_FINDINGS_BYTES", 1000)
    return Cluster()


def submit(cluster, steps):
    return cluster.submit([msgspec.structs.replace(ring(steps), name=f"r{n}") for n in range(RUNS)])


def pages(cluster, request, of="status"):
    replies = [cluster.demand(request, "b1")]
    while replies[-1].rest:
        replies.append(cluster.demand(rq.GetStatus(replies[-1].rest, rest_of=of), "b1"))
    assert len(replies) > 2 and all(len(msgspec.msgpack.encode(each.runs)) < 5000 for each in replies)
    return [run for reply in replies for run in reply.runs]


def test_running_and_cancelled_runs_come_in_pages_in_their_order(cluster, monkeypatch):
    runs, sizes = submit(cluster, 100_000), []
    cluster.run(2)
    peers = cluster["b1"].broker.cluster.peers
    receive = peers.receive

    def weigh(peer, message):
        sizes.append(len(message.value) if isinstance(message, Answer) else 0)
        receive(peer, message)

    monkeypatch.setattr(peers, "receive", weigh)
    shown = pages(cluster, rq.GetStatus())
    assert [run.id for run in shown] == runs and all(run.saved_step is not None for run in shown)
    ended = pages(cluster, rq.Cancel(shown[0].batch), "cancel")
    assert [(run.id, run.state) for run in ended] == [(run, "cancelled") for run in runs]
    assert 1000 < max(sizes) < 3500
    assert cluster.demand(rq.Delete(shown[0].batch), "b1").text == f"deleted {RUNS} runs"


def test_runs_that_lack_their_brokers_come_in_pages_too(cluster):
    runs = submit(cluster, 100_000)
    cluster.run(1)
    cluster["b2"].kill()
    cluster["b3"].kill()
    assert [(run.id, run.state) for run in pages(cluster, rq.GetStatus())] == [(r, "stalled") for r in runs]


def test_a_later_page_cancels_nothing_by_itself_and_skips_what_was_deleted(cluster):
    first, second = submit(cluster, 100_000)[:2]
    cluster.demand(rq.Cancel(first))
    cluster.demand(rq.Delete(first))
    (shown,) = cluster.demand(rq.GetStatus([first, second], rest_of="cancel")).runs
    assert shown.id == second and shown.state in ("queued", "running")


def test_models_come_in_pages(cluster, monkeypatch):
    monkeypatch.setattr(customers, "PAGE_BYTES", 1)
    first = cluster.demand(rq.GetModels())
    second = cluster.demand(rq.GetModels(first.next))
    assert (list(first.hosts), list(second.hosts), second.next) == (["ash/toy"], ["birch/toy"], None)


def test_a_client_joins_the_pages_of_a_large_batch(lab):
    lab.fmu("lag", [U, Y])
    lab.up()
    lab.fleet("kill", "s")
    units = {f"{'u' * 190}{number}": "lag" for number in range(1000)}
    (wide,) = load_scenarios(lab.scenario("wide", units, top='keep = ["*u0.y"]'))
    with Client(lab.dir / "profile.toml", timeout_s=120) as client:
        batch = client.submit([msgspec.structs.replace(wide, name=f"r{n}") for n in range(40)])
        for runs in client.cancel(batch), client.status(batch):
            assert [run.id for run in runs] == [run.id for run in batch.runs]
            assert {(run.state, len(run.units)) for run in runs} == {("cancelled", 1000)}
        assert client.request(rq.GetStatus()).rest
