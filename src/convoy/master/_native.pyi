"""Every call raises ValueError for a block of the wrong size, or rows that are not held."""

from convoy.wire._native import Rows, Wiring

class Solver:
    """Keeps the guesses of one loop. Its members are the loop's groups."""

    def __init__(
        self,
        members: list[tuple[Wiring, Rows, int, int, int, int]],
        signal_cells: list[int],
        pins: list[tuple[int, int, int, int]],
        front: int,
        /,
    ) -> None:
        """A member gives how many of its signals others read, how many it has, and the same for its pins.

        A pin has its number (see wire/native/linear.h), its signal's index, its delay and its sampling.
        """

    def take(
        self, member: int, first: int, count: int, consumed: bytes | memoryview, signals: bytes, /
    ) -> int:
        """A scout's answer. Gives how many of its rows are worth keeping."""

    def learn(self, member: int, models: bytes, /) -> None: ...
    def solve(self, proven: list[int], wanted_end: int, most_end: int, reach: int, newton: bool, /) -> int:
        """Makes new guesses, and gives the last step that has some: at most `reach` past the calm ones."""

    def inputs(self, member: int, first: int, gathered: bytes, /) -> bytes:
        """These input rows, with guesses in their pins."""

    def expected(self, member: int, first: int, count: int, /) -> bytes:
        """The guesses of the member's own signals."""

    def strength(self, member: int, /) -> float:
        """The share of a step in one of its signals that soon comes back to that signal, up to 1."""

    def echoes(self, member: int, /) -> bytes: ...
    def stops(self) -> list[int]:
        """By signal: in how many rounds the proof has stopped at it."""
