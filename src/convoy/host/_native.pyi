"""A worker's part in each round of scouts, and the agent's end of its runners' mailboxes."""

from collections.abc import Callable, Iterator

from convoy.fmi._native import Line
from convoy.fmi.run.scout_process import Window
from convoy.fmi.run.scouts import Answer
from convoy.wire.messages.stepping import Guess, Inputs, Outputs, Scouted, ToHost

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

class Mailbox:
    """The agent's end of the memory through which one runner takes steps."""

    outbox: Outbox | None  # of the link whose steps may pass Python by
    @property
    def unanswered(self) -> int:
        """How many blocks are."""

    def __new__(cls, progress_fd: int, number: int, input_cells: int, output_cells: int, /) -> Mailbox:
        """Raises OSError."""

    def open(self, last: Outputs, /) -> None:
        """Empties it, for the steps that follow these. Legal while no runner attends."""

    def put(self, message: object, /) -> bool:
        """False unless that is its next Inputs, and fits."""

    def take(self) -> list[Outputs]:
        """The rows that are ready, as a worker would send them."""

    def recall(self) -> None:
        """It takes no more, and its runner leaves after the present step."""

    def close(self) -> list[Inputs]:
        """Once its runner has left. Gives the blocks that `take` has not answered whole."""

    def tally(self) -> tuple[int, int, int, int, float, float] | None:
        """The fields of an `io_interface.Passed`, since the last call."""

class Outbox:
    """Gathers the rows of the steps that came by one link."""

    def __new__(cls, send: Callable[[list[Outputs]], None], gathering_s: float, /) -> Outbox:
        """Rows wait so long at most for those of other quick models."""

    def close(self) -> None:
        """It sends nothing more."""

class Bell:
    """Serves all of a host's outboxes."""

    @property
    def timer_fd(self) -> int: ...
    def __new__(
        cls,
        rings_fd: int,
        by_copy: dict[str, Mailbox],
        by_number: dict[int, Mailbox],
        on_rows: Callable[[int], None],
        /,
    ) -> Bell:
        """`on_rows` is given the number of each mailbox that has rows for `take`. Raises OSError."""

    def deliver(self, outbox: Outbox, messages: Iterator[ToHost], /) -> ToHost | None:
        """Puts Inputs in the mailboxes that have this outbox, until any other message comes. Gives that."""

    def hear(self) -> None:
        """Call it when either descriptor is readable."""
