"""Two histories of one log, as when restored brokers went on from a backup and a newer disk turns up.

The restored brokers' later epochs make theirs the better copy. But what they wrote in doubt was shown to no
customer, so after an accepted loss it gives way to records that were. A copy's `Head.in_doubt` says where
that part begins.
"""

from collections.abc import Set
from itertools import pairwise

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


def outranked(histories: dict[str, History]) -> list[str]:
    """The brokers with saved records that the best copy lacks."""
    best = max(histories.values(), key=lambda each: (each.rank, each.ends[-1:]))
    return sorted(name for name, each in histories.items() if not best.has(each.saved))


def give_way(state: LogState, replica: Replica, saved: Position) -> None:
    """Drops what was written in doubt, if only that ranks this copy above a peer's record that it lacks."""
    if history(state, replica).rank < saved < replica.position and not replica.has(saved):
        replica.give_up(replica.head.in_doubt)


def undo_move(replica: Replica, brokers: Set[str], gone: Set[str]) -> bool:
    """Takes back a backup's moves of an ended log that a restore may have undone.

    The others' copies have rested since, so no later era outranks this one. A move surely stands only if it
    led away from a broker that is `gone`, to some that the cluster has had. Only the log's own records go,
    as on an older disk, and a merge brings back the moves that do stand.
    """
    head = replica.head
    if head.successors:
        head.successors = None
    else:
        moves = (
            index
            for (_, before), (index, after) in pairwise(head.members)
            if not brokers >= {*after.everyone} or (index > head.end and gone.isdisjoint(before.everyone))
        )
        if not 0 < head.end < (first := next(moves, 0)):
            return False
        replica.give_up(first)
        replica.drop_idle_epochs()  # the one that began the move would rank this copy above those that rest
    head.floor = head.known = START
    head.involved = tuple(name for name in head.involved if name in brokers)
    replica.store()
    return True


def settle(state: LogState) -> None:
    """What was written in doubt may now be shown to customers, and so counts like any other record."""
    for replica in state.replicas.values():
        if replica.head.in_doubt:
            replica.head.in_doubt = 0
            replica.head.waived &= replica.position < replica.head.known
            replica.store()
