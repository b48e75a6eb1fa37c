"""Which brokers hold a run's log, and whether their disks have room for it."""

import hashlib
from collections import Counter
from collections.abc import Collection, Mapping, Set
from functools import partial
from heapq import heappush, heapreplace

from convoy.broker.base.distances import Distances, Loops
from convoy.broker.base.topology import Topology
from convoy.errors import Refused, Unavailable
from convoy.wire.messages.peers import Beat

_NEAR_RUNS = 8  # a near broker may lead so many, and twice those of the broker that leads the fewest


def _lot(log_id: str, broker: str) -> bytes:
    return hashlib.blake2b(f"{log_id} {broker}".encode(), digest_size=8).digest()


def ranked(log_id: str, brokers: Collection[str]) -> list[str]:
    """The brokers in this log's rendezvous order."""
    return sorted(brokers, key=partial(_lot, log_id))


def majority(members: Collection[str]) -> int:
    return len(members) // 2 + 1


class Placer:
    """Places the runs of one batch, counting each against the masters and disks as it goes."""

    def __init__(
        self,
        topology: Topology,
        masters: Mapping[str, int],
        caught_up: Collection[str],
        fit_to_lead: Mapping[str, Beat],
        room_bytes: Mapping[str, int],
    ) -> None:
        """`masters` has the live brokers, with the runs that each leads. `room_bytes` is by machine."""
        self._topology = topology
        self._machines = topology.machines
        self._caught_up = masters.keys() & caught_up
        self._masters = Counter(masters)
        self._first_masters = masters
        self._fit_to_lead = fit_to_lead
        self._distances = Distances(topology.sites, fit_to_lead)
        self._room_bytes = dict(room_bytes)
        self._first_room_bytes = room_bytes
        self._teams: list[tuple[float, bytes, int, list[str]]] = []  # a heap: see `_emptiest_team`
        self._best_safety = self._safety(
            topology.fill([], [*sorted(self._caught_up), *masters, *self._machines])
        )

    def place(self, run_id: str, size_bytes: int, loops: Loops = ()) -> tuple[str, ...]:
        """The run's replicas. The first is its master: a live broker that is near, and leads few runs."""
        members = self._members(run_id, size_bytes, loops)
        missing = sorted(name for name in members if name not in self._masters)
        if len(members) - len(missing) < majority(members):
            raise Unavailable(
                f"too few brokers are up to store a run safely; waiting for {', '.join(missing)}"
            )
        self._masters[members[0]] += 1
        for name in members:
            self._take(name, size_bytes)
        return tuple(members)

    def set_aside(self, lot: str, size_bytes: int) -> None:
        """Takes room for earlier batches' waiting runs where they would go, even if there is too little."""
        members = self._members(lot, size_bytes, ())
        self._masters.update(members[:1])
        for machine in filter(self._room_bytes.__contains__, (self._machines[name] for name in members)):
            self._room_bytes[machine] -= size_bytes

    def for_what_is_left(self) -> "Placer":
        """One that begins with the room that this has left."""
        return Placer(
            self._topology, self._first_masters, self._caught_up, self._fit_to_lead, self._room_bytes
        )

    def _members(self, run_id: str, size_bytes: int, loops: Loops) -> list[str]:
        near, team = self._distances.nearest(loops), self._emptiest_team(run_id)
        members = self._choose_among(team, run_id, size_bytes, near) if team else []
        if not members or (near and near.isdisjoint(team)) or not self._is_as_safe(members, size_bytes):
            members = self._choose_among(self._machines, run_id, size_bytes, near)
        return members

    def _emptiest_team(self, run_id: str) -> list[str]:
        """By the runs for each broker that is fit to lead, this one included. Empty in a small cluster."""
        if not self._teams and len(self._topology.teams) > 1:
            for team in self._topology.teams:
                if fit := [name for name in team if name in self._fit_to_lead]:
                    runs = 1 + sum(self._masters[name] for name in fit)
                    heappush(self._teams, (runs / len(fit), _lot(run_id, team[0]), len(fit), team))
        if not self._teams:
            return []
        runs_each, lot, count, team = self._teams[0]
        heapreplace(self._teams, (runs_each + 1 / count, lot, count, team))
        return team

    def _safety(self, members: Collection[str]) -> tuple[int, ...]:
        """The replicas, their machines, those that are up, and those that have caught up."""
        machines = {self._machines[name] for name in members}
        return tuple(
            map(len, (members, machines, self._masters.keys() & members, self._caught_up & {*members}))
        )

    def _is_as_safe(self, members: Collection[str], size_bytes: int) -> bool:
        """As the best choice among all brokers."""
        has_room = all(self._has_room(name, size_bytes) for name in members)
        return has_room and self._safety(members) >= self._best_safety

    def _choose_among(
        self, brokers: Collection[str], run_id: str, size_bytes: int, near: Set[str]
    ) -> list[str]:
        order = ranked(run_id, brokers)
        members = self._choose(order, size_bytes, self._masters, near)
        if not self._masters.keys() >= set(members):
            # A broker that restarted while a member was down may have no vote until that one is back.
            surer = self._choose(order, size_bytes, self._caught_up, near)
            if len(self._caught_up.intersection(surer)) >= majority(surer):
                return surer
        return members

    def _choose(
        self, order: list[str], size_bytes: int, preferred: Collection[str], near: Set[str]
    ) -> list[str]:
        full = {name for name in order if not self._has_room(name, size_bytes)}
        order = sorted(order, key=lambda name: (name in full, name not in preferred))
        live = [name for name in order if name in preferred]
        live.sort(key=lambda name: (name in full, name not in self._fit_to_lead, self._masters[name]))
        if near and (nearer := [name for name in live if name in near and name not in full]):
            live = nearer if self._masters[nearer[0]] < _NEAR_RUNS + 2 * self._masters[live[0]] else live
        return self._topology.fill(live[:1], order)

    def use_bytes(self) -> tuple[int, int]:
        """The most that the batch takes on a machine, and the least that it leaves on one that it uses."""
        first = self._first_room_bytes
        left = {machine: room for machine, room in self._room_bytes.items() if room < first[machine]}
        return max((first[each] - left[each] for each in left), default=0), min(left.values(), default=0)

    def _has_room(self, name: str, size_bytes: int) -> bool:
        return self._room_bytes.get(self._machines[name], size_bytes) >= size_bytes

    def _take(self, name: str, size_bytes: int) -> None:
        machine = self._machines[name]
        if not self._has_room(name, size_bytes):
            raise Refused(
                f"the batch's results do not fit on the brokers' disks: {name} has room for "
                f"{max(self._first_room_bytes[machine], 0) / 1e9:,.1f} GB beside the runs under way. "
                "Keep fewer signals, delete old batches with `convoy delete`, or add brokers"
            )
        if machine in self._room_bytes:
            self._room_bytes[machine] -= size_bytes
