"""Following the directory's log, and adding to it from any broker."""

from collections.abc import Callable

import msgspec

from convoy import capabilities
from convoy.broker.base import halt
from convoy.broker.base.peers import Peers
from convoy.broker.base.replica_placement import majority
from convoy.broker.base.tasks import Future, Signal, Tasks
from convoy.broker.directory.entries import (
    Admitted,
    AnyEntry,
    Effect,
)
from convoy.broker.directory.state import Directory
from convoy.errors import Refused, Unavailable
from convoy.log.logs import Logs
from convoy.log.model import DIRECTORY, START
from convoy.wire.messages.peers import Propose

ENTRY_KIND = 32  # apart from the log's own kinds, and from those of runs
_READ_BYTES = 1 << 20
_TRY_S = 2.0
_RETRY_S = 0.05
_HOPELESS_S = 0.5
_CATCH_UP_S = 6.0  # longer than the worst failover
_decode = msgspec.msgpack.Decoder(AnyEntry).decode


def confirmed(logs: Logs, names: list[str]) -> Future[set[str]]:
    """Those of the logs that this broker is proven to lead, at a moment after this call."""
    proven: Future[set[str]] = Future()
    if names:
        logs.confirm(names, proven.set)
    else:
        proven.set(set())
    return proven


class DirectoryLog:
    """Keeps this broker's `Directory` up to date, and carries new entries to the directory's master."""

    def __init__(
        self,
        directory: Directory,
        logs: Logs,
        peers: Peers,
        tasks: Tasks,
        applied: Callable[[list[Effect]], None],
    ) -> None:
        self.epoch: int | None = None  # while this broker is the directory's master
        self.brokers_position = START  # of the entry that last changed the brokers
        self._directory = directory
        self._logs = logs
        self._peers = peers
        self._tasks = tasks
        self._applied = applied
        self._changed = Signal(tasks)
        self._next_round: Future[str | None] | None = None  # of catching up, until it begins

    def follow(self) -> list[Effect]:
        """Apply the entries that have been saved since the last call."""
        self._directory.past = self._logs.past
        effects, before = [], self._directory.version
        while records := self._logs.read_from(DIRECTORY, self._directory.version + 1, _READ_BYTES):
            for record in records:
                if not capabilities.CAPABILITIES.issuperset(self._directory.adopted):
                    return []  # it might misread the rest, and its broker is about to end
                self._directory.epoch = record.epoch
                entry = _decode(record.data)
                effect = self._directory.apply(record.index, entry)
                # A start meets every batch as new, and then looks at all its runs, admitted by now or not.
                if effect and (before or not isinstance(effect, Admitted)):
                    effects.append(effect)
                if self._directory.brokers_version == record.index:
                    self.brokers_position = record.epoch, record.index
        if self._directory.version != before:
            self._applied(effects)
            self._changed.fire()
        return effects

    def lead(self, epoch: int | None) -> None:
        self.follow()
        self.epoch = epoch
        self._changed.fire()

    async def reach(self, version: int, timeout_s: float) -> bool:
        return await self._changed.until(lambda: self._directory.version >= version, timeout_s)

    async def propose(self, entry: AnyEntry | None, timeout_s: float = 8.0) -> None:
        """Save an entry, and apply it here. After Unavailable it may yet be saved."""
        if missing := set(capabilities.needs(entry)) - self._directory.adopted:
            raise Refused(f"not all brokers have {capabilities.named(missing)} yet")
        question = Propose(None if entry is None else msgspec.msgpack.encode(entry))
        if self._peers.name not in self._logs.alive():
            raise Unavailable("its disk takes no writes")
        started_s = self._tasks.now_s
        while (left_s := started_s + timeout_s - self._tasks.now_s) > 0:
            if self._logs.losses:
                raise Unavailable(halt.explanation(self._logs))
            if master := self._logs.master(DIRECTORY):
                self._logs.peer_needed(master)
                version = await self._peers.ask(master, question, int, min(left_s, 2 * _TRY_S))
                if version is not None and await self.reach(version, left_s):
                    return
            members = self._logs.members(DIRECTORY)
            up = [name for name in members if name in self._peers.beats]
            if len(up) < majority(members) and self._tasks.now_s - started_s > _HOPELESS_S:
                break
            await self._tasks.sleep(_RETRY_S)
        waiting_for = ", ".join(self.lacking()) or "a new master"
        text = f"a majority of the brokers is out of reach; waiting for {waiting_for}"
        members = self._logs.members(DIRECTORY)
        if sum(name in self._peers.beats for name in members) < majority(members):
            text += f". If those are gone for good, {halt.RECOVER}"
        elif not self._peers.beats.keys() >= {*members}:
            text += ". If the others were only rebooted, `convoy broker vouch` ends that wait"
        raise Unavailable(text)

    def lacking(self) -> list[str]:
        """The brokers that the directory seems to wait for, if it has no master."""
        down = [name for name in self._logs.members(DIRECTORY) if name not in self._peers.ready()]
        return self._logs.waiting_for(DIRECTORY) or down

    async def catch_up(self) -> None:
        """Apply all that was saved before now, or raise Unavailable.

        Callers share a round that has yet to begin. One that is under way may have its answer already.
        """
        if self._next_round is None:
            self._next_round = self._tasks.spawn(self._round())
        if problem := await self._next_round:
            raise Unavailable(problem)

    async def _round(self) -> str | None:
        self._next_round = None
        try:
            await self.propose(None, _CATCH_UP_S)
        except Unavailable as error:
            return str(error)
        return None

    async def serve(self, question: Propose) -> int | None:
        epoch = self.epoch
        if epoch is None:
            return None
        if question.entry is None:
            # Not the version applied here, which stops short of a damaged entry.
            proven = await confirmed(self._logs, [DIRECTORY])
            return self._logs.last_index(DIRECTORY, ENTRY_KIND) if proven else None
        index = self._logs.append(DIRECTORY, ENTRY_KIND, 0, question.entry)
        await self._changed.until(lambda: self.epoch != epoch or self._directory.version >= index, _TRY_S)
        # Under another epoch, the entry at that index may be another master's.
        return index if self.epoch == epoch and 0 < index <= self._directory.version else None
