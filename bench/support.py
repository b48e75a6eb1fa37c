"""What the benchmarks share: a fleet driven through the public commands, timed, measured and checked.

with running(make("chain")) as fleet:
    batch = fleet.submit()
    fleet.check(batch)
    print(batch.seconds, batch.memory.summary())
"""

import json
import multiprocessing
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
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from statistics import median
from typing import Any

import numpy as np
import psutil
import pyarrow.parquet

from convoy.client.api import Client
from convoy.examples.layout import Example
from convoy.examples.write import save
from convoy.wire.status import RunStatus

CHECKED_STEPS = 200_000  # one `convoy reference` takes scenarios up to this many, to spread its start-up
SAMPLE_GAP_S = 1.0
SAMPLED_PROCESSES = 32  # of each role, each time: reading a process's PSS stalls it briefly


def convoy(*arguments: object) -> str:
    """Runs a command, and gives its standard output. A failure ends the benchmark."""
    words = [str(argument) for argument in arguments]
    done = subprocess.run([sys.executable, "-m", "convoy", *words], capture_output=True, text=True)
    if done.returncode:
        raise SystemExit(f"convoy {words[0]} ended with status {done.returncode}:\n{done.stderr}")
    return done.stdout


def machine() -> str:
    """A line to print beside the figures."""
    cores = len(os.sched_getaffinity(0))
    return f"{cores} {platform.machine()} cores, load {os.getloadavg()[0]:.1f} at the start"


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

    @property
    def directory(self) -> Path:
        """The --dir of `convoy fleet`."""
        return self.folder / "fleet"

    @property
    def profile(self) -> Path:
        return self.directory / "profile.toml"

    def client(self, *arguments: object) -> str:
        """Runs a customer's command against this fleet."""
        return convoy(*arguments, "--profile", self.profile)

    def nodes(self) -> list[dict[str, Any]]:
        return json.loads(convoy("fleet", "status", "--dir", self.directory, "--json"))["nodes"]

    def submit(self, files: Sequence[Path] | None = None, scouts: bool = True) -> Batch:
        """Submits these scenarios, or all, and waits. Every run must finish."""
        files = files or self.scenarios
        with _sampling(self.nodes()) as memory:
            start_s = time.monotonic()
            answer = self.client("submit", *files, "--wait", "--json", *(() if scouts else ("--no-scouts",)))
            seconds = time.monotonic() - start_s
        return Batch(files, json.loads(answer)["runs"], seconds, memory)

    def result(self, run: dict[str, Any]) -> pyarrow.Table:
        with Client(self.profile) as client:
            return self._table(lambda path: client.export(run["id"], path))

    def reference(self, scenario: Path) -> pyarrow.Table:
        return self._table(lambda path: self._write_references([scenario], path))

    def _write_references(self, scenarios: Sequence[Path], output: Path) -> None:
        convoy("reference", *scenarios, "--models", self.folder / "models", "-o", output, "--jobs", 1)

    def _table(self, write: Callable[[Path], object]) -> pyarrow.Table:
        with tempfile.TemporaryDirectory(dir=self.folder) as scratch:
            path = Path(scratch, "result.parquet")
            write(path)
            return pyarrow.parquet.read_table(path)

    def check(self, batch: Batch, jobs: int | None = None) -> None:
        """Ends the benchmark unless every result equals that of `convoy reference`, bit for bit."""
        runs = {run["name"]: run for run in batch.runs}
        pairs = [(scenario, runs[scenario.stem]) for scenario in batch.files]
        jobs = jobs or len(os.sched_getaffinity(0))
        size = max(min(len(pairs) // jobs, CHECKED_STEPS // batch.runs[0]["steps"]), 1)
        shares = [pairs[at : at + size] for at in range(0, len(pairs), size)]
        with ProcessPoolExecutor(min(jobs, len(shares)), multiprocessing.get_context("spawn")) as pool:
            if found := [line for lines in pool.map(self._differences, shares) for line in lines]:
                raise SystemExit("\n".join(found))

    def check_saved(self, client: Client, run: RunStatus, scenario: Path) -> None:
        """As `check`, for the rows that a cancelled run has saved."""
        saved = client.result(run.id, partial=True).table()
        if difference := first_difference(saved, self.reference(scenario).slice(0, saved.num_rows)):
            raise SystemExit(f"{run.name} differs from the reference: {difference}")

    def pin(self, role: str, cores: Sequence[int]) -> None:
        """Confines every broker or every host, and whatever they start later, to these cores."""
        for pid in [pid for node in self.nodes() if node["role"] == role for pid in node["pids"]]:
            for thread in psutil.Process(pid).threads():
                os.sched_setaffinity(thread.id, cores)

    def _differences(self, pairs: Sequence[tuple[Path, dict[str, Any]]]) -> list[str]:
        found = []
        with tempfile.TemporaryDirectory(dir=self.folder) as scratch:
            self._write_references([scenario for scenario, _ in pairs], Path(scratch))
            for scenario, run in pairs:
                expected = pyarrow.parquet.read_table(Path(scratch, f"{scenario.stem}.parquet"))
                if difference := first_difference(self.result(run), expected):
                    found.append(f"{scenario.stem} differs from the reference: {difference}")
        return found


def first_difference(result: pyarrow.Table, expected: pyarrow.Table) -> str | None:
    """Compares tables of Float64 by their bits, so that -0.0 is not 0.0."""
    if result.column_names != expected.column_names or result.num_rows != expected.num_rows:
        return "it has other columns, or another number of rows"
    for name in expected.column_names:
        ours, theirs = (table[name].to_numpy().view(np.uint64) for table in (result, expected))
        if (rows := np.flatnonzero(ours != theirs)).size:
            return f"{name}, from row {rows[0]}"
    return None


@contextmanager
def running(example: Example) -> Iterator[Fleet]:
    """The example's fleet. It is stopped whatever happens, and its folder stays only after a failure."""
    folder = Path(tempfile.mkdtemp(prefix="convoy-bench-"))
    fleet = Fleet(folder, save(example, folder))
    try:
        convoy("fleet", "up", folder / "fleet.toml", "--dir", fleet.directory)
        yield fleet
    except BaseException:
        print(f"The fleet's logs and data are kept in {fleet.directory}", file=sys.stderr)
        raise
    finally:
        if fleet.directory.exists():
            convoy("fleet", "down", "--dir", fleet.directory)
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
