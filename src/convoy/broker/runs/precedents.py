"""Reads each scouted loop the rows of its company's latest earlier run of the same name."""

from functools import partial
from itertools import islice

from convoy.broker.base.tasks import Future
from convoy.broker.cluster.context import Cluster
from convoy.broker.directory import batches
from convoy.broker.runs.reading import Cursor, Gone
from convoy.errors import Unavailable
from convoy.master.scouts.precedent import Precedent
from convoy.wire.formats.cache import Cache
from convoy.wire.formats.records import Job

_PERIOD_S = 0.1
_MOST_BATCHES, _MOST_RUNS = 2000, 200_000  # through which it looks back: all companies', and its own
_KEPT_BYTES, _NAME_BYTES = 64 << 20, 200


class Precedents:
    """Looks for a run's earlier one when this broker becomes its master."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._followed: set[str] = set()
        self._earlier = Cache[str, dict[str, str]](_KEPT_BYTES)  # by batch, then by the name of a run
        self._searches: dict[str, Future[dict[str, str]]] = {}  # likewise, while they go on

    def note_led(self, job: Job) -> None:
        if job.scouts and job.id not in self._followed:
            self._followed.add(job.id)
            self._cluster.tasks.spawn(self._follow(job))

    async def _follow(self, job: Job) -> None:
        tasks = self._cluster.tasks
        try:
            if job.batch not in self._searches:
                self._searches[job.batch] = tasks.spawn(self._earlier_runs(job))
                self._searches[job.batch].when_done(partial(self._searches.__delitem__, job.batch))
            run = (await self._searches[job.batch]).get(job.plan.name)
            cursors: dict[Precedent, Cursor] = {}
            while run and (loops := self._cluster.masters.precedents(job.id)) is not None:
                cursors = {each: cursor for each, cursor in cursors.items() if each in loops}
                for precedent in loops:
                    try:
                        if precedent not in cursors:
                            cursors[precedent] = Cursor(self._cluster, job.customer, run)
                            precedent.begin(await cursors[precedent].plan())
                        await self._read(precedent, cursors[precedent])
                    except (Gone, Unavailable):
                        precedent.is_read = True
                await tasks.sleep(_PERIOD_S)
        finally:
            self._followed.remove(job.id)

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
        while precedent.wants_rows:
            step = precedent.end_step + 1
            precedent.add(step, await cursor.rows_from(step))
            await self._cluster.tasks.pause()
