"""Whether scouts pay in a batch, and which of its loops may try them. See journal/scouts-must-pay.md.

A try costs as much CPU as thousands of plain steps. So where scouts are not known to pay, a broker lets one
of a batch's loops try at a time, and ever more rarely, and only a few of all its batches'. Once they have
paid, more may.
"""

from math import inf

from convoy.master.scouts.account import WORTH
from convoy.master.scouts.tuning import PRICE

UNPAID = "they gained too little for their CPU when last tried"
WAITS = "they have not paid in this batch so far, so its runs try them one at a time"

# The CPU that one group's messages cost, on its host and the broker together. A plain step has two prices, as
# most of its cost is the network frame, which runs that are placed together share.
GUESS_S = 1.2e-3  # a guess for its scout, and the answer
PLAIN_EXCHANGE_S = 4e-5  # a plain step in a shared frame. Scouts must beat this price to be kept at all
LONE_EXCHANGE_S = 6e-4  # one in a frame of its own, as in a batch that was placed for scouts; see `thrift`

_FIRST_CREDIT, _MOST_CREDIT = 64.0, 512.0  # passes. A first window proves little in its first 30
_CREDIT_GROWTH = 0.25  # with each pass. A vehicle that stands is easy to foretell, so no start earns much
_TELLING_PASSES = 48
_LOSS_SHARE = 0.03  # of the CPU of the batch's plain steps, that tries may lose beyond the first
_FAILURES_A_SUCCESS = 4  # all may try while there are fewer
_FIRST_GAP_S, _MOST_GAP_S = 8.0, 600.0
_SILENCE_S = 3.0  # with no tick, after which a loop counts as gone...
_STUCK_S = 60.0  # ...and with no round. Under load one takes seconds, and more tries would lengthen it
_MOST_TURNS = 2  # of all a broker's batches


class Try:
    """One loop's spell with scouts, counted in passes of its slowest group. So load does not change it."""

    def __init__(self, now_s: float) -> None:
        self.has_paid = False
        self.plain_rounds = 1.0  # that lockstep would make in a pass, as quicker groups do not wait for it
        self.cpu_s = 0.0
        self.round_s = now_s  # when it began, or its last round did
        self._credit, self._passes, self._earned = _FIRST_CREDIT, 0.0, 0.0
        self._lately_s = self._lately_plain_s = 0.0

    @property
    def is_spent(self) -> bool:
        return self._credit < 0

    @property
    def is_losing(self) -> bool:
        return self._credit < _FIRST_CREDIT / 2

    def note_round(self, gain: float, passes: float, cpu_s: float, plain_round_cpu_s: float) -> None:
        """`gain` is in plain rounds. The more CPU scouts take, the more they must gain."""
        self.cpu_s += cpu_s
        kept = 1 - passes / _TELLING_PASSES
        self._lately_s = kept * self._lately_s + cpu_s
        self._lately_plain_s = kept * self._lately_plain_s + max(gain, passes) * plain_round_cpu_s
        worth = max(WORTH, (self._lately_s / max(self._lately_plain_s, 1e-9)) ** PRICE)
        earned = gain / self.plain_rounds / worth
        self._passes, self._earned = self._passes + passes, self._earned + earned
        most = min(_FIRST_CREDIT + _CREDIT_GROWTH * self._passes, _MOST_CREDIT)
        self._credit = min(self._credit + earned - passes, most)
        is_telling = self._passes > _TELLING_PASSES or self._earned > _MOST_CREDIT
        self.has_paid |= is_telling and self._credit >= _FIRST_CREDIT


class Unproven:
    """Some tries that are under way, and have not paid yet."""

    def __init__(self) -> None:
        self._until_s: dict[Try, float] = {}

    def count(self, now_s: float) -> int:
        self._until_s = {
            one: at_s for one, at_s in self._until_s.items() if now_s < at_s and not one.has_paid
        }
        return len(self._until_s)

    def add(self, one: Try, now_s: float) -> None:
        self._until_s[one] = min(now_s + _SILENCE_S, one.round_s + _STUCK_S)

    def discard(self, one: Try) -> None:
        self._until_s.pop(one, None)


class Tries:
    """Those of one batch's loops on one broker."""

    def __init__(self, is_doubted: bool, turns: Unproven) -> None:
        """`is_doubted`: not even at first may all try. The `turns` are of all the broker's batches."""
        self._is_doubted = is_doubted
        self._turns = turns
        self._doubted = Unproven()  # these count as failures meanwhile, so one success lets only a few try
        self._successes = self._failures = 0
        self._allowance_s = 0.0  # of CPU
        self._turn: Try | None = None
        self._next_s, self._gap_s = -inf, _FIRST_GAP_S

    def _is_open(self, pending: int = 0) -> bool:
        if not (self._successes or self._failures):
            return not self._is_doubted
        return self._failures + pending < _FAILURES_A_SUCCESS * self._successes

    def add_loop(self, plain_cpu_s: float) -> None:
        self._allowance_s += _LOSS_SHARE * plain_cpu_s

    def begin(self, now_s: float, is_overloaded: bool = False) -> Try | None:
        """None unless a loop may try now. A broker that `is_overloaded` lets doubted ones only take turns."""
        one = Try(now_s)
        if self._is_open() and not (self._is_doubted and is_overloaded):
            if not self._is_open(self._doubted.count(now_s)):
                return None
        elif now_s < self._next_s or (self._failures and self._allowance_s < 0):
            return None
        elif self._turns.count(now_s) < (1 if is_overloaded else _MOST_TURNS):
            self._turn = one
        else:
            return None
        self.note_tick(one, now_s)
        return one

    def has_turn(self, one: Try) -> bool:
        return one is self._turn and not one.has_paid

    def note_tick(self, one: Try, now_s: float) -> None:
        """Its loop is still there."""
        if self._is_doubted and not one.has_paid:
            self._doubted.add(one, now_s)
        if self.has_turn(one):
            self._turns.add(one, now_s)
            self._next_s = min(now_s + _SILENCE_S, one.round_s + _STUCK_S)

    def note_success(self) -> None:
        self._successes += 1
        self._gap_s = _FIRST_GAP_S

    def end(self, one: Try, now_s: float) -> None:
        self._doubted.discard(one)
        self._turns.discard(one)
        if not one.is_losing:
            return
        self._failures += 1
        self._allowance_s -= 0.0 if one.has_paid else one.cpu_s
        if one is self._turn:
            self._next_s, self._gap_s = now_s + self._gap_s, min(2 * self._gap_s, _MOST_GAP_S)
