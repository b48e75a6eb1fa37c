"""Tells which TCP addresses of an instance's own network refused a call, and have never answered one."""

import ctypes
import errno
import socket
import struct
from collections.abc import Collection, Iterator
from contextlib import suppress
from pathlib import Path

_ATTACH_FILTER = 26
_HEADER_BYTES = 64  # the longest of IPv4, and a port
_FLAGS, _REFUSAL, _ANSWER = 0x17, 0x14, 0x12  # of ACK, RST, SYN and FIN
_FLAGS_AT, _SEQUENCE_AT = 13, 4
_SKIP_NOTHING, _SKIP_IP_HEADER, _LOAD_BYTE, _LOAD_WORD = 0x01, 0xB1, 0x50, 0x40  # classic BPF
_AND, _IF_EQUAL, _KEEP = 0x54, 0x15, 0x06


class Calls:
    """Make it only in an instance's new network, while it has the rights to arrange that. Raises OSError.

    Refusals have queues of their own, so that no number of answers can crowd one out.
    """

    def __init__(self, own_addresses: Collection[str]) -> None:
        self._own = own_addresses  # they count as one, since a caller tries each address of a name
        self._refusals, self._answers = list(_queues(_REFUSAL)), list(_queues(_ANSWER))
        self._refused: set[tuple[str, int]] = set()
        self._answered: set[tuple[str, int]] = set()

    def unanswered(self) -> str | None:
        """One such address, as `forward` takes it."""
        self._refused.update(self._senders(self._refusals))
        self._answered.update(self._senders(self._answers))
        self._refused = self._refused - self._answered
        if self._refused:  # its answer may have met a full queue
            self._answered.update(("localhost", port) for port in _ports_in_use())
        return min((f"{host}:{port}" for host, port in self._refused - self._answered), default=None)

    def _senders(self, queues: list[socket.socket]) -> Iterator[tuple[str, int]]:
        for queue in queues:
            with suppress(BlockingIOError):
                while True:
                    packet, (host, *_) = queue.recvfrom(_HEADER_BYTES, socket.MSG_DONTWAIT)
                    name, start = (f"[{host}]", 0) if ":" in host else (host, 4 * (packet[0] & 15))
                    (port,) = struct.unpack_from("!H", packet, start)
                    yield "localhost" if host in self._own else name, port


def _queues(flags: int) -> Iterator[socket.socket]:
    """They get the headers of TCP packets with those flags. Only IPv4 gives its own header too."""
    for family, find_header in (socket.AF_INET, _SKIP_IP_HEADER), (socket.AF_INET6, _SKIP_NOTHING):
        steps = [
            (find_header, 0, 0, 0),
            (_LOAD_BYTE, 0, 0, _FLAGS_AT),
            (_AND, 0, 0, _FLAGS),
            (_IF_EQUAL, 0, 4, flags),
            (_LOAD_WORD, 0, 0, _SEQUENCE_AT),  # 0 in a refusal, unlike in the reset of a connection
            (_AND, 0, 0, 0xFFFFFFFF if flags == _REFUSAL else 0),
            (_IF_EQUAL, 0, 1, 0),
            (_KEEP, 0, 0, _HEADER_BYTES),
            (_KEEP, 0, 0, 0),
        ]
        code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
        try:
            queue = socket.socket(family, socket.SOCK_RAW, socket.IPPROTO_TCP)
        except OSError as error:
            if error.errno == errno.EAFNOSUPPORT:  # IPv6 is switched off
                continue
            raise
        program = struct.pack("HP", len(steps), ctypes.addressof(code))
        queue.setsockopt(socket.SOL_SOCKET, _ATTACH_FILTER, program)
        yield queue


def _ports_in_use() -> Iterator[int]:
    """Those that listen, and both ends of connections, which stay listed for a minute after they close."""
    for table in "tcp", "tcp6":
        with suppress(FileNotFoundError):
            for line in Path("/proc/self/net", table).read_text().splitlines()[1:]:
                _, near, far, state, *_ = line.split()
                if state != "02":  # still calling
                    yield from (int(end[-4:], 16) for end in (near, far))
