"""A broker tells its own machine and folder from any other."""

import asyncio
import shutil
from contextlib import asynccontextmanager, closing, suppress
from types import SimpleNamespace

import pytest
from support.net import Keys, broker, until

from convoy.broker import home
from convoy.broker.directory.entries import BrokerAdded, Location
from convoy.broker.recover.new_stores import NewStores
from convoy.broker.storage.sqlite_store import Disk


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
    return SimpleNamespace(
        name="b1", data=tmp_path / "data", credentials=tmp_path / "credentials", brokers={}
    )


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


@asynccontextmanager
async def started_without_a_note(tmp_path, monkeypatch, leads_here):
    """Gives its wait. The cluster's address for it is its own port, or that of another listener."""
    keys, location, listen = Keys(tmp_path), SimpleNamespace(), home.listen
    keys.issue("broker", "b1")
    (tmp_path / "logs.sqlite").touch()
    config = SimpleNamespace(
        name="b1", data=tmp_path, credentials=tmp_path / "b1", listen="127.0.0.1:0", tls=None, proxy="",
        is_recovered=False, brokers={"b1": location},
    )  # fmt: skip
    async with broker(keys, name="real") as real:

        async def note_port(*arguments, **options):
            own = await listen(*arguments, **options)
            location.address = (own if leads_here else real).address
            return own

        monkeypatch.setattr(home, "listen", note_port)
        waiting = asyncio.create_task(home.Home(config).await_call(stop := asyncio.Event()))
        yield config, waiting
        stop.set()
        await waiting


@pytest.mark.parametrize("leads_here", [False, True])
def test_a_store_from_before_the_notes_runs_only_at_its_address(tmp_path, monkeypatch, caplog, leads_here):
    async def start():  # bug 5284
        async with started_without_a_note(tmp_path, monkeypatch, leads_here) as (config, waiting):
            await until(waiting.done if leads_here else lambda: waiting.done() or "a copy" in caplog.text)
            assert waiting.done() == leads_here
        (config.data / home.HOME_FILE).touch()  # as the message advises
        await asyncio.wait_for(home.Home(config).await_call(asyncio.Event()), 60)

    asyncio.run(start())


@pytest.mark.parametrize("was_killed", [False, True])
@pytest.mark.parametrize(
    ("name", "address"), [("b1", "third:1"), ("b2", "founded:2"), ("b3", "added:3")]
)  # bug 5603
def test_such_a_store_calls_the_newest_address_that_it_has(config, monkeypatch, was_killed, name, address):
    founders = {"b1": Location("founded:1", "m1"), "b2": Location("founded:2", "m2")}
    moves = [("b1", "second:1"), ("b3", "added:3"), ("b1", "third:1")]
    with closing(Disk(name, written := config.data / "written", None)) as disk:
        disk.open()
        store = NewStores(founders, 1, {name: disk.commit}, 1)
        store.finish(BrokerAdded(broker, Location(at, broker)) for broker, at in moves)
        shutil.copytree(written, killed := config.data / "killed")
    stop, called = asyncio.Event(), []

    async def listen(*_, **__):
        return SimpleNamespace(close=lambda: None)

    async def knock(address, *_):
        called.append(address)
        stop.set()

    monkeypatch.setattr(home, "listen", listen)
    monkeypatch.setattr(home, "knock", knock)
    home.Credentials.load = lambda _: None
    vars(config).update(
        name=name, data=killed if was_killed else written, brokers=founders, is_recovered=False, listen="",
        tls=None, proxy="",
    )  # fmt: skip
    asyncio.run(asyncio.wait_for(home.Home(config).await_call(stop), 30))
    assert called == [address]
