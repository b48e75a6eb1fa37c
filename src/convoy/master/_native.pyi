"""Every call raises ValueError for a block of the wrong size, or rows that are not held."""

from collections.abc import Iterator

from convoy.scenario.model.schedule import Schedule
from convoy.wire._native import Rows, Wiring
from convoy.wire.messages.stepping import FromHost, Inputs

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
        A signal that scouts give unrounded (see wire/native/decimals.h) is given as ~cell.
        A pin has its number (see wire/native/linear.h), its signal's index and its schedule.
        """

    def take(
        self, member: int, first: int, count: int, inputs: bytes, signals: bytes, skip: int = 0, /
    ) -> int:
        """A scout's answer to the inputs after the first `skip`. Gives how many rows are worth keeping."""

    def rounded(self, member: int, signals: bytes, /) -> bytes:
        """A scout's signals, as its real units give them."""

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

class Circuit:
    """One loop's groups, which `route` steps while it is open."""

    def __init__(
        self,
        run_id: str,
        layout: tuple[tuple[Rows, Wiring, tuple[tuple[int, Schedule], ...], tuple[int, ...], int], ...],
        /,
    ) -> None:
        """For each group: its rows and wiring, whom it reads, who reads it, and its most steps under way."""

    def open(
        self,
        last_step: int,
        states: list[tuple[str, str, int, int, int, int, bool, int, int, float]],
        wave: Wave | None,
        longest_gap_s: float,
        /,
    ) -> None:
        """For each group: its copy, host and turn; the last step that it has given, has been sent, and may
        be sent; whether it is pure; the last two steps of its Inputs; and when its last rows came.

        The run falls due once a group has given `last_step`, or would have too many steps under way.
        It takes no rows that come more than `longest_gap_s` after their group's last.
        """

    def close(self) -> list[tuple[int, float, int, float, tuple[tuple[int, int, int | None], ...]]]:
        """For each group: the last step sent; the CPU of those given; in how many messages they came,
        and when the last did; and their blocks.

        A block is its last step, its digest and its input sum. It may be empty.
        """

class Wave:
    """Counts the answers to the inputs that some circuits have sent together."""

    size: int  # how many groups had inputs in the last one...
    awaited: int  # ...and have yet to answer them
    left_s: float
    def leave(self, now_s: float, /) -> list[str]:
        """The inputs that have been made since the last call are now the last wave. Gives their hosts."""

def route(
    messages: Iterator[FromHost],
    host: str,
    now_s: float,
    routes: dict[str, tuple[Circuit, int]],
    outboxes: dict[str, list[Inputs]],
    opened: dict[str, None],
    stirred: dict[Wave, None],
    due: list[str],
    /,
) -> FromHost | None:
    """Takes the Outputs that are due from the copies in `routes`, until any other message comes.

    It adds the hosts of new inputs to `opened`, unless those are a wave's. It adds the waves that have had
    answers to `stirred`, and the runs that fall due to `due`.
    """
