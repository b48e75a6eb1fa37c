# Runs at commit e58d9716, as src/convoy/client/tuning/choice.py.
"""Which moves are tried next, and which are kept. No I/O."""

from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

from convoy.client.tuning.moves import Move, merged, move_of
from convoy.scenario.model.tuning import Tuning

_LEAST_GAIN = 1.2  # less is chance, and would spend the tolerance on nothing


class Outcome(NamedTuple):
    """Of a move's trial."""

    move: Move
    gain: float
    is_within: bool  # the tolerance


class Choice:
    """What the rounds so far have shown."""

    def __init__(self, tuning: Tuning, accepted: Callable[[Tuning], Tuning]) -> None:
        """`accepted` leaves out what the scenarios would be refused for."""
        self.tuning = tuning  # without the moves that save CPU, whose errors would hide those of later ones
        self.kept: list[Outcome] = []
        self._accepted = accepted
        self._refused: list[Tuning] = []
        self._useless: list[Tuning] = []  # until the tuning changes

    def untried(self, offered: Iterable[Move]) -> list[Move]:
        """Each in its boldest form that has not gone too far. If that gained nothing, no milder one would."""
        found, known = [], [*self._useless, *(each.move.changes for each in self.kept)]
        for move in offered:
            forms = map(self._accepted, (move.changes, *move.milder))
            left = move_of(move.words, (each for each in forms if each not in self._refused), move.worth)
            left = left._replace(saves_cpu=move.saves_cpu)
            if left.changes not in known and merged(self.tuning, left.changes) != self.tuning:
                found.append(left)
                known.append(left.changes)
        return found

    def note(self, outcomes: Sequence[Outcome]) -> list[Move]:
        """Keeps those that save CPU, and the first that no other clearly beats."""
        gaining = [each for each in outcomes if each.gain >= _LEAST_GAIN]
        self._useless += [each.move.changes for each in outcomes if each not in gaining]
        self._refused += [each.move.changes for each in gaining if not each.is_within]
        kept = [each for each in gaining if each.is_within and each.move.saves_cpu]
        if others := [each for each in gaining if each.is_within and each not in kept]:
            best = next(each for each in others if each.gain * _LEAST_GAIN > max(o.gain for o in others))
            self.tuning, self._useless = merged(self.tuning, best.move.changes), []
            kept.append(best)
        self.kept += kept
        return [each.move for each in kept]


def mended(kept: Sequence[Outcome]) -> list[Outcome]:
    """The better half, as an error seldom tells which move caused it. The last one first grows milder."""
    if len(kept) == 1 and (milder := kept[0].move.milder):
        return [kept[0]._replace(move=move_of(kept[0].move.words, milder))]
    return sorted(kept, key=lambda each: -each.gain)[: len(kept) // 2]
