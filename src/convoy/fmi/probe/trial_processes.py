"""Runs a model's trials in new processes. The instances of a slow model initialise side by side."""

import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec
import psutil
from msgspec.structs import replace

from convoy.errors import Refused
from convoy.fmi.package import symbols
from convoy.fmi.probe.trial import OUTCOME, PASS, PROGRESS, Outcome, Pass, Task
from convoy.fmi.run import progress
from convoy.fmi.sandbox import child_programs, environment, trouble

SLOW_S = 1.0  # in one call of the model
_LOOK_S = 0.25
_LINE_BYTES = 4096
_MEMORY_SHARE = 0.5  # of what is free, that spares may take


class Processes:
    """Once a call proves slow, up to `spares` more instances are made at once, for the passes to come."""

    def __init__(self, folder: Path, timeout_s: float, spares: int) -> None:
        self.hung = False  # the last process did
        self._folder = folder
        self._timeout_s = timeout_s
        self._allowed = self._wanted = spares
        self._spares: list[_Child] = []

    def run(self, task: Task, passes: Sequence[Pass]) -> list[Outcome]:
        """`task` has no pass of its own. Once one has crashed or hung, the rest are taken to do the same."""
        outcomes: list[Outcome] = []
        while left := list(passes[len(outcomes) :]):
            if outcomes and left[0].steps is None:
                left[0] = replace(left[0], steps=max(outcomes[-1].rows, default=0))
            found, ending = self._run_one(task, left[0])
            if self._wanted < self._allowed and not (found and found.rows) and not self.hung:
                self.close()  # it may have a licence for only one instance
                self._allowed = self._wanted = 0
            else:
                outcomes += [found] if found else [Outcome(problem=ending) for _ in left]
        return outcomes

    def close(self) -> None:
        while self._spares:
            self._spares.pop().end()

    def _run_one(self, task: Task, one: Pass) -> tuple[Outcome | None, str]:
        """What the process reported, and how it ended."""
        if self._spares and self._spares[0].task != task:
            self.close()
            self._wanted = self._allowed
        if self._spares:
            child = self._spares.pop(0)
            child.give(one)
        else:
            child = _Child(replace(task, one=one), self._folder)
        try:
            ending = child.wait(self._timeout_s, lambda size_bytes: self._add_spares(task, size_bytes))
        finally:
            child.end()
        self.hung = child.hung
        return child.outcome(), ending

    def _add_spares(self, task: Task, size_bytes: int) -> None:
        room = int(_MEMORY_SHARE * psutil.virtual_memory().available / max(size_bytes, 1))
        if count := min(self._wanted, room):
            self._wanted = 0
            self._spares += (_Child(task, self._folder) for _ in range(count))


class _Child:
    """One `convoy.fmi.probe.trial`."""

    def __init__(self, task: Task, parent: Path) -> None:
        self.task = task
        self.hung = False
        self.folder = Path(tempfile.mkdtemp(dir=parent))
        (self.folder / "task").write_bytes(msgspec.msgpack.encode(task))
        (self.folder / PROGRESS).write_bytes(b"")
        command, quiet = [sys.executable, "-P", "-m", "convoy.fmi.probe.trial"], subprocess.DEVNULL
        self._errors = tempfile.TemporaryFile(dir=parent)  # noqa: SIM115  `end` closes it
        self._process = subprocess.Popen(
            command,
            cwd=self.folder,
            env=environment.for_models(),
            stdin=quiet,
            stdout=quiet,
            stderr=self._errors,
            process_group=0,
        )

    def give(self, one: Pass) -> None:
        (self.folder / "draft").write_bytes(msgspec.msgpack.encode(one))
        (self.folder / "draft").rename(self.folder / PASS)

    def wait(self, timeout_s: float, on_slow: Callable[[int], None]) -> str:
        """Says how it ended. `on_slow` gets its size in bytes. Raises OSError and Refused."""
        # A wait with a timeout would poll, and add up to 50 ms.
        ended = threading.Event()
        watch = threading.Thread(target=self._watch, args=(ended, timeout_s, on_slow))
        watch.start()
        try:
            status = self._process.wait()
        finally:
            ended.set()
            watch.join()
        trouble.raise_if_ended_by(status)
        if status == symbols.UNBOUND_STATUS:
            raise Refused(self._last_words())
        if self.hung:
            return f"it hung for {timeout_s:g} s"
        return (
            f"it crashed ({signal.strsignal(-status)})" if status < 0 else f"it exited with status {status}"
        )

    def _last_words(self) -> str:
        self._errors.seek(max(self._errors.seek(0, os.SEEK_END) - _LINE_BYTES, 0))
        line = self._errors.read().decode(errors="replace").rstrip().rpartition("\n")[2]
        return (
            re.sub(r"/\S*/unit-\w+/fmu/", "its ", line) or f"it exited with status {symbols.UNBOUND_STATUS}"
        )

    def outcome(self) -> Outcome | None:
        path = self.folder / OUTCOME
        return msgspec.msgpack.decode(path.read_bytes(), type=Outcome) if path.exists() else None

    def end(self) -> None:
        self._process.kill()
        self._process.wait()
        child_programs.bury(self.folder)
        self._errors.close()

    def _watch(self, ended: threading.Event, timeout_s: float, on_slow: Callable[[int], None]) -> None:
        before, still_s = None, 0.0
        look_s = min(_LOOK_S, timeout_s / 10)
        while still_s < timeout_s:  # counted in looks, so that a pause of the whole machine is no hang
            if ended.wait(look_s):
                return
            now = progress.read_file(self.folder / PROGRESS)
            before, still_s = now, still_s + look_s if now == before else 0.0
            if now.unit_index >= 0 and still_s >= SLOW_S:
                with suppress(psutil.Error, OSError):
                    process = psutil.Process(self._process.pid)
                    # One that only queues for a core would gain nothing from company.
                    if process.status() == psutil.STATUS_SLEEPING or process.cpu_times().user > 2 * SLOW_S:
                        on_slow(process.memory_info().rss)
        self.hung = True
        with suppress(ProcessLookupError):
            os.killpg(self._process.pid, signal.SIGKILL)
