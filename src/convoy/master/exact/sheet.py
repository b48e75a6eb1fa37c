"""A sliding range of a run's rows, from which any group's input rows can be gathered."""

from collections import defaultdict
from collections.abc import Iterable
from functools import lru_cache

import numpy as np
from msgspec import structs

from convoy.master.runlog import SavedLog, Unreadable
from convoy.scenario.model.interface import CELL_BYTES
from convoy.scenario.model.plan import Group, Plan, Source
from convoy.scenario.model.schedule import Schedule
from convoy.scenario.model.within import CHANGE_ROWS, LOCKSTEP_STEPS
from convoy.scenario.semantics.table_sampling import table_rows
from convoy.wire._native import Rows, Wiring
from convoy.wire.formats import blocks
from convoy.wire.formats.records import Kind

_TABLE_STEPS, _TABLE_CELLS = 1024, 32_768  # table rows are made this far ahead of their use, at most
_TABLE_PIECE_CELLS = 1 << 20
_SAME_ROW = Schedule(delay_steps=0)
_READ_BYTES = 256 * 1024
_SLICE_BYTES = 16 << 20  # of a long history, between two heartbeats

# A lost host's groups replay the same records at about the same time. Each is about 1 MiB.
_unpack = lru_cache(maxsize=32)(blocks.unpack)


def history_steps(groups: Iterable[Group]) -> int:
    """How far back any step of theirs reads."""
    reach = (source.schedule.history_steps for group in groups for source in group.sources)
    return max(reach, default=1)


def _wiring(sources: Iterable[Source], producers: list[Rows]) -> Wiring:
    return Wiring([(producers[source.producer], source.cell, *source.reading) for source in sources])


def _banded_sources(plan: Plan) -> dict[int, list[Source]]:
    """Of the groups that have banded inputs. Those read the accepted values, which follow the tables."""
    found: dict[int, list[Source]] = {}
    for place, (group, cell) in enumerate(plan.coupled.banded if plan.coupled else ()):
        sources = found.get(group) or found.setdefault(group, list(plan.groups[group].sources))
        sources[cell] = Source(len(plan.groups) + len(plan.tables), place, 0, 1)
    return found


class Sheet:
    """Holds, or can load, the rows from `floor_step` on and all that the steps after it read."""

    def __init__(self, plan: Plan, floor_step: int) -> None:
        widths = [group.spec.output_cells for group in plan.groups]
        widths += [len(table.columns) for table in plan.tables] + [plan.banded_cells] * bool(plan.coupled)
        history = history_steps(plan.groups) + CHANGE_ROWS * bool(plan.coupled)
        producers = self._lay_out(plan, floor_step, history, dict(enumerate(widths)))
        self.wirings = [_wiring(group.sources, producers) for group in plan.groups]
        self._banded = {group: _wiring(each, producers) for group, each in _banded_sources(plan).items()}
        self._whole = Wiring(
            [(each, cell, _SAME_ROW) for each in self._outputs for cell in range(each.cells)]
        )
        self._has_slow_units = any(unit.stride > 1 for group in plan.groups for unit in group.spec.units)

    def _lay_out(self, plan: Plan, floor_step: int, history: int, widths: dict[int, int]) -> list[Rows]:
        """Gives every producer's rows. Only those in `widths`, which is in their order, hold any."""
        self._plan, self._history_steps, self.floor_step = plan, history, floor_step
        first, groups = max(floor_step - history, 0), len(plan.groups)
        tables = range(groups, groups + len(plan.tables))
        producers = [Rows(0, first)] * (tables.stop + 1)
        for producer, cells in widths.items():
            producers[producer] = Rows(cells, first)
        self.rows, self.accepted = producers[:groups], producers[-1]
        if tables.stop in widths and (count := LOCKSTEP_STEPS + 1 - first) > 0:
            self.accepted.put(first, count, bytes(count * self.accepted.cells * CELL_BYTES))
        self._outputs = [producers[producer] for producer in widths if producer not in tables]
        self._tables = {producer - groups: producers[producer] for producer in widths if producer in tables}
        columns = sum(len(plan.tables[index].columns) for index in self._tables)
        self._tabled_step, self._table_steps = first - 1, min(_TABLE_STEPS, _TABLE_CELLS // max(columns, 1))
        self._slice_steps = _SLICE_BYTES // max((plan.row_cells + columns) * CELL_BYTES, 1)
        return producers

    def _pick(self, block: bytes, count: int, table: int | None = None) -> bytes:
        """What it holds of some saved rows, or of a table's."""
        return block

    def make_tables(self, last_step: int) -> None:
        if self._tables and last_step >= self._tabled_step:
            self._tabled_step = min(last_step + 1 + self._table_steps, self._plan.steps + 1)
            for index, rows in self._tables.items():
                table = self._plan.tables[index]
                most_steps = _TABLE_PIECE_CELLS // max(len(table.columns), 1) + 1
                while (count := min(self._tabled_step + 1 - rows.end, most_steps)) > 0:
                    block = table_rows(table, self._plan.step_s, rows.end, count)
                    rows.put(rows.end, count, self._pick(block, count, index))

    def tables_ahead(self, step: int) -> int:
        """Makes tables' rows some way past this step. Gives the last step that has all its own."""
        self.make_tables(step + self._table_steps // 2)
        return self._tabled_step if self._tables else self._plan.steps

    def inputs(self, group: int, first_step: int, count: int) -> bytes:
        """What the group's real units get."""
        if group not in self._banded:
            return self.exact_inputs(group, first_step, count)
        self.make_tables(first_step + count - 1)
        exact = min(max(LOCKSTEP_STEPS + 1 - first_step, 0), count)
        rows = self.wirings[group].gather(first_step, exact) if exact else b""
        return rows + self._banded[group].gather(first_step + exact, count - exact)

    def accept(self, step: int, banded: bytes) -> None:
        """The banded inputs of the step after the loaded rows, as a saved row would have ended."""
        row = self._pick(bytes(self._plan.row_cells * CELL_BYTES - len(banded)) + banded, 1)
        self.accepted.put(step, 1, row[-self.accepted.cells * CELL_BYTES :])

    def exact_inputs(self, group: int, first_step: int, count: int) -> bytes:
        """What they would get if no input had a band."""
        self.make_tables(first_step + count - 1)
        return self.wirings[group].gather(first_step, count)

    def whole(self, first_step: int, count: int) -> bytes:
        """Rows as they are saved."""
        return self._whole.gather(first_step, count)

    def pack(self, first_step: int, count: int) -> bytes:
        """The data of a ROWS record."""
        return blocks.pack(
            first_step, count, self._plan.row_cells, self.whole(first_step, count), self._has_slow_units
        )

    @property
    def is_far_behind(self) -> bool:
        """Whether it lacks more than a slice of the history before its floor."""
        return self._outputs[0].end + self._slice_steps < self.floor_step

    def prefill(self, log: SavedLog) -> bool:
        """Loads a slice of that, or says that one call of `load` may do the rest."""
        if not self.is_far_behind:
            return True
        last_step = self._outputs[0].end + self._slice_steps
        self.load(log, last_step)
        self.make_tables(last_step)
        return False

    def load(self, log: SavedLog, last_step: int) -> None:
        """Add saved rows, up to the end of the record that has `last_step`."""
        outputs, limit_bytes = self._outputs, 1
        cells = sum(rows.cells for rows in outputs)
        while outputs[0].end <= last_step:
            records = log.read(Kind.ROWS, outputs[0].end, limit_bytes)
            if not records:
                raise Unreadable
            for mark, data in records:
                first, count, _, block = _unpack(data)
                block, offset = self._pick(block, count), 0
                for rows in outputs:
                    rows.put(first, count, block, rows.end - first, cells, offset)
                    offset += rows.cells
                if mark >= last_step:  # a few kB of records can hold gigabytes of rows
                    return
                limit_bytes = min((last_step - mark) * len(data) // count + 1, _READ_BYTES)

    def raise_floor(self, step: int) -> None:
        self.floor_step = step
        for rows in (*self._outputs, *self._tables.values()):
            rows.keep(step - self._history_steps)


class _Strip(Sheet):
    """Only one group's rows, and the cells that it reads."""

    def __init__(self, plan: Plan, floor_step: int, index: int, reads: bool = True) -> None:
        group, wanted = plan.groups[index], defaultdict[int, set[int]](set)
        wanted[index].update(range(group.spec.output_cells))
        banded = _banded_sources(plan).get(index, [])
        for source in (*group.sources, *banded):
            wanted[source.producer].add(source.cell)
        places = {p: {cell: at for at, cell in enumerate(sorted(wanted[p]))} for p in sorted(wanted)}
        widths = {producer: len(cells) for producer, cells in places.items()}
        producers = self._lay_out(plan, floor_step, history_steps([group]) if reads else 0, widths)

        def wiring(sources: Iterable[Source]) -> Wiring:
            return _wiring((structs.replace(s, cell=places[s.producer][s.cell]) for s in sources), producers)

        self.wirings = [Wiring([])] * len(plan.groups)
        self.wirings[index] = wiring(group.sources)
        self._banded = {index: wiring(banded)} if banded else {}
        saved, start = list[int](), 0
        for producer, each in enumerate(plan.groups):
            saved += [start + cell for cell in places.get(producer, ())]
            start += each.spec.output_cells
        saved += [start + cell for cell in places.get(len(producers) - 1, ())]
        picks = {None: saved} | {table: list(places[len(plan.groups) + table]) for table in self._tables}
        self._picks = {source: np.array(cells, np.intp) for source, cells in picks.items()}

    def _pick(self, block: bytes, count: int, table: int | None = None) -> bytes:
        rows = np.frombuffer(block, np.uint64).reshape(count, len(block) // CELL_BYTES // count)
        return rows.take(self._picks[table], axis=1).tobytes()


class Past:
    """Saved rows for one replay, read from the log as it comes to them."""

    def __init__(self, plan: Plan, log: SavedLog, group: int | None = None) -> None:
        """With a `group`, its sheets serve that group alone, and take no more memory than that needs."""
        self._plan = plan
        self._log = log
        self._group = group
        self._sheet: Sheet | None = None

    def sheet(self, done_step: int, last_step: int) -> Sheet:
        """With the rows that the steps after `done_step`, up to `last_step`, read and give."""
        (sheet := self._from(done_step)).load(self._log, last_step)
        return sheet

    def prefill(self, done_step: int) -> bool:
        """Call it until it is true, and `sheet` will not have a long history to load."""
        return self._from(done_step).prefill(self._log)

    def outputs(self, group: int, first_step: int, last_step: int) -> bytes:
        """They need no history, so a long one is left to `prefill`."""
        if (sheet := self._from(first_step - 1)).is_far_behind:
            sheet = _Strip(self._plan, first_step, group, reads=False)
        sheet.load(self._log, last_step)
        return sheet.rows[group].get(first_step, last_step - first_step + 1)

    def _from(self, done_step: int) -> Sheet:
        if self._sheet is None:
            plan, group = self._plan, self._group
            self._sheet = Sheet(plan, done_step) if group is None else _Strip(plan, done_step, group)
        if done_step != self._sheet.floor_step:
            self._sheet.raise_floor(done_step)
        return self._sheet

    def forget(self) -> None:
        self._sheet = None
