"""What all parts of a broker share."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass

from convoy.broker.archive.reader import Archive
from convoy.broker.base.peers import Peers
from convoy.broker.base.tasks import Tasks
from convoy.broker.base.topology import Topology
from convoy.broker.cluster.clock import Clock
from convoy.broker.directory.batches import Batch
from convoy.broker.directory.catalogue import Catalogue
from convoy.broker.directory.directory_log import DirectoryLog
from convoy.broker.directory.entries import Location, topology_of
from convoy.broker.directory.state import Directory
from convoy.log.logs import Logs
from convoy.log.model import DIRECTORY, Shelf
from convoy.master.masters import Masters

_SPARED_FROM_BROKERS = 64


@dataclass(frozen=True, slots=True)
class Cluster:
    """The cluster as one broker sees it."""

    name: str
    replicas: int
    tasks: Tasks
    logs: Logs
    masters: Masters
    peers: Peers
    directory: Directory
    directory_log: DirectoryLog
    catalogue: Catalogue
    clock: Clock
    archive: Archive

    def unix_s(self) -> float:
        return self.clock.unix_s()

    def unshelved_logs(self, batch: Batch, counts: Callable[[Shelf], bool] = lambda shelf: True) -> list[str]:
        """The batch's logs, without those on this broker's shelves. So an old batch takes no time."""
        numbers = self.logs.unshelved(batch.id, range(1, batch.logs + 1), counts)
        return self.directory.logs_of(batch, (number - 1 for number in numbers))

    def spared(self) -> str | None:
        """The directory's master, if it is to get no new runs: so many brokers' admissions wait for it."""
        return self.logs.master(DIRECTORY) if len(self.peers.beats) >= _SPARED_FROM_BROKERS else None

    def unheard_suppliers(self) -> set[str]:
        """Those that another broker hears, and this one has not heard for long enough to stall their runs."""
        heard = set().union(*(beat.heard_suppliers for beat in self.peers.beats.values()))
        return {supplier for supplier in heard if not self.masters.hosts.reachable(supplier)}

    def is_absent(self, supplier: str) -> bool:
        """Whether no broker hears it."""
        heard = any(supplier in beat.heard_suppliers for beat in self.peers.beats.values())
        return not heard and not self.masters.hosts.reachable(supplier)

    def topology(self, brokers: Mapping[str, Location] | None = None) -> Topology:
        """Of the brokers that stay, or of these."""
        return topology_of(brokers or self.directory.staying(), self.replicas)

    def machines(self) -> dict[str, str]:
        """The machine of each broker that logs may be placed on."""
        return self.directory.machines()
