"""What a run's master may use of the broker that it is on."""

from collections.abc import Callable
from dataclasses import dataclass, field

from convoy.master.footprint import MOST_CREDIT_BYTES
from convoy.master.hindmost import Hindmost
from convoy.master.placement.hosts import Hosts
from convoy.master.placement.refusals import Refusals
from convoy.master.placement.seat_owners import SeatOwners
from convoy.master.placement.seating import Seating
from convoy.master.switchboard import Switchboard
from convoy.wire.formats.cache import Cache
from convoy.wire.messages.hosting import Message

_LINEUPS_BYTES = 4 << 20
_MANY_RUNS, _REVIEW_GAP_S = 32, 0.5  # in lockstep, a review at each shift would cost more than the steps
_LOAN_S_A_RUN = 0.05  # so 20 recalls a second, until that would delay saving
_LONG_LOAN_S, _LONGEST_LOAN_S = 1.5, 5.0
_CALM_SHARE = 0.1
_OVERLOADED_S = 0.03
_LONGEST_CALM_S = 3.0  # outside a loan, rows are saved up to two gaps late
_OPEN_LOAN_S = 0.2  # copies outside a circuit are fed at recalls, and an open one would notice longer waits


@dataclass(slots=True)
class Clock:
    """The time of the event in hand. Only `Masters` sets it."""

    now_s: float = 0.0  # monotonic
    unix_offset_s: float = 0.0
    lag_s: float = 0.0  # how long events wait for this broker, beyond what they do when it has CPU to spare
    save_gap_s: float = 0.0  # between a run's records that are not full
    running: int = 0  # how many of this broker's runs step
    credit_bytes: int = MOST_CREDIT_BYTES  # of rows that each run may hold beyond its saved step

    @property
    def unix_s(self) -> float:
        return self.now_s + self.unix_offset_s

    @property
    def is_overloaded(self) -> bool:
        """Whether this broker delays its runs more than a host would that they might leave."""
        return self.lag_s >= _OVERLOADED_S

    def review_gap_s(
        self, is_lent: bool, calm_s: float, is_open: bool, batch_runs: int, has_readers: bool
    ) -> float:
        """Between two reviews of a run whose copies all work. Each recalls its loops; see `lockstep`.

        Its rows are saved up to a gap late, so the longest are for runs that have long been `calm`.
        A review is work for each of its hosts too, so its whole batch counts, whichever brokers lead that.
        But not if a stage `has_readers`, since rows take a gap for each hop.
        """
        runs, most_s = max(self.running, batch_runs), _LONGEST_LOAN_S
        if has_readers and is_lent:
            runs, most_s, batch_runs = self.running, _LONGEST_CALM_S, 1
        longest_s = min(max(_CALM_SHARE * calm_s, _LONG_LOAN_S), most_s)
        is_calm = self.calm_gap_s(calm_s, batch_runs) >= _LONG_LOAN_S
        loan_s = min(runs * _LOAN_S_A_RUN, longest_s) * is_lent
        gap_s = max(loan_s, _REVIEW_GAP_S * (self.running >= _MANY_RUNS or is_calm))
        return min(gap_s, _OPEN_LOAN_S) if is_lent and is_open else gap_s

    def calm_gap_s(self, calm_s: float, batch_runs: int) -> float:
        """For how long a run may gather rows that it could save, to leave the CPU to other runs."""
        return min(_CALM_SHARE * calm_s, _LONGEST_CALM_S) if max(self.running, batch_runs) > 1 else 0.0


@dataclass(slots=True, frozen=True)
class Surroundings:
    """A broker's name, links, view of the hosts and their seats, and clock."""

    broker: str
    send: Callable[[str, Message], None]
    hosts: Hosts
    seats: SeatOwners
    shares: dict[str, float]  # by company; any other has 1
    switchboard: Switchboard
    seating: Seating = field(default_factory=Seating)
    clock: Clock = field(default_factory=Clock)
    hindmost: Hindmost = field(default_factory=Hindmost)
    refusals: Refusals = field(default_factory=Refusals)
    started_lineups: Cache[int, bool] = field(default_factory=lambda: Cache(_LINEUPS_BYTES))  # see `Starter`
