"""Tells what an instance does with sockets that its owner has not declared. See journal/own-namespaces.md.

In a probe, it also tells whether the instance could notice another: by a lock, or in the list of processes.

Whether a call was answered plays no part, unless its programs are not watched. That, and the kernel's
tables, then show what they serve.
"""

import ipaddress
import json
import os
import re
import socket
import struct
from collections.abc import Collection, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Literal, NamedTuple

from convoy.fmi import _native
from convoy.fmi.package.model import Network
from convoy.fmi.sandbox import namespaces
from convoy.text import quoted

_NOTE = struct.Struct("=cH109sq")
_MOST_NAMED = 8
_NAME_SERVICE_PORT = 53
NAME_SERVICE = "DNS"  # in `absent`, it stands for the look-up of any name that is not listed
_BY_CHANCE = range(32768, 61000)  # the ports that a new network gives out
NETWORK_CARD = "MAC"  # and this for the machine's network cards, to which a licence may be tied
NOWHERE = "/dev/null/socket"  # no server can be there
# The system's libraries look there by themselves, for a user's name, the log or a random id.
_OF_THE_SYSTEM = ("/var/run/nscd", "/var/lib/sss", "/run/systemd", "/dev/log", "/run/uuidd", "/var/run/uuidd")


class Use(NamedTuple):
    kind: Literal["forward", "shared_paths", "other"]  # the key that could let it reach that
    text: str
    place: int | bytes | None = None  # the port or the file's name, if the instance could serve there
    entry: str | None = None  # of `absent`, that would excuse it


_SERVING = Use("other", "opens a server of its own")
_UNKNOWN = Use("other", "uses a socket whose address cannot be told")
_CARDS = Use("other", "asks for the machine's network cards", entry=NETWORK_CARD)


def address_text(host: str, port: int) -> str:
    """One spelling for each address."""
    with suppress(ValueError):
        number = ipaddress.ip_address(host)
        host = str(getattr(number, "ipv4_mapped", None) or number)
    name = "localhost" if host in ("127.0.0.1", "::1") else f"[{host}]" if ":" in host else host.lower()
    return f"{name}:{port}"


def _places_served_now() -> Iterator[int | bytes]:
    """In this process's network, as in `Use.place`. See proc_net(5)."""
    for table in "tcp", "tcp6", "udp", "udp6":
        with suppress(OSError):
            lines = Path("/proc/self/net", table).read_text()
            yield from (int(port, 16) for port in re.findall(r"(?m)^ *\d+: \w+:(\w+) 0+:0000 ", lines))
    with suppress(OSError):
        for path in re.findall(rb"(?m)^\w+: (?:\S+ +){6}(.+)$", Path("/proc/self/net/unix").read_bytes()):
            yield os.path.basename(re.sub(b"^@", b"\0", path))


class Calls:
    """Of this process and all that it starts from now on. Legal once, and with one thread. Raises OSError."""

    def __init__(
        self,
        network: Network | None,
        servers: Collection[tuple[str, int]],
        own_addresses: Collection[str],
        shared_paths: Collection[str],
        absent: Collection[str],
        is_probe: bool,
        of_programs: bool = True,
    ) -> None:
        self._absent, self._of_programs = absent, of_programs
        self._network, self._servers, self._own_addresses = network, servers, own_addresses
        self._paths = (*shared_paths, *_OF_THE_SYSTEM, NOWHERE)
        self._meeting: str | None = None
        self._uses: dict[Use, int] = {}  # with the first step of each
        self._served: set[int | bytes] = set()  # as in `Use.place`
        _native.watch_addresses(is_probe, of_programs)

    def excuse_so_far(self) -> None:
        self._take_notes()

    def undeclared(self) -> tuple[int, str] | None:
        """The first step of those uses, and them in words, with the lines that would list them."""
        self._judge_notes()
        if not self._of_programs and any(each.place and not self._is_own(each) for each in self._uses):
            self._served.update(_places_served_now())
        if self._network:
            for use in _SERVING, _UNKNOWN, *filter(self._is_own, self._uses):
                self._uses.pop(use, None)
        said = []
        for kind in "forward", "shared_paths", "other":
            if texts := sorted({use.text for use in self._uses if use.kind == kind})[:_MOST_NAMED]:
                said += texts if kind == "other" else [f"calls what `{kind} = {json.dumps(texts)}` lists"]
        entries = sorted({use.entry for use in self._uses if use.entry})[:_MOST_NAMED]
        optional = f". If it does as well without, add `absent = {json.dumps(entries)}`" * bool(entries)
        return (min(self._uses.values()), f"it {', and '.join(said)}{optional}") if said else None

    def meeting(self) -> str | None:
        """The first deed by which it could notice another instance."""
        self._judge_notes()
        return self._meeting

    def _take_notes(self) -> list[tuple[bytes, int, bytes, int]]:
        """The new ones about sockets."""
        notes = list(_NOTE.iter_unpack(_native.take_addresses()))
        for letter, family, address, _ in notes:
            if letter == b"p" and not self._meeting:
                self._meeting = "a program that it starts lists the machine's processes"
            if letter == b"l" and not self._meeting:
                path = struct.pack("=H109s", family, address).rstrip(b"\0")
                self._meeting = f"it locks {quoted(os.fsdecode(path))}"
        return [each for each in notes if each[0] not in b"lp"]

    def _judge_notes(self) -> None:
        for letter, family, address, step in self._take_notes():
            use = self._judge(letter, family, address)
            if use and letter == b"a" and use.place is not None:
                self._served.add(use.place)
            elif use and use.entry not in self._absent:
                self._uses.setdefault(use, step)

    def _is_own(self, use: Use) -> bool:
        by_chance = isinstance(use.place, int) and use.place in _BY_CHANCE and 0 in self._served
        return (by_chance and self._of_programs) or use.place in self._served

    def _judge(self, use: bytes, family: int, address: bytes) -> Use | None:
        if use == b"m":
            return None if self._network == "host" else _CARDS
        if family == socket.AF_UNIX:
            return self._judge_file(use == b"s", address.rstrip(b"\0"))
        if family in (socket.AF_INET, socket.AF_INET6):
            host = ipaddress.ip_address(address[2:6] if family == socket.AF_INET else address[6:22])
            name = str(getattr(host, "ipv4_mapped", None) or host)
            return self._judge_port(use, name, int.from_bytes(address[:2]))
        return _SERVING if use == b"s" else _UNKNOWN

    def _judge_file(self, binds: bool, path: bytes) -> Use | None:
        name, is_abstract = os.path.basename(path), path[:1] in b"\0"
        if binds:  # a file only where it may write
            self._served.add(name)
            return _SERVING if is_abstract else None
        if is_abstract and self._network == "host":
            return None
        if not path.startswith(b"/"):
            entry = f"@{os.fsdecode(path[1:])}" if is_abstract else f"./{os.fsdecode(path)}"
            return Use("other", "calls a Unix socket that has no full path", name, entry)
        text = os.path.normpath(os.fsdecode(path))
        return None if namespaces.is_within(text, self._paths) else Use("shared_paths", text, name, text)

    def _judge_port(self, use: bytes, host: str, port: int) -> Use | None:
        if use == b"s":
            self._served.add(port)
            return _SERVING if port else None
        if not port or self._network == "host" or (host, port) in self._servers:
            return None
        if port == _NAME_SERVICE_PORT:
            return Use("other", "looks up a name that `forward` does not list", entry=NAME_SERVICE)
        address = ipaddress.ip_address(host)
        is_near = address.is_loopback or address.is_unspecified or host in self._own_addresses
        if use == b"d" and is_near and port in _BY_CHANCE and self._served:
            return None  # its own server answers a caller, whose port no call has named
        text = address_text(host, port)
        return Use("forward", text, port if is_near else None, text)
