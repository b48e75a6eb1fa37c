"""Gives a run that starts from an earlier one, its parent, its own copy of that run's rows.

They go to its log as drafts, with the parent's exchange of initial values. The run is then led like one that
was paused, and `master.inheritance` has the rest. If the parent's rows cannot be had, the run takes fewer
or none, and computes the others itself. Every try uses a new attempt, so one that is cut short counts for
nothing. See journal/branches.md.
"""

from collections.abc import Callable
from dataclasses import dataclass
from itertools import islice
from typing import Any

from msgspec import Struct, msgpack
from msgspec.structs import replace

from convoy.broker.cluster.context import Cluster
from convoy.broker.directory.batches import split
from convoy.broker.runs.reading import Cursor, Gone
from convoy.broker.runs.run_log import OneLog
from convoy.broker.runs.status import Surveyor
from convoy.errors import Unavailable
from convoy.master import inheritance
from convoy.master.drafts import ATTEMPT_MARKS
from convoy.master.runlog import (
    ExchangeRecord,
    Inherited,
    PlacesRecord,
    Unreadable,
    saved_places,
    write_exchange,
)
from convoy.master.within.span_log import SpansOfRows
from convoy.scenario.model.plan import Plan
from convoy.scenario.resolve.agreement import sets_same_inputs
from convoy.scenario.semantics.stop_watch import StopWatcher
from convoy.wire.formats import blocks
from convoy.wire.formats.records import Branch, Job, Kind
from convoy.wire.messages.status import ENDED, KeptState, RunStatus

PERIOD_S = 0.2
_AT_ONCE = 4  # copies, on one broker
_UNSAVED_BYTES = 8 << 20  # of each
_PATIENCE_S = 60.0  # with a parent that cannot be read
_POLL_S = 0.01


class _Job(Struct):
    """As much as is read of every job."""

    branch: Branch | None = None


@dataclass(slots=True)
class _Child:
    """A run that this broker leads, and that has yet to get its rows."""

    batch: str
    branch: Branch
    epoch: int
    heard_s: float  # when its parent last could be read
    parent: RunStatus | None = None
    is_copying: bool = False


def told_stop(plan: Plan, exchange: ExchangeRecord) -> list[str]:
    pairs = zip(plan.groups, exchange.beginnings, strict=True)
    return [group.spec.units[at].name for group, beginning in pairs for at in beginning.care.told_stop]


class Branches:
    """Call `review` every PERIOD_S."""

    def __init__(
        self, cluster: Cluster, epochs: dict[str, int], on_ready: Callable[[list[str]], None]
    ) -> None:
        """Its caller keeps `epochs` up to date: those of the unended logs that this broker leads."""
        self.waiting: dict[str, _Child] = {}
        self._cluster, self._epochs, self._on_ready = cluster, epochs, on_ready
        self._surveyor = Surveyor(cluster)
        self._copies = 0

    def awaits_rows(self, run: str, job: bytes) -> bool:
        """If so, the run is taken in hand, and comes back through `on_ready`. Raises Unreadable."""
        if run not in self.waiting:
            branch = msgpack.decode(job, type=_Job).branch
            if not branch or saved_places(OneLog(self._cluster.logs, run)).inherited:
                return False
            self.waiting[run] = _Child(split(run)[0], branch, self._epochs[run], self._cluster.tasks.now_s)
        return True

    def describe(self, status: RunStatus) -> None:
        """Says what a run that is `waiting` waits for. It is stalled while its parent is."""
        child = self.waiting[status.id]
        branch, parent, status.state = child.branch, child.parent, "queued"
        if self._is_due(child):
            status.notes.append(f"It copies the rows of {branch.run} up to step {branch.step:,}.")
            return
        status.notes.append(f"It waits for {branch.run} to save step {branch.step:,}.")
        if parent and parent.state == "stalled":
            status.state, status.waiting_for = "stalled", parent.waiting_for

    async def review(self) -> None:
        parents = list(dict.fromkeys(c.branch.run for c in self.waiting.values() if not self._is_due(c)))
        statuses = {each.id: each for each in await self._surveyor.outcomes(parents)} if parents else {}
        for child in (each for each in self.waiting.values() if each.branch.run in statuses):
            child.parent = statuses[child.branch.run]
            if not child.parent.is_out_of_reach:
                child.heard_s = self._cluster.tasks.now_s
        self._begin_copies()

    def _is_due(self, child: _Child) -> bool:
        """Whether its parent has all the rows that are worth waiting for."""
        parent, directory = child.parent, self._cluster.directory
        if directory.fate(child.branch.run) != "committed" or self._has_given_up(child):
            return True
        if not parent:
            return False
        is_left = parent.batch in directory.pauses and child.batch not in directory.pauses
        return is_left or parent.state in ENDED or (parent.served_step or 0) >= child.branch.step

    def _has_given_up(self, child: _Child) -> bool:
        return self._cluster.tasks.now_s - child.heard_s >= _PATIENCE_S

    def _begin_copies(self) -> None:
        due = (
            (run, child)
            for run, child in self.waiting.items()
            if not child.is_copying and self._is_due(child) and self._is_ours(run, child)
        )
        for run, child in list(islice(due, _AT_ONCE - self._copies)):
            child.is_copying, self._copies = True, self._copies + 1
            self._cluster.tasks.spawn(self._inherit(run, child))

    def _is_ours(self, run: str, child: _Child) -> bool:
        cluster = self._cluster
        if self.waiting.get(run) is not child or self._epochs.get(run) != child.epoch:
            return False
        is_wanted = cluster.directory.log_fate(run) == "committed" and not cluster.directory.cancellation(run)
        return is_wanted and cluster.logs.leads(run) and run not in cluster.directory.cut_short

    async def _inherit(self, run: str, child: _Child) -> None:
        try:
            await _Copy(self._cluster, run, self._surveyor, child, lambda: self._is_ours(run, child)).make()
        except (_Stopped, Unreadable):
            child.is_copying = False
            return
        finally:
            self._copies -= 1
        del self.waiting[run]
        self._on_ready([run])
        self._begin_copies()


class _Stopped(Exception):
    """The run is no longer this broker's to write."""


class _Copy(OneLog):
    """One try at copying a parent's rows into a run's log. Raises _Stopped, and Unreadable as it is made."""

    def __init__(
        self, cluster: Cluster, run: str, surveyor: Surveyor, child: _Child, is_ours: Callable[[], bool]
    ) -> None:
        super().__init__(cluster.logs, run)
        self._cluster, self._surveyor, self._is_ours = cluster, surveyor, is_ours
        self._branch, self._parent = child.branch, child.parent
        record = self.last(Kind.JOB)
        assert record
        self._job = msgpack.decode(record[1], type=Job)
        self._cursor = Cursor(cluster, self._job.customer, child.branch.run, _PATIENCE_S)
        self._attempt = saved_places(self).attempt + 1
        self._step = -1  # the last row that it has appended
        self._kept: list[KeptState] = []  # the parent's
        self._alike: set[int] = set()  # the groups that those would serve
        self._watcher = StopWatcher(self._job.plan)

    async def make(self) -> None:
        try:
            why = await self._take_rows()
        except Gone:
            why = "that run's rows are gone"
        except Unavailable:
            why = "that run could not be read"
        plan = self._job.plan
        if plan.coupled and (plan.shareable(self._step) < self._step or self._watcher.stop):
            self._step = -1
        warnings = self._parent.warnings if self._parent else {}
        warners = [
            index
            for index, group in enumerate(self._job.plan.groups)
            for unit in group.spec.units
            if (own := warnings.get(unit.name)) and own.steps and own.first_step <= self._step
        ]
        inherited = Inherited(self._branch, max(self._step, 0), why, sorted(set(warners)))
        states = inheritance.inherited_states(self._kept, self._alike - {*warners}, self._step)
        if states or self.last(Kind.KEPT):
            self.append(Kind.KEPT, 0, msgpack.encode(states))
        await self._saved(self._write_places(self._attempt + (self._step < 1), inherited=inherited))

    def _write_places(self, attempt: int, **fields: Any) -> int:
        record = PlacesRecord(attempt=attempt, first_attempt=attempt, **fields)
        record.paused_at = self._cluster.unix_s()
        return self.append(Kind.PLACES, 0, msgpack.encode(record))

    async def _take_rows(self) -> str:
        """Gives the reason if they are fewer than was asked."""
        plan, parent = self._job.plan, self._parent
        if not parent or parent.is_out_of_reach:
            raise Unavailable if self._cluster.directory.fate(self._branch.run) == "committed" else Gone
        # The last step is always the run's own, so that it ends like any other.
        last_step, why = min(self._branch.step, plan.steps - 1), ""
        if (parent.served_step or 0) < last_step:
            last_step, why = parent.served_step or 0, "that run has no later rows"
        if plan.shareable(last_step) < last_step:
            last_step, why = plan.shareable(last_step), why or "coupled runs share only whole spans"
        if last_step < 1:
            return why
        old, exchange = await self._cursor.plan(), await self._cursor.exchange()
        if old.steps != plan.steps and (told := told_stop(old, exchange)):
            return f"{told[0]} is told the stop time"
        if plan.coupled and old.date != plan.date:  # no replay could check what its inputs would be
            return "it is coupled within a band, and has another date"
        if old.date == plan.date:
            self._kept = [
                each for status in (await self._surveyor.page([parent.id]))[0] for each in status.kept
            ]
            pairs = enumerate(zip(old.groups, plan.groups, strict=True))
            self._alike = {index for index, pair in pairs if sets_same_inputs(*pair)}
        for beginning in exchange.beginnings:
            beginning.care = replace(beginning.care, last_step=plan.steps, date=plan.date)
        self._write_places(self._attempt)
        write_exchange(self, replace(exchange, parts=None), self._attempt)
        return await self._append_rows(last_step) or why

    async def _append_rows(self, last_step: int) -> str:
        plan, unsaved_bytes, index = self._job.plan, 0, 0
        watcher, spans = self._watcher, plan.coupled and SpansOfRows(plan, self, self._attempt)
        while self._step < last_step:
            data = blocks.cut(await self._cursor.block(self._step + 1), last_step)
            if plan.endings or spans:
                watcher.take((block := blocks.unpack(data)).rows)
                if spans:
                    spans.take(block)
                await self._cluster.tasks.pause()
            if watcher.stop:  # the run must meet it by a step of its own
                if (last_step := watcher.stop.step - 1) <= self._step:
                    break
                data = blocks.cut(data, last_step)
            self._step = blocks.steps(data)[-1]
            earlier, index = (
                index,
                self.append(Kind.DRAFT_ROWS, self._attempt * ATTEMPT_MARKS + self._step, data),
            )
            if (unsaved_bytes := unsaved_bytes + len(data)) >= _UNSAVED_BYTES:
                unsaved_bytes = 0
                await self._saved(earlier)
        return "it stops there" if watcher.stop else ""

    async def _saved(self, index: int) -> None:
        while self._is_ours() and self._cluster.logs.saved_index(self._run) < index:
            await self._cluster.tasks.sleep(_POLL_S)
        if not self._is_ours():
            raise _Stopped

    def append(self, kind: int, mark: int, data: bytes) -> int:
        if not self._is_ours():
            raise _Stopped
        return super().append(kind, mark, data)
