"""What all parts of a broker share."""

from collections.abc import Callable
from dataclasses import dataclass

from convoy.broker.catalogue import Catalogue
from convoy.broker.directory import Directory
from convoy.broker.directory_log import DirectoryLog
from convoy.broker.peers import Peers
from convoy.broker.tasks import Tasks
from convoy.log.logs import Logs
from convoy.master.masters import Masters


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
    unix_s: Callable[[], float]

    def machines(self) -> dict[str, str]:
        """The machine of each broker that logs may be placed on."""
        written_off = self.logs.written_off()
        return {
            name: machine for name, machine in self.directory.machines().items() if name not in written_off
        }
