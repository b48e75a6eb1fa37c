"""Keeps a run's accepted spans in its log. As with drafts, a mark holds the attempt that it belongs to."""

from itertools import accumulate

import numpy as np
from msgspec import Struct, msgpack

from convoy.master.drafts import ATTEMPT_MARKS
from convoy.master.runlog import RunLog, Unreadable
from convoy.scenario.model.plan import Plan
from convoy.scenario.model.within import LOCKSTEP_STEPS
from convoy.wire.formats import blocks
from convoy.wire.formats.records import Kind
from convoy.within.relaxation import Accepted, Cells, Extents, widened_extents


class _Record(Struct):
    """One span."""

    signals: bytes  # a block
    inputs: bytes  # likewise
    failing: int | None
    extents: bytes  # at its end
    error: str | None = None


def _marked_step(span: Accepted) -> int:
    """Its last, or the one that fails, so that a span which fails at once has a mark of its own."""
    return span.last_step + (span.failing is not None or span.error is not None)


def append(log: RunLog, attempt: int, span: Accepted, extents: Extents) -> int:
    signals, inputs = (
        blocks.pack(span.first_step, len(cells), cells.shape[1], cells.tobytes())
        for cells in (span.signals, span.inputs)
    )
    record = _Record(signals, inputs, span.failing, extents.tobytes(), span.error)
    return log.append(Kind.ACCEPTED, attempt * ATTEMPT_MARKS + _marked_step(span), msgpack.encode(record))


class SpansOfRows:
    """Makes the records of whole spans from an earlier run's saved rows, which it takes from row 0 on."""

    def __init__(self, plan: Plan, log: RunLog, attempt: int) -> None:
        assert plan.coupled
        self._coupled, self._log, self._attempt = plan.coupled, log, attempt
        starts = [0, *accumulate(group.spec.output_cells for group in plan.groups)]
        self._cells = [starts[each.group] + each.cell for each in plan.coupled.signals]
        self._cells += range(starts[-1], plan.row_cells)
        self._held: Cells = np.empty((0, len(self._cells)), np.uint64)  # the rows after `_step`
        self._step = -1
        self._extents: Extents | None = None

    def take(self, block: blocks.Block) -> None:
        rows = np.frombuffer(block.rows, np.uint64).reshape(block.count, block.cells)
        self._held = np.vstack([self._held, rows[:, self._cells]])
        while (count := self._coupled.span_end(max(self._step, 0)) - self._step) <= len(self._held):
            signals, inputs = np.hsplit(self._held[:count], [len(self._coupled.signals)])
            self._extents = widened_extents(self._extents, np.ascontiguousarray(signals))
            exact = max(LOCKSTEP_STEPS - self._step, 0)
            span = Accepted(self._step + 1 + exact, signals[exact:], inputs[exact:], None)
            append(self._log, self._attempt, span, self._extents)
            self._held, self._step = self._held[count:], self._step + count


def read(log: RunLog, attempt: int, stored_step: int) -> list[tuple[Accepted, Extents]]:
    """The span that has the stored step, and those after it. Raises Unreadable.

    That first one may be of an earlier attempt: its rows had been computed twice before any was saved.
    """
    found = []
    for earlier in reversed(range(attempt + 1)):
        if (first := _next(log, earlier, stored_step)) and first[0].first_step <= stored_step:
            found.append(first)
            break
    mark = _marked_step(found[0][0]) + 1 if found else 0
    while later := _next(log, attempt, mark):
        found.append(later)
        mark = _marked_step(later[0]) + 1
    return found


def _next(log: RunLog, attempt: int, step: int) -> tuple[Accepted, Extents] | None:
    """That attempt's first span that does not end before this step."""
    mark = attempt * ATTEMPT_MARKS + step
    if not (records := log.read(Kind.ACCEPTED, mark, 1)):
        if (last := log.last(Kind.ACCEPTED)) and last[0] >= mark:
            raise Unreadable
        return None
    if records[0][0] // ATTEMPT_MARKS != attempt:
        return None
    return _decoded(records[0][1])


def failing_inputs(last_record: bytes, saved_step: int, group: int) -> bytes | None:
    """The banded inputs of the step after the saved ones, if a model failed there and this group took it."""
    span, _ = _decoded(last_record)
    has_failed = span.last_step == saved_step and span.failing is not None and group <= span.failing
    return span.inputs[-1].tobytes() if has_failed else None


def _decoded(data: bytes) -> tuple[Accepted, Extents]:
    record = msgpack.decode(data, type=_Record)
    first_step = blocks.steps(record.signals).start
    span = Accepted(first_step, _cells(record.signals), _cells(record.inputs), record.failing, record.error)
    return span, np.frombuffer(record.extents).reshape(2, -1)


def _cells(data: bytes) -> Cells:
    block = blocks.unpack(data)
    return np.frombuffer(block.rows, np.uint64).reshape(block.count, block.cells)
