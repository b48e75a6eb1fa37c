"""Keeping all replicas of every log on the directory's brokers, and apart as `topology` requires."""

import logging
from collections import deque
from collections.abc import Container, Sequence
from itertools import islice

from convoy.broker.base.replica_placement import ranked
from convoy.broker.cluster.context import Cluster
from convoy.log.model import DIRECTORY

log = logging.getLogger(__name__)

_LOST_S = 300.0  # then the copies on a broker that is down are made anew on the others
_AUDIT_S = 60.0
_ROUND_S = 0.1
_LOOKUPS_A_SLICE = 256
# Running runs' records queue behind one append of each log that is being copied. So 32 large logs move at
# once, or 512 small ones.
_WINDOW_BYTES = 64 << 20
_LEAST_BYTES, _MOST_BYTES = 128 << 10, 2 << 20


class Rereplication:
    """Moves the logs that are misplaced, or on brokers that are leaving or long down."""

    def __init__(self, cluster: Cluster, exempt: Container[str]) -> None:
        """`exempt` stays up to date with the logs whose members somebody else is changing."""
        self.settled_version = -1  # the list of brokers that every log here was last found to agree with
        self._cluster = cluster
        self._exempt = exempt
        self._topology = cluster.topology()
        self._well_placed: set[frozenset[str]] = set()  # sets of members, as found since the last look
        self._up_at_s: dict[str, float] = {}  # when each broker was last heard
        self._lost: set[str] = set()
        self._willing: set[str] = set()
        self._waiting: deque[str] = deque()
        self._moving: dict[str, int] = {}  # with each one's share of the window
        self._obstacles: dict[str, frozenset[str]] = {}  # by waiting log
        self._audited_version = -1
        self._audit_s = 0.0

    @property
    def busy(self) -> bool:
        return bool(self._waiting or self._moving)

    @property
    def waiting_for(self) -> frozenset[str]:
        """The brokers without which some logs cannot move."""
        return frozenset().union(*islice(self._obstacles.values(), _LOOKUPS_A_SLICE))

    def audit_soon(self) -> None:
        self._audit_s = 0.0

    async def mend(self) -> None:
        """Returns once no log is on its way."""
        cluster = self._cluster
        while True:
            self._look_at_brokers()
            version = cluster.directory.brokers_version
            last_version = self._audited_version if self.busy else self.settled_version
            if last_version != version or cluster.tasks.now_s >= self._audit_s:
                await self._audit(version)
            if not self._move_some():
                return
            await cluster.tasks.sleep(_ROUND_S)

    def _move_some(self) -> bool:
        self._moving = {name: size_bytes for name, size_bytes in self._moving.items() if self._move(name)}
        room_bytes = _WINDOW_BYTES - sum(self._moving.values())
        for _ in range(min(len(self._waiting), _LOOKUPS_A_SLICE)):
            if room_bytes <= 0:
                break
            if self._move(name := self._waiting.popleft()):
                self._moving[name] = self._share_bytes(name)
                room_bytes -= self._moving[name]
        return bool(self._moving)

    def _move(self, name: str) -> bool:
        """Whether the log is now on its way. One that waits for a broker goes to the back of the queue."""
        logs, wanted = self._cluster.logs, self._wanted(name)
        self._obstacles.pop(name, None)
        if wanted is None:
            return False
        if obstacles := logs.waiting_for(name) or logs.obstacles(name, wanted):
            self._obstacles[name] = frozenset(obstacles)
            self._waiting.append(name)
            return False
        logs.change_members(name, wanted)
        return True

    def _share_bytes(self, name: str) -> int:
        directory = self._cluster.directory
        if directory.fate(name) != "committed":
            return _MOST_BYTES
        return min(max(directory.slot(name)[1].size_bytes, _LEAST_BYTES), _MOST_BYTES)

    def _look_at_brokers(self) -> None:
        cluster, now_s = self._cluster, self._cluster.tasks.now_s
        self._topology, self._well_placed = cluster.topology(), set()
        machines, before, up = self._topology.machines, self._up_at_s, cluster.peers.beats
        self._up_at_s = {name: now_s if name in up else before.get(name, now_s) for name in machines}
        lost = {name for name, up_at_s in self._up_at_s.items() if now_s - up_at_s >= _LOST_S}
        if lost - self._lost:
            log.warning(
                "brokers stay down; their logs move if others may hold them", extra={"brokers": sorted(lost)}
            )
            self._audit_s = 0.0
        willing = cluster.peers.willing().keys() & machines.keys()
        if willing - self._willing:
            self._audit_s = 0.0  # a log may have been waiting for its machine
        self._lost, self._willing = lost, willing

    async def _audit(self, version: int) -> None:
        cluster = self._cluster
        has_ended: dict[str, bool] = {}  # of each misplaced log

        def look(name: str) -> None:
            if self._wanted(name) is not None:
                has_ended[name] = cluster.logs.ended(name)

        names = cluster.logs.names(lambda shelf: not self._is_well_placed(shelf.members))
        await cluster.tasks.sliced(names, _LOOKUPS_A_SLICE, look)
        # Every replica takes them in the same order, and those of runs under way first.
        misplaced = sorted(has_ended, key=lambda name: (name != DIRECTORY, has_ended[name], name))
        self._waiting = deque(name for name in misplaced if name not in self._moving)
        self._obstacles = {name: self._obstacles[name] for name in misplaced if name in self._obstacles}
        self._audited_version = version
        self._audit_s = cluster.tasks.now_s + _AUDIT_S
        if not misplaced:
            self.settled_version = version

    def _wanted(self, name: str) -> list[str] | None:
        """The members that a log should have, unless it has them and no change is under way."""
        cluster = self._cluster
        members, brokers = cluster.logs.members(name), self._topology.machines
        if not members or not brokers or name in self._exempt:
            return None
        if self._is_well_placed(members):
            return list(members) if cluster.logs.changing(name) else None
        if {*members} - cluster.directory.brokers.keys() - cluster.directory.removed:
            return None  # this broker's directory is behind
        return self._best(members, ranked(name, brokers))

    def _is_well_placed(self, members: Sequence[str]) -> bool:
        """Whether a log must move depends on its members alone, which many logs share."""
        key = frozenset(members)
        if key not in self._well_placed and key == {*self._best(members, list(self._topology.machines))}:
            self._well_placed.add(key)
        return key in self._well_placed

    def _best(self, members: Sequence[str], order: list[str]) -> list[str]:
        """A lost member stays unless a live broker can take its place without crowding a site or a machine.

        A broker that is down is chosen only for a place that is vacant, and the move then waits for it.
        """
        topology, lost, willing = self._topology, self._lost, self._willing
        staying = sorted((each for each in members if each in order), key=lambda each: each not in willing)
        candidates = [each for each in staying if each not in lost]
        candidates += [each for each in order if each in willing] + staying
        if not topology.allows(members):
            candidates += sorted(order, key=lambda each: each in lost)
        return topology.fill([], candidates)
