"""What a host spends on one exchange of a guess and its answer, apart from its models.

One real host has a core to itself, and holds groups of the `hard` vehicles. This process plays its brokers,
with made-up guesses of the usual size and at the usual pace. The defaults are those of the whole batch.
"""

import asyncio
import os
import struct
import subprocess
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from random import Random
from typing import Any

import numpy as np
import psutil
import tomli_w
import uvloop
from msgspec import msgpack
from msgspec.structs import replace

from bench.support import add_program, arguments, machine, scratch_folder
from convoy.examples.write import make, save
from convoy.scenario.model.interface import Interface
from convoy.scenario.model.plan import Group
from convoy.scenario.read import file
from convoy.scenario.resolve.resolver import resolve
from convoy.wire.formats.row_deltas import Changes, pack_rows
from convoy.wire.link.channel import Link
from convoy.wire.link.server import listen
from convoy.wire.messages import stepping as st
from convoy.wire.messages.hosting import Interfaces, Offer, OfferHeard, Pulse
from convoy.wire.trust.authority import Authority
from convoy.wire.trust.identity import Identity

WINDOW_STEPS, PROVEN_STEPS, FEED_S, AWAY_S = 500, 20, 0.4, (0.08, 0.12)


class Copy:
    """A master's end of one group's rounds."""

    def __init__(self, name: str, link: Link, group: Group, signals: list[int], tally: Counter[str]) -> None:
        self.name, self.link, self.cells, self.tally = name, link, group.spec.input_cells, tally
        self.dice = Random(name)
        self.layout: Any = tuple(np.array(each, "i4").tobytes() for each in (signals, range(self.cells)))
        self.echoes = struct.pack("<iif24f", 0, 0, 1.0, *[1e-9] * 24) * 2 * (self.dice.random() < 0.5)
        self.inputs, self.signals, self.width = Changes(self.cells), Changes(len(signals)), len(signals)
        self.sent = self.front = 0
        self.ending: st.FromCopy | None = None
        self.fed_s = self.asked_s = 0.0
        link.send(st.Reserve(name, name, 0, 1, "maker", group.spec, (0, 0.0, name), 0.0, 1, True))
        link.send(st.Start(name, 1, False))

    def rows(self, first: int, last: int) -> bytes:
        """A slow wave. Past the next round's front it is a guess, and ever more wrong."""
        steps = np.arange(first, last + 1.0)
        wrong = np.maximum(steps - self.front - PROVEN_STEPS, 0) ** 3 * 1e-13 * self.dice.random()
        return np.repeat(1 + 0.1 * np.sin(steps / 300) + wrong, self.cells).tobytes()

    def ask(self) -> None:
        first, last = self.sent + 1, self.front + WINDOW_STEPS
        changes = self.inputs.pack(first, self.rows(first, last))
        guess = st.Guess(self.name, 1, first, last - self.sent, changes, self.front - self.sent, self.layout)
        guess.nudge, guess.echoes, self.layout = 1e-3, self.echoes, None
        if self.echoes:
            expected = self.rows(self.front + 1, last)[:: self.cells] * self.width
            guess.expected = self.signals.pack(self.front + 1, expected)
        self.link.send(guess)
        self.asked_s = time.monotonic()
        if self.asked_s > self.fed_s + FEED_S and self.front > self.sent:
            rows = pack_rows(self.front - self.sent, self.rows(first, self.front))
            self.link.send(st.Inputs(self.name, 1, first, self.front - self.sent, rows, self.sent, False))
            self.sent, self.fed_s = self.front, self.asked_s

    def receive(self, message: st.FromCopy) -> None:
        match message:
            case st.Reading() if self.asked_s:
                self.ask()
            case st.Reading():
                self.asked_s = time.monotonic()
                self.link.send(st.Exchange(self.name, None))
            case st.Scouted():
                self.tally.update(exchanges=1, rows=message.count, steps=message.steps)
                self.tally["taken_us"] += round(1e6 * (time.monotonic() - self.asked_s))
                if message.count:
                    self.signals.unpack(self.front + 1, message.count, message.changes)
                if message.consumed:
                    first = self.inputs.first_step
                    self.inputs.unpack(first, self.front + 1 - first + message.count, message.consumed)
                self.front += PROVEN_STEPS
                asyncio.get_running_loop().call_later(self.dice.uniform(*AWAY_S), self.ask)
            case st.Outputs():
                self.tally["real_us"] += round(1e6 * message.cpu_s)
            case st.Failed() | st.Lost() | st.Declined():
                self.ending = message


class Brokers:
    """All the host's links."""

    def __init__(self) -> None:
        self.links: list[Link] = []
        self.offer = Offer([], 1, 0)
        self.interfaces: list[Interface] = []
        self.copies: dict[str, Copy] = {}

    def connected(self, link: Link) -> None:
        self.links.append(link)
        self.pulse(link)

    def pulse(self, link: Link) -> None:
        link.send(Pulse(time.monotonic()))
        asyncio.get_running_loop().call_later(Random().uniform(0.95, 1.05), self.pulse, link)

    def received(self, link: Link, message: Any) -> None:
        if isinstance(message, Offer | Interfaces):
            link.send(OfferHeard([], 1 << 30))
        if isinstance(message, Offer):
            self.offer = message
            self.interfaces += (each.interface for each in message.models if not each.sent_ahead)
        elif isinstance(message, Interfaces):
            self.interfaces += (msgpack.decode(each, type=Interface) for each in message.encoded)
        elif isinstance(message, st.ForCopy):
            self.copies[message.copy].receive(message)

    def disconnected(self, link: Link) -> None:
        pass


def host_file(folder: Path, authority: Authority, addresses: dict[str, str]) -> Path:
    (folder / "all").mkdir()
    for fmu in folder.glob("models/*/*.fmu"):
        fmu.replace(folder / "all" / fmu.name)
    authority.issue(Identity("host", "owner", "host"), folder / "host")
    keys = {"name": "host", "supplier": "owner", "data": "data", "credentials": "host", "models": "all"}
    rest = {"brokers": addresses, "scouts": True, "defaults": {"customers": ["*"]}}
    (folder / "host.toml").write_text(tomli_w.dumps(keys | rest))
    return folder / "host.toml"


def used_us(agent: psutil.Process) -> Counter[str]:
    used: Counter[str] = Counter()
    for process in agent, *agent.children(recursive=True):
        with suppress(psutil.Error, OSError):
            role = "agent" if process is agent else "scouts" if "scout" in process.name() else "workers"
            for thread in Path(f"/proc/{process.pid}/task").iterdir():
                used[role] += int((thread / "schedstat").read_text().split()[0]) // 1000
    return used


async def measure(folder: Path, options: Any) -> None:
    example = make("hard", options.copies, 1000, options.seed)
    scenarios, brokers, tally = file.load_all(save(example, folder)), Brokers(), Counter[str]()
    authority, servers = Authority.create(folder / "authority"), {}
    for name in (f"broker-{number}" for number in range(options.brokers)):
        credentials = authority.issue(Identity("broker", "convoy", name), folder / name, ["127.0.0.1"])
        servers[name] = await listen("127.0.0.1:0", credentials, lambda _: (brokers, st.FromHost))
    path = host_file(folder, authority, {name: server.address for name, server in servers.items()})
    *others, core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, [core])
    with subprocess.Popen([*options.convoy, "host", "--config", path], stderr=subprocess.DEVNULL) as host:
        try:
            os.sched_setaffinity(0, others or [core])
            while host.poll() is None and not (folder / "data/ready").exists():
                await asyncio.sleep(0.2)
            offered = {each.interface.name: each for each in brokers.offer.models}
            interfaces = {each.name: each for each in brokers.interfaces}
            models = [replace(interfaces[name], supplier=owner) for owner, name in example.models()]
            dice = Random(options.seed)
            for scenario in scenarios:
                groups = resolve(scenario, models).groups
                stage = Counter(group.stage for group in groups).most_common(1)[0][0]
                cheap = {name for name, each in offered.items() if each.step_cost_s < 2e-5}
                index = dice.choice([
                    n for n, g in enumerate(groups)
                    if g.stage == stage and cheap.issuperset(unit.model for unit in g.spec.units)
                ])  # fmt: skip
                read = {s.cell for g in groups if g.stage == stage for s in g.sources if s.producer == index}
                link = dice.choice(brokers.links)
                brokers.copies[scenario.name] = Copy(scenario.name, link, groups[index], sorted(read), tally)
            await asyncio.sleep(options.seconds / 3)
            agent = psutil.Process(host.pid)
            tally.clear()
            before, began_s = used_us(agent), time.monotonic()
            await asyncio.sleep(options.seconds)
            while not tally["exchanges"] and not any(copy.ending for copy in brokers.copies.values()):
                await asyncio.sleep(0.2)
            span_s = time.monotonic() - began_s
            used = used_us(agent) - before
        finally:
            host.terminate()
    if any(copy.ending for copy in brokers.copies.values()):
        raise SystemExit(f"the host lost copies: {[c.ending for c in brokers.copies.values() if c.ending]}")
    count = tally["exchanges"]
    used["workers"] -= tally["real_us"]
    print(
        f"{count / span_s:.0f} exchanges a second, of {tally['rows'] / count:.0f} rows and",
        f"{tally['steps'] / count:.0f} steps, answered in {tally['taken_us'] / count / 1000:.1f} ms",
    )
    print("µs of CPU for each:", *(f"{role} {us / count:.0f}," for role, us in used.items()), end=" ")
    print(f"real steps {tally['real_us'] / count:.0f}")


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--copies", type=int, default=26)
    parser.add_argument("--brokers", type=int, default=36)
    parser.add_argument("--seconds", type=float, default=9)
    parser.add_argument("--seed", type=int, default=1)
    add_program(parser)
    options = parser.parse_args()
    print(machine())
    with scratch_folder() as folder:
        uvloop.run(measure(folder, options))
