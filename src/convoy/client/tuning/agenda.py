"""Which moves are tried next. No I/O."""

from collections.abc import Callable, Collection, Iterable, Mapping, Sequence

from convoy.client.tuning.moves import Move, Moves, merged, move_of
from convoy.scenario.model.tuning import Tuning

_LEADING = 0.4  # of the stops at the signal that has most


class Agenda:
    """Moves wait in three queues, which take turns, so that no kind uses up the time."""

    def __init__(
        self, possible: Moves, accepted: Callable[[Tuning], Tuning], costly: Iterable[str] = ()
    ) -> None:
        """`accepted` leaves out what the scenarios would be refused for."""
        self._possible, self._accepted = possible, accepted
        self._opposed: set[str] = set()
        self._joint: list[Tuning] = []
        self._gains: list[Move] = []  # that did well beside the one that was kept
        self._aimed: list[Move] = []  # at signals that stop proofs
        self._general = [*map(possible.slower, costly), *possible.general()]
        self._doubtful: list[Move] = []  # these wait for a free place

    def oppose(self, stops: Mapping[str, float]) -> None:
        """The leading signals are rounded together, and again if their ranges have grown.

        A period delays a signal, so it is tried late where rounding may do.
        """
        leading = [name for name, count in stops.items() if count >= _LEADING * max(stops.values())]
        for signal in (each for each in leading if each not in self._opposed):
            self._opposed.add(signal)
            rounded, held = self._possible.coarser([signal]), self._possible.period(signal)
            self._aimed += [rounded if rounded.changes else held] * (len(leading) > 1 or not rounded.changes)
            self._doubtful += [held] * bool(rounded.changes)
        if (joint := self._possible.coarser(leading)).changes not in self._joint:
            self._joint.append(joint.changes)
            self._aimed.insert(0, joint)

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
            self._aimed.insert(0, milder)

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
