"""Reads each scouted loop the rows of its company's latest earlier run of the same name."""

from itertools import islice

from convoy.broker.cluster.context import Cluster
from convoy.broker.directory import batches
from convoy.broker.runs.reading import Cursor, Gone
from convoy.errors import Unavailable
from convoy.master.scouts.precedent import Precedent
from convoy.wire.formats.cache import Cache
from convoy.wire.formats.records import Job

PERIOD_S = 0.1
_MOST_BATCHES, _MOST_RUNS = 2000, 200_000  # through which it looks back: all companies', and its own
_KEPT_BYTES, _NAME_BYTES = 64 << 20, 200


class Precedents:
    """Call `review` every PERIOD_S."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._cursors: dict[Precedent, Cursor] = {}
        self._busy: set[Precedent] = set()
        self._earlier = Cache[str, dict[str, str]](_KEPT_BYTES)  # by batch, then by the name of a run

    async def review(self) -> None:
        jobs = dict(self._cluster.masters.precedents())
        self._cursors = {each: cursor for each, cursor in self._cursors.items() if each in jobs}
        for precedent, job in jobs.items():
            if precedent.wants_rows and precedent not in self._busy:
                if precedent in self._cursors or (run := (await self._earlier_runs(job)).get(job.plan.name)):
                    self._busy.add(precedent)
                    cursor = self._cursors.get(precedent) or Cursor(self._cluster, job.customer, run or "")
                    self._cluster.tasks.spawn(self._read(precedent, cursor))
                else:
                    precedent.end()

    async def _earlier_runs(self, job: Job) -> dict[str, str]:
        if (found := self._earlier.get(job.batch)) is not None:
            return found
        found, cancelled = {}, dict[str, str]()  # the latter may have no rows, so they come second
        directory, all_batches = self._cluster.directory, self._cluster.directory.batches
        if (own := all_batches.get(job.batch)) and own.packed and not own.cold:
            wanted, runs = set(own.run_names()), 0
            for batch in list(islice(reversed(all_batches.values()), _MOST_BATCHES)):
                if batch.customer == own.customer and batch.packed and batch.submitted_at < own.submitted_at:
                    cut, gone = (
                        acts.get(batch.id, {}) for acts in (directory.cancellations, directory.deletions)
                    )
                    for index, name in enumerate(batch.run_names()):
                        if name in wanted and index not in gone:
                            runs_by_name = cancelled if None in cut or index in cut else found
                            runs_by_name.setdefault(name, batches.run_id(batch.id, index))
                    wanted -= found.keys()
                    if not wanted or (runs := runs + batch.runs) > _MOST_RUNS:
                        break
                    await self._cluster.tasks.pause()
        found = cancelled | found
        self._earlier.put(job.batch, found, len(found) * _NAME_BYTES)
        return found

    async def _read(self, precedent: Precedent, cursor: Cursor) -> None:
        try:
            if precedent not in self._cursors:
                self._cursors[precedent] = cursor
                precedent.begin(await cursor.plan())
            while precedent.wants_rows:
                step = precedent.end_step + 1
                precedent.add(step, await cursor.rows_from(step))
                await self._cluster.tasks.pause()
        except (Gone, Unavailable):
            precedent.is_read = True
        finally:
            self._busy.remove(precedent)
