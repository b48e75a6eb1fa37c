"""Finds by trial which setting serves a loop best.

The one objective is the batch's finish. A run's part in it is its pace, less what its scouts take from the
runs that share its CPU and links, so a setting scores  log(steps a second) - PRICE * log(scout steps a step).
Seconds are as measured, with every wait for a core or a link.
"""

from collections import deque
from math import log
from typing import NamedTuple

PRICE = 0.4  # so doubling the scouts' work must make a loop a third faster
_LEAST_DEPTH, _MOST_DEPTH = 15.0, 60.0
_SPELL_ROUNDS = 96  # that are measured, after the window has been through once
STAKE = 0.04  # the share of its time that a loop may lose to a setting, or to scouts, that turn out worse
_SLOW_STEPS = 16  # a pass. Where Newton's method proves more, plain relaxation has never been found better
_CLEAR = 0.3  # a lead, summed over tries, that is not just the vehicle's doing something else


class Setting(NamedTuple):
    """How a loop is scouted."""

    depth: float = 30.0  # the window, in rounds' worth of steps
    newton: bool = True  # or plain relaxation, with only the coarse corrections


_FOR_NOISE = Setting(20.0, newton=False)  # models spoil the last bits of guesses that would have been right


class _Spell:
    """A stretch of rounds at one setting."""

    def __init__(self, settling_rounds: float) -> None:
        self.rounds = -settling_rounds
        self.steps = self.seconds = self.work = 0.0

    def note(self, steps: int, seconds: float, work: float, passes: float) -> None:
        self.rounds += passes
        if self.rounds > 0:
            self.steps, self.seconds, self.work = self.steps + steps, self.seconds + seconds, self.work + work

    @property
    def steps_per_s(self) -> float:
        return max(self.steps, 1.0) / max(self.seconds, 1e-6)

    @property
    def score(self) -> float:
        return log(self.steps_per_s) - PRICE * log(1 + self.work / max(self.steps, 1.0))


def _changed(setting: Setting, change: str) -> Setting:
    if change == "method":
        return setting._replace(newton=not setting.newton)
    depth = setting.depth * (2 if change == "deeper" else 0.6)
    return setting._replace(depth=min(max(depth, _LEAST_DEPTH), _MOST_DEPTH))


class Tuning:
    """Tries one change at a time, between two spells at the best setting so far.

    Only a loop that last bits slow makes tries. Any other's pace wanders by more than a setting changes it,
    and the few runs of a batch that then adopt a worse one by chance end last.
    """

    def __init__(self, is_rounded: bool) -> None:
        self.setting = self._best = Setting()
        self._is_rounded = is_rounded
        self._changes = deque(["method", "shallower", "deeper"])  # the first is tried next
        self._leads = dict.fromkeys(self._changes, 0.0)
        self._spell = _Spell(self.setting.depth)
        self._before: _Spell | None = None
        self._tried: _Spell | None = None
        self._is_slow = self._was_advised = False
        self._shaken_rounds = 0  # until a failed window no longer explains a slow and noisy loop
        self._debt_s = 0.0  # what tries have lost, over the stake

    def note_failure(self) -> None:
        self._shaken_rounds = _SPELL_ROUNDS

    def advise(self, is_noisy: bool, steps_a_pass: float) -> None:
        """A loop that noise slows does not wait for tries to find that out. They can still undo it."""
        self._shaken_rounds = max(self._shaken_rounds - 1, 0)
        is_noisy = is_noisy and not self._shaken_rounds
        self._is_slow = steps_a_pass < _SLOW_STEPS and (is_noisy or not self._is_rounded)
        if self._is_slow and is_noisy and self._best.newton and not self._was_advised:
            self._was_advised = True
            self._adopt(_FOR_NOISE)

    def note_round(
        self, steps: int, seconds: float, work: float, passes: float, remaining_steps: int
    ) -> None:
        """`work` is the steps that a group's scout took, on average. `passes` is the share of an answer that
        the slowest group gives in a round, and a round counts only for that much.
        """
        spell, before = self._spell, self._before
        spell.note(steps, seconds, work, passes)
        self._debt_s = max(self._debt_s - seconds, 0.0)
        if self.setting != self._best and before:
            self._debt_s += (seconds - steps / before.steps_per_s) / STAKE
            hopeless = spell.rounds >= _SPELL_ROUNDS / 4 and spell.steps_per_s < before.steps_per_s / 2
            if hopeless or spell.rounds >= _SPELL_ROUNDS:
                self._tried = spell
                self._begin(self._best)
        elif spell.rounds >= _SPELL_ROUNDS:
            if before and self._tried:
                self._judge(self._tried.score - (before.score + spell.score) / 2)
            elif self._may_try(spell, remaining_steps):
                self._try_next(spell)
            else:
                self._spell = _Spell(0)

    def _may_try(self, spell: _Spell, remaining_steps: int) -> bool:
        """A try loses at most half a spell."""
        is_wanted = self._is_slow or self._best != Setting()
        return is_wanted and self._debt_s <= 0 and STAKE * remaining_steps > spell.steps / 2

    def _try_next(self, before: _Spell) -> None:
        while _changed(self._best, self._changes[0]) == self._best or (
            self._changes[0] == "method" and self._best.newton and not self._is_slow
        ):
            self._changes.rotate(-1)
        self._before = before
        self._begin(_changed(self._best, self._changes[0]))

    def _judge(self, lead: float) -> None:
        change, self._before, self._tried = self._changes[0], None, None
        self._leads[change] = max(self._leads[change] + min(lead, _CLEAR * 0.75), -2 * _CLEAR)
        if self._leads[change] > _CLEAR:
            self._adopt(_changed(self._best, change))
        if lead <= 0 or not self._leads[change]:
            self._changes.rotate(-1)

    def _adopt(self, setting: Setting) -> None:
        self._best, self._leads = setting, dict.fromkeys(self._changes, 0.0)
        self._before = self._tried = None
        self._begin(setting)

    def _begin(self, setting: Setting) -> None:
        self._spell = _Spell(max(setting.depth, self.setting.depth))
        self.setting = setting
