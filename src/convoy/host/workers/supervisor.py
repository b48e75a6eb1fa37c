"""The agent's end of its worker processes: starts, feeds, watches and ends them."""

import asyncio
import errno
import logging
import os
import signal
import socket
import subprocess
import sys
import time
from collections import deque
from collections.abc import Awaitable, Callable
from contextlib import ExitStack, suppress
from functools import lru_cache, partial
from itertools import count
from pathlib import Path

import msgspec

from convoy.fmi.run import progress
from convoy.fmi.sandbox import child_programs, environment, full_disks, trouble
from convoy.host._native import Mailbox
from convoy.host.base.io_interface import DISK_FULL, Passed, WorkerEvents
from convoy.host.base.worker_messages import OUTPUT, Create, FromWorker, Reader, ToWorker, frame
from convoy.host.workers.mailroom import Mailroom
from convoy.host.workers.orders import Ending, Order
from convoy.host.workers.post import Post
from convoy.scenario.model.plan import GroupSpec
from convoy.vault.access import discard, remove
from convoy.wire.link.background import Background

logger = logging.getLogger(__name__)
_DECODER = msgspec.msgpack.Decoder(FromWorker)
_GOODBYE_S = 5.0  # a model may take this long to terminate
_OUTPUT_BYTES = 16 << 20  # a worker's output is emptied when it grows past this
_TAIL_BYTES = 8000
_READ_BYTES = 256 << 10
_MOST_DYING = 64  # a killed worker keeps its memory for as long as it waits for the disk
_DYING_POLL_S = 0.1
_LEFT_S = 2.0  # for so long, another copy may take over the files of an ended one
_SHORTAGE_POLL_S = 0.2
_SHORTAGE_S = 3.0  # a worker waits this long for files to open; then another host may try


@lru_cache(1)
def _memory_kills_in(second: int) -> int | None:
    """It is dear to read. An earlier count can only make a worker seem to have lacked memory."""
    return trouble.memory_kills()


class Process(asyncio.Protocol):
    """One worker, and the pipe to it."""

    def __init__(self, supervisor: "Supervisor", number: int, folder: Path, events: WorkerEvents) -> None:
        self._supervisor = supervisor
        self._number = number
        self.folder = folder
        self._events: WorkerEvents | None = events
        self._reader: Reader[FromWorker] = Reader(_DECODER)
        self._early: list[bytes] = []
        self._post, self._copy = Post(self._write), ""
        self._transport: asyncio.Transport | None = None
        self._has_folder = False  # known once it has spoken or ended
        self._has_ended = False
        self._shared_paths: list[str] = []
        self._units = 0
        self._cpu_shares: list[float] = []
        self._memory_kills = _memory_kills_in(int(time.monotonic()))
        self._gone: Callable[[], None] = lambda: None
        self.order = Order(number, str(folder), is_contained=events.has_images)
        self.progress_fd: int | None = None  # until the agent has one to spare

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
        if self._events and (messages := self._post.hear(self._reader.feed(data))):
            self._events.answered(messages)

    def take_rows(self) -> None:
        """Its runner has rung."""
        if self._events and self._post.mailbox and (rows := self._post.mailbox.take()):
            self._events.answered([*rows])

    def send(self, message: ToWorker) -> None:
        if type(message) is Create:
            self._units = len(message.models)
            self._shared_paths = [path for model in message.models for path in model.access.shared_paths]
            if self.order.is_contained:
                self._copy = message.start.copy
                self._post.allow_mailbox(message.spec, partial(self._new_mailbox, message.spec))
        self._post.send(message)

    def _new_mailbox(self, spec: GroupSpec) -> Mailbox:
        fd = -1 if self.progress_fd is None else self.progress_fd
        return self._supervisor.mailroom.add(self._copy, self._number, spec, fd)

    def let_pass(self, broker: str | None) -> None:
        if mailbox := self._post.mailbox:
            mailbox.outbox = self._supervisor.mailroom.outboxes.get(broker or "")

    def passed(self) -> Passed | None:
        tally = self._post.mailbox and self._post.mailbox.tally()
        return Passed(*tally) if tally else None

    def owes_rows(self) -> bool:
        return self._post.owes_rows

    def _write(self, message: ToWorker) -> None:
        if self._transport is None:
            self._early.append(frame(message))
        elif not self._transport.is_closing():
            self._transport.write(frame(message))

    def listen(self, listening: bool) -> None:
        if self._transport and not self._transport.is_closing():
            (self._transport.resume_reading if listening else self._transport.pause_reading)()

    def _read_last_answers(self) -> None:
        """Those that waited for a full link came before its end, and must be told first."""
        if self._transport and not (self._transport.is_closing() or self._transport.is_reading()):
            pipe = self._transport.get_extra_info("socket").fileno()
            with suppress(OSError):
                while self._events and (data := os.read(pipe, _READ_BYTES)):
                    self.data_received(data)

    def progress(self) -> progress.Progress:
        return progress.Progress(-1, 0, 0) if self.progress_fd is None else progress.read(self.progress_fd)

    def memory_bytes(self, own_bytes: dict[int, int]) -> int:
        return sum(max(progress.private_bytes(pid) - own, 0) for pid, own in own_bytes.items())

    def cpu_shares(self) -> list[float]:
        if self.progress_fd is not None and self._units > 1:
            self._cpu_shares = progress.cpu_shares(self.progress_fd, self._units)
        return self._cpu_shares

    def runnable_cpu_s(self) -> float | None:
        return None if self.progress_fd is None else progress.runnable_cpu_s(self.progress_fd)

    def is_held_up(self) -> bool:
        return self.progress_fd is not None and progress.is_held_up(self.progress_fd)

    def is_stopped(self) -> bool:
        return self.progress_fd is not None and progress.is_stopped(self.progress_fd)

    def may_have_lacked_memory(self) -> bool:
        return self._memory_kills is None or self._memory_kills != trouble.memory_kills()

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
            if os.stat(path := f"{self.folder}/{OUTPUT}").st_size > _OUTPUT_BYTES:
                os.truncate(path, 0)

    def stop(self, gone: Callable[[], None] = lambda: None) -> None:
        self._events = None
        self._post.close()
        self._supervisor.mailroom.remove(self._copy, self._number)
        if self._has_ended:
            gone()
            return
        self._gone = gone
        if self._transport:
            self._transport.abort()
        asyncio.get_running_loop().call_later(_GOODBYE_S, self._supervisor.kill, self._number)

    def _met_full_disk(self, exit_code: int | None) -> bool:
        if exit_code == -signal.SIGBUS:  # as when a mapped file finds no room for a page
            with suppress(OSError):
                if full_disks.is_any_full(self.folder, self._shared_paths):
                    return True
        is_noted = self.progress_fd is not None and progress.met_full_disk(self.progress_fd)
        return is_noted or trouble.error_of(exit_code) in (errno.ENOSPC, errno.EDQUOT)

    def ended(self, exit_code: int | None) -> None:
        self._has_folder |= exit_code is not None
        self._has_ended = True
        self._gone()
        self._read_last_answers()
        self.take_rows()
        if self._met_full_disk(exit_code):
            exit_code = DISK_FULL
        if self._events:
            self._events.ended(exit_code)
        self._events = None
        if self._transport:
            self._transport.abort()
        if self.progress_fd is not None:
            os.close(self.progress_fd)
        self.progress_fd = None


class Supervisor:
    """The process that forks the workers."""

    def __init__(self, folder: Path, cleared: Callable[[], Awaitable[bool]]) -> None:
        """A worker is forked, and its folder removed, only after `cleared`, which is asked later."""
        self._cleared = cleared
        folder.parent.mkdir(parents=True, exist_ok=True)
        self._family = child_programs.family_of(folder)
        child_programs.end(self._family, folders=folder.glob("*"))  # what an earlier life left
        remove(folder)
        folder.mkdir(mode=0o700, exist_ok=True)
        self._folder = folder
        self._loop = asyncio.get_running_loop()
        self._numbers = count(1)
        self.processes: dict[int, Process] = {}
        self.mailroom = Mailroom(self._take_rows)
        self._dying: set[int] = set()
        self._orders: deque[tuple[bytes, socket.socket | None, tuple[int, ...]]] = deque()
        self._tasks = Background()
        self._is_open = False
        self._open()

    def _take_rows(self, number: int) -> None:
        if process := self.processes.get(number):
            process.take_rows()

    def _open(self) -> None:
        ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            try:
                command = [sys.executable, "-P", "-m", "convoy.host.workers.fork_server", str(self._family)]
                self._process = subprocess.Popen(command, stdin=theirs.fileno(), env=environment.for_models())
            except OSError:
                ours.close()
                raise
        self._socket, self._is_open = ours, True
        self._socket.setblocking(False)
        self._loop.add_reader(self._socket, self._read)

    def start(self, events: WorkerEvents) -> Process:
        number = next(self._numbers)
        process = self.processes[number] = Process(self, number, self._folder / str(number), events)
        self._tasks.start(self._fork(number, process))
        return process

    async def _fork(self, number: int, process: Process) -> None:
        cleared = await self._cleared()
        while cleared and process.wanted and len(self._dying) >= _MOST_DYING:
            await asyncio.sleep(_DYING_POLL_S)
        deadline_s = self._loop.time() + _SHORTAGE_S
        while cleared and process.wanted:
            try:
                if await self._connect(process):
                    return
            except OSError as error:
                if self._loop.time() >= deadline_s:
                    logger.error("cannot start a worker: %s", error)
                    break
                await asyncio.sleep(_SHORTAGE_POLL_S)
        self._end(number, None)

    async def _connect(self, process: Process) -> bool:
        """Opens all that a worker needs, and orders it unless it is no longer wanted by then."""
        if not self._is_open:
            self._open()
        if process.progress_fd is None:
            process.progress_fd = progress.create()
        with ExitStack() as unused:
            ours, theirs = map(unused.enter_context, socket.socketpair())
            await self._loop.connect_accepted_socket(lambda: process, ours)
            unused.pop_all()
        if not process.wanted:
            theirs.close()
            return False
        bell = [self.mailroom.bell_fd] * process.order.is_contained
        self._order(process.order, theirs, process.progress_fd, *bell)
        return True

    def _end(self, number: int, exit_code: int | None) -> None:
        self._dying.discard(number)
        if process := self.processes.pop(number, None):
            process.ended(exit_code)
            self._tasks.start(self._remove(process.folder, process.order.is_contained and exit_code == 0))

    async def _remove(self, folder: Path, may_serve_again: bool) -> None:
        await self._cleared()  # the audit log may want its output
        if may_serve_again:
            self._loop.call_later(_LEFT_S, discard, folder)
        else:
            discard(folder)

    def kill(self, number: int) -> None:
        if number in self.processes and self._is_open:
            self._dying.add(number)
            self._order(Order(number))

    def _order(self, order: Order, theirs: socket.socket | None = None, *fds: int) -> None:
        self._orders.append((msgspec.msgpack.encode(order), theirs, fds))
        if len(self._orders) == 1:
            self._loop.add_writer(self._socket, self._write)

    def _write(self) -> None:
        with suppress(OSError):  # too many files may be on their way, or the fork server has died
            while self._orders:
                data, theirs, fds = self._orders[0]
                if theirs:
                    socket.send_fds(self._socket, [data], [theirs.fileno(), *fds])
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
            ending = msgspec.msgpack.decode(data, type=Ending)
            self._end(ending.number, ending.exit_code)
            return
        self.close()  # the next worker that is wanted opens another
        for number in list(self.processes):
            self._end(number, None)

    def close(self) -> None:
        if not self._is_open:
            return
        self._is_open = False
        self._loop.remove_reader(self._socket)
        self._loop.remove_writer(self._socket)
        self._socket.close()
        for _, theirs, _ in self._orders:
            if theirs:
                theirs.close()
        self._orders.clear()
        self._process.send_signal(signal.SIGKILL)
        self._process.wait()
        begun = [each.folder for each in self.processes.values() if each.progress().calls]
        child_programs.end(self._family, folders=begun)
