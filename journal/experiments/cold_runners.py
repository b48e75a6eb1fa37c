"""What one step costs in a runner that is one of thousands: python cold_runners.py EXAMPLE_DIR VEHICLES STEPS

EXAMPLE_DIR is from `convoy example exported`. Each runner has one unit of its first scenario, gets the
inputs that the plain loop gave that unit, and must give its rows. BATCH runners are woken at a time,
by their sockets or, with MAILBOX=1, as an agent does it.
"""

import ctypes
import mmap
import os
import resource
import socket
import subprocess
import sys
import tempfile
import time
from itertools import islice
from pathlib import Path

from msgspec.structs import replace

from convoy.client.api import load_scenarios
from convoy.fmi.package.model import Access
from convoy.fmi.run import loop, progress
from convoy.fmi.run.contained import ContainedGroup
from convoy.fmi.run.group import Group
from convoy.fmi.runner.channel import WORD
from convoy.reference import plain_loop, results

WARM_STEPS = 300  # a unit's first calls are all timed


class Recorded(Group):
    def __init__(self, spec, models, folder, fd, care, index=0):
        super().__init__(spec, models, folder, fd, care, index)
        self.given, self.calls, self.inputs, self.rows = (spec, models[0], care), [], [], []
        units.append(self)

    def read(self):
        self.calls.append(Group.read)
        return super().read()

    def set(self, inputs, gaps):
        self.calls.append(lambda group: group.set(inputs, gaps))
        super().set(inputs, gaps)

    def advance(self, inputs, count, budget_s):
        done, row = super().advance(inputs, count, budget_s)
        self.inputs.append(bytes(inputs)), self.rows.append(row)
        return done, row


def started(unit, folder):
    spec, model, care = unit.given
    model = replace(model, is_contained=True, is_pure=not os.environ.get("UNWATCHED"))
    group = ContainedGroup(spec, [model], folder, progress.create(), care)
    for call in unit.calls:
        call(group)
    group.start()
    assert group.advance(b"".join(unit.inputs[:WARM_STEPS]), WARM_STEPS, 1e9)[0] == WARM_STEPS
    os.sched_setscheduler(group.pid, os.SCHED_BATCH, os.sched_param(0))
    return group


def cpu_s(groups):
    return sum(time.clock_gettime(~group.pid << 3 | 2) for group in groups)


def counted(groups, file, name):
    lines = (line for group in groups for line in Path(f"/proc/{group.pid}/{file}").read_text().splitlines())
    return sum(int(line.split()[1]) for line in lines if line.startswith(name)) / len(groups)


def faults(groups):
    return sum(int(Path(f"/proc/{group.pid}/stat").read_text().split()[9]) for group in groups)


def step(pairs, k):
    for group, unit in pairs:
        row = unit.inputs[k]
        command = loop._ADVANCE + WORD.pack(len(row)) + row + loop._AFTER_ROW[len(row) % 8 :]
        group._home.runner._socket.send(WORD.pack(len(command)) + command)
    for group, unit in reversed(pairs):
        assert unit.rows[k] in group._home.runner._socket.recv(4096)


def attend(group):
    """Gives its mailbox, as words: see fmi/native/mailbox.h."""
    os.ftruncate(group._progress_fd, 36 << 10)
    command = loop._encode(("attend",))
    socket.send_fds(group._home.runner._socket, [WORD.pack(len(command)) + command], [bell[1]])
    return memoryview(mmap.mmap(group._progress_fd, 32 << 10, offset=4096))


def step_by_mailbox(pairs, k):
    done = k - WARM_STEPS
    for group, unit in pairs:
        box, at = boxes[group], 32 + done * (len(unit.inputs[k]) + len(unit.rows[k]))
        box[at : at + len(unit.inputs[k])] = unit.inputs[k]
        box.cast("I")[3], box.cast("I")[2] = done + 1, 0
        libc.syscall(202, ctypes.byref(ctypes.c_char.from_buffer(box, 8)), 1, 1)  # FUTEX_WAKE
    left = 4 * len(pairs)
    while left:
        left -= len(os.read(bell[0], left))
    for group, unit in pairs:
        end = 32 + (done + 1) * (len(unit.inputs[k]) + len(unit.rows[k]))
        assert boxes[group][end - len(unit.rows[k]) : end] == unit.rows[k]


bell, libc = os.pipe(), ctypes.CDLL(None)
example, vehicles, steps = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
units = []
with tempfile.TemporaryDirectory() as name:
    folder = Path(name)
    scenarios = load_scenarios(sorted((example / "scenarios").glob("*.toml"))[:1])
    fmus = results._find_fmus(scenarios, example / "models")
    (plan,), models = results._resolved(scenarios, fmus, folder, Access(), 256)
    batches = [int(each) for each in os.environ.get("BATCH", "32").split()]
    plan = replace(plan, steps=WARM_STEPS + steps * len(batches))
    list(islice(plain_loop.run(plan, models, make=Recorded), plan.steps + 2))
    began_s = time.monotonic()
    pairs = [(started(unit, folder), unit) for _ in range(vehicles) for unit in units]
    groups = [group for group, _ in pairs]
    print(
        f"{len(groups)} runners, {(time.monotonic() - began_s) / len(groups) * 1e3:.1f} ms a start;", end=" "
    )
    print({group.purity_problem for group in groups}, end=" ")
    print(
        *(f"{n} {counted(groups, f, n):.0f} KiB" for f, n in [("smaps_rollup", "Pss:"), ("status", "VmPTE:")])
    )
    boxes = {group: attend(group) for group in groups if os.environ.get("MAILBOX")}
    recorder = os.environ.get("PERF") and subprocess.Popen(os.environ["PERF"].split())
    for number, batch in enumerate(batches):
        before_s, faults_before, first = cpu_s(groups), faults(groups), WARM_STEPS + number * steps
        for k in range(first, first + steps):
            for at in range(0, len(pairs), batch):
                (step_by_mailbox if boxes else step)(pairs[at : at + batch], k)
        each_us = (cpu_s(groups) - before_s) / steps / len(groups) * 1e6
        print(f"batch {batch}: {each_us:.1f} us a step, {each_us * len(units):.0f} a vehicle's;", end=" ")
        print(f"{(faults(groups) - faults_before) / steps / len(groups):.3f} faults a step")
    if recorder:
        recorder.send_signal(2), recorder.wait()
    if os.environ.get("MAPS"):
        Path(os.environ["MAPS"]).write_text(Path(f"/proc/{groups[0].pid}/smaps").read_text())
    for group in groups:
        group._home.close()
