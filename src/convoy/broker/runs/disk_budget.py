"""The disk space that the runs held here have yet to take."""

from collections import Counter, deque
from collections.abc import Callable

from convoy.broker.base.replica_placement import Placer
from convoy.broker.cluster.context import Cluster
from convoy.log.model import DIRECTORY
from convoy.wire.formats.records import Kind

LUMPS = 500  # in which waiting runs are tried on the disks
_LUMPS_A_SLICE = 200
_LOOKUPS_A_SLICE = 500
_MEASURES_A_SLICE = 200
_USABLE_SHARE = (
    0.97  # of a disk's free bytes; the rest is for the store's own, and for the entry that deletes
)


def placer(cluster: Cluster) -> Placer:
    """By the brokers' heartbeats."""
    topology, peers = cluster.topology(), cluster.peers
    machines = topology.machines
    free_bytes: dict[str, int] = {}
    promised_bytes: Counter[str] = Counter()
    for name, beat in peers.beats.items():
        if name in machines and beat.state != "disk failed":  # that is placed on last, and counted as down
            # Brokers on one machine are taken to share a disk.
            free_bytes[machines[name]] = max(beat.free_bytes, free_bytes.get(machines[name], 0))
            promised_bytes[machines[name]] += beat.promised_bytes
    room_bytes = {each: int(free * _USABLE_SHARE) - promised_bytes[each] for each, free in free_bytes.items()}
    masters = {name: beat.masters for name, beat in peers.willing().items() if name in machines}
    spared = cluster.spared()
    fit_to_lead = {name: beat for name, beat in peers.fit_to_lead().items() if name != spared}
    return Placer(topology, masters, peers.ready(), fit_to_lead or peers.fit_to_lead(), room_bytes)


async def placer_beside_waiting_runs(cluster: Cluster) -> Placer:
    """It leaves room for all the runs that have yet to be admitted."""
    trial, backlogs = placer(cluster), cluster.directory.backlogs.values()
    count = min(sum(each.waiting for each in backlogs), LUMPS)
    size_bytes = sum(each.waiting_bytes for each in backlogs)
    await cluster.tasks.sliced(
        range(count), _LUMPS_A_SLICE, lambda lump: trial.set_aside(str(lump), size_bytes // count)
    )
    return trial.for_what_is_left()


class DiskBudget:
    """Counts each committed batch's runs, and founds those of their logs that this broker lacks."""

    def __init__(self, cluster: Cluster, counted: Callable[[], None]) -> None:
        """`counted` is called once `promised_bytes` includes every batch that the directory has."""
        self.promised_bytes = 0  # what the runs held here have yet to write
        self.counted_batches = 0
        self._counted = counted
        self._name = cluster.name
        self._logs = cluster.logs
        self._directory = cluster.directory
        self._tasks = cluster.tasks
        self._new_batches: deque[str] = deque()
        self._unwritten_bytes: dict[str, int] = {}  # of the unended runs held here

    def committed(self, batch: str) -> None:
        self._new_batches.append(batch)
        if len(self._new_batches) == 1:
            self._tasks.spawn(self._take_in())

    def take(self, run: str) -> None:
        """Of a committed run that has been admitted, or a table."""
        if not self._logs.ended(run) and self._directory.log_fate(run) == "committed":
            _, slot = self._directory.slot(run)
            if self._name in slot.members:
                self._logs.create(run, slot.members)  # it may have been down when the others did
            if self._logs.holds(run):
                self.promise(run, slot.size_bytes)

    async def _take_in(self) -> None:
        """A few runs at a time, as a broker that starts goes through every batch that there is."""
        while self._new_batches:
            if batch := self._directory.batches.get(self._new_batches[0]):
                await self._tasks.sliced(self._directory.logs_of(batch), _LOOKUPS_A_SLICE, self.take)
            await self._tasks.pause()
            self._new_batches.popleft()
        self.counted_batches = len(self._directory.batches)
        self._counted()

    async def update(self) -> int:
        """Bring `promised_bytes` up to date, and count the runs held here."""

        def measure(run: str) -> None:
            unwritten_bytes = 0
            if (
                self._logs.holds(run)
                and not self._logs.ended(run)
                and self._directory.log_fate(run) == "committed"
            ):
                _, slot = self._directory.slot(run)
                unsaved_rows = slot.steps - self._logs.last_mark(run, Kind.ROWS)
                unwritten_bytes = slot.size_bytes * unsaved_rows // (slot.steps + 1)
            self.promise(run, unwritten_bytes)

        await self._tasks.sliced(list(self._unwritten_bytes), _MEASURES_A_SLICE, measure)
        return len(self._logs.names()) - self._logs.holds(DIRECTORY)

    def promise(self, run: str, size_bytes: int) -> None:
        self.promised_bytes += size_bytes - self._unwritten_bytes.get(run, 0)
        self._unwritten_bytes[run] = size_bytes
        if not size_bytes:
            del self._unwritten_bytes[run]
