"""Writing the results of a run or a batch to files."""

import functools
import threading
from collections.abc import Callable, Container, Iterable, Sequence
from os import PathLike
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

from convoy.client.api.following import JOBS_AT_ONCE, Target, unreadable
from convoy.client.api.reading import Reading, Unfinished, lacks_rows
from convoy.client.base.files import Format, Written, is_one_table, stopping
from convoy.client.base.parallel import RUNS_AT_ONCE, in_parallel
from convoy.client.batches.folder import Owner, destinations, set_aside
from convoy.errors import ConvoyError, Refused, Unavailable
from convoy.wire.messages.status import RunStatus

if TYPE_CHECKING:
    from convoy.client.results.result import Result

T = TypeVar("T")

_MOST_SILENCES = 3  # failed looks in succession, with no run read between them, that show all brokers are out


class Exporting(Reading):
    """The call that writes results."""

    def export(
        self,
        target: Target,
        output: str | PathLike[str],
        *,
        format: Format | None = None,
        signals: str | Iterable[str] = (),
        start_s: float | None = None,
        stop_s: float | None = None,
        every: int = 1,
        partial: bool = False,
        inputs: bool = False,
        units: bool = False,
    ) -> list[Written]:
        """Write the target's results into the folder `output`, or into the one file `output`.

        Several runs in one file are laid out as by `batch_table`. A run that cannot be written does not
        keep the others back: its entry has an `error`, and an earlier file in its place is set aside.
        """
        runs, output = self._within_reach(self.status(target)), Path(output)
        result_of = self._selecting(signals, start_s, stop_s, every, partial, inputs)

        def look(ids: Container[str]) -> list[RunStatus]:
            batch = self.status(runs[0].batch, brief=True)
            return self._within_reach([run for run in batch if run.id in ids])

        attempts = _Attempts(runs, result_of, look)
        if not partial:  # most of a large batch may wait, so these are not asked about again
            attempts.errors |= {run.id: lacks_rows(run) for run in runs if run.state == "queued"}
        if is_one_table(output, len(runs), format):
            return _as_table(attempts, output, partial, units)
        paths = destinations(output, [Owner(run.name, run.id, run.batch) for run in runs], format)
        return _as_files(attempts, paths, is_folder=paths != [output], units=units)


class _Attempts:
    """Tries each run's result, and keeps the errors."""

    def __init__(
        self,
        runs: Sequence[RunStatus],
        result_of: Callable[[RunStatus], "Result"],
        look: Callable[[Container[str]], Sequence[RunStatus]],
    ) -> None:
        """`look` gives the statuses of some runs, once those that are out of reach have been waited for."""
        self.runs = runs
        self.errors: dict[str, ConvoyError] = {}
        self._result_of, self._look = result_of, look
        self._unreadable = _unreadable(runs)
        self._looking = threading.Lock()
        self._looks = self._silences = 0

    def attempt(self, run: RunStatus, use: Callable[["Result"], T]) -> T | None:
        if run.id in self.errors:
            return None
        if run.id in self._unreadable:
            self.errors[run.id] = Unavailable(self._unreadable[run.id])
            return None
        try:
            found = use(self._result_of(run))
        except ConvoyError as error:
            self.fail(run.id, error)
            return None
        self._silences = 0
        return found

    def fail(self, run_id: str, error: ConvoyError) -> None:
        if stopping.is_set():
            raise error
        self.errors[run_id] = error
        if isinstance(error, Unavailable):
            looks = self._looks
            with self._looking:
                if looks == self._looks:  # threads that fail together share one
                    self._look_again()
                    self._looks += 1

    def _look_again(self) -> None:
        """Brokers have gone since the start. Without this, each of their runs would wait for them in turn."""
        left = [run for run in self.runs if run.id not in self.errors and run.id not in self._unreadable]
        if not left:
            return
        try:
            self._unreadable |= _unreadable(self._look({run.id for run in left}))
            self._silences = 0
        except ConvoyError as error:
            self._silences += 1
            if self._silences >= _MOST_SILENCES:
                reason = str(error).partition("\n")[0]
                self._unreadable |= {run.id: f"{run.name} ({run.id}) was not read: {reason}" for run in left}

    def failure(self, run: RunStatus) -> Written:
        text = str(self.errors[run.id])
        is_named = text.startswith((f"{run.name} ({run.id})", f"{run.name}: "))
        return Written(run.name, run.id, error=text if is_named else f"{run.name} ({run.id}): {text}")

    def raise_if_refused(self) -> None:
        """If nothing was written and what was asked is to blame, as with a misspelt signal."""
        errors = [self.errors.get(run.id) for run in self.runs]
        for error in errors if all(errors) else ():
            if isinstance(error, Refused) and not isinstance(error, Unfinished):
                raise error


def _unreadable(runs: Sequence[RunStatus]) -> dict[str, str]:
    return {run.id: unreadable(run) for run in runs if run.is_out_of_reach}


def _as_table(attempts: _Attempts, output: Path, partial: bool, units: bool) -> list[Written]:
    from convoy.client.batches.batch_table import BatchTable

    runs, done = attempts.runs, {}
    while left := [run for run in runs if run.id not in attempts.errors]:
        found = in_parallel(lambda run: attempts.attempt(run, lambda made: made), left, at_once=JOBS_AT_ONCE)
        if not (results := [each for each in found if each]):
            break
        table = BatchTable(results, partial)
        try:
            done = {each.run: each for each in table.write(output, units=units)}
            break
        except ConvoyError as error:  # its first rows are in the file, so that is begun again without it
            if table.unread is None or table.unread.run is None:
                raise
            attempts.fail(table.unread.run, error)
    attempts.raise_if_refused()
    written = [done.get(run.id) or attempts.failure(run) for run in runs]
    if not done:
        set_aside(output, [run.id for run in runs], written[-1])
    return written


def _as_files(attempts: _Attempts, paths: Sequence[Path], is_folder: bool, units: bool) -> list[Written]:
    runs, writing = attempts.runs, threading.Semaphore(RUNS_AT_ONCE)

    def write(path: Path, result: "Result") -> Written:
        with writing:
            return result.write(path, units=units)

    # Many are asked for at once, so that those whose brokers are out wait for them side by side.
    done = in_parallel(
        lambda run, path: attempts.attempt(run, functools.partial(write, path)),
        runs,
        paths,
        at_once=JOBS_AT_ONCE,
    )
    attempts.raise_if_refused()
    written = [each or attempts.failure(run) for run, each in zip(runs, done, strict=True)]
    cleared = [
        set_aside(path, [run.id], each)
        for run, path, each in zip(runs, paths, written, strict=True)
        if each.error and is_folder
    ]
    if len(runs) == 1 and attempts.errors and not any(cleared):
        raise attempts.errors[runs[0].id]
    return written
