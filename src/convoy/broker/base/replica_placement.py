"""Which brokers hold a run's log, and whether their disks have room for it."""

import hashlib
from collections import Counter
from collections.abc import Collection, Mapping

from convoy.broker.base.topology import Topology
from convoy.errors import Refused, Unavailable


def ranked(log_id: str, brokers: Collection[str]) -> list[str]:
    """The brokers in this log's rendezvous order."""
    return sorted(
        brokers, key=lambda name: hashlib.blake2b(f"{log_id} {name}".encode(), digest_size=8).digest()
    )


def majority(members: Collection[str]) -> int:
    return len(members) // 2 + 1


class Placer:
    """Places the runs of one batch, counting each against the masters and disks as it goes."""

    def __init__(
        self,
        topology: Topology,
        masters: Mapping[str, int],
        caught_up: Collection[str],
        fit_to_lead: Collection[str],
        room_bytes: Mapping[str, int],
    ) -> None:
        """`masters` has the live brokers, with the runs that each leads. `room_bytes` is by machine."""
        self._topology = topology
        self._machines = topology.machines
        self._caught_up = masters.keys() & caught_up
        self._masters = Counter(masters)
        self._fit_to_lead = fit_to_lead
        self._room_bytes = dict(room_bytes)
        self._first_room_bytes = room_bytes

    def place(self, run_id: str, size_bytes: int) -> tuple[str, ...]:
        """The run's replicas. The first is its master: the live broker that leads the fewest runs."""
        members = self._choose(run_id, size_bytes, self._masters)
        if not self._masters.keys() >= set(members):
            # A broker that restarted while a member was down may have no vote until that one is back.
            surer = self._choose(run_id, size_bytes, self._caught_up)
            if len(self._caught_up.intersection(surer)) >= majority(surer):
                members = surer
        missing = sorted(name for name in members if name not in self._masters)
        if len(members) - len(missing) < majority(members):
            raise Unavailable(
                f"too few brokers are up to store a run safely; waiting for {', '.join(missing)}"
            )
        self._masters[members[0]] += 1
        for name in members:
            self._take(name, size_bytes)
        return tuple(members)

    def _choose(self, run_id: str, size_bytes: int, preferred: Collection[str]) -> list[str]:
        order = ranked(run_id, self._machines)
        order.sort(key=lambda name: (not self._has_room(name, size_bytes), name not in preferred))
        live = [name for name in order if name in preferred]
        live.sort(key=self._masters.__getitem__)
        live.sort(key=lambda name: (not self._has_room(name, size_bytes), name not in self._fit_to_lead))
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
