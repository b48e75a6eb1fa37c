"""A pinned build outlasts its file, the host's disk, silent brokers, wrong clocks and passing faults."""

import asyncio
import os
import shutil
import time
from pathlib import Path

import pytest
from support.lab import U, Y
from support.library import hurry, offered, opened, pin, put, refresh_until, settle, sha256
from support.supplier import host_config
from support.waiting import find, until

from convoy.fmi.run import leave
from convoy.host.models import library as library_module
from convoy.host.models import preparer_pool, vault_builds
from convoy.host.models.pins import Pinned
from convoy.host.models.unpacked import Answer
from convoy.host.models.vault_builds import VaultBuilds
from convoy.host.owner.config import Policy
from convoy.objects.store import DirectoryStore
from convoy.wire.messages.hosting import Pin, Pins


@pytest.fixture(autouse=True)
def quick(monkeypatch):
    hurry(monkeypatch)


def stored(tmp_path, key):
    return list(tmp_path.glob(f"vault/voltcell/models/*-{key[1]}/*.whole"))


async def deposited(tmp_path, config):
    """Leaves the old build only in the vault."""
    old = put(config, "old")
    library = await opened(config)
    await refresh_until(library, lambda: stored(tmp_path, old))
    library.close()
    shutil.rmtree(config.data)
    put(config, "new")
    return old


def test_it_takes_every_brokers_word_that_a_build_is_not_pinned():
    pinned, one = Pinned(), Pin("lag", "0" * 64)
    assert not pinned.is_complete
    pinned.expect(["a", "b"])
    pinned.hear("a", Pins([], complete=True))
    assert not pinned.is_complete
    pinned.hear("b", Pins([one], complete=True))
    assert pinned.is_complete and pinned.builds == {("lag", one.sha256)}
    pinned.lose("b")
    assert not pinned.is_complete and pinned.builds
    pinned.hear("b", Pins([], complete=False))
    assert not pinned.is_complete and pinned.builds
    pinned.expect(["a"])
    assert pinned.is_complete and not pinned.builds


def test_a_replaced_build_stays_while_it_is_pinned_or_a_broker_is_silent(tmp_path, monkeypatch):
    monkeypatch.setattr(library_module, "_PARTING_REFRESHES", 5)
    config = host_config(tmp_path, keep_replaced_s=0, models_in_vault=False)
    old = put(config, "old")
    file = config.data / "models" / old[1] / "model.fmu"

    async def main():
        library = await opened(config)
        put(config, "new")
        for tell in lambda: None, lambda: pin(library, old):
            tell()
            await settle(library, times=10)
            assert (*old, False) in offered(library)
        pin(library)
        await settle(library)
        assert (*old, False) not in offered(library)
        library.pinned.lose("broker-1")
        await settle(library, times=10)
        pin(library, old)  # by a run that was accepted as the build was withdrawn
        await settle(library)
        assert (*old, False) in offered(library)
        pin(library)
        await refresh_until(library, lambda: not file.exists())

    asyncio.run(main())


def test_an_open_build_reaches_the_vault_before_any_run_pins_it_and_a_closed_one_never(tmp_path):
    config = host_config(tmp_path, policy={"a-secret": Policy(customers=())})
    secret, old = put(config, "new", "a-secret"), put(config, "old")

    async def main():
        library = await opened(config)
        await refresh_until(library, lambda: stored(tmp_path, old))
        await library._vault_sync._tasks.idle()

    asyncio.run(main())
    assert not stored(tmp_path, secret)


def test_a_build_from_the_vault_may_reach_what_its_run_began_with(tmp_path):  # bug 4027
    config = host_config(tmp_path, policy={"lag": Policy(shared_paths=(str(tmp_path),))})

    async def main():
        old = await deposited(tmp_path, config)
        library = await opened(config)
        pin(library, old)
        await refresh_until(library, lambda: (*old, False) in offered(library))
        return [leave.grants("run", [library.model(*build[:2])]) for build in offered(library)]

    current, fetched = asyncio.run(main())
    assert current and fetched == current


@pytest.mark.parametrize("source", ["vault", "store"])
def test_a_preparer_that_is_killed_costs_only_a_retry(tmp_path, monkeypatch, source):
    config, prepare, killed = (
        host_config(tmp_path, models_in_vault=source == "vault"),
        preparer_pool.PreparerPool.prepare,
        [],
    )

    async def killed_twice(self, order):
        if order.sha256 and len(killed) < 2:
            killed.append(order)
            return Answer(problem="preparing it crashed or hung")
        return await prepare(self, order)

    async def main():
        if source == "vault":
            old = await deposited(tmp_path, config)
        else:
            old = put(config, "old")
            (await opened(config)).close()
            put(config, "new")
            next(config.data.glob("models/*/prepared-*")).unlink()  # as after an upgrade
        monkeypatch.setattr(preparer_pool.PreparerPool, "prepare", killed_twice)
        library = await opened(config)
        pin(library, old)
        await refresh_until(library, lambda: (*old, False) in offered(library))
        assert len(killed) == 2

    asyncio.run(main())


def test_an_index_that_cannot_be_read_just_now_loses_no_build(tmp_path, monkeypatch):
    config, read = host_config(tmp_path, models_in_vault=False), Path.read_bytes
    old = put(config, "old")

    def failing(path):
        if path.name == "index":
            raise OSError(5, "Input/output error")
        return read(path)

    async def main():
        (await opened(config)).close()
        put(config, "new")
        with monkeypatch.context() as patch:
            patch.setattr(Path, "read_bytes", failing)
            library = await opened(config)
        await refresh_until(library, lambda: (*old, False) in offered(library))

    asyncio.run(main())


def test_a_damaged_file_in_the_store_is_not_taken_for_another_build(tmp_path):
    config = host_config(tmp_path)

    async def main():
        old = put(config, "old")
        library = await opened(config)
        await refresh_until(library, lambda: stored(tmp_path, old))
        library.close()
        new = put(config, "new")
        with (config.data / "models" / old[1] / "model.fmu").open("ab") as file:
            file.write(b"still an archive")
        library = await opened(config)
        assert offered(library) == [(*new, True)]
        pin(library, old)
        await refresh_until(library, lambda: offered(library) == [(*new, True), (*old, False)])

    asyncio.run(main())


@pytest.mark.parametrize("size_bytes", [100, 2_000_000])
def test_one_bad_read_deletes_nothing_and_a_holder_replaces_a_damaged_copy(tmp_path, monkeypatch, size_bytes):
    monkeypatch.setattr(vault_builds, "_CLAIM_S", 0)
    file, scratch, get = tmp_path / "model.fmu", tmp_path / "scratch", DirectoryStore.get
    file.write_bytes(os.urandom(size_bytes))
    key = "lag", sha256(file.read_bytes())

    def garbled(store, name):
        return get(store, name) + b"?" * (not name.endswith(".parts"))

    async def main():
        vault = VaultBuilds(host_config(tmp_path))
        assert await vault.keep(*key, file)
        with monkeypatch.context() as patch:
            patch.setattr(DirectoryStore, "get", garbled)
            assert not await vault.fetch(*key, scratch)
        assert await vault.fetch(*key, scratch)
        max(tmp_path.glob("vault/*/models*/*/*"), key=lambda path: path.stat().st_size).write_bytes(b"rot")
        assert not await vault.fetch(*key, scratch)
        assert await vault.keep(*key, file, scratch)
        assert await vault.fetch(*key, scratch)

    asyncio.run(main())


def test_the_vault_loses_a_build_only_once_it_is_old_unpinned_and_left_alone(tmp_path):
    config = host_config(tmp_path)

    def age():
        for path in find(tmp_path / "vault"):
            os.utime(path, (time.time() - 60 * 3600,) * 2)

    async def main():
        old, vault = await deposited(tmp_path, config), VaultBuilds(config)

        async def survives(*answers):
            for needed in answers:
                await vault.expire(lambda needed=needed: needed)
            return bool(stored(tmp_path, old))

        assert await survives([], [], []), "it is too young"
        age()
        assert await survives(None, None, [old], [old], [], None, [])
        await vault.mark(*old, ())  # by a host that needs it
        age()  # the vault's clock has jumped
        assert await survives([])
        assert not await survives([])
        assert not list(tmp_path.glob("vault/*/models*/*"))

    asyncio.run(main())


def test_a_waiting_run_finishes_after_a_long_outage_with_a_new_file_and_an_empty_disk(lab):

    lab.fmu("cell", [U, Y], step="R[2] += 1;")
    lab.up(brokers=3)
    until(lambda: list(lab.dir.glob("vaults/s/s/models/*/*.whole")))
    lab.fleet("kill", "s")
    run = lab.submit(lab.scenario("run", {"x": "cell"}))
    lab.fmu("cell", [U, Y], step="R[2] += 2;")
    shutil.rmtree(lab.dir / "nodes/s-1/data")
    for path in find(lab.dir / "vaults/s"):
        os.utime(path, (time.time() - 60 * 3600,) * 2)
    lab.fleet("start", "s")
    assert lab.columns(run)["x.y"][-1] == 10


def test_a_replaced_build_whose_files_are_gone_is_awaited_only_for_runs_that_pin_it(tmp_path):  # bug 468
    config = host_config(tmp_path, models_in_vault=False)
    old = put(config, "old")

    async def main():
        library = await opened(config)
        put(config, "new")
        await settle(library)
        library.close()
        shutil.rmtree(config.data / "models" / old[1])
        library = await opened(config)
        assert library.coming == []
        pin(library, old)
        await settle(library)
        assert library.coming == [old]
        library.close()

    asyncio.run(main())
