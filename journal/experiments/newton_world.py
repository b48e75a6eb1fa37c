# Runs at commit 6f447d1, where it is journal/experiments/newton_world.py.
"""Real FMUs and real scouts under the real master, agents and steppers, on the tests' fake clock.

    python journal/experiments/newton_world.py DIR [-v PATTERN] [-n STEPS] 'NAME=VALUE ...' ...

Each last argument is a scheme: constants of master/scouts to override, such as `scouting._ECHO_STRENGTH=9.0`.
A cell gives steps a round trip (scout steps a step; kB a step; the master's ms a round; exchanges a step).
Where a group costs over 30 µs a step, the scout steps are that group's.
Work takes the CPU time that it really took, and CPU is never short. Real units confirm every proven row.
"""

import argparse
import gc
import importlib
import select
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from statistics import geometric_mean

import msgspec

sys.path.insert(0, str(Path(__file__).parents[2] / "tests"))
from convoy.fmi.package.platform import platform_id
from convoy.fmi.probe.describe import unpack
from convoy.fmi.run.group import Group
from convoy.host.base.worker_messages import Create
from convoy.host.workers.stepper import Stepper
from convoy.master.masters import Masters
from convoy.master.scouts.scouting import Scouting
from convoy.scenario.model.interface import Interface
from convoy.scenario.read.file import load
from convoy.wire.messages.hosting import Offered
from support import stepping

ANSWER_S = 0.001


class PatientGroup(Group):
    """Waits for its scout at once, and gives the answer when the fake clock has come that far."""

    def begin_scouting(self, window):
        super().begin_scouting(window)
        while (answer := super().scouted()) is None:
            select.select([self.awaited_scout[0]], [], [], 1)
        self.answer, self.ready_s = answer, self.worker.host.now_s() + answer.cpu_s + ANSWER_S
        self.worker.host.after(answer.cpu_s + ANSWER_S + 1e-9, self.worker._work)

    def scouted(self):
        return self.answer if self.worker.host.now_s() >= self.ready_s else None


class Worker(stepping.Worker):
    free_s = 0.0

    def send(self, message):
        if isinstance(message, Create):
            self.group = PatientGroup(
                message.spec, message.models, Path(tempfile.mkdtemp(dir=self.host.world.folder))
            )
            self.group.worker = self
            self.stepper = Stepper(message, lambda: self.group, self.answers.append, time.thread_time)
        else:
            self.stepper.receive(message)
        self.host.after(0, self._work)

    def _work(self):
        if self.events:
            self.stepper.work()
            answers, self.answers[:] = self.answers[:], []
            busy_s = sum(answer.cpu_s for answer in answers if type(answer).__name__ == "Outputs")
            self.free_s = max(self.free_s, self.host.now_s()) + busy_s + 1e-9
            self.host.after(self.free_s - self.host.now_s(), self._answer, answers)

    def _answer(self, answers):
        if self.events and answers:
            self.events.answered(answers)
        if not self.stepper.idle:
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
        return self.world.models[self.config.supplier, name]


def apply(scheme):
    for setting in scheme.split():
        name, value = setting.split("=")
        module, _, constant = name.rpartition(".")
        module = importlib.import_module(f"convoy.master.scouts.{module}")
        getattr(module, constant)
        setattr(module, constant, float(value) if "." in value or "e" in value else int(value))


def timed(world, name):
    call = getattr(Masters, name)

    def timed_call(*arguments):
        began_s = time.thread_time()
        call(*arguments)
        world.traffic["master_s"] += time.thread_time() - began_s

    setattr(Masters, name, timed_call)


def measure(file, scheme, steps, round_trip_ms):
    apply(scheme)
    gc.disable()
    folder, world = file.parents[1], stepping.World()
    timed(world, "receive"), timed(world, "tick")
    note_round = Scouting._note_round
    Scouting._note_round = lambda *arguments: (world.traffic.update(["rounds"]), note_round(*arguments))
    scenario = load(file)[0]
    scenario = msgspec.structs.replace(scenario, stop_s=steps * scenario.step_s)
    suppliers = tomllib.loads((folder / "fleet.toml").read_text())["suppliers"]
    with tempfile.TemporaryDirectory() as world.folder:
        names = {tuple(unit.model.split("/")) for unit in scenario.units.values()}
        world.models = {
            n: unpack(folder / "models" / n[0] / f"{n[1]}.fmu", Path(world.folder, *n)) for n in names
        }
        world.interfaces = [
            Interface(
                *name, m.sha256, platform_id(), m.fmi_version, m.inputs, m.outputs, m.parameters, scouts=True
            )
            for name, m in world.models.items()
        ]
        for interface in {each.supplier: each for each in world.interfaces}.values():
            trip_s = (round_trip_ms or suppliers[interface.supplier]["round_trip_ms"]) / 1000
            world.hosts[interface.supplier] = Host(world, interface.supplier, interface, trip_s, cores=8)
        world.run(2)
        log = world.submit(scenario, world.interfaces)
        world.until(lambda: world.masters._runs[log.job.id]._dataflow.loops)
        members = [m for loop in world.masters._runs[log.job.id]._dataflow.loops.values() for m in loop._all]
        world.until(lambda: log.last(stepping.Kind.END), limit_s=1e5)
        costly = max(
            ((member.steps, member.slot.step_cost_s) for member in members), key=lambda pair: pair[1]
        )
        world.until(lambda: not any(host.agent.tenants for host in world.hosts.values()))
    status, totals = log.status(), world.traffic
    assert status.state == "finished", status.error
    assert not any("disagreed" in (loop.scouts_off or "") for loop in status.loops)
    loop = max(status.loops, key=lambda loop: len(loop.units))
    gain = steps * 0.06 / (status.ended_at - 1e9 - status.submitted_at)
    master_ms = 1000 * totals["master_s"] / max(totals["rounds"], 1)
    return (
        gain,
        (costly[0] / steps if costly[1] > 3e-5 else loop.scout_steps_per_step),
        totals["bytes"] / steps / 1000,
        master_ms,
        totals["Guess"] / steps,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("schemes", nargs="*", default=[""])
    parser.add_argument("-v", "--vehicles", default="*")
    parser.add_argument("-n", "--steps", type=int, default=20_000)
    parser.add_argument("-r", "--round-trip-ms", type=int, default=60, help="0: as in the fleet")
    parser.add_argument("-j", "--jobs", type=int, default=12)
    options = parser.parse_intermixed_args()
    files = sorted(
        file for name in options.vehicles.split(",") for file in options.folder.glob(f"scenarios/{name}.toml")
    )
    with ProcessPoolExecutor(options.jobs, max_tasks_per_child=1) as pool:
        settings = options.steps, options.round_trip_ms
        rows = [
            [pool.submit(measure, file, scheme, *settings) for file in files] for scheme in options.schemes
        ]
        print(*(file.stem for file in files))
        for scheme, row in zip(options.schemes, rows, strict=True):
            results = [job.result() for job in row]
            means = [
                geometric_mean(value + 1e-9 for value in column) for column in zip(*results, strict=True)
            ]
            cells = " ".join(f"{gain:5.1f}({work:2.0f})" for gain, work, *_ in results)
            print(cells, "| {:.1f} ({:.1f}; {:.2f}; {:.2f}; {:.3f})".format(*means), scheme, flush=True)


if __name__ == "__main__":
    main()
