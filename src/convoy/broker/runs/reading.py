"""Serves the jobs and saved rows in the logs that this broker holds, and reads those of any run."""

import hashlib
from collections import deque
from collections.abc import Awaitable, Callable, Container
from contextlib import suppress
from functools import partial
from typing import Any

import numpy as np
from msgspec import msgpack
from numpy.typing import NDArray

from convoy.broker.base.tasks import Tasks
from convoy.broker.cluster.context import Cluster
from convoy.broker.directory import batches
from convoy.broker.directory.directory_log import confirmed
from convoy.broker.runs.run_log import OneLog
from convoy.errors import Refused, Unavailable
from convoy.log.logs import Logs
from convoy.master.runlog import ExchangeRecord, Unreadable, confirmed_step, joined_exchange
from convoy.scenario.model.interface import CELL_BYTES
from convoy.scenario.model.plan import Plan
from convoy.wire.formats.blocks import cut, unpack
from convoy.wire.formats.records import Job, Kind
from convoy.wire.messages.peers import LAST_SPAN, ReadExchange, ReadInputs, ReadJob, ReadRows
from convoy.wire.messages.requests import MAX_DIGEST_BYTES, Rows

_DIGEST_BYTES_A_SLICE = 128 << 10  # packed
_READ_S = 5.0
_RETRY_S = 0.2
_PAGE_BYTES = 256 << 10

_Stored = ReadExchange | ReadJob | ReadRows


def members_of(cluster: Cluster, run: str) -> tuple[str, ...]:
    """Of a committed run."""
    return cluster.logs.members(run) if cluster.logs.holds(run) else cluster.directory.slot(run)[1].members


async def ask_replicas(
    cluster: Cluster,
    question: ReadExchange | ReadInputs | ReadJob | ReadRows,
    answer_type: Any,
    here_first: bool = True,
) -> Any:
    """Asks each in turn about a committed run. None if none answers. For an archived one it may raise."""
    if cluster.directory.seal_of(question.run):
        return await _from_archive(cluster, question) if isinstance(question, _Stored) else None
    own = [cluster.name] if cluster.logs.holds(question.run) and here_first else []
    # Any other broker may hold it by now, if a replica has been replaced.
    for peer in dict.fromkeys([*own, *members_of(cluster, question.run), *cluster.peers.beats]):
        if (answer := await cluster.peers.ask(peer, question, answer_type, _READ_S)) is not None:
            return answer
    return None


async def _from_archive(cluster: Cluster, question: _Stored) -> bytes | Rows:
    async def read(step: int) -> list[bytes]:
        return (await cluster.archive.rows(question.run, step, _DIGEST_BYTES_A_SLICE)).blocks

    if isinstance(question, ReadExchange):
        return await cluster.archive.exchange(question.run, question.place) or b""
    if isinstance(question, ReadJob):
        return await cluster.archive.member("job", question.run)
    digest = await _digest(cluster.tasks, question, read)
    return digest or await cluster.archive.rows(question.run, question.first_step, question.limit_bytes)


async def _digest(
    tasks: Tasks, question: ReadRows, read: Callable[[int], Awaitable[list[bytes]]]
) -> Rows | None:
    """Of the rows, however they are cut into blocks. None if they are none, too many, or not all there."""
    digest, step, end_step = (
        hashlib.sha256(),
        question.first_step,
        question.first_step + question.digest_steps,
    )
    while question.digest_steps and (packed := await read(step)):
        for block in map(unpack, packed):
            row_bytes = block.cells * CELL_BYTES
            if question.digest_steps * row_bytes > MAX_DIGEST_BYTES:
                return None
            first, end = step - block.first_step, end_step - block.first_step
            digest.update(memoryview(block.rows)[first * row_bytes : end * row_bytes])
            if (step := block.first_step + block.count) >= end_step:
                return Rows([], end_step, False, digest.digest())
        await tasks.pause()
    return None


async def exchange_records(run: str, ask: Callable[[ReadExchange], Awaitable[bytes]]) -> dict[int, bytes]:
    """Those of its exchange of initial values, by their places."""
    if not (head := await ask(ReadExchange(run, 0))):
        return {}
    first, last = msgpack.decode(head, type=ExchangeRecord).parts or (0, -1)
    return {0: head} | {place: await ask(ReadExchange(run, place)) for place in range(first + 1, last + 2)}


class Gone(Exception):
    """The run is deleted or lost, has lost its rows to the retention, or is none of this customer's."""


class Cursor:
    """One run's saved rows, a block at a time."""

    def __init__(self, cluster: Cluster, customer: str, run: str, patience_s: float = 0.0) -> None:
        """Its methods raise Gone, or Unavailable once they have had no answer for so long."""
        self._patience_s = patience_s
        self._cluster = cluster
        self._customer = customer
        self._run = run
        self._blocks: deque[bytes] = deque()
        self._first_step = 0
        self._rows: NDArray[np.uint64] = np.empty((0, 0), np.uint64)

    async def _ask(self, question: _Stored, answer_type: Any) -> Any:
        tasks = self._cluster.tasks
        deadline_s = tasks.now_s + self._patience_s
        while tasks.now_s < deadline_s:
            with suppress(Unavailable):
                return await self._ask_once(question, answer_type)
            await tasks.sleep(_RETRY_S)
        return await self._ask_once(question, answer_type)

    async def _ask_once(self, question: _Stored, answer_type: Any) -> Any:
        directory, (batch_id, index) = self._cluster.directory, batches.split(self._run)
        batch = directory.batches.get(batch_id)
        if not batch or batch.customer != self._customer or index not in range(batch.runs):
            raise Gone
        if directory.fate(self._run) != "committed":
            raise Gone
        try:
            answer = await ask_replicas(self._cluster, question, answer_type)
        except Refused:
            raise Gone from None
        if answer is None:
            raise Unavailable(f"run {self._run} cannot be read now")
        return answer

    async def plan(self) -> Plan:
        return msgpack.decode(await self._ask(ReadJob(self._run), bytes), type=Job).plan

    async def exchange(self) -> ExchangeRecord:
        """Of a run that has rows."""
        if not (records := await exchange_records(self._run, partial(self._ask, answer_type=bytes))):
            raise Gone
        head, *parts = records.values()
        return joined_exchange(parts) if parts else msgpack.decode(head, type=ExchangeRecord)

    async def block(self, step: int) -> bytes:
        """The next one, which begins at this step unless it is the first."""
        if not self._blocks:
            self._blocks += (await self._ask(ReadRows(self._run, step, _PAGE_BYTES), Rows)).blocks
        if not self._blocks:
            raise Gone
        return self._blocks.popleft()

    async def rows_from(self, step: int) -> NDArray[np.uint64]:
        """At least one. Steps must not fall from one call to the next."""
        while step >= self._first_step + len(self._rows):
            self._first_step, count, cells, data = unpack(await self.block(step))
            self._rows = np.frombuffer(data, np.uint64).reshape(count, cells)
        return self._rows[step - self._first_step :]


class Reader:
    """An answer of None means that another replica must be asked."""

    def __init__(self, logs: Logs, tasks: Tasks, leading: Container[str]) -> None:
        """Its caller keeps `leading` up to date: the unended logs that this broker leads."""
        self._logs = logs
        self._tasks = tasks
        self._leading = leading

    def read_job(self, question: ReadJob) -> bytes | None:
        logs, run = self._logs, question.run
        if not logs.holds(run) or (question.has_rows and logs.last_mark(run, Kind.ROWS) < 0):
            return None
        records = logs.read(run, Kind.JOB, max(logs.last_mark(run, Kind.JOB), 0), 1)
        return records[0].data if records else None

    def read_exchange(self, question: ReadExchange) -> bytes | None:
        """It is saved before any row."""
        logs, run, place = self._logs, question.run, question.place
        if not logs.holds(run) or logs.last_mark(run, Kind.ROWS) < 0:
            return None
        if (newest := logs.last_mark(run, Kind.EXCHANGE)) < 0:  # any earlier one was taken back
            return b""
        kind, mark = (Kind.EXCHANGE_PART, place - 1) if place else (Kind.EXCHANGE, newest)
        if place == LAST_SPAN and (mark := logs.last_mark(run, kind := Kind.ACCEPTED)) < 0:
            return b""
        records = logs.read(run, kind, mark, 1)
        return records[0].data if records else None

    async def read_rows(self, question: ReadRows) -> Rows | None:
        """Any replica can give rows that it knows are saved. That there are none takes more proof."""
        run, first_step = question.run, question.first_step
        if question.digest_steps and (digest := await self._digest(question)):
            return digest
        if (last_step := self.last_served_step(run)) is None:
            return None
        if last_step < first_step and not self._logs.ended(run):
            proven = run in self._leading and await confirmed(self._logs, [run])
            if not (proven or self._logs.ended(run)) or (last_step := self.last_served_step(run)) is None:
                return None
        if last_step < first_step:
            return Rows([], first_step, self._logs.ended(run))
        blocks, next_step = [], first_step
        for record in self._logs.read(run, Kind.ROWS, first_step, question.limit_bytes):
            if next_step <= last_step:
                blocks.append(record.data if record.mark <= last_step else cut(record.data, last_step))
                next_step = min(record.mark, last_step) + 1
        if not blocks:
            return None  # being repaired
        return Rows(blocks, next_step, self._logs.ended(run) and next_step > last_step)

    def last_served_step(self, run: str) -> int | None:
        """The last row that is saved and confirmed. None if this replica cannot tell."""
        if not self._logs.holds(run):
            return None
        try:
            limit, last_step = confirmed_step(OneLog(self._logs, run)), self._logs.last_mark(run, Kind.ROWS)
        except Unreadable:
            return None
        return last_step if limit is None else min(limit, last_step)

    async def _digest(self, question: ReadRows) -> Rows | None:
        async def read(step: int) -> list[bytes]:
            return [
                each.data for each in self._logs.read(question.run, Kind.ROWS, step, _DIGEST_BYTES_A_SLICE)
            ]

        last_step = self.last_served_step(question.run)
        if last_step is None or last_step < question.first_step + question.digest_steps - 1:
            return None
        return await _digest(self._tasks, question, read)
