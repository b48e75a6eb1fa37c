"""The other brokers: which of them are up, and how to put a question to one."""

import itertools
from collections.abc import Awaitable, Callable, Collection, Container
from typing import Any

import msgspec

from convoy.broker.base.tasks import Future, Signal, Tasks
from convoy.capabilities import OURS
from convoy.wire.messages.peers import (
    Answer,
    Ask,
    Beat,
    PeerMessage,
    Question,
    ReadArchived,
    ReadEnded,
    ReadExchange,
    ReadInputs,
    ReadJob,
    ReadRows,
    ReadTable,
    State,
    Store,
)

# The log judges who is alive. A broker whose disk has failed passes for dead there, but still beats.
# These count this broker's own ticks, so that a pause here is not held against others.
_SILENT_TICKS, _FAILED_SILENT_TICKS = 10, 30
_BULKY = (Store, ReadArchived, ReadEnded, ReadExchange, ReadInputs, ReadJob, ReadRows, ReadTable)


class Peers:
    """A broker counts as one of its own peers, so that no caller needs a special case for itself."""

    def __init__(
        self,
        name: str,
        tasks: Tasks,
        send: Callable[[str, PeerMessage, bool], None],
        answer: Callable[[Question], Awaitable[object]],
        first_call_id: int,
    ) -> None:
        """`first_call_id` is random, so that an answer to this broker's last life matches no call."""
        self.name = name
        self.beats: dict[str, Beat] = {}  # of those that are up
        self.software = {name: OURS}  # of those that have a link
        self.losses = 0  # how often one of those has gone down
        self.changed = Signal(tasks)
        self._tasks = tasks
        self._send = send
        self._answer = answer
        self._silent_ticks: dict[str, int] = {}
        self._calls: dict[int, tuple[str, Future[bytes | None]]] = {}
        self._call_ids = itertools.count(first_call_id)

    def ready(self, among: Collection[str] = ()) -> dict[str, Beat]:
        """Those that are up and caught up."""
        return self._in_states(among, "up")

    def willing(self, among: Collection[str] = ()) -> dict[str, Beat]:
        """Those that can take new work. One that starts while another is dead never knows it is caught up."""
        return self._in_states(among, "up", "starting")

    def _in_states(self, among: Collection[str], *states: State) -> dict[str, Beat]:
        beats = self.beats
        return {name: beats[name] for name in among or beats if name in beats and beats[name].state in states}

    def fit_to_lead(self) -> dict[str, Beat]:
        """Those of the willing that as many suppliers, and nearly as many hosts, reach as reach any.

        A slow one is fit only if all are slow.
        """
        willing = self.willing()
        willing = {name: beat for name, beat in willing.items() if not beat.slow} or willing
        suppliers, hosts = max((beat.reach for beat in willing.values()), default=(0, 0))
        return {
            name: b for name, b in willing.items() if b.reach[0] == suppliers and b.reach[1] >= 0.9 * hosts
        }

    async def ask(self, peer: str, question: Question, answer_type: Any, timeout_s: float) -> Any:
        """The answer, or None if the peer is down, goes down, or takes too long."""
        if peer not in self.beats:
            return None
        answered: Future[bytes | None] = Future()
        call_id = next(self._call_ids)
        self._calls[call_id] = (peer, answered)
        self.tell(peer, Ask(call_id, question), isinstance(question, _BULKY))
        data = await self._tasks.within(answered, timeout_s)
        del self._calls[call_id]
        return None if data is None else msgspec.msgpack.decode(data, type=answer_type | None)

    def tell(self, peer: str, message: PeerMessage, bulk: bool = False) -> None:
        if peer == self.name:
            self.receive(peer, message)
        else:
            self._send(peer, message, bulk)

    def receive(self, peer: str, message: PeerMessage) -> None:
        if isinstance(message, Beat):
            self.beats[peer] = message
            self._silent_ticks[peer] = 0
            self.changed.fire()
        elif isinstance(message, Ask):
            self._tasks.spawn(self._serve(peer, message))
        elif (call := self._calls.get(message.id)) and call[0] == peer:
            call[1].set(bytes(message.value))

    def lose(self, peer: str) -> None:
        self.losses += self.beats.pop(peer, None) is not None
        self._silent_ticks.pop(peer, None)
        for asked, answered in list(self._calls.values()):
            if asked == peer:
                answered.set(None)

    def tick(self, alive: Container[str] = ()) -> None:
        """A peer that is `alive` to the log stays up, however late its beats are."""
        for peer in list(self._silent_ticks):
            self._silent_ticks[peer] += 1
            failed = self.name not in alive or self.beats[peer].state == "disk failed"
            if peer not in alive and self._silent_ticks[peer] > (
                _FAILED_SILENT_TICKS if failed else _SILENT_TICKS
            ):
                self.lose(peer)

    async def _serve(self, peer: str, ask: Ask) -> None:
        value = msgspec.Raw(msgspec.msgpack.encode(await self._answer(ask.question)))
        self.tell(peer, Answer(ask.id, value), isinstance(ask.question, _BULKY))
