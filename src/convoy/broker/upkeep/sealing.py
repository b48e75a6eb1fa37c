"""Writes a batch's files, each of which most machines must read back from the archives."""

import hashlib
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Container, Mapping, Sequence
from contextlib import suppress
from itertools import groupby
from typing import Any

from msgspec import msgpack, structs

from convoy.broker.archive import files
from convoy.broker.archive.files import Index, Key, Members, Part, Piece
from convoy.broker.archive.reader import was_lost
from convoy.broker.archive.stores import Missing, Spoilt
from convoy.broker.cluster.context import Cluster
from convoy.broker.directory.backlog import Stage
from convoy.broker.directory.batches import Batch
from convoy.broker.runs.reading import ask_replicas
from convoy.broker.runs.status import Surveyor
from convoy.broker.runs.table_store import TableStore
from convoy.broker.runs.verdicts import Verdicts
from convoy.broker.upkeep.ownership import Access
from convoy.broker.upkeep.reading_back import have_read_back
from convoy.errors import Refused, Unavailable
from convoy.master.runlog import ExchangeRecord
from convoy.text import listed
from convoy.wire.formats import blocks
from convoy.wire.messages.peers import ReadBack, ReadExchange, ReadJob, ReadRows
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


def number_of(run: str) -> int:
    return int(run.rpartition("-")[2])


def deleted_numbers(cluster: Cluster, batch: str) -> set[int]:
    """Without the runs that only seem deleted, perhaps because an archive was not mounted."""
    directory = cluster.directory
    record = directory.batches.get(batch)
    gone = set(range(record.runs)) if record and not record.packed else directory.deleted_runs(batch)
    return {index + 1 for index in gone - directory.seemingly_deleted(batch)}


def new_index(cluster: Cluster, batch: Batch, ended_at: float, access: Access) -> Index:
    """Brokers that may be clones record no deletion, as the real ones would repeat it."""
    return Index(
        batch=batch.id,
        customer=batch.customer,
        ended_at=ended_at,
        without=sorted(index + 1 for index in cluster.directory.deleted_runs(batch.id)),
        deleted=sorted(deleted_numbers(cluster, batch.id)) if access.owned else [],
        cluster=cluster.archive.cluster_id,
        record=msgpack.encode(batch),
        is_unclaimed=not access.owned,
    )


class _Writer:
    """Gathers members into pieces, and adds those to an index. Each part's keys must come in order."""

    def __init__(self, cluster: Cluster, index: Index, names: Sequence[str], frees_room: bool) -> None:
        """`names` are the archives to write to."""
        self._cluster = cluster
        self._index = index
        self._names = names
        self._frees_room = frees_room
        self._open: dict[str, tuple[Members, int]] = {}  # by part, with their size
        self._writing = deque[tuple[str, Awaitable[Piece]]]()
        self._shared_bytes: list[int] = []  # of each piece that several runs share
        self._rewritten_bytes = 0

    async def add(self, part: Part, key: Key, data: bytes) -> None:
        members, size_bytes = self._open.pop(part, ({}, 0))
        limit_bytes = PIECE_BYTES * (1 + len(self._index.pieces.get(part, ())) // 10_000)
        if members and size_bytes + len(data) > limit_bytes:
            await self._begin(part, members)
            members, size_bytes = {}, 0
        members[key] = data
        self._open[part] = members, size_bytes + len(data) + _MEMBER_BYTES

    async def _pack(self, part: str, members: Members) -> tuple[Piece, bytes]:
        file, data = await self._cluster.archive.stores.offload(lambda: files.pack(part, members))
        return Piece(file, min(members), max(members)), data

    async def _write(self, part: str, members: Members) -> Piece:
        piece, data = await self._pack(part, members)
        await self._store(piece.file, data)
        self._shared_bytes += [len(data)] * (len(piece.numbers) > 1)
        return piece

    @property
    def may_rewrite(self) -> bool:
        """One index takes one rewritten piece, or PIECE_BYTES of them, so that the reserve is enough."""
        return self._rewritten_bytes <= PIECE_BYTES

    async def rewrite(self, part: str, members: Members) -> Piece | None:
        """None if it must wait for a later index."""
        piece, data = await self._pack(part, members)
        is_first, self._rewritten_bytes = not self._rewritten_bytes, self._rewritten_bytes + len(data)
        if not (is_first or self.may_rewrite):
            return None
        await self._store(piece.file, data)
        return piece

    async def _store(self, file: str, data: bytes) -> None:
        stores, batch = self._cluster.archive.stores, self._index.batch
        for name in self._names:
            await stores.put(name, batch, file, data, may_use_reserve=self._frees_room)
        skipped = tuple(name for name in stores.all if name not in self._names)
        await have_read_back(self._cluster, ReadBack(batch, file, skipped))

    async def _begin(self, part: str, members: Members) -> None:
        await self._settle(_PIECES_AT_ONCE - 1)
        self._writing.append((part, self._cluster.tasks.begin(self._write(part, members))))

    async def _settle(self, most: int) -> None:
        while len(self._writing) > most:
            part, writing = self._writing.popleft()
            piece = await writing
            self._index.pieces.setdefault(part, []).append(piece)

    async def finish(self, old: Index | None = None) -> str:
        """Gives the index's file. The pieces that it shares with the `old` one are not checked."""
        for part, (members, _) in self._open.items():
            await self._begin(part, members)
        await self._settle(0)
        stores, batch = self._cluster.archive.stores, self._index.batch
        file, data = await stores.offload(lambda: files.pack_index(self._index))
        step_bytes = max([min(sum(self._shared_bytes), PIECE_BYTES), *self._shared_bytes])
        for name in self._names if step_bytes and not self._frees_room else ():
            await stores.keep_reserve(name, step_bytes + 3 * len(data))  # `unpurged` can double an index
        await self._store(file, data)
        written = self._index.files() - (old.files() if old else set())
        for name in self._names:
            for vanished in sorted(written - await stores.listing(name, batch)):
                await self._store(vanished, await stores.get(batch, vanished))
        return file


class Sealer:
    """Fills an empty index, and gives its file once all is stored and read back."""

    def __init__(self, cluster: Cluster, surveyor: Surveyor, tables: TableStore, verdicts: Verdicts) -> None:
        self._cluster = cluster
        self._surveyor = surveyor
        self._tables = tables
        self._verdicts = verdicts

    async def gather(
        self, batch: Batch, index: Index, taken: Mapping[int, Index], logged_exchanges: Container[int] = ()
    ) -> str:
        """Into every archive. Each run comes from its log, unless it is `taken` from an earlier index.

        The taken runs in `logged_exchanges` still get their log's exchange.
        """
        archive, tasks = self._cluster.archive, self._cluster.tasks
        for name in archive.stores.all:
            await archive.stores.keep_reserve(name)
        writer = _Writer(self._cluster, index, list(archive.stores.all), frees_room=False)
        sources = list({id(each): each for each in taken.values()}.values())
        for number in range(batch.tables):
            with suppress(Refused):  # its loss was accepted
                await writer.add(
                    "table", (batch.runs + 1 + number, 0), await self._table(batch, number, sources)
                )
        numbers = sorted(set(range(1, batch.runs + 1)).difference(index.without))
        for are_taken, group in groupby(numbers, taken.__contains__):
            if are_taken:
                for number in group:
                    await self._copy_run(writer, index, taken[number], number, number in logged_exchanges)
                continue
            async for some in self._ends([f"{batch.id}-{number}" for number in group]):
                for status, start in [(status, tasks.begin(self._start_of(status))) for status in some]:
                    await self._add_run(writer, status, *await start)
        if index.rowless == numbers:
            index.has_rows, index.rowless = False, []
        return await writer.finish()

    async def _table(self, batch: Batch, number: int, sources: list[Index]) -> bytes:
        """Raises Refused only if no copy can come back."""
        absence = None
        for source in sources:
            try:
                members = self._cluster.archive.members(source, "table", batch.runs + 1 + number)
                if found := [data async for _, data in members]:
                    return found[0]
            except Spoilt:
                continue
            except Missing as error:
                absence = error
        try:
            return msgpack.encode(await self._tables.numbers(batch.id, number))
        except Refused as refusal:
            raise absence or refusal from None

    async def _copy_run(
        self, writer: _Writer, index: Index, source: Index, number: int, has_logged_exchange: bool
    ) -> None:
        for part in _PARTS_OF_A_RUN:
            async for key, data in self._cluster.archive.members(source, part, number):
                await writer.add(part, key, data)
                if part == "figures":
                    index.rowless.append(number)
        if has_logged_exchange:
            for place, data in (await self._exchange(f"{source.batch}-{number}")).items():
                await writer.add("exchange", (number, place), data)
            return
        with suppress(Spoilt):  # only a supplier's replay needs it
            async for key, data in self._cluster.archive.members(source, "exchange", number):
                await writer.add("exchange", key, data)

    async def is_as_logged(self, source: Index, number: int) -> bool:
        """Whether an archived run has the job and the rows of its ended log. Their blocks may differ."""
        archive, run = self._cluster.archive, f"{source.batch}-{number}"
        archived, logged, step = hashlib.sha256(), hashlib.sha256(), 0
        try:
            jobs = [data async for _, data in archive.members(source, "job", number)]
            async for _, block in archive.members(source, "rows", number):
                archived.update(blocks.unpack(block).rows)
                await self._cluster.tasks.pause()
        except Missing:
            return False
        while (page := await self._ask(ReadRows(run, step, _PAGE_BYTES), Rows)).blocks:
            for block in page.blocks:
                logged.update(blocks.unpack(block).rows)
                await self._cluster.tasks.pause()
            step = page.next_step
        has_same_rows = step > 0 and archived.digest() == logged.digest()
        return has_same_rows and jobs == [await self._ask(ReadJob(run, True), bytes)]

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
                return await self._tables.first_job(run), {}, []
            return None, {}, []
        job = await self._ask(ReadJob(run, status.served_step >= 0), bytes)
        exchange = await self._exchange(run) if status.served_step >= 0 else {}
        return job, exchange, (await self._ask(ReadRows(run, 0, _PAGE_BYTES), Rows)).blocks

    async def _exchange(self, run: str) -> dict[int, bytes]:
        """Its records, by their places."""
        if not (head := await self._ask(ReadExchange(run, 0), bytes)):
            return {}
        first, last = msgpack.decode(head, type=ExchangeRecord).parts or (0, -1)
        places = range(first + 1, last + 2)
        return {0: head} | {place: await self._ask(ReadExchange(run, place), bytes) for place in places}

    async def _add_run(
        self,
        writer: _Writer,
        status: RunStatus,
        job: bytes | None,
        exchange: dict[int, bytes],
        page: list[bytes],
    ) -> None:
        number, step = number_of(status.id), 0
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

    async def reduce(self, index: Index, old: Index, names: Sequence[str]) -> str:
        """Into all these archives or, failing that, into any one. The others keep the old files meanwhile."""
        try:
            return await self._reduce(structs.replace(index, pieces={}, unpurged=[]), old, names)
        except Unavailable:
            for name in names if len(names) > 1 else ():
                with suppress(Unavailable):
                    return await self.reduce(index, old, [name])
            raise

    async def _reduce(self, index: Index, old: Index, names: Sequence[str]) -> str:
        """Pieces that lose nothing stay as they are. A batch that loses its rows gets its figures."""
        writer, without = _Writer(self._cluster, index, names, frees_room=True), set(index.without)
        deleted, expires = without.difference(old.without), old.has_rows and not index.has_rows
        index.rowless = [] if expires else sorted(set(old.rowless) - without)
        for part, pieces in old.pieces.items():
            for piece in () if expires and part in ("exchange", "rows", "figures") else pieces:
                if without.issuperset(piece.numbers):
                    continue
                if piece.file in old.unpurged or not deleted.isdisjoint(piece.numbers):
                    left = await self._left_of(old.batch, piece, without) if writer.may_rewrite else None
                    if left == {}:
                        continue
                    if left and (purged := await writer.rewrite(part, left)):
                        piece = purged
                    else:
                        index.unpurged.append(piece.file)
                index.pieces.setdefault(part, []).append(piece)
        if expires:
            numbers = [n for piece in old.pieces.get("status", ()) for n in piece.numbers if n not in without]
            for first in range(0, len(numbers), _RUNS_AT_ONCE):
                some, tasks = numbers[first : first + _RUNS_AT_ONCE], self._cluster.tasks
                for number, figures in [(n, tasks.begin(self._figures(old, n))) for n in some]:
                    await writer.add("figures", (number, 0), msgpack.encode(await figures))
        return await writer.finish(old)

    async def _left_of(self, batch: str, piece: Piece, without: set[int]) -> Members | None:
        try:
            members: Members = await self._cluster.archive.load(batch, piece.file)
        except Unavailable:  # other runs need it, and a sound copy may yet turn up
            return None
        return {key: data for key, data in members.items() if key[0] not in without}

    async def _figures(self, old: Index, number: int) -> Judgement | None:
        """A run whose files are damaged in every archive has none, and holds up no other.

        A file that is merely absent may come back, so the batch's rows wait for it.
        """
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
            except Spoilt:
                return Judgement(error=f"the files of {run} were damaged when its rows expired", refused=True)
            except Missing as error:
                raise Missing(f"{error}, so no rows expire until it is back, or {run} is deleted") from None
            raise
