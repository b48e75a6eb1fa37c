"""The broker's end of the line to a child that runs its errands, and lives only while there are some."""

import asyncio
import contextlib
import itertools
import os
import socket
import subprocess
import sys
from collections.abc import Awaitable, Callable, Sequence
from typing import Generic, NamedTuple, TypeVar

import msgspec

from convoy.wire.jobs.child import LENGTH, Answer, Ask, Errand, Told, frame, raw
from convoy.wire.link.background import Background
from convoy.wire.messages.admin import AnyRequest
from convoy.wire.messages.requests import Failure, Reply
from convoy.wire.trust.identity import Identity

T = TypeVar("T")

AskBroker = Callable[[Identity, AnyRequest], Awaitable[Reply]]

IDLE_S = 600.0
_READ_BUFFER_BYTES = 1 << 20
_decode = msgspec.msgpack.Decoder(Ask | Answer).decode


def child_environment() -> dict[str, str]:
    return os.environ | {"MALLOC_ARENA_MAX": "2", "OPENBLAS_NUM_THREADS": "1"}


async def read_frame(reader: asyncio.StreamReader) -> bytes:
    (size,) = LENGTH.unpack(await reader.readexactly(LENGTH.size))
    return await reader.readexactly(size)


def start_child(command: Sequence[str]) -> tuple[subprocess.Popen[bytes], socket.socket]:
    """Runs a module with these arguments. The socket's other end is its standard input."""
    ours, theirs = socket.socketpair()
    with theirs:  # Popen uses vfork; the event loop's own way would copy the broker's page tables
        process = subprocess.Popen(
            [sys.executable, "-P", "-m", *command],
            stdin=theirs.fileno(),
            env=child_environment(),
        )
    return process, ours


class _Open(NamedTuple, Generic[T]):
    """An errand that awaits its answer."""

    who: Identity
    answer: asyncio.Future[T | None]


class ChildProcess(Generic[T]):
    """Starts the child, gives it errands and collects their answers."""

    def __init__(
        self,
        command: Sequence[str],
        ask: AskBroker,
        answer_type: type[T],
        discard: Callable[[T], None] = lambda _: None,
    ) -> None:
        """`command` is a module and its arguments. `discard` gets the answers for which nobody waits."""
        self._command = command
        self._ask = ask
        self._decode = msgspec.msgpack.Decoder(answer_type | None).decode
        self._discard = discard
        self._numbers = itertools.count()
        self._open: dict[int, _Open[T]] = {}
        self._line: asyncio.Future[asyncio.StreamWriter] | None = None
        self._tasks = Background()

    def start(self) -> asyncio.Future[asyncio.StreamWriter]:
        if self._line is None:
            process, ours = start_child(self._command)
            self._line = asyncio.get_running_loop().create_future()
            self._tasks.start(self._listen(process, ours, self._line))
        return self._line

    async def run(self, who: Identity, task: object) -> T | None:
        """The child's answer, or None if it failed or ended. The next errand starts it again."""
        line, number = self.start(), next(self._numbers)
        self._open[number] = errand = _Open[T](who, asyncio.get_running_loop().create_future())
        try:
            writer = await asyncio.shield(line)
            if not writer.is_closing():
                writer.write(frame(Errand(number, raw(task))))
            return await errand.answer
        finally:
            del self._open[number]

    def errands_of(self, company: str) -> int:
        return sum(each.who.company == company for each in self._open.values())

    async def _listen(
        self, process: subprocess.Popen[bytes], end: socket.socket, line: asyncio.Future[asyncio.StreamWriter]
    ) -> None:
        reader, writer = await asyncio.open_unix_connection(sock=end, limit=_READ_BUFFER_BYTES)
        line.set_result(writer)
        try:
            with contextlib.suppress(OSError, EOFError):  # it has died, or has long had nothing to say
                while True:
                    async with asyncio.timeout(IDLE_S):
                        message = _decode(await read_frame(reader))
                    if isinstance(message, Ask):
                        self._tasks.start(self._relay(message, writer))
                    else:
                        self._deliver(message.errand, self._decode(message.value))
        finally:
            self._line = None
            writer.close()  # at which it exits, as it does if the broker is killed
            for number in self._open:
                self._deliver(number, None)
        while process.poll() is None:
            await asyncio.sleep(0.2)

    def _deliver(self, number: int, answer: T | None) -> None:
        if (errand := self._open.get(number)) and not errand.answer.done():
            errand.answer.set_result(answer)
        elif answer is not None:
            self._discard(answer)

    async def _relay(self, ask: Ask, writer: asyncio.StreamWriter) -> None:
        reply: Reply = Failure("nobody waits for this any more", refused=False, id=ask.request.id)
        if errand := self._open.get(ask.errand):
            reply = await self._ask(errand.who, ask.request)
        if not writer.is_closing():
            writer.write(frame(Told(reply)))  # type: ignore[arg-type]
