"""The brokers that an operator has written off, as far as one party has heard.

A majority of them that came back, and reached no survivor, would take itself for the cluster. Only those
who know better can refuse it. So every broker passes the names on, and every party keeps them for good.
"""

import logging
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Protocol
from weakref import WeakKeyDictionary

from convoy.errors import Unavailable

log = logging.getLogger(__name__)

WRITE_OFFS_FILE = "written-off"


def _notice(broker: str) -> str:
    return f"an operator has written {broker} off; take it out of this machine's list of brokers"


class _Link(Protocol):
    """A link that can be closed."""

    def close(self, reason: str) -> None: ...


class WriteOffs:
    """They lie beside the credentials, whose other users add to them too."""

    def __init__(self, folder: Path, cluster: str) -> None:
        """`cluster` tells them from those of one that the folder was used for before."""
        self._path = folder / WRITE_OFFS_FILE
        self._prefix = f"{cluster} "
        self._links: WeakKeyDictionary[_Link, str] = WeakKeyDictionary()
        self.names: frozenset[str] = frozenset()
        self._read()

    def watch(self, link: _Link, broker: str) -> None:
        """Raises Unavailable if that broker is written off, and closes the link should it ever be."""
        self._read()
        if broker in self.names:
            raise Unavailable(_notice(broker))  # not Denied: the others may only be out of reach
        self._links[link] = broker

    def add(self, names: Iterable[str]) -> None:
        if new := sorted(set(names) - self.names):
            self._learn(new)
            try:
                with self._path.open("a") as file:  # the first newline ends any line that was cut short
                    file.write("".join(f"\n{self._prefix}{name} ." for name in new))
            except OSError as error:
                log.warning("cannot note the written-off brokers in %s: %s", self._path, error.strerror)

    def _read(self) -> None:
        with suppress(OSError):
            lines = self._path.read_text(errors="replace").splitlines()
            whole = [line for line in lines if line.startswith(self._prefix) and line.endswith(" .")]
            self._learn(line.split()[1] for line in whole)

    def _learn(self, names: Iterable[str]) -> None:
        self.names = self.names.union(names)
        for link, broker in list(self._links.items()):
            if broker in self.names:
                link.close(_notice(broker))
