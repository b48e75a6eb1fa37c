"""Divides a busy host's CPU by shares, where the kernel would divide it by processes.

While several accounts want a host that lacks CPU, each core is given only a few milliseconds' work at a time,
and the account that has lately used least goes first. A copy with a scout takes turns only on a host with a
backlog, which keeps few copies: among hundreds they cost two thirds of the steps. See journal/fair-shares.md.

Turns are also taken while runs wait for copies to be rebuilt. Those have a higher priority, but hundreds of
other processes would outweigh it. While restores queue, their account's other copies get only the turns that
are overdue, since most of those copies' runs cannot save anyway. See journal/crowded-death.md.
"""

from collections import Counter
from collections.abc import Callable
from math import ceil

from convoy.host.admission.shares import Account, account_of
from convoy.host.base.ranking import Ranking
from convoy.host.base.worker_messages import FromWorker, Hold, ToWorker
from convoy.shares import RecentUse
from convoy.wire.messages.stepping import Attach, Guess, Inputs, Reserve, Scouted

_HALF_LIFE_S = 2.0
_ACTIVE_S = 2.0  # an account that has been sent no work for so long does not compete
_TURN_S = 0.01  # a worker that is silent for longer, and for longer than it computed before, may be asleep
_SCOUT_TURN_S = 0.5  # a scout never sleeps
_IN_HAND_S = 0.005  # of work for each core. Cheap exchanges go together, as they share wake-ups and frames
_CORE = 1 << 20  # in the parts that are counted, so that sums do not drift
_LONGEST_WAIT_S = 10.0  # so that nobody takes a copy for stuck
_RECOVERY_S = 10.0  # so long a rebuilt copy takes no turns


class Turns:
    """The copies that have work in hand on one host, and those that wait to be given some."""

    def __init__(self, cores: float, share: Callable[[Reserve], float], now_s: Callable[[], float]) -> None:
        self.are_taken = self.include_scouts = False
        self.now_s = now_s
        self.use = RecentUse(_HALF_LIFE_S)
        self.gates: dict[Gate, None] = {}
        self.call_later: Callable[[float, Callable[[], None]], object] = lambda *_: None
        self.have_restores: Callable[[], bool] = lambda: False  # whether any wait to begin
        self._recovering: dict[Account, set[Gate]] = {}  # the copies that runs wait for
        self._will_wake = False
        self._cores = ceil(cores)
        self._share = share
        self._is_short = False
        self._shares: dict[Account, float] = {}  # of those that compete
        self._working = Ranking[Gate]()  # by until when each counts
        self._parts: dict[Gate, int] = {}  # of a core, as which each of those counts
        self._busy = Counter[Account]()  # the sums of those
        self._waiting: dict[Account, Ranking[Gate]] = {}  # by when each is due

    def tick(self, elapsed_s: float, is_short_of_cpu: bool, has_backlog: bool = False) -> None:
        self._is_short, self.include_scouts = is_short_of_cpu, has_backlog
        self.use.fade(elapsed_s)
        now_s, self._shares, self.are_taken = self.now_s(), {}, False
        for gate in [each for gates in self._recovering.values() for each in gates]:
            self.note_recovery(gate, now_s < gate.exempt_until_s)
        for gate in self.gates:
            if gate.held or now_s - gate.active_s < _ACTIVE_S:
                self.note_active(gate)
        for line in list(self._waiting.values()):
            while line and (not self.are_taken or now_s - line.first()[1] >= _LONGEST_WAIT_S):
                self._begin(line.first()[0])
        self._deal()

    @property
    def is_shared(self) -> bool:
        """Whether several accounts have work here."""
        return len(self._shares) > 1

    def note_active(self, gate: "Gate") -> None:
        self._shares[gate.account] = self._share(gate.place)
        self.are_taken = self._is_short and (self.is_shared or bool(self._recovering))

    def is_recovering(self, gate: "Gate") -> bool:
        return gate in self._recovering.get(gate.account, ())

    def note_recovery(self, gate: "Gate", goes_on: bool) -> None:
        gates = self._recovering.setdefault(gate.account, set())
        (gates.add if goes_on else gates.discard)(gate)
        if not gates:
            del self._recovering[gate.account]

    def ask(self, gate: "Gate") -> None:
        if gate in self._working or self.now_s() < gate.exempt_until_s:
            self._begin(gate)
        else:
            # As the kernel would, it lets an account's copies use equal CPU.
            line = self._waiting.setdefault(gate.account, Ranking())
            if gate not in line:
                line.put(
                    gate, self.now_s() + min(gate.answer_cpu_s * len(line) / self._cores, _LONGEST_WAIT_S)
                )
            self.note_active(gate)
        self._deal()

    def end(self, gate: "Gate") -> None:
        if gate in self._working:
            self._stop_working(gate)
            self._deal()

    def leave(self, gate: "Gate") -> None:
        self._stop_waiting(gate)
        self.end(gate)

    def _turn(self, account: Account) -> tuple[float, int, float]:
        return self.use.turn(account, self._shares[account])

    def _deal(self) -> None:
        now_s = self.now_s()
        while self._working and (first := self._working.first())[1] <= now_s:
            self._stop_working(first[0])
        put_off = self._recovering if self.have_restores() else {}
        for account in sorted((each for each in self._waiting if each not in put_off), key=self._turn):
            # It does not wait for those that have had more than it.
            before = (other for other in self._shares if self._turn(other) <= self._turn(account))
            free = self._cores * _CORE - sum(self._busy[other] for other in before)
            if 2 * free >= _CORE:
                while free > 0 and (line := self._waiting.get(account)):
                    free -= self._begin(line.first()[0])
        if self._waiting and not self._will_wake:  # or a silent worker would leave its core idle
            self._will_wake = True
            self.call_later(_TURN_S, self._wake)

    def _wake(self) -> None:
        self._will_wake = False
        self._deal()

    def _begin(self, gate: "Gate") -> int:
        """Gives the parts of a core that it counts as."""
        self._stop_waiting(gate)
        self._stop_working(gate)
        is_routine = not gate.awaits_scout and all(type(each) is Inputs for each in gate.held)
        parts = round(min(gate.answer_cpu_s / _IN_HAND_S, 1.0) * _CORE) if is_routine else _CORE
        turn_s = _SCOUT_TURN_S if gate.awaits_scout else _TURN_S + 2 * gate.answer_cpu_s
        self._working.put(gate, self.now_s() + turn_s)
        self._parts[gate] = parts
        self._busy[gate.account] += parts
        gate.open()
        return parts

    def _stop_working(self, gate: "Gate") -> None:
        self._working.discard(gate)
        self._busy[gate.account] -= self._parts.pop(gate, 0)
        if not self._busy[gate.account]:
            del self._busy[gate.account]

    def _stop_waiting(self, gate: "Gate") -> None:
        if line := self._waiting.get(gate.account):
            line.discard(gate)
            if not line:
                del self._waiting[gate.account]


class Gate:
    """All of one worker's messages pass through it, in order."""

    def __init__(self, turns: Turns, place: Reserve, send: Callable[[ToWorker], None]) -> None:
        self.place, self.account = place, account_of(place)
        self.held: list[ToWorker] = []
        self.active_s = turns.now_s()
        self.exempt_until_s = self.active_s + _RECOVERY_S * place.urgent
        self.answer_cpu_s = _IN_HAND_S  # that the last took
        self._has_scout = self.awaits_scout = False
        self._turns = turns
        self._send = send
        turns.gates[self] = None
        turns.note_active(self)

    def begin_recovery(self) -> None:
        """Its run waits for it to catch up."""
        self.exempt_until_s = self._turns.now_s() + _RECOVERY_S
        self._turns.note_recovery(self, True)
        self._turns.note_active(self)

    def end_recovery(self) -> None:
        if self._turns.is_recovering(self):
            self._turns.note_recovery(self, False)
            self.exempt_until_s = 0.0

    @property
    def _takes_turns(self) -> bool:
        return (self._turns.include_scouts or not self._has_scout) and not self._turns.is_recovering(self)

    def send(self, message: ToWorker) -> None:
        is_work = True
        if type(message) is Guess:
            self._has_scout = self.awaits_scout = is_work = message.count > 0
        elif type(message) is Attach:  # no earlier guess is answered
            self._has_scout = self.awaits_scout = False
        if not self._takes_turns:
            self._turns.leave(self)
            self.open()
            self._send(message)
        elif self.held or (is_work and self._turns.are_taken):
            self.held.append(message)
            self._turns.ask(self)
        else:
            self._send(message)

    def open(self) -> None:
        held, self.held = self.held, []
        for message in held:
            self._send(message)

    def note_answer(
        self, answers: list[FromWorker], cpu_s: float, has_more_steps: bool, now_s: float
    ) -> None:
        """That ends its turn, unless its scout is at work."""
        for each in answers if self._has_scout else ():
            if type(each) is Scouted:
                self._has_scout, self.awaits_scout = not each.off, False
        turns, self.answer_cpu_s = self._turns, cpu_s
        self.note_use(cpu_s, now_s)
        if self.held and not has_more_steps and self.held == [Hold(False)]:  # it had finished by then
            turns.leave(self)
            self.open()
        elif turns.are_taken and self._takes_turns and (self.held or not self.awaits_scout):
            turns.end(self)
            if has_more_steps and not self.held:
                self._send(Hold(True))
                self.send(Hold(False))

    def note_use(self, cpu_s: float, now_s: float) -> None:
        self.active_s = now_s
        self._turns.use.add(self.account, cpu_s)

    def close(self) -> None:
        del self._turns.gates[self]
        self.end_recovery()
        self._turns.leave(self)
