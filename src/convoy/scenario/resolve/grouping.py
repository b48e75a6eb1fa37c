"""Which units share a group. No result depends on it."""

from collections.abc import Container, Iterator, Sequence

from convoy.scenario.resolve import graph

# A step's cost from which units do better in a group of their own: their scout then has a core to itself, and
# repeats no steps for the others' sake. That outweighs the exchanges of one more group.
_OWN_GROUP_S = 4e-6
_MOST_OWN_GROUPS = 8  # of one supplier in a loop


def groups(
    producers: Sequence[Sequence[int]],
    suppliers: Sequence[str],
    step_costs_s: Sequence[float],
    loners: Container[int] = (),
    scouted: Container[int] = (),
) -> Iterator[tuple[int, list[int]]]:
    """Each group's stage and units. All is by unit: `producers[n]` holds the units that n reads.

    `loners` need a process each. A host can give them that within a group, which then has no scouts. So they
    get a group each where scouts matter: in a loop of several suppliers, all of whose units are `scouted`.
    """
    for stage, loop in enumerate(graph.stages(producers)):
        by_supplier: dict[str, list[int]] = {}
        for unit in loop:
            by_supplier.setdefault(suppliers[unit], []).append(unit)
        has_scouts = len(by_supplier) > 1 and all(unit in scouted for unit in loop)
        for units in by_supplier.values():
            found = [[unit] for unit in units if has_scouts and unit in loners]
            if rest := [unit for unit in units if not (has_scouts and unit in loners)]:
                found += _divided(rest, producers, step_costs_s)
            yield from ((stage, group) for group in sorted(found))


def _divided(
    units: list[int], producers: Sequence[Sequence[int]], step_costs_s: Sequence[float]
) -> list[list[int]]:
    """Units that are wired to each other stay together, so that no signal takes a longer way."""
    if len(units) == 1 or sum(step_costs_s[unit] for unit in units) < _OWN_GROUP_S:
        return [units]
    places = {unit: place for place, unit in enumerate(units)}
    neighbours: list[list[int]] = [[] for _ in units]
    for unit, place in places.items():
        for other in (places[each] for each in producers[unit] if each in places):
            neighbours[place].append(other)
            neighbours[other].append(place)
    cheap: list[int] = []
    costly: list[list[int]] = []
    for island in ([units[place] for place in each] for each in graph.stages(neighbours)):
        if sum(step_costs_s[unit] for unit in island) < _OWN_GROUP_S:
            cheap += island
        else:
            costly.append(island)
    dealt = [[unit for each in costly[n::_MOST_OWN_GROUPS] for unit in each] for n in range(_MOST_OWN_GROUPS)]
    return sorted(sorted(group) for group in [cheap, *dealt] if group)
