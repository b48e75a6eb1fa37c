"""The child process of a qualification: it runs one instance of a model, and reports how that went.

Run as `python -m convoy.fmi.probe.trial`, in a folder that holds the file `task`.
Saved states lie beside that.
"""

import math
import os
import random
import resource
import shutil
import time
import zlib
from functools import partial
from pathlib import Path
from statistics import median_low

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from convoy import spare_room
from convoy.errors import ConvoyError
from convoy.fmi import _native
from convoy.fmi.package import cell_layout, symbols
from convoy.fmi.package.model import Model
from convoy.fmi.run import progress
from convoy.fmi.run.contained import ContainedGroup
from convoy.fmi.run.group import Group, ModelError
from convoy.fmi.run.unit_process import end_with
from convoy.fmi.runner.channel import Died
from convoy.fmi.sandbox import (
    child_programs,
    confinement,
    full_disks,
    host_libraries,
    isolate,
    network,
    trouble,
)
from convoy.scenario.model import solvers
from convoy.scenario.model.interface import CELL_BYTES, SCOUT_DIFFERS, Value, Variable
from convoy.scenario.model.plan import Feed, GroupSpec, UnitSpec
from convoy.scenario.semantics.initialisation import Care

MOST_VARIED_CELLS = 64
MOST_RECORDED_CELLS = 1024
SCOUTED_STEPS = 20  # in a window
_EARLY_STEPS = 20  # a wait for a core does not keep a quick model from these
SCOUTED_WINDOWS = 5
PROGRESS = "progress"  # a file beside `task`, as are the next two
PASS = "pass"  # for a task that came with none
OUTCOME = "outcome"
_STATES = "states"
_WIDEST_RANGE = 1e9  # a wider one only stands for no limit


class Pass(Struct):
    """One life of an instance."""

    steps: int | None  # None: as many as the pass before took, which `Processes` fills in
    budget_s: float = math.inf  # it stops early once this is spent
    save_at: tuple[int, ...] = ()  # fractions of the steps, in percent
    restore_from: int | None = None  # the step of a state that an earlier pass saved
    scouts: bool = False
    nudged_from: int | None = None  # from this step its inputs are a last bit off. It records its outputs.
    by_output: bool = False  # it gives `Outcome.outputs`


class Task(Struct):
    """What the child is to run."""

    model: Model
    step_s: float
    varies: bool  # the inputs move about their start values
    one: Pass | None  # with none, it initialises an instance and waits for one
    sweeps: bool = False  # those with a range move through all of it
    stop_step: int = 0  # if it is told a stop time
    late: bool = False  # its inputs are set before it is read, and start at 1 in place of 0
    must_watch: bool = False  # see `confine`
    date: int | None = None  # that its clock shows at first. With none, an open model has the host's
    leap_s: float | None = None  # how far a step moves a runner's clock, if not by its own length


class Outcome(Struct):
    """What the child has found so far."""

    rows: dict[int, int] = {}  # each step's checksum
    outputs: dict[str, int] = {}  # each one's checksum over all the steps
    problem: str | None = None
    loadable: bool = True
    saved: dict[int, int] = {}  # each saved state's size in bytes, by step
    step_cost_s: float = 0.0
    memory_bytes: int = 0
    scouts_off: str | None = None
    purity_problem: str | None = None
    values: list[list[float]] = []  # the Float64 outputs of each step from 1 on
    missed_server: str | None = None
    meeting: str | None = None
    conduct: host_libraries.Conduct | None = None


def main() -> None:
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    spare_room.waive()
    folder, parent = Path.cwd(), os.getppid()
    task = msgspec.msgpack.decode((folder / "task").read_bytes(), type=Task)
    child_programs.join(family := child_programs.family_of(folder))
    folder.with_name(_STATES).mkdir(exist_ok=True)
    (folder / "partial").unlink(missing_ok=True)
    progress_fd = progress.create(folder / "partial")
    (folder / "partial").rename(folder / PROGRESS)
    outcome, work_dir = Outcome(), folder
    try:
        work_dir = folder if task.model.is_contained else _confine(folder, task)
        isolate.dedicate_process()
        if not task.model.is_contained:
            trouble.watch_instance(folder, task.model)
            if task.date:
                _native.show_date(task.date)
        _Life(task, folder, work_dir, outcome, progress_fd).run(task.one or _awaited_pass(folder, parent))
    except ConvoyError as error:
        if isinstance(error, Died) and trouble.error_of(error.exit_code):
            end_with(error.exit_code)
        outcome.problem = str(error)
        outcome.loadable = not (isinstance(error, ModelError) and error.kind == "library")
    except OSError as error:
        if not task.model.is_contained:
            raise
        outcome.problem = f"this host has no runners: {error}"
    full_disks.check()
    _, outcome.missed_server = network.missed_server() or (0, None)
    outcome.meeting = network.meeting()
    child_programs.end(family, folders=[folder])  # its parent would too, but may be gone
    for own in work_dir.glob("unit-*"):  # as on another host, should a saved state hold a path
        shutil.rmtree(own, ignore_errors=True)
    (folder / "partial").write_bytes(msgspec.msgpack.encode(outcome))
    (folder / "partial").rename(folder / OUTCOME)
    os._exit(0)  # a model may block while it is unloaded


def _confine(folder: Path, task: Task) -> Path:
    try:
        return confinement.confine(
            folder, task.model, [folder.with_name(_STATES)], is_probe=True, must_watch=task.must_watch
        )
    except OSError as error:
        raise ConvoyError(f"it could not be started: {error}") from error


def _awaited_pass(folder: Path, parent: int) -> Pass:
    while not (folder / PASS).exists():
        if os.getppid() != parent:
            raise ConvoyError("its parent has ended")
        time.sleep(0.02)
    return msgspec.msgpack.decode((folder / PASS).read_bytes(), type=Pass)


class _Life:
    """One instance of the model, from its start to the end of its pass."""

    def __init__(self, task: Task, folder: Path, work_dir: Path, outcome: Outcome, progress_fd: int) -> None:
        self._model = model = task.model
        self._states = folder.with_name(_STATES)
        self._work_dir = work_dir
        self._outcome = outcome
        self._scouted: dict[
            int, int | None
        ] = {}  # checksums of coming steps; None where a window was cut short
        self._vary = _sweep if task.sweeps else _vary
        inputs = {(v.type, model.references[v.name]): v for v in model.inputs if task.varies and _can_vary(v)}
        self._inputs, input_cells = cell_layout.place(
            map(_not_zero, inputs.values()) if task.late else inputs.values(), 0
        )
        self._float_inputs = _float_cells(self._inputs)
        self._float_outputs = _float_cells(cell_layout.place(model.outputs, 0)[0])[:MOST_RECORDED_CELLS]
        self._nudged_from: int | None = None
        feeds = tuple(Feed(variable.name, cell) for variable, cell in self._inputs)
        outputs = tuple(v.name for v in model.outputs)
        solver = solvers.OWN if model.own_solver else solvers.VERSION
        unit = UnitSpec(model.name, model.name, model.sha256, "", {}, feeds, outputs, solver=solver)
        spec = GroupSpec(task.step_s, (unit,), input_cells, sum(v.cells for v in model.outputs))
        self._resident_before, self._mapped_before = _resident_bytes(), symbols.mapped()
        care = Care(task.stop_step, (0,) * bool(task.stop_step), (0,) * task.late, date=task.date)
        make = partial(ContainedGroup, leap_s=task.leap_s) if model.is_contained else Group
        self._group = group = make(spec, [model], work_dir, progress_fd, care)
        group.read()
        group.set(self._input_row(0))
        group.read()
        self._first_rows = [group.start()]

    def run(self, one: Pass) -> None:
        steps = one.steps or 0
        group, outcome = self._group, self._outcome
        self._nudged_from = one.nudged_from
        self._kept_steps = steps if one.by_output else host_libraries.COMPARED_STEPS
        deadline_s = time.monotonic() + one.budget_s
        if one.restore_from is None:
            outcome.rows[0] = zlib.crc32(self._first_rows[0])
        else:
            group.restore(self._states / f"state-{one.restore_from}")
        # Outputs are read only after a step, so a state saved at the very end would prove nothing.
        save_at = {min(steps * percent // 100, steps - 1) for percent in one.save_at}
        costs_s: list[float] = []
        windows = SCOUTED_WINDOWS if one.scouts else 0
        while group.step < steps and (
            group.step < host_libraries.COMPARED_STEPS
            or time.monotonic() < deadline_s
            or (0 < len(costs_s) < _EARLY_STEPS and len(costs_s) * median_low(costs_s) < one.budget_s)
        ):
            if group.step in save_at:
                group.save(path := self._states / f"state-{group.step}")
                outcome.saved[group.step] = path.stat().st_size
            if windows and costs_s and not self._scouted:
                windows -= 1
                self._scout(min(SCOUTED_STEPS, steps - group.step), max(costs_s))
            costs_s.append(self._step())
            if group.step == host_libraries.COMPARED_STEPS:
                own = self._states.parent, self._work_dir, self._model.folder
                loaded = host_libraries.checksums(symbols.mapped() - self._mapped_before, own)
                outcome.conduct = host_libraries.Conduct(
                    host_libraries.output_checksums(self._model, self._first_rows), loaded
                )
        if one.by_output:
            outcome.outputs = host_libraries.output_checksums(self._model, self._first_rows)
        later_s = sorted(costs_s[len(costs_s) // 4 :])
        usual_s = later_s[: len(later_s) - len(later_s) // 20]  # without the machine's interruptions
        outcome.step_cost_s = sum(usual_s) / max(len(usual_s), 1)
        outcome.memory_bytes = max(_resident_bytes() - self._resident_before, 0)
        if self._model.binary.is_for_windows:
            outcome.memory_bytes += _resident_bytes(group.pid)
        outcome.scouts_off = outcome.scouts_off or group.scouts_off
        group.end_scout()
        purity_problem = group.purity_problem
        for step in outcome.saved if group.has_images else ():
            self._repeat_from_image(step)
        outcome.purity_problem = purity_problem or group.purity_problem

    def _repeat_from_image(self, step: int) -> None:
        """That takes no other trial, as a restore makes a new runner in a new folder."""
        rows, last_step = dict(self._outcome.rows), self._group.step
        self._group.restore(self._states / f"state-{step}")
        while self._group.step < last_step:
            self._step()
        if self._outcome.rows != rows:
            raise ConvoyError(f"after a restore from step {step}, its outputs differ")

    def _step(self) -> float:
        inputs = self._input_row(self._group.step + 1)
        before_s = time.perf_counter()
        _, row = self._group.advance(inputs, 1, 0)
        cost_s = time.perf_counter() - before_s
        if self._group.failure:
            raise self._group.failure
        self._outcome.rows[self._group.step] = checksum = zlib.crc32(row)
        if self._group.step <= self._kept_steps:
            self._first_rows.append(bytes(row))
        if self._nudged_from is not None:
            values = memoryview(row).cast("d")
            self._outcome.values.append([values[cell] for cell in self._float_outputs])
        if self._scouted.pop(self._group.step, None) not in (None, checksum):
            self._outcome.scouts_off = SCOUT_DIFFERS
        return cost_s

    def _scout(self, count: int, step_cost_s: float) -> None:
        """As in a run, the model itself takes the step at which a window ended before the next one begins."""
        first = self._group.step + 1
        inputs = b"".join(self._input_row(first + ahead) for ahead in range(count))
        answer = self._group.scout(inputs, count, 1 + 10 * count * step_cost_s, insist=True)
        done, rows = answer.count, answer.signals
        size = len(rows) // max(done, 1)
        self._scouted = {first + n: zlib.crc32(rows[n * size : (n + 1) * size]) for n in range(done)}
        if done < count:
            self._scouted[first + done] = None

    def _input_row(self, step: int) -> bytes:
        cells = []
        for variable, cell in self._inputs:
            starts = variable.start if variable.shape else [variable.start]
            values = [self._vary(variable, start, cell + index, step) for index, start in enumerate(starts)]
            cells.append(cell_layout.encode(self._model, variable, values if variable.shape else values[0]))
        row = bytearray(b"".join(cells))
        for cell in self._float_inputs if step >= (self._nudged_from or math.inf) else ():
            row[cell * CELL_BYTES] ^= 1
        return bytes(row)


def _float_cells(placed: list[cell_layout.Placed]) -> list[int]:
    return [
        cell for each, first in placed if each.type == "Float64" for cell in range(first, first + each.cells)
    ]


def _not_zero(variable: Variable) -> Variable:
    if not variable.type.startswith("Float"):
        return variable
    return replace(
        variable, start=[each or 1.0 for each in variable.start] if variable.shape else variable.start or 1.0
    )


def _can_vary(variable: Variable) -> bool:
    known = variable.type in ("Float64", "Float32", "Boolean") or bool(variable.items)
    return known and variable.start is not None and variable.cells <= MOST_VARIED_CELLS


def _vary(variable: Variable, start: Value, cell: int, step: int) -> Value:
    """Floats swing by a twentieth of their start value, or of 1. The others switch every 37 steps."""
    if variable.type == "Boolean" or variable.items:
        choices = [value for _, value in variable.items] or [False, True]
        return start if step < 37 else random.Random(cell << 32 | step // 37).choice(choices)
    value = start + 0.05 * (abs(start) or 1) * math.sin(step / (5 + cell % 17))
    if variable.minimum is not None:
        value = max(value, variable.minimum)
    return value if variable.maximum is None else min(value, variable.maximum)


def has_range(variable: Variable) -> bool:
    low, high = variable.minimum, variable.maximum
    return (
        variable.type.startswith("Float")
        and low is not None
        and high is not None
        and high - low < _WIDEST_RANGE
    )


def _sweep(variable: Variable, start: Value, cell: int, step: int) -> Value:
    """A small swing may never open a valve, and then shows nothing of its state."""
    if not has_range(variable):
        return _vary(variable, start, cell, step)
    assert variable.minimum is not None and variable.maximum is not None
    wave = math.sin(step / (20 + 7 * (cell % 17)))
    return start + abs(wave) * ((variable.maximum if wave > 0 else variable.minimum) - start)


def _resident_bytes(pid: int | str = "self") -> int:
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * resource.getpagesize()


if __name__ == "__main__":
    main()
