"""Tells what an instance does with sockets that its owner has not declared. See journal/own-namespaces.md.

Whether a call was answered plays no part, so the verdict does not depend on timing.
"""

import ipaddress
import json
import os
import socket
import struct
from collections.abc import Collection
from typing import Literal, NamedTuple

from convoy.fmi import _native
from convoy.fmi.sandbox import namespaces

_NOTE = struct.Struct("=cH109s")
_MOST_NAMED = 8
_NAME_SERVICE = 53
# The system's libraries look there by themselves, for a user's name, the log or a random id.
_OF_THE_SYSTEM = [
    "/var/run/nscd",
    "/var/lib/sss/pipes",
    "/run/systemd",
    "/dev/log",
    "/run/uuidd",
    "/var/run/uuidd",
]


class Use(NamedTuple):
    kind: Literal["forward", "shared_paths", "other"]  # the key that could list it
    text: str


class Calls:
    """Of this process and all that it starts from now on. Legal once, and with one thread. Raises OSError."""

    def __init__(self, servers: Collection[tuple[str, int]], shared_paths: Collection[str]) -> None:
        self._servers, self._paths = servers, (*shared_paths, *_OF_THE_SYSTEM)
        self._judged_bytes = 0
        self._uses: set[Use] = set()
        _native.watch_addresses()

    def undeclared(self) -> str | None:
        """Those uses in words, with the lines that would list them."""
        notes = _native.noted_addresses()[self._judged_bytes :]
        self._judged_bytes += len(notes)
        self._uses.update(filter(None, (self._judge(*note) for note in _NOTE.iter_unpack(notes))))
        said = []
        for kind in "forward", "shared_paths", "other":
            if texts := sorted(use.text for use in self._uses if use.kind == kind)[:_MOST_NAMED]:
                said += texts if kind == "other" else [f"calls what `{kind} = {json.dumps(texts)}` lists"]
        return f"it {', and '.join(said)}" if said else None

    def _judge(self, use: bytes, family: int, address: bytes) -> Use | None:
        serving = Use("other", "opens a server of its own") if use == b"s" else None
        if family in (socket.AF_INET, socket.AF_INET6):
            port = int.from_bytes(address[:2])
            host = ipaddress.ip_address(address[2:6] if family == socket.AF_INET else address[6:22])
            name = str(getattr(host, "ipv4_mapped", None) or host)
            if not port or (not serving and (name, port) in self._servers):  # at port 0, nobody is
                return None
            if port == _NAME_SERVICE:
                return serving or Use("other", "looks up a name that `forward` does not list")
            name = "localhost" if name in ("127.0.0.1", "::1") else f"[{name}]" if ":" in name else name
            return serving or Use("forward", f"{name}:{port}")
        if family == socket.AF_UNIX:
            if not address.startswith(b"/"):
                return serving or Use("other", "calls a Unix socket that has no full path")
            path = os.path.normpath(os.fsdecode(address.partition(b"\0")[0]))
            is_allowed = serving or namespaces.is_within(
                path, self._paths
            )  # it binds only where it may write
            return None if is_allowed else Use("shared_paths", path)
        return serving or Use("other", "uses a socket whose address cannot be told")
