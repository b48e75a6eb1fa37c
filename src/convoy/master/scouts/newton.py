"""Newton's method for the guesses that go round a loop's strongest cycle.

A lap turns a guess x of one signal into an answer f(x). Taking that answer as the next guess is slow, as in a
control loop an error grows along the window before it shrinks. The groups' step responses give the lap's
linear model K, and x + (f(x) - x) / (1 - K) gains several digits a lap, however long the window is.

This changes only guesses, never the rows with which the proof compares them.
"""

import numpy as np
from numpy.typing import NDArray

from convoy.master.exact.marks import Marks
from convoy.master.scouts.rings import Hop
from convoy.scenario.interface import CELL_BYTES
from convoy.wire.stepping import SURVEY_STEPS, TRACE_STEPS

Floats = NDArray[np.float64]

_MOST_ECHO = 100.0  # a model in which an error comes back so many times over is unstable, or is noise
_MOST_TRUST = 3  # the most by which the laps that the model foretold may outnumber the others, or fall short
_NOISE = 2.0**-44  # relative changes below this are mostly rounding, which no model foretells


class Newton:
    """Has the groups of a cycle traced, and corrects the guesses with which one of them begins each lap."""

    def __init__(self) -> None:
        self._cycle: list[Hop] = []
        self._unasked: dict[Marks, Hop] = {}
        self._asked: dict[Marks, Hop] = {}
        self._traced_steps = TRACE_STEPS  # of the window in which the last response was asked for
        self._responses: dict[Hop, tuple[float, Floats]] = {}  # the input's size, and the impulse response
        self._laps: _Laps | None = None

    def follow(self, cycle: list[Hop]) -> None:
        """Call this after each survey. The old model serves until the new one is whole."""
        self._cycle = cycle if len({hop.marks for hop in cycle}) == len(cycle) else []
        self._unasked, self._responses = {hop.marks: hop for hop in self._cycle}, {}
        if self._laps and self._laps.hop not in self._cycle:
            self._laps = None

    def wanted(self, marks: Marks, steps: int) -> tuple[int, int] | None:
        """The input cell and the output cell whose step response this round should trace."""
        steps = min(steps, TRACE_STEPS)
        if steps >= 2 * self._traced_steps and not self._unasked:
            self.follow(self._cycle)
        if steps < 2 * SURVEY_STEPS or not (hop := self._unasked.pop(marks, None)):
            return None
        self._asked[marks], self._traced_steps = hop, steps
        return hop.cell, hop.output

    def note_response(self, marks: Marks, inputs: bytes, response: bytes) -> None:
        if len(response) > TRACE_STEPS * CELL_BYTES or len(response) % CELL_BYTES:
            raise ValueError("a scout sent a step response of the wrong size")
        hop = self._asked.pop(marks, None)
        if hop is None or hop not in self._cycle or len(response) < SURVEY_STEPS * CELL_BYTES:
            return
        with np.errstate(all="ignore"):
            size = float(np.abs(_rows(marks, inputs)[:, hop.cell]).mean())
            self._responses[hop] = size, _impulse(hop, np.frombuffer(response))
            if len(self._responses) == len(self._cycle):
                self._model()

    def _model(self) -> None:
        sizes, impulses = zip(*[self._responses[hop] for hop in self._cycle], strict=True)
        hop, lap = self._cycle[_coarsest(sizes, impulses)], _in_series(impulses)
        echo = _echo(lap)
        if not np.abs(echo).sum() < _MOST_ECHO:
            self._laps = None
        elif self._laps and self._laps.hop == hop:
            self._laps.lap, self._laps.echo = lap, echo
        else:
            self._laps = _Laps(hop, lap, echo)

    def improve(self, marks: Marks, first_step: int, inputs: bytes) -> bytes:
        """Call this once for each window that a group is sent."""
        if not self._laps or self._laps.hop.marks is not marks:
            return inputs
        rows, cell = _rows(marks, inputs).copy(), self._laps.hop.cell
        with np.errstate(all="ignore"):
            rows[:, cell] = self._laps.next_guess(first_step, rows[:, cell].copy())
        return rows.tobytes()


class _Laps:
    """One signal from lap to lap. The model corrects it only while it foretells the answers."""

    def __init__(self, hop: Hop, lap: Floats, echo: Floats) -> None:
        self.hop, self.lap, self.echo = hop, lap, echo
        self._trust = self._first_step = 0
        self._last = np.zeros((3, 0))  # the answer before, the guess made from it, and the answer foretold

    def next_guess(self, first_step: int, answer: Floats) -> Floats:
        skip, guess, foretold = first_step - self._first_step, answer, answer
        if 0 <= skip < self._last.shape[1]:
            before, guessed, expected = self._last[:, skip : skip + len(answer)]
            self._judge(answer[: len(before)], before, expected)
            error = np.pad(answer[: len(before)] - guessed, (0, len(answer) - len(before)), "edge")
            foretold = _plus_response(answer, error, self.echo if self._trust > 0 else self.lap)
            guess = foretold if self._trust > 0 else answer
        self._first_step, self._last = first_step, np.array([answer, guess, foretold])
        return guess

    def _judge(self, answer: Floats, before: Floats, expected: Floats) -> None:
        """Against the model of plain laps, which is that the answer does not follow the guess at all."""
        miss, change = np.abs(answer - expected), np.abs(answer - before)
        loud = np.maximum(miss, change) > _NOISE * np.abs(answer)
        lead = np.count_nonzero(loud & (miss < change / 2)) - np.count_nonzero(loud & (change < miss / 2))
        self._trust = min(max(self._trust + int(np.sign(lead)), -_MOST_TRUST), _MOST_TRUST)


def _rows(marks: Marks, inputs: bytes) -> Floats:
    return np.frombuffer(inputs).reshape(-1, marks.group.spec.input_cells)


def _plus_response(values: Floats, error: Floats, impulse: Floats) -> Floats:
    """No FFT: errors differ by 15 digits along a window, and rows before the first must keep every bit."""
    start = int(np.argmax(error != 0))
    rest, result = error[start:], values.copy()
    moved = values[start:] + np.convolve(rest, impulse[: len(rest)])[: len(rest)]
    np.copyto(result[start:], moved, where=np.isfinite(moved) & (moved != values[start:]))
    return result


def _impulse(hop: Hop, step_response: Floats) -> Floats:
    """From the row that a group reads to the row that it gives."""
    source = hop.marks.group.sources[hop.cell]
    delay = np.zeros(source.delay_steps + source.sample_steps // 2)
    return np.concatenate([delay, np.diff(step_response, prepend=0.0)])[: len(step_response)]


def _coarsest(sizes: tuple[float, ...], impulses: tuple[Floats, ...]) -> int:
    """The signal whose last bit counts for most round the cycle.

    Small corrections to it round to nothing. On a finer one they would go on stirring rows that are right.
    """
    gains = np.log([np.abs(np.cumsum(impulse[:SURVEY_STEPS])).max() for impulse in impulses])
    gains -= gains.mean()
    return int(np.argmax(np.log(sizes) - (np.cumsum(gains) - gains)))


def _in_series(impulses: tuple[Floats, ...]) -> Floats:
    steps, whole = min(map(len, impulses)), impulses[0]
    for impulse in impulses[1:]:
        whole = np.convolve(whole[:steps], impulse[:steps])
    return whole[:steps]


def _echo(lap: Floats) -> Floats:
    """K / (1 - K): all that comes back of an impulse, in any number of laps."""
    echo, backwards = lap.copy(), lap[::-1].copy()
    for step in range(1, len(lap)):
        echo[step] += echo[:step] @ backwards[-step - 1 : -1]
    return echo
