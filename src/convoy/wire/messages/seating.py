"""Messages by which a supplier's hosts count their seats together. They cannot reach each other, so each
tells every broker what it holds and wants, and each broker tells it what the others hold.
"""

from typing import Annotated

from msgspec import Meta, Struct

from convoy.wire.messages.hosting import Count, Message

MOST_WAITING = 1000  # claims in one ledger; later ones follow as these are served


class Quota(Struct, frozen=True, array_like=True):
    """The most instances of a model on all of a supplier's hosts."""

    seats: Count | None
    instances: Count | None  # for any one customer

    def allows_customer(self, count: int) -> bool:
        return self.instances is None or count <= self.instances

    def allows_all(self, count: int) -> bool:
        return self.seats is None or count <= self.seats


class Holding(Struct, frozen=True, array_like=True):
    """How many instances of a model one customer has."""

    customer: str
    model: str
    count: Count


class Claim(Struct, frozen=True, array_like=True):
    """A reservation that needs seats."""

    copy: str
    rank: tuple[int, float, str]
    customer: str
    instances: dict[str, Count]  # by model, for those that have a quota
    alone: bool = False  # it starts without its run's other claims, which have the same rank


class Ledger(Message):
    """Host to every broker: first on a connection and on each change, if its owner has set a quota."""

    number: Count
    held: Annotated[list[Holding], Meta(max_length=20_000)]  # by copies that run, or are about to
    waiting: Annotated[list[Claim], Meta(max_length=MOST_WAITING)]
    quotas: dict[str, Quota]  # of the models that are waited for


class Tally(Message):
    """Broker to host: how things stand, with the host's ledger of this `number` or a later one counted."""

    number: int
    elsewhere: list[Holding]  # on the supplier's other hosts
    due: list[str]  # its waiting copies that are next in the queue
