"""Tells what an instance does with sockets that its owner has not declared. See journal/own-namespaces.md.

Whether a call was answered plays no part.
"""

import ipaddress
import json
import os
import socket
import struct
from collections.abc import Collection
from typing import Literal, NamedTuple

from convoy.fmi import _native
from convoy.fmi.package.model import Network
from convoy.fmi.sandbox import namespaces

_NOTE = struct.Struct("=cH109sq")
_MOST_NAMED = 8
_NAME_SERVICE = 53
_BY_CHANCE = range(32768, 61000)  # the ports that a new network gives out
NOWHERE = "/dev/null/socket"  # no server can be there
# The system's libraries look there by themselves, for a user's name, the log or a random id.
_OF_THE_SYSTEM = ("/var/run/nscd", "/var/lib/sss", "/run/systemd", "/dev/log", "/run/uuidd", "/var/run/uuidd")


class Use(NamedTuple):
    kind: Literal["forward", "shared_paths", "other"]  # the key that could list it
    text: str
    place: int | bytes | None = None  # the port or the file's name, if the instance could serve there


_SERVING = Use("other", "opens a server of its own")
_UNKNOWN = Use("other", "uses a socket whose address cannot be told")


class Calls:
    """Of this process and all that it starts from now on. Legal once, and with one thread. Raises OSError."""

    def __init__(
        self,
        network: Network | None,
        servers: Collection[tuple[str, int]],
        own_addresses: Collection[str],
        shared_paths: Collection[str],
    ) -> None:
        self._network, self._servers, self._own_addresses = network, servers, own_addresses
        self._paths = (*shared_paths, *_OF_THE_SYSTEM, NOWHERE)
        self._judged_bytes = 0
        self._uses: dict[Use, int] = {}  # with the first step of each
        self._served: set[int | bytes] = set()  # as in `Use.place`
        _native.watch_addresses()

    def excuse_so_far(self) -> None:
        self._judged_bytes = len(_native.noted_addresses())

    def undeclared(self) -> tuple[int, str] | None:
        """The first step of those uses, and them in words, with the lines that would list them."""
        notes = _native.noted_addresses()[self._judged_bytes :]
        self._judged_bytes += len(notes)
        for letter, family, address, step in _NOTE.iter_unpack(notes):
            if use := self._judge(letter, family, address):
                self._uses.setdefault(use, step)
        if self._network:
            for use in _SERVING, _UNKNOWN, *filter(self._is_own, self._uses):
                self._uses.pop(use, None)
        said = []
        for kind in "forward", "shared_paths", "other":
            if texts := sorted({use.text for use in self._uses if use.kind == kind})[:_MOST_NAMED]:
                said += texts if kind == "other" else [f"calls what `{kind} = {json.dumps(texts)}` lists"]
        return (min(self._uses.values()), f"it {', and '.join(said)}") if said else None

    def _is_own(self, use: Use) -> bool:
        by_chance = isinstance(use.place, int) and use.place in _BY_CHANCE and 0 in self._served
        return by_chance or use.place in self._served

    def _judge(self, use: bytes, family: int, address: bytes) -> Use | None:
        if family == socket.AF_UNIX:
            return self._judge_file(use == b"s", address.rstrip(b"\0"))
        if family in (socket.AF_INET, socket.AF_INET6):
            host = ipaddress.ip_address(address[2:6] if family == socket.AF_INET else address[6:22])
            name = str(getattr(host, "ipv4_mapped", None) or host)
            return self._judge_port(use == b"s", name, int.from_bytes(address[:2]))
        return _SERVING if use == b"s" else _UNKNOWN

    def _judge_file(self, binds: bool, path: bytes) -> Use | None:
        name, is_abstract = os.path.basename(path), path[:1] in b"\0"
        if binds:  # a file only where it may write
            self._served.add(name)
            return _SERVING if is_abstract else None
        if not path.startswith(b"/"):
            is_hosts = is_abstract and self._network == "host"
            return None if is_hosts else Use("other", "calls a Unix socket that has no full path", name)
        text = os.path.normpath(os.fsdecode(path))
        return None if namespaces.is_within(text, self._paths) else Use("shared_paths", text, name)

    def _judge_port(self, binds: bool, host: str, port: int) -> Use | None:
        if binds:
            self._served.add(port)
            return _SERVING if port else None
        if not port or self._network == "host" or (host, port) in self._servers:
            return None
        if port == _NAME_SERVICE:
            return Use("other", "looks up a name that `forward` does not list")
        address = ipaddress.ip_address(host)
        is_near = address.is_loopback or address.is_unspecified or host in self._own_addresses
        name = "localhost" if host in ("127.0.0.1", "::1") else f"[{host}]" if ":" in host else host
        return Use("forward", f"{name}:{port}", port if is_near else None)
