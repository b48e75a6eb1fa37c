"""Generations, which tell the stores of a cluster's present history from those of a time that was undone.

An override that may undo entries of the directory begins a generation. While that is *open*, any store may
join it, and each log goes on from the best copy on those. It is *closed* once every broker has stored it and
said what it holds. A store that turns up after that took no part in the choice. Nothing that it says is
believed, and its broker sets it aside.

Two histories have *parted* if each has a generation that the other missed, or each was founded by itself.
Their numbers do not say which is the present one. So a store of one is given up for the other only if an
operator says so, or beside a cluster that serves: if it has just been put in, or was founded and never used.
"""

from enum import Enum, auto

from msgspec import structs

from convoy.log.model import Generation, Ledger, Lineage, Origin


class Relation(Enum):
    """What a peer's store is to this one."""

    SAME = auto()
    EARLIER = auto()  # it will join our generation
    LATER = auto()  # we join its generation
    UNDONE = auto()  # it is of an undone time, and is not listened to
    PARTED = auto()  # either may be of an undone time, and neither listens to the other
    SUPERSEDING = auto()  # ours is of an undone time


def relate(own: Origin, peer: Origin) -> Relation:
    """If one side's answer is LATER or SUPERSEDING, the other's is EARLIER or UNDONE."""
    if _supersedes(peer, own):
        return Relation.SUPERSEDING
    if _supersedes(own, peer):
        return Relation.UNDONE
    if _founded_apart(own, peer):
        return Relation.PARTED
    ours, theirs = own.lineage.current, peer.lineage.current
    if ours == theirs:
        return Relation.SAME
    we_missed, it_missed = _has_missed(own, peer.lineage), _has_missed(peer, own.lineage)
    if not (we_missed or it_missed):
        return Relation.LATER if theirs > ours else Relation.EARLIER
    if theirs.number > ours.number and not we_missed:
        return Relation.LATER
    return Relation.EARLIER if ours.number > theirs.number and not it_missed else Relation.PARTED


def _supersedes(store: Origin, other: Origin) -> bool:
    if _founded_apart(store, other) and other.is_unused and store.is_serving and not store.is_unused:
        return True
    if not _has_missed(other, store.lineage):
        return False
    past = other.lineage.generations
    is_its_past = store.lineage.generations[: len(past)] == past
    if other.is_vouched:
        return is_its_past and not _founded_apart(store, other)
    return is_its_past or store.is_serving


def _founded_apart(one: Origin, other: Origin) -> bool:
    return 0 != one.founding != other.founding != 0


def _has_missed(store: Origin, other: Lineage) -> bool:
    """Whether the other's last closed generation was closed without this store."""
    if store.is_blank or not other.closed:
        return False
    return other.generations[other.closed - 1] not in store.lineage.generations


def joined(own: Lineage, peer: Lineage) -> Lineage:
    """After hearing a peer of the same or a later generation."""
    closed = own.closed if own.generations[: own.closed] == peer.generations[: own.closed] else 0
    return Lineage(peer.generations, max(closed, peer.closed), max(own.highest, peer.highest))


def heard_of(lineage: Lineage, number: int) -> Lineage:
    return structs.replace(lineage, highest=max(lineage.highest, number))


def migrate(ledger: Ledger) -> None:
    """Releases up to 0.5.0 only counted accepted losses, so those generations have no nonce.

    A backup that 0.5.0 had yet to bring up to date stays in the first generation.
    """
    if ledger.accepted and not (ledger.lineage.generations or ledger.predates_override):
        is_closed = ledger.settled >= ledger.accepted + len(ledger.written_off)
        generations = tuple(Generation(number + 1) for number in range(ledger.accepted))
        ledger.lineage = Lineage(generations, len(generations) if is_closed else 0, ledger.accepted)
