"""Which moves are tried next. No I/O."""

from collections.abc import Callable, Collection, Iterable, Mapping, Sequence

from convoy.client.tuning.moves import Move, Moves, merged, move_of
from convoy.scenario.model.tuning import Tuning

_LEADING = 0.4  # of the stops at the signal that has most
_TOGETHER = 3


class Agenda:
    """Moves wait in three queues, which take turns, so that no kind uses up the time."""

    def __init__(
        self, possible: Moves, accepted: Callable[[Tuning], Tuning], costly: Iterable[str] = ()
    ) -> None:
        """`accepted` leaves out what the scenarios would be refused for."""
        self._possible, self._accepted = possible, accepted
        self._opposed: set[str] = set()
        self._offered: list[Tuning] = []
        self._gains: list[Move] = []  # that did well beside the one that was kept
        self._aimed: list[Move] = []  # at signals that stop proofs
        self._general = list(possible.general())
        self._doubtful = list(map(possible.slower, costly))  # these wait for a free place

    def oppose(self, stops: Mapping[str, float]) -> None:
        """Signals with many stops are rounded, together and by kind, and again once their ranges grow.

        The newest come first. A period delays a signal, so it is tried late where rounding may do.
        """
        ranked, aimed = sorted(stops, key=lambda name: -stops[name]), []
        leading = [name for name in ranked if stops[name] >= _LEADING * stops[ranked[0]]]
        kinds = sorted(self._possible.alike(ranked), key=lambda names: -sum(stops[name] for name in names))
        for signals in leading[:_TOGETHER], *(each for each in kinds if each[0] in leading):
            if (move := self._possible.coarser(signals)).changes not in self._offered:
                self._offered.append(move.changes)
                aimed.append(move)
        for signal in (each for each in leading if each not in self._opposed):
            self._opposed.add(signal)
            queue = self._doubtful if self._possible.coarser([signal]).changes else aimed
            queue.append(self._possible.period(signal))
        self._aimed[:0] = aimed

    def renew(self) -> None:
        """Once a move is kept, a rounding that gained nothing before may do so."""
        self._offered = [each.changes for each in self._aimed]

    def hurry(self) -> None:
        """For the last rounds. A longer step is a lag, which spoils a figure far more in a short stretch."""
        self._gains[:0] = [each for each in (*self._doubtful, *self._aimed) if each.saves_cpu]
        for queue in self._doubtful, self._aimed:
            queue[:] = [each for each in queue if not each.saves_cpu]

    def combine(self, moves: Sequence[Move]) -> None:
        """If they cost too much error as one, the last are left out."""
        tunings = (merged(*(move.changes for move in moves[:count])) for count in range(len(moves), 0, -1))
        self._gains.append(
            move_of(
                " and ".join(move.words for move in moves), tunings, any(move.saves_cpu for move in moves)
            )
        )

    def retreat(self, move: Move, blamed: Collection[str]) -> None:
        if milder := move.retreat(blamed):
            self._aimed.append(milder)

    def take(self, tuning: Tuning, count: int) -> list[Move]:
        """At most so many that would change the tuning."""
        taken: list[Move] = []
        queues = self._gains, self._aimed, self._general
        while len(taken) < count and (any(queues) or self._doubtful):
            for queue in [each for each in queues if each] or [self._doubtful]:
                if len(taken) < count:
                    move = queue.pop(0)
                    move = move._replace(changes=self._accepted(move.changes))
                    taken += [move] * (merged(tuning, move.changes) != tuning)
        return taken
