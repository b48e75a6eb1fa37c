# Runs at commit 572dd92, where it is bench/scout_world.py.
"""One run of real FMUs and real scouts under the real master, agents and steppers, on the tests' fake clock.

Round trips are those of the example's fleet. A step takes what the models' probes measured, and
each answer takes ANSWER_S more. CPU is never short.
"""

import sys
import tempfile
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from importlib.machinery import PathFinder
from importlib.util import module_from_spec
from pathlib import Path

import msgspec

# ruff: noqa: E402
# The tests' package, which bench/support.py would hide.
TESTS = Path(__file__).parents[1] / "tests"
sys.modules["support"] = module_from_spec(PathFinder.find_spec("support", [str(TESTS)]))

from convoy.examples.layout import Example
from convoy.examples.write import save
from convoy.fmi.package.platform import platform_id
from convoy.fmi.probe.describe import unpack
from convoy.fmi.probe.qualify import probe
from convoy.fmi.run.group import Group
from convoy.host.base.worker_messages import Create
from convoy.host.workers.stepper import Stepper
from convoy.scenario.model.interface import Interface
from convoy.scenario.read.file import load
from convoy.wire.messages.hosting import Offered
from support import stepping

ANSWER_S = 0.001


class TimedGroup(Group):
    step_cost_s = busy_s = 0.0
    totals: Counter

    def advance(self, inputs, count, budget_s):
        done, rows = super().advance(inputs, count, 1e9)
        self._spend("real_s", done)
        return done, rows

    def scout(self, inputs, count, timeout_s):
        steps = self.scout_steps
        done, rows, _ = super().scout(inputs, count, 600)
        return done, rows, self._spend("scout_s", self.scout_steps - steps)

    def _spend(self, account, steps):
        self.busy_s += steps * self.step_cost_s
        self.totals[account] += steps * self.step_cost_s
        return steps * self.step_cost_s


class Worker(stepping.Worker):
    free_s = 0.0

    def send(self, message):
        bench = self.host.world
        if isinstance(message, Create):
            group = self.group = TimedGroup(
                message.spec, message.models, Path(tempfile.mkdtemp(dir=bench.folder))
            )
            group.totals = bench.traffic
            group.step_cost_s = sum(bench.costs_s[unit.model] for unit in message.spec.units)
            self.stepper = Stepper(message, lambda: group, self.answers.append, lambda: group.busy_s)
        else:
            self.stepper.receive(message)
        bench.after(0, self._work)

    def _work(self):
        bench, before_s = self.host.world, self.group.busy_s
        if self.events and bench.now_s >= self.free_s and (self.answers or not self.stepper.idle):
            self.stepper.work()
            answers, self.answers[:] = self.answers[:], []
            self.free_s = bench.now_s + self.group.busy_s - before_s + ANSWER_S
            bench.after(self.free_s - bench.now_s + 1e-9, self._answer, answers)

    def _answer(self, answers):
        if self.events and answers:
            self.events.answered(answers)
        self._work()

    def stop(self):
        super().stop()
        self.group.close()


class Host(stepping.Host):
    worker_type = Worker

    def carry(self, message, deliver):
        self.world.traffic["bytes"] += len(msgspec.msgpack.encode(message))
        super().carry(message, deliver)

    def offers(self):
        return [Offered(i, 1e-6, 1000) for i in self.world.interfaces if i.supplier == self.config.supplier]

    def model(self, name, sha256):
        return self.world.models[name]


@dataclass
class Outcome:
    steps_per_s: float
    work: float  # the scouts' CPU over the real units'
    asks: float  # for each real step, over all groups
    size_bytes: float  # the same
    window_steps: int


class Bench(stepping.World):
    def __init__(self, folder: Path, models: dict, interfaces: list[Interface], costs_s: dict[str, float]):
        super().__init__()
        self.folder, self.models, self.interfaces, self.costs_s = folder, models, interfaces, costs_s

    @property
    def suppliers(self) -> dict[str, Interface]:
        return {interface.supplier: interface for interface in self.interfaces}

    def measure(self, example: Example, file: Path, scouts: bool = True) -> Outcome:
        for name, interface in self.suppliers.items():
            round_trip_s = example.suppliers[name].round_trip_ms / 1000
            self.hosts[name] = Host(self, name, interface, round_trip_s, cores=8)
        self.run(2)
        log = self.submit(load(file)[0], self.interfaces, scouts=scouts)
        self.until(lambda: log.status().ended_at, limit_s=1e6)
        self.until(lambda: not any(host.agent.tenants for host in self.hosts.values()))
        status, totals, steps = log.status(), self.traffic, log.job.plan.steps
        assert status.state == "finished", status.error
        assert not any("disagreed" in (loop.scouts_off or "") for loop in status.loops)
        return Outcome(
            steps / (status.ended_at - status.started_at),
            totals["scout_s"] / totals["real_s"],
            totals["Guess"] / steps,
            totals["bytes"] / steps,
            max(loop.window_steps for loop in status.loops),
        )


@contextmanager
def prepared(example: Example) -> Iterator[tuple]:
    """The arguments of a Bench for scenarios that use this example's models."""
    with tempfile.TemporaryDirectory(prefix="convoy-bench-") as scratch:
        folder = Path(scratch)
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
