"""A group's side of an initialisation in which some units sleep; see `scenario.semantics.initialisation`."""

import math
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from msgspec.structs import replace

from convoy.fmi.package import cell_layout
from convoy.fmi.package.cell_layout import Placed
from convoy.fmi.package.model import Model
from convoy.fmi.run.loop import Loop
from convoy.scenario.model import elements
from convoy.scenario.model.interface import CELL_BYTES, Value, Variable
from convoy.scenario.model.plan import UnitSpec
from convoy.scenario.semantics.initialisation import Gaps


class Member(NamedTuple):
    """A unit, and where its variables lie."""

    unit: UnitSpec
    model: Model
    inputs: list[Placed]  # the connected ones, in the staged row
    kept: list[Placed]  # these two are its outputs, in the reading
    others: list[Placed]

    def start(self, variable: Variable) -> Value:
        return elements.with_starts(self.unit.parameters.get(variable.name, variable.start), variable)

    def floats(self, reading: bytes) -> Iterator[tuple[str, Iterable[float]]]:
        """The name and the values of each floating-point output."""
        views = {"Float64": memoryview(reading).cast("d"), "Float32": memoryview(reading).cast("f")[::2]}
        for variable, first in (*self.kept, *self.others):
            if variable.type in views:
                yield variable.name, views[variable.type][first : first + variable.cells]

    def fed(self) -> list[Placed]:
        """What each feed fills of the staged row. A part of an array has its own share of the start value."""
        wholes = {each.name: (replace(each, start=self.start(each)), cell) for each, cell in self.inputs}
        found = []
        for feed in self.unit.feeds:
            whole, cell = wholes[feed.variable]
            part = elements.part(whole, feed.index)
            found.append((part.variable, cell + part.cell))
        return found


class DeferredInit:
    """A sleeper's outputs hold their start values. One that has none is unread, and feeds nothing."""

    def __init__(self, loop: Loop, members: list[Member], asleep: tuple[int, ...]) -> None:
        self._loop = loop
        self._members = members
        self._gaps, self._holds = Gaps(), False
        self.unread: list[int] = []  # of the last reading
        for member in members:  # the elements that nothing feeds keep these values for ever
            in_parts = {feed.variable for feed in member.unit.feeds if feed.index}
            for placed in member.inputs:
                if placed[0].name in in_parts:
                    self._preset(member, placed, is_output=False)
        self.leave_out(Gaps(asleep))
        self.note_reading()

    def leave_out(self, gaps: Gaps) -> None:
        """Before inputs are set."""
        if gaps == self._gaps == Gaps() and not self.unread and not self._holds:
            return
        lacking = {False: set(gaps.unread), True: set(self.unread)}
        held = []
        for index, member in enumerate(self._members):
            own: list[bool] = []
            for terms in member.unit.inputs():  # a sum needs all of them
                own += [any(feed.cell in lacking[feed.inside] for feed in terms)] * len(terms)
            held += own
            for is_held, placed in zip(own, member.fed(), strict=True):
                if is_held:
                    self._preset(member, placed, is_output=False)
            for placed in member.kept if index in gaps.asleep else ():
                self._preset(member, placed, is_output=True)
        self._loop.hold(bytes(index in gaps.asleep for index in range(len(self._members))), bytes(held))
        self._gaps, self._holds = gaps, any(held)

    def note_reading(self) -> None:
        self.unread = [
            cell
            for index, member in enumerate(self._members)
            if index in self._gaps.asleep
            for variable, first in member.kept
            if member.start(variable) is None
            for cell in range(first, first + variable.cells)
        ]

    def unsound(self, reading: bytes) -> list[int]:
        """The units with a NaN or an infinity in this reading."""
        return [
            index
            for index, member in enumerate(self._members)
            if not all(all(map(math.isfinite, values)) for _, values in member.floats(reading))
        ]

    def _preset(self, member: Member, placed: Placed, is_output: bool) -> None:
        variable, cell = placed
        if (start := member.start(variable)) is not None and variable.cells:
            cells = cell_layout.encode(
                member.model, variable, start, variable.cells // math.prod(variable.shape)
            )
            assert len(cells) == variable.cells * CELL_BYTES
            self._loop.preset(is_output, cell, cells)
