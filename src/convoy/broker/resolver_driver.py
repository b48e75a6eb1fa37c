"""Runs a broker's resolvers under asyncio. Each batch has a process to itself, which can be killed."""

import asyncio
import logging

import msgspec

from convoy.broker.base.tasks import Future
from convoy.broker.submit.resolving import Finished, Order, Piece, Stopped, Uses
from convoy.wire.jobs.child import frame
from convoy.wire.jobs.parent import read_frame, start_child
from convoy.wire.link.background import Background

log = logging.getLogger(__name__)

_SPARE_S = 60.0  # a process that has finished a batch waits so long for another
_READ_BUFFER_BYTES = 1 << 20
_decode = msgspec.msgpack.Decoder(Piece).decode


class _Child:
    """One resolver, and the line to it."""

    def __init__(self) -> None:
        self.process, self._end = start_child(["convoy.broker.submit.resolver_process"])
        self._streams: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None

    async def send(self, order: Order) -> None:
        if not self._streams:
            self._streams = await asyncio.open_unix_connection(sock=self._end, limit=_READ_BUFFER_BYTES)
        self._streams[1].write(frame(order))

    async def read(self) -> Piece:
        assert self._streams
        piece: Piece = _decode(await read_frame(self._streams[0]))
        return piece

    async def bury(self) -> None:
        """Once it has been killed."""
        while self.process.poll() is None:
            await asyncio.sleep(0.1)
        (self._streams[1] if self._streams else self._end).close()


class Resolvers:
    """Starts the processes, and keeps one to spare, as a start takes longer than most batches do."""

    def __init__(self) -> None:
        self.tasks = Background()
        self._children: set[_Child] = set()
        self._spare: tuple[_Child, asyncio.TimerHandle] | None = None

    def resolve(self, order: Order) -> "_Resolution":
        return _Resolution(self, order)

    def take(self) -> _Child:
        if self._spare:
            (child, timer), self._spare = self._spare, None
            timer.cancel()
            if child.process.poll() is None:
                return child
            self.end(child)
        self._children.add(child := _Child())
        return child

    def give_back(self, child: _Child) -> None:
        if self._spare:
            self.end(child)
        else:
            self._spare = child, asyncio.get_running_loop().call_later(_SPARE_S, self.end, child)

    def end(self, child: _Child) -> None:
        if self._spare and self._spare[0] is child:
            self._spare = None
        if child in self._children:
            self._children.remove(child)
            child.process.kill()
            self.tasks.start(child.bury())

    def close(self) -> None:
        while self._children:
            process = self._children.pop().process
            process.kill()
            process.wait()


class _Resolution:
    """Reads a piece only when it is wanted, so a resolver never runs far ahead of its broker."""

    def __init__(self, resolvers: Resolvers, order: Order) -> None:
        self._resolvers = resolvers
        self._order: Order | None = order  # until it is sent
        self._child: _Child | None = None

    def next(self) -> Future[Piece]:
        coming: Future[Piece] = Future()
        self._resolvers.tasks.start(self._read(coming))
        return coming

    async def _read(self, coming: Future[Piece]) -> None:
        try:
            if self._order:
                order, self._order = self._order, None
                self._child = child = self._resolvers.take()
                await child.send(order)
            if not self._child:
                return
            piece = await self._child.read()
        except (OSError, EOFError) as error:
            if self._child:
                log.error("a resolver has ended", extra={"reason": repr(error)})
            piece = Stopped(f"the process that resolves scenarios failed ({error})", refused=False)
        if self._child and isinstance(piece, Finished | Uses):
            self._resolvers.give_back(self._child)
            self._child = None
        coming.set(piece)

    def close(self) -> None:
        if self._child:
            self._resolvers.end(self._child)
        self._order = self._child = None
