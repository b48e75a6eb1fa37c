"""Looks up, in /proc, which sockets serve on this machine and which processes have them."""

import os
import re
from collections.abc import Iterable, Iterator
from contextlib import suppress
from typing import NamedTuple

TCP, UDP = "tcp", "udp"


class Descriptor(NamedTuple):
    """A process's socket."""

    path: str
    target: str  # as "socket:[1234]", in every process that has it

    def is_closed(self) -> bool:
        try:
            return os.readlink(self.path) != self.target
        except OSError as error:
            return isinstance(error, FileNotFoundError | ProcessLookupError)

    def protocol(self) -> str | None:
        """TCP, UDP, or None for any other."""
        with suppress(OSError):
            name = os.getxattr(self.path, "system.sockprotoname")[:3].decode().lower()
            return name if name in (TCP, UDP) else None
        return None


class Hidden(Exception):
    """A process forbids a look at its descriptors and its memory."""


def of_processes(pids: Iterable[int]) -> dict[str, Descriptor]:
    """By target. Raises Hidden."""
    found = {}
    for pid in pids:
        try:
            for name in os.listdir(folder := f"/proc/{pid}/fd"):
                with suppress(FileNotFoundError):
                    if (target := os.readlink(path := f"{folder}/{name}")).startswith("socket:"):
                        found[target] = Descriptor(path, target)
        except (FileNotFoundError, ProcessLookupError):
            pass
        except PermissionError as error:
            raise Hidden from error
    return found


def at_ports(protocols: Iterable[str] = (TCP, UDP), connected: bool = False) -> Iterator[tuple[int, str]]:
    """The port and target of each that anyone can reach, and of the `connected` ones that are open."""
    for table in (each + version for each in protocols for version in ("", "6")):
        with suppress(FileNotFoundError), open(f"/proc/net/{table}", "rb") as lines:
            next(lines)
            for _, local, remote, *rest in map(bytes.split, lines):
                if remote.endswith(b":0000") or (connected and rest[6] != b"0"):
                    yield int(local[-4:], 16), _target(rest[6])
                elif table.startswith(TCP) and not connected:  # its listeners come first
                    break


def at_abstract_names() -> Iterator[tuple[bytes, str]]:
    """The name and target of each. A name is cut short at a line break."""
    with open("/proc/net/unix", "rb") as lines:
        for fields in (line.removesuffix(b"\n").split(maxsplit=7) for line in lines):
            if len(fields) == 8 and fields[7].startswith(b"@"):
                yield fields[7], _target(fields[6])


def abstract_names_from(prefix: bytes) -> list[bytes]:
    """Those that begin so, up to a space. It is quicker than `at_abstract_names`."""
    with open("/proc/net/unix", "rb") as table:
        return re.findall(b" @(" + re.escape(prefix) + rb"\S*)", table.read())


def _target(inode: bytes) -> str:
    return f"socket:[{inode.decode(errors='replace')}]"
