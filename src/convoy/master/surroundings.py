"""What a run's master may use of the broker that it is on."""

from collections.abc import Callable
from dataclasses import dataclass, field

from convoy.master.footprint import MOST_CREDIT_BYTES
from convoy.master.placement.hosts import Hosts
from convoy.master.placement.refusals import Refusals
from convoy.master.placement.seat_owners import SeatOwners
from convoy.master.placement.seating import Seating
from convoy.wire.formats.cache import Cache
from convoy.wire.messages.hosting import Message

_LINEUPS_BYTES = 4 << 20


@dataclass(slots=True)
class Clock:
    """The time of the event in hand. Only `Masters` sets it."""

    now_s: float = 0.0  # monotonic
    unix_offset_s: float = 0.0
    lag_s: float = 0.0  # how long events wait for this broker, beyond what they do when it has CPU to spare
    save_gap_s: float = 0.0  # between a run's records that are not full
    review_gap_s: float = 0.0  # between two reviews of a run's copies, while all of them work
    credit_bytes: int = MOST_CREDIT_BYTES  # of rows that each run may hold beyond its saved step

    @property
    def unix_s(self) -> float:
        return self.now_s + self.unix_offset_s


@dataclass(slots=True, frozen=True)
class Surroundings:
    """A broker's name, links, view of the hosts and their seats, and clock."""

    broker: str
    send: Callable[[str, Message], None]
    hosts: Hosts
    seats: SeatOwners
    shares: dict[str, float]  # by company; any other has 1
    seating: Seating = field(default_factory=Seating)
    clock: Clock = field(default_factory=Clock)
    refusals: Refusals = field(default_factory=Refusals)
    started_lineups: Cache[int, bool] = field(default_factory=lambda: Cache(_LINEUPS_BYTES))  # see `Starter`
