"""One run's values, read as a stream."""

import copy
from collections.abc import Callable, Iterable, Iterator
from os import PathLike
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
import numpy as np
import pyarrow as pa

from convoy.client.base.files import Written, stopping
from convoy.client.base.wording import unfinished
from convoy.client.results import columns, export
from convoy.client.results.columns import Cells
from convoy.client.results.inputs import Inputs
from convoy.client.results.manifest import MANIFEST_KEY, Digest, Manifest, describe
from convoy.client.results.selection import Selection
from convoy.errors import ConvoyError, Unavailable
from convoy.scenario.model.interface import CELL_BYTES
from convoy.scenario.model.plan import Plan
from convoy.scenario.resolve import dates
from convoy.scenario.semantics.table_sampling import all_rows
from convoy.wire.formats.records import Branch
from convoy.wire.messages.status import State, Warnings

if TYPE_CHECKING:
    import pandas

BATCH_BYTES = 16 << 20
# Each batch costs time for each column. With fewer rows, the time would grow as the width squared.
LEAST_BATCH_ROWS = 256

Blocks = Callable[[int], Iterable[tuple[int, int, bytes]]]
"""Given a step, consecutive (first step, count, saved rows) that begin at or before it."""


class Result:
    """The selected signals and rows of a run. They are fetched anew for each read.

    It holds the rows that were saved when it was made, so every read gives the same.
    """

    def __init__(
        self,
        plan: Plan,
        blocks: Blocks,
        last_step: int,
        selection: Selection,
        run: str | None = None,
        batch: str | None = None,
        stopped_by: str | None = None,
        state: State = "finished",
        error: str | None = None,
        warnings: Callable[[], dict[str, Warnings]] = dict,
        inputs: Inputs | None = None,
        on_one_host: Iterable[str] = (),
        start_from: Branch | None = None,
    ) -> None:
        """`warnings` is asked once the rows have been read, as a reference result is computed only then."""
        self.state, self.error = state, error  # of its run
        self._warnings = warnings
        self.plan = plan
        self.run = run
        self.batch = batch
        self.stopped_by = stopped_by  # why the run finished early, if it did
        self.on_one_host = list(on_one_host)
        self.start_from = start_from
        self.selection = selection
        self.columns = selection.columns(plan, inputs.columns if inputs else ())
        names = {column.name for column in self.columns if column.variable.cells}
        self._inputs = inputs if inputs and any(each.name in names for each in inputs.columns) else None
        self.steps = selection.steps(plan, last_step)
        self.schema: pa.Schema = columns.schema(self.columns)
        self.has_table_columns = bool(plan.tables) and any(
            column.cell >= plan.row_cells and column.variable.cells for column in self.columns
        )
        self._blocks = blocks
        self._digest: str | None = None

    def __repr__(self) -> str:
        caveat = "" if self.state == "finished" else f"; the run {unfinished(self.state)}"
        return f"<Result {self.plan.name!r}: {len(self.steps):,} rows of {len(self.columns)} signals{caveat}>"

    @property
    def spacing_s(self) -> float:
        """The time between two of its rows."""
        return self.steps.step * self.plan.step_s

    def thinned(self, every: int) -> "Result":
        """With only every so many of its rows, from the first."""
        fewer = copy.copy(self)
        fewer.selection = msgspec.structs.replace(self.selection, every=self.selection.every * every)
        fewer.steps, fewer._digest = self.steps[::every], None
        return fewer

    def batches(self, batch_rows: int | None = None) -> Iterator[pa.RecordBatch]:
        """The rows in batches of `batch_rows`, or of about 16 MB."""
        digest = Digest(self.columns)
        done = 0
        for rows in self.cells(batch_rows or self.batch_rows):
            batch = self.record_batch(rows, done)
            digest.update(batch)
            done += len(rows)
            yield batch
        self._digest = digest.text()

    def record_batch(self, rows: Cells, first_row: int) -> pa.RecordBatch:
        """One of the pieces that `cells` gives, after `first_row` rows of others."""
        steps = self.steps[first_row : first_row + len(rows)]
        times_s = np.arange(steps.start, steps.stop, steps.step, dtype=np.float64) * self.plan.step_s
        return columns.record_batch(self.columns, self.schema, times_s, rows)

    @property
    def batch_rows(self) -> int:
        cells = 1 + self.plan.row_cells + (self._inputs.cells if self._inputs else 0)
        return max(BATCH_BYTES // (cells * CELL_BYTES), LEAST_BATCH_ROWS)

    def manifest(self) -> Manifest:
        """This reads all the rows, unless they have been read before."""
        if self._digest is None:
            for _ in self.batches():
                pass
        assert self._digest is not None
        return Manifest(
            run=self.run,
            batch=self.batch,
            scenario=describe(self.plan),
            selection=self.selection,
            rows=len(self.steps),
            partial=self.state != "finished",
            digest=self._digest,
            stopped_by=self.stopped_by,
            state=self.state,
            error=self.error,
            on_one_host=self.on_one_host,
            start_from=self.start_from,
            warnings=self._warnings(),
            date=dates.as_text(self.plan.date) if self.plan.date else None,
        )

    def table(self) -> pa.Table:
        """All the rows in memory, with the manifest in the schema's metadata."""
        table = pa.Table.from_batches(self.batches(), self.schema)
        return table.replace_schema_metadata({MANIFEST_KEY: self.manifest().to_json()})

    def dataframe(self) -> "pandas.DataFrame":
        """All the rows in memory, with the columns' units in `attrs["units"]`, and `attrs["manifest"]`."""
        frame = self.table().to_pandas()
        frame.attrs["manifest"] = msgspec.json.decode(self.manifest().to_json())
        frame.attrs["units"] = {"time": "s"} | {
            c.name: c.variable.unit for c in self.columns if c.variable.unit
        }
        return frame

    def write(self, path: str | PathLike[str], *, units: bool = False) -> Written:
        """Write `.parquet`, `.csv`, `.mf4` or `.mat`. The file appears whole or not at all.

        With `units`, a CSV file's headings end in their units. The other formats always have those.
        """
        export.write(self, Path(path), units)
        return self.written(path)

    def written(self, path: str | PathLike[str]) -> Written:
        manifest = self.manifest()
        content = manifest.rows, manifest.partial, manifest.digest
        return Written(self.plan.name, self.run, str(path), *content, None, self.state, manifest.warnings)

    def cells(self, batch_rows: int) -> Iterator[Cells]:
        """The wanted rows as they were saved, cut into equal batches whatever blocks they came in."""
        held: list[Cells] = []
        count = 0
        for piece in self._pieces():
            while count + len(piece) >= batch_rows:
                yield np.concatenate([*held, piece[: batch_rows - count]])
                piece, held, count = piece[batch_rows - count :], [], 0
            if len(piece):
                held.append(piece if self.steps.step == 1 else piece.copy())  # a view would pin its block
                count += len(piece)
        if held:
            yield np.concatenate(held)

    def _rows_from(self, step: int) -> Iterator[tuple[int, Cells]]:
        """Consecutive blocks, each with its first step. They end where one is missing."""
        for first_step, count, data in self._blocks(step):
            if stopping.is_set():
                raise ConvoyError(f"{self.plan.name}: was not read to its end, as this process is stopping")
            if first_step > step:
                return
            rows = np.frombuffer(data, "<u8").reshape(count, self.plan.row_cells)
            if self.has_table_columns:
                rows = np.hstack([rows, all_rows(self.plan, first_step, count)])
            step = max(step, first_step + count)
            yield first_step, rows
            if step > self.steps[-1]:  # a reference would compute on, or report its end as a failure
                return

    def _pieces(self) -> Iterator[Cells]:
        wanted = self.steps
        if not wanted:
            return
        start, inputs = wanted.start, self._inputs
        for first_step, rows in inputs.appended(start, self._rows_from) if inputs else self._rows_from(start):
            piece = rows[wanted.start - first_step : wanted.stop - first_step : wanted.step]
            wanted = wanted[len(piece) :]
            yield piece
            if not wanted:
                return
        raise Unavailable(
            f"{self.plan.name}: the row of step {wanted.start} did not arrive; ask for the result again"
        )
