"""The disk space that the runs held here have yet to take.

A run can outgrow the room that it was admitted with, if its rows are taken back again and again, or it is so
slow that each record has few. It then goes on only while most of its brokers' disks can keep their promises.
"""

from collections import Counter, deque
from collections.abc import Callable
from itertools import takewhile

from convoy.broker.base.replica_placement import Placer, majority
from convoy.broker.cluster.context import Cluster
from convoy.broker.directory.batches import Batch, DiskUse
from convoy.log.model import DIRECTORY
from convoy.master.disk_room import ROW_COPIES
from convoy.wire.formats.records import Kind

LUMPS = 500  # in which waiting runs are tried on the disks
_LUMPS_A_SLICE = 200
_LOOKUPS_A_SLICE = 500
_MEASURES_A_SLICE = 200
# Of a disk's free bytes. The rest is for the store's own use, and for the entry that deletes a run.
_USABLE_SHARE = 0.97
_SPARE_BYTES = 32 << 20  # that outgrown runs leave. They are measured late, and a store grows in leaps
_DAY_S = 86_400
_PACE_DAYS, _WARNING_DAYS = 7, 14  # a week's batches give the pace at which the disks fill


def _room_bytes(cluster: Cluster) -> dict[str, int]:
    """By machine, from the brokers' heartbeats: the room that is promised to no run."""
    machines = cluster.topology().machines
    free_bytes: dict[str, int] = {}
    promised_bytes: Counter[str] = Counter()
    for name, beat in cluster.peers.beats.items():
        if name in machines and beat.state != "disk failed":  # that is placed on last, and counted as down
            # Brokers on one machine are taken to share a disk.
            free_bytes[machines[name]] = max(beat.free_bytes, free_bytes.get(machines[name], 0))
            promised_bytes[machines[name]] += beat.promised_bytes
    return {each: int(free * _USABLE_SHARE) - promised_bytes[each] for each, free in free_bytes.items()}


def placer(cluster: Cluster) -> Placer:
    topology, peers, room_bytes = cluster.topology(), cluster.peers, _room_bytes(cluster)
    machines = topology.machines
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


def filling_note(cluster: Cluster, use: DiskUse) -> str | None:
    """For a batch that is being accepted: how many nights the disks will last, if those are few.

    Sizes are without compression, so it errs on the early side.
    """
    directory, now_s = cluster.directory, cluster.unix_s()

    def is_held(batch: Batch) -> bool:
        return bool(batch.packed) and batch.id not in directory.seals

    since_s, batches = now_s - _PACE_DAYS * _DAY_S, directory.by_age()
    recent = list(filter(is_held, takewhile(lambda batch: batch.submitted_at > since_s, reversed(batches))))
    used_bytes = use.most_bytes + sum(batch.disk_use.most_bytes for batch in recent if batch.disk_use)
    days = 1 + round(max(now_s - recent[-1].submitted_at, 0) / _DAY_S) if recent else 1
    if not use.most_bytes or (nights := use.spare_bytes * days // used_bytes) >= _WARNING_DAYS:
        return None
    oldest_s = next((b.submitted_at for b in batches if is_held(b) and b.id not in directory.kept), now_s)
    if (kept_days := directory.retention_in_force) and kept_days - (now_s - oldest_s) / _DAY_S < nights:
        return None  # by then the retention frees a night for each that comes
    left = f"{nights} more night{'s' * (nights != 1)}"
    return (
        f"at this week's pace, the brokers' disks may be full after {left}; "
        "delete old batches with `convoy delete`, or have the operator add an archive or disks"
    )


class DiskBudget:
    """Counts each committed batch's runs, and founds those of their logs that this broker lacks."""

    def __init__(self, cluster: Cluster, counted: Callable[[], None]) -> None:
        """`counted` is called once `promised_bytes` includes every batch that the directory has."""
        self.promised_bytes = 0  # what the runs held here have yet to write
        self.counted_batches = 0
        self.cramped: dict[str, list[str]] = {}  # the outgrown runs that must wait, each for these brokers
        self._cluster = cluster
        self._counted = counted
        self._name = cluster.name
        self._logs = cluster.logs
        self._directory = cluster.directory
        self._unshelved_logs = cluster.unshelved_logs
        self._tasks = cluster.tasks
        self._new_batches: deque[str] = deque()
        self._unwritten_bytes: dict[str, int] = {}  # of the unended runs held here

    def committed(self, batch: str) -> None:
        self._new_batches.append(batch)
        if len(self._new_batches) == 1:
            self._tasks.spawn(self._take_in())

    def take(self, run: str) -> None:
        """Of a committed run that has been admitted, or a table."""
        if self._logs.is_shelved(run):
            return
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
                await self._tasks.sliced(self._unshelved_logs(batch), _LOOKUPS_A_SLICE, self.take)
            await self._tasks.pause()
            self._new_batches.popleft()
        self.counted_batches = len(self._directory.batches)
        self._counted()

    async def update(self) -> int:
        """Bring `promised_bytes` and `cramped` up to date, and count the runs held here."""
        outgrown = []

        def measure(run: str) -> None:
            unwritten_bytes = 0
            if (
                self._logs.holds(run)
                and not self._logs.ended(run)
                and self._directory.log_fate(run) == "committed"
            ):
                _, slot = self._directory.slot(run)
                left_bytes = slot.size_bytes - self._logs.stored_bytes(run)
                unsaved_rows = slot.steps - self._logs.last_mark(run, Kind.ROWS)
                share_bytes = slot.size_bytes * unsaved_rows // (slot.steps + 1)
                # Drafts have used some of that share, but the rows themselves are still to come.
                unwritten_bytes = max(min(share_bytes, left_bytes), share_bytes // ROW_COPIES)
                if left_bytes < 0 and not self._directory.is_table(run):
                    outgrown.append(run)
            self.promise(run, unwritten_bytes)

        await self._tasks.sliced(list(self._unwritten_bytes), _MEASURES_A_SLICE, measure)
        self.cramped = self._cramped(outgrown) if outgrown else {}
        return len(self._logs.awake()) + self._logs.shelved_counts().total() - self._logs.holds(DIRECTORY)

    def _cramped(self, outgrown: list[str]) -> dict[str, list[str]]:
        machines, room_bytes = self._cluster.topology().machines, _room_bytes(self._cluster)
        room = {name: room_bytes[machine] for name, machine in machines.items() if machine in room_bytes}
        found = {}
        for run in outgrown:
            members = self._logs.members(run)
            heard = sorted(room.keys() & members)
            short = [name for name in heard if room[name] < _SPARE_BYTES]
            if short and len(heard) - len(short) < majority(members):
                found[run] = short
        return found

    def promise(self, run: str, size_bytes: int) -> None:
        self.promised_bytes += size_bytes - self._unwritten_bytes.get(run, 0)
        self._unwritten_bytes[run] = size_bytes
        if not size_bytes:
            del self._unwritten_bytes[run]
