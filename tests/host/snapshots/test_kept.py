"""Kept states in a real vault: who gets them, and for how long."""

import asyncio
import os
import random
import time
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from support.supplier import host_config
from vault.test_snapshots import config, s3  # noqa: F401

from convoy.host.base.io_interface import StateName
from convoy.host.commands.usage import kept_states
from convoy.host.owner.config import Policy
from convoy.host.snapshots import kept
from convoy.host.snapshots.kept import KeptStates
from convoy.host.snapshots.open_vault import Storage
from convoy.host.snapshots.store import Snapshots
from convoy.vault.series import Series

NAME = StateName("korvath", "b1-1.1000001", 500, True)


async def keep(settings, name, data, model="m"):
    (file := settings.models / "out").write_bytes(data)
    (snapshots := Snapshots(settings)).keep(
        name, file.rename(file.with_name(f"out-{name.step}-{name.customer}")), {model}
    )
    await snapshots.idle()


async def fetch(settings, name, patience_s=0.0):
    file = settings.models / f"in-{time.monotonic_ns()}"
    return await Snapshots(settings).fetch_kept(name, patience_s, file) and file.read_bytes()


def sweep(settings):
    async def work():
        await KeptStates(settings, Storage(settings)).sweep()

    asyncio.run(work())


def test_only_the_same_customer_gets_a_state(config):  # noqa: F811
    data = random.Random(1).randbytes(3_000_000)
    asyncio.run(keep(config, NAME, data))
    assert asyncio.run(fetch(config, NAME)) == data
    for other in (
        NAME._replace(customer="rival"),
        NAME._replace(step=499),
        NAME._replace(customer="../korvath"),
    ):
        assert asyncio.run(fetch(config, other)) is None
    ((usage),) = kept_states(config)
    assert (usage.customer, usage.states) == ("korvath", 1) and 3e6 < usage.size_bytes < 3.1e6


@pytest.mark.parametrize("by_default", [False, True])
def test_images_false_deletes_this_hosts_states_of_the_model(config, by_default):  # noqa: F811
    """Bug 5061."""
    names = [NAME._replace(step=step) for step in (1, 2, 3)]
    asyncio.run(keep(config, names[0], b"state", "secret"))
    asyncio.run(keep(config, names[1], b"state", "other"))
    another = host_config(config.models.parent, "voltcell-2", vault=config.vault, s3=config.s3)
    asyncio.run(keep(another, names[2], b"state", "secret"))
    if by_default:
        config.defaults, config.policy = Policy(images=False), {"other": Policy(images=True)}
    else:
        config.policy = {"secret": Policy(images=False)}
    sweep(config)
    assert [asyncio.run(fetch(config, name)) for name in names] == [None, b"state", b"state"]


def test_a_fetch_waits_for_an_upload_that_is_announced(config, monkeypatch):  # noqa: F811
    async def story():
        await KeptStates(config, Storage(config)).announce(NAME)
        assert await fetch(config, NAME) is None
        waiting = asyncio.ensure_future(fetch(config, NAME, 200.0))
        await asyncio.sleep(1.5)
        await keep(config, NAME, b"state")
        return await waiting

    monkeypatch.setattr(kept, "_SILENT_S", 200.0)
    assert asyncio.run(story()) == b"state"


@pytest.mark.parametrize("dies", [False, True])
def test_it_waits_only_while_the_uploading_host_lives(tmp_path, monkeypatch, dies):  # bug 4664
    """The fetch's clock moves on by a second at each look, once any new announcement is in the vault."""

    async def look(series, entries=Series.entries):
        if asyncio.current_task() is waiting[0]:
            clock.s += 1
            if clock.s == 30:
                may_upload.set()
                await host.idle()
            while not (dies or may_upload.is_set()) and await entries(series) in seen:
                await asyncio.sleep(0.01)
            seen.append(await entries(series))
        return await entries(series)

    async def store_late(*arguments, store=KeptStates.store):
        has_announced.set()
        if not dies:
            await may_upload.wait()
            await store(*arguments)

    async def story():
        (file := tmp_path / "state").write_bytes(b"state")
        host.keep(NAME, file, {"m"})
        await has_announced.wait()
        waiting[0] = asyncio.ensure_future(fetch(settings, NAME, 60.0))
        return await waiting[0]

    settings, clock, seen, waiting = host_config(tmp_path), SimpleNamespace(s=0), [], [None]
    has_announced, may_upload = asyncio.Event(), asyncio.Event()
    monkeypatch.setattr(kept, "time", SimpleNamespace(monotonic=lambda: clock.s))
    monkeypatch.setattr(kept, "_RENEW_S", 0.02)
    monkeypatch.setattr(kept, "_LONGEST_POLL_S", 0.01)
    monkeypatch.setattr(Series, "entries", look)
    monkeypatch.setattr(KeptStates, "store", store_late)
    host = Snapshots(settings)
    assert asyncio.run(story()) == (None if dies else b"state")
    assert clock.s < 10 if dies else clock.s == 30


def test_states_do_not_pile_up_on_the_disk(tmp_path, monkeypatch):
    async def burst():
        snapshots = Snapshots(settings)
        for step in range(5):
            (file := tmp_path / f"state-{step}").write_bytes(bytes(1000))
            snapshots.keep(NAME._replace(step=step), file, {"m"})
        await snapshots.idle()

    monkeypatch.setattr("convoy.host.snapshots.store._MOST_KEEPING_BYTES", 2500)
    monkeypatch.setattr(KeptStates, "announce", lambda *_: asyncio.sleep(1))
    settings = host_config(tmp_path)
    asyncio.run(burst())
    assert kept_states(settings)[0].states == 2


def test_old_states_go_and_those_that_nobody_asked_for_make_room_first(tmp_path):
    settings = host_config(tmp_path)
    ages_days = {NAME._replace(step=step): step for step in (1, 2, 3, 8)}
    ages_days |= {
        NAME._replace(step=9, is_asked_for=False): 0.5,
        NAME._replace(step=10, is_asked_for=False): 2,
    }
    ages_days |= {NAME._replace(step=11, customer="rival"): 4}
    for name, days in ages_days.items():
        before = set(Path(settings.vault).rglob("*"))
        asyncio.run(keep(settings, name, random.Random(name.step).randbytes(100_000)))
        for file in set(Path(settings.vault).rglob("*")) - before:
            os.utime(file, (time.time() - days * 86_400,) * 2)

    def left(**limits):
        sweep(replace(settings, **limits))
        return [name.step for name in ages_days if asyncio.run(fetch(settings, name))]

    assert left() == [1, 2, 3, 9, 11]
    assert left(kept_bytes=250_000) == [1, 2, 11]
    assert left(kept_days=1.5) == [1]
    assert left(kept_days=0.0) == []
