"""The order of a run's initialisation, and what is done for a unit that cannot pass the plain one.

Such a unit is told the stop time, or is *late*: it sleeps, neither set nor read, until the others' values
have settled. Each failure changes the treatment of one unit, and the run begins again. So a scenario that
passes the plain way never sees any of this. `search` decides when a failure is believed.

Where units tie, in failing or in waking, `Plan.turns` decides, and never the order of their groups.
"""

from collections.abc import Iterable
from typing import Literal

from msgspec import Struct

from convoy.scenario.model.plan import UNCONNECTED, Plan

CURABLE = ("error", "discard", "nan", "crashed")
"""The kinds of failure that another treatment may avoid."""

_ROUNDS_FOR_CONNECTIONS = 100  # at most, so that a loop which never settles costs few round trips

Moment = Literal["setup", "reading", "leaving", "stepping"]
MISSED_STOP = ("error", "discard")
"""How a model may fail its first step for want of a stop time."""


class Care(Struct, frozen=True, omit_defaults=True):
    """What a group's units need to know as they are created. Units are given by their place in it."""

    last_step: int = 0  # of the run; 0 if unknown
    told_stop: tuple[int, ...] = ()
    asleep: tuple[int, ...] = ()
    # Each unit is read before the next is set or started, so that the same one fails first in any grouping.
    in_turn: bool = False
    date: int | None = None  # the plan's


class Gaps(Struct, frozen=True, omit_defaults=True):
    """What one round of the exchange leaves out for a group."""

    asleep: tuple[int, ...] = ()
    unread: tuple[int, ...] = ()  # input cells whose producers sleep. Those inputs keep their start values.


class Treatments(Struct):
    """What the failures so far have shown, by unit."""

    late: dict[str, int] = {}  # how often each was moved behind its loop's other late units
    told_stop: set[str] = set()
    unsound: list[str] = []  # in this attempt, those that gave a NaN or an infinity, earliest first

    def care(self, plan: Plan, group: int) -> Care:
        told_stop, asleep = _places(plan, group, self.told_stop), _places(plan, group, self.late)
        return Care(plan.steps, told_stop, asleep, plan.starts_in_turn, plan.date)

    def note_unsound(self, plan: Plan, units: list[str]) -> None:
        """Those of one reading."""
        self.unsound += units and sorted(units, key=plan.turns().__getitem__)

    def note_failure(self, plan: Plan, unit: str, kind: str, moment: Moment) -> bool:
        """Whether there is something left to try. A value that is not finite points to the first cause."""
        unsound, self.unsound = self.unsound, []
        if kind not in CURABLE:
            return False
        if moment == "stepping":
            cures = kind in MISSED_STOP and unit not in self.told_stop
            self.told_stop.add(unit)
            return cures
        if kind == "crashed":  # nothing is known of how far it had come
            unsound, moment = [], "reading"
        if any(self._delay(plan, suspect) for suspect in dict.fromkeys(unsound)):
            return True
        if (moment == "reading" or kind == "nan") and self._delay(plan, unit):
            return True
        if unit not in self.told_stop:
            self.told_stop.add(unit)
            return True
        return moment == "leaving" and self._delay(plan, unit)

    def waking_order(self, plan: Plan) -> list[str]:
        """Producers first, as far as loops allow."""
        stages, turns = _stages(plan), plan.turns()
        return sorted(self.late, key=lambda unit: (stages[unit], self.late[unit], turns[unit]))

    def _delay(self, plan: Plan, unit: str) -> bool:
        if unit not in self.late:
            feeds = (feed for _, each in plan.unit_specs() if each.name == unit for feed in each.feeds)
            if fed := any(feed.cell != UNCONNECTED for feed in feeds):
                self.late[unit] = 0
            return fed
        stages = _stages(plan)
        loop = [other for other in self.waking_order(plan) if stages[other] == stages[unit]]
        if loop[-1] == unit or self.late[unit] >= len(loop):
            return False
        self.late[unit] = self.late[loop[-1]] + 1
        return True


def most_rounds(plan: Plan) -> int:
    """A value can pass one connection a round, and one more round shows that nothing changes."""
    connections = sum(each.term <= 1 for each in plan.connections)
    for_connections = min(connections + 1, _ROUNDS_FOR_CONNECTIONS) if plan.edition else 0
    return max(len(plan.units), for_connections)


class Rounds:
    """One attempt's exchange. Whenever its values have settled, the next late unit wakes."""

    def __init__(self, plan: Plan, treatments: Treatments) -> None:
        self.asleep = treatments.waking_order(plan)
        self.settled = False
        self._plan = plan
        self._count = 0
        self._most = most_rounds(plan)

    def go_on(self, changed: bool) -> bool:
        """After a reading: whether inputs are to be set and read again."""
        self.settled = self._count > 0 and not changed
        if self.settled or self._count == self._most:
            if not self.asleep:
                return False
            self.asleep.pop(0)
            self._count = -1  # its first reading counts as little as the others' did
        self._count += 1
        return True

    def gaps(self, group: int, unread: list[set[int]]) -> Gaps:
        """`unread` has each group's output cells that hold no value yet."""
        sources = enumerate(self._plan.groups[group].sources if any(unread) else ())
        cells = (at for at, s in sources if s.producer < len(unread) and s.cell in unread[s.producer])
        return Gaps(_places(self._plan, group, self.asleep), tuple(cells))


def _places(plan: Plan, group: int, units: Iterable[str]) -> tuple[int, ...]:
    names = set(units)
    return tuple(at for at, unit in enumerate(plan.groups[group].spec.units) if unit.name in names)


def _stages(plan: Plan) -> dict[str, int]:
    return {unit.name: group.stage for group in plan.groups for unit in group.spec.units}
