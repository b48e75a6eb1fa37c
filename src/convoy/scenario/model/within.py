"""Coupling within a band: what a scenario declares, and what its plan pins."""

from msgspec import Struct, field

from convoy.scenario.model.interface import VariableType

VERSION = 4
"""Of the algorithm in the package `within`, which picks each input's value in its band."""

LOCKSTEP_STEPS = 1
"""The inputs of so many first steps are exact, as a difficult start takes those before any scout can."""

CHANGE_ROWS = 512
"""A signal's RMS change in a step is taken over at most so many rows."""


class Within(Struct, frozen=True):
    """An input may lie so far from its signal: the larger of these two shares.

    This is a file's `[coupling]`. It takes OpenModelica's exports from 4 steps a round trip to about 60. It
    is never a default, as results are then not exact. Use it where adaptive solvers make a loop across
    suppliers slow. See journal/within.md.
    """

    share: float = field(name="within")  # of the signal's range so far
    change_share: float = field(default=0.0, name="within_change")  # of its RMS change in a step
    span_steps: int = 8192  # the iteration starts afresh at each multiple of this
    version: int = VERSION

    @property
    def label(self) -> str:
        """What every status, report and result says of such a run."""
        change = f" and within_change = {self.change_share:g}" if self.change_share else ""
        return f"not exact: coupled with within = {self.share:g}{change}"


class Signal(Struct, frozen=True, array_like=True):
    """A cell of a coupled group's output row that another coupled group reads."""

    group: int
    cell: int
    type: VariableType
    nominal: float


class Moved(Struct, frozen=True, array_like=True):
    """The limits of a banded input in some steps in which events add to it."""

    place: int  # in `banded`
    first_step: int
    end_step: int
    limits: tuple[float, float] | None  # None if it is exact there


class Coupled(Struct, frozen=True):
    """The units that lie in a loop across suppliers, or feed one. Each is a group, and all are one stage.

    A saved row ends with the value that each banded input got for that step, before its conversion and
    events. Those cells are 0 up to LOCKSTEP_STEPS.
    """

    within: Within
    groups: int  # so many of the plan's first
    signals: tuple[Signal, ...]  # in the order of a saved row
    banded: tuple[tuple[int, int], ...]  # a group, and a cell of its input row
    limits: tuple[tuple[float, float], ...]  # for each: its declared min and max, in its signal's unit
    # The groups of large models. They go only in every third round, and linear models stand in for them.
    costly: tuple[int, ...] = ()
    moved: tuple[Moved, ...] = ()

    def span_end(self, done_step: int) -> int:
        """Of the next step's span, unless the run ends sooner, or it takes too many rounds."""
        return done_step - done_step % self.within.span_steps + self.within.span_steps

    def banded_by_group(self) -> dict[int, tuple[list[int], list[int]]]:
        """Places in `banded`, and the cells of the group's input row that those are."""
        found: dict[int, tuple[list[int], list[int]]] = {}
        for place, (group, cell) in enumerate(self.banded):
            places, cells = found.setdefault(group, ([], []))
            places.append(place)
            cells.append(cell)
        return found
