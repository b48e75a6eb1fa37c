"""The strong cycles of a loop, whose groups take turns.

If all n groups of a cycle scout at once, n chains of guesses chase each other round it, and each converges
no sooner than one alone would. So one chain does as well, for an nth of the CPU and the messages.
"""

from itertools import pairwise

from convoy.master.graph import Node
from convoy.wire.stepping import SURVEY_STEPS, Gain

# Mean gains from group to group, as powers of 2.
_STRONG = -2.0  # such a cycle sets the loop's pace, so the other groups can go less often...
_NOTABLE = -5.0  # ...unless they form one like this
_RIVAL = -1.0
_MOST_CELLS = 32  # of one group; a survey costs a short window for each
_MOST_GAINS = 2048
_HOPS = 24

Signal = tuple[int, int]  # a group's index, and a cell of its output row
Link = tuple[Signal, Signal, int]


def cells_to_survey(nodes: list[Node]) -> dict[Node, list[int]]:
    """Each group's inputs that come from the loop with little delay. Empty if there are too many."""
    inside = {node.index for node in nodes}
    cells = {
        node: [
            cell
            for cell, source in enumerate(node.group.sources)
            if source.producer in inside and source.delay_steps + source.sample_steps <= SURVEY_STEPS // 2
        ]
        for node in nodes
    }
    gains = sum(len(some) * node.group.spec.output_cells for node, some in cells.items())
    return cells if max(map(len, cells.values())) <= _MOST_CELLS and gains <= _MOST_GAINS else {}


def strong_cycles(gains: dict[Node, list[Gain]]) -> list[list[Node]]:
    """Cycles that share no group, the strongest first, each in the order in which its signals flow."""
    nodes = {node.index: node for node in gains}
    links = [
        ((node.group.sources[cell].producer, node.group.sources[cell].cell), (node.index, output), gain)
        for node, some in gains.items()
        for cell, output, gain in some
    ]
    cycles: list[list[int]] = []
    free = links
    while len(cycle := _strongest(free, _NOTABLE if cycles else _STRONG)) > 1:
        cycles.append(cycle)
        free = [link for link in free if link[0][0] not in cycle and link[1][0] not in cycle]
    if cycles and _has_rival(cycles, links):
        return []
    return [[nodes[index] for index in cycle] for cycle in cycles]


def _has_rival(cycles: list[list[int]], links: list[Link]) -> bool:
    """Whether a cycle about as strong crosses the first. Turns would slow that one down."""
    first = cycles[0]
    for hop in pairwise([*first, first[0]]):
        rival = set(_strongest([link for link in links if (link[0][0], link[1][0]) != hop], _RIVAL))
        if not any(rival.issubset(cycle) for cycle in cycles):
            return True
    return False


def _strongest(links: list[Link], least_gain: float) -> list[int]:
    """Karp's algorithm, cut short: the long walk with the most gain spends its time on the best cycle.

    Round a cycle the signals' units cancel out.
    """
    walks: dict[Signal, tuple[int, tuple[Link, ...]]] = {source: (0, ()) for source, _, _ in links}
    for _ in range(_HOPS):
        longer: dict[Signal, tuple[int, tuple[Link, ...]]] = {}
        for link in links:
            source, target, gain = link
            if source in walks and (target not in longer or walks[source][0] + gain > longer[target][0]):
                longer[target] = walks[source][0] + gain, (*walks[source][1], link)
        walks = longer
    best, strongest = least_gain, []
    for _, walk in walks.values():
        seen: dict[Signal, int] = {}
        for place, (source, _, _) in enumerate(walk):
            cycle = walk[seen.get(source, place) : place]
            if cycle and (mean := sum(gain for _, _, gain in cycle) / len(cycle)) > best:
                best, strongest = mean, list(dict.fromkeys(group for (group, _), _, _ in cycle))
            seen[source] = place
    return strongest
