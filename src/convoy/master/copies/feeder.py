"""Sends copies their exact inputs and takes their rows, within limits on memory and on bytes in flight."""

from collections.abc import Callable

from convoy.master.copies import ageing
from convoy.master.copies.copy import Copy
from convoy.master.copies.failure import unit_of_cell
from convoy.master.copies.table import Role
from convoy.master.exact.run import Diverged, ExactRun
from convoy.master.exact.sheet import history_steps
from convoy.master.footprint import LEAST_CREDIT_STEPS, MOST_CREDIT_BYTES, step_cells
from convoy.master.runlog import Unreadable
from convoy.master.surroundings import Clock
from convoy.master.warning_count import WarningCount
from convoy.scenario.model.interface import CELL_BYTES
from convoy.wire.formats.row_deltas import pack_rows, unpack_rows
from convoy.wire.messages.hosting import Message
from convoy.wire.messages.stepping import Attached, Inputs, Outputs, fingerprint

_CREDIT_STEPS = 65_536  # how far a group may run ahead of the stored step, if its run has the memory
_PAST_BYTES = 2 << 20  # of the saved rows that are read for one block, and of which one call reads...
_PAST_BLOCKS = 4  # ...so many times as much
_BLOCK_BYTES = 256 << 10
_FLIGHT_BYTES = 8 << 20  # sent to one copy and not yet answered
_BULK_FLIGHT_BYTES = 1 << 20  # of inputs alone, as only fingerprints come back
_TELL_S, _STALLED_TELL_S = 0.5, 4.0  # if it has all its inputs; otherwise, and longer than a calm run's gap
_BULK_STEPS = 4096  # a copy that is further behind than this waits behind other traffic


class RowsWanted(Exception):
    """A fingerprint is wrong. Only the rows themselves show in which step and unit."""


class Differs(Exception):
    """A copy did not repeat its group's row, or a unit's warning in that step."""

    def __init__(self, step: int, unit: int, row: bytes, in_warning: bool = False) -> None:
        self.step, self.unit, self.row, self.in_warning = step, unit, row, in_warning


class Feeder:
    """The only way by which rows pass between the exact core and a copy's real units."""

    def __init__(
        self, exact: ExactRun, warnings: WarningCount, send: Callable[[str, Message], None], clock: Clock
    ) -> None:
        self._exact = exact
        self._warnings = warnings
        self.send = send
        self._doubted: set[int] = set()  # groups that gave a wrong fingerprint, and so get no bulk blocks
        self._clock = clock
        self._step_bytes = max(step_cells(exact.plan), 1) * CELL_BYTES
        self._most_steps = 2 * history_steps(exact.plan.groups) + max(_CREDIT_STEPS, LEAST_CREDIT_STEPS)
        self._past_steps = _PAST_BYTES // max(exact.plan.row_cells * CELL_BYTES, 1) + 1
        self._ceiling = 0

    def _steps_in(self, credit_bytes: int) -> int:
        return min(max(credit_bytes // self._step_bytes, LEAST_CREDIT_STEPS), self._most_steps)

    @property
    def ceiling(self) -> int:
        """No group is fed past this step. It never sinks, as a block can only be checked whole."""
        self._ceiling = max(self._ceiling, self._exact.stored_step + self._steps_in(self._clock.credit_bytes))
        return min(self._exact.end_step, self._ceiling)

    def fits_log(self, copy: Copy, attached: Attached) -> bool:
        """False if the copy claims steps that no master of this log can have fed it."""
        exact, marks = self._exact, copy.slot.marks
        reach = min(exact.plan.steps, exact.stored_step + self._steps_in(MOST_CREDIT_BYTES))
        return 0 <= attached.kept_step <= min(marks.real, attached.step) and attached.step <= reach

    def begin_turn(self, copy: Copy, attached: Attached) -> None:
        """Raises Differs."""
        marks, stream = copy.slot.marks, copy.stream
        stream.taken, self._ceiling = attached.step, max(self._ceiling, attached.step)
        stream.attached, stream.done, stream.sent = True, attached.kept_step, attached.step
        stream.bulk = _follows(copy) or stream.sent == stream.done < marks.real - _BULK_STEPS
        stream.bulk &= marks.index not in self._doubted
        if (unit := self._warnings.difference_at_start(marks.index, attached)) is not None:
            raise Differs(0, unit, b"warning of unit %d" % unit, in_warning=True)
        # It has checked row 0, and it forgets a later row only after a master has compared it.
        self._vote(copy, stream.done)
        copy.waits.heard_s = copy.waits.heard_s or self._clock.now_s

    def _vote(self, copy: Copy, last: int) -> None:
        is_partial = copy.is_twin and not copy.slot.trusts_twin_on(copy.host, last)
        if not (is_partial or copy.has_shared_a_wait):
            self._exact.note_given(copy.slot.marks, copy.vote, (copy.trail, last))

    def puts_aside(self, copy: Copy, outputs: Outputs) -> bool:
        """A new master may hear a second copy before the working one. True if this block must wait."""
        stream, last = copy.stream, outputs.first_step + outputs.count - 1
        if not (_follows(copy) and (stream.early or last > copy.slot.marks.checked)):
            return False
        due_step = stream.early[-1].first_step + stream.early[-1].count if stream.early else stream.done + 1
        most_bytes = (2 * outputs.count + 8) * (
            copy.slot.step_bytes + len(copy.slot.marks.units) * CELL_BYTES
        )
        size_bytes = len(outputs.rows) + len(outputs.warned or b"")
        if not due_step == outputs.first_step <= last <= stream.sent or size_bytes > most_bytes:
            raise ValueError(f"{copy.name} sent steps {outputs.first_step} to {last}, which were not due")
        stream.early.append(outputs)
        return True

    def take(self, copy: Copy, outputs: Outputs, came_s: float) -> None:
        """Accept a block of real rows, new or repeated. Raises Inconsistent, Differs or RowsWanted."""
        exact, slot, stream = self._exact, copy.slot, copy.stream
        marks, first, count = slot.marks, outputs.first_step, outputs.count
        last = first + count - 1
        due = stream.done + 1 == first <= last <= stream.sent
        if not due or (last > marks.real and (first != marks.real + 1 or copy is not slot.working)):
            raise ValueError(f"{copy.name} sent steps {first} to {last}, which were not due")
        if outputs.brief and last > marks.real:
            raise ValueError(f"{copy.name} sent a fingerprint for new rows")
        rows = (
            outputs.rows if outputs.brief else unpack_rows(marks.group.spec.output_cells, count, outputs.rows)
        )
        if outputs.cpu_s and not _follows(copy):
            slot.cpu_s += outputs.cpu_s
            slot.timed_steps += count
        if first > marks.real:
            exact.take(marks, count, rows, outputs.digest)
            self._warnings.take(marks.index, outputs)
            slot.ageing.note(marks.real, self._clock.now_s)
            # In a coupled run the steps come fast, with a wait before each span. That is no pace.
            slot.waits.note(first - 1, outputs.cpu_s, came_s, has_own_pace=not exact.bands)
        else:
            if copy.apart_s:  # for every block, or a long replay would pass for a wait
                copy.waits.note(first - 1, outputs.cpu_s, came_s)
            if copy.apart_s and last > marks.given.get(copy.vote, -1):
                copy.has_shared_a_wait |= slot.waits.were_shared(copy.waits, copy.placed_s, last)
                if copy.restored_step and not slot.waits.allow_restore(copy.restored_step, marks.agreed):
                    copy.has_shared_a_wait = True
            self._compare(copy, outputs, rows)
        stream.done = last
        self._vote(copy, last)

    def _compare(self, copy: Copy, outputs: Outputs, rows: bytes) -> None:
        exact, marks, first = self._exact, copy.slot.marks, outputs.first_step
        last, found = first + outputs.count - 1, []
        if not outputs.brief:
            try:
                exact.compare(marks, first, last, rows, copy.stream.past)
            except Diverged as error:
                found.append(Differs(error.step, unit_of_cell(exact.plan, marks, error.cell), error.row))
        elif rows != fingerprint(exact.rows_of(marks, first, last, copy.stream.past)):
            self._doubted.add(marks.index)
            raise RowsWanted
        if warning := self._warnings.difference(marks.index, outputs):
            found.append(Differs(*warning, b"warning of unit %d" % warning[1], in_warning=True))
        if found:
            earliest = min(found, key=lambda each: each.step)
            self._vote(copy, earliest.step - 1)
            raise earliest
        self._warnings.take_repeated(marks.index, outputs)

    def _aged_limit(self, copy: Copy, limit: int) -> int:
        """Only steps that would give its line a new vote are held back."""
        slot, now_s = copy.slot, self._clock.now_s
        if slot.marks.given.get(copy.vote, -1) >= slot.marks.real:
            return limit
        slot.ageing.note(slot.marks.real, now_s)
        aged = slot.ageing.step_at(now_s - copy.apart_s)
        return min(limit, aged) if aged < slot.marks.real else limit

    def feed(self, copy: Copy, limit: int) -> None:
        """Send the inputs up to `limit`, which is at most its group's."""
        stream, marks, step_bytes = copy.stream, copy.slot.marks, copy.slot.step_bytes
        if not stream.attached:
            return
        limit = self._aged_limit(copy, limit) if copy.apart_s else limit
        if stream.bulk and marks.real - stream.sent <= _BULK_STEPS and not _follows(copy):
            if stream.done < stream.sent:
                return  # an ordinary block would overtake the bulk ones
            stream.bulk = False
        flight_steps, past_steps = _FLIGHT_BYTES // step_bytes + 1, _PAST_BLOCKS * self._past_steps
        if stream.done < self._exact.stored_step:  # its rows are held until it answers
            flight_steps = min(flight_steps, self._steps_in(self._clock.credit_bytes))
        if stream.bulk:
            input_bytes = max(marks.group.spec.input_cells, 1) * CELL_BYTES
            flight_steps = min(flight_steps, _BULK_FLIGHT_BYTES // input_bytes + 1)
        if (crash_steps := copy.slot.history.crashed_by_step - marks.real) > 0:
            # A crash between calls loses its whole block, so the blocks are halved down to its step.
            limit = min(limit, marks.real + max(crash_steps // 2, 1))
        limit = min(limit, stream.done + flight_steps, marks.real if stream.bulk else limit)
        # On a full link each copy has one block under way, whose answer brings the next.
        while stream.sent < limit and not (copy.host.backlogged and stream.done < stream.sent):
            first = stream.sent + 1
            last = min(limit, first + _BLOCK_BYTES // step_bytes)
            if first <= marks.real < last:
                last = marks.real  # a block is either all replay or all new
            sheet = self._exact.sheet
            if first <= sheet.floor_step:
                last = min(last, sheet.floor_step, stream.sent + self._past_steps)
                if (past_steps := past_steps - (last - stream.sent)) < 0:
                    return  # its answers bring the next
                try:
                    if not stream.past.prefill(stream.done):
                        return  # a tick brings the next slice
                    sheet = stream.past.sheet(stream.done, last)
                except Unreadable:
                    return
            count = last - first + 1
            self._send(copy, first, count, pack_rows(count, sheet.inputs(marks.index, first, count)))
            stream.sent = last

    def tell_stored(self, copy: Copy) -> None:
        """A copy that gets no inputs for a while must still hear how far it may store its snapshots."""
        stream = copy.stream
        gap_s = _TELL_S if stream.sent >= self._exact.end_step else _STALLED_TELL_S
        is_due = stream.attached and self._clock.now_s >= stream.told_s + gap_s
        if is_due and stream.told_step < self.snapshot_step(copy) and stream.done < self._exact.end_step:
            self._send(copy, stream.sent + 1, 0, b"")

    def is_routine(self, copy: Copy) -> bool:
        """Whether a working copy would now simply be fed whatever its inputs allow."""
        stream, marks = copy.stream, copy.slot.marks
        is_level = stream.attached and stream.taken <= stream.done == marks.real == marks.proven
        is_held_back = stream.bulk or copy.host.backlogged or copy.slot.history.crashed_by_step > marks.real
        return is_level and not is_held_back and copy.is_connected

    def forgettable_step(self, copy: Copy) -> int:
        return min(self._exact.stored_step, copy.stream.done, copy.slot.warnings_step)

    def snapshot_step(self, copy: Copy) -> int:
        """The vault keeps only a line's newest snapshots, and a twin needs one that two copies agree on."""
        step = self.forgettable_step(copy)
        step = step if copy.slot.is_alone else min(step, copy.slot.marks.agreed)
        return ageing.storable_step(step) if copy.apart_s else step

    def _send(self, copy: Copy, first: int, count: int, rows: bytes) -> None:
        stream, forgettable = copy.stream, self.forgettable_step(copy)
        stream.told_step, stream.told_s = self.snapshot_step(copy), self._clock.now_s
        inputs = Inputs(
            copy.name, stream.turn, first, count, rows, forgettable, stream.bulk, stream.told_step
        )
        self.send(copy.host.name, inputs)


def _follows(copy: Copy) -> bool:
    """Whether it only ever repeats rows."""
    return copy.role is Role.SECOND or copy.role is Role.INTERIM
