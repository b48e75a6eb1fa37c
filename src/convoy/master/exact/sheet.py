"""A sliding range of a run's rows, from which any group's input rows can be gathered."""

from convoy.master.runlog import RunLog, Unreadable
from convoy.scenario.plan import Plan, Source
from convoy.scenario.tables import table_rows
from convoy.wire import blocks
from convoy.wire._native import Rows, Wiring
from convoy.wire.records import Kind

_TABLE_STEPS = 1024  # table rows are made this far ahead of their use
_READ_BYTES = 256 * 1024


def history_steps(plan: Plan) -> int:
    """How far back any step reads."""
    reach = (source.delay_steps + source.sample_steps for group in plan.groups for source in group.sources)
    return max(reach, default=1)


def _tap(source: Source, producers: list[Rows]) -> tuple[Rows, int, int, int, float, float, float, bool]:
    place = producers[source.producer], source.cell, source.delay_steps, source.sample_steps
    return *place, source.resolution, source.factor, source.offset, source.narrow


class Sheet:
    """Holds, or can load, the rows from `floor_step` on and all that the steps after it read."""

    def __init__(self, plan: Plan, floor_step: int) -> None:
        self._plan = plan
        self._history_steps = history_steps(plan)
        self.floor_step = floor_step
        first = max(floor_step - self._history_steps, 0)
        self.rows = [Rows(group.spec.output_cells, first) for group in plan.groups]
        self._tables = [Rows(len(table.columns), first) for table in plan.tables]
        self._tabled_step = first - 1
        producers = self.rows + self._tables
        self.wirings = [
            Wiring([_tap(source, producers) for source in group.sources]) for group in plan.groups
        ]
        self._whole = Wiring([(rows, cell, 0, 1) for rows in self.rows for cell in range(rows.cells)])

    def make_tables(self, last_step: int) -> None:
        if self._tables and last_step >= self._tabled_step:
            self._tabled_step = min(last_step + 1 + _TABLE_STEPS, self._plan.steps + 1)
            for table, rows in zip(self._plan.tables, self._tables, strict=True):
                if (missing := self._tabled_step + 1 - rows.end) > 0:
                    rows.put(rows.end, missing, table_rows(table, self._plan.step_s, rows.end, missing))

    def inputs(self, group: int, first_step: int, count: int) -> bytes:
        self.make_tables(first_step + count - 1)
        return self.wirings[group].gather(first_step, count)

    def whole(self, first_step: int, count: int) -> bytes:
        """Rows as they are saved."""
        return self._whole.gather(first_step, count)

    def pack(self, first_step: int, count: int) -> bytes:
        """The data of a ROWS record."""
        return blocks.pack(first_step, count, self._plan.row_cells, self.whole(first_step, count))

    def load(self, log: RunLog, last_step: int) -> None:
        """Add saved rows, up to `last_step` at least."""
        while self.rows[0].end <= last_step:
            records = log.read(Kind.ROWS, self.rows[0].end, _READ_BYTES)
            if not records:
                raise Unreadable
            for _, data in records:
                first, count, cells, block = blocks.unpack(data)
                offset = 0
                for rows in self.rows:
                    rows.put(first, count, block, rows.end - first, cells, offset)
                    offset += rows.cells

    def raise_floor(self, step: int) -> None:
        self.floor_step = step
        for rows in self.rows + self._tables:
            rows.keep(step - self._history_steps)


class Past:
    """Saved rows for one replay, read from the log as it comes to them."""

    def __init__(self, plan: Plan, log: RunLog) -> None:
        self._plan = plan
        self._log = log
        self._sheet: Sheet | None = None

    def sheet(self, done_step: int, last_step: int) -> Sheet:
        """With the rows that the steps after `done_step`, up to `last_step`, read and give."""
        self._sheet = self._sheet or Sheet(self._plan, done_step)
        self._sheet.raise_floor(done_step)
        self._sheet.load(self._log, last_step)
        return self._sheet

    def forget(self) -> None:
        self._sheet = None
