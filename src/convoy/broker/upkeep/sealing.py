"""Writes a batch's files, each of which most machines must read back from the archives."""

from collections import deque
from collections.abc import AsyncIterator, Awaitable
from contextlib import suppress
from functools import partial
from typing import Any

from msgspec import msgpack, structs

from convoy.broker.archive import files
from convoy.broker.archive.files import Index, Key, Members, Part, Piece
from convoy.broker.archive.reader import was_lost
from convoy.broker.archive.stores import Missing
from convoy.broker.cluster.context import Cluster
from convoy.broker.directory.backlog import Stage
from convoy.broker.directory.batches import Batch
from convoy.broker.runs import successors
from convoy.broker.runs.reading import ask_replicas, exchange_records
from convoy.broker.runs.status import Surveyor
from convoy.broker.runs.table_store import TableStore
from convoy.broker.runs.verdicts import Verdicts
from convoy.broker.upkeep.reading_back import have_read_back
from convoy.errors import Refused, Unavailable
from convoy.text import listed
from convoy.wire.formats import blocks
from convoy.wire.messages.peers import LAST_SPAN, ReadBack, ReadExchange, ReadJob, ReadRows
from convoy.wire.messages.requests import GetVerdicts, Rows
from convoy.wire.messages.status import ENDED, RunStatus
from convoy.wire.messages.verdicts import Judgement

PIECE_BYTES = 1 << 20  # a reader fetches a whole one. They grow after every 10,000, to keep the index small.
_MEMBER_BYTES = 1000  # what each counts besides its data, so that no piece takes long to open
_PIECES_AT_ONCE = 4
_RUNS_AT_ONCE = 16
_STATUSES_AT_ONCE = 512
_PAGE_BYTES = 1 << 20
_PARTS_OF_A_RUN: tuple[Part, ...] = "status", "job", "rows", "figures"
_PARTS_THAT_STAY: tuple[Part, ...] = "status", "job", "table"


def new_index(cluster: Cluster, batch: Batch, ended_at: float) -> Index:
    return Index(
        batch=batch.id,
        customer=batch.customer,
        ended_at=ended_at,
        without=sorted(index + 1 for index in cluster.directory.deleted_runs(batch.id)),
        cluster=cluster.archive.stores.cluster,
        record=msgpack.encode(batch),
        rank=cluster.directory.ranks()[batch.id],
    )


class _Writer:
    """Gathers members into pieces, and adds those to an index. Each part's keys must come in order."""

    def __init__(self, cluster: Cluster, index: Index) -> None:
        self._cluster = cluster
        self._stores = cluster.archive.stores
        self._index = index
        self._open: dict[str, tuple[Members, int]] = {}  # by part, with their size
        self._writing = deque[tuple[str, Awaitable[Piece]]]()
        self._written: set[str] = set()

    async def add(self, part: Part, key: Key, data: bytes) -> None:
        members, size_bytes = self._open.pop(part, ({}, 0))
        limit_bytes = PIECE_BYTES * (1 + len(self._index.pieces.get(part, ())) // 10_000)
        if members and size_bytes + len(data) > limit_bytes:
            await self._begin(part, members)
            members, size_bytes = {}, 0
        members[key] = data
        self._open[part] = members, size_bytes + len(data) + _MEMBER_BYTES

    async def _write(self, part: str, members: Members) -> Piece:
        file, data = await self._stores.offload(lambda: files.pack(part, members))
        await self._store(file, data)
        return Piece(file, min(members), max(members))

    async def _store(self, file: str, data: bytes) -> None:
        for name in self._stores.all:
            await self._stores.put(name, self._index.batch, file, data)
        await have_read_back(self._cluster, ReadBack(self._index.batch, file))
        self._written.add(file)

    async def _begin(self, part: str, members: Members) -> None:
        await self._settle(_PIECES_AT_ONCE - 1)
        self._writing.append((part, self._cluster.tasks.begin(self._write(part, members))))

    async def _settle(self, most: int) -> None:
        while len(self._writing) > most:
            part, writing = self._writing.popleft()
            piece = await writing
            self._index.pieces.setdefault(part, []).append(piece)

    async def finish(self) -> str:
        """Gives the index's file, which is written last."""
        for part, (members, _) in self._open.items():
            await self._begin(part, members)
        await self._settle(0)
        stores, batch = self._stores, self._index.batch
        file, data = await stores.offload(lambda: files.pack_index(self._index))
        await self._store(file, data)
        for name in stores.all:  # a mount may have gone and come meanwhile
            for vanished in sorted(self._written - await stores.listing(name, batch)):
                await self._store(vanished, await stores.get(batch, vanished))
        return file


class Sealer:
    """Fills an empty index, and gives its file once all is stored and read back."""

    def __init__(self, cluster: Cluster, surveyor: Surveyor, tables: TableStore, verdicts: Verdicts) -> None:
        self._cluster = cluster
        self._surveyor = surveyor
        self._tables = tables
        self._verdicts = verdicts

    async def gather(self, batch: Batch, index: Index) -> str:
        """From the logs of a batch that has ended."""
        writer, tasks = _Writer(self._cluster, index), self._cluster.tasks
        for number in range(batch.tables):
            with suppress(Refused):  # its loss was accepted
                table = msgpack.encode(await self._tables.numbers(batch.id, number))
                await writer.add("table", (batch.runs + 1 + number, 0), table)
        numbers = sorted(set(range(1, batch.runs + 1)).difference(index.without))
        async for some in self._ends([f"{batch.id}-{number}" for number in numbers]):
            for status, start in [(status, tasks.begin(self._start_of(status))) for status in some]:
                await self._add_run(writer, status, *await start)
        return await writer.finish()

    async def _ends(self, runs: list[str]) -> AsyncIterator[list[RunStatus]]:
        """A few at a time."""
        while runs:
            page, runs[:_STATUSES_AT_ONCE] = await self._surveyor.page(runs[:_STATUSES_AT_ONCE])
            if unknown := [status for status in page if status.state not in ENDED]:
                raise Unavailable(f"{unknown[0].id} waits for {listed(unknown[0].waiting_for)}")
            for first in range(0, len(page), _RUNS_AT_ONCE):
                yield page[first : first + _RUNS_AT_ONCE]

    async def _ask(self, question: ReadExchange | ReadJob | ReadRows, answer_type: Any) -> Any:
        has_log = self._cluster.directory.log_fate(question.run) == "committed"
        if has_log and (answer := await ask_replicas(self._cluster, question, answer_type)) is not None:
            return answer
        raise Unavailable(f"run {question.run} cannot be read now")

    async def _start_of(self, status: RunStatus) -> tuple[bytes | None, dict[int, bytes], list[bytes]]:
        """Its job, its exchange and its first blocks."""
        run, directory = status.id, self._cluster.directory
        if status.served_step is None:  # its loss was accepted
            return None, {}, []
        if directory.stage(run) is Stage.DROPPED:
            with suppress(Refused):  # likewise
                return await successors.first_job(self._cluster, self._tables, run), {}, []
            return None, {}, []
        job = await self._ask(ReadJob(run, status.served_step >= 0), bytes)
        ask = partial(self._ask, answer_type=bytes)
        exchange = await exchange_records(run, ask) if status.served_step >= 0 else {}
        has_failed_in_span = exchange and status.coupling and status.state == "failed"
        if has_failed_in_span and (span := await ask(ReadExchange(run, LAST_SPAN))):
            exchange[LAST_SPAN] = span
        return job, exchange, (await self._ask(ReadRows(run, 0, _PAGE_BYTES), Rows)).blocks

    async def _add_run(
        self,
        writer: _Writer,
        status: RunStatus,
        job: bytes | None,
        exchange: dict[int, bytes],
        page: list[bytes],
    ) -> None:
        number, step = int(status.id.rpartition("-")[2]), 0
        end_step = 0 if status.served_step is None else status.served_step + 1
        if status.state == "cancelled" and (act := self._cluster.directory.cancellation(status.id)):
            status = structs.replace(status, cancelled_by=act.by, cancelled_at=act.at)
        await writer.add("status", (number, 0), msgpack.encode(status))
        if job is not None:
            await writer.add("job", (number, 0), job)
        for place, data in exchange.items():
            await writer.add("exchange", (number, place), data)
        while page and (steps := blocks.steps(page[0])).start == step:
            await writer.add("rows", (number, steps[-1]), page.pop(0))
            step = steps.stop
            if not page and step < end_step:
                page = (await self._ask(ReadRows(status.id, step, _PAGE_BYTES), Rows)).blocks
        if step < end_step:
            raise Unavailable(f"the log of {status.id} gave {step:,} rows, and its status has {end_step:,}")

    async def expire(self, index: Index, old: Index) -> str:
        """Adds the runs' figures, in an index that shares the `old` one's pieces but for those of rows."""
        writer, tasks = _Writer(self._cluster, index), self._cluster.tasks
        index.has_rows, index.without = False, sorted(without := {*index.without, *old.without})
        index.pieces = {part: old.pieces[part] for part in _PARTS_THAT_STAY if part in old.pieces}
        numbers = [n for piece in old.pieces.get("status", ()) for n in piece.numbers if n not in without]
        for first in range(0, len(numbers), _RUNS_AT_ONCE):
            some = numbers[first : first + _RUNS_AT_ONCE]
            for number, figures in [(n, tasks.begin(self._figures(old, n))) for n in some]:
                await writer.add("figures", (number, 0), msgpack.encode(await figures))
        return await writer.finish()

    async def _figures(self, old: Index, number: int) -> Judgement | None:
        """A file that cannot be read may come back, even one with wrong bytes. All the rows wait for it."""
        archive, run = self._cluster.archive, f"{old.batch}-{number}"
        try:
            status = msgpack.decode(await archive.member("status", run), type=RunStatus)
            if status.served_step is None:
                raise was_lost(run)
            request = GetVerdicts({run: status.served_step}, plots=True)
            return (await self._verdicts.answer(request)).judgements[0]
        except Refused as refusal:
            return Judgement(error=str(refusal), refused=True)
        except Unavailable:
            try:
                for part in _PARTS_OF_A_RUN:
                    async for _ in archive.members(old, part, number):
                        pass
            except Missing as error:
                raise Missing(f"{error}, so no rows expire until it is back, or {run} is deleted") from None
            raise
