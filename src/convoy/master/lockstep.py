"""Lends a run's loops to native code while they step in lockstep, so that no Python runs for a step.

A lent loop is a *circuit*: native/circuit.c takes its groups' rows and sends the inputs that those allow,
up to limits that are set here. The rest of the master sees none of that until the loop is recalled, a few
times a second or at any unusual message. Each group's steps then reach it as one block, which the exact
core checks like any other. Late rows are unusual where a model could notice the wait, and each message keeps
the time at which it came, so a loan hides nothing from `ageing`. So a circuit can cost time, but cannot make
a wrong row. See journal/convoys.md.
"""

from collections import deque
from math import inf

from convoy.master import slack
from convoy.master._native import Circuit
from convoy.master.copies import ageing
from convoy.master.copies.copy import Copy, Slot
from convoy.master.copies.feeder import Feeder
from convoy.master.exact.marks import Stage
from convoy.master.exact.run import ExactRun
from convoy.master.switchboard import Switchboard
from convoy.wire.formats.records import Job
from convoy.wire.messages.stepping import FromCopy, Outlook, Outputs

_WINDOW_BYTES = 32 << 10  # of a copy's steps under way. Python is fast enough for larger blocks
_FIRST_REST_S, _LONGEST_REST_S = 15.0, 120.0  # before a loop's slack is worked out again
_WAITING_STEPS = 256  # a larger block is worth a recall, unless its copy has all its inputs...
_WAITING_A_GROUP = 4  # ...and so are more messages than this


class Lockstep:
    """The circuits of one run, and the messages that wait for their recall."""

    def __init__(
        self, job: Job, exact: ExactRun, slots: list[Slot], feeder: Feeder, switchboard: Switchboard
    ) -> None:
        self.waiting: deque[tuple[Copy, FromCopy, float]] = deque()  # each with when it came
        self.lent: dict[Stage, list[Copy]] = {}
        self._job = job
        self._exact = exact
        self._slots = slots
        self._feeder = feeder
        self._switchboard = switchboard
        self._circuits: dict[Stage, Circuit] = {}
        self._slack: dict[Stage, tuple[float, float, float]] = {}  # see `_patience_s`

    def lend(self, stage: Stage, now_s: float) -> None:
        """If all its groups are level and have steps to take. A master's first rows wait for no recall."""
        exact, feeder = self._exact, self._feeder
        copies = [copy for marks in stage.groups if (copy := self._slots[marks.index].working)]
        if len(copies) < len(stage.groups) or exact.stored_step <= max(exact.adopted_step, 0):
            return
        last_step = min(feeder.ceiling, exact.sheet.tables_ahead(stage.released))
        states = []
        for copy in copies:
            stream, marks = copy.stream, copy.slot.marks
            if not (feeder.is_routine(copy) and stream.sent <= marks.real + _window(copy.slot)):
                return
            if marks.real >= last_step:
                return
            steps = stream.done, stream.sent, min(last_step, marks.outer_limit)
            told = feeder.forgettable_step(copy), feeder.snapshot_step(copy)
            who, heard_s = (copy.name, copy.host.name, stream.turn), copy.slot.waits.heard_s
            states.append(
                (*who, *steps, _passes_for_pure(copy), *told, now_s if heard_s is None else heard_s)
            )
        # On an overloaded broker all rows are late, and a recall for each would keep them so.
        feels_waits = any(c.apart_s or (c.slot.second and c.slot.second.apart_s) for c in copies)
        circuit = self._circuits.get(stage) or self._circuits.setdefault(stage, self._circuit(stage))
        trips_s, steps_s = [c.host.least_trip_s for c in copies], [c.slot.step_cost_s for c in copies]
        wave = (
            self._switchboard.wave_for(self._job.batch, self._job.id, now_s)
            if slack.suits_waves(trips_s, steps_s)
            else None
        )
        circuit.open(last_step, states, wave, ageing.PROMPT_S if feels_waits else inf)
        self.lent[stage] = copies
        for index, (copy, patience_s) in enumerate(
            zip(copies, self._patience_s(stage, copies, now_s), strict=True)
        ):
            self._switchboard.routes[copy.name] = circuit, index
            self._switchboard.ask_for_patience(copy.host.name, patience_s, now_s)

    def _patience_s(self, stage: Stage, copies: list[Copy], now_s: float) -> list[float]:
        """Round trips seem long while a batch starts, and change rarely after that."""
        trips_s = [copy.host.round_trip_s for copy in copies]
        due_s, rest_s, free_s = self._slack.get(stage, (now_s, _FIRST_REST_S / 2, 0.0))
        if now_s >= due_s:
            rest_s, free_s = min(2 * rest_s, _LONGEST_REST_S), slack.free_trip_s(stage, trips_s)
            self._slack[stage] = now_s + rest_s, rest_s, free_s
        return slack.patience_s(trips_s, free_s)

    def _circuit(self, stage: Stage) -> Circuit:
        sheet, places = self._exact.sheet, {marks: index for index, marks in enumerate(stage.groups)}
        layout = tuple(
            (
                sheet.rows[marks.index],
                sheet.wirings[marks.index],
                wires,
                tuple(places[reader] for reader in marks.readers),
                _window(self._slots[marks.index]),
            )
            for marks, wires in zip(stage.groups, slack.wires_of(stage), strict=True)
        )
        return Circuit(self._job.id, layout)

    def puts_off(self, copy: Copy, message: FromCopy, now_s: float) -> bool:
        """Keeps the message until the next recall, if nothing waits for it."""
        if type(message) is Outputs:
            slot, is_last = copy.slot, message.first_step + message.count > self._exact.end_step
            is_level = copy is slot.second and copy.stream.sent + _WAITING_STEPS > slot.marks.stage.released
            is_in_a_loop = copy is slot.working and bool(slot.marks.inner)
            is_small = is_level or message.count < _WAITING_STEPS
            can_wait = is_small and not (is_last or is_in_a_loop or slot.successor)
        else:
            can_wait = type(message) is Outlook
        if can_wait := can_wait and len(self.waiting) < _WAITING_A_GROUP * len(self._slots):
            self.waiting.append((copy, message, now_s))
        return can_wait

    def take_repeated(self) -> list[tuple[Copy, FromCopy, float]]:
        """Of the messages that wait, the rows of pure second copies. Hearing those feeds no loop."""
        others = {copy for copy, each, _ in self.waiting if type(each) is Outputs and not each.is_pure}
        waiting, taken = list(self.waiting), list[tuple[Copy, FromCopy, float]]()
        self.waiting.clear()
        for each in waiting:
            is_taken = type(each[1]) is Outputs and each[0] is each[0].slot.second and each[0] not in others
            (taken if is_taken else self.waiting).append(each)
        return taken

    def recall(self, now_s: float) -> None:
        """Stops the circuits. The rows that they took come first in `waiting`."""
        if not self.lent:
            return
        blocks: list[tuple[Copy, Outputs, float]] = []
        for stage, copies in self.lent.items():
            taken = self._circuits[stage].close()
            for copy, (sent, cpu_s, messages, heard_s, parts) in zip(copies, taken, strict=True):
                del self._switchboard.routes[copy.name]
                copy.slot.waits.note_prompt(messages, heard_s)
                stream, rows = copy.stream, self._exact.sheet.rows[copy.slot.marks.index]
                first, steps = stream.done + 1, parts[-1][0] - stream.done
                if sent > stream.sent:  # it has heard of saved rows too, and will again with its next inputs
                    stream.sent, stream.told_s = sent, now_s
                for last, digest, input_sum in parts:
                    if count := last + 1 - first:
                        block = first, count, rows.get(first, count), digest, cpu_s * count / steps
                        outputs = Outputs(
                            copy.name, stream.turn, *block, False, None, input_sum, _passes_for_pure(copy)
                        )
                        blocks.append((copy, outputs, heard_s))
                        first += count
                rows.keep(0, stream.done + 1)
        self.lent.clear()
        self.waiting.extendleft(reversed(blocks))


def _passes_for_pure(copy: Copy) -> bool:
    """Whether it would be news that it is not."""
    return copy.is_pure or not copy.slot.is_impure


def _window(slot: Slot) -> int:
    return _WINDOW_BYTES // slot.step_bytes + 1
