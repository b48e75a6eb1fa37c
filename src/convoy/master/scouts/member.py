"""One group's part in the rounds: the guesses that go to its scout, and the answers that come back."""

from statistics import median
from typing import NamedTuple

from convoy.master._native import Solver
from convoy.master.copies.copy import Copy, Slot
from convoy.master.exact.proof import Proof, Trial
from convoy.master.exact.sheet import Sheet
from convoy.master.scouts import echo_privacy
from convoy.master.scouts.account import Timing
from convoy.master.scouts.layout import layout_of
from convoy.scenario.model.interface import CELL_BYTES
from convoy.wire.formats.row_deltas import CELL_NUMBER_BYTES, Changes
from convoy.wire.messages.stepping import Guess, Scouted

# What an exchange costs whatever its window: the broker's, agent's and worker's CPU, and its frames.
_EXCHANGE_CPU_S, _EXCHANGE_BYTES = 0.0005, 400
_COLD_STEPS = 64
_CHEAP_STEPS = 2000  # that cheap models take within a round trip
# A round is timed by the groups in cycles of some strength. It waits for a group whose round trip takes up
# to so many times their usual answer: for one of them, and for any other group.
_CYCLE_STRENGTH, _PROMPT, _PROMPT_WEAK = 0.01, 1.3, 1.12
_PROMPT_WITH_WORK = 1.6  # the same for its whole answer, as the proof stands still without that


class Lately(NamedTuple):
    """What a group's answers have taken."""

    work_s: float = 0.0  # beyond the round trip, of which...
    held_s: float = 0.0  # ...this was on its host...
    link_s: float = 0.0  # ...and this on its link
    cpu_s: float = 0.0
    size_bytes: float = 0.0

    @property
    def queue_s(self) -> float:
        """Their wait for a core."""
        return self.held_s - self.cpu_s


class Member:
    """At most one of its guesses is out at a time."""

    def __init__(self, index: int, slot: Slot) -> None:
        self.index = index  # in the solver
        self.slot, self.marks = slot, slot.marks
        self.asked = 0  # the unproven steps of the window that it has not answered yet
        self.asked_s = self.fed_s = 0.0  # the latter: when its real units were last sent steps
        self.number = 0  # of its last guess
        self.awaited = False  # the next round waits for that answer
        self.idle_rounds = 0  # that have begun since its last answer
        self.lame = False  # its last answer had no rows, so its real units must take the next step
        self.strength = 0.0  # the share of a step in its signals that soon comes back to it
        self.echoes = b""
        self.lately = Lately()
        self.round_trip_s = self.answer_s = 0.0  # the latter: how long its next answer should take
        self.cpu_s, self.steps, self.size_bytes = 0.0, 0, 0  # in all
        self._layout = layout_of(slot.marks)
        self._inputs = Changes(slot.marks.group.spec.input_cells)
        self._signals = Changes(len(self._layout.signals) // CELL_NUMBER_BYTES)
        self.first_step = self._sent_bytes = 0  # the former: the first unproven one of that window
        self._kept_step = 0  # the solver keeps its last answer only up to here
        self._allowed_echoes: bytes | None = None
        self._row_bytes = slot.marks.group.spec.input_cells * CELL_BYTES
        self._told_echoes: bytes | None = None  # None: its worker holds nothing from earlier rounds

    @property
    def allowed_echoes(self) -> bytes:
        if self._allowed_echoes is None:  # a cached_property would slow every other attribute down
            self._allowed_echoes = echo_privacy.allowed_echoes(self.marks)
        return self._allowed_echoes

    def note_trip(self) -> None:
        self.round_trip_s = self.slot.working.host.round_trip_s if self.slot.working else 0.0
        self.answer_s = self.lately.work_s + self.round_trip_s

    @property
    def step_cost_s(self) -> float:
        """The first real steps run cold, and take many times as long as later ones."""
        slot = self.slot
        if slot.timed_steps < _COLD_STEPS and slot.working:
            return min(slot.step_cost_s, slot.working.host.step_cost_s(self.marks.group))
        return slot.step_cost_s

    @property
    def is_queued(self) -> bool:
        """Whether its answers mostly wait for a link, or its models are cheap and they wait for a core."""
        cheap = self.step_cost_s * _CHEAP_STEPS < self.round_trip_s
        return self.lately.link_s + cheap * self.lately.queue_s > self.answer_s / 2

    @property
    def waits_for_a_core(self) -> bool:
        """For longer than its answers compute or travel."""
        return self.lately.queue_s > max(self.lately.cpu_s, self.round_trip_s)

    @property
    def is_costly(self) -> bool:
        return self.lately.cpu_s > self.round_trip_s / 2

    def is_prompt(self, usual_s: float) -> bool:
        """Whether a round can afford to wait for it."""
        most_trip_s = usual_s * (_PROMPT if self.strength > _CYCLE_STRENGTH else _PROMPT_WEAK)
        return self.round_trip_s <= most_trip_s and self.answer_s <= usual_s * _PROMPT_WITH_WORK

    def note_end(self, end_step: int) -> None:
        """Of the window. Answers beyond it are dropped, and must be asked for again once it has grown."""
        self._kept_step = min(self._kept_step, end_step)

    def _reaches(self, step: int) -> bool:
        return self._signals.end_step > step <= self._kept_step

    def has_answered(self, solver: Solver, sheet: Sheet, last_step: int) -> bool:
        """Whether its last answer is to the inputs that it would get now, up to this step."""
        if self._told_echoes is None or not self._reaches(last_step):
            return False
        first = self.marks.proven + 1
        return first > last_step or self._inputs.holds(first, self._guessed(solver, sheet, first, last_step))

    def _guessed(self, solver: Solver, sheet: Sheet, first_step: int, last_step: int) -> bytes:
        sheet.make_tables(last_step)
        return solver.inputs(self.index, first_step, last_step + 1 - first_step)

    def forget(self) -> None:
        """Its scout will not answer, or has lost the thread."""
        self.asked, self.awaited, self._told_echoes = 0, False, None

    def ask(self, copy: Copy, solver: Solver, sheet: Sheet, end_step: int, now_s: float) -> Guess | None:
        """None if its scout has already answered just this."""
        first, inputs = copy.stream.sent + 1, self._inputs
        count, self.first_step = end_step + 1 - first, max(first, self.marks.proven + 1)
        rows = self._guessed(solver, sheet, first, end_step)
        guess = Guess(copy.name, copy.stream.turn, first, count, b"", self.first_step - first)
        if self._told_echoes is None:
            guess.layout = self._layout
            inputs.forget()
            self._signals.forget()
        elif self._reaches(end_step) and inputs.holds(first, rows):
            return None
        self.asked, self.asked_s, self._kept_step = count - guess.exact_count, now_s, end_step
        guess.number = self.number = self.number + 1
        guess.changes = inputs.pack(first, rows)
        if self.echoes != self._told_echoes:
            guess.echoes = self._told_echoes = self.echoes
        if self.echoes:
            expected = solver.expected(self.index, self.first_step, self.asked)
            guess.expected = self._signals.pack(self.first_step, expected)
        self._sent_bytes = len(guess.changes) + len(guess.expected) + len(guess.echoes or b"")
        return guess

    def take(self, scouted: Scouted, solver: Solver, proof: Proof) -> int:
        """Gives the last step for which it has usable rows."""
        count, first, inputs = scouted.count, self.first_step, self._inputs
        if not 0 <= count <= self.asked:
            raise ValueError("a scout sent more rows than it was asked for")
        self.asked, self.awaited, self.idle_rounds, self.lame = 0, False, 0, count == 0
        if not count:
            self.forget()
            return first - 1
        signals, skipped = self._signals.unpack(first, count, scouted.changes), first - inputs.first_step
        if self._told_echoes:
            inputs.unpack(inputs.first_step, skipped + count, scouted.consumed)
        tame = solver.take(self.index, first, count, inputs.rows, signals, skipped)
        solver.learn(self.index, scouted.models)
        if tame:
            consumed = memoryview(inputs.rows)[skipped * self._row_bytes : (skipped + tame) * self._row_bytes]
            proof.take(self.marks, Trial(first, tame, consumed), solver.rounded(self.index, signals))
        if tame < count:
            self._told_echoes, self.lame = None, tame == 0
        return first - 1 + tame

    def note_cost(self, scouted: Scouted, beyond_trip_s: float, broker_lag_s: float) -> None:
        size_bytes = self._sent_bytes + len(scouted.changes) + len(scouted.consumed) + len(scouted.models)
        self.cpu_s += scouted.cpu_s
        self.steps += scouted.steps
        self.size_bytes += size_bytes
        held_s = min(scouted.held_s, beyond_trip_s)
        link_s = max(beyond_trip_s - held_s - 2 * broker_lag_s, 0.0)
        old = self.lately
        self.lately = lately = Lately(
            (2 * old.work_s + beyond_trip_s) / 3,
            (2 * old.held_s + held_s) / 3,
            (2 * old.link_s + link_s) / 3,
            (2 * old.cpu_s + scouted.cpu_s) / 3,
            (2 * old.size_bytes + size_bytes) / 3,
        )
        self.answer_s = lately.work_s + self.round_trip_s


def usual_answer_s(members: list[Member]) -> float:
    """By which a round is timed."""
    cyclic = [member for member in members if member.strength > _CYCLE_STRENGTH] or members
    return max(median([member.answer_s for member in cyclic]), *[member.round_trip_s for member in cyclic])


def slowest_timing(members: list[Member]) -> Timing:
    """What does not grow with the window is the round trip and the exchanges."""
    slowest = max(members, key=lambda member: member.answer_s)
    cpu_s, lately = sum([member.lately.cpu_s for member in members]), slowest.lately
    cpu_share = cpu_s / (cpu_s + _EXCHANGE_CPU_S * len(members))
    link_share = lately.size_bytes / (lately.size_bytes + _EXCHANGE_BYTES)
    window_s = lately.held_s * cpu_share + lately.link_s * link_share
    return Timing(max(slowest.answer_s, 1e-6), window_s, min(lately.cpu_s, window_s))
