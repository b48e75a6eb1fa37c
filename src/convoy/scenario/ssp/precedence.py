"""Which values count where several reach one variable: whole, by its elements, or under its aliases.

In a scenario an element wins over its array, but in SSP the stronger binding does.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterator
from typing import NamedTuple

from convoy.errors import Refused
from convoy.scenario.model.elements import Index
from convoy.scenario.model.interface import Value
from convoy.scenario.ssp import values
from convoy.scenario.ssp.structure import End
from convoy.scenario.ssp.values import Bound, Hop
from convoy.text import quoted

OVER_THE_SYSTEM = 1  # the level of the parameter files that a person adds

Place = tuple[Hashable, Index]
"""One component's variable, under whatever name, and a part of it."""


class Offer(NamedTuple):
    """A value on the way to a variable, or on the variable itself."""

    holder: End
    bound: Bound
    hops: list[Hop]

    def delivered(self) -> list[Value]:
        return values.delivered(self.bound, self.hops)


class Setting(NamedTuple):
    """The value that was chosen for one of a component's connectors, or for a part of it."""

    end: End
    part: Index
    place: Place
    offer: Offer

    @property
    def is_carried(self) -> bool:
        """By a connection."""
        return self.offer.holder != self.end

    @property
    def strength(self) -> tuple[tuple[int, int], bool]:
        return self.offer.bound.rank, self.is_carried


def judged(settings: list[Setting], wired: set[Place]) -> Iterator[tuple[Setting, bool, bool]]:
    """Each with whether it counts, and whether it is alone: in no larger value, and fed by no component."""
    by_place = defaultdict(list)
    for each in settings:
        by_place[each.place].append(each)
    strongest = {place: max(rivals, key=lambda each: each.strength) for place, rivals in by_place.items()}
    for each in settings:
        variable, index = each.place
        around = [(variable, index[:length]) for length in range(len(index) + 1)]
        rivals = [strongest[place] for place in around if place in strongest]
        is_wired = not wired.isdisjoint(around)
        for rival in (rival for rival in rivals if rival.end != each.end and not is_wired):
            weaker, stronger = sorted((each, rival), key=lambda each: each.strength)
            if weaker.is_carried and not stronger.is_carried:
                require_agreement(stronger.offer, weaker.offer)
        counts = all(rival.strength <= each.strength for rival in rivals)
        yield each, counts, not is_wired and len(rivals) == len(by_place[each.place]) == 1


def require_agreement(strongest: Offer, carried: Offer) -> None:
    """SSP lets the higher binding win, but also lets a connection overrule the variable that it feeds."""
    if strongest.bound.rank[0] != OVER_THE_SYSTEM and strongest.delivered() != carried.delivered():
        raise Refused(
            f"{strongest.bound.hop.node}: sets {quoted(str(strongest.holder))}, but a connection gives "
            f"it the value of {quoted(str(carried.holder))} ({carried.bound.hop.node}); remove one"
        )
