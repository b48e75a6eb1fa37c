"""Gives a supplier again what one of its groups was given in a run, and nothing else of that run."""

from collections.abc import Callable
from typing import TypeVar

import msgspec

from convoy.broker.cluster.context import Cluster
from convoy.broker.directory import batches
from convoy.broker.runs.archived_log import ArchivedLog
from convoy.broker.runs.local_runs import LocalRuns
from convoy.broker.runs.reading import ask_replicas
from convoy.broker.runs.run_log import OneLog
from convoy.errors import ConvoyError
from convoy.master.exact.sheet import Past
from convoy.master.runlog import Unreadable, read_exchange
from convoy.master.within import span_log
from convoy.scenario.model.interface import CELL_BYTES
from convoy.scenario.model.plan import Plan
from convoy.scenario.model.within import LOCKSTEP_STEPS
from convoy.scenario.semantics.wiring import accepted_cells
from convoy.wire.formats.records import Job, Kind
from convoy.wire.messages.peers import ReadInputs, ReadJob
from convoy.wire.messages.saved_inputs import AskInputs, SavedInputs
from convoy.wire.messages.status import RunStatus
from convoy.wire.trust.identity import Identity

_PAGE_BYTES = 1 << 20
_READ_BYTES = 16 << 20  # of whole rows, for one page
_UNKNOWN = "the brokers have no such run with this unit of yours; it may have been deleted"

T = TypeVar("T")


class InputService:
    """Any broker takes a host's question, and asks one that holds the run's log, or reads the archive."""

    def __init__(self, cluster: Cluster, held: LocalRuns) -> None:
        self._cluster, self._held = cluster, held
        self._asking: set[str] = set()  # hosts

    async def serve(self, host: Identity, question: AskInputs) -> SavedInputs:
        if host.name in self._asking or self._cluster.masters.hosts[host.name].backlogged:
            return SavedInputs(question, "the link to this host is busy; try again")
        self._asking.add(host.name)
        try:
            directory, (batch_id, index) = self._cluster.directory, batches.split(question.run)
            batch = directory.batches.get(batch_id)
            if not batch or index not in range(batch.runs) or directory.fate(question.run) != "committed":
                return SavedInputs(question, _UNKNOWN)
            asked = ReadInputs(question.run, host.company, question)
            page: SavedInputs | None = await ask_replicas(self._cluster, asked, SavedInputs)
            if page is None and directory.seal_of(question.run):
                page = await self._read_archived(asked)
            return page or SavedInputs(question, "the run cannot be read just now")
        except ConvoyError as error:
            return SavedInputs(question, str(error))
        finally:
            self._asking.remove(host.name)

    async def read(self, asked: ReadInputs) -> SavedInputs | None:
        """None if another replica must be asked."""
        reader = self._held.reader
        data, saved_step = reader.read_job(ReadJob(asked.run)), reader.last_served_step(asked.run)
        if data is None or saved_step is None:
            return None
        try:
            return await self._answer(asked, OneLog(self._cluster.logs, asked.run), data, saved_step)
        except ConvoyError:
            return None

    async def _read_archived(self, asked: ReadInputs) -> SavedInputs | None:
        archive, run = self._cluster.archive, asked.run
        status = msgspec.msgpack.decode(await archive.member("status", run), type=RunStatus)
        if (saved_step := status.served_step) is None:
            return SavedInputs(asked.question, _UNKNOWN)
        return await self._answer(
            asked, ArchivedLog(archive, run), await archive.member("job", run), saved_step
        )

    async def _answer(
        self, asked: ReadInputs, log: OneLog | ArchivedLog, job: bytes, saved_step: int
    ) -> SavedInputs | None:
        question = asked.question
        plan = (await self._held.tables.complete(msgspec.msgpack.decode(job, type=Job))).plan
        for index, group in enumerate(plan.groups):
            if group.supplier == asked.supplier and question.unit in (u.name for u in group.spec.units):
                try:
                    return await self._page(question, log, plan, index, saved_step)
                except Unreadable:
                    return None
        return SavedInputs(question, _UNKNOWN)

    async def _reading(self, run: str, log: OneLog | ArchivedLog, work: Callable[[], T]) -> T:
        if isinstance(log, ArchivedLog):
            return await log.serve(work)
        if not self._cluster.logs.holds(run):
            raise Unreadable
        return work()

    async def _page(
        self, question: AskInputs, log: OneLog | ArchivedLog, plan: Plan, index: int, saved_step: int
    ) -> SavedInputs:
        page, group, first = SavedInputs(question), plan.groups[index], max(question.first_step, 1)
        run, spec = question.run, group.spec
        if first == 1:
            page.spec = spec
            if head := await self._reading(run, log, lambda: log.last(Kind.EXCHANGE)):
                exchange = await self._reading(run, log, lambda: read_exchange(log, head[1]))
                page.beginning = msgspec.msgpack.encode(exchange.beginnings[index])
        # A unit fails in the step after the saved ones, whose inputs are saved unless they come in that step.
        ahead = all(each.delay_steps or each.producer >= len(plan.groups) for each in group.sources)
        most_steps = min(
            _PAGE_BYTES // (CELL_BYTES * (spec.input_cells + spec.output_cells + 1)),
            _READ_BYTES // (CELL_BYTES * (plan.row_cells + 1)),
        )
        accepted = None
        if ahead and accepted_cells(plan, index) and saved_step >= LOCKSTEP_STEPS:
            if first + most_steps > saved_step:
                span = await self._reading(run, log, lambda: log.last(Kind.ACCEPTED))
                accepted = span_log.failing_inputs(span[1], saved_step, index) if span else None
            ahead = accepted is not None
        last = min(saved_step + ahead, plan.steps, first + most_steps)
        if last >= first:
            past, last_saved = Past(plan, log, index), min(last, saved_step)
            while not await self._reading(run, log, lambda: past.prefill(first - 1)):
                await self._cluster.tasks.pause()
            sheet = await self._reading(run, log, lambda: past.sheet(first - 1, last_saved))
            if accepted and last > saved_step:
                sheet.accept(last, accepted)
            page.count, page.saved_count = last + 1 - first, last_saved + 1 - first
            page.inputs = sheet.inputs(index, first, page.count)
            page.outputs = sheet.rows[index].get(first, page.saved_count)
        return page
