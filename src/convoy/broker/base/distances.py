"""Which brokers are nearest to the suppliers of a run's slowest loop. See journal/near-masters.md."""

from collections.abc import Mapping
from math import inf

from convoy.scenario.model.plan import Plan
from convoy.wire.messages.peers import Beat

BUSY_LAG_S = 0.012  # from which a broker is short of CPU, and its runs' scouts give way
_AS_NEAR = 1.1  # times the nearest site's round trip
_SHORTEST_MS = 5  # below which round trips differ mostly by chance

Loops = tuple[tuple[str, int], ...]
"""Each supplier in a loop through the master, with the fewest steps that one exchange lets it take."""


def loops_of(plan: Plan) -> Loops:
    groups, steps = plan.groups, dict[str, int]()
    for group in groups:
        for source in group.sources:
            if source.producer < len(groups) and groups[source.producer].stage == group.stage:
                lag_steps = max(source.schedule.longest_lag_steps, 1)
                steps[group.supplier] = min(lag_steps, steps.get(group.supplier, lag_steps))
    return tuple(sorted(steps.items()))


class Distances:
    """The round trips from each site to each supplier: the least that any of its brokers measures."""

    def __init__(self, sites: Mapping[str, str | None], beats: Mapping[str, Beat]) -> None:
        """`beats` are those of the brokers that are fit to lead."""
        self._trips_ms: dict[str, list[Mapping[str, int]]] = {}  # by site
        self._prompt: dict[str, str] = {}  # the sites of the brokers that have CPU to spare
        self._known: dict[Loops, frozenset[str]] = {(): frozenset()}
        for name, beat in beats.items():
            if site := sites.get(name):
                self._trips_ms.setdefault(site, []).append(beat.trips_ms)
                if beat.lag_s < BUSY_LAG_S:
                    self._prompt[name] = site

    def nearest(self, loops: Loops) -> frozenset[str]:
        """The nearest sites' brokers that have CPU to spare. Empty if no site is clearly further."""
        if loops not in self._known:
            steps_ms = {site: self._step_ms(site, loops) for site in self._trips_ms}
            far = {site for site, ms in steps_ms.items() if ms > _AS_NEAR * min(steps_ms.values())}
            self._known[loops] = frozenset(n for n, site in self._prompt.items() if far and site not in far)
        return self._known[loops]

    def _step_ms(self, site: str, loops: Loops) -> float:
        return max(
            max(min(trips_ms.get(supplier, inf) for trips_ms in self._trips_ms[site]), _SHORTEST_MS) / steps
            for supplier, steps in loops
        )
