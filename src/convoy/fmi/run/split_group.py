"""A group whose units are not all in one process. Their signals pass through this one, on the host."""

import math
import struct
import time
from collections.abc import Sequence
from functools import reduce
from operator import add
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from convoy.errors import Refused
from convoy.fmi.package.model import Model
from convoy.fmi.run import state
from convoy.fmi.run.group import Group, ModelError, Rows
from convoy.fmi.run.scout_process import Window
from convoy.fmi.run.scouts import Answer
from convoy.fmi.run.unit_process import Remote, UnitProcesses
from convoy.scenario.model import elements, sized_variables
from convoy.scenario.model.interface import CELL_BYTES
from convoy.scenario.model.plan import UNCONNECTED, Feed, GroupSpec, UnitSpec
from convoy.scenario.model.schedule import Schedule
from convoy.scenario.model.widening import form_of
from convoy.scenario.semantics.initialisation import Care, Gaps
from convoy.wire.formats.trails import Trail

_FORMS = "<d", "<f4x", "<q"


class _Tap(NamedTuple):
    """Where one of a unit's feeds finds its cells, and where they lie in the unit's own input row."""

    feed: Feed
    first_byte: int
    end_byte: int
    own_cell: int
    schedule: Schedule
    cell_type: str


class _Part(NamedTuple):
    """One unit, in a group of its own."""

    group: Group | Remote
    taps: list[_Tap]
    first_cell: int  # of its outputs, in the output row


def _solo(unit: UnitSpec, model: Model, step_s: float) -> tuple[GroupSpec, list[_Tap]]:
    """All its feeds come from outside, already delayed, sampled and averaged. It does the rest itself."""
    model = sized_variables.with_locals(model, unit.locals)
    model = sized_variables.fitted(model, unit.parameters, unit.may_end)
    inputs, kept = {variable.name: variable for variable in sized_variables.inlets(model)}, set(unit.outputs)
    feeds, taps, input_cells = [], [], 0
    for feed in unit.feeds:
        if feed.cell == UNCONNECTED:
            feeds.append(feed)
            continue
        variable = elements.part(inputs[feed.variable], feed.index).variable
        own = replace(feed, cell=input_cells, inside=False, delay_steps=1, sample_steps=1, average=False)
        feeds.append(replace(own, cell_type="Float64") if feed.average else own)
        if cells := variable.cells:
            span = feed.cell * CELL_BYTES, (feed.cell + cells) * CELL_BYTES
            taps.append(
                _Tap(feed, *span, input_cells, feed.schedule(unit.stride), feed.cell_type or variable.type)
            )
        input_cells += cells
    output_cells = sum(variable.cells for variable in model.outputs if variable.name in kept)
    return GroupSpec(step_s, (replace(unit, feeds=tuple(feeds)),), input_cells, output_cells), taps


class SplitGroup:
    """It has the methods of a Group, and gives the same rows."""

    scouts_off = "its models need a process each, and a scout is a copy of one"
    awaited_scout = untroubled_scout = None

    def __init__(
        self,
        spec: GroupSpec,
        models: Sequence[Model],
        work_dir: Path,
        progress_fd: int,
        care: Care,
        processes: UnitProcesses,
    ) -> None:
        self.failure: ModelError | None = None
        self.step = self.input_sum = 0
        self.trail: Trail = ()
        self.warned: dict[int, int] = {}
        self.has_images = all(model.is_contained for model in models)
        self._spec = spec
        self._folder = work_dir
        self._parts: list[_Part] = []
        cell = 0
        for index, (unit, model) in enumerate(zip(spec.units, models, strict=True)):
            solo, taps = _solo(unit, model, spec.step_s)
            own = replace(
                care, told_stop=(0,) * (index in care.told_stop), asleep=(0,) * (index in care.asleep)
            )
            group = processes.alone(solo, [model], work_dir, progress_fd, own, index)
            self._parts.append(_Part(group, taps, cell))
            cell += solo.output_cells
        inside = (tap.schedule for each in self._parts for tap in each.taps if tap.feed.inside)
        self._depth = max([1, *(schedule.history_steps - 1 for schedule in inside)])
        self._row_bytes = spec.output_cells * CELL_BYTES
        self._history = bytearray(self._row_bytes)  # a ring of the last rows, which grows to its depth

    @property
    def purity_problem(self) -> str | None:
        """The first of its units'. All else of its state is their last rows, which its images have too."""
        problems = (g.purity_problem if isinstance(g, Group) else "it is open" for g, *_ in self._parts)
        return next(filter(None, problems), None)

    @property
    def has_ended(self) -> bool:
        return any(each.group.has_ended for each in self._parts)

    def doubts(self) -> tuple[tuple[int, ...], tuple[int, ...]]:
        unread: list[int] = []
        unsound: list[int] = []
        for index, each in enumerate(self._parts):
            cells, units = each.group.doubts()
            unread += (each.first_cell + cell for cell in cells)
            unsound += [index] * len(units)
        return tuple(unread), tuple(unsound)

    def warning_texts(self) -> list[tuple[int, int, str]]:
        texts = enumerate(each.group.warning_texts() for each in self._parts)
        return [(index, step, text) for index, own in texts for _, step, text in own]

    def read(self) -> tuple[bytes, bool]:
        rows, changes = zip(*(each.group.read() for each in self._parts), strict=True)
        return self._remember(rows), any(changes)

    def set(self, inputs: Rows, gaps: Gaps | None = None) -> None:
        gaps = gaps or Gaps()
        lacking = {False: {*gaps.unread}, True: {*self.doubts()[0]}}
        for index, (group, taps, _) in enumerate(self._parts):
            unread = tuple(tap.own_cell for tap in taps if tap.feed.cell in lacking[tap.feed.inside])
            group.set(
                self._gather(taps, inputs, 0, [self._history]), Gaps((0,) * (index in gaps.asleep), unread)
            )

    def start(self) -> bytes:
        return self._remember([each.group.start() for each in self._parts])

    def advance(self, inputs: Rows, count: int, budget_s: float) -> tuple[int, bytes]:
        size, deadline_s = self._spec.input_cells * CELL_BYTES, time.monotonic() + budget_s
        rows: list[bytes] = []
        self.warned = {}
        while len(rows) < count and not self.failure and (not rows or time.monotonic() < deadline_s):
            given, outputs = inputs[len(rows) * size : (len(rows) + 1) * size], list[bytes]()
            for group, taps, _ in self._parts:
                outputs.append(
                    group.advance(self._gather(taps, given, self.step + 1, outputs), 1, math.inf)[1]
                )
                if group.failure:
                    self.failure = group.failure
                    break
            else:
                for index, each in enumerate(self._parts):
                    if each.group.warned:
                        self.warned[index] = self.warned.get(index, 0) | 1 << len(rows)
                self.step += 1
                rows.append(self._remember(outputs))
        return len(rows), b"".join(rows)

    def begin_scouting(self, window: Window) -> None:
        pass

    def scouted(self) -> Answer:
        return Answer()

    def let_scouts_give_way(self, gives_way: bool) -> None:
        pass

    def end_scout(self) -> None:
        pass

    def save(self, path: Path) -> int:
        parts = [bytes(self._history)]
        for group, *_ in self._parts:
            file = self._state_file(group)
            if isinstance(group, Group):
                group.input_sum = self.input_sum
            try:
                group.save(file)
                parts.append(file.read_bytes())
            finally:
                file.unlink(missing_ok=True)
        state.save_parts(self._spec, self.step, parts, self.trail, path)
        return path.stat().st_size

    def restore(self, path: Path) -> None:
        step, (own, *parts), self.trail = state.load_parts(self._spec, 1 + len(self._parts), path)
        if len(own) != min(step + 1, self._depth) * self._row_bytes:
            raise Refused(f"{path}: the saved state is damaged")
        for (group, *_), part in zip(self._parts, parts, strict=True):
            (file := self._state_file(group)).write_bytes(part)
            group.restore(file)
            file.unlink()
            if isinstance(group, Group):
                self.input_sum = group.input_sum
        self.step, self._history = step, bytearray(own)

    def close(self) -> None:
        for each in self._parts:
            each.group.close()

    def _state_file(self, group: Group | Remote) -> Path:
        return (group.folder if isinstance(group, Remote) else self._folder) / "state"

    def _remember(self, outputs: Sequence[bytes]) -> bytes:
        at = self.step % self._depth * self._row_bytes
        self._history[at : at + self._row_bytes] = row = b"".join(outputs)
        return row

    def _gather(self, taps: list[_Tap], inputs: Rows, step: int, outputs: Sequence[Rows]) -> bytes:
        """`outputs` is what the units have given of this step's row so far."""
        parts: list[Rows] = []
        for feed, first, end, _, schedule, cell_type in taps:
            if not feed.inside:
                parts.append(inputs[first:end])
            elif step % schedule.stride:
                parts.append(bytes(end - first))  # its unit takes no step
            else:
                read = [
                    b"".join(outputs)[first:end] if row == step else self._history[at + first : at + end]
                    for row in schedule.rows(step)
                    for at in [row % self._depth * self._row_bytes]
                ]
                parts.append(_mean(read, cell_type) if feed.average else read[0])
        return b"".join(parts)


def _mean(rows: Sequence[Rows], cell_type: str) -> bytes:
    """Of each cell, as a Float64. `sum` would make up for rounding, and so give other bits."""
    values = (
        [float(value) for (value,) in struct.iter_unpack(_FORMS[form_of(cell_type)], row)] for row in rows
    )
    return b"".join(
        struct.pack("<d", reduce(add, column) / len(rows)) for column in zip(*values, strict=True)
    )
