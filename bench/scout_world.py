"""One run of real FMUs under the real master, agents and steppers, on a fake clock.

Round trips are those of the example's fleet. A step takes what the models' probes measured, and
each answer takes ANSWER_S more. CPU is never short.
"""

import heapq
import itertools
import tempfile
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from pathlib import Path
from unittest.mock import patch

import msgspec

from convoy.examples.catalogue import RECIPES
from convoy.examples.layout import Example
from convoy.examples.write import save
from convoy.fmi.describe import unpack
from convoy.fmi.group import Group
from convoy.fmi.platform import platform_id
from convoy.fmi.progress import Progress
from convoy.fmi.qualify import probe
from convoy.host.agent import TICK_S, Agent
from convoy.host.config import HostConfig
from convoy.host.pipe import Create
from convoy.host.stepper import Stepper
from convoy.master.masters import Masters
from convoy.scenario.file import load
from convoy.scenario.interface import Interface
from convoy.scenario.resolve import resolve
from convoy.wire.hosting import Offered
from convoy.wire.records import Job, Kind
from convoy.wire.status import RunStatus
from convoy.wire.stepping import FromHost, ToHost

ANSWER_S = 0.001
_to_host, _from_host = msgspec.msgpack.Decoder(ToHost).decode, msgspec.msgpack.Decoder(FromHost).decode


class TimedGroup(Group):
    step_cost_s = busy_s = 0.0
    last_window = 0, b""
    totals: Counter

    def advance(self, inputs, count, budget_s):
        done, rows = super().advance(inputs, count, budget_s)
        self.busy_s += done * self.step_cost_s
        self.totals["real_s"] += done * self.step_cost_s
        return done, rows

    def scout(self, inputs, count, timeout_s):
        """By get and set state, which is quick on a busy machine. Repeated rows are free, as in a fork."""
        loop, units = self._loop, range(len(self._spec.units))
        own, states = loop.get_state(), [loop.serialize(unit) for unit in units]
        done, rows = loop.advance(inputs, count, 1e9)
        for unit in units:
            loop.deserialize(unit, states[unit])
        loop.set_state(own)
        step, before = self.last_window
        known = before[(self.step - step) * self._input_bytes :]
        new = done - len(known) // self._input_bytes if inputs.startswith(known) else done
        self.last_window = self.step, inputs
        self.busy_s += new * self.step_cost_s
        self.totals["scout_s"] += new * self.step_cost_s
        return done, rows, new * self.step_cost_s


class Worker:
    def __init__(self, world, events):
        self.world, self.events, self.answers, self.free_s = world, events, [], 0.0

    def send(self, message):
        world = self.world
        if isinstance(message, Create):
            group = self.group = TimedGroup(
                message.spec, message.models, Path(tempfile.mkdtemp(dir=world.folder))
            )
            group.totals = world.totals
            group.step_cost_s = sum(world.costs_s[unit.model] for unit in message.spec.units)
            self.stepper = Stepper(message, lambda: group, self.answers.append, lambda: group.busy_s)
        else:
            self.stepper.receive(message)
        world.after(0, self._work)

    def _work(self):
        if self.events is None or self.world.now_s < self.free_s:
            return
        before_s = self.group.busy_s
        self.stepper.work()
        answers, self.answers[:] = self.answers[:], []
        if answers:
            self.free_s = self.world.now_s + self.group.busy_s - before_s + ANSWER_S
            self.world.after(self.free_s - self.world.now_s + 1e-9, self._answer, answers)

    def _answer(self, answers):
        if self.events:
            self.events.answered(answers)
            self._work()

    def progress(self):
        return Progress(-1, 0, 0)

    def stop(self):
        self.events = None
        self.group.close()


class Host:
    """An agent's shell, and its library."""

    def __init__(self, world, name, round_trip_s):
        self.world, self.name, self.round_trip_s = world, name, round_trip_s
        config = HostConfig(
            name=name, supplier=name, data=Path(), credentials=Path(), models=Path(),
            brokers={"broker": "broker:1"}, scouts=True, cores=8, memory_bytes=1 << 32,
        )  # fmt: skip
        self.agent = Agent(config, self, self)
        world.every(TICK_S, self.agent.tick)

    def carry(self, message, deliver):
        data, totals = msgspec.msgpack.encode(message), self.world.totals
        totals[type(message).__name__] += 1
        totals["bytes"] += len(data)
        self.world.after(self.round_trip_s / 2, deliver, data)

    def receive(self, data):
        self.agent.receive("broker", _to_host(data))
        self.agent.review()

    def send(self, broker, message):
        world = self.world
        self.carry(message, lambda data: world.masters.receive(self.name, _from_host(data), world.now_s))

    def now_s(self):
        return self.world.now_s

    def transfer_s(self, size_bytes):
        return 0.0

    def start_worker(self, events):
        return Worker(self.world, events)

    def record(self, event, **fields):
        return ""

    def offers(self):
        return [Offered(i, 1e-6, 1000) for i in self.world.interfaces if i.supplier == self.name]

    def refusal(self, *_):
        return None

    def model(self, name, sha256):
        return self.world.models[name]


@dataclass
class Outcome:
    steps_per_s: float
    work: float  # the scouts' CPU over the real units'
    asks: float  # for each real step, over all groups
    size_bytes: float  # the same
    window_steps: int


class Bench:
    """The clock, and the run's log, of which only the end is kept."""

    def __init__(self, folder: Path, models: dict, interfaces: list[Interface], costs_s: dict[str, float]):
        self.folder, self.models, self.interfaces, self.costs_s = folder, models, interfaces, costs_s
        self.totals, self.hosts, self.status = Counter(), {}, None
        self.now_s, self._events, self._order = 100.0, [], itertools.count()
        self.masters = Masters("broker", lambda h, m: self.hosts[h].carry(m, self.hosts[h].receive), 0)

    def after(self, delay_s, call, *arguments):
        heapq.heappush(self._events, (self.now_s + delay_s, next(self._order), call, arguments))

    def every(self, period_s, call):
        self.after(period_s, lambda: (call(), self.every(period_s, call)))

    def last(self, kind):
        return None

    def append(self, kind, mark, data):
        index = next(self._order)
        self.after(0.003, lambda: self.masters.saved("run", index, self.now_s))
        if kind == Kind.END:
            self.status = msgspec.msgpack.decode(data, type=RunStatus)
        return index

    def measure(self, example: Example, file: Path, scouts: bool = True) -> Outcome:
        for name in sorted({interface.supplier for interface in self.interfaces}):
            self.after(0, self._connect, name, example.suppliers[name].round_trip_ms / 1000)
        plan = resolve(load(file)[0], self.interfaces)
        job = Job("run", "batch", "korvath", plan, self.now_s, scouts=scouts)
        self.every(0.05, lambda: self.masters.tick(self.now_s, self.now_s))
        self.after(2, lambda: self.masters.lead(job, 1, self, self.now_s))
        while not self.status or any(host.agent.tenants for host in self.hosts.values()):
            self.now_s, _, call, arguments = heapq.heappop(self._events)
            call(*arguments)
        status, totals, steps = self.status, self.totals, plan.steps
        assert status.state == "finished", status.error
        assert not any("disagreed" in (loop.scouts_off or "") for loop in status.loops)
        return Outcome(
            steps / (status.ended_at - status.started_at),
            totals["scout_s"] / totals["real_s"],
            totals["Guess"] / steps,
            totals["bytes"] / steps,
            max(loop.window_steps for loop in status.loops),
        )

    def _connect(self, name, round_trip_s):
        self.hosts[name] = host = Host(self, name, round_trip_s)
        self.masters.host_connected(name, name, self.now_s)
        host.agent.connected("broker")


@contextmanager
def prepared(example: Example) -> Iterator[tuple]:
    """The arguments of a Bench for scenarios that use this example's models."""
    with tempfile.TemporaryDirectory(prefix="convoy-bench-") as scratch:
        folder = Path(scratch)
        with patch.dict(RECIPES, bms=replace(RECIPES["bms"], saves_state=True)):
            save(example, folder)
        fmus = sorted(folder.glob("models/*/*.fmu"))
        models = {fmu.stem: unpack(fmu, folder / "unpacked" / fmu.stem) for fmu in fmus}
        interfaces = [
            Interface(
                fmu.parent.name, fmu.stem, m.sha256, platform_id(), m.fmi_version,
                m.inputs, m.outputs, m.parameters, scouts=True,
            )
            for fmu, m in zip(fmus, models.values(), strict=True)
        ]  # fmt: skip
        yield folder, models, interfaces, {name: probe(model).step_cost_s for name, model in models.items()}
