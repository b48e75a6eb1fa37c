"""`convoy reference`. Each scenario's models run in a child process, which pipes its rows back.

So a model's crash or hang fails one scenario, what it prints goes to standard error, and nothing that it does
to its process reaches the next scenario or the writers.
"""

import os
import signal
import subprocess
import sys
import tempfile
import threading
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from convoy.cli import options
from convoy.errors import ConvoyError, Refused
from convoy.fmi import progress
from convoy.fmi.model import Model
from convoy.scenario.definition import Scenario
from convoy.scenario.interface import CELL_BYTES, Interface
from convoy.scenario.plan import Plan
from convoy.scenario.wording import quoted, suggestion

if TYPE_CHECKING:
    from convoy.client.result import Result
    from convoy.client.selection import Selection

_READ_BYTES = 1 << 20
_ORDER_FILE, _ERROR_FILE, _PROGRESS_FOLDER = "order", "error", "progress"
_HANG_TIMEOUT_S = 60.0
_LOOKS = 10  # at the units' progress, in one hang timeout


def reference(
    files: options.Files,
    output: options.Output,
    models: Annotated[
        Path | None,
        typer.Option(metavar="DIR", help="Holds SUPPLIER/MODEL.fmu [default: models, beside or above FILE]."),
    ] = None,
    signals: options.Signals = None,
    start_s: options.Start = None,
    stop_s: options.Stop = None,
    every: options.Every = 1,
    format: options.FolderFormat = None,
    jobs: Annotated[int | None, typer.Option(min=1, help="Scenarios at once [default: one a core].")] = None,
    hang_timeout_s: Annotated[
        float,
        typer.Option(
            "--hang-timeout", min=0.1, metavar="SECONDS", help="The longest that one step may take."
        ),
    ] = _HANG_TIMEOUT_S,
    as_json: options.Json = False,
) -> None:
    """Run scenarios in a plain loop on this machine, with no cluster. It needs all their FMUs.

    On the same platform, a cluster's result has the same bits and the same digest.
    """
    from convoy.cli.results import report_written
    from convoy.client.api import in_parallel, load_scenarios
    from convoy.client.files import Written, destinations
    from convoy.client.selection import Selection

    selection = Selection(tuple(signals or ()), start_s, stop_s, every)
    scenarios = load_scenarios(files)
    paths = destinations(output, [scenario.name for scenario in scenarios], format)

    def write(result: "Result", path: Path) -> Written:
        try:
            return result.write(path)
        except Refused:
            raise
        except ConvoyError as error:
            return Written(result.plan.name, None, error=str(error))

    with reference_results(scenarios, models or _models_near(files[0]), selection, hang_timeout_s) as results:
        written = in_parallel(write, results, paths, at_once=jobs or len(os.sched_getaffinity(0)))
    report_written(written, output, as_json)


def _models_near(path: Path) -> Path:
    folder = path.resolve() if path.is_dir() else path.resolve().parent
    for place in (folder, folder.parent):
        if (place / "models").is_dir():
            return place / "models"
    raise Refused(f"{path}: no folder called models lies beside or above it; name one with --models")


@contextmanager
def reference_results(
    scenarios: Sequence[Scenario],
    folder: Path,
    selection: "Selection",
    hang_timeout_s: float = _HANG_TIMEOUT_S,
) -> Iterator[list["Result"]]:
    """A result for each scenario, which is computed as it is read. `folder` holds SUPPLIER/MODEL.fmu."""
    from convoy.client.result import Result
    from convoy.fmi.describe import unpack
    from convoy.scenario.resolve import resolve_all

    with tempfile.TemporaryDirectory(prefix="convoy-models-") as scratch:
        fmus = _find_fmus(scenarios, folder)
        models = {name: unpack(fmu, Path(scratch, str(n))) for n, (name, fmu) in enumerate(fmus.items())}
        plans = resolve_all(scenarios, [_interface(name, model) for name, model in models.items()])
        by_hash = {model.sha256: model for model in models.values()}
        yield [
            Result(plan, partial(_blocks, plan, by_hash, hang_timeout_s), plan.steps, selection)
            for plan in plans
        ]


def _find_fmus(scenarios: Sequence[Scenario], folder: Path) -> dict[str, Path]:
    present = {f"{fmu.parent.name}/{fmu.stem}": fmu for fmu in sorted(folder.glob("*/*.[fF][mM][uU]"))}
    if not present:
        raise Refused(f"{folder}: holds no SUPPLIER/MODEL.fmu")
    for scenario in scenarios:
        for name, unit in scenario.units.items():
            if unit.model not in present:
                problem = f"{folder} has no model {quoted(unit.model)}{suggestion(unit.model, present)}"
                raise Refused(f"{scenario.origin}: units.{name}: {problem}")
    return {unit.model: present[unit.model] for scenario in scenarios for unit in scenario.units.values()}


def _interface(name: str, model: Model) -> Interface:
    from convoy.fmi.platform import platform_id

    supplier, _, own_name = name.partition("/")
    variables = model.inputs, model.outputs, model.parameters
    return Interface(
        supplier, own_name, model.sha256, platform_id(), model.fmi_version, *variables, model.version
    )


def _blocks(
    plan: Plan, models: Mapping[str, Model], hang_timeout_s: float, _first_wanted: int
) -> Iterator[tuple[int, int, bytes]]:
    row_bytes = plan.row_cells * CELL_BYTES
    with tempfile.TemporaryDirectory(prefix="convoy-reference-") as scratch:
        Path(scratch, _ORDER_FILE).write_bytes(msgspec.msgpack.encode((plan, models)))
        Path(scratch, _PROGRESS_FOLDER).mkdir()
        child = subprocess.Popen(
            [sys.executable, "-P", "-m", __name__, scratch],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            cwd=scratch,  # models write where they stand
            env=os.environ | {"TMPDIR": scratch},
        )
        watch = _Watch(child, Path(scratch, _PROGRESS_FOLDER), hang_timeout_s)
        with child:
            assert child.stdout
            try:
                step = 0
                while row_bytes and step <= plan.steps:
                    wanted = min(max(_READ_BYTES // row_bytes, 1), plan.steps + 1 - step)
                    rows = child.stdout.read(wanted * row_bytes)
                    if not (count := len(rows) // row_bytes):
                        break
                    yield step, count, rows[: count * row_bytes]
                    step += count
                status = child.wait()
            finally:
                watch.stop()
                child.kill()
        if (error := Path(scratch, _ERROR_FILE)).exists():
            raise ConvoyError(f"{plan.name}: {error.read_text()}")
        if status or row_bytes:
            how = signal.strsignal(-status) if status < 0 else f"exit status {status}"
            deed = f"hung for {hang_timeout_s:g} s" if watch.hung else f"ended its process ({how})"
            if call := watch.call():
                raise ConvoyError(f"{plan.name}: {plan.units[call.unit_index]} {deed} at step {call.step}")
            raise ConvoyError(f"{plan.name}: a model {deed} at step {step} or later")
        yield 0, plan.steps + 1, b""  # no unit has an output


class _Watch:
    """Kills a child that stays in one call of a model for too long."""

    def __init__(self, child: subprocess.Popen[bytes], folder: Path, timeout_s: float) -> None:
        self.hung = False
        self._folder = folder
        self._stopped = threading.Event()
        self._thread = threading.Thread(target=self._look, args=(child, timeout_s), daemon=True)
        self._thread.start()

    def call(self) -> progress.Progress | None:
        """The call that the child is in, or died in, with its unit's place in the plan."""
        for file in self._folder.iterdir():
            if (found := progress.read_file(file)).unit_index >= 0:
                return found._replace(unit_index=int(file.name))
        return None

    def stop(self) -> None:
        self._stopped.set()
        self._thread.join()

    def _look(self, child: subprocess.Popen[bytes], timeout_s: float) -> None:
        before, looks = None, 0  # counted rather than timed, so that a suspended job is not taken for hung
        while not self._stopped.wait(min(timeout_s / _LOOKS, threading.TIMEOUT_MAX)):
            call = self.call()
            before, looks = call, looks + 1 if call and call == before else 0
            if looks == _LOOKS:
                self.hung = True
                child.kill()


def _child(scratch: Path) -> None:
    from convoy.fmi.reference import run

    pipe = os.fdopen(os.dup(1), "wb")
    os.dup2(2, 1)
    plan, models = msgspec.msgpack.decode(
        (scratch / _ORDER_FILE).read_bytes(), type=tuple[Plan, dict[str, Model]]
    )
    with pipe:
        try:
            for rows in run(plan, models, scratch / _PROGRESS_FOLDER):
                pipe.write(rows)
                pipe.flush()
        except ConvoyError as error:
            (scratch / _ERROR_FILE).write_text(str(error), errors="backslashreplace")


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    _child(Path(sys.argv[1]))
