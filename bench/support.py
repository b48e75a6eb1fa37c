"""What the benchmarks share: a fleet driven through the public commands, timed, measured and checked.

with running(make("chain")) as fleet:
    batch = fleet.submit()
    fleet.check(batch.runs)
    print(batch.seconds, batch.memory.summary())
"""

import argparse
import json
import os
import platform
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from statistics import median
from typing import Any, Self

import numpy as np
import psutil
import pyarrow.parquet

from convoy.client.api import Client
from convoy.examples.layout import Example, Scenario
from convoy.examples.write import save
from convoy.wire.messages.status import RunStatus

THIS_CONVOY = (sys.executable, "-m", "convoy")
SAMPLE_GAP_S = 1.0
SAMPLED_PROCESSES = 32  # of each role, each time: reading a process's PSS stalls it briefly


def arguments(help_text: str | None) -> argparse.ArgumentParser:
    """The parser of the benchmark that `python -m bench` is running."""
    raw = argparse.RawDescriptionHelpFormatter
    return argparse.ArgumentParser(sys.argv[0], description=help_text, formatter_class=raw)


def add_program(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--convoy",
        metavar="PROGRAM",
        type=lambda path: [str(Path(path).absolute())],
        default=THIS_CONVOY,
        help="measure another installation, such as a release, on this checkout's examples",
    )


def add_hold(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--hold",
        action="store_true",
        help="hold the runs at a step until the fault, so that short ones cannot end first; not for figures",
    )


def convoy(*arguments: object, program: Sequence[str] = THIS_CONVOY) -> str:
    """Runs a command, and gives its standard output. A failure ends the benchmark."""
    words = [str(argument) for argument in arguments]
    done = subprocess.run([*program, *words], capture_output=True, text=True)
    if done.returncode:
        raise SystemExit(f"convoy {words[0]} ended with status {done.returncode}:\n{done.stderr}")
    return done.stdout


def cores() -> int:
    return len(os.sched_getaffinity(0))


def machine() -> str:
    """A line to print beside the figures."""
    return f"{cores()} {platform.machine()} cores, load {os.getloadavg()[0]:.1f} at the start"


@dataclass
class Memory:
    """Proportional set sizes over time: shared pages are divided among the processes that share them."""

    samples: dict[str, list[list[int]]] = field(default_factory=lambda: defaultdict(list))  # by role

    def summary(self) -> str:
        """For each role: the median process, in the first and the last half of the time, and the largest."""
        parts = []
        for role, samples in sorted(self.samples.items()):
            medians = [median(sample) / 1e6 for sample in samples]
            half = (len(medians) + 1) // 2
            early, late, peak = median(medians[:half]), median(medians[-half:]), max(map(max, samples)) / 1e6
            parts.append(f"{role} {early:.1f} then {late:.1f} MB (largest {peak:.1f})")
        return "; ".join(parts)


@dataclass
class Batch:
    files: Sequence[Path]
    runs: list[dict[str, Any]]  # their last status
    seconds: float  # from starting `convoy submit` until it has seen the last run saved
    memory: Memory

    @property
    def stepping_s(self) -> float:
        """From the first run having its places to the last one's end, by the brokers' clock."""
        return max(run["ended_at"] for run in self.runs) - min(run["started_at"] for run in self.runs)


@dataclass
class Fleet:
    folder: Path  # the example's
    scenarios: list[Path]
    program: Sequence[str] = THIS_CONVOY
    deployed_profile: Path | None = None  # of a cluster that stands in for the fleet
    references: Path | None = None  # a folder in which they are kept, so that each is computed once
    overlays: Sequence[str] = ()  # that references get by --set

    @property
    def directory(self) -> Path:
        """The --dir of `convoy fleet`."""
        return self.folder / "fleet"

    @property
    def profile(self) -> Path:
        return self.deployed_profile or self.directory / "profile.toml"

    @contextmanager
    def up(self) -> Iterator[Self]:
        """Starts the fleet, and stops it whatever happens."""
        try:
            self.convoy("fleet", "up", self.folder / "fleet.toml", "--dir", self.directory)
            yield self
        finally:
            if self.directory.exists():
                self.convoy("fleet", "down", "--dir", self.directory)

    def convoy(self, *arguments: object) -> str:
        return convoy(*arguments, program=self.program)

    def client(self, *arguments: object) -> str:
        """Runs a customer's command against this fleet."""
        return self.convoy(*arguments, "--profile", self.profile)

    def nodes(self) -> list[dict[str, Any]]:
        return json.loads(self.convoy("fleet", "status", "--dir", self.directory, "--json"))["nodes"]

    def submit(self, files: Sequence[Path] | None = None, scouts: bool = True) -> Batch:
        """Submits these scenarios, or all, cold, and waits. Every run must finish."""
        files = files or self.scenarios
        options = ["--no-scouts"] * (not scouts) + ["--cold"] * ("--cold" in self.convoy("submit", "--help"))
        with _sampling(self.nodes()) as memory:
            start_s = time.monotonic()
            answer = self.client("submit", *files, "--wait", "--json", *options)
            seconds = time.monotonic() - start_s
        return Batch(files, json.loads(answer)["runs"], seconds, memory)

    def result(self, run: dict[str, Any]) -> pyarrow.Table:
        return self._table(lambda path: self.client("results", run["id"], "--partial", "-o", path))

    def reference(self, scenario: Path) -> pyarrow.Table:
        sets = [f"--set={each}" for each in self.overlays]
        write = partial(self.convoy, "reference", scenario, *sets, "--models", self.folder / "models", "-o")
        if self.references is None:
            return self._table(write)
        if not (path := self.references / f"{scenario.stem}.parquet").exists():
            write(path)
        return pyarrow.parquet.read_table(path)

    def _table(self, write: Callable[[Path], object]) -> pyarrow.Table:
        with tempfile.TemporaryDirectory(prefix="convoy-bench-") as scratch:
            path = Path(scratch, "result.parquet")
            write(path)
            return pyarrow.parquet.read_table(path)

    def check(self, runs: Sequence[dict[str, Any]], jobs: int | None = None) -> None:
        """Ends the benchmark unless every run finished with the bits of `convoy reference`."""
        files = {file.stem: file for file in self.scenarios}

        def fault(run: dict[str, Any]) -> str | None:
            if run["state"] != "finished":
                return f"{run['name']} is {run['state']}: {run['error']}"
            difference = first_difference(self.result(run), self.reference(files[run["name"]]))
            return difference and f"{run['name']} differs from the reference: {difference}"

        with ThreadPoolExecutor(jobs or cores()) as pool:
            if faults := list(filter(None, pool.map(fault, runs))):
                raise SystemExit("\n".join(faults))

    def check_saved(self, client: Client, run: RunStatus, file: Path, long: Scenario | None = None) -> None:
        """As `check`, for the rows that a cancelled run has saved, if any.

        Give the file's scenario as `long` if its whole reference would take too long. The file is then
        rewritten to end with the saved rows, or after one step, as no scenario can be shorter.
        """
        saved = client.result(run.id, partial=True).table()
        if long:
            file.write_text(long.text(max(saved.num_rows - 1, 1)))
        if difference := first_difference(saved, self.reference(file).slice(0, saved.num_rows)):
            raise SystemExit(f"{run.name} differs from the reference: {difference}")

    def pin(self, who: str, cores: Sequence[int]) -> None:
        """Confines a node or all of a role, and whatever they start later, to these cores."""
        chosen = [node for node in self.nodes() if who in (node["role"], node["name"])]
        for pid in [pid for node in chosen for pid in node["pids"]]:
            for thread in psutil.Process(pid).threads():
                os.sched_setaffinity(thread.id, cores)


def wait_until_saving(client: Client, batch: str, runs: int | None = None) -> None:
    """Until so many of its runs, or all, have saved a step or ended. No fixed wait is sure to do."""
    while True:
        began = [(run.saved_step or 0) > 0 or bool(run.ended_at) for run in client.status(batch, brief=True)]
        if sum(began) >= (runs or len(began)):
            return
        time.sleep(0.2)


def first_difference(result: pyarrow.Table, expected: pyarrow.Table) -> str | None:
    """Compares floating-point columns by their bits, so that -0.0 is not 0.0."""
    if result.schema.remove_metadata() != expected.schema.remove_metadata() or len(result) != len(expected):
        return "it has other columns, or another number of rows"
    for name in expected.column_names:
        ours, theirs = (table[name].to_numpy() for table in (result, expected))
        if ours.dtype.kind == "f":
            ours, theirs = (column.view(f"u{column.itemsize}") for column in (ours, theirs))
        if (rows := np.flatnonzero(ours != theirs)).size:
            return f"{name}, from row {rows[0]}"
    return None


@contextmanager
def running(example: Example, program: Sequence[str] = THIS_CONVOY) -> Iterator[Fleet]:
    """The example's fleet, in a folder of its own."""
    with scratch_folder() as folder, Fleet(folder, save(example, folder), program).up() as fleet:
        yield fleet


@contextmanager
def scratch_folder() -> Iterator[Path]:
    """A temporary folder, which stays after a failure."""
    folder = Path(tempfile.mkdtemp(prefix="convoy-bench-"))
    try:
        yield folder
    except BaseException:
        print(f"The logs and data are kept in {folder}", file=sys.stderr)
        raise
    shutil.rmtree(folder)


@contextmanager
def every(gap_s: float, action: Callable[[], object]) -> Iterator[None]:
    """Repeats the action in another thread, until the block ends."""
    over = threading.Event()

    def repeat() -> None:
        while not over.wait(gap_s):
            action()

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


@contextmanager
def _sampling(nodes: list[dict[str, Any]]) -> Iterator[Memory]:
    """A worker is any process that a host has started since `nodes` was listed, so scouts count too."""
    memory = Memory()
    mains = {
        role: [n["pids"][0] for n in nodes if n["role"] == role and n["pids"]] for role in ("broker", "host")
    }
    idle = {pid for node in nodes if node["role"] == "host" for pid in node["pids"]}

    def sample() -> None:
        for role, pids in (mains | {"worker": _descendants(idle)}).items():
            sizes = []
            for pid in random.sample(pids, min(len(pids), SAMPLED_PROCESSES)):
                with suppress(psutil.Error):
                    sizes.append(psutil.Process(pid).memory_full_info().pss)
            if sizes := [size for size in sizes if size]:
                memory.samples[role].append(sizes)

    with every(SAMPLE_GAP_S, sample):
        yield memory


def _descendants(ancestors: set[int]) -> list[int]:
    parents = {process.pid: process.info["ppid"] for process in psutil.process_iter(["ppid"])}
    found: list[int] = []
    generation = ancestors
    while generation := {pid for pid, parent in parents.items() if parent in generation} - ancestors:
        found += generation
    return found
