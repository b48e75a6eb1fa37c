"""What one broker knows of one host."""

from collections import Counter, deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from math import inf

from convoy.capabilities import Software
from convoy.scenario.model import platforms
from convoy.scenario.model.plan import Group, UnitSpec
from convoy.wire.messages.hosting import PLACE_STEPS_PER_S, Load, Offer, Offered

SUSPECT_S = 1.2  # of silence: two heartbeats are missing
UNREACHABLE_S = 3.0  # a host that is silent for so long gets no new work, and stalls its runs...
DEAD_S = 4.0  # ...and after this its groups are rebuilt elsewhere
JUST_NOW_S = 1.5  # less than stalls a run, so that a supplier's death is not taken for a cut
REST_S = 5  # between the heartbeats of a link that no run needs
SHORT_LAG_S = 0.004  # CPU is short wherever work waits this long for it
_TRIP_SAMPLES = 12  # six seconds
_STEADY_S = 2.5

PLACE_CORES = 0.002  # apart from its models
_MOST_CORES = 1.0  # a group takes one step at a time, so costlier steps only lower its pace
_WORKER_BYTES = 4 << 20


@dataclass(slots=True, eq=False)
class Host:
    """One host agent, and its latest reports."""

    name: str
    supplier: str
    session: int = 0  # counts its connections
    software: Software = field(default_factory=Software)  # as of the last
    linked: bool = False
    connected: bool = False  # and has made its offer
    backlogged: bool = False  # its link has more to carry to it than its budget
    met: bool = False  # has been reachable since this broker last heard no host at all
    quiet_s: float = 0.0  # without the time in which it was not expected to speak
    rests: bool = False  # it speaks only when it gets a Pulse, as no run here needs its supplier
    excused_s: float = 0.0  # what is left of that time
    answered_s: float = 0.0  # what it said until this time has come, which on a full link is long ago
    steady_s: float = 0.0  # how long it has been reachable
    offer: Offer = field(default_factory=lambda: Offer([], 1.0, 0))
    models: dict[tuple[str, str], Offered] = field(default_factory=dict)  # by name and hash
    load: Load = field(default_factory=lambda: Load(0.0))
    round_trip_s: float = 0.0
    least_trip_s: float = inf  # on this connection, which is the distance without any load
    trips_s: deque[float] = field(default_factory=lambda: deque(maxlen=_TRIP_SAMPLES))  # its heartbeats' last
    promised_cores: float = 0.0  # asked of it by this broker, and perhaps not in its load yet
    late_s: float = 0.0  # what its heartbeats take beyond the round trip
    # As `moves.review` last judged it:
    lagging_reviews: int = 0
    rival_cores: float = 0.0  # while copies are to leave it: the cores of all hosts that lag
    relieved_s: float = float("-inf")  # when that last was not 0...
    borne_cores: float = 0.0  # ...and the work that it could bear then
    slow_until_s: float = float("-inf")
    slow_wait_s: float = 0.0  # the longest that work has waited there since it was found slow

    @property
    def reachable(self) -> bool:
        return self.connected and self.quiet_s < UNREACHABLE_S

    @property
    def steady(self) -> bool:
        """A supplier's hosts come back one by one, and the first must not get the others' groups or seats."""
        return self.steady_s >= _STEADY_S

    @property
    def lag_s(self) -> float:
        """What it adds to each exchange, beyond the work itself."""
        return self.late_s + self.load.lag_s

    @property
    def short_of_cpu(self) -> bool:
        return self.load.lag_s >= SHORT_LAG_S

    def runs(self, group: Group) -> bool:
        return self._seats(group.spec.units)

    def takes(self, group: Group) -> bool:
        """Whether it would, now."""
        return self.reachable and not self.load.draining and self.runs(group)

    def lacks_room(self, group: Group) -> bool:
        free_bytes = self.offer.memory_bytes - self.load.reserved_bytes
        return self._memory_bytes(group) > free_bytes or self.lacks_seats(group)

    def _seats(self, units: Sequence[UnitSpec]) -> bool:
        """Whether it has these models, and the seats for so many of each."""
        counts: dict[tuple[str, str], int] = {}
        for unit in units:
            key = unit.model, unit.sha256
            offered, counts[key] = self.offered(unit), counts.get(key, 0) + 1
            if offered is None or (offered.seats is not None and counts[key] > offered.seats):
                return False
        return True

    def offered(self, unit: UnitSpec) -> Offered | None:
        if unit.needs and not self.software.capabilities.issuperset(unit.needs):
            return None
        offered = self.models.get((unit.model, unit.sha256))
        return offered if offered and platforms.agree(unit.platform, offered.interface.platform) else None

    def prepares(self, *groups: Group) -> bool:
        """Whether it is still preparing any of their models, and so may come to offer more."""
        builds = {(unit.model, unit.sha256) for group in groups for unit in group.spec.units}
        models = {model for model, _ in builds}
        return not (models.isdisjoint(self.offer.unready) and builds.isdisjoint(self.offer.coming))

    def rations(self, group: Group) -> bool:
        """Whether its owner limits the instances of any of the group's models."""
        return any(
            (offered := self.offered(u)) is None or offered.seats is not None for u in group.spec.units
        )

    def lacks_seats(self, group: Group) -> bool:
        """Whether the instances that run here leave the group too few."""
        counts = Counter(self.load.seated)
        for unit in group.spec.units if counts else ():
            counts[unit.model] += 1
            if (each := self.offered(unit)) and each.seats is not None and counts[unit.model] > each.seats:
                return True
        return False

    def contains(self, group: Group) -> bool:
        """Whether the group's models keep to their own memory and folders."""
        return all(each and each.is_contained for each in map(self.offered, group.spec.units))

    def reaches_out(self, group: Group) -> bool:
        """Whether any of them has a server, the host's network or a shared path."""
        return any(each and each.reaches_out for each in map(self.offered, group.spec.units))

    def has_uncounted_licences(self, group: Group) -> bool:
        """Whether any that does has no `seats`, so that nobody knows how many instances it allows."""
        offers = map(self.offered, group.spec.units)
        return any(each and each.reaches_out and each.limits.seats is None for each in offers)

    def is_beside(self, other: "Host") -> bool:
        """Whether the two share a machine, or may share a scratch disk."""
        return self is other or not set(self.offer.surroundings).isdisjoint(other.offer.surroundings)

    def step_cost_s(self, group: Group) -> float:
        """By its probes, for those of the models that it offers."""
        return sum(
            each.step_cost_s / unit.stride for unit in group.spec.units if (each := self.offered(unit))
        )

    def demand(self, group: Group) -> tuple[float, int]:
        """The cores and the bytes of memory that the group would take here."""
        cores = min(PLACE_CORES + PLACE_STEPS_PER_S * self.step_cost_s(group), _MOST_CORES)
        return cores, self._memory_bytes(group)

    def _memory_bytes(self, group: Group) -> int:
        return _WORKER_BYTES + sum(self.models[u.model, u.sha256].memory_bytes for u in group.spec.units)

    def could_hold(self, *groups: Group) -> bool:
        """Whether it has the memory and the seats for the groups together, once it is empty."""
        seated = self._seats([unit for group in groups for unit in group.spec.units])
        return seated and sum(map(self._memory_bytes, groups)) <= self.offer.memory_bytes
