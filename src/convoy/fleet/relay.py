"""The fleet's network: an HTTP proxy that delays, limits and cuts. Run as `python -m convoy.fleet.relay DIR`.

The proxy user name says which node is dialling. Only the fleet's brokers, and a supplier's own vault, can
be dialled. This file sets connections up; native/line.c then carries their bytes.
"""

import asyncio
import base64
import contextlib
import os
import socket
import struct
import sys
import threading
import traceback
from pathlib import Path
from urllib.parse import urlsplit

import h11
import uvloop

from convoy.fleet import _native
from convoy.fleet.controls import FAR, RelayControls
from convoy.fleet.layout import CLIENT_SLOT, CONTROLS_FILE, Line, read_layout
from convoy.wire.link.route import join_address, split_address

_HOSTS_A_THREAD = 10  # on a line with no rate limit; a limit is shared, so one thread keeps it
_RECEIVE_BUFFER_BYTES = 64 * 1024  # on a limited line; more would queue bulk ahead of steps
_REQUEST_LIMIT_S = 30.0
_HEAL_CHECK_S = 0.02
_DIRECT = Line()


class _Rejected(Exception):
    """Holds the status line for the dialler."""


class Relay:
    """Accepts connections, and puts each on its line."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._controls = RelayControls(folder / CONTROLS_FILE)
        self._orders: dict[tuple[str, int], int] = {}  # a pipe to each thread
        self._read_layout()
        for node in self._layout.nodes:
            way = self._layout.lines[node.company] if node.role == "host" else self._layout
            self._controls.set_round_trip_ms(
                self._slots[node.name], way.round_trip_ms, self._layout.round_trip_ms
            )

    async def serve(self) -> None:
        loop = asyncio.get_running_loop()
        listener = socket.create_server(split_address(self._layout.relay), backlog=4096)
        listener.setblocking(False)
        async with asyncio.TaskGroup() as tasks:
            while True:
                dialler, _ = await loop.sock_accept(listener)
                tasks.create_task(self._set_up(dialler))

    def _read_layout(self) -> None:
        self._layout = read_layout(self._folder)
        self._slots = self._layout.slots()
        self._targets = {address: self._slots[name] for name, address in self._layout.brokers.items()}

    async def _set_up(self, dialler: socket.socket) -> None:
        with dialler, contextlib.suppress(OSError):
            dialler.setblocking(False)
            try:
                await self._connect(dialler)
            except _Rejected as rejection:
                dialler.send(f"HTTP/1.1 {rejection}\r\nContent-Length: 0\r\n\r\n".encode())

    async def _connect(self, dialler: socket.socket) -> None:
        loop = asyncio.get_running_loop()
        user, address, payload = await _read_request(dialler)
        if user not in self._slots or address not in self._targets:
            self._read_layout()  # a broker may have been added
        if user not in self._slots:
            raise _Rejected("407 Proxy Authentication Required")
        source = self._slots[user]
        node = self._layout.nodes[source - 1] if source != CLIENT_SLOT else None
        owner = node.company if node and node.role == "host" else None
        line = self._layout.lines[owner] if owner else _DIRECT
        target = CLIENT_SLOT if address == line.vault_address else self._targets.get(address)
        if target is None:
            raise _Rejected("403 Forbidden")

        is_local = node and node.role == "broker" and node.site == self._layout.nodes[target - 1].site
        is_far = target != CLIENT_SLOT and line.site not in (None, self._layout.nodes[target - 1].site)
        delay_slot = CLIENT_SLOT if is_local else source + FAR * is_far

        await asyncio.sleep(self._controls.round_trip_ms(delay_slot) / 1000)  # TCP's own handshake
        while self._controls.parts(source, target):
            with contextlib.suppress(BlockingIOError):
                if not dialler.recv(1, socket.MSG_PEEK):
                    return  # it gave up
            await asyncio.sleep(_HEAL_CHECK_S)
        host, port = split_address(address)
        with socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET) as dialled:
            dialled.setblocking(False)
            for end in dialler, dialled:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                if line.link_mbit_s:
                    end.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _RECEIVE_BUFFER_BYTES)
            try:
                await loop.sock_connect(dialled, (host, port))
            except OSError:
                raise _Rejected("502 Bad Gateway") from None
            if payload:
                await loop.sock_sendall(dialled, payload)
            else:
                dialler.send(b"HTTP/1.1 200 Connection established\r\n\r\n")
            thread = 0 if line.link_mbit_s else source // _HOSTS_A_THREAD
            # A thread delivers in the order in which it read, so all that it carries needs the same delay.
            has_two_delays = is_local and self._layout.round_trip_ms
            name = f"{user} in its site" if has_two_delays else owner or user
            orders = self._thread(name + " far" * is_far, thread, line)
            order = dialler.detach(), dialled.detach(), source, target, delay_slot
            os.write(orders, struct.pack("5i", *order))

    def _thread(self, name: str, number: int, line: Line) -> int:
        if (name, number) not in self._orders:
            orders, self._orders[name, number] = os.pipe()
            threading.Thread(target=self._carry, args=(orders, line), daemon=True).start()
        return self._orders[name, number]

    def _carry(self, orders: int, line: Line) -> None:
        bytes_per_s = (line.link_mbit_s or 0) * 1e6 / 8
        try:
            _native.carry(orders, self._controls.memory, bytes_per_s)
        except OSError:
            traceback.print_exc()
            os._exit(1)  # a relay that is partly dead would look like a cut


async def _read_request(dialler: socket.socket) -> tuple[str, str, bytes]:
    """The user, the address, and what to pass on: nothing for CONNECT, or a plain request to a vault."""
    parser, received = h11.Connection(h11.SERVER), b""
    try:
        async with asyncio.timeout(_REQUEST_LIMIT_S):
            while (request := parser.next_event()) is h11.NEED_DATA:
                data = await asyncio.get_running_loop().sock_recv(dialler, 4096)
                parser.receive_data(data)
                received += data
        if not isinstance(request, h11.Request):
            raise ConnectionResetError
        secret = dict(request.headers).get(b"proxy-authorization", b"").removeprefix(b"Basic ")
        user = base64.b64decode(secret).decode().partition(":")[0]
        if request.method == b"CONNECT":
            return user, request.target.decode(), b""
        url = urlsplit(request.target.decode())
        return user, join_address(url.hostname or "", url.port or 80), received
    except (h11.ProtocolError, ValueError):
        raise _Rejected("400 Bad Request") from None


if __name__ == "__main__":
    uvloop.run(Relay(Path(sys.argv[1])).serve())
