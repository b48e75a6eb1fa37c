"""Which units share a group. No result depends on it."""

from collections.abc import Callable, Collection, Container, Iterable, Iterator, Mapping, Sequence

from convoy.scenario.model.schedule import Schedule
from convoy.scenario.resolve.layout import graph

# A step's cost from which units do better in a group of their own: their scout then has a core to itself, and
# repeats no steps for the others' sake. That outweighs the exchanges of one more group.
_OWN_GROUP_S = 4e-6
_MOST_OWN_GROUPS = 8  # of one supplier in a loop
_WORTHWHILE_PACE = 1.5  # times the steps in a round trip, for which a loop takes more groups
_ROUND_TRIPS = 24  # over which paces are compared

Reads = Sequence[Collection[tuple[int, Schedule]]]  # by unit: its producers, and how it reads them


def groups(
    producers: Sequence[Sequence[int]],
    suppliers: Sequence[str],
    step_costs_s: Sequence[float],
    loners: Container[int] = (),
    scouted: Container[int] = (),
    same_step: Mapping[int, Collection[int]] | None = None,
    reads: Reads = (),
) -> Iterator[tuple[int, list[int]]]:
    """Each group's stage and units. All is by unit: `producers[n]` holds the units that n reads.

    `loners` need a process each. A host can give them that within a group, which then has no scouts. So they
    get a group each where scouts matter: in a loop of several suppliers, all of whose units are `scouted`.

    `same_step` has the producers that must step before a unit. Groups and units come in such an order.

    A group takes a step only once all its units have their inputs, which can cost a loop its lag. With
    `reads`, units part where that makes their loop much faster.
    """
    for stage, loop in enumerate(graph.stages(producers)):
        by_supplier: dict[str, list[int]] = {}
        for unit in loop:
            by_supplier.setdefault(suppliers[unit], []).append(unit)
        has_scouts = len(by_supplier) > 1 and all(unit in scouted for unit in loop)
        of_loop = []
        for units in by_supplier.values():
            found = [[unit] for unit in units if has_scouts and unit in loners]
            if rest := [unit for unit in units if not (has_scouts and unit in loners)]:
                found += _divided(rest, producers, step_costs_s)
            of_loop += sorted(found)
        if same_step:
            of_loop = _in_stepping_order(of_loop, same_step)
        if reads and 1 < len(of_loop) < len(loop):
            of_loop = _keeping_lag(of_loop, reads, same_step or {})
        yield from ((stage, group) for group in of_loop)


def start_order(producers: Sequence[Sequence[int]], same_step: Mapping[int, Collection[int]]) -> list[int]:
    """The units as if each loop were one group. Any grouping has each group's units in this order."""
    alike = groups(producers, [""] * len(producers), [0.0] * len(producers), (), (), same_step)
    return [unit for _, group in alike for unit in group]


def coupled(
    usual: list[tuple[int, list[int]]],
    producers: Sequence[Sequence[int]],
    suppliers: Sequence[str],
    same_step: Mapping[int, Collection[int]],
) -> tuple[list[tuple[int, list[int]]], list[int | None]]:
    """The groups of a run with bands, and for each coupled one its loop across suppliers, if it has one.

    Its results depend on how the coupled units are grouped, so that owes nothing to the `usual` groups. A
    unit that only feeds a loop is coupled too, as a window reads its rows beyond any failure or stop.
    """
    crossing = [loop for loop in graph.stages(producers) if len({suppliers[unit] for unit in loop}) > 1]
    loops = {unit: number for number, loop in enumerate(crossing) for unit in loop}
    found, inside = list(loops), set(loops)
    for unit in found:
        found += (new := set(producers[unit]) - inside)
        inside |= new
    first = [unit for unit in start_order(producers, same_step) if unit in inside]
    later = [(stage + bool(first), group) for stage, group in usual if group[0] not in inside]
    return [*((0, [unit]) for unit in first), *later], [loops.get(unit) for unit in first]


def _in_stepping_order(groups: list[list[int]], same_step: Mapping[int, Collection[int]]) -> list[list[int]]:
    """A group takes a step whole, so groups are split until none waits for another that waits for it."""
    singles = [[unit] for unit in sorted(unit for group in groups for unit in group)]
    ranks = {singles[index][0]: rank for rank, (index,) in enumerate(_knots(singles, same_step))}
    groups = [sorted(group, key=ranks.__getitem__) for group in groups]
    while len(knots := _knots(groups, same_step)) < len(groups):
        for knot in (knot for knot in knots if len(knot) > 1):
            # The knot's first unit waits for no other. It leaves, with all of its group that can follow it.
            index = min(knot, key=lambda index: ranks[groups[index][0]])
            waiting = {unit for each in knot for unit in groups[each]}
            for unit in groups[index]:
                if waiting.isdisjoint(same_step.get(unit, ())):
                    waiting.remove(unit)
            groups.append([unit for unit in groups[index] if unit in waiting])
            groups[index] = [unit for unit in groups[index] if unit not in waiting]
    return [groups[index] for (index,) in knots]


def _knots(groups: list[list[int]], same_step: Mapping[int, Collection[int]]) -> list[list[int]]:
    """The sets of groups that wait for each other within a step, each after those that it waits for."""
    owners = {unit: index for index, group in enumerate(groups) for unit in group}
    reads = (
        {owners[other] for unit in group for other in same_step.get(unit, ()) if other in owners}
        for group in groups
    )
    return graph.stages([sorted(each) for each in reads])


def _keeping_lag(
    usual: list[list[int]], reads: Reads, same_step: Mapping[int, Collection[int]]
) -> list[list[int]]:
    """A loop's `usual` groups, or else their parts that only connections without a lag of their own hold."""
    prompt = {
        unit: [producer for producer, schedule in reads[unit] if schedule.last_fed_step(0) <= 1]
        for group in usual
        for unit in group
    }
    if all(len(producers) == len(reads[unit]) for unit, producers in prompt.items()):
        return usual
    parts = [island for group in usual for island in _islands(group, prompt.__getitem__)]
    if len(parts) == len(usual):
        return usual
    parts = _in_stepping_order(parts, same_step)
    return parts if _reach(parts, reads) > _WORTHWHILE_PACE * _reach(usual, reads) else usual


def _reach(groups: list[list[int]], reads: Reads) -> int:
    """The step that a loop's groups have all taken after some round trips without scouts."""
    owners = {unit: index for index, group in enumerate(groups) for unit in group}
    inputs = [
        {(owners[p], schedule) for unit in group for p, schedule in reads[unit] if owners.get(p, at) != at}
        for at, group in enumerate(groups)
    ]
    steps = [0] * len(groups)
    for _ in range(_ROUND_TRIPS):
        steps = [
            min(schedule.last_fed_step(steps[producer]) for producer, schedule in each) for each in inputs
        ]
    return min(steps)


def _islands(units: list[int], producers_of: Callable[[int], Iterable[int]]) -> list[list[int]]:
    """The sets of these units that are wired to each other."""
    places = {unit: place for place, unit in enumerate(units)}
    neighbours: list[list[int]] = [[] for _ in units]
    for unit, place in places.items():
        for other in (places[each] for each in producers_of(unit) if each in places):
            neighbours[place].append(other)
            neighbours[other].append(place)
    return [[units[place] for place in each] for each in graph.stages(neighbours)]


def _divided(
    units: list[int], producers: Sequence[Sequence[int]], step_costs_s: Sequence[float]
) -> list[list[int]]:
    """Units that are wired to each other stay together, so that no signal takes a longer way."""
    if len(units) == 1 or sum(step_costs_s[unit] for unit in units) < _OWN_GROUP_S:
        return [units]
    cheap: list[int] = []
    costly: list[list[int]] = []
    for island in _islands(units, producers.__getitem__):
        if sum(step_costs_s[unit] for unit in island) < _OWN_GROUP_S:
            cheap += island
        else:
            costly.append(island)
    dealt = [[unit for each in costly[n::_MOST_OWN_GROUPS] for unit in each] for n in range(_MOST_OWN_GROUPS)]
    return sorted(sorted(group) for group in [cheap, *dealt] if group)
