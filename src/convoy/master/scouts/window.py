"""How many steps ahead a loop's scouts run, how often, and whether they run at all.

Scouts are judged against what plain stepping would do with the same waits, never against a pace that was
timed earlier: a pause, a recovery or a change of load then says nothing about them.
"""

from math import inf
from typing import NamedTuple

from convoy.master.scouts.tuning import Tuning

_FIRST_STEPS, _LEAST_STEPS = 1024, 8
_MOST_SHARE = 0.75  # of a round, that may grow with the window; past that, a longer one only takes longer
_REACH_STEPS, _REACH_ROUNDS = 64, 2.5
# A group that rounds do not wait for must still go over each row this often, as a share of the depth.
_PASSES = 0.5
_COSTLY_TRIPS = 12  # but its pass gains nothing by taking more round trips than this...
_MODELLED_STEPS = 128  # ...or by being too short to hold a whole block, to which a model is fitted
_PACE_ROUNDS = 48  # over which the steps a round are averaged, and fewer at first

_WORTH = 1.4  # scouts must make the loop this much faster
_ALLOWANCE, _MOST_CREDIT = 48, 512  # how far they may fall short of that, in plain rounds
_FAILURE_ROUNDS = 8  # that a loop may wait for scouts that hang or crash, before it gives them up
_LEAST_REST = 128  # plain rounds before the next try; four times as many after each
_STAKE = 0.04  # the share of a run's plain time that tries may lose

_SPARE = 0.7  # a run has time to spare if it needs less than this share of what its batch's last one does
_MOST_GAP_S = 1.0
_RECOVERY_S = 10.0  # for so long after a run has given way, others do not give way to it

_NO_GAIN = "they gained nothing when last tried"


class Answer(NamedTuple):
    """What a group's answers take."""

    seconds: float
    window_s: float  # the part of it that grows with the window
    cpu_s: float  # the part of that in which its scout works, and waits for no core or link


class Round(NamedTuple):
    """What one round gave and took."""

    steps: int
    seconds: float
    scout_steps: float  # the mean of its groups
    awaited: Answer  # the slowest that rounds wait for...
    slowest: Answer  # ...and of all
    cut_to: int | None = None  # its window, if an earlier stage, the log or the run's end cut that short


class Window:
    """One loop's."""

    def __init__(self, first_steps: int, most_steps: int, plain_steps: float, off: str | None) -> None:
        """`plain_steps` is what the loop's declared delays give it each round without scouts."""
        self.steps = 0
        self.gap_s = 0.0  # the least time between rounds
        self.off = off
        self.tuning = Tuning()
        self._most_steps = max(most_steps, _LEAST_STEPS)
        self._affordable_steps = float(first_steps)  # by what its rounds have taken
        self._plain_steps = plain_steps
        self._plain_round_s = 1.0
        self._round_s = self._pass_rounds = 1.0  # the latter: between the answers of its slowest group
        self._costly_steps = 0.0
        self._pace = 0.0  # steps a round
        self._rounds = self._resumed_steps = self._remaining_steps = 0
        self._own_pace_s = inf  # since it last gave way
        self._rest = 0.0 if off is None else inf  # this and the credits are in plain rounds
        self._next_rest = float(_LEAST_REST)
        self._credit = self._stake = self._passes = 0.0

    @property
    def plain_step_s(self) -> float:
        """What a step would take without scouts, and without waits."""
        return self._plain_round_s / self._plain_steps

    @property
    def steps_a_round(self) -> float:
        return self._pace

    @property
    def reach(self) -> int:
        """Models are of no use far beyond good guesses, so the window ends this far past the calm ones."""
        return round(_REACH_STEPS + _REACH_ROUNDS * self._pace)

    @property
    def is_wary(self) -> bool:
        """Whether its run cannot afford to wait for a scout that fails, so that plain steps go on too."""
        return self.steps > 0 and self._stake < _FAILURE_ROUNDS

    @property
    def at_own_pace(self) -> bool:
        """Whether it scouts, and has not given way for so long that its pace no longer shows it."""
        return self.steps > 0 and self._own_pace_s > _RECOVERY_S

    def inherit(self, lot: float) -> None:
        """Its run was under way. Unless it turns out to have scouts, it tries them at a time drawn by lot.

        All of a dead master's loops that had given up theirs would otherwise fork them at once.
        """
        if self.off is None:
            self._rest = lot * 2 * _LEAST_REST

    def resume(self, steps: int) -> None:
        """A group's scout ran this far under the run's last master."""
        if steps and self.off is None and not self.steps:
            self._resumed_steps, self._rest = max(self._resumed_steps, steps), 0.0

    def forbid(self, reason: str) -> None:
        self.steps, self.off, self._rest = 0, reason, inf

    def back_off(self, reason: str) -> None:
        if not self.steps:
            return
        self.steps, self.off = 0, reason
        self._rest, self._next_rest = self._next_rest, 4 * self._next_rest

    def tick(self, steps: int, remaining_steps: int, round_trip_s: float, step_cost_s: float) -> None:
        """`step_cost_s` is that of the costliest group."""
        self._plain_round_s = max(round_trip_s + self._plain_steps * step_cost_s, 1e-6)
        self._remaining_steps = remaining_steps
        self._costly_steps = _COSTLY_TRIPS * round_trip_s / max(step_cost_s, 1e-9)
        if self.steps:
            return
        self._rest -= steps / self._plain_steps
        if self._rest <= 0 and (self.off is None or remaining_steps / self._plain_steps > 4 * _LEAST_REST):
            self._begin(self._resumed_steps or min(_FIRST_STEPS, self._costly_steps / 6))

    def _begin(self, steps: float) -> None:
        self._affordable_steps = max(self._affordable_steps, self._resumed_steps)
        self._pace = steps / self.tuning.setting.depth
        self._resize()
        self.off, self.gap_s, self._resumed_steps, self._rounds, self._passes = None, 0.0, 0, 0, 0.0
        share = _STAKE * _LEAST_REST / self._next_rest  # so all tries lose little more than the first
        self._stake = min(share * self._remaining_steps / self._plain_steps, _MOST_CREDIT)
        self._credit = max(self._stake, _ALLOWANCE)

    def _resize(self) -> None:
        steps = self.tuning.setting.depth * self._pace
        steps = max(steps, min(steps * _PASSES * self._pass_rounds, self._costly_steps))
        if self.tuning.setting.newton and self._costly_steps < _FIRST_STEPS:
            steps = max(steps, _MODELLED_STEPS)
        steps = min(steps, self._affordable_steps)
        self.steps = round(min(max(steps, _LEAST_STEPS * self._plain_steps), self._most_steps))

    def note_round(self, last: Round) -> None:
        self._follow(last)
        # One that was cut so short that it could have proven little more says nothing against scouts.
        if last.cut_to is None or last.cut_to > _LEAST_STEPS * (
            last.steps + _LEAST_STEPS * self._plain_steps
        ):
            self._judge(last)

    def _follow(self, last: Round) -> None:
        self._rounds += 1
        self._round_s += (last.seconds - self._round_s) / min(self._rounds, _PACE_ROUNDS)
        self._pass_rounds = max(last.slowest.seconds / max(self._round_s, 1e-6), 1.0)
        # A first window proves little until it has been through once, which is no reason to shorten it.
        if last.steps > self._pace or (self._rounds > self.tuning.setting.depth and last.cut_to is None):
            self._pace += (last.steps - self._pace) / min(max(self._rounds, _PACE_ROUNDS) / 4, _PACE_ROUNDS)
        if not self.gap_s and last.cut_to is None:
            self.tuning.note_round(last.steps, last.seconds, last.scout_steps, self._remaining_steps)
        # The window at which its share of a round would be the most allowed, approached over a few rounds.
        answer_s, window_s, _ = last.awaited
        room = _MOST_SHARE / (1 - _MOST_SHARE) * (answer_s - window_s) / max(window_s, 1e-9)
        self._affordable_steps = self.steps * min(room**0.5, 2.0)
        self._resize()

    def _judge(self, last: Round) -> None:
        """By what plain stepping would have done in the round's time, of which a pause is no part."""
        answer_s, window_s, cpu_s = last.slowest
        passes = min(last.seconds / answer_s, 1.0)  # of the slowest group over the window
        plain_s = max(answer_s - window_s, self._plain_round_s)
        own_cost, whole_cost = (passes * (1 + seconds / plain_s) for seconds in (cpu_s, window_s))
        gain = last.steps / self._plain_steps
        self._note_loss(whole_cost - gain)
        self._passes += passes
        # Until a first window has been through once it proves little, and waits are a reason to shorten it.
        filling = self._passes < self.tuning.setting.depth and self.steps > _LEAST_STEPS * self._plain_steps
        profit = gain - _WORTH * (own_cost if filling else whole_cost)
        self._credit = min(self._credit + profit, _MOST_CREDIT)
        self._stake = min(self._stake + max(profit, 0.0), _MOST_CREDIT)
        if self._credit < 0:
            self.back_off(_NO_GAIN)

    def _note_loss(self, plain_rounds: float) -> None:
        """A rest is so long that the try before it took no more than the stake. Gains make up for losses."""
        self._next_rest = max(self._next_rest + plain_rounds / _STAKE, _LEAST_REST)

    def note_failure(self, cpu_s: float) -> None:
        """A scout has failed or hung. Its CPU counts and not its time, as it may only have been starved."""
        self._stake -= cpu_s / self._plain_round_s
        self._note_loss(cpu_s / self._plain_round_s)
        if self._stake < 0:
            self.back_off(_NO_GAIN)

    def give_way(self, elapsed_s: float, urgency: float, crowded: bool) -> None:
        """A run with time to spare takes fewer rounds where CPU is short."""
        self._own_pace_s += elapsed_s
        if crowded and urgency < _SPARE:
            self._own_pace_s = 0.0
            self.gap_s = min(max(self.gap_s, self._plain_round_s) * 1.2**elapsed_s, _MOST_GAP_S)
        else:
            self.gap_s = self.gap_s * 0.5**elapsed_s if self.gap_s > self._plain_round_s else 0.0
