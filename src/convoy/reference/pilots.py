"""Finds the values that a coupled run's banded inputs get, which the plain loop then gives its own units.

Each coupled group has one more instance for this, its pilot, whose scouts answer the rounds. So only the
choice within the bands is shared with a master. The pilots take each round's accepted steps at once.
"""

import math
from array import array
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np

from convoy.errors import ConvoyError
from convoy.fmi.package.model import Model
from convoy.fmi.run.group import Group
from convoy.fmi.run.scout_process import Window
from convoy.fmi.run.scouts import Answer
from convoy.scenario.model.interface import CELL_BYTES
from convoy.scenario.model.plan import GroupSpec, Plan
from convoy.scenario.model.within import LOCKSTEP_STEPS
from convoy.scenario.semantics.initialisation import Care, Gaps
from convoy.scenario.semantics.table_sampling import table_rows
from convoy.scenario.semantics.wiring import first_cells
from convoy.wire._native import Rows, Wiring
from convoy.within.relaxation import Accepted, Relaxation, Unrepeatable, history_rows, widened_extents

Round = tuple[bytes, list[Gaps]]
"""Of the initial exchange: a reading of all outputs, and what each group is then not given."""

_TIMEOUT_S = 10.0  # after which a slow scout is asked again...
PATIENCE_S = 60.0  # ...and for the step that it is in then
_FUTILE_ANSWERS = 10  # in a row, that come no further


def open_pilot(spec: GroupSpec, models: list[Model], folder: Path, fd: int, care: Care, index: int) -> Group:
    """One that lives in the plain loop's process."""
    if models[0].own_process:
        raise ConvoyError(
            f"{spec.units[0].name} needs a process to itself and cannot have a runner, "
            "so this command cannot couple it within a band"
        )
    return Group(spec, models, folder, fd, care, index)


class Pilots:
    """They are made only for the first step that needs them. Call both methods for each step in turn."""

    def __init__(
        self,
        plan: Plan,
        make: Callable[[], list[Group]],
        exchange: list[Round],
        row: bytes,
        patience_s: float,
    ) -> None:
        """`row` is row 0."""
        self._plan, self._make, self._exchange, self._first_rows = plan, make, exchange, [row]
        self._patience_s = patience_s
        self._spans: Iterator[Accepted] | None = None
        self._span: Accepted | None = None
        self._cells = _signal_cells(plan)

    def accepted(self, step: int) -> bytes:
        """The end of that step's row."""
        if step <= LOCKSTEP_STEPS:
            return bytes(self._plan.banded_cells * CELL_BYTES)
        self._spans = self._spans or accepted_spans(
            self._plan, self._make(), self._exchange, self._first_rows, patience_s=self._patience_s
        )
        if not self._span or step >= self._span.first_step + len(self._span.inputs):
            self._span = next(self._spans)
        return bytes(self._span.inputs[step - self._span.first_step])

    def compare(self, step: int, row: bytes) -> None:
        """The inputs lie in their bands only if the plain loop gives the rows that the scouts gave."""
        if not (span := self._span):
            self._first_rows.append(row)
            return
        signals = np.frombuffer(row, np.uint64)[self._cells]
        if step > span.last_step or (signals != span.signals[step - span.first_step]).any():
            raise ConvoyError(f"a coupled unit does not repeat what its scout did in step {step}")


def _signal_cells(plan: Plan) -> list[int]:
    """Of a saved row."""
    assert plan.coupled
    starts = first_cells(plan)
    return [starts[signal.group] + signal.cell for signal in plan.coupled.signals]


def accepted_spans(
    plan: Plan,
    pilots: list[Group],
    exchange: list[Round],
    first_rows: list[bytes],
    on_round: Callable[[dict[int, Answer]], object] = id,
    patience_s: float = PATIENCE_S,
) -> Iterator[Accepted]:
    """The pilots are new. `first_rows` are the saved rows up to LOCKSTEP_STEPS."""
    assert plan.coupled
    _start(plan, pilots, exchange, first_rows)
    saved = np.frombuffer(b"".join(first_rows), np.uint64).reshape(len(first_rows), -1)
    history = saved[:, _signal_cells(plan)]
    wanted = [
        array("i", (s.cell for s in plan.coupled.signals if s.group == at)) for at in range(len(pilots))
    ]
    done_step, extents = LOCKSTEP_STEPS, None
    while done_step < plan.steps:
        relaxation = Relaxation(plan, done_step, history, extents)
        while not (span := relaxation.outcome):
            answers = {}
            for at, question in relaxation.asked.items():
                inputs, count = question.inputs, question.end_step - done_step
                name = plan.groups[at].spec.units[0].name
                window = Window(
                    inputs, count, min(_TIMEOUT_S, patience_s), wanted[at].tobytes(), patience_s=patience_s
                )
                try:
                    answers[at] = _answer(pilots[at], window, name, done_step)
                except ConvoyError as error:
                    if done_step >= relaxation.first_step:  # a stop may end the run in those steps
                        yield relaxation.given_up(str(error))
                    raise
            on_round(answers)
            for at, answer in answers.items():
                try:
                    relaxation.take(at, answer.count, answer.signals)
                except Unrepeatable as error:
                    name = plan.groups[error.group].spec.units[0].name
                    raise ConvoyError(f"{name} does not repeat itself after step {done_step}") from None
            if count := relaxation.front - done_step:
                for at, pilot in enumerate(pilots):
                    _advance(pilot, relaxation.accepted_inputs(at, done_step + 1), count)
                done_step += count
        yield span
        if span.failing is not None:
            return
        history = np.vstack([history, span.signals])
        history, extents = history[-history_rows(plan) :], widened_extents(extents, history)


def _start(plan: Plan, pilots: list[Group], exchange: list[Round], first_rows: list[bytes]) -> None:
    for pilot in pilots:
        pilot.read()
    for reading, gaps in exchange:
        for pilot, inputs, own in zip(pilots, _inputs(plan, [reading]), gaps, strict=False):
            pilot.set(inputs, own)
            pilot.read()
    for pilot in pilots:
        pilot.start()
    for step in range(1, len(first_rows)):
        for pilot, inputs in zip(pilots, _inputs(plan, first_rows[: step + 1]), strict=False):
            _advance(pilot, inputs, 1)


def _inputs(plan: Plan, rows: list[bytes]) -> Iterator[bytes]:
    """Each group's input row for the step of the last of these rows, which begin with row 0."""
    producers, count, start = [], len(rows), 0
    for group in plan.groups:
        producers.append(own := Rows(group.spec.output_cells, 0))
        own.put(0, count, b"".join(rows), 0, len(rows[0]) // CELL_BYTES, start)
        start += own.cells
    for table in plan.tables:
        producers.append(own := Rows(len(table.columns), 0))
        own.put(0, count, table_rows(table, plan.step_s, 0, count))
    for group in plan.groups:
        yield Wiring([(producers[s.producer], s.cell, *s.reading) for s in group.sources]).gather(
            count - 1, 1
        )


def _advance(pilot: Group, inputs: bytes, count: int) -> None:
    pilot.advance(inputs, count, math.inf)
    if pilot.failure:
        raise pilot.failure


def _answer(pilot: Group, window: Window, name: str, done_step: int) -> Answer:
    """As for a master, a window is cut short only where two scouts' models have failed."""
    failed_count, hung_count, reached, futile = None, None, 0, 0
    while futile < _FUTILE_ANSWERS and not pilot.scouts_off:
        answer = pilot.scout_window(window)
        if answer.count == window.count or (answer.failed is True and answer.count == failed_count):
            return answer
        if answer.failed is True:
            failed_count = answer.count
            pilot.end_scout()
        elif answer.failed == "hung":
            if answer.count == hung_count:
                raise ConvoyError(
                    f"{name} hung twice at step {done_step + answer.count + 1}, on guessed inputs"
                )
            hung_count = answer.count
        futile, reached = (0, answer.count) if answer.count > reached else (futile + 1, reached)
    why = pilot.scouts_off or "they keep being lost"
    raise ConvoyError(f"{name} is coupled within a band, so it needs scouts, and has none: {why}")
