"""A worker's end of the rounds of scouts."""

from collections.abc import Callable
from typing import NamedTuple

from convoy.fmi.run.group import Group
from convoy.fmi.run.scout_process import ScoutProcess, Window
from convoy.fmi.run.split_group import SplitGroup
from convoy.host._native import Windows
from convoy.scenario.model.plan import GroupSpec
from convoy.wire.messages.stepping import Guess, Scouted


class Routine(NamedTuple):
    """All that the next rounds need, while the real units stand still and the scout gives no trouble."""

    windows: Windows
    scout: ScoutProcess
    begin_scouting: Callable[[Window], None]  # for a window that this scout cannot take
    turn: int
    next_step: int
    step_cost_s: float


class Rounds:
    """At most one guess is outstanding."""

    def __init__(self, group: Group | SplitGroup, spec: GroupSpec, send: Callable[[Scouted], None]) -> None:
        self.windows = Windows(spec.input_cells)
        self._group = group
        self._send = send

    def begin(self, guess: Guess, step_cost_s: float) -> None:
        windows = self.windows
        if not guess.count:
            windows.guess, windows.window_steps = None, 0
            self._group.end_scout()
        elif windows.guess:  # of an earlier turn; the master will ask again
            self._send(Scouted(guess.copy, guess.turn, 0, b"", 0.0, number=guess.number))
        else:
            if guess.layout:
                self._group.let_scouts_give_way(guess.gives_way)
            self._group.begin_scouting(windows.open(guess, step_cost_s))

    def poll(self, turn: int) -> None:
        """Send the answer if it is there, and still wanted."""
        if self.windows.guess is None or (answer := self._group.scouted()) is None:
            return
        if scouted := self.windows.close(answer, turn, self._group.scouts_off):
            self._send(scouted)
