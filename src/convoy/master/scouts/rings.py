"""The strong cycles of a loop, whose groups take turns.

If all n groups of a cycle scout at once, n chains of guesses chase each other round it, and each converges
no sooner than one alone would. So one chain does as well, for an nth of the CPU and the messages.
"""

from itertools import pairwise
from typing import NamedTuple

from convoy.master.exact.marks import Marks
from convoy.wire.stepping import SURVEY_STEPS, Gain

# Mean gains from group to group, as powers of 2.
_STRONG = -2.0  # such a cycle sets the loop's pace, so the other groups can go less often...
_NOTABLE = -5.0  # ...unless they form one like this
_RIVAL = -1.0
_MOST_CELLS = 32  # of one group; a survey costs a short window for each
_MOST_GAINS = 2048
_HOPS = 24


class Hop(NamedTuple):
    """A group of a cycle, the input cell where the cycle enters it, and the output cell where it leaves."""

    marks: Marks
    cell: int
    output: int


Signal = tuple[int, int]  # a group's index, and a cell of its output row
Link = tuple[Signal, Signal, int, Hop]  # from, to, the gain, and the hop between them


def cells_to_survey(groups: list[Marks]) -> dict[Marks, list[int]]:
    """Each group's inputs that come from the loop with little delay. Empty if there are too many."""
    inside = {marks.index for marks in groups}
    cells = {
        marks: [
            cell
            for cell, source in enumerate(marks.group.sources)
            if source.producer in inside and source.delay_steps + source.sample_steps <= SURVEY_STEPS // 2
        ]
        for marks in groups
    }
    gains = sum(len(some) * marks.group.spec.output_cells for marks, some in cells.items())
    return cells if max(map(len, cells.values())) <= _MOST_CELLS and gains <= _MOST_GAINS else {}


def strong_cycles(gains: dict[Marks, list[Gain]]) -> list[list[Hop]]:
    """Cycles that share no group, the strongest first, each in the order in which its signals flow."""
    links = [
        ((source.producer, source.cell), (marks.index, output), gain, Hop(marks, cell, output))
        for marks, some in gains.items()
        for cell, output, gain in some
        for source in [marks.group.sources[cell]]
    ]
    cycles: list[list[Hop]] = []
    free = links
    while len(groups := _groups(cycle := _strongest(free, _NOTABLE if cycles else _STRONG))) > 1:
        cycles.append(cycle)
        free = [link for link in free if link[0][0] not in groups and link[1][0] not in groups]
    return [] if cycles and _has_rival(list(map(_groups, cycles)), links) else cycles


def _groups(cycle: list[Hop]) -> list[int]:
    return list(dict.fromkeys(hop.marks.index for hop in cycle))


def _has_rival(cycles: list[list[int]], links: list[Link]) -> bool:
    """Whether a cycle about as strong crosses the first. Turns would slow that one down."""
    first = cycles[0]
    for hop in pairwise([*first, first[0]]):
        others = [link for link in links if (link[0][0], link[1][0]) != hop]
        rival = set(_groups(_strongest(others, _RIVAL)))
        if not any(rival.issubset(cycle) for cycle in cycles):
            return True
    return False


def _strongest(links: list[Link], least_gain: float) -> list[Hop]:
    """Karp's algorithm, cut short: the long walk with the most gain spends its time on the best cycle.

    Round a cycle the signals' units cancel out.
    """
    walks: dict[Signal, tuple[int, tuple[Link, ...]]] = {source: (0, ()) for source, *_ in links}
    for _ in range(_HOPS):
        longer: dict[Signal, tuple[int, tuple[Link, ...]]] = {}
        for link in links:
            source, target, gain, _ = link
            if source in walks and (target not in longer or walks[source][0] + gain > longer[target][0]):
                longer[target] = walks[source][0] + gain, (*walks[source][1], link)
        walks = longer
    best, strongest = least_gain, []
    for _, walk in walks.values():
        seen: dict[Signal, int] = {}
        for place, (source, *_) in enumerate(walk):
            cycle = walk[seen.get(source, place) : place]
            if cycle and (mean := sum(link[2] for link in cycle) / len(cycle)) > best:
                best, strongest = mean, [link[3] for link in cycle]
            seen[source] = place
    return strongest
