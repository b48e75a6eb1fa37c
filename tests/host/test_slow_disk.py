"""The agent's loop sends the heartbeats, so it must never wait for the disk."""

import asyncio
import io
import os
import threading
from pathlib import Path

import pytest
from support.supplier import host_config
from vault.test_snapshots import await_discards

from convoy.host.agent import TICK_S
from convoy.host.base.worker_messages import OUTPUT
from convoy.host.owner import access_log
from convoy.host.service import Service
from convoy.vault.series import create_empty
from convoy.wire.trust.authority import Authority
from convoy.wire.trust.identity import Identity


class Events:
    has_images = False

    def __init__(self, service):
        self._service = service

    def ended(self, exit_code):
        self._service.record("failed", log=self.worker.output())


def note_calls_of_this_thread(monkeypatch, folder):
    calls, thread = [], threading.get_ident()

    def watch(module, name):
        real = getattr(module, name)

        def watched(path, *arguments, **options):
            if threading.get_ident() == thread and str(path).startswith(str(folder)):
                calls.append((name, path))
            return real(path, *arguments, **options)

        monkeypatch.setattr(module, name, watched)

    for module, name in (os, "unlink"), (os, "stat"), (os, "open"), (os, "mkdir"), (io, "open"):
        watch(module, name)
    return calls


async def outcome(transfer, *arguments):
    done = asyncio.get_running_loop().create_future()
    transfer(*arguments, None, lambda size_bytes, *_: done.set_result(size_bytes))
    return await done


@pytest.mark.parametrize("size_bytes", [100, 1_000_000])
def test_the_loop_touches_no_file_for_heartbeats_workers_or_snapshots(tmp_path, monkeypatch, size_bytes):
    config, state = host_config(tmp_path), os.urandom(size_bytes)
    identity = Identity("host", config.supplier, config.name)
    Authority.create(tmp_path / "authority").issue(identity, config.credentials)

    async def main():
        service = Service(config)
        stored, fetched, missing = (service.new_file() for _ in range(3))
        stored.write_bytes(state)
        await service._library.refresh()  # at the start, before any heartbeat is due
        calls = note_calls_of_this_thread(monkeypatch, tmp_path)
        running = asyncio.create_task(service.run())
        events = Events(service)
        events.worker = service.start_worker(events)
        assert events.worker.output()() == ""
        while not await asyncio.to_thread((events.worker.folder / OUTPUT).exists):
            await asyncio.sleep(0.01)
        await asyncio.to_thread((events.worker.folder / OUTPUT).write_text, "last words")
        service._supervisor.kill(1)
        while await asyncio.to_thread(events.worker.folder.exists):
            await asyncio.sleep(0.01)
        assert await outcome(service.store, "run", 0, 5, stored)
        assert await outcome(service.fetch, "run", 0, 5, fetched)
        assert await outcome(service.fetch, "run", 1, 5, missing) is None
        assert await asyncio.to_thread(fetched.read_bytes) == state
        service.discard(fetched)
        await asyncio.sleep(1.5 * TICK_S)
        assert not running.done()
        return list(calls)

    assert asyncio.run(main()) == []
    assert [entry["log"] for entry in access_log.entries(config) if "log" in entry] == ["last words"]
    await_discards(tmp_path)  # the service gives up its last file as it ends, and waits for no disk
    assert not list(config.data.glob("transit/snapshot-*"))


def test_a_file_that_the_disk_makes_after_its_fetch_was_cancelled_is_deleted(tmp_path, monkeypatch):
    disk_answers, deleted, write, unlink = threading.Event(), threading.Event(), Path.write_bytes, Path.unlink
    monkeypatch.setattr(Path, "write_bytes", lambda *arguments: (disk_answers.wait(), write(*arguments)))
    monkeypatch.setattr(Path, "unlink", lambda file, _: (unlink(file), deleted.set()))

    async def main():
        creating = asyncio.create_task(create_empty(tmp_path / "snapshot"))
        await asyncio.sleep(0)
        creating.cancel()
        await asyncio.wait([creating])
        disk_answers.set()
        assert await asyncio.to_thread(deleted.wait, 30)

    asyncio.run(main())
    assert not list(tmp_path.iterdir())
