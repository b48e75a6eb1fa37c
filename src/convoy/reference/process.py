"""One scenario's models in a child process, which pipes its rows back.

So a model's crash or hang fails one scenario, what it prints goes to standard error, and nothing that it does
to its process reaches the next scenario or the writers.
"""

import os
import subprocess
import sys
import tempfile
import threading
from collections.abc import Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from zlib import crc32

import msgspec

from convoy.errors import ConvoyError
from convoy.fmi.package.model import Model
from convoy.fmi.run import progress
from convoy.fmi.sandbox import child_programs, environment, trouble
from convoy.reference.child import (
    AGAIN_FILE,
    DIFFERING_FILE,
    ERROR_FILE,
    ORDER_FILE,
    PROGRESS_FOLDER,
    SEARCH_FILE,
    STOP_FILE,
    WARNINGS_FILE,
)
from convoy.reference.in_runners import ended, hosts_would_contain
from convoy.scenario.model.interface import CELL_BYTES
from convoy.scenario.model.plan import Plan
from convoy.scenario.semantics.init_search import Search, Symptom
from convoy.scenario.semantics.stop_watch import Stop
from convoy.text import listed
from convoy.wire.messages.status import Warnings

_READ_BYTES = 1 << 20
HANG_TIMEOUT_S = 60.0
_LOOKS = 10  # at the units' progress, in one hang timeout


class _Stopped(Exception):
    """Leaves the loop when the run ends early."""

    def __init__(self, stop: Stop) -> None:
        self.stop = stop


class _Again(Exception):
    """New processes are needed, whose models are initialised so."""

    def __init__(self, search: Search, open_units: set[str], differing_builds: set[str]) -> None:
        self.search, self.open_units, self.differing_builds = search, open_units, differing_builds


class Counted:
    """The units' warnings up to a step. They are complete once that step's row has been read."""

    def __init__(self, last_step: int) -> None:
        self.last_step = last_step
        self.warnings: dict[str, Warnings] = {}

    def read(self, plan: Plan, scratch: str) -> None:
        self.warnings.clear()
        if (file := Path(scratch, WARNINGS_FILE)).exists():
            found = msgspec.msgpack.decode(file.read_bytes(), type=dict[str, Warnings])
            self.warnings.update((name, found[name]) for name in plan.units if name in found)


def find_stop(plan: Plan, models: Mapping[str, Model], hang_timeout_s: float) -> Stop | None:
    """Runs a plan that can end early. None if it fails or reaches its stop time."""
    try:
        for _ in blocks(plan, models, hang_timeout_s, 0) if plan.endings else ():
            pass
    except _Stopped as stopped:
        return stopped.stop
    except ConvoyError:
        pass
    return None


def blocks(
    plan: Plan,
    models: Mapping[str, Model],
    hang_timeout_s: float,
    _first_wanted: int,
    counted: Counted | None = None,
) -> Iterator[tuple[int, int, bytes]]:
    """All the plan's rows, as `client.result.Blocks`. `models` is keyed by SHA-256."""
    how, given, row_bytes = _Again(Search(), set(), set()), 0, plan.row_cells * CELL_BYTES
    given_sum = 0
    while True:
        own_sum = 0  # of this attempt's rows, as far as those are given
        try:
            for step, count, rows in _attempt(plan, models, hang_timeout_s, how, counted or Counted(0)):
                known_bytes = (given - step) * row_bytes  # an earlier attempt may have got further
                own_sum = crc32(rows[:known_bytes], own_sum)
                if step + count >= given and own_sum != given_sum:
                    raise _unlike(plan, how)
                if step + count > given:
                    own_sum = given_sum = crc32(rows[known_bytes:], own_sum)
                    yield given, step + count - given, rows[known_bytes:]
                    given = step + count
            return
        except _Again as again:
            how = again
        except _Stopped:
            if own_sum != given_sum:
                raise _unlike(plan, how) from None
            raise


def _unlike(plan: Plan, how: _Again) -> ConvoyError:
    """For a scenario that began again, and did not repeat the rows that it had given."""
    if not how.open_units:
        return ConvoyError(f"{plan.name}: it had to begin again, and gave other rows than at first")
    return ConvoyError(
        f"{plan.name}: {listed(sorted(how.open_units))} turned out open, and the earlier rows were others on "
        "this machine's clock than on the run's. A model whose rows follow its clock must stay contained"
    )


def _attempt(
    plan: Plan, models: Mapping[str, Model], hang_timeout_s: float, how: _Again, counted: Counted
) -> Iterator[tuple[int, int, bytes]]:
    row_bytes = plan.row_cells * CELL_BYTES
    with tempfile.TemporaryDirectory(prefix="convoy-reference-") as scratch:
        order = (
            plan,
            models,
            how.search,
            how.open_units,
            how.differing_builds,
            counted.last_step,
            hang_timeout_s,
        )
        Path(scratch, ORDER_FILE).write_bytes(msgspec.msgpack.encode(order))
        Path(scratch, PROGRESS_FOLDER).mkdir()
        child = subprocess.Popen(
            [sys.executable, "-P", "-m", "convoy.reference.child", scratch],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            env=environment.for_models(),
        )
        watch = _Watch(child, Path(scratch, PROGRESS_FOLDER), hang_timeout_s)
        with child:
            assert child.stdout
            try:
                step = 0
                while row_bytes and step <= plan.steps:
                    wanted = min(max(_READ_BYTES // row_bytes, 1), plan.steps + 1 - step)
                    rows = child.stdout.read(wanted * row_bytes)
                    if not (count := len(rows) // row_bytes):
                        break
                    if step + count > plan.steps:  # its reader asks for no more, which kills the child
                        with suppress(subprocess.TimeoutExpired):
                            child.wait(hang_timeout_s * len(plan.units))  # they end in turn
                    counted.read(plan, scratch)
                    yield step, count, rows[: count * row_bytes]
                    step += count
                status = child.wait()
            finally:
                watch.stop()
                child.kill()
                child.wait()
                child_programs.bury(Path(scratch))
        if (again := Path(scratch, AGAIN_FILE)).exists():
            open_units = msgspec.msgpack.decode(again.read_bytes(), type=set[str])
            raise _Again(_last_attempt(scratch), open_units, how.differing_builds)
        if (differing := Path(scratch, DIFFERING_FILE)).exists():
            build = differing.read_text()
            if build not in how.differing_builds and hosts_would_contain(models[build]):
                raise _Again(_last_attempt(scratch), how.open_units, how.differing_builds | {build})
        if (error := Path(scratch, ERROR_FILE)).exists():
            raise ConvoyError(f"{plan.name}: {error.read_text()}")
        if (stop := Path(scratch, STOP_FILE)).exists():
            raise _Stopped(msgspec.msgpack.decode(stop.read_bytes(), type=Stop))
        if code := trouble.error_of(status):
            raise ConvoyError(f"{plan.name}: this machine failed a call of a model: {os.strerror(code)}")
        if status or row_bytes:
            deed = f"hung for {hang_timeout_s:g} s" if watch.hung else ended(status)
            if call := watch.call():
                search = _last_attempt(scratch)
                kind = "hung" if watch.hung else "crashed"
                if not call.step and search.is_worth_repeating(
                    plan, Symptom(plan.units[call.unit_index], kind, "reading")
                ):
                    raise _Again(search, how.open_units, how.differing_builds)
                raise ConvoyError(f"{plan.name}: {plan.units[call.unit_index]} {deed} at step {call.step}")
            raise ConvoyError(f"{plan.name}: a model {deed} at step {step} or later")
        counted.read(plan, scratch)
        yield 0, plan.steps + 1, b""  # no unit has an output


def _last_attempt(scratch: str) -> Search:
    return msgspec.msgpack.decode(Path(scratch, SEARCH_FILE).read_bytes(), type=Search)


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
