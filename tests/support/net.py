"""Credentials, brokers' ports and relays, for tests that open real connections."""

import asyncio
import base64
import functools
import random
import socket
from contextlib import asynccontextmanager, contextmanager
from itertools import cycle, zip_longest
from pathlib import Path

import uvloop
from msgspec import Struct
from support import waiting
from support.limits import limit

from convoy.fleet import processes
from convoy.fleet.fleet import Fleet
from convoy.fleet.layout import RELAY_FOLDER, Layout, Node
from convoy.wire.link.route import split_address
from convoy.wire.link.server import listen
from convoy.wire.trust.authority import Authority
from convoy.wire.trust.identity import Identity


class Keys:
    """An authority in a folder, which issues credentials on demand."""

    def __init__(self, folder: Path):
        self.folder = folder
        self.authority = Authority.create(folder / "authority")

    def issue(self, role, name, company="korvath", **options):
        hostnames = ["127.0.0.1"] if role == "broker" else []
        return self.authority.issue(Identity(role, company, name), self.folder / name, hostnames, **options)


class Recorder:
    """A link handler that keeps what happens to it."""

    def __init__(self):
        self.links = []
        self.messages = []
        self.lost = []

    def connected(self, link):
        self.links.append(link)

    def received(self, link, message):
        self.messages.append(message)

    def disconnected(self, link):
        self.lost.append(link)


async def until(condition, timeout_s=60):
    with limit(timeout_s) as is_over:
        while not condition():
            assert not is_over(), f"not within {timeout_s} s"
            await asyncio.sleep(0.005)


class Note(Struct, tag=True, array_like=True):
    number: int
    data: bytes = b""


@asynccontextmanager
async def broker(keys, handler=None, name="broker-1", message_type=Note, **options):
    """A listening broker that gives every proven peer to one handler."""
    handler = handler or Recorder()
    credentials = keys.issue("broker", name)
    server = await listen("127.0.0.1:0", credentials, lambda peer: (handler, message_type), **options)
    try:
        yield server
    finally:
        server.close()


def on_uvloop(test):
    """Runs an async test on the event loop that production uses."""

    @functools.wraps(test)
    def run(*arguments, **options):
        uvloop.run(test(*arguments, **options))

    return run


@contextmanager
def relay(folder, broker_addresses, lines, hosts=1, sites=(), round_trip_ms=0):
    """A fleet with only its relay running. The caller plays the brokers and the hosts SUPPLIER-N."""
    brokers = enumerate(zip_longest(broker_addresses, sites), 1)
    nodes = [Node(f"broker-{n}", "broker", "convoy", at, site) for n, (at, site) in brokers]
    nodes += [Node(f"{name}-{n + 1}", "host", name) for name in lines for n in range(hosts)]
    address = own_address()
    (folder / RELAY_FOLDER).mkdir(parents=True)
    Layout(address, len(broker_addresses), nodes, lines, round_trip_ms).save(folder)
    processes.start(folder / RELAY_FOLDER, "convoy.fleet.relay", str(folder))
    with Fleet(folder) as fleet:
        wait_for_server(address, lambda: processes.is_running(folder / RELAY_FOLDER))
        yield fleet


def ask_relay(fleet, dialler, address):
    """A socket on which a CONNECT has been sent."""
    connection = socket.create_connection(split_address(fleet.layout.relay), timeout=60)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    secret = base64.b64encode(f"{dialler}:fleet".encode()).decode()
    head = f"CONNECT {address} HTTP/1.1\r\nHost: {address}\r\nProxy-Authorization: Basic {secret}\r\n\r\n"
    connection.sendall(head.encode())
    return connection


_DRAWS = random.SystemRandom()
_HOST = ".".join(["127", *(str(_DRAWS.randint(2, 254)) for _ in range(3))])
_PORTS = cycle(range(4_000, 10_000))  # below those of fleets, and those that the kernel hands out


def own_addresses(count):
    """On a loopback address that is drawn for this process, as a fleet's is, so nobody else takes them."""
    return [f"{_HOST}:{next(_PORTS)}" for _ in range(count)]


def own_address():
    return own_addresses(1)[0]


def wait_for_server(address, is_alive):
    def listens():
        assert is_alive(), "the server ended before it listened"
        with socket.socket() as probe:
            return probe.connect_ex(split_address(address)) == 0

    waiting.until(listens)
