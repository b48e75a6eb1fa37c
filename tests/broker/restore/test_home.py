"""A broker tells its own machine and folder from any other."""

import asyncio
from contextlib import suppress
from types import SimpleNamespace

import pytest

from convoy.broker.restore import home


class Listens(Exception):
    """As a copy does, to wait for a broker's call."""


@pytest.fixture
def config(tmp_path, monkeypatch):
    def load(_):
        raise Listens

    for folder in "data", "credentials":
        (tmp_path / folder).mkdir()
    (tmp_path / "machine-id").write_text("1" * 32)
    monkeypatch.setattr(home, "_MACHINE_ID", tmp_path / "machine-id")
    monkeypatch.setattr(home, "socket", SimpleNamespace(gethostname=lambda: "north"))
    monkeypatch.setattr(home, "Credentials", SimpleNamespace(load=load))
    return SimpleNamespace(name="b1", data=tmp_path / "data", credentials=tmp_path / "credentials")


@pytest.mark.xfail(strict=True, reason="bug 5284: a backup from 0.6.0 has no note of its home")
def test_a_store_from_before_the_notes_is_a_copy_on_another_machine(config):
    (config.data / "logs.sqlite").touch()
    home.socket.gethostname = lambda: "south"
    assert not is_at_home(config)


def is_at_home(config):
    with suppress(Listens):
        asyncio.run(home.Home(config).await_call(asyncio.Event()))
        return True
    return False


@pytest.mark.parametrize("copied", [("data", "credentials"), ("data",), ("credentials",)])
@pytest.mark.parametrize("other", ["host name", "machine id", "no machine id"])
def test_the_same_folder_on_another_machine_is_a_copy(config, copied, other, caplog):
    home.Home(config).settle()
    for folder in {"data", "credentials"}.difference(copied):
        (getattr(config, folder) / home.HOME_FILE).unlink()
    assert is_at_home(config)
    if other == "host name":
        home.socket.gethostname = lambda: "south"
    elif other == "machine id":
        home._MACHINE_ID.write_text("2" * 32)
    else:
        home._MACHINE_ID.unlink()
    assert not is_at_home(config) and "last ran on another machine" in caplog.text
    home.Home(config).settle()
    assert is_at_home(config)
