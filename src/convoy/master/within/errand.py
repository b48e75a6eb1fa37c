"""Gets one group's answer for one round, however often it must ask.

Nothing that befalls a scout or its host may show in an answer. So one that was slow, lost or refused is asked
again. Only a model's own failure ends an answer early, once a new scout has failed in the same step.

A hang is no such failure, as a clock tells it from a slow step. If it repeats, the errand is given up.
"""

from math import inf

from convoy.master.copies.copy import Slot
from convoy.master.copies.feeder import Feeder
from convoy.master.exact.sheet import Sheet
from convoy.scenario.model.interface import USES_THE_SYSTEM
from convoy.wire.formats.row_deltas import CELL_NUMBER_BYTES, Changes
from convoy.wire.messages.stepping import Guess, Scouted
from convoy.within.relaxation import Relaxation

_RETRY_S, _REFUSED_RETRY_S = 0.1, 2.0  # after an answer that came no further, and after a host's refusal
_PATIENCE_S = 1e9  # for one step. Its host cuts that to the owner's hang limit
_SHOWN_S = 5.0  # once scouts have been lost for so long with no progress, status says so
_FIRST_MOVE_S, _LAST_MOVE_S = 10.0, 600.0  # the same, until another copy is tried; it doubles each time
_RATIONED_S = 5.0  # with no guess for so long, a real unit gets all its steps, so that their rows are saved
_KEEP_BEING_LOST = "they keep being lost, or cannot be started"


class Hopeless(Exception):
    """No scout will ever give the answer. The text says what its model did."""


class Errand:
    """At most one of its guesses is out at a time."""

    def __init__(self, slot: Slot, feeder: Feeder, sheet: Sheet, may_lag: bool) -> None:
        """If it `may_lag`, its scout goes on into a span before its real unit has come there."""
        self.slot, self.may_lag = slot, may_lag
        self.cpu_s, self.steps, self.size_bytes = 0.0, 0, 0  # in all
        self._feeder, self._send, self._sheet = feeder, feeder.send, sheet
        self._signal_cells = len(slot.marks.signal_cells) // CELL_NUMBER_BYTES
        self._inputs, self._signals = Changes(slot.marks.group.spec.input_cells), Changes(self._signal_cells)
        self._turn: tuple[str, int] | None = None  # the copy and turn whose worker holds the same `Changes`
        self._number, self._is_out, self._due_s = 0, False, 0.0
        self._asked_s, self._asked_front = -inf, 0  # of its last guess
        self._giving_way_in: int | None = None  # the first step of the span for which its host was told so
        self._forget_rows()

    def _forget_rows(self) -> None:
        self._kept, self._kept_count = b"", 0  # rows after the front that are not asked for again
        self._reached = 0  # the most rows that an answer has come to
        self._failed_count: int | None = None  # the rows after which a scout has failed...
        self._hung_count: int | None = None  # ...or hung
        self._unsealed: str | None = None  # a copy whose model did what no scout may
        self._note_progress()

    def _note_progress(self) -> None:
        self.useless: str | None = None  # a copy that has given nothing for so long that another is due
        self._off: str | None = None  # why its host last gave it no scout
        self._futile_since_s, self._move_s, self._move_gap_s = inf, inf, _FIRST_MOVE_S

    def trouble(self, now_s: float) -> str | None:
        """Why it gets no further, for status."""
        return self._off or (_KEEP_BEING_LOST if now_s - self._futile_since_s >= _SHOWN_S else None)

    def lags(self, now_s: float) -> bool:
        """Whether its scout may go on ahead of its real unit. A new copy has none, and catches up first."""
        copy, is_lively = self.slot.working, self.may_lag and now_s < self._asked_s + _RATIONED_S
        return bool(is_lively and copy and self._turn == (copy.name, copy.stream.turn))

    def ask(self, relaxation: Relaxation, now_s: float, gives_way: bool) -> None:
        """Unless it has already. Its copy must lag or be at the span's start, with all rows compared."""
        copy, start = self.slot.working, relaxation.first_step - 1
        if not (copy and copy.stream.attached and copy.stream.done == copy.stream.sent):
            return
        if copy.stream.done != start and not self.lags(now_s):
            return
        is_new = self._turn != (turn := (copy.name, copy.stream.turn))
        if (self._is_out and not is_new) or now_s < self._due_s:
            return
        span = relaxation.first_step if gives_way else None
        is_new |= span != self._giving_way_in  # as that is told only with a layout
        self._giving_way_in = span
        if is_new:
            self._inputs.forget()
            self._signals.forget()
            self._asked_front = 0
        self._turn, self._is_out, self._number = turn, True, self._number + 1
        question, first = relaxation.asked[self.slot.marks.index], copy.stream.done + 1
        # Changes are counted from a window's end. So the accepted rows that its worker has need no packing.
        since = max(first, self._asked_front)
        changes = self._inputs.pack(since, self._accepted_inputs(relaxation, since) + question.inputs)
        self._asked_s, self._asked_front = now_s, relaxation.front
        known = relaxation.front + 1 - first + self._kept_count
        guess = Guess(*turn, first, question.end_step + 1 - first, changes, known, number=self._number)
        guess.patience_s, guess.gives_way = _PATIENCE_S, gives_way
        guess.layout = (self.slot.marks.signal_cells, b"") if is_new else None
        self.size_bytes += len(changes)
        self._send(copy.host.name, guess)
        if first <= start:  # as many steps as the scout has, so that both are done at about the same time
            ration = question.end_step + 1 - question.changed_step
            self._feeder.feed(copy, min(first - 1 + ration, start, self._feeder.ceiling))

    def _accepted_inputs(self, relaxation: Relaxation, first_step: int) -> bytes:
        group, count = self.slot.marks.index, relaxation.first_step - first_step
        earlier = self._sheet.inputs(group, first_step, count) if count > 0 else b""
        return earlier + relaxation.accepted_inputs(group, max(first_step, relaxation.first_step))

    def take(self, scouted: Scouted, relaxation: Relaxation, now_s: float) -> tuple[int, bytes] | None:
        """Gives the number of rows after the front and their signals, once the answer is whole.

        Raises Hopeless.
        """
        copy, front = self.slot.working, relaxation.front
        is_awaited = self._is_out and (self._turn, self._number) == (
            (scouted.copy, scouted.turn),
            scouted.number,
        )
        if not (copy and is_awaited):
            return None
        count = self._kept_count + scouted.count
        wanted = relaxation.asked[self.slot.marks.index].end_step - front
        if not self._kept_count <= count <= wanted:
            raise ValueError("a scout sent more rows than it was asked for")
        self._is_out, rows = False, self._kept
        self.cpu_s += scouted.cpu_s
        self.steps += scouted.steps
        self.size_bytes += len(scouted.changes)
        if scouted.count:
            rows += self._signals.unpack(front + 1 + self._kept_count, scouted.count, scouted.changes)
        else:
            self._turn = None  # the guess may not have reached its worker
        if count == wanted or (scouted.failed is True and count == self._failed_count):
            self._forget_rows()
            return count, rows
        self._note_setback(scouted, count, front + count + 1, now_s)
        if scouted.failed is True:
            self._failed_count = count
            self._send(copy.host.name, Guess(copy.name, scouted.turn, 0, 0, b""))  # this ends the scout
        elif not scouted.count:
            self._due_s = now_s + (_REFUSED_RETRY_S if scouted.off else _RETRY_S)
        elif count <= self._reached or self._kept_count:  # its host allows it only a share of any window
            self._kept, self._kept_count = rows, count
        self._reached = max(self._reached, count)
        return None

    def _note_setback(self, scouted: Scouted, count: int, step: int, now_s: float) -> None:
        """For an answer that has only so many rows, and lacks this step."""
        if scouted.failed == "hung":
            if count == self._hung_count:
                raise Hopeless(f"hung, and did so again in a new scout, at step {step}, on guessed inputs")
            self._hung_count = count
        if scouted.off and scouted.off.startswith(USES_THE_SYSTEM):
            if self._unsealed not in (None, scouted.copy):
                raise Hopeless(f"can have no scout near step {step}, as {scouted.off}")
            self._unsealed = scouted.copy
        if count > self._reached or scouted.failed == "hung" or (scouted.steps and not scouted.failed):
            self._note_progress()
        elif now_s >= self._move_s:
            self.useless, self._move_s = scouted.copy, inf
            self._move_gap_s = min(2 * self._move_gap_s, _LAST_MOVE_S)
        else:
            self._futile_since_s = min(self._futile_since_s, now_s)
            self._move_s = min(self._move_s, now_s + self._move_gap_s)
        self._off = scouted.off
