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

from convoy.broker.archive import files
from convoy.broker.archive.files import Index
from convoy.broker.archive.stores import Missing
from convoy.broker.cluster.context import Cluster
from convoy.broker.directory.batches import Batch
from convoy.broker.directory.entries import Archived, Deleted
from convoy.broker.upkeep.retention import Retention
from convoy.broker.upkeep.sealing import Sealer
from convoy.errors import Unavailable
from convoy.log.model import family
from convoy.wire.messages.requests import Act

log = logging.getLogger(__name__)

PERIOD_S = 2.0
_ROUND_S = 10.0  # then it begins again with the newest batch
_LEAST_REST_S, _MOST_REST_S = 5.0, 60.0  # of a batch that has not ended, or could not be dealt with
_SAMPLE_S = 10.0  # between two files that the cluster reads only to check them
_LOOKS_A_SLICE = 1000


def _in_doubt(cluster: Cluster, batch: str) -> set[int]:
    """The numbers of the runs that seem deleted, perhaps only because an archive was not mounted."""
    return {index + 1 for index in cluster.directory.seemingly_deleted(batch)}


async def find_again(cluster: Cluster, batch: str, only_more: bool = False) -> bool:
    """Looks for a seal that a restore has made the directory forget. Of several, it takes the fullest.

    With `only_more`, it must be whole, and have a run that seems deleted.
    """
    archive, old = cluster.archive, cluster.directory.seals.get(batch)
    if not archive.stores.all and any(beat.has_archive for beat in cluster.peers.beats.values()):
        raise Unavailable(f"the broker.toml of {cluster.name} names no archive")
    present = set[str]().union(*await archive.stores.listings(batch))
    found: dict[str, Index] = {}
    for file in sorted(file for file in present if files.kind_of(file) == "index"):
        index = await archive.load(batch, file)
        has_more = not _in_doubt(cluster, batch).issubset(index.without)
        if not only_more or (has_more and index.files() <= present):
            found[file] = index
    if not found:
        return False
    file = max(found, key=lambda f: (found[f].files() <= present, found[f].has_rows, -len(found[f].without)))
    index, act = found[file], Act("a request that a restore has undone", cluster.unix_s())
    in_doubt = _in_doubt(cluster, batch)
    for number in index.without:
        if number in in_doubt or cluster.directory.fate(f"{batch}-{number}") == "committed":
            await cluster.directory_log.propose(Deleted(batch, number - 1, act))
    seal = Archived(batch, file, index.ended_at, index.has_rows, old.index if old else None, was_found=True)
    await cluster.directory_log.propose(seal)
    log.warning("a batch was found again in the archive", extra={"batch": batch})
    return True


class _Wanted(NamedTuple):
    """What the directory says that the archives should hold of a batch."""

    seal: Archived | None
    runs: int
    rows_days: float | None  # the setting by which its rows are due to go


class Archivist:
    """Call `review` every PERIOD_S."""

    def __init__(self, cluster: Cluster, sealer: Sealer, retention: Retention, random: Random) -> None:
        self.troubles: dict[str, str] = {}  # by batch
        self._cluster = cluster
        self._directory = cluster.directory
        self._archive, self._stores = cluster.archive, cluster.archive.stores
        self._sealer = sealer
        self._retention = retention
        self._random = random
        self._done: dict[str, _Wanted | None] = {}  # None while it is only begun
        self._rests_until_s: dict[str, float] = {}
        self._sampled_s = self._sought_s = cluster.tasks.now_s

    async def review(self) -> None:
        cluster, logs, tasks = self._cluster, self._cluster.logs, self._cluster.tasks
        able = sorted(name for name, beat in cluster.peers.beats.items() if beat.has_archive)
        # Until an override is settled, runs may yet come back.
        if cluster.name not in able or logs.losses or self._directory.settled_overrides < logs.overrides:
            return
        under_way = {family(name) for name in logs.unended() if not logs.ended(name)}
        due, own, began_s = list[str](), list[Archived](), tasks.now_s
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
        for batch in due:
            if self._rests_until_s.get(batch, 0.0) <= tasks.now_s < began_s + _ROUND_S:
                await self._attempt(batch)
        if sought and tasks.now_s >= self._sought_s + _LEAST_REST_S:
            self._sought_s, self._done[self._random.choice(sought)] = tasks.now_s, None
        if own and tasks.now_s >= self._sampled_s + _SAMPLE_S * len(able):
            self._sampled_s = tasks.now_s
            await self._sample(self._random.choice(own))

    async def _sample(self, seal: Archived) -> None:
        """Reads one file from every archive, which makes it a suspect unless all have it intact."""
        try:
            index: Index = await self._archive.load(seal.batch, seal.index)
            await self._stores.lacking(seal.batch, self._random.choice([seal.index, *sorted(index.files())]))
        except Unavailable:
            self._done[seal.batch] = None

    def _wanted(self, batch_id: str) -> _Wanted | None:
        if (batch := self._directory.batches.get(batch_id)) is None:  # an override has just undone it
            return None
        seal = self._directory.seals.get(batch_id)
        rows_days = self._retention.rows_due(batch, seal.ended_at) if seal and seal.has_rows else None
        return _Wanted(seal, self._directory.count_runs(batch), rows_days)

    async def _attempt(self, batch: str) -> None:
        tasks, began_s = self._cluster.tasks, self._cluster.tasks.now_s
        try:
            await self._cluster.directory_log.catch_up()
            wanted, self._done[batch] = self._wanted(batch), None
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
        """Takes one step. False if the batch has not ended."""
        directory, seal = self._directory, wanted.seal
        if directory.seemingly_deleted(batch.id) and await find_again(self._cluster, batch.id, True):
            return True
        if not wanted.runs:
            acts = directory.deletions.get(batch.id, {})
            if None in acts or len(acts) == batch.runs:  # and was not merely inferred, after an override
                present = set[str]().union(*await self._stores.listings(batch.id))
                await self._stores.delete(batch.id, (f for f in present if files.kind_of(f) or _is_draft(f)))
            return True
        new = Index(batch=batch.id, customer=batch.customer, ended_at=seal.ended_at if seal else math.inf)
        new.without = sorted(index + 1 for index in directory.deleted_runs(batch.id))
        if seal is None:
            new.ended_at = await self._retention.ended_unix_s(batch)
            if new.ended_at == math.inf:
                return False
            may_be_there = self._cluster.logs.overrides and await self._sealer.has_lost_runs(batch)
            if may_be_there and await find_again(self._cluster, batch.id):
                return True
            file = await self._sealer.from_logs(batch, new)
        else:
            try:
                old: Index = await self._archive.load(batch.id, seal.index)
            except Missing:
                if await find_again(self._cluster, batch.id):
                    return True
                raise
            new.has_rows = old.has_rows and wanted.rows_days is None
            if (new.without, new.has_rows) == (old.without, old.has_rows):
                await self._tidy(seal, old)
                return True
            file = await self._sealer.from_archive(batch, new, old)
        replaces = seal.index if seal else None
        entry = Archived(batch.id, file, new.ended_at, new.has_rows, replaces, wanted.rows_days)
        await self._cluster.directory_log.propose(entry)
        if directory.seals.get(batch.id) != entry:
            return False
        log.info("batch archived", extra={"batch": batch.id, "runs": wanted.runs, "rows": new.has_rows})
        return True

    async def _tidy(self, seal: Archived, index: Index) -> None:
        """Removes what has been deleted, and copies to each archive what only others have."""
        batch, needed = seal.batch, index.files() | {seal.index}
        listings = await self._stores.listings(batch)
        if not seal.was_found:
            strays = sorted(set[str]().union(*listings) - needed)
            await self._stores.delete(batch, [file for file in strays if await self._is_void(file, index)])
        suspects = self._stores.suspects.pop(batch, set()) | (needed - set.intersection(*listings))
        lost = None
        for file in sorted(needed & suspects, key=lambda file: (file == seal.index, file)):
            try:
                await self._stores.mend(batch, file)
            except Missing as error:
                lost = error
        if lost:
            raise lost

    async def _is_void(self, file: str, index: Index) -> bool:
        """Whether it holds what this index has given up, so that no later one can name it."""
        kind = files.kind_of(file)
        if kind is None or (kind == "rows" and not index.has_rows):
            return kind is not None or _is_draft(file)
        deleted = set(index.without) - _in_doubt(self._cluster, index.batch)
        with suppress(Missing):
            other = await self._archive.load(index.batch, file)
            if isinstance(other, Index):
                return other.has_rows > index.has_rows or not deleted.issubset(other.without)
            return any(number in deleted for number, _ in other)
        return False


def _is_draft(file: str) -> bool:
    """A broker that is still writing it will begin again."""
    return file.endswith(".draft")
