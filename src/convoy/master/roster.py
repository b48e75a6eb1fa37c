"""Makes, attaches and releases the copies of one run's groups."""

from __future__ import annotations

from itertools import count
from typing import TYPE_CHECKING

from convoy.master.context import Context
from convoy.master.copy import Copy
from convoy.master.graph import Node
from convoy.master.hosts import Host
from convoy.wire.hosting import Message
from convoy.wire.stepping import Attach, Detach, Release, Reserve

if TYPE_CHECKING:
    from convoy.master.run import Run

Rank = tuple[int, float, str]

_ID_WIDTH = 20  # ids end in the run's number within its batch, and run 9 ranks before run 10


class Roster:
    def __init__(self, run: Run, epoch: int, context: Context) -> None:
        self._run = run
        self._epoch = epoch
        self._context = context
        self._numbers = count((epoch << 24) + 1)  # no two masters of a run use the same number
        self.rank = -run.job.priority, run.job.submitted_at, run.job.id.zfill(_ID_WIDTH)  # lowest first
        self._copies: dict[str, Copy] = {}
        self._retired: dict[Copy, int | None] = {}  # and the record that names its successor, once written

    def send(self, copy: Copy, message: Message) -> None:
        self._context.send(copy.host.name, message)

    def adopt(self, name: str, node: Node, host: Host) -> Copy:
        """Take on a copy that an earlier master made. It has no session yet, so it will be attached."""
        copy = self._copies[name] = Copy(name, node, host, -1, self._context.now_s)
        self._context.copies[name] = self._run, copy
        return copy

    def reserve(self, node: Node, host: Host, urgent: bool) -> Copy:
        job, number = self._run.job, next(self._numbers)
        copy = self.adopt(f"{job.id}.{number:x}", node, host)
        copy.session, copy.turn = host.session, number
        cores, memory_bytes = host.demand(node.group)
        host.promised_cores += cores
        place = job.id, node.index, self._epoch, job.customer, node.group.spec
        self.send(copy, Reserve(copy.name, *place, self.rank, cores, memory_bytes, urgent))
        return copy

    def attach(self, copy: Copy) -> None:
        self._end_turn(copy)
        copy.session, copy.turn = copy.host.session, next(self._numbers)
        self.send(copy, Attach(copy.name, self._epoch, copy.turn, copy.node.real))

    def release(self, copy: Copy, run_over: bool = False) -> None:
        self._drop(copy)
        self.send(copy, Release(copy.name, self._epoch, run_over))

    def retire(self, copy: Copy) -> None:
        """Release it once its successor's place is saved. Until then, another master would look for it."""
        self._drop(copy)
        self._retired[copy] = None

    def note_places_written(self, index: int) -> None:
        self._retired = {copy: written or index for copy, written in self._retired.items()}

    def note_saved(self, index: int) -> None:
        for copy in [copy for copy, written in self._retired.items() if written and written <= index]:
            del self._retired[copy]
            self.send(copy, Release(copy.name, self._epoch, False))

    def release_stray(self, name: str, host: Host) -> None:
        if name not in self._copies:
            self._context.send(host.name, Release(name, self._epoch, False))

    def release_all(self, run_over: bool = False) -> None:
        for copy in list(self._copies.values()):
            self.release(copy, run_over)
        while self._retired:
            copy, _ = self._retired.popitem()
            self.send(copy, Release(copy.name, self._epoch, run_over))

    def detach_all(self) -> None:
        for copy in self._retired:
            self.send(copy, Detach(copy.name))
        for copy in list(self._copies.values()):
            self._drop(copy)
            self.send(copy, Detach(copy.name))

    def _end_turn(self, copy: Copy) -> None:
        node = copy.node
        if copy.attached and copy is node.copy and node.stage.scouting:
            node.stage.scouting.forget(node)
        copy.attached = False

    def _drop(self, copy: Copy) -> None:
        self._end_turn(copy)
        del self._copies[copy.name], self._context.copies[copy.name]
        if copy.node.copy is copy:
            copy.node.copy = None
        if copy.node.successor is copy:
            copy.node.successor = None
