"""`broker remove --wait` reports a removal only on the word of a broker that has caught up."""

import pytest

from convoy.cli import broker
from convoy.errors import ConvoyError
from convoy.wire import requests as rq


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
