"""A worker's end of the rounds of scouts: unpacks each guess, and packs the answer to it."""

import math
from collections.abc import Callable

from convoy.fmi.group import Group
from convoy.fmi.scout_process import Window
from convoy.scenario.interface import CELL_BYTES
from convoy.scenario.plan import GroupSpec
from convoy.wire.changes import CELL_NUMBER_BYTES, Changes
from convoy.wire.stepping import Guess, Scouted

_GRACE_S = 0.5
_PATIENCE = 10  # times what the real steps have cost


class Rounds:
    """At most one guess is outstanding."""

    def __init__(self, group: Group, spec: GroupSpec, send: Callable[[Scouted], None]) -> None:
        self.window_steps = 0  # of the last guess
        self.guess: Guess | None = None  # that the scout is at work on
        self._group = group
        self._send = send
        self._inputs, self._signals = Changes(spec.input_cells), Changes(0)
        self._input_bytes = spec.input_cells * CELL_BYTES
        self._signal_cells = self._pin_cells = self._echoes = b""

    def begin(self, guess: Guess, step_cost_s: float) -> None:
        self.window_steps = max(guess.count - guess.exact_count, 0)
        if not guess.count:
            self.guess = None
            self._group.end_scout()
            return
        if self.guess:  # of an earlier turn; the master will ask again
            self._send(Scouted(guess.copy, guess.turn, 0, b"", 0.0, number=guess.number))
            return
        if guess.layout:
            self._signal_cells, self._pin_cells = guess.layout
            self._inputs.forget()
            self._signals, self._echoes = Changes(len(self._signal_cells) // CELL_NUMBER_BYTES), b""
        if guess.echoes is not None:
            self._echoes = guess.echoes
        if not 0 <= guess.exact_count < guess.count:
            raise ValueError("a window must have a step that is not proven")
        inputs = self._inputs.unpack(guess.first_step, guess.count, guess.changes)
        expected, count = b"", guess.exact_count + math.ceil(self.window_steps * guess.share)
        if self._echoes:
            expected = self._signals.unpack(
                guess.first_step + guess.exact_count, self.window_steps, guess.expected
            )
        timeout_s = _GRACE_S + _PATIENCE * count * step_cost_s
        cells, fitting = (self._signal_cells, self._pin_cells), (guess.nudge, guess.probe_blocks)
        window = Window(
            inputs[: count * self._input_bytes], count, timeout_s, *cells, guess.exact_count, *fitting,
            self._echoes, expected[: len(expected) // self.window_steps * (count - guess.exact_count)],
        )  # fmt: skip
        self._group.begin_scouting(window)
        self.guess = guess

    def poll(self, turn: int) -> None:
        """Send the answer if it is there, and still wanted."""
        guess = self.guess
        if guess is None or (answer := self._group.scouted()) is None:
            return
        self.guess = None
        if guess.turn != turn:
            return
        count = max(answer.count - guess.exact_count, 0)
        scouted = Scouted(guess.copy, turn, count, b"", answer.cpu_s, self._group.scouts_off, answer.models)
        scouted.steps, scouted.failed, scouted.number = answer.steps, answer.failed, guess.number
        if count:
            scouted.changes = self._signals.pack(guess.first_step + guess.exact_count, answer.signals)
            scouted.consumed = self._inputs.pack(guess.first_step, answer.inputs) if self._echoes else b""
        self._send(scouted)
