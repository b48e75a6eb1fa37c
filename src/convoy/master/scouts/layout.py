"""Which cells of a loop's groups its scouts are told of, and its solver models."""

from array import array
from bisect import bisect_right
from collections.abc import Sequence
from math import ceil
from typing import NamedTuple

from convoy.master._native import Solver
from convoy.master.exact.marks import Marks, Stage
from convoy.master.exact.sheet import Sheet
from convoy.scenario.model import elements
from convoy.scenario.model.plan import Feed, Group, connection_key
from convoy.scenario.model.schedule import Schedule

# A round's work and the solver's memory grow with these, in part by their square, on the broker's one thread.
_MOST_CELLS = 8192  # of a loop's signals and pins together
_PLAIN_STEPS_WORK = 65_536
_TICKS = 8  # into which the slowest group's answer is divided


class Layout(NamedTuple):
    """A group's cells, as Int32s."""

    signals: bytes  # its outputs that another group of the loop reads, as `_asked` gives them
    pins: bytes  # its inputs that another group of the loop gives


def _pins(marks: Marks, inside: set[int]) -> list[int]:
    return [cell for cell, source in enumerate(marks.group.sources) if source.producer in inside]


def _inside_feeds(marks: Marks) -> list[tuple[int, Feed, int]]:
    """Each after its number as a pin, and before its unit's stride."""
    spec = marks.group.spec
    feeds = enumerate(((feed, unit.stride) for unit in spec.units for feed in unit.feeds), spec.input_cells)
    # An empty array has the cell at which the next output would begin, which may be none.
    return [(number, f, stride) for number, (f, stride) in feeds if f.inside and f.cell < spec.output_cells]


def named_inputs(group: Group) -> list[tuple[str, int]]:
    """For each cell of its input row: its connection's key, and the cell's place in the input."""
    names = {
        feed.cell: connection_key(elements.named(f"{unit.name}.{feed.variable}", feed.index), feed.term)
        for unit in group.spec.units
        for feed in unit.feeds
        if not feed.inside
    }
    starts = sorted(names)
    found = (starts[bisect_right(starts, cell) - 1] for cell in range(len(group.sources)))
    return [(names[start], cell - start) for cell, start in enumerate(found)]


def too_wide(stage: Stage) -> str | None:
    """Why the loop gets no scouts, if a round would hold up its broker."""
    inside = {marks.index for marks in stage.groups}
    pins = sum(len(_pins(marks, inside)) + len(_inside_feeds(marks)) for marks in stage.groups)
    if (cells := pins + len(signals_of(stage))) > _MOST_CELLS:
        return f"the loop has {cells:,} connected inputs and outputs, and scouts serve up to {_MOST_CELLS:,}"
    return None


def is_rounded(marks: Marks, cell: int) -> bool:
    """Whether Convoy's solver rounds this output."""
    return any(first <= cell < end for first, end in marks.group.rounded_cells)


def _asked(marks: Marks, cell: int) -> int:
    """Scouts give such an output unrounded."""
    return ~cell if is_rounded(marks, cell) else cell


def layout_of(marks: Marks) -> Layout:
    pins = _pins(marks, {member.index for member in marks.stage.groups})
    signals = [_asked(marks, cell) for cell in array("i", marks.signal_cells)]
    return Layout(array("i", signals).tobytes(), array("i", pins).tobytes())


def signals_of(stage: Stage) -> list[tuple[Marks, int]]:
    """The solver's signals: of each group, the cells that others read, and then those that only it reads."""
    return [
        (marks, cell)
        for marks in stage.groups
        for cell in dict.fromkeys(
            [*array("i", marks.signal_cells), *(f.cell for _, f, _ in _inside_feeds(marks))]
        )
    ]


def new_solver(stage: Stage, sheet: Sheet) -> Solver:
    signals, inside = signals_of(stage), {marks.index for marks in stage.groups}
    index_of = {(marks.index, cell): index for index, (marks, cell) in enumerate(signals)}
    suppliers = list(dict.fromkeys(marks.group.supplier for marks in stage.groups))
    members, pins = [], list[tuple[int, int, Schedule]]()
    for marks in stage.groups:
        crossing = [(cell, marks.group.sources[cell]) for cell in _pins(marks, inside)]
        pins += [(cell, index_of[s.producer, s.cell], s.schedule) for cell, s in crossing]
        own = _inside_feeds(marks)
        pins += [(number, index_of[marks.index, f.cell], f.schedule(stride)) for number, f, stride in own]
        counts = len(array("i", marks.signal_cells)), sum(owner is marks for owner, _ in signals)
        members.append(
            (
                sheet.wirings[marks.index],
                sheet.rows[marks.index],
                *counts,
                len(crossing),
                len(crossing) + len(own),
                min(suppliers.index(marks.group.supplier), 255),
            )
        )
    return Solver(
        members, [_asked(*signal) for signal in signals], pins, min(marks.proven for marks in stage.groups)
    )


def rounded_share(stage: Stage) -> float:
    """Of the loop's pins, those that a resolution or Convoy's solver rounds."""
    inside = {marks.index: marks for marks in stage.groups}
    sources = [marks.group.sources[cell] for marks in stage.groups for cell in _pins(marks, set(inside))]
    return sum(bool(s.resolution) or is_rounded(inside[s.producer], s.cell) for s in sources) / len(sources)


def plain_steps(stage: Stage, answers_s: Sequence[float] = ()) -> float:
    """The steps a round that the loop's schedules give it without scouts.

    Given each group's time to answer, a round is the slowest's. Quicker ones take further steps meanwhile.
    """
    slowest_s = max(answers_s, default=0.0)
    lags = [max(ceil(_TICKS * each / slowest_s), 1) for each in answers_s if slowest_s] or [1] * len(
        stage.groups
    )
    ticks = max(min(_PLAIN_STEPS_WORK // max(sum(len(marks.inner) for marks in stage.groups), 1), 64), 2)
    past = [dict.fromkeys(stage.groups, 0)] * max(lags)
    for _ in range(ticks):
        past.append({
            marks: min(each.last_fed_step(past[-lag][p]) for p, each in marks.inner)
            for marks, lag in zip(stage.groups, lags, strict=True)
        })  # fmt: skip
    return max(
        min(past[-1].values()) * max(lags) / ticks, 1 / len(lags)
    )  # at worst, the groups take a step in turn
