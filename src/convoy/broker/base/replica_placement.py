"""Which brokers hold a run's log, and whether their disks have room for it."""

import hashlib
from collections import Counter
from collections.abc import Collection, Mapping, Sequence

from convoy.errors import Refused, Unavailable


def ranked(log_id: str, brokers: Collection[str]) -> list[str]:
    """The brokers in this log's rendezvous order."""
    return sorted(
        brokers, key=lambda name: hashlib.blake2b(f"{log_id} {name}".encode(), digest_size=8).digest()
    )


def fill(
    chosen: Sequence[str], candidates: Sequence[str], machines: Mapping[str, str], count: int
) -> list[str]:
    """Add the best candidates until there are `count`, sharing a machine only when all are taken."""
    members = list(chosen)
    rest = [name for name in candidates if name not in members]
    while rest and len(members) < count:
        taken = [machines.get(name) for name in members]
        best = min(rest, key=lambda name: taken.count(machines[name]))
        members.append(best)
        rest.remove(best)
    return members


def majority(members: Collection[str]) -> int:
    return len(members) // 2 + 1


class Placer:
    """Places the runs of one batch, counting each against the masters and disks as it goes."""

    def __init__(
        self,
        machines: Mapping[str, str],
        replicas: int,
        masters: Mapping[str, int],
        fit_to_lead: Collection[str],
        room_bytes: Mapping[str, int],
    ) -> None:
        """`masters` has the live brokers, with the runs that each leads. `room_bytes` is by machine."""
        self._machines = machines
        self._replicas = min(replicas, len(machines))
        self._masters = Counter(masters)
        self._fit_to_lead = fit_to_lead
        self._room_bytes = dict(room_bytes)
        self._first_room_bytes = room_bytes

    def place(self, run_id: str, size_bytes: int) -> tuple[str, ...]:
        """The run's replicas. The first is its master: the live broker that leads the fewest runs."""
        order = ranked(run_id, self._machines)
        order.sort(key=lambda name: (not self._has_room(name, size_bytes), name not in self._masters))
        live = [name for name in order if name in self._masters]
        live.sort(key=self._masters.__getitem__)
        live.sort(key=lambda name: (not self._has_room(name, size_bytes), name not in self._fit_to_lead))
        members = fill(live[:1], order, self._machines, self._replicas)
        missing = sorted(name for name in members if name not in self._masters)
        if len(members) - len(missing) < majority(members):
            raise Unavailable(
                f"too few brokers are up to store a run safely; waiting for {', '.join(missing)}"
            )
        self._masters[members[0]] += 1
        for name in members:
            self._take(name, size_bytes)
        return tuple(members)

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
