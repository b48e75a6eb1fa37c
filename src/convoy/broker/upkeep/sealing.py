"""Writes a batch's files, each of which most machines must read back from every archive."""

from collections import deque
from collections.abc import AsyncIterator, Awaitable
from contextlib import suppress
from typing import Any

from msgspec import msgpack

from convoy.broker.archive import files
from convoy.broker.archive.files import Index, Key, Members, Part, Piece
from convoy.broker.base.replica_placement import majority
from convoy.broker.cluster.context import Cluster
from convoy.broker.directory.backlog import Stage
from convoy.broker.directory.batches import Batch
from convoy.broker.runs.reading import ask_replicas
from convoy.broker.runs.status import Surveyor
from convoy.broker.runs.table_store import TableStore
from convoy.broker.runs.verdicts import Verdicts
from convoy.errors import Refused, Unavailable
from convoy.text import listed
from convoy.wire.formats import blocks
from convoy.wire.messages.peers import ReadBack, ReadJob, ReadRows
from convoy.wire.messages.requests import GetVerdicts, Rows
from convoy.wire.messages.status import ENDED, RunStatus

PIECE_BYTES = 1 << 20  # a reader fetches a whole one. They grow after every 10,000, to keep the index small.
_MEMBER_BYTES = 1000  # what each counts besides its data, so that no piece takes long to open
_PIECES_AT_ONCE = 4
_RUNS_AT_ONCE = 16
_STATUSES_AT_ONCE = 512
_PAGE_BYTES = 1 << 20
_READ_BACK_S = 80.0


async def read_back(cluster: Cluster, question: ReadBack) -> str:
    stores = cluster.archive.stores
    try:
        if lacking := await stores.lacking(question.batch, question.file):
            return f"it finds a new file missing or damaged in {listed(lacking)}, which all must share"
    except Unavailable as error:
        return str(error)
    return "" if stores.all else "its broker.toml names no archive"


async def _store(cluster: Cluster, batch: str, file: str, data: bytes) -> None:
    await cluster.archive.stores.put(batch, file, data)
    machines, problem = cluster.machines(), "too few machines are up"
    # One broker speaks for each machine: this one for its own, and a slow one only if there is no other.
    beats = cluster.peers.beats
    order = sorted(machines.keys() & beats, key=lambda name: (name != cluster.name, beats[name].slow, name))
    needed, confirmed = majority(set(machines.values())), set[str]()
    for name in order:
        if len(confirmed) < needed and machines[name] not in confirmed:
            if (answer := await cluster.peers.ask(name, ReadBack(batch, file), str, _READ_BACK_S)) == "":
                confirmed.add(machines[name])
            else:
                problem = f"{name}: {answer or 'no answer'}"
    if len(confirmed) < needed:
        raise Unavailable(f"most machines must read it back; {problem}")


class _Writer:
    """Gathers members into pieces, and adds those to an index. Each part's keys must come in order."""

    def __init__(self, cluster: Cluster, index: Index) -> None:
        self._cluster = cluster
        self._index = index
        self._open: dict[str, tuple[Members, int]] = {}  # by part, with their size
        self._writing = deque[tuple[str, Awaitable[Piece]]]()

    async def add(self, part: Part, key: Key, data: bytes) -> None:
        members, size_bytes = self._open.pop(part, ({}, 0))
        limit_bytes = PIECE_BYTES * (1 + len(self._index.pieces.get(part, ())) // 10_000)
        if members and size_bytes + len(data) > limit_bytes:
            await self._begin(part, members)
            members, size_bytes = {}, 0
        members[key] = data
        self._open[part] = members, size_bytes + len(data) + _MEMBER_BYTES

    async def write(self, part: str, members: Members) -> Piece:
        file, data = await self._cluster.archive.stores.offload(lambda: files.pack(part, members))
        await _store(self._cluster, self._index.batch, file, data)
        return Piece(file, min(members), max(members))

    async def _begin(self, part: str, members: Members) -> None:
        await self._settle(_PIECES_AT_ONCE - 1)
        self._writing.append((part, self._cluster.tasks.begin(self.write(part, members))))

    async def _settle(self, most: int) -> None:
        while len(self._writing) > most:
            part, writing = self._writing.popleft()
            piece = await writing
            self._index.pieces.setdefault(part, []).append(piece)

    async def finish(self) -> str:
        """Gives the index's file."""
        for part, (members, _) in self._open.items():
            await self._begin(part, members)
        await self._settle(0)
        stores, batch = self._cluster.archive.stores, self._index.batch
        file, data = await stores.offload(lambda: files.pack_index(self._index))
        await _store(self._cluster, batch, file, data)
        for vanished in sorted(self._index.files() - set.intersection(*await stores.listings(batch))):
            await _store(self._cluster, batch, vanished, await stores.get(batch, vanished))
        return file


class Sealer:
    """Fills an empty index, and gives its file once all is stored and read back."""

    def __init__(self, cluster: Cluster, surveyor: Surveyor, tables: TableStore, verdicts: Verdicts) -> None:
        self._cluster = cluster
        self._surveyor = surveyor
        self._tables = tables
        self._verdicts = verdicts

    async def from_logs(self, batch: Batch, index: Index) -> str:
        writer, tasks = _Writer(self._cluster, index), self._cluster.tasks
        for number in range(batch.tables):
            with suppress(Refused):  # its loss was accepted
                numbers = msgpack.encode(await self._tables.numbers(batch.id, number))
                await writer.add("table", (batch.runs + 1 + number, 0), numbers)
        async for some in self._ends(batch):
            for status, start in [(status, tasks.begin(self._start_of(status))) for status in some]:
                await self._add_run(writer, status, *await start)
        return await writer.finish()

    async def has_lost_runs(self, batch: Batch) -> bool:
        async for some in self._ends(batch):
            if any(status.saved_step is None for status in some):
                return True
        return False

    async def _ends(self, batch: Batch) -> AsyncIterator[list[RunStatus]]:
        """A few at a time."""
        runs = self._cluster.directory.runs_of(batch)
        while runs:
            page, runs[:_STATUSES_AT_ONCE] = await self._surveyor.page(runs[:_STATUSES_AT_ONCE])
            if unknown := [status for status in page if status.state not in ENDED]:
                raise Unavailable(f"{unknown[0].id} waits for {listed(unknown[0].waiting_for)}")
            for first in range(0, len(page), _RUNS_AT_ONCE):
                yield page[first : first + _RUNS_AT_ONCE]

    async def _ask(self, question: ReadJob | ReadRows, answer_type: Any) -> Any:
        has_log = self._cluster.directory.log_fate(question.run) == "committed"
        if has_log and (answer := await ask_replicas(self._cluster, question, answer_type)) is not None:
            return answer
        raise Unavailable(f"run {question.run} cannot be read now")

    async def _start_of(self, status: RunStatus) -> tuple[bytes | None, list[bytes]]:
        """Its job and its first blocks."""
        run, directory = status.id, self._cluster.directory
        if status.served_step is None:  # its loss was accepted
            return None, []
        if directory.stage(run) is Stage.DROPPED:
            with suppress(Refused):  # likewise
                return await self._tables.first_job(run), []
            return None, []
        job = await self._ask(ReadJob(run, status.served_step >= 0), bytes)
        return job, (await self._ask(ReadRows(run, 0, _PAGE_BYTES), Rows)).blocks

    async def _add_run(
        self, writer: _Writer, status: RunStatus, job: bytes | None, page: list[bytes]
    ) -> None:
        number, step = int(status.id.rpartition("-")[2]), 0
        end_step = 0 if status.served_step is None else status.served_step + 1
        await writer.add("status", (number, 0), msgpack.encode(status))
        if job is not None:
            await writer.add("job", (number, 0), job)
        while page and (steps := blocks.steps(page[0])).start == step:
            await writer.add("rows", (number, steps[-1]), page.pop(0))
            step = steps.stop
            if not page and step < end_step:
                page = (await self._ask(ReadRows(status.id, step, _PAGE_BYTES), Rows)).blocks
        if step < end_step:
            raise Unavailable(f"the log of {status.id} gave {step:,} rows, and its status has {end_step:,}")

    async def from_archive(self, batch: Batch, index: Index, old: Index) -> str:
        """Pieces that lose nothing stay as they are. A batch that loses its rows gets its figures."""
        writer, deleted = _Writer(self._cluster, index), set(index.without).difference(old.without)
        for part, pieces in old.pieces.items():
            for piece in pieces if index.has_rows or part != "rows" else ():
                if not deleted.isdisjoint(range(piece.first[0], piece.last[0] + 1)):
                    members: Members = await self._cluster.archive.load(batch.id, piece.file)
                    if not (left := {key: data for key, data in members.items() if key[0] not in deleted}):
                        continue
                    piece = await writer.write(part, left)
                index.pieces.setdefault(part, []).append(piece)
        if old.has_rows and not index.has_rows:
            async for some in self._ends(batch):
                steps = {status.id: status.served_step for status in some if status.served_step is not None}
                judged = await self._verdicts.answer(GetVerdicts(steps))
                for run, judgement in zip(steps, judged.judgements, strict=True):
                    await writer.add("figures", (int(run.rpartition("-")[2]), 0), msgpack.encode(judgement))
        return await writer.finish()
