"""Generations, which tell the stores of a cluster's present history from those of a time that was undone.

An override that may undo entries of the directory begins a generation. While that is *open*, any store may
join it, and each log goes on from the best copy on those. It is *closed* once every broker has stored it and
said what it holds. A store that turns up after that took no part in the choice. Nothing that it says is
believed, and its broker sets it aside.
"""

from enum import Enum, auto

from msgspec import structs

from convoy.log.model import Generation, Ledger, Lineage, Origin


class Relation(Enum):
    """What a peer's store is to this one."""

    SAME = auto()
    EARLIER = auto()  # it will join our generation
    LATER = auto()  # we join its generation
    FOREIGN = auto()  # it is of another history, and is not listened to
    SUPERSEDING = auto()  # ours is of an undone time


def relate(own: Origin, peer: Origin) -> Relation:
    """The higher number is the later, unless a restore left nothing that knew of the other.

    So where two histories have parted, a store yields only to one that serves, or if it does not serve
    itself and its own broker has seen proof of that number.
    """
    ours, theirs = own.lineage.current, peer.lineage.current
    if ours == theirs:
        return Relation.SAME
    we_missed, it_missed = _has_missed(own, peer.lineage), _has_missed(peer, own.lineage)
    if not (we_missed or it_missed):
        return Relation.LATER if theirs > ours else Relation.EARLIER
    our_rank, their_rank = (ours.number, own.is_serving), (theirs.number, peer.is_serving)
    if their_rank > our_rank and not we_missed:
        return Relation.LATER
    if their_rank > our_rank:
        is_shown = peer.is_serving or (own.lineage.highest >= theirs.number and not own.is_serving)
        return Relation.SUPERSEDING if is_shown or not it_missed else Relation.FOREIGN
    return Relation.EARLIER if our_rank > their_rank and not it_missed else Relation.FOREIGN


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
