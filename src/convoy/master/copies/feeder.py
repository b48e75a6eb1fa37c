"""Sends copies their exact inputs and takes their rows, within limits on memory and on bytes in flight."""

from collections.abc import Callable

from convoy.master.copies.copy import Copy
from convoy.master.copies.table import Role
from convoy.master.exact.run import ExactRun
from convoy.master.exact.sheet import history_steps
from convoy.master.footprint import LEAST_CREDIT_STEPS, MOST_CREDIT_BYTES, step_cells
from convoy.master.runlog import Unreadable
from convoy.master.surroundings import Clock
from convoy.scenario.model.interface import CELL_BYTES
from convoy.wire.formats.row_deltas import pack_rows, unpack_rows
from convoy.wire.messages.hosting import Message
from convoy.wire.messages.stepping import Attached, Inputs, Outputs, fingerprint

_CREDIT_STEPS = 65_536  # how far a group may run ahead of the saved step, if its run has the memory
_PAST_BYTES = 2 << 20  # of the saved rows that are read for one block, and of which one call reads...
_PAST_BLOCKS = 4  # ...so many times as much
_BLOCK_BYTES = 256 << 10
_FLIGHT_BYTES = 8 << 20  # sent to one copy and not yet answered
_BULK_FLIGHT_BYTES = 1 << 20  # of inputs alone, as only fingerprints come back
_BULK_STEPS = 4096  # a copy that is further behind than this waits behind other traffic


class RowsWanted(Exception):
    """A fingerprint is wrong. Only the rows themselves show in which step and unit."""


class Feeder:
    """The only way by which rows pass between the exact core and a copy's real units."""

    def __init__(self, exact: ExactRun, send: Callable[[str, Message], None], clock: Clock) -> None:
        self._exact = exact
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
        self._ceiling = max(self._ceiling, self._exact.saved_step + self._steps_in(self._clock.credit_bytes))
        return min(self._exact.end_step, self._ceiling)

    def fits_log(self, copy: Copy, attached: Attached) -> bool:
        """False if the copy is ahead of the log, as it can be after an operator's override."""
        exact, marks = self._exact, copy.slot.marks
        # No master has fed it further.
        reach = min(exact.plan.steps, exact.saved_step + self._steps_in(MOST_CREDIT_BYTES))
        if not 0 <= attached.kept_step <= min(marks.real, attached.step) or attached.step > reach:
            return False
        # A second copy may have stood in under an earlier master.
        return copy.role is not Role.SECOND or attached.worked_step <= max(exact.saved_step, 0)

    def begin_turn(self, copy: Copy, attached: Attached) -> None:
        exact, marks, stream, second = self._exact, copy.slot.marks, copy.stream, copy.role is Role.SECOND
        copy.restored_step, stream.taken = attached.restored_step, attached.step
        copy.from_image, copy.is_pure = attached.from_image, attached.is_pure
        self._ceiling = max(self._ceiling, attached.step)
        stream.attached, stream.done, stream.sent = True, attached.kept_step, attached.step
        stream.bulk = second or stream.sent == stream.done < marks.real - _BULK_STEPS
        stream.bulk &= marks.index not in self._doubted
        if not copy.from_snapshot:
            exact.confirm(marks, stream.done)  # it forgets a row only after a master has compared it
        self._note_repeated(copy)

    def _note_repeated(self, copy: Copy) -> None:
        if copy.repeats and (copy.role is Role.SECOND or not copy.from_snapshot):
            self._exact.note_repeated(copy.slot.marks, copy.stream.done)

    def take(self, copy: Copy, outputs: Outputs) -> None:
        """Accept a block of real rows, new or repeated."""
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
        if outputs.cpu_s and copy.role is not Role.SECOND:
            slot.cpu_s += outputs.cpu_s
            slot.timed_steps += count
        copy.is_pure &= outputs.is_pure
        if first > marks.real:
            copy.repeats = False
            exact.take(marks, count, rows, outputs.digest, copy.needs_confirming)
            slot.ageing.note(marks.real, self._clock.now_s)
        else:
            if not outputs.brief:
                exact.compare(marks, first, last, rows, stream.past)
            elif rows != fingerprint(exact.given(marks, first, last, stream.past)):
                self._doubted.add(marks.index)
                raise RowsWanted
            if not copy.from_snapshot:
                exact.confirm(marks, last)
        stream.done = last
        if copy.is_sample:
            copy.memory_sum = outputs.memory_sum
        elif copy is slot.working:
            slot.purity.note(outputs, copy.host)
        self._note_repeated(copy)

    def _aged_limit(self, copy: Copy, limit: int) -> int:
        """A replay counts as a second computation only if it takes no step within a second of the first.

        It waits where that spares the run a further replay, and otherwise ceases to count. Second copies
        are kept apart in repeats.py.
        """
        slot, audit = copy.slot, copy.slot.successor
        slot.ageing.note(slot.marks.real, self._clock.now_s)
        if copy.yields_to_audit:
            return min(limit, slot.marks.real)
        if copy.role is Role.WORKING and audit and audit.has_caught_up and audit.trails:
            return limit if audit.is_level else 0  # or the audit would stay a second behind for good
        if copy.repeats and copy.role is not Role.SECOND and not copy.from_snapshot:
            if copy.trails or slot.marks.real >= self._exact.end_step:
                return min(limit, slot.ageing.step) if slot.ageing.step < slot.marks.real else limit
            copy.repeats = limit <= slot.ageing.step
        return limit

    def feed(self, copy: Copy, limit: int) -> None:
        """Send the inputs up to `limit`, which is at most its group's."""
        stream, marks, step_bytes = copy.stream, copy.slot.marks, copy.slot.step_bytes
        if not stream.attached:
            return
        limit = self._aged_limit(copy, limit)
        if stream.bulk and marks.real - stream.sent <= _BULK_STEPS and copy.role is not Role.SECOND:
            if stream.done < stream.sent:
                return  # an ordinary block would overtake the bulk ones
            stream.bulk = False
        flight_steps, past_steps = _FLIGHT_BYTES // step_bytes + 1, _PAST_BLOCKS * self._past_steps
        if stream.done < self._exact.saved_step:  # its rows are held until it answers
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

    def tell_saved(self, copy: Copy) -> None:
        """A copy that has all its inputs must still hear what is saved, to store its snapshots."""
        stream = copy.stream
        if stream.attached and stream.done < self._exact.end_step <= stream.sent:
            self._send(copy, stream.sent + 1, 0, b"")

    def _send(self, copy: Copy, first: int, count: int, rows: bytes) -> None:
        stream = copy.stream
        forgettable = min(self._exact.saved_step, stream.done)
        self.send(
            copy.host.name, Inputs(copy.name, stream.turn, first, count, rows, forgettable, stream.bulk)
        )
