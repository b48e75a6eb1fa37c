"""A worker's part in each round of scouts."""

from collections.abc import Callable

from convoy.fmi._native import Line
from convoy.fmi.run.scout_process import Window
from convoy.fmi.run.scouts import Answer
from convoy.wire.messages.stepping import Guess, Scouted

class Windows:
    """Unpacks each guess, and packs the answer to it. A guess that makes no sense raises ValueError."""

    guess: Guess | None  # that has been opened, and not closed
    window_steps: int  # the unproven ones of the last guess
    def __new__(cls, input_cells: int, /) -> Windows: ...
    def open(self, guess: Guess, step_cost_s: float, /) -> Window: ...
    def close(self, answer: Answer, turn: int, off: str | None, /) -> Scouted | None:
        """None if the guess was of another turn."""

def relay(
    routine: tuple[Windows, Line, Callable[[Window], None], int, int, float],
    agent_fd: int,
    outbox: bytearray,
    hold_s: float,
    decode: Callable[[bytes], object],
    encode: Callable[[object], bytes],
    /,
) -> bytes | None:
    """Serves a Routine's rounds until anything else happens, and gives any bytes that it read and left.

    What is in the outbox goes with the next answer, if that comes within `hold_s` of its guess.
    """
