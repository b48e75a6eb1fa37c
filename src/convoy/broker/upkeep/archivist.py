"""Moves ended batches to the archives, and keeps those in step with the directory. See journal/archive.md.

Each batch falls to one broker, but nothing rests on that: two that seal it write the same files, and the
directory takes the first record. A file is removed only for holding what somebody has deleted, never for
being unknown, as a restore may have made the directory forget it.
"""

import logging
import math
from contextlib import suppress
from random import Random
from typing import NamedTuple

from convoy.broker.archive.files import Index
from convoy.broker.archive.folder import Folder, look_into
from convoy.broker.archive.stores import Missing
from convoy.broker.cluster.context import Cluster
from convoy.broker.directory.batches import Batch
from convoy.broker.directory.entries import Archived
from convoy.broker.upkeep.ownership import Access, Ownership, is_settled
from convoy.broker.upkeep.retention import Retention
from convoy.broker.upkeep.retrieval import Retriever, Unended
from convoy.broker.upkeep.sealing import Sealer, new_index
from convoy.broker.upkeep.tidying import Tidier
from convoy.errors import Unavailable
from convoy.log.model import family

log = logging.getLogger(__name__)

PERIOD_S = 2.0
_ROUND_S = 10.0  # then it begins again with the newest batch
_LEAST_REST_S, _MOST_REST_S = 5.0, 60.0  # of a batch that has not ended, or could not be dealt with
_SAMPLE_S = 10.0  # between two files that the cluster reads only to check them
_SURVEY_S = 2.0  # between two looks that the cluster takes at the archives' marks, if it has no work
_LOOKS_A_SLICE = 1000


class _Wanted(NamedTuple):
    """What the directory says that the archives should hold of a batch."""

    seal: Archived | None
    runs: int
    rows_days: float | None  # the setting by which its rows are due to go
    access: Access  # so that an archive that comes back, or is exchanged, is caught up
    overrides: int


class Archivist:
    """Call `review` every PERIOD_S."""

    def __init__(
        self,
        cluster: Cluster,
        ownership: Ownership,
        sealer: Sealer,
        retriever: Retriever,
        retention: Retention,
        random: Random,
    ) -> None:
        self.troubles: dict[str, str] = {}  # by batch
        self._cluster = cluster
        self._directory = cluster.directory
        self._archive, self._stores = cluster.archive, cluster.archive.stores
        self._ownership = ownership
        self._sealer = sealer
        self._retriever = retriever
        self._tidier = Tidier(cluster, ownership)
        self._retention = retention
        self._random = random
        self._done: dict[str, _Wanted | None] = {}  # None while it is only begun
        self._rests_until_s: dict[str, float] = {}
        self._sampled_s = self._sought_s = cluster.tasks.now_s
        self._surveyed_s = -math.inf

    async def review(self) -> None:
        cluster, logs, tasks = self._cluster, self._cluster.logs, self._cluster.tasks
        able = self._ownership.ablest()
        if not (self._stores.all and able and is_settled(cluster)):
            return
        access = self._ownership.access
        if access.trouble or access.awaits_claim or tasks.now_s >= self._surveyed_s + _SURVEY_S * len(able):
            await self._ownership.survey()
            self._surveyed_s = tasks.now_s
        under_way = {family(name) for name in logs.unended() if not logs.ended(name)}
        due, own = list[str](), list[Archived]()
        sought: list[str] = []

        def look(batch: str) -> None:
            is_own = able[int(batch[1:], 16) % len(able)] == cluster.name
            if is_own and batch in self._directory.seals:
                own.append(self._directory.seals[batch])
            if is_own and self._directory.seemingly_deleted(batch):
                sought.append(batch)
            # What this broker wrote while the batch fell to it may have come after another's clean-up.
            is_own |= batch in self._done and batch in self._directory.deletions
            if batch in self._stores.suspects and batch in self._directory.seals:
                is_own, self._done[batch] = True, None
            if is_own and batch not in under_way and self._done.get(batch) != self._wanted(batch):
                due.append(batch)

        await tasks.sliced(list(reversed(self._directory.batches)), _LOOKS_A_SLICE, look)
        self.troubles = {batch: self.troubles[batch] for batch in due if batch in self.troubles}
        rested = [batch for batch in due if self._rests_until_s.get(batch, 0.0) <= tasks.now_s]
        if rested:
            await self._ownership.survey()
        began_s = tasks.now_s
        for batch in sorted(rested, key=lambda batch: self._rests_until_s.get(batch, 0.0)):
            if tasks.now_s < began_s + _ROUND_S:
                await self._attempt(batch)
        if sought and tasks.now_s >= self._sought_s + _LEAST_REST_S:
            self._sought_s, self._done[self._random.choice(sought)] = tasks.now_s, None
        if own and tasks.now_s >= self._sampled_s + _SAMPLE_S * len(able):
            self._sampled_s = tasks.now_s
            await self._sample(self._random.choice(own))

    async def _sample(self, seal: Archived) -> None:
        """Reads one file from every archive, which makes it a suspect unless all have it intact.

        The batch is also tended again if its folder has other files, as they may have been copied in since.
        """
        try:
            index: Index = await self._archive.load(seal.batch, seal.index)
        except Unavailable:
            self._done[seal.batch] = None
            return
        file = self._random.choice([seal.index, *sorted(index.files())])
        for name in self._ownership.access.writable:
            with suppress(Unavailable):
                await self._stores.has_intact(name, seal.batch, file)
        for name in self._ownership.access.readable:
            with suppress(Unavailable):
                if await self._stores.listing(name, seal.batch) - index.files() - {seal.index}:
                    self._done[seal.batch] = None

    def _wanted(self, batch_id: str) -> _Wanted | None:
        if (batch := self._directory.batches.get(batch_id)) is None:  # an override has just undone it
            return None
        seal = self._directory.seals.get(batch_id)
        rows_days = None
        if seal and (seal.has_rows or seal.was_found):
            rows_days = self._retention.rows_due(batch, seal.ended_at)
        runs = self._directory.count_runs(batch)
        return _Wanted(seal, runs, rows_days, self._ownership.access, self._cluster.logs.overrides)

    async def _attempt(self, batch: str) -> None:
        tasks, began_s = self._cluster.tasks, self._cluster.tasks.now_s
        try:
            await self._cluster.directory_log.catch_up()
            wanted, self._done[batch] = self._wanted(batch), None
            with suppress(Unended):
                if wanted and await self._tend(self._directory.batches[batch], wanted):
                    self._done[batch] = wanted
            self.troubles.pop(batch, None)
        except Unavailable as error:
            if not self.troubles:
                log.error("the archive is in trouble: %s", error, extra={"batch": batch})
            self.troubles[batch] = f"batch {batch}: {error}"[:1000]
        self._rests_until_s.pop(batch, None)
        if not self._done.get(batch):
            rest_s = min(max(tasks.now_s - began_s, _LEAST_REST_S), _MOST_REST_S)
            self._rests_until_s[batch] = tasks.now_s + rest_s

    async def _tend(self, batch: Batch, wanted: _Wanted) -> bool:
        """Takes one step. False if the directory has not taken it. Raises Unended."""
        directory, seal, access = self._directory, wanted.seal, wanted.access
        ended_at = await self._retention.ended_unix_s(batch)
        if ended_at == math.inf and not directory.seemingly_deleted(batch.id):
            raise Unended
        folder = await look_into(self._archive, batch.id, access.readable)
        if not wanted.runs:
            acts = directory.deletions.get(batch.id, {})
            if None in acts or len(acts) == batch.runs:  # and was not merely inferred, after an override
                await self._tidier.clear(folder)
            elif directory.seemingly_deleted(batch.id):
                others = {index + 1 for index in range(batch.runs) if index not in acts}
                if folder.error or not folder.indexes:
                    await self._tidier.free_unindexed(folder)
                elif all(others.issubset(index.without) for index in folder.indexes.values()):
                    await self._tidier.clear(folder)
                    return True
                await self._retriever.retrieve(folder, access)
            return True
        await self._tidier.free(folder, rows_too=False)
        if await self._retriever.retrieve(folder, access) or wanted != self._wanted(batch.id):
            return wanted != self._wanted(batch.id)
        index = new_index(self._cluster, batch, ended_at, access)
        if seal:
            return await self._tend_sealed(folder, seal, index, wanted)
        if ended_at == math.inf:
            raise Unended
        if folder.error or access.trouble:
            raise folder.error or Unavailable(access.trouble)
        return await self._seal(await self._sealer.gather(batch, index, {}), index, wanted)

    async def _tend_sealed(self, folder: Folder, seal: Archived, new: Index, wanted: _Wanted) -> bool:
        if not (names := [name for name in wanted.access.writable if name in folder.listings]):
            self._stores.suspects.pop(seal.batch, None)
            if folder.error:
                raise folder.error
            return True
        if (old := folder.indexes.get(seal.index)) is None:
            await self._tidier.free_unindexed(folder)
            raise folder.error or Missing(f"{seal.batch}/{seal.index} is missing or damaged in every archive")
        new.has_rows = old.has_rows and wanted.rows_days is None
        # An index without rows may be one whose seal a `keep` had made void.
        rows_too = not old.has_rows and (not seal.was_found or wanted.rows_days is not None)
        owned = [name for name in names if name in wanted.access.owned]
        has_more = (new.without, new.has_rows) != (old.without, old.has_rows)
        if owned and (has_more or await self._can_purge(folder, old)):
            if len(folder.indexes) > 1:  # the last step's old files make room for this one
                with suppress(Unavailable):
                    await self._tidier.tidy(folder, seal.index, owned, rows_too)
            return await self._seal(await self._sealer.reduce(new, old, owned), new, wanted)
        await self._tidier.tidy(folder, seal.index, names, rows_too)
        return True

    async def _can_purge(self, folder: Folder, index: Index) -> bool:
        for file in index.unpurged:
            with suppress(Unavailable):
                return bool(await self._archive.load(index.batch, file, folder.holders(file)))
        return False

    async def _seal(self, file: str, index: Index, wanted: _Wanted) -> bool:
        replaces = wanted.seal.index if wanted.seal else None
        # Rows that a found index merely lacks are not given up by deleting some other run.
        was_found = bool(wanted.seal and wanted.seal.was_found and not (index.has_rows or wanted.rows_days))
        entry = Archived(
            index.batch, file, index.ended_at, index.has_rows, replaces, wanted.rows_days, was_found
        )
        await self._cluster.directory_log.propose(entry)
        if self._directory.seals.get(index.batch) != entry:
            return False
        log.info("batch archived", extra={"batch": index.batch, "runs": wanted.runs, "rows": index.has_rows})
        return True
