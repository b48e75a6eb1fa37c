"""Every call raises ValueError for a block of the wrong size, or rows that are not held."""

from convoy.scenario.model.schedule import Schedule

_Pin = tuple[int, bool, tuple[float, float], bytes, Schedule, int, float, float, float, bool]

class Span:
    """The passes and guesses of one span. Its members are the coupled units, in their groups' order."""

    @property
    def front(self) -> int:
        """The last accepted step."""

    def __init__(
        self,
        signals: list[tuple[int, float, float, float]],
        own_signals: int,
        members: list[tuple[int, int, list[_Pin]]],
        steps: tuple[int, int, int],
        rows: bytes,
        within: float,
        within_change: float,
        /,
    ) -> None:
        """A signal has its form, its nominal, and its least and largest value. Tables' come last.

        A member has the number of its signals, its stride, and a pin for each cell of its input row. A pin
        has its signal, whether it is banded, its limits if so, its `moved_limits` or nothing, and then all
        that `Source.reading` gives.
        The `steps` are the first of the `rows`, the one before the span, and the last of both.
        """

    def guess(self, end: int, /) -> list[int]:
        """Begins a round. Gives each member's first step that its last pass does not answer."""

    def inputs(self, member: int, first: int, last: int, /) -> bytes:
        """Its input rows: the accepted ones, and then the guesses."""

    def take(
        self, member: int, asked: tuple[int, int, bytes], count: int, signals: bytes, is_late: bool, /
    ) -> bool:
        """Its rows after the front. With fewer than it was asked for, its model failed in the next step.

        `asked` is a `Question`. That of a late answer is from an earlier round, with the same front.
        False if they differ from those that it gave for the same inputs before.
        """

    def judge(self, may_accept: bool, /) -> tuple[int, int, int, int]:
        """Ends a round, and may move the front on. Gives the member whose failure ends the span, or -1.

        Then come the last calm step, the last before an absurd row, and the first in which a member failed.
        """

    def rows(self) -> bytes:
        """Of the members' signals, for the span's accepted steps."""
