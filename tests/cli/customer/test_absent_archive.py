"""What commands say of a run that has ended, while its archive cannot be read (bug 2034)."""

import pytest
from support.client import status_of

from convoy.cli.customer import runs
from convoy.client.api import Client
from convoy.wire.messages.requests import Statuses


@pytest.fixture(autouse=True)
def no_archive(monkeypatch):
    reply = Statuses([status_of(state="stalled", saved_step=None, waiting_for=["the archive"])])
    for name, answer in {"__init__": None, "close": None, "_page": reply, "_ask_by_id": reply}.items():
        monkeypatch.setattr(Client, name, lambda *_, answer=answer: answer)


def test_a_report_does_not_say_that_it_did_not_finish():
    (run,) = Client().report("b1").runs
    assert run.verdict == "not judged" and "the archive" in run.reason


@pytest.mark.parametrize("command", [lambda: runs.cancel("b1"), lambda: runs.status(["b1-0"])])
def test_no_command_blames_the_brokers(command, capsys):
    command()
    said = "".join(capsys.readouterr())
    assert "the archive" in said and "brokers" not in said
