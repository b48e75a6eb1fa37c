"""The pace to expect of the rest of a run. It is only reported: nothing is decided by it.

The numbers are from recorded runs; see journal/forecast.md.
"""

from collections import deque
from collections.abc import Sequence

from convoy.master.copies.copy import Slot
from convoy.master.exact.marks import Stage
from convoy.master.exact.run import ExactRun
from convoy.master.placement.host import SHORT_LAG_S, Host
from convoy.master.scouts.scouting import Scouting
from convoy.master.surroundings import Clock
from convoy.master.within.rounds import Rounds

_LOOK_S, _LOOK_SHARE = 0.25, 0.02  # between looks: at least so long, and that share of the span
_LATE_S = 2.0  # a look that is later than this follows a break
_SPAN_SHARE, _LONGEST_SPAN_S = 0.4, 120.0  # of a run's age: the latter part, over which its pace is taken
_STARTING_S, _STARTING_SHARE = 10.0, 0.1  # a run's pace says little until it has passed one of these
_INHERITED_S = 20.0  # what the mean pace under earlier masters counts for

_LAG_MEMORY_S = 5.0
_UNCROWDED_WORK = 6  # the scout steps of its costliest group that a step waits for
_LEAST_STEP_S = 1e-9

Paces = tuple[float | None, float | None]  # in steps a second: as things stand, and without a crowd if in one


class Trend:
    """A run's steps against its age."""

    def __init__(self, age_s: float, step: int) -> None:
        """It begins at `age_s` if other masters have led the run so far."""
        known_s = min(age_s, _INHERITED_S)
        then_step = step * (1 - known_s / age_s) if age_s else step
        self._points = deque([(age_s - known_s, then_step), (age_s, step)])

    @property
    def age_s(self) -> float:
        return self._points[-1][0]

    @property
    def span_s(self) -> float:
        return min(_SPAN_SHARE * self.age_s, _LONGEST_SPAN_S)

    def extend(self, elapsed_s: float, step: int) -> None:
        age_s = self.age_s + elapsed_s
        self._points.append((age_s, step))
        while self._points[1][0] < age_s - self.span_s:
            self._points.popleft()

    @property
    def steps_per_s(self) -> float:
        (then_s, then_step), (age_s, step) = self._points[0], self._points[-1]
        return (step - then_step) / (age_s - then_s) if step > then_step else 0.0


class Forecast:
    """One run's expected pace."""

    def __init__(
        self,
        exact: ExactRun,
        slots: list[Slot],
        loops: dict[Stage, Scouting],
        clock: Clock,
        started_at: float,
        rounds: Rounds | None,
    ) -> None:
        self._rounds = rounds
        self._exact = exact
        self._slots = slots
        self._loops = loops
        self._clock = clock
        self._trend = Trend(max(clock.unix_s - started_at, 0.0), max(exact.stored_step, 0))
        self._looked_s, self._due_s = clock.now_s, clock.now_s + _LOOK_S
        self._lag_s = 0.0
        self.paces: Paces = None, None

    @property
    def is_starting(self) -> bool:
        return (
            self._trend.age_s < _STARTING_S
            and self._exact.stored_step < _STARTING_SHARE * self._exact.end_step
        )

    def tick(self, gap_s: float = 0.0) -> None:
        """Not while the run is stalled or queued, so that this time does not count.

        The `gap_s` between its reviews is no such break.
        """
        exact, now_s = self._exact, self._clock.now_s
        if now_s < self._due_s:
            return
        latest_s = max(self._due_s, self._looked_s + gap_s) + _LATE_S
        elapsed_s, self._looked_s = min(now_s, latest_s) - self._looked_s, now_s
        step = self._rounds.accepted_step if self._rounds else exact.ready_step  # the saved step jumps
        self._trend.extend(elapsed_s, max(step, 0))
        self._due_s = now_s + max(_LOOK_S, _LOOK_SHARE * self._trend.span_s)
        lag_s = _shared_lag_s(self._slots) + self._clock.lag_s
        self._lag_s += (lag_s - self._lag_s) * min(elapsed_s / _LAG_MEMORY_S, 1.0)
        self.paces = self._paces(max(lag_s, self._lag_s))  # a crowd counts as soon as it forms

    def _paces(self, lag_s: float) -> Paces:
        if not (pace := self._trend.steps_per_s):
            return None, None
        if lag_s <= SHORT_LAG_S:
            return pace, None
        return pace, max(pace, 1 / max(*map(self._uncrowded_step_s, self._exact.stages), _LEAST_STEP_S))

    def _trip_s(self, stage: Stage) -> float:
        copies = (self._slots[marks.index].working for marks in stage.groups)
        return max([copy.host.round_trip_s for copy in copies if copy], default=0.0)

    def _uncrowded_step_s(self, stage: Stage) -> float:
        cost_s, loop = (
            max(self._slots[marks.index].step_cost_s for marks in stage.groups),
            self._loops.get(stage),
        )
        if loop and loop.active:
            return self._trip_s(stage) / max(loop.window.steps_a_round, 1.0) + _UNCROWDED_WORK * cost_s
        return loop.window.plain_step_s if loop else cost_s


def _shared_lag_s(slots: Sequence[Slot]) -> float:
    """The worst lag among the hosts that also hold other runs. Waiting for its own scouts is no crowd."""
    own_units: dict[Host, int] = {}
    for slot in slots:
        for copy in filter(None, (slot.working, slot.second)):
            own_units[copy.host] = own_units.get(copy.host, 0) + len(slot.marks.group.spec.units)
    return max([host.load.lag_s for host, units in own_units.items() if host.load.units > units], default=0.0)
