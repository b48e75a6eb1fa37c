"""Takes in the archived batches that the directory has never heard of, as they are newer than its backup."""

import logging
import math
from contextlib import suppress

from msgspec import Raw, msgpack

from convoy.broker.archive.files import Index
from convoy.broker.archive.folder import Folder, look_into
from convoy.broker.archive.stores import Spoilt
from convoy.broker.cluster.context import Cluster
from convoy.broker.directory import batches
from convoy.broker.directory.batches import Batch, Details, Slot
from convoy.broker.directory.entries import Archived, ArchiveRead, TakenIn
from convoy.broker.upkeep.ownership import Access, Ownership, is_settled
from convoy.broker.upkeep.retrieval import Retriever, Unended, fullest, repeat_cancellation
from convoy.errors import Unavailable
from convoy.wire.messages.requests import Act
from convoy.wire.messages.status import RunStatus

log = logging.getLogger(__name__)

PERIOD_S = 1.0
_RETRY_S = 3.0
_AGAIN_S = 60.0  # as files may be copied in at any time


class Intake:
    """Call `review` every PERIOD_S. It also retrieves the batches that the brokers think are under way."""

    def __init__(self, cluster: Cluster, ownership: Ownership, retriever: Retriever) -> None:
        self.trouble = ""
        self._cluster = cluster
        self._directory = cluster.directory
        self._ownership = ownership
        self._retriever = retriever
        self._seen: tuple[int, str, Access] | None = None
        self._due_s = -math.inf
        self._foreign: set[str] = set()  # other clusters' batches

    async def review(self) -> None:
        cluster, ownership = self._cluster, self._ownership
        if not (cluster.archive.stores.all and ownership.is_keeper and is_settled(cluster)):
            self.trouble, self._seen = "", None
            return
        if (now := (cluster.logs.overrides, ownership.era, ownership.access)) != self._seen:
            self._seen, self._due_s, self._foreign = now, -math.inf, set()
        if cluster.tasks.now_s >= self._due_s:
            is_done = await self._scan(ownership.access)
            self._due_s = cluster.tasks.now_s + (_AGAIN_S if is_done else _RETRY_S)

    async def _scan(self, access: Access) -> bool:
        archive, directory = self._cluster.archive, self._directory
        names, left, trouble, is_listed, version = set[str](), list[str](), "", False, directory.version
        for name in access.readable:
            try:
                names.update(await archive.stores.folders(name))
                is_listed |= bool(names or access.readable[name])  # or else it may only lack its mount
            except Unavailable as error:
                trouble = str(error)
        await self._cluster.directory_log.catch_up()
        for batch in sorted(names - directory.seals.keys() - self._foreign):
            try:
                if batches.split(batch) != (batch, None):
                    continue
                if batch not in directory.batches:
                    await self._take_in(await look_into(archive, batch, access.readable), access)
                elif directory.log_fate(batch) == "committed" and (self._may_be_restored() or access.trouble):
                    folder = await look_into(archive, batch, access.readable)
                    if not await self._retriever.retrieve(folder, access) and folder.error:
                        raise folder.error
            except Unended:
                left.append(batch)
            except Unavailable as error:
                trouble = f"batch {batch}: {error}"
                left.append(batch)
        self.trouble = trouble
        if is_listed and directory.unread_but_for(left) != (directory.unread, directory.may_lack_batches):
            await self._cluster.directory_log.propose(ArchiveRead(version, tuple(left)))
        return not (left or trouble or directory.may_lack_batches)

    def _may_be_restored(self) -> bool:
        ownership = self._ownership
        return bool(self._cluster.logs.overrides or ownership.era or ownership.access.was_taken_over)

    async def _take_in(self, folder: Folder, access: Access) -> None:
        cluster = self._cluster
        if not folder.indexes:
            if folder.error:
                raise folder.error
            return
        index = folder.indexes[file := await fullest(cluster, folder)]
        is_own = index.cluster == cluster.archive.cluster_id
        if not (is_own or access.was_taken_over or (not index.cluster and self._may_be_restored())):
            self._foreign.add(folder.batch)
            return
        if index.batch != folder.batch:
            raise Unavailable(f"its folder holds the files of {index.batch}")
        batch = (
            msgpack.decode(index.record, type=Batch) if index.record else await self._rebuild(folder, index)
        )
        seal = Archived(batch.id, file, index.ended_at, index.has_rows, None, was_found=True)
        kept = None if is_own else Act("a restore, as it may be another cluster's", cluster.unix_s())
        await cluster.directory_log.propose(TakenIn(batch, seal, kept))
        await repeat_cancellation(cluster, index)
        log.warning("a batch was taken in from the archive", extra={"batch": batch.id})
        await self._retriever.retrieve(folder, access)

    async def _rebuild(self, folder: Folder, index: Index) -> Batch:
        """For an index that has no record. The batch's key and its submitter are not known."""
        runs = max([*index.without, *(piece.last[0] for piece in index.pieces.get("status", ()))])
        tables = max([runs, *(piece.last[0] for piece in index.pieces.get("table", ()))]) - runs
        slots = [Slot("", 0, 0, (), Raw(msgpack.encode({})), has_rules=True)] * (runs + tables)
        submitted_at, priority = index.ended_at, 0
        archive = self._cluster.archive
        for number in range(1, runs + 1):
            with suppress(Spoilt):
                async for _, data in archive.members(index, "status", number, folder.listings):
                    status = msgpack.decode(data, type=RunStatus)
                    submitted_at, priority = status.submitted_at or submitted_at, status.priority
                    units = Raw(msgpack.encode({name: unit.model for name, unit in status.units.items()}))
                    slots[number - 1] = Slot(status.name, status.steps, 0, (), units, has_rules=True)
            await self._cluster.tasks.pause()
        packed = batches.pack(Details(tuple(slots), []))
        return Batch(
            index.batch, index.customer, index.batch, b"", submitted_at, priority, runs, packed, tables=tables
        )
