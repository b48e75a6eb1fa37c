"""Messages by which a supplier's hosts count their seats together. They cannot reach each other, so each
tells every broker what it holds and wants, and each broker tells it what the others hold. That enforces
the limits. Which runs get the seats is settled before, in one record of the brokers.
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


class RunSeats(Struct, frozen=True, array_like=True):
    """All the seats of one run. It is stored."""

    customer: str
    counts: dict[str, dict[str, int]]  # by supplier and model
    person: str = ""  # who submitted it


class Want(Struct, frozen=True, array_like=True):
    """A run that has no places yet, or that lacks seats in the record."""

    run: str
    rank: tuple[int, float, str]
    seats: RunSeats
    quotas: dict[str, dict[str, Quota]] | None  # as its master sees them. None: it uses those seats already
    share: float = 1.0  # its customer's


class SeatNews(Struct, frozen=True, array_like=True):
    """One broker's. It replaces the last."""

    wants: list[Want]
    done: list[str]  # the runs that give their seats back
    led: list[str] = []  # the runs that own seats, and that it is the master of


class SeatLine(Struct, frozen=True, array_like=True):
    """The answer to that."""

    # What runs wait for: a customer, if only its own limit is reached; the supplier; and the model.
    awaited: list[tuple[str | None, str, str]] = []
    short: dict[str, list[str]] = {}  # by run of that broker: the suppliers whose seats it lacks
    outranked: list[
        str
    ] = []  # its runs that should leave their seats to earlier ones, unless they have started


class SeatChange(Struct, frozen=True, array_like=True):
    """Of the record. It is stored."""

    taken: dict[str, RunSeats]  # by run
    returned: list[str]

    def apply(self, record: dict[str, RunSeats]) -> None:
        record.update(self.taken)
        for run in self.returned:
            record.pop(run, None)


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
    awaited: tuple[str, ...] = ()  # the models whose seats a copy waits for, on any host
