"""How many steps ahead a loop's scouts run, and how often."""

from collections.abc import Callable
from math import inf
from typing import NamedTuple

from convoy.master.scouts.account import Account, Timing
from convoy.master.scouts.tuning import Setting, Tuning

_FIRST_STEPS, _LEAST_STEPS = 1024, 8
_MOST_SHARE = 0.75  # of a round, that may grow with the window; past that, a longer one only takes longer
_REACH_STEPS = 64  # and so many rounds' worth more:
_CROWDED_REACH, _SHORT_REACH, _LONG_REACH = 0.4, 1.3, 4.0
_ROUNDED_REACH, _FINE_BITS = 0.5, 32  # of those, for a rounded loop. With so many bits it gets them all
# A group that rounds do not wait for must still go over each row this often, as a share of the depth.
_PASSES = 0.5
_COSTLY_TRIPS = 12  # but its pass gains nothing by taking more round trips than this
_MODELLED_STEPS = 128  # hold a whole block, without which a slow loop would never get new models
_LEAST_BITS, _ALL_BITS = 15, 53
_PACE_ROUNDS = 48  # over which the steps a round are averaged, and fewer at first
_RESTED_ROUNDS = 12  # the same for the share of groups that rest

_SPARE = 0.85  # a run has time to spare if it needs less than this share of what its batch's last one does
_MOST_GAP_S = 1.0
_RECOVERY_S = 10.0  # for so long after a run has given way, others do not give way to it

_NO_GAIN = "they gained nothing when last tried"


class Round(NamedTuple):
    """What one round gave and took."""

    steps: int
    seconds: float
    scout_steps: float  # the mean of its groups
    awaited: Timing  # the slowest that rounds wait for...
    slowest: Timing  # ...and of all
    cut_to: int | None = None  # its window, if an earlier stage, the log or the run's end cut that short
    rested: float = 0.0  # the share of its groups that sat it out for want of CPU


class Window:
    """One loop's."""

    def __init__(
        self, first_steps: int, most_steps: int, plain_steps: float, off: str | None, is_rounded: bool = False
    ) -> None:
        """`plain_steps` is what the loop's declared delays give it each round without scouts."""
        self.is_rounded = is_rounded  # most of its connections have a resolution
        self.rounded_bits = 0.0  # that those leave of their signals
        self.steps = 0
        self.gap_s = 0.0  # the least time between rounds
        self.off = off
        self.tuning = Tuning(is_rounded)
        self._most_steps = max(most_steps, _LEAST_STEPS)
        self._affordable_steps = float(first_steps)  # by what its rounds have taken
        self._plain_steps, self._least_steps = plain_steps, round(_LEAST_STEPS * plain_steps)
        self._plain_round_s = 1.0
        self._round_s = self._pass_rounds = 1.0  # the latter: between the answers of its slowest group
        self._costly_steps = 0.0
        self._crowding = 0.0  # its slowest answers' waits for cores and links, over the rest of their time
        self._pace = 0.0  # steps a round
        self._rested = 0.0  # as in a `Round`, lately
        self._rounds = self._resumed_steps = self._remaining_steps = 0
        self._own_pace_s = inf  # since it last gave way
        self._account = Account()
        if off is not None:
            self.forbid(off)

    @property
    def depth(self) -> float:
        """In rounds' worth of steps. Each round gets a few more bits right, and fewer if groups rest."""
        bits = min(max(self.rounded_bits, _LEAST_BITS), _ALL_BITS) if self.is_rounded else _ALL_BITS
        return self.tuning.setting.depth * bits / _ALL_BITS * (1 + self._rested)

    @property
    def plain_step_s(self) -> float:
        """What a step would take without scouts, and without waits."""
        return self._plain_round_s / self._plain_steps

    @property
    def steps_a_round(self) -> float:
        return self._pace

    @property
    def steps_a_pass(self) -> float:
        """For each answer of its slowest group."""
        return self._pace * self._pass_rounds

    def reach(self, strength: float) -> int:
        """The window ends this far past the calm guesses.

        Beyond them a strong cycle soon runs wild. In a weak one, a longer reach buys pace with scout steps,
        which is no gain where scouts wait for cores or links, or their run gives way.
        """
        rounds = _LONG_REACH + (_SHORT_REACH - _LONG_REACH) * strength
        rounds += (_CROWDED_REACH - rounds) * (1.0 if self.gap_s else min(self._crowding, 1.0))
        if self.is_rounded:
            rounds *= min(max(self.rounded_bits / _FINE_BITS, _ROUNDED_REACH), 1.0)
        else:
            rounds *= self.tuning.setting.depth / Setting().depth
        return round(_REACH_STEPS + rounds * (1 + self._rested) * self._pace)

    @property
    def is_wary(self) -> bool:
        """Whether plain steps go on beside its scouts."""
        return self.steps > 0 and self._account.is_wary

    @property
    def at_own_pace(self) -> bool:
        """Whether it scouts, and has not given way for so long that its pace no longer shows it."""
        return self.steps > 0 and self._own_pace_s > _RECOVERY_S

    def inherit(self, lot: float) -> None:
        """Its run was under way. Unless it turns out to have scouts, it tries them at a time drawn by lot.

        All of a dead master's loops that had given up theirs would otherwise fork them at once.
        """
        if self.off is None:
            self._account.rest_by_lot(lot)

    def resume(self, steps: int) -> None:
        """A group's scout ran this far under the run's last master."""
        if steps and self.off is None and not self.steps:
            self._resumed_steps, self._account.rest = max(self._resumed_steps, steps), 0.0

    def forbid(self, reason: str) -> None:
        self.steps, self.off, self._account.rest = 0, reason, inf

    def back_off(self, reason: str) -> None:
        if not self.steps:
            return
        self.steps, self.off = 0, reason
        self._account.close()

    def tick(
        self, steps: int, remaining_steps: int, round_trip_s: float, step_cost_s: float,
        may_try: Callable[[bool], bool] = lambda is_resumed: True,
    ) -> None:  # fmt: skip
        """`step_cost_s` is that of the costliest group. `may_try` has the last word on sending scouts out."""
        self._plain_round_s = max(round_trip_s + self._plain_steps * step_cost_s, 1e-6)
        self._remaining_steps = remaining_steps
        self._costly_steps = _COSTLY_TRIPS * round_trip_s / max(step_cost_s, 1e-9)
        if self.steps:
            return
        account, remaining_rounds = self._account, remaining_steps / self._plain_steps
        account.rest -= steps / self._plain_steps
        is_due = account.rest <= 0 and (self.off is None or account.is_worth_a_retry(remaining_rounds))
        if is_due and may_try(bool(self._resumed_steps)):
            account.open(remaining_rounds, self.depth)
            self._begin(self._resumed_steps or min(_FIRST_STEPS, self._costly_steps / 6))

    def _begin(self, steps: float) -> None:
        self._affordable_steps = max(self._affordable_steps, self._resumed_steps)
        self._pace = steps / self.depth
        self._resize()
        self.off, self.gap_s, self._resumed_steps, self._rounds = None, 0.0, 0, 0

    def forget_pace(self) -> None:
        """Its guesses have been right for a reason that no longer holds."""
        self._pace, self._rounds = min(self._pace, _FIRST_STEPS / self.depth), 0
        self._resize()

    def _resize(self) -> None:
        steps = self.depth * self._pace
        steps = max(steps, min(steps * _PASSES * self._pass_rounds, self._costly_steps))
        # A cheap, unrounded loop is that slow only if it is noisy, and then no model helps.
        if self.tuning.setting.newton and (self._costly_steps < _FIRST_STEPS or self.is_rounded):
            steps = max(steps, _MODELLED_STEPS)
        steps = min(steps, self._affordable_steps)
        self.steps = round(min(max(steps, self._least_steps), self._most_steps))

    def note_round(self, last: Round) -> None:
        self._follow(last)
        # One that was cut so short that it could have proven little more says nothing against scouts.
        if last.cut_to is None or last.cut_to > _LEAST_STEPS * (last.steps + self._least_steps):
            gain, least = last.steps / self._plain_steps, self.steps <= self._least_steps
            self._account.note_round(gain, last.seconds, last.slowest, self._plain_round_s, least)
        if self._account.is_spent:
            self.back_off(_NO_GAIN)

    def _follow(self, last: Round) -> None:
        self._rounds += 1
        self._round_s += (last.seconds - self._round_s) / min(self._rounds, _PACE_ROUNDS)
        if not self.is_rounded:  # whose models cost more than the exchanges that a deeper window spares
            self._rested += (last.rested - self._rested) / _RESTED_ROUNDS
        self._pass_rounds = max(last.slowest.seconds / max(self._round_s, 1e-6), 1.0)
        # A first window proves little until it has been through once, which is no reason to shorten it.
        if last.steps > self._pace or (self._rounds > self.depth and last.cut_to is None):
            self._pace += (last.steps - self._pace) / min(max(self._rounds, _PACE_ROUNDS) / 4, _PACE_ROUNDS)
        if not self.gap_s and last.cut_to is None:
            passes = 1 / self._pass_rounds
            self.tuning.note_round(last.steps, last.seconds, last.scout_steps, passes, self._remaining_steps)
        waits_s = last.slowest.window_s - last.slowest.cpu_s
        self._crowding = waits_s / max(last.slowest.seconds - waits_s, 1e-6)
        # The window at which its share of a round would be the most allowed, approached over a few rounds.
        answer_s, window_s, _ = last.awaited
        room = _MOST_SHARE / (1 - _MOST_SHARE) * (answer_s - window_s) / max(window_s, 1e-9)
        self._affordable_steps = self.steps * min(room**0.5, 2.0)
        self._resize()

    def note_failure(self, cpu_s: float) -> None:
        """A scout has failed or hung. Its CPU counts and not its time, as it may only have been starved."""
        self.tuning.note_failure()
        self._account.note_failure(cpu_s / self._plain_round_s)
        if self._account.is_spent:
            self.back_off(_NO_GAIN)

    def give_way(self, elapsed_s: float, urgency: float, crowded: bool) -> None:
        """A run with time to spare takes fewer rounds where CPU is short."""
        self._own_pace_s += elapsed_s
        if crowded and urgency < _SPARE:
            self._own_pace_s = 0.0
            self.gap_s = min(max(self.gap_s, self._plain_round_s) * 1.2**elapsed_s, _MOST_GAP_S)
        else:
            self.gap_s = self.gap_s * 0.5**elapsed_s if self.gap_s > self._plain_round_s else 0.0
