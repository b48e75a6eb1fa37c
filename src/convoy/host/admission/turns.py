"""Divides a busy host's CPU by shares, where the kernel would divide it by processes.

While several accounts want a host that lacks CPU, each core is given only a few milliseconds' work at a time,
and the account that has lately used least goes first. A copy with a scout takes turns only on a host with a
backlog, which keeps few copies: among hundreds they cost two thirds of the steps. See journal/fair-shares.md.

Turns are also taken while runs wait for copies to be rebuilt. Those have a higher priority, but hundreds of
other processes would outweigh it. While restores queue, their account's other copies get only the turns that
are overdue, since most of those copies' runs cannot save anyway. See journal/crowded-death.md.
"""

from collections.abc import Callable
from math import ceil

from convoy.host.admission.shares import Account, account_of
from convoy.host.base.worker_messages import FromWorker, Hold, ToWorker
from convoy.shares import RecentUse
from convoy.wire.messages.stepping import Attach, Guess, Inputs, Reserve, Scouted

_HALF_LIFE_S = 2.0
_ACTIVE_S = 2.0  # an account that has been sent no work for so long does not compete
_TURN_S = 0.01  # a worker that is silent for longer, and for longer than it computed before, may be asleep
_SCOUT_TURN_S = 0.5  # a scout never sleeps
_IN_HAND_S = 0.005  # of work for each core. Cheap exchanges go together, as they share wake-ups and frames
_LONGEST_WAIT_S = 10.0  # so that nobody takes a copy for stuck
_RECOVERY_S = 10.0  # so long a rebuilt copy takes no turns


class Turns:
    """The copies that have work in hand on one host, and those that wait to be given some."""

    def __init__(self, cores: float, share: Callable[[Reserve], float], now_s: Callable[[], float]) -> None:
        self.are_taken = self.include_scouts = False
        self.now_s = now_s
        self.use = RecentUse(_HALF_LIFE_S)
        self.gates: dict[Gate, None] = {}
        self.recoveries: set[Gate] = set()
        self.call_later: Callable[[float, Callable[[], None]], object] = lambda *_: None
        self.have_restores: Callable[[], bool] = lambda: False  # whether any wait to begin
        self._will_wake = False
        self._cores = ceil(cores)
        self._share = share
        self._is_short = False
        self._shares: dict[Account, float] = {}  # of those that compete
        self._working: dict[Gate, tuple[float, float]] = {}  # until when each counts, and as how many cores
        self._waiting: dict[Account, dict[Gate, float]] = {}  # with when each is due

    def tick(self, elapsed_s: float, is_short_of_cpu: bool, has_backlog: bool = False) -> None:
        self._is_short, self.include_scouts = is_short_of_cpu, has_backlog
        self.use.fade(elapsed_s)
        now_s, self._shares, self.are_taken = self.now_s(), {}, False
        self.recoveries = {gate for gate in self.recoveries if now_s < gate.exempt_until_s}
        for gate in self.gates:
            if gate.held or now_s - gate.active_s < _ACTIVE_S:
                self.note_active(gate)
        for gate, due_s in [each for line in self._waiting.values() for each in line.items()]:
            if not self.are_taken or now_s - due_s >= _LONGEST_WAIT_S:
                self._begin(gate)
        self._deal()

    @property
    def is_shared(self) -> bool:
        """Whether several accounts have work here."""
        return len(self._shares) > 1

    def note_active(self, gate: "Gate") -> None:
        self._shares[gate.account] = self._share(gate.place)
        self.are_taken = self._is_short and (self.is_shared or bool(self.recoveries))

    def ask(self, gate: "Gate") -> None:
        if gate in self._working or self.now_s() < gate.exempt_until_s:
            self._begin(gate)
        else:
            # As the kernel would, it lets an account's copies use equal CPU.
            line = self._waiting.setdefault(gate.account, {})
            wait_s = gate.answer_cpu_s * len(line) / self._cores
            line.setdefault(gate, self.now_s() + min(wait_s, _LONGEST_WAIT_S))
            self.note_active(gate)
        self._deal()

    def end(self, gate: "Gate") -> None:
        if self._working.pop(gate, None):
            self._deal()

    def leave(self, gate: "Gate") -> None:
        self._stop_waiting(gate)
        self.end(gate)

    def _turn(self, account: Account) -> tuple[float, int, float]:
        return self.use.turn(account, self._shares[account])

    def _deal(self) -> None:
        now_s = self.now_s()
        self._working = {gate: turn for gate, turn in self._working.items() if turn[0] > now_s}
        put_off = {gate.account for gate in self.recoveries} if self.have_restores() else set()
        for account in sorted((each for each in self._waiting if each not in put_off), key=self._turn):
            # It does not wait for those that have had more than it.
            before = {other for other in self._shares if self._turn(other) <= self._turn(account)}
            free = self._cores - sum(
                each for gate, (_, each) in self._working.items() if gate.account in before
            )
            if 2 * free >= 1:
                while free > 0 and (line := self._waiting.get(account)):
                    free -= self._begin(min(line, key=line.__getitem__))
        if self._waiting and not self._will_wake:  # or a silent worker would leave its core idle
            self._will_wake = True
            self.call_later(_TURN_S, self._wake)

    def _wake(self) -> None:
        self._will_wake = False
        self._deal()

    def _begin(self, gate: "Gate") -> float:
        """Gives the cores that it counts as."""
        self._stop_waiting(gate)
        is_routine = not gate.awaits_scout and all(type(each) is Inputs for each in gate.held)
        cores = min(gate.answer_cpu_s / _IN_HAND_S, 1.0) if is_routine else 1.0
        turn_s = _SCOUT_TURN_S if gate.awaits_scout else _TURN_S + 2 * gate.answer_cpu_s
        self._working[gate] = self.now_s() + turn_s, cores
        gate.open()
        return cores

    def _stop_waiting(self, gate: "Gate") -> None:
        if (line := self._waiting.get(gate.account)) and line.pop(gate, None) is not None and not line:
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
        self._turns.recoveries.add(self)
        self._turns.note_active(self)

    def end_recovery(self) -> None:
        if self in self._turns.recoveries:
            self._turns.recoveries.remove(self)
            self.exempt_until_s = 0.0

    @property
    def _takes_turns(self) -> bool:
        return (self._turns.include_scouts or not self._has_scout) and self not in self._turns.recoveries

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
