"""Two histories of one log, as when restored brokers went on from a backup and a newer disk turns up.

The restored brokers' later epochs make theirs the better copy. But what they wrote in doubt was shown to no
customer, so after an accepted loss it gives way to records that were. A copy's `Head.in_doubt` says where
that part begins.
"""

from collections.abc import Callable

from msgspec import Struct

from convoy.log.model import START, Position
from convoy.log.replica import Replica
from convoy.log.state import LogState


class History(Struct, frozen=True, array_like=True):
    """A copy of a log, without what was written in doubt."""

    ends: list[Position]  # the last record of each epoch
    saved: Position

    @property
    def position(self) -> Position:
        return max(self.ends, default=START)

    def has(self, position: Position) -> bool:
        return position == START or any(end[0] == position[0] and end >= position for end in self.ends)


def history(replica: Replica) -> History:
    head = replica.head
    length = head.in_doubt - 1 if head.in_doubt else head.length
    lasts = [*(first - 1 for _, first in head.epochs if first <= length), length]
    ends = [replica.position_at(last) for last in lasts if last]
    return History(ends, replica.position_at(min(head.saved, length)))


def outranked(histories: dict[str, History], gave_up: Callable[[Position, Position], bool]) -> list[str]:
    """The brokers with saved records that the best copy lacks, and that no override has given up."""
    best = max(histories.values(), key=lambda each: each.position)
    return sorted(
        name
        for name, each in histories.items()
        if not best.has(each.saved) and not gave_up(each.saved, best.position)
    )


def give_way(state: LogState, replica: Replica, saved: Position) -> None:
    """Drops what was written in doubt, if only that ranks this copy above a peer's record that it lacks."""
    outranks = history(replica).position < saved < replica.position
    if outranks and not replica.has(saved) and not state.gave_up(replica.log, saved, replica.position):
        replica.give_up(replica.head.in_doubt)


def settle(state: LogState) -> None:
    """What was written in doubt may now be shown to customers, and so counts like any other record."""
    for replica in state.replicas.values():
        if replica.head.in_doubt:
            replica.head.in_doubt = 0
            replica.head.waived &= replica.position < replica.head.known
            replica.store()
