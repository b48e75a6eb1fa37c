"""How a loop of a large batch spares CPU where that is short. See journal/cost-of-a-campaign.md.

Such a batch ends when its CPU has been spent, however quick each run is. So a costly group goes over a short
window, and only once the cheap ones have answered its last pass. Scouts that still cost far more than the
exchanges that they spare are given up.
"""

from collections.abc import Callable

from convoy.master.placement.host import SHORT_LAG_S
from convoy.master.scouts.member import Member
from convoy.master.scouts.tries import GUESS_S, LONE_EXCHANGE_S

TOO_DEAR = "they took more CPU than they saved, in a large batch on busy machines"

_PLAIN_EXCHANGES = 3.0  # what a plain step counts as, since its run also holds its places ten times as long
_MOST_CREDIT_S = 0.5  # a first window proves little until it has been through a few times
_IDLE_PRICE = 0.1  # of CPU that nobody waits for, against that which is short
_COSTLY_STEP_S = 2e-5
_PASS_S, _LEAST_STEPS = 0.04, 128  # the window: what the costliest group computes in this time, or at least
_CALM_TICKS = 25  # five seconds with CPU to spare, after which the loop goes for pace again
_CHEAP_ROUNDS = 3  # at most, between two passes of the costly groups


def _is_short(member: Member) -> bool:
    return bool(member.slot.working and member.slot.working.host.short_of_cpu)


def _step_cost_s(member: Member) -> float:
    """No probe knows the run's parameters, and a plain step's time is mostly its exchange."""
    return member.cpu_s / member.steps if member.steps else member.slot.step_cost_s


class Thrift:
    """One loop's."""

    def __init__(self, members: list[Member], most_steps: int) -> None:
        self.window_steps = 0  # unless 0, it stands in for the usual window
        self._members = members
        self._most_steps = most_steps
        self._costly: list[Member] = []
        self._cheap_rounds = self._calm_ticks = 0
        self._credit_s = _MOST_CREDIT_S
        self._before = dict.fromkeys(members, (0, 0.0))  # their guesses and their scouts' CPU

    def tick(self, is_crowded: bool, plain_rounds: float, broker_lag_s: float) -> bool:
        """True if scouts are too dear. Those since the last call have spared `plain_rounds`."""
        broker_price = 1.0 if broker_lag_s >= SHORT_LAG_S else _IDLE_PRICE
        for member, (number, cpu_s) in self._before.items():
            plain_s = _PLAIN_EXCHANGES * LONE_EXCHANGE_S * plain_rounds
            spared_s = (plain_s - GUESS_S * (member.number - number)) / 2  # for the host, and for the broker
            price = 1.0 if _is_short(member) else _IDLE_PRICE
            self._credit_s += price * (spared_s - (member.cpu_s - cpu_s)) + broker_price * spared_s
            self._before[member] = member.number, member.cpu_s
        self._credit_s = min(self._credit_s, _MOST_CREDIT_S)
        self._calm_ticks = 0 if is_crowded else self._calm_ticks + 1
        most_s, self.window_steps = max(map(_step_cost_s, self._members)), 0
        if most_s > _COSTLY_STEP_S and self._calm_ticks < _CALM_TICKS:
            self._costly = [member for member in self._members if _step_cost_s(member) > most_s / 4]
            self.window_steps = min(max(round(_PASS_S / most_s), _LEAST_STEPS), self._most_steps)
        dearest = max(self._members, key=lambda member: member.cpu_s)
        return self._credit_s < 0 and _is_short(dearest)

    def resting(self, has_news: Callable[[Member], bool]) -> list[Member]:
        """Call it once a round, while it sets the window."""
        cheap = [member for member in self._members if member not in self._costly]
        going = list(filter(has_news, cheap)) if self._cheap_rounds < _CHEAP_ROUNDS else []
        self._cheap_rounds = self._cheap_rounds + 1 if going else 0
        going = going or list(filter(has_news, self._costly)) or self._costly
        return [member for member in self._members if member not in going]
