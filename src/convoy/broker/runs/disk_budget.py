"""The disk space that the runs held here have yet to take."""

from collections import deque
from collections.abc import Callable

from convoy.broker.cluster.context import Cluster
from convoy.log.model import DIRECTORY
from convoy.wire.formats.records import Kind

_LOOKUPS_A_SLICE = 500
_MEASURES_A_SLICE = 200


class Stock:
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

    async def _take_in(self) -> None:
        """A few runs at a time, as a broker that starts goes through every batch that there is."""

        def take(run: str) -> None:
            if not self._logs.ended(run) and self._directory.fate(run) == "committed":
                _, slot = self._directory.slot(run)
                if self._name in slot.members:
                    self._logs.create(run, slot.members)  # it may have been down when the others did
                if self._logs.holds(run):
                    self.promise(run, slot.size_bytes)

        while self._new_batches:
            if batch := self._directory.batches.get(self._new_batches[0]):
                await self._tasks.sliced(self._directory.logs_of(batch), _LOOKUPS_A_SLICE, take)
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
                and self._directory.fate(run) == "committed"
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
