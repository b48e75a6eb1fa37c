"""A status that its broker cannot prove says so, however it was asked for."""

import json

import pytest
from support.client import status_of

from convoy.cli.customer import runs
from convoy.client.api import Client
from convoy.web.v1 import reads
from convoy.wire.messages.requests import Statuses


@pytest.fixture(autouse=True)
def no_majority(monkeypatch):
    reply = Statuses([status_of(state="stalled", saved_step=None, waiting_for=["broker-2"])], stale=True)
    monkeypatch.setattr(Client, "__init__", lambda *_: None)
    monkeypatch.setattr(Client, "close", lambda _: None)
    monkeypatch.setattr(Client, "_page", lambda *_: reply)


@pytest.mark.parametrize("targets", [None, ["b1-0"]])
def test_the_command_says_so(capsys, targets):
    runs.status(targets, as_json=True)
    assert json.loads(capsys.readouterr().out).get("stale") is True
    for everything in False, True:
        runs.status(targets, everything)
        assert "no majority" in capsys.readouterr().err


def test_http_says_so():
    assert json.loads(reads.answer(Client(), "/v1/status/b1-0", {}).body).get("stale") is True
