"""The process that forks an agent's workers."""

import asyncio
import errno
import os
import signal
import socket
from pathlib import Path

import psutil
import pytest

from convoy.fmi.run import progress
from convoy.host.base.io_interface import DISK_FULL
from convoy.host.workers import supervisor
from convoy.host.workers.supervisor import Supervisor

SECOND_FORK_FAILS = """
import errno, itertools, os

def fork(real=os.fork, calls=itertools.count(1)):
    if next(calls) == 2:
        raise OSError(errno.EAGAIN, os.strerror(errno.EAGAIN))
    return real()

os.fork = fork
"""
NO_ROOM = """
import errno, os

def mkdir(*arguments):
    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

os.mkdir = mkdir
"""


class Events:
    has_images = False

    def __init__(self):
        self.exit_code = asyncio.get_running_loop().create_future()
        self.ended = self.exit_code.set_result


def test_a_fork_that_fails_costs_only_its_own_worker(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(SECOND_FORK_FAILS)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)

    async def exit_codes():
        pool, workers = (
            Supervisor(tmp_path / "work", lambda: asyncio.sleep(0, True)),
            [Events(), Events(), Events()],
        )
        try:
            for events in workers:
                pool.start(events)
            await workers[1].exit_code
            pool.kill(1)
            pool.kill(3)
            return [await events.exit_code for events in workers]
        finally:
            pool.close()

    assert asyncio.run(exit_codes()) == [-9, None, -9]


def test_a_worker_that_finds_the_disk_full_says_so(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(NO_ROOM)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)

    async def exit_code():
        pool, events = Supervisor(tmp_path / "work", lambda: asyncio.sleep(0, True)), Events()
        try:
            pool.start(events)
            return await events.exit_code
        finally:
            pool.close()

    assert asyncio.run(exit_code()) == DISK_FULL


def test_a_worker_that_is_not_cleared_counts_as_one_that_could_not_start(tmp_path):
    async def exit_code():
        pool, events = Supervisor(tmp_path / "work", lambda: asyncio.sleep(0, False)), Events()
        try:
            pool.start(events)
            return await events.exit_code
        finally:
            pool.close()

    assert asyncio.run(exit_code()) is None


def test_no_worker_is_forked_while_too_many_killed_ones_have_not_ended(tmp_path, monkeypatch):
    monkeypatch.setattr(supervisor, "_MOST_DYING", 1)

    async def main():
        pool, first = Supervisor(tmp_path, lambda: asyncio.sleep(0, True)), Events()
        parent = psutil.Process(pool._process.pid)
        try:
            folder = pool.start(first).folder
            while not folder.exists():
                await asyncio.sleep(0.01)
            parent.suspend()  # so the killed worker stays
            pool.kill(1)
            unwanted, wanted = pool.start(Events()), pool.start(Events())
            await asyncio.sleep(0.2)
            assert wanted._transport is None
            unwanted.stop()
            parent.resume()
            assert await first.exit_code == -signal.SIGKILL
            while not wanted.folder.exists():
                await asyncio.sleep(0.01)
            assert list(pool.processes.values()) == [wanted]
            assert len(parent.children()) == 1
        finally:
            pool.close()

    asyncio.run(main())


@pytest.mark.parametrize("lacking", [(progress, "create"), (socket, "socketpair")], ids=["memory", "socket"])
@pytest.mark.parametrize("lasts", [False, True])
def test_a_worker_outwaits_a_lack_of_files_or_is_reported_lost(tmp_path, monkeypatch, lacking, lasts):
    monkeypatch.setattr(supervisor, "_SHORTAGE_S", 0 if lasts else 600)

    async def main():
        pool, events, refused = (
            Supervisor(tmp_path, lambda: asyncio.sleep(0, True)),
            Events(),
            asyncio.Event(),
        )

        def refuse():
            refused.set()
            raise OSError(errno.EMFILE, "Too many open files")

        try:
            with monkeypatch.context() as patch:
                patch.setattr(*lacking, refuse)
                worker = pool.start(events)
                await refused.wait()
                assert worker.progress().calls == 0 and not worker.is_held_up()
            while not (worker.folder.exists() or events.exit_code.done()):
                await asyncio.sleep(0.01)
            pool.kill(1)
            return await events.exit_code
        finally:
            pool.close()

    assert asyncio.run(main()) == (None if lasts else -signal.SIGKILL)


@pytest.mark.parametrize(
    ("before", "after", "may"),
    [(b"oom_kill 3", b"oom_kill 3", False), (b"oom_kill 3", b"oom_kill 4", True), (b"", b"", True)],
)
def test_a_worker_may_have_lacked_memory_unless_the_kernel_counts_no_such_kill(
    tmp_path, monkeypatch, before, after, may
):
    lines = iter([before, after])
    monkeypatch.setattr(supervisor, "_memory_kills_in", supervisor._memory_kills_in.__wrapped__)
    with monkeypatch.context() as patch:
        patch.setattr(Path, "read_bytes", lambda _: b"drop_slab 0\n%s\npgmigrate_fail 7\n" % next(lines))
        assert supervisor.Process(None, 1, tmp_path, Events).may_have_lacked_memory() == may
