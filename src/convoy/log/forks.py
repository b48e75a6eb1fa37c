"""Two histories of one log, as when restored brokers went on from a backup and a newer disk turns up.

The restored brokers' later epochs make theirs the better copy. But what they wrote in doubt was shown to no
customer, so after an accepted loss it gives way to records that were. A copy's `Head.in_doubt` says where
that part begins.
"""

from collections.abc import Iterable

from msgspec import Struct

from convoy.log.model import START, Position
from convoy.log.replica import Replica
from convoy.log.state import LogState


class History(Struct, frozen=True, array_like=True):
    """A copy of a log, as it counts once a loss is accepted."""

    ends: list[Position] = []  # the last record of each epoch
    saved: Position = START  # in no doubt
    rank: Position = START  # it gives way to no saved record up to here

    def has(self, position: Position) -> bool:
        return position == START or any(end[0] == position[0] and end >= position for end in self.ends)


def history(state: LogState, replica: Replica) -> History:
    """A broker that catches up in doubt may fetch an override's choice, which no older record may undo."""
    head = replica.head
    lasts = [*(first - 1 for _, first in head.epochs), head.length]
    sure = head.in_doubt - 1 if head.in_doubt else head.length
    return History(
        [replica.position_at(last) for last in lasts if last],
        replica.position_at(min(head.saved, sure)),
        max(replica.position_at(sure), state.given_up_before(replica.log, replica.position[0])),
    )


def best(histories: Iterable[History]) -> History:
    """The copy that the log goes on from."""
    return max(histories, key=lambda each: (each.rank, each.ends[-1:]))


def give_way(state: LogState, replica: Replica, saved: Position) -> None:
    """Drops what was written in doubt, if only that ranks this copy above a peer's record that it lacks."""
    if history(state, replica).rank < saved < replica.position and not replica.has(saved):
        replica.give_up(replica.head.in_doubt)


def settle(state: LogState) -> None:
    """What was written in doubt may now be shown to customers, and so counts like any other record."""
    for replica in state.replicas.values():
        if replica.head.in_doubt:
            replica.head.in_doubt = 0
            replica.head.waived &= replica.position < replica.head.known
            replica.store()
