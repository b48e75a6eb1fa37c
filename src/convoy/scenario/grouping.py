"""Which units share a group. No result depends on it."""

from collections.abc import Iterator, Sequence

from convoy.scenario import graph

# A step's cost from which units do better in a group of their own: their scout then has a core to itself, and
# repeats no steps for the others' sake. That outweighs the exchanges of one more group.
_OWN_GROUP_S = 4e-6
_MOST_OWN_GROUPS = 8  # of one supplier in a loop


def groups(
    producers: Sequence[Sequence[int]], suppliers: Sequence[str], step_costs_s: Sequence[float]
) -> Iterator[tuple[int, list[int]]]:
    """Each group's stage and units. All is by unit: `producers[n]` holds the units that n reads."""
    for stage, loop in enumerate(graph.stages(producers)):
        by_supplier: dict[str, list[int]] = {}
        for unit in loop:
            by_supplier.setdefault(suppliers[unit], []).append(unit)
        for units in by_supplier.values():
            yield from ((stage, group) for group in _divided(units, producers, step_costs_s))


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
