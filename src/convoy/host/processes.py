"""The agent's end of its worker processes: starts, feeds, watches and ends them."""

import asyncio
import os
import shutil
import signal
import socket
import subprocess
import sys
from collections import deque
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from itertools import count
from pathlib import Path

import msgspec

from convoy.fmi import progress
from convoy.host.pipe import OUTPUT, FromWorker, Reader, ToWorker, frame
from convoy.host.shell import WorkerEvents

_DECODER = msgspec.msgpack.Decoder(FromWorker)
_GOODBYE_S = 5.0  # a model may take this long to terminate
_OUTPUT_BYTES = 16 << 20  # a worker's output is emptied when it grows past this
_TAIL_BYTES = 8000
_MOST_DYING = 64  # a killed worker keeps its memory for as long as it waits for the disk
_DYING_POLL_S = 0.1


class Process(asyncio.Protocol):
    def __init__(self, nursery: "Nursery", number: int, folder: Path, events: WorkerEvents) -> None:
        self._nursery = nursery
        self._number = number
        self.folder = folder
        self._events: WorkerEvents | None = events
        self._reader: Reader[FromWorker] = Reader(_DECODER)
        self._early: list[bytes] = []
        self._transport: asyncio.Transport | None = None
        self._has_folder = False  # known once it has spoken or ended
        self.progress_fd = progress.create()

    @property
    def wanted(self) -> bool:
        return self._events is not None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = transport  # type: ignore[assignment]
        if self._events and self._transport:
            self._transport.writelines(self._early)
        else:
            transport.close()
        self._early = []

    def data_received(self, data: bytes) -> None:
        self._has_folder = True
        if (messages := self._reader.feed(data)) and self._events:
            self._events.answered(messages)

    def send(self, message: ToWorker) -> None:
        if self._transport is None:
            self._early.append(frame(message))
        elif not self._transport.is_closing():
            self._transport.write(frame(message))

    def progress(self) -> progress.Progress:
        return progress.read(self.progress_fd)

    def runnable_cpu_s(self) -> float | None:
        return progress.runnable_cpu_s(self.progress_fd)

    def is_held_up(self) -> bool:
        return progress.is_held_up(self.progress_fd)

    def output(self) -> Callable[[], str]:
        # It may be waiting for the disk to make its folder, and so would a look into that.
        return self._read_output if self._has_folder or self.progress().calls else lambda: ""

    def _read_output(self) -> str:
        with suppress(OSError), (self.folder / OUTPUT).open("rb") as file:
            file.seek(max(file.seek(0, os.SEEK_END) - _TAIL_BYTES, 0))
            return file.read().decode(errors="replace")
        return ""

    def trim_output(self) -> None:
        with suppress(OSError):
            if (self.folder / OUTPUT).stat().st_size > _OUTPUT_BYTES:
                os.truncate(self.folder / OUTPUT, 0)

    def stop(self) -> None:
        self._events = None
        if self._transport:
            self._transport.abort()
        asyncio.get_running_loop().call_later(_GOODBYE_S, self._nursery.kill, self._number)

    def ended(self, exit_code: int | None) -> None:
        self._has_folder |= exit_code is not None
        if self._events:
            self._events.ended(exit_code)
        self._events = None
        if self._transport:
            self._transport.abort()
        os.close(self.progress_fd)


class Nursery:
    def __init__(self, folder: Path, cleared: Callable[[], Awaitable[bool]]) -> None:
        """`cleared` is asked in a later turn. A worker is forked, and its folder removed, only after that."""
        self._cleared = cleared
        shutil.rmtree(folder, ignore_errors=True)  # what an earlier life left
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._folder = folder
        self._loop = asyncio.get_running_loop()
        self._numbers = count(1)
        self.processes: dict[int, Process] = {}
        self._dying: set[int] = set()
        self._orders: deque[tuple[bytes, socket.socket | None, int]] = deque()
        self._tasks: set[asyncio.Task[None]] = set()
        self._open()

    def _open(self) -> None:
        self._socket, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            self._process = subprocess.Popen(
                [sys.executable, "-m", "convoy.host.nursery"], stdin=theirs.fileno()
            )
        self._socket.setblocking(False)
        self._loop.add_reader(self._socket, self._read)

    def start(self, events: WorkerEvents) -> Process:
        number = next(self._numbers)
        process = self.processes[number] = Process(self, number, self._folder / str(number), events)
        self._spawn(self._fork(number, process))
        return process

    def _spawn(self, work: Coroutine[None, None, None]) -> None:
        task = self._loop.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _fork(self, number: int, process: Process) -> None:
        cleared = await self._cleared()
        while cleared and process.wanted and len(self._dying) >= _MOST_DYING:
            await asyncio.sleep(_DYING_POLL_S)
        if cleared and process.wanted:
            ours, theirs = socket.socketpair()
            self._order((number, str(process.folder)), theirs, process.progress_fd)
            await self._loop.connect_accepted_socket(lambda: process, ours)
        else:
            self._end(number, None)

    def _end(self, number: int, exit_code: int | None) -> None:
        self._dying.discard(number)
        if process := self.processes.pop(number, None):
            process.ended(exit_code)
            self._spawn(self._remove(process.folder))

    async def _remove(self, folder: Path) -> None:
        await self._cleared()  # the audit log may want its output
        await asyncio.to_thread(shutil.rmtree, folder, True)

    def kill(self, number: int) -> None:
        if number in self.processes:
            self._dying.add(number)
            self._order((number, None))

    def _order(
        self, order: tuple[int, str | None], theirs: socket.socket | None = None, fd: int = -1
    ) -> None:
        self._orders.append((msgspec.msgpack.encode(order), theirs, fd))
        if len(self._orders) == 1:
            self._loop.add_writer(self._socket, self._write)

    def _write(self) -> None:
        with suppress(BlockingIOError, ConnectionError):
            while self._orders:
                data, theirs, fd = self._orders[0]
                if theirs:
                    socket.send_fds(self._socket, [data], [theirs.fileno(), fd])
                    theirs.close()
                else:
                    self._socket.send(data)
                self._orders.popleft()
            self._loop.remove_writer(self._socket)

    def _read(self) -> None:
        try:
            data = self._socket.recv(64)
        except BlockingIOError:
            return
        except ConnectionError:
            data = b""
        if data:
            number, exit_code = msgspec.msgpack.decode(data, type=tuple[int, int | None])
            self._end(number, exit_code)
            return
        self.close()
        self._open()
        for number in list(self.processes):
            self._end(number, None)

    def close(self) -> None:
        self._loop.remove_reader(self._socket)
        self._loop.remove_writer(self._socket)
        self._socket.close()
        for _, theirs, _ in self._orders:
            if theirs:
                theirs.close()
        self._orders.clear()
        self._process.send_signal(signal.SIGKILL)
        self._process.wait()
