"""The brokers that an operator has written off, as far as one party has heard.

A majority of them that came back, and reached no survivor, would take itself for the cluster. Only those
who know better can tell it. So every broker passes on signed notices, and every party keeps them for good,
and hands one to the broker that it names. Only those that a copy of the cluster signed are dropped again.
"""

import logging
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Protocol
from weakref import WeakKeyDictionary

from convoy.errors import Unavailable
from convoy.wire.trust.handshake import WriteOff

log = logging.getLogger(__name__)

WRITE_OFFS_FILE = "written-off"
_SHOWN_SIGNERS = 16  # so many fit into a handshake


def _reason(broker: str) -> str:
    return f"an operator has written {broker} off; take it out of this machine's list of brokers"


class _Link(Protocol):
    """A link that can be told, and closed."""

    def send(self, message: object) -> None: ...

    def close(self, reason: str) -> None: ...


class WriteOffs:
    """They lie beside the credentials."""

    def __init__(self, folder: Path, cluster: str, shared: bool = True) -> None:
        """`cluster` tells them from those of one that the folder was used for before.

        If other programs add to them, they are `shared`, and read at each dial. A node cannot wait for that.
        """
        self._shared = shared
        self._path = folder / WRITE_OFFS_FILE
        self._prefix = f"{cluster} "
        self._disowned_prefix = f"{cluster}-disowned "
        self._disowned: set[bytes] = set()  # signers
        self._links: WeakKeyDictionary[_Link, str] = WeakKeyDictionary()
        self.notices: dict[str, WriteOff] = {}
        self._read()

    @property
    def names(self) -> frozenset[str]:
        return frozenset(self.notices)

    def is_signed(self, broker: str) -> bool:
        return broker in self.notices and bool(self.notices[broker].signature)

    def watch(self, link: _Link, broker: str) -> None:
        """Tells a written-off broker so, and raises Unavailable. Closes the link should it ever be one."""
        if self._shared:
            self._read()
        if broker in self.notices:
            link.send(self.notices[broker])
            raise Unavailable(_reason(broker))  # not Denied: the others may only be out of reach
        self._links[link] = broker

    def add(self, notices: Iterable[WriteOff]) -> None:
        if new := self._learn(notices):
            self._append(
                f"{self._prefix}{it.broker} {it.certificate.hex()} {it.signature.hex()} {it.signer.hex()}"
                for it in new
            )

    def signers(self) -> list[bytes]:
        return [each.signer for each in self.notices.values() if each.signer][-_SHOWN_SIGNERS:]

    def disown(self, signers: Iterable[bytes]) -> None:
        """Drops their notices, on the word of a broker that no notice names."""
        if held := set(signers).intersection(self.signers()):
            self._forget(held)
            self._append(f"{self._disowned_prefix}{signer.hex()}" for signer in held)

    def _forget(self, signers: Iterable[bytes]) -> None:
        self._disowned.update(signers)
        self.notices = {name: it for name, it in self.notices.items() if it.signer not in self._disowned}

    def _append(self, lines: Iterable[str]) -> None:
        try:
            with self._path.open("a") as file:  # the first newline ends any line that was cut short
                file.write("".join(f"\n{line} ." for line in lines))
        except OSError as error:
            log.warning("cannot note the written-off brokers in %s: %s", self._path, error.strerror)

    def _read(self) -> None:
        with suppress(OSError):
            lines = self._path.read_text(errors="replace").splitlines()
            for line in lines:  # first, or a notice that was dropped would close its broker's links
                with suppress(ValueError):
                    if line.startswith(self._disowned_prefix) and line.endswith(" ."):
                        self._forget(map(bytes.fromhex, line.split()[1:-1]))
            for line in lines:
                with suppress(ValueError):  # a damaged line
                    if line.startswith(self._prefix) and line.endswith(" ."):
                        broker, *signed = line.split()[1:-1]
                        self._learn([WriteOff(broker, *map(bytes.fromhex, signed[:3]))])

    def _learn(self, notices: Iterable[WriteOff]) -> list[WriteOff]:
        """Gives those that are news."""
        new = [each for each in notices if not (self.is_signed(each.broker) or each.signer in self._disowned)]
        self.notices |= {each.broker: each for each in new}
        for link, broker in list(self._links.items()) if new else ():
            if broker in self.notices:
                link.close(_reason(broker))
        return new
