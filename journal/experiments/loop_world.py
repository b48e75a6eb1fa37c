# Runs at commit ad88ac53 and later.
"""Real FMUs and real scouts under the real master, agents and steppers, on the tests' fake clock.

    python journal/experiments/loop_world.py FILE... [-n STEPS] [-s 'NAME=VALUE ...']... [--stops]

A scheme overrides constants of master/scouts, such as `window._REACH_STEPS=128`.
FILE lies in a folder beside `models`.
A cell gives steps a round trip at 60 ms, and in brackets the scouts' CPU over the real units'.
Work takes the CPU time that it really took, and CPU is never short. Real units confirm every proven row.
"""

import argparse
import gc
import importlib
import os
import select
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from statistics import geometric_mean, median

import msgspec
import numpy as np

sys.path.insert(0, str(Path(__file__).parents[2] / "tests"))
from convoy.fmi.package.platform import platform_id
from convoy.fmi.probe.describe import unpack
from convoy.fmi.run.group import Group
from convoy.host.base.worker_messages import Create
from convoy.host.workers.stepper import Stepper
from convoy.master.masters import Masters
from convoy.master.scouts.member import Member
from convoy.master.scouts.scouting import Scouting
from convoy.scenario.model.interface import Interface
from convoy.scenario.read.file import load
from convoy.wire.messages.hosting import Offered
from support import stepping

ANSWER_S, TRIP_S = 0.001, 0.06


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
            folder = Path(tempfile.mkdtemp(dir=self.host.world.folder))
            self.group = PatientGroup(message.spec, message.models, folder)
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
            self.host.world.traffic["real_s"] += busy_s
            self.free_s = max(self.free_s, self.host.now_s()) + busy_s + 1e-9
            self.host.after(self.free_s - self.host.now_s(), self._answer, answers)

    def _answer(self, answers):
        if self.events and answers:
            self.events.answered(answers)
        if not self.stepper.idle:
            self._work()


class Host(stepping.Host):
    worker_type = Worker

    def carry(self, message, deliver):
        self.world.traffic["bytes"] += len(msgspec.msgpack.encode(message))
        super().carry(message, deliver)

    def offers(self):
        return [Offered(i, 1e-6, 1000) for i in self.world.interfaces if i.supplier == self.config.supplier]

    def model(self, name, sha256, customer=None):
        return self.world.models[self.config.supplier, name]


def apply(scheme):
    for setting in scheme.split():
        name, value = setting.split("=")
        if name.isupper():
            os.environ[name] = value
            continue
        module, _, constant = name.rpartition(".")
        module = importlib.import_module(f"convoy.master.scouts.{module}")
        getattr(module, constant)
        setattr(module, constant, eval(value, vars(module)))


def timed(world, name):
    call = getattr(Masters, name)

    def timed_call(*arguments):
        began_s = time.thread_time()
        call(*arguments)
        world.traffic["master_s"] += time.thread_time() - began_s

    setattr(Masters, name, timed_call)


def watch_stops(loop, stops):
    """Counts the signals whose guesses have changed at the first unproven step."""
    ask, names = Member.ask, loop._diagnosis._names

    def watched(member, copy, solver, sheet, end_step, now_s):
        first, held = loop._front() + 1, member._inputs
        if member.marks.proven < first and held.first_step <= first < held.end_step:
            new = np.frombuffer(member._guessed(solver, sheet, first, first), np.int64)
            old = np.frombuffer(held.rows, np.int64).reshape(-1, len(new))[first - held.first_step]
            sources = member.marks.group.sources
            stops.update(
                {names.get((sources[c].producer, sources[c].cell)) for c in (new != old).nonzero()[0]}
            )
        return ask(member, copy, solver, sheet, end_step, now_s)

    Member.ask = watched


def measure(file, scheme, steps, limit_s, hook):
    apply(scheme)
    gc.disable()
    os.dup2(os.open(os.devnull, os.O_WRONLY), 1)  # some models talk
    world, stops = stepping.World(), Counter()
    timed(world, "receive"), timed(world, "tick")
    note_round = Scouting._note_round
    Scouting._note_round = lambda *arguments: (world.traffic.update(["rounds"]), note_round(*arguments))
    scenario = load(file)[0]
    scenario = msgspec.structs.replace(scenario, stop_s=steps * scenario.step_s, rules=None)
    with tempfile.TemporaryDirectory() as world.folder:
        names = {tuple(unit.model.split("/")) for unit in scenario.units.values()}
        fmus = file.parents[1] / "models"
        world.models = {n: unpack(fmus / n[0] / f"{n[1]}.fmu", Path(world.folder, *n)) for n in names}
        world.interfaces = [
            Interface(
                *n,
                m.sha256,
                platform_id(),
                m.fmi_version,
                m.inputs,
                m.outputs,
                m.parameters,
                scouts=True,
                own_solver=m.own_solver,
                model_exchange=bool(m.exchange),
            )
            for n, m in sorted(world.models.items())
        ]
        for interface in {each.supplier: each for each in world.interfaces}.values():
            world.hosts[interface.supplier] = Host(world, interface.supplier, interface, TRIP_S, cores=8)
        world.run(2)
        log = world.submit(scenario, world.interfaces)
        run = world.masters._runs[log.job.id]
        world.until(lambda: getattr(run._dataflow, "loops", None))
        loop, began_s = max(run._dataflow.loops.values(), key=lambda each: len(each._all)), world.now_s
        watch_stops(loop, stops)
        report = hook and importlib.import_module(hook).watch(loop, world)
        world.until(
            lambda: loop._front() >= steps or world.now_s > began_s + limit_s or log.last(stepping.Kind.END),
            1e5,
        )
        status, totals, steps = loop.status(False), world.traffic, max(loop._front(), 1)
        assert not log.status().error, log.status().error
        assert "disagreed" not in (status.scouts_off or "")
        for host in world.hosts.values():
            for worker in host.workers:
                worker.group.close()
    rounds = max(totals["rounds"], 1)
    told = ", ".join(f"{name} {100 * count // rounds}%" for name, count in stops.most_common(8))
    figures = (
        steps * TRIP_S / (world.now_s - began_s),
        status.scout_cpu_s / totals["real_s"],
        status.scout_steps_per_step,
        totals["bytes"] / steps / 1000,
        1000 * totals["master_s"] / rounds,
        1e6 * (status.scout_cpu_s + totals["real_s"]) / steps,
        sum(member.number for member in loop._all) / steps,
    )
    limit = status.limit and (status.limit.cause, status.limit.stop and status.limit.stop.signal)
    notes = f"{steps / rounds:.0f} a round, window {status.mean_window_steps}, {status.method}, {limit}"
    return (
        figures,
        f"{file.stem}: {notes}, {status.failed_windows} failed: {told}{report() if report else ''}",
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("-s", "--schemes", action="append")
    parser.add_argument("-n", "--steps", type=int, default=8000)
    parser.add_argument("-l", "--limit-s", type=float, default=60, help="on the fake clock")
    parser.add_argument("-j", "--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--stops", action="store_true", help="say which signals the proof waits for")
    parser.add_argument("--hook", help="a module whose watch(loop, world) gives a function that reports")
    options = parser.parse_args()
    schemes, settings = options.schemes or [""], (options.steps, options.limit_s, options.hook)
    with ProcessPoolExecutor(options.jobs, max_tasks_per_child=1) as pool:
        rows = [
            [pool.submit(measure, file, scheme, *settings) for file in options.files] for scheme in schemes
        ]
        for scheme, row in zip(schemes, rows, strict=True):
            results, notes = zip(*(job.result() for job in row), strict=True)
            means = [
                geometric_mean(value + 1e-9 for value in column) for column in zip(*results, strict=True)
            ]
            paces = [each[0] for each in results]
            print(*(f"{each[0]:.1f}({each[2]:.0f})" for each in results), "|", scheme)
            print(
                "  mean {:.1f}, CPU x{:.1f}, {:.1f} passes, {:.2f} kB, {:.2f} ms a round, {:.0f} µs;".format(
                    *means
                ),
                f"{means[-1]:.3f} exchanges a step;",
                f"median {median(paces):.1f}, slowest {min(paces):.1f}",
                flush=True,
            )
            if options.stops:
                print(*notes, sep="\n")


if __name__ == "__main__":
    main()
