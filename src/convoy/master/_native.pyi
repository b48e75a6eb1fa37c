"""Every call raises ValueError for a block of the wrong size, or rows that are not held."""

from convoy.scenario.model.schedule import Schedule
from convoy.wire._native import Rows, Wiring

class Solver:
    """Keeps the guesses of one loop. Its members are the loop's groups."""

    def __init__(
        self,
        members: list[tuple[Wiring, Rows, int, int, int, int, int]],
        signal_cells: list[int],
        pins: list[tuple[int, int, Schedule]],
        front: int,
        /,
    ) -> None:
        """A member gives how many of its signals others read, how many it has, and the same for its pins.

        Last comes a byte that only groups of one supplier share.
        A pin has its number (see wire/native/linear.h), its signal's index and its schedule.
        """

    def take(
        self, member: int, first: int, count: int, inputs: bytes, signals: bytes, skip: int = 0, /
    ) -> int:
        """A scout's answer to the inputs after the first `skip`. Gives how many rows are worth keeping."""

    def learn(self, member: int, models: bytes, /) -> None: ...
    def solve(
        self,
        proven: list[int],
        wanted_end: int,
        most_end: int,
        reach: int,
        newton: bool,
        earlier: bytes = b"",
        /,
    ) -> int:
        """Makes new guesses, and gives the last step that has some: at most `reach` past the calm ones.

        `earlier` has rows of the sent signals from the first unproven step on, which replace all guesses.
        """

    def inputs(self, member: int, first: int, count: int, /) -> bytes:
        """Its input rows, with guesses in their pins. Call `Sheet.make_tables` first."""

    def expected(self, member: int, first: int, count: int, /) -> bytes:
        """The guesses of the member's own signals."""

    def strength(self, member: int, /) -> float:
        """The share of a step in one of its signals that soon comes back to that signal, up to 1."""

    def echoes(self, member: int, allowed: bytes, /) -> bytes: ...
    def watch(self, round_number: int, near_steps: int, /) -> None:
        """Just after `solve`: notes the first guess of each signal that it changed, within so many steps."""

    def seen(self) -> list[tuple[int, int, int, int, float]]:
        """By signal, since the last call: its stops, slips, jumps and noises. Then its largest proven size.

        The first changed guess is a stop if the proof stands at it. Unless it has a resolution, it is also a
        slip if the change is fine, or a jump if it is that of a stepped signal. A noise is an answer that
        amplified fine changes in its inputs. The size is 0 for all but Float64s.
        """
