"""Compares each rerun's saved rows with its original's, before it may finish.

No platform names all that a model takes from its host, so only the rows can show that the bits are the same.
"""

import math
from collections import Counter

import numpy as np
from numpy.typing import NDArray

from convoy.broker.cluster.context import Cluster
from convoy.broker.runs.reading import Cursor, Gone
from convoy.errors import Unavailable
from convoy.master.leadership import Comparison
from convoy.scenario.model.definition import Original
from convoy.scenario.model.plan import Plan
from convoy.text import quoted
from convoy.wire.formats.records import Job

PERIOD_S = 0.1
_AT_ONCE = 16
_RETRY_S = 1.0


def _pairs(old: Plan, new: Plan) -> tuple[list[str], NDArray[np.intp], NDArray[np.intp]]:
    """For each cell that both have: its column, and its place in either row.

    Units may be grouped otherwise, and a text may have more room. That begins with its length.
    """
    earlier = {column.name: column for column in old.columns if column.cell < old.row_cells}
    names, old_cells, new_cells = list[str](), list[int](), list[int]()
    for column in new.columns:
        if (other := earlier.get(column.name)) and (elements := math.prod(column.variable.shape)):
            width = min(other.variable.cells, column.variable.cells) // elements
            names += [column.name] * (elements * width)
            for cells, each in (old_cells, other), (new_cells, column):
                starts = range(each.cell, each.cell + each.variable.cells, each.variable.cells // elements)
                cells += (cell for start in starts for cell in range(start, start + width))
    return names, np.array(old_cells, np.intp), np.array(new_cells, np.intp)


class Reruns:
    """Call `review` every PERIOD_S."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._busy: dict[str, bool] = {}  # by run: whether its original is archived
        self._resting: set[str] = set()  # their originals are out of reach, and must hold up no others

    async def review(self) -> None:
        """Reruns of archived runs have places of their own, as a hanging archive fills them all."""
        taken = Counter(self._busy.values())
        for job, last_step in self._cluster.masters.uncompared():
            is_archived = bool(job.original and self._cluster.directory.seal_of(job.original.run))
            if taken[is_archived] < _AT_ONCE and job.id not in self._busy and job.id not in self._resting:
                taken[is_archived] += 1
                self._busy[job.id] = is_archived
                self._cluster.tasks.spawn(self._settle(job, last_step))

    async def _settle(self, job: Job, last_step: int) -> None:
        try:
            self._cluster.masters.note_compared(job.id, await self._compare(job, last_step))
        except Unavailable:
            pass
        finally:
            del self._busy[job.id]
            self._resting.add(job.id)
            self._cluster.tasks.sleep(_RETRY_S).when_done(lambda: self._resting.discard(job.id))

    async def _compare(self, job: Job, last_step: int) -> Comparison:
        original = job.original
        assert original
        try:
            difference = await self._difference(job, original, last_step)
        except Gone:
            return Comparison(
                f"Its rows were not compared with those of {quoted(original.run)}, which is gone."
            )
        if not difference:
            return Comparison()
        said = f"It does not have the bits of {original.run}, which it repeats: {difference}."
        if original.state == "failed":  # what was wrong with that one may have been mended
            return Comparison(f"{said} That run had failed.")
        release = "" if job.plan.edition else ", or the earlier release of Convoy stepped a model differently"
        return Comparison(
            f"{said} Something that a model takes from its host has changed, such as a library or a file"
            f"{release}. To accept today's results, use `convoy rerun --current-models`.",
            fails=True,
        )

    async def _difference(self, job: Job, original: Original, last_step: int) -> str | None:
        old, new = (Cursor(self._cluster, job.customer, run) for run in (original.run, job.id))
        step, end_step = 0, min(original.last_step, last_step) + 1
        if end_step > 0:
            await old.rows_from(0)  # first, as a lost run has no job either
            names, old_cells, new_cells = _pairs(await old.plan(), job.plan)
        while step < end_step:
            before, now = await old.rows_from(step), await new.rows_from(step)
            count = min(len(before), len(now), end_step - step)
            if (differs := before[:count, old_cells] != now[:count, new_cells]).any():
                row, cell = divmod(int(differs.argmax()), len(names))
                return f"{names[cell]} differs at step {step + row:,}"
            step += count
            await self._cluster.tasks.pause()
        if last_step < original.last_step or (
            last_step > original.last_step and original.state == "finished"
        ):
            return f"it ends at step {last_step:,}, and that one has rows up to step {original.last_step:,}"
        return None
