"""Measures what an idle broker costs: its CPU, and the bytes on its links.

The brokers are real processes in three sites, with no relay. The hosts are stand-ins in this process: each
has a real agent and a real link, but no FMU, disk or worker. They dial only the first `--dialled` brokers,
as one machine has no room for every link of a large cluster. Those share a core of their own. The other
brokers show what peers alone cost.
"""

import asyncio
import random
import resource
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from statistics import median

import psutil
import uvloop

from bench.support import add_program, arguments, machine
from convoy.broker.directory.entries import Location
from convoy.fleet import configs
from convoy.host.agent import TICK_S, Agent
from convoy.host.owner.config import HostConfig
from convoy.scenario.model.interface import Interface
from convoy.wire.link.channel import Link
from convoy.wire.link.dialer import Dialer
from convoy.wire.link.route import Route
from convoy.wire.messages.hosting import Load, Message, Offered
from convoy.wire.messages.stepping import ToHost
from convoy.wire.trust.authority import Authority
from convoy.wire.trust.identity import Identity

SUPPLIERS = 14


class StandIn:
    """An agent's library and shell, and the handler of its links."""

    unready = coming = ()
    now_s = staticmethod(time.monotonic)

    def __init__(self, identity: Identity) -> None:
        folders = dict.fromkeys(("data", "credentials", "models"), Path())
        config = HostConfig(name=identity.name, supplier=identity.company, brokers={"b": "b:1"}, **folders)
        self.unoffered = dict[str, str]()
        self.agent, self.links = Agent(config, self, self), dict[str, Link]()

    def offers(self) -> list[Offered]:
        return [Offered(Interface(self.agent.config.supplier, "toy", "0" * 64, "linux", "3.0"), 1e-6, 1)]

    def send(self, broker: str, message: Message) -> None:
        if type(message) is Load:
            self.links[broker].rest(message.rest_s)
        self.links[broker].send(message)

    def connected(self, link: Link) -> None:
        link.spare_keepalives()
        self.links[link.peer.name] = link
        self.agent.connected(link.peer.name)

    def received(self, link: Link, message: ToHost) -> None:
        self.agent.receive(link.peer.name, message)

    def disconnected(self, link: Link) -> None:
        self.agent.disconnected(link.peer.name)
        del self.links[link.peer.name]


def locations(count: int) -> dict[str, Location]:
    """All of 127/8 is this machine, so these ports are free."""
    host = ".".join(["127", *(str(random.randint(2, 254)) for _ in range(3))])
    return {
        f"broker-{n + 1}": Location(f"{host}:{20_000 + n}", f"m{n % 3}", site=f"site-{n % 3}")
        for n in range(count)
    }


def sent_bytes(process: psutil.Process) -> int:
    """By the kernel's count for each of its TCP connections, so with TLS but without TCP's own headers."""
    lines = subprocess.run(["ss", "-tinpOH"], capture_output=True, text=True, check=True).stdout.splitlines()
    words = (word for line in lines if f"pid={process.pid}," in line for word in line.split())
    return sum(int(word.partition(":")[2]) for word in words if word.startswith("bytes_sent:"))


async def beat(hosts: list[StandIn]) -> None:
    """Spread over the tick, as separate machines would be. Messages that come together cost a broker less."""
    slices = 50
    while True:
        started_s = time.monotonic()
        for at in range(slices):
            for host in hosts[at::slices]:
                host.agent.tick()
            await asyncio.sleep(started_s + (at + 1) * TICK_S / slices - time.monotonic())


async def measure(
    hosts: list[StandIn], dialers: list[Dialer], brokers: list[psutil.Process], options
) -> None:
    beating = asyncio.create_task(beat(hosts))
    while not all(any(c.status == "LISTEN" for c in each.net_connections()) for each in brokers):
        await asyncio.sleep(0.5)
    for dialer in dialers:
        dialer.start()
        await asyncio.sleep(0.01)
    while not all(dialer.link for dialer in dialers):
        await asyncio.sleep(0.5)
    await asyncio.sleep(options.settle_s)
    links = [dialer.link for dialer in dialers]

    async def sample() -> list[float]:
        sent = await asyncio.to_thread(sent_bytes, brokers[0])
        on_links = sum(link.sent_bytes + link.received_bytes for link in links)
        return [time.monotonic(), sent, on_links, *(sum(each.cpu_times()[:2]) for each in brokers)]

    for _ in range(options.spans):
        before = await sample()
        await asyncio.sleep(options.span_s)
        span_s, *amounts = (b - a for a, b in zip(before, await sample(), strict=True))
        sent, on_links, *cores = (each / span_s for each in amounts)
        print(
            f"{len(brokers)} brokers, {len(hosts)} hosts:"
            f" {max(cores[: options.dialled]):.3f} cores with the hosts,"
            f" {median(cores[options.dialled :] or [0]):.3f} without; the first sends {sent / 1e3:.0f} kB/s;"
            f" a host's link carries {on_links / max(len(links), 1):.0f} B/s;"
            f" {sum(link.closed for link in links)} links lost"
        )
    beating.cancel()
    for dialer in dialers:
        dialer.stop()


def main() -> None:
    parser = arguments(__doc__)
    add_program(parser)
    parser.add_argument("--brokers", type=int, default=12)
    parser.add_argument("--hosts", type=int, default=1000)
    parser.add_argument("--dialled", type=int, default=1)
    parser.add_argument("--settle-s", type=float, default=30)
    parser.add_argument("--spans", type=int, default=3)
    parser.add_argument("--span-s", type=float, default=10)
    options = parser.parse_args()
    print(machine())
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cores = psutil.Process().cpu_affinity()
    psutil.Process().cpu_affinity(cores[1:] or cores)
    with ExitStack() as held:
        folder = Path(held.enter_context(tempfile.TemporaryDirectory()))
        authority, founders, brokers = Authority.create(folder / "authority"), locations(options.brokers), []
        for name, at in founders.items():
            settings = {"listen": at.address, "data": "data", "proxy": ""}
            identity = Identity("broker", configs.OPERATOR.company, name)
            configs.write_broker(folder / name, authority, identity, at, founders, settings)
            command = [*options.convoy, "broker", "--config", folder / name / "broker.toml"]
            log = held.enter_context((folder / name / "log").open("w"))
            brokers.append(held.enter_context(psutil.Popen(command, stderr=log)))
            held.callback(brokers[-1].kill)
            brokers[-1].cpu_affinity(cores[:1] if len(brokers) <= options.dialled else cores[1:] or cores)
            time.sleep(0.5)  # or few cores could not finish all the handshakes in time
        hosts, dialers = [], []
        for number in range(options.hosts):
            supplier = f"supplier{number % SUPPLIERS}"
            identity = Identity("host", supplier, f"{supplier}-{number}")
            credentials = authority.issue(identity, folder / identity.name)
            hosts.append(host := StandIn(identity))
            dialled = list(founders.items())[: options.dialled]
            dialers += (Dialer(n, at.address, credentials, host, ToHost, Route("")) for n, at in dialled)
        uvloop.run(measure(hosts, dialers, brokers, options))
