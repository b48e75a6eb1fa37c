"""The broker's end of the line to its analyst, which lives only while somebody is looking."""

import asyncio
import contextlib
import itertools
import os
import socket
import subprocess
import sys
from collections.abc import Awaitable, Callable
from typing import NamedTuple

import msgspec

from convoy.web.messages import LENGTH, Answer, Ask, Errand, Told, failure, frame
from convoy.wire.http import Request, Response
from convoy.wire.identity import Identity
from convoy.wire.requests import AnyRequest, Failure, Reply

AskBroker = Callable[[Identity, AnyRequest], Awaitable[Reply]]

IDLE_S = 600.0
OPEN_ERRANDS = 16  # of one company
_READ_BUFFER_BYTES = 1 << 20
_decode = msgspec.msgpack.Decoder(Ask | Answer).decode


class _Open(NamedTuple):
    who: Identity
    response: asyncio.Future[Response]


class Liaison:
    def __init__(self, ask: AskBroker) -> None:
        self._ask = ask
        self._numbers = itertools.count()
        self._open: dict[int, _Open] = {}
        self._line: asyncio.Future[asyncio.StreamWriter] | None = None
        self._tasks: set[asyncio.Task[None]] = set()

    def start(self) -> asyncio.Future[asyncio.StreamWriter]:
        if self._line is None:
            ours, theirs = socket.socketpair()
            with theirs:  # Popen uses vfork; the event loop's own way would copy the broker's page tables
                process = subprocess.Popen(
                    [sys.executable, "-P", "-m", "convoy.web.analyst"],
                    stdin=theirs.fileno(),
                    env=os.environ | {"MALLOC_ARENA_MAX": "2"},
                )
            self._line = asyncio.get_running_loop().create_future()
            self._spawn(self._listen(process, ours, self._line))
        return self._line

    async def answer(self, who: Identity, request: Request) -> Response:
        writer = await asyncio.shield(self.start())
        if sum(each.who.company == who.company for each in self._open.values()) >= OPEN_ERRANDS:
            return failure(429, f"{who.company} has {OPEN_ERRANDS} requests open on this broker")
        number = next(self._numbers)
        self._open[number] = errand = _Open(who, asyncio.get_running_loop().create_future())
        try:
            gzip = "gzip" in request.headers.get("accept-encoding", "")
            writer.write(frame(Errand(number, request.path, request.query, gzip)))
            return await errand.response
        finally:
            del self._open[number]

    def _spawn(self, work: Awaitable[None]) -> None:
        task = asyncio.ensure_future(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _listen(
        self, process: subprocess.Popen[bytes], end: socket.socket, line: asyncio.Future[asyncio.StreamWriter]
    ) -> None:
        reader, writer = await asyncio.open_unix_connection(sock=end, limit=_READ_BUFFER_BYTES)
        line.set_result(writer)
        try:
            with contextlib.suppress(OSError, EOFError):  # it has died, or has long had nothing to say
                while True:
                    async with asyncio.timeout(IDLE_S):
                        (size,) = LENGTH.unpack(await reader.readexactly(LENGTH.size))
                        message = _decode(await reader.readexactly(size))
                    if isinstance(message, Ask):
                        self._spawn(self._relay(message, writer))
                    else:
                        self._deliver(message.errand, message.response)
        finally:
            self._line = None
            writer.close()  # at which it exits, as it does if the broker is killed
            for number in self._open:
                self._deliver(number, failure(503, "the dashboard's process ended; it starts again"))
        while process.poll() is None:
            await asyncio.sleep(0.2)

    def _deliver(self, number: int, response: Response) -> None:
        if (errand := self._open.get(number)) and not errand.response.done():
            errand.response.set_result(response)
        elif response.file:
            os.unlink(response.file)

    async def _relay(self, ask: Ask, writer: asyncio.StreamWriter) -> None:
        reply: Reply = Failure("the browser has stopped waiting", refused=False, id=ask.request.id)
        if errand := self._open.get(ask.errand):
            reply = await self._ask(errand.who, ask.request)
        if not writer.is_closing():
            writer.write(frame(Told(reply)))  # type: ignore[arg-type]
