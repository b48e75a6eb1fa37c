"""What the commands that take out a broker or a member say is true."""

import pytest
from support.front import OPERATOR, Cluster

from convoy.cli.admin import broker
from convoy.errors import ConvoyError, Refused
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq


def remove(monkeypatch, *replies):
    """Gives the replies that it did not wait for."""
    left = list(replies)
    monkeypatch.setattr(broker, "_order", lambda *_: None)
    monkeypatch.setattr(broker, "_brokers", lambda _: left.pop(0))
    broker.remove("b4", wait=True)
    return left


def test_it_waits_through_lists_that_merely_lack_the_broker(monkeypatch, capsys):
    doubtful = rq.BrokerList([], stale=True), rq.BrokerList([], doubt="they may have been restored")
    assert not remove(monkeypatch, *doubtful, rq.BrokerList([], removed=["b4"]))
    assert "b4 is removed" in capsys.readouterr().out


@pytest.mark.parametrize("listed", [[], [rq.BrokerStatus("b4", "b4:443", "b4", "up")]])
def test_it_fails_if_the_removal_was_undone(monkeypatch, listed):
    with pytest.raises(ConvoyError, match="undone the removal of b4"):
        remove(monkeypatch, rq.BrokerList(listed))


@pytest.fixture
def cluster(monkeypatch):
    """Simulated brokers, which the commands ask."""
    cluster = Cluster()

    def ask(_profile, request, _expected):
        reply = cluster.ask(request, who=OPERATOR)
        if isinstance(reply, rq.Failure):
            raise Refused(reply.text)
        return reply

    cluster.demand(rq.GetBrokers(current=True), who=OPERATOR)
    monkeypatch.setattr(broker, "_ask", ask)
    return cluster


def sites(cluster):
    reply = cluster.demand(rq.GetBrokers(current=True), who=OPERATOR)
    return {each.name: (each.address, each.machine) for each in reply.brokers if not each.leaving}


@pytest.mark.parametrize("new", ["b4", "b2"])
def test_a_refused_replacement_changes_nothing(cluster, new):
    before = sites(cluster)
    with pytest.raises(Refused, match="too few brokers or machines"):
        broker.replace("b1", new, "elsewhere:443", machine=before["b2"][1])
    assert sites(cluster) == before


@pytest.mark.parametrize("on_its_machine", [False, True])
def test_a_replacement_that_leaves_enough_goes_ahead(cluster, on_its_machine):
    broker.replace("b1", "b4", "b4:443", machine=sites(cluster)["b1"][1] if on_its_machine else None)
    assert set(sites(cluster)) == {"b2", "b3", "b4"}


def test_a_replacement_that_fails_halfway_is_no_refusal(cluster, monkeypatch):
    def remove_after_another_operator(name, *_):
        cluster.demand(admin.RemoveBroker("b2"), who=OPERATOR)
        remove(name)

    remove = broker.remove
    monkeypatch.setattr(broker, "remove", remove_after_another_operator)
    with pytest.raises(ConvoyError, match=r"b4 is in the cluster.*too few brokers") as failure:
        broker.replace("b1", "b4", "b4:443")
    assert failure.value.exit_status == 1
