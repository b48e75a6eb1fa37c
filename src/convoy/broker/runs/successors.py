"""A new run that goes on from the rows of one that lost most of its brokers. See `upkeep.lost_logs`.

It is the only run of a batch of its own, and is admitted like a run that waits in a large batch. Its master
copies the old run's saved records into its log, in their order, so that it always holds a state that the old
run has had. Then it is led like a run that was paused: placed afresh, replayed, and compared with those rows.
"""

import hashlib
import secrets
from collections.abc import Callable

from msgspec import msgpack, structs

from convoy.broker.cluster.context import Cluster
from convoy.broker.directory import batches
from convoy.broker.directory.batches import Batch, Details, Later
from convoy.broker.directory.state import Directory
from convoy.broker.runs.log_copy import placeless
from convoy.broker.runs.run_log import OneLog
from convoy.broker.runs.table_store import TableStore
from convoy.errors import Refused, Unavailable
from convoy.log.model import Record
from convoy.master.runlog import Unreadable
from convoy.wire.formats.records import Job, Kind
from convoy.wire.messages.peers import ReadEnded, ReadJob

_PAGE_BYTES = 1 << 20
_READ_S = 10.0  # a page waits behind the logs' traffic
_RETRY_S = 0.5
_POLL_S = 0.02
_NOT_COPIED = Kind.JOB, Kind.END, Kind.INHERITED


def batch_for(directory: Directory, run: str) -> Batch:
    """Its id follows from the run's, so that proposing it twice makes one batch."""
    old, slot = directory.slot(run)
    later = Later([slot.name], [0], [structs.replace(slot, name="", members=())], [1])
    details = Details((), [f"it goes on from the rows of {run}, which lost most of its brokers"], later)
    return structs.replace(
        old,
        id=batches.batch_id(int.from_bytes(hashlib.sha256(run.encode()).digest())),
        key=batches.SUCCESSOR_KEY + run,
        digest=b"",
        runs=1,
        later=1,
        tables=0,
        parts=0,
        packed=batches.pack(details),
        disk_use=None,
        secret=secrets.token_bytes(16),
        continues=run,
        name=None,  # like "last", that stands for the whole batch
    )


def why_ended(directory: Directory, run: str) -> str:
    successor = directory.successors.get(run)
    advice = (
        f"It goes on from the rows that are left as the run {successor}" if successor else "Submit it again"
    )
    return f"the run lost most of its brokers, as an operator accepted. {advice}"


def _predecessor(directory: Directory, run: str) -> str:
    return directory.batches[batches.split(run)[0]].continues


def _require_kept(directory: Directory, run: str) -> None:
    if directory.log_fate(run) != "committed":
        raise Refused(f"{run} was deleted before this run had taken over its rows")


async def first_job(cluster: Cluster, tables: TableStore, run: str) -> bytes:
    """Of any run that had to wait for admission. Raises Unavailable while it cannot be had, or Refused."""
    if not (old := _predecessor(cluster.directory, run)):
        return await tables.first_job(run)
    job = await tables.complete(msgpack.decode(await _last_job(cluster, old), type=Job))
    return msgpack.encode(
        structs.replace(job, id=run, batch=batches.split(run)[0], shared={}, first_hosts=(), second_hosts=())
    )


async def _last_job(cluster: Cluster, run: str) -> bytes:
    if cluster.directory.fate(run) == "committed" and cluster.directory.seal_of(run):
        return await cluster.archive.member("job", run)
    _require_kept(cluster.directory, run)
    for peer in list(cluster.peers.beats):
        # Only a copy that has ended is sure to have the newest job.
        if await cluster.peers.ask(peer, ReadEnded(run, 1), list[Record], _READ_S):
            data: bytes | None = await cluster.peers.ask(peer, ReadJob(run), bytes, _READ_S)
            if data:
                return data
    raise Unavailable(f"no broker has the end of {run} yet")


def awaits_rows(cluster: Cluster, run: str) -> bool:
    """Of a run whose log this broker leads."""
    return bool(_predecessor(cluster.directory, run)) and not cluster.logs.last_index(run, Kind.INHERITED)


def read_ended(cluster: Cluster, question: ReadEnded) -> list[Record]:
    logs = cluster.logs
    return logs.read_from(question.log, question.first_index, _PAGE_BYTES) if logs.ended(question.log) else []


async def inherit(cluster: Cluster, run: str, is_ours: Callable[[], bool]) -> None:
    """For the new run's master. It goes on where an earlier master stopped. Raises Refused."""
    logs, tasks, old = cluster.logs, cluster.tasks, _predecessor(cluster.directory, run)

    async def saved(index: int) -> None:
        while is_ours() and logs.saved_index(run) < index:
            await tasks.sleep(_POLL_S)

    try:
        copied, next_index, has_ended = await _count_copied(cluster, run), 1, False
        while is_ours() and not has_ended:
            _require_kept(cluster.directory, old)
            page, index = await _page(cluster, ReadEnded(old, next_index)), 0
            for record in page if is_ours() else ():
                next_index, has_ended = record.index + 1, record.kind == Kind.END
                if record.kind not in _NOT_COPIED and (copied := copied - 1) < 0:
                    index = logs.append(run, record.kind, record.mark, record.data)
            await saved(index)
        if is_ours():
            logs.append(run, Kind.PLACES, 0, placeless(OneLog(logs, run), cluster.unix_s()))
            await saved(logs.append(run, Kind.INHERITED, 0, b""))
    except (Unavailable, Unreadable):  # a record of its own is being repaired
        await tasks.sleep(_RETRY_S)


async def _page(cluster: Cluster, question: ReadEnded) -> list[Record]:
    for peer in list(cluster.peers.beats):
        page: list[Record] | None = await cluster.peers.ask(peer, question, list[Record], _READ_S)
        if page:
            return page
    await cluster.tasks.sleep(_RETRY_S)
    return []


async def _count_copied(cluster: Cluster, run: str) -> int:
    logs, count, index = cluster.logs, 0, 0
    while index < max(logs.last_index(run, kind) for kind in Kind):
        if not (records := logs.read_from(run, index + 1, _PAGE_BYTES)):
            raise Unavailable(f"a record of {run} is being repaired")
        count, index = count + sum(each.kind not in _NOT_COPIED for each in records), records[-1].index
        await cluster.tasks.pause()
    return count
