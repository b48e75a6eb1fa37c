"""Reads what releases up to 0.6.0 stored of their overrides, which let a cluster go on after a loss."""

from msgspec import Struct, msgpack

from convoy.log.model import Past

_Generation = tuple[int, bytes]


class _Lineage(Struct, array_like=True):
    """The generations that a store had been through. Each accepted loss began one."""

    generations: list[_Generation] = []


class _OldLedger(Struct):
    """The part of their ledger that is still of use."""

    accepted: int = 0  # how many losses
    written_off: tuple[str, ...] = ()
    dispensable: tuple[str, ...] = ()  # those of `written_off` whose going put no log at risk
    lineage: _Lineage | None = None


def past_of(ledger: bytes) -> Past:
    old = msgpack.decode(ledger, type=_OldLedger)
    overrides = old.accepted + len(old.written_off)
    generations = old.lineage.generations if old.lineage else []
    generation = generations[-1] if generations else (old.accepted, b"")  # 0.5.0 only counted them
    return Past(overrides, overrides - len(old.dispensable), generation, old.written_off)
