"""The process that runs a group for `replaying`, in the folder that holds its order and its pages."""

import ctypes
import math
import os
from itertools import count, takewhile, zip_longest
from pathlib import Path

import msgspec

from convoy.errors import ConvoyError
from convoy.fmi.package.model import Model
from convoy.fmi.run import progress
from convoy.fmi.run.input_files import RecordingProcesses
from convoy.fmi.run.split_group import SplitGroup
from convoy.fmi.run.unit_process import UnitProcesses, end_with
from convoy.fmi.runner.channel import Died
from convoy.fmi.sandbox import child_programs, isolate, python_models
from convoy.host.base import checked_file
from convoy.host.base.replay_files import page_file
from convoy.scenario.model.interface import CELL_BYTES
from convoy.text import printable
from convoy.wire.messages.saved_inputs import SavedInputs
from convoy.wire.messages.stepping import Beginning

ORDER, PROGRESS = "order", "progress"
ONLY_DIFFERS = 3  # its exit status if no model failed, but rows differ


def _replay(folder: Path, progress_fd: int) -> tuple[str, int]:
    """Gives the verdict and the exit status."""
    order = checked_file.read_surely(folder / ORDER, tuple[list[Model], str | None, int])
    first = checked_file.read_surely(page_file(folder, 0), SavedInputs)
    assert order and first and first.spec
    (models, csv_folder, named_step), spec = order, first.spec
    beginning = (
        msgspec.msgpack.decode(first.beginning, type=Beginning) if first.beginning else Beginning([], b"")
    )
    if not first.beginning:
        print("The run saved no inputs, as it never began. So inputs keep their start values.", flush=True)
    processes = RecordingProcesses(Path(csv_folder)) if csv_folder else UnitProcesses()
    processes.settle(folder, models)
    group = SplitGroup(spec, models, folder, progress_fd, beginning.care, processes)
    group.read()
    for inputs, gaps in zip_longest(beginning.inputs, beginning.gaps):
        group.set(inputs, gaps)
        group.read()
    differing = [0] if group.start() != beginning.row and first.beginning else []
    row_bytes = spec.output_cells * CELL_BYTES
    for page in takewhile(
        bool, (checked_file.read_surely(page_file(folder, n), SavedInputs) for n in count())
    ):
        assert page
        done, rows = group.advance(page.inputs, page.count, math.inf)
        parts = (slice(n * row_bytes, (n + 1) * row_bytes) for n in range(min(done, page.saved_count)))
        steps = enumerate(parts, page.question.first_step)
        differing = differing or [step for step, part in steps if rows[part] != page.outputs[part]]
    problems = [f"The rows differ from the saved ones, first at step {step}" for step in differing[:1]]
    if problems := problems + [str(group.failure)] * bool(group.failure):
        return ". ".join(problems), 1 if group.failure else ONLY_DIFFERS
    if not first.beginning:
        return "No model failed on those, so the run's own inputs may have caused it", ONLY_DIFFERS
    if group.step < named_step:
        raise ConvoyError(f"Step {named_step} was not reached: the saved inputs end at step {group.step}")
    return f"No model failed in {group.step:,} steps, and no row differs from the saved ones", 0


def main() -> None:
    child_programs.join(child_programs.family_of(folder := Path.cwd()))
    progress_fd = progress.create(folder / PROGRESS)
    os.environ[python_models.LOGGING] = "1"
    isolate.dedicate_process()
    try:
        verdict, status = _replay(folder, progress_fd)
    except Died as death:
        end_with(death.exit_code)
    except (ConvoyError, OSError) as error:
        verdict, status = str(error), 1
    ctypes.CDLL(None).fflush(None)
    print(printable(verdict), flush=True)
    os._exit(status)  # a model may block while it is unloaded


if __name__ == "__main__":
    main()
