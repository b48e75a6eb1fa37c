"""Moves ended batches to the archives, expires their rows, and mends their files. See journal/archive.md.

It only adds files. Each batch falls to one broker, but nothing rests on that: if two archive it, both
versions are whole, and the directory takes the first seal.
"""

import logging
import math
from contextlib import suppress
from random import Random
from typing import NamedTuple

from convoy.broker.archive.files import Index
from convoy.broker.archive.stores import Missing
from convoy.broker.cluster.context import Cluster
from convoy.broker.directory.batches import Batch
from convoy.broker.directory.entries import Archived
from convoy.broker.upkeep.archive_turns import ablest
from convoy.broker.upkeep.retention import Retention
from convoy.broker.upkeep.sealing import Sealer, new_index
from convoy.errors import Unavailable
from convoy.log.model import family

log = logging.getLogger(__name__)

PERIOD_S = 2.0
_ROUND_S = 10.0  # then it begins again with the newest batch
_LEAST_REST_S, _MOST_REST_S = 5.0, 60.0  # of a batch that has not ended, or could not be dealt with
_SAMPLE_S = 10.0  # between two files that the cluster reads only to check them
_LOOKS_A_SLICE = 1000


class _Wanted(NamedTuple):
    """What the archives should hold of a batch. The batch is tended again whenever this changes."""

    seal: Archived | None
    rows_days: float | None  # the setting by which its rows are due to go
    archives: dict[str, bytes]  # see `Stores.ready`: one that comes back, or is exchanged, is caught up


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
        self._done: dict[str, _Wanted | None] = {}  # by batch
        self._rests_until_s: dict[str, float] = {}
        self._sampled_s = cluster.tasks.now_s

    async def review(self) -> None:
        cluster, logs, tasks = self._cluster, self._cluster.logs, self._cluster.tasks
        if not (self._stores.all and (able := ablest(cluster))):
            return
        under_way = {family(name) for name in logs.unended() if not logs.ended(name)}
        due, own = list[str](), list[Archived]()

        def look(batch: str) -> None:
            is_own = able[int(batch[1:], 16) % len(able)] == cluster.name
            if is_own and batch in self._directory.seals:
                own.append(self._directory.seals[batch])
            if batch in self._stores.suspects and batch in self._directory.seals:
                is_own, self._done[batch] = True, None
            if is_own and batch not in under_way and self._wanted(batch) not in (None, self._done.get(batch)):
                due.append(batch)

        await tasks.sliced(list(reversed(self._directory.batches)), _LOOKS_A_SLICE, look)
        self.troubles = {batch: self.troubles[batch] for batch in due if batch in self.troubles}
        rested = [batch for batch in due if self._rests_until_s.get(batch, 0.0) <= tasks.now_s]
        began_s = tasks.now_s
        for batch in sorted(rested, key=lambda batch: self._rests_until_s.get(batch, 0.0)):
            if tasks.now_s < began_s + _ROUND_S:
                await self._attempt(batch)
        if own and tasks.now_s >= self._sampled_s + _SAMPLE_S * len(able):
            self._sampled_s = tasks.now_s
            await self._sample(self._random.choice(own))

    async def _sample(self, seal: Archived) -> None:
        """Reads one file from every archive, which makes it a suspect unless all have it intact."""
        with suppress(Unavailable):
            index: Index = await self._archive.load(seal.batch, seal.index)
            file = self._random.choice([seal.index, *sorted(index.files())])
            for name in self._stores.ready:
                with suppress(Unavailable):
                    await self._stores.has_intact(name, seal.batch, file)

    def _wanted(self, batch: str) -> _Wanted | None:
        """None for a deleted batch, whose files are left to `convoy archive prune`."""
        if self._directory.fate(batch) != "committed":
            return None
        seal, rows_days = self._directory.seals.get(batch), None
        if seal and seal.has_rows:
            rows_days = self._retention.rows_due(self._directory.batches[batch], seal.ended_at)
        return _Wanted(seal, rows_days, self._stores.ready)

    async def _attempt(self, batch: str) -> None:
        tasks, began_s = self._cluster.tasks, self._cluster.tasks.now_s
        self._done[batch] = None
        try:
            await self._cluster.directory_log.catch_up()
            if (wanted := self._wanted(batch)) and await self._tend(self._directory.batches[batch], wanted):
                self._done[batch] = wanted
            self.troubles.pop(batch, None)
        except Unavailable as error:
            if not self.troubles:
                log.error("the archive is in trouble: %s", error, extra={"batch": batch})
            self.troubles[batch] = f"batch {batch}: {error}"[:1000]
        self._rests_until_s.pop(batch, None)
        if not self._done[batch]:
            rest_s = min(max(tasks.now_s - began_s, _LEAST_REST_S), _MOST_REST_S)
            self._rests_until_s[batch] = tasks.now_s + rest_s

    async def _tend(self, batch: Batch, wanted: _Wanted) -> bool:
        """False if it must be tried again later."""
        if (seal := wanted.seal) is None:
            if self._directory.has_waiting_successor(batch.id):  # which begins from its logs
                return False
            if (ended_at := await self._retention.ended_unix_s(batch)) == math.inf:
                return False
            self._stores.require_all()
            index = new_index(self._cluster, batch, ended_at)
            return await self._seal(await self._sealer.gather(batch, index), index, wanted)
        if not wanted.archives:  # `Stores.trouble` says why
            return True
        if wanted.rows_days is None:
            await self._mend(seal)
            return True
        with suppress(Missing):  # the sealer says what a lost file means for the figures
            await self._mend(seal)
        self._stores.require_all()
        index = new_index(self._cluster, batch, seal.ended_at)
        old: Index = await self._archive.load(batch.id, seal.index)
        return await self._seal(await self._sealer.expire(index, old), index, wanted)

    async def _mend(self, seal: Archived) -> None:
        """Gives each archive the files that it lacks, or is suspected to. One's failure holds up no other."""
        stores, batch, failure = self._stores, seal.batch, None
        index: Index = await self._archive.load(batch, seal.index)
        suspects = stores.suspects.pop(batch, set())
        for name in stores.ready:
            try:
                sound = await stores.listing(name, batch) - suspects
            except Unavailable as error:
                failure = error
                continue
            for file in (each for each in [*sorted(index.files()), seal.index] if each not in sound):
                try:
                    await stores.mend(name, batch, file)
                except Unavailable as error:
                    failure = error
        if failure:
            raise failure

    async def _seal(self, file: str, index: Index, wanted: _Wanted) -> bool:
        replaces = wanted.seal.index if wanted.seal else None
        if not replaces and self._directory.has_waiting_successor(index.batch):
            return False
        entry = Archived(
            index.batch, file, index.ended_at, index.has_rows, replaces, wanted.rows_days,
            spares_successors=not replaces,
        )  # fmt: skip
        await self._cluster.directory_log.propose(entry)
        if self._directory.seals.get(index.batch) != entry:
            return False
        log.info("batch archived", extra={"batch": index.batch, "rows": index.has_rows})
        return True
