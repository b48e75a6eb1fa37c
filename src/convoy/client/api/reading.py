"""Fetching the values of runs."""

import functools
import time
from collections.abc import Callable, Iterable, Iterator
from os import PathLike
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

from convoy.client.api.following import JOBS_AT_ONCE, POLL_S, Following, Target
from convoy.client.files import Format, Written, destinations, is_one_table
from convoy.client.parallel import in_parallel
from convoy.errors import Refused, Unavailable
from convoy.wire import requests
from convoy.wire.status import RunStatus

if TYPE_CHECKING:
    from convoy.client.batch_table import BatchTable
    from convoy.client.result import Result

_CONFIRM_S = 10.0

T = TypeVar("T")


class Reading(Following):
    """The calls that give rows."""

    def result(
        self,
        run: Target,
        *,
        signals: str | Iterable[str] = (),
        start_s: float | None = None,
        stop_s: float | None = None,
        every: int = 1,
        partial: bool = False,
    ) -> "Result":
        """A run's values, to read with `.table()`, `.dataframe()`, `.batches()` or `.write(path)`.

        With `partial`, a run that has not finished gives the rows that it has saved.
        """
        from convoy.client.result import Result
        from convoy.client.selection import Selection

        selection = Selection(patterns_of(signals), start_s, stop_s, every)
        status = run if isinstance(run, RunStatus) else self.run(run)
        deadline_s = time.monotonic() + self.session.timeout_s
        while status.saved_step is None:
            if time.monotonic() > deadline_s:
                raise Unavailable(
                    f"{status.name} cannot be read: it waits for {', '.join(status.waiting_for)}"
                )
            time.sleep(POLL_S)
            status = self.run(status.id)
        if status.state != "finished" and not partial:
            raise Refused(
                f"{_unfinished(status)}; ask for a partial result (--partial) to get the saved rows"
            )
        last_step = self._confirmed(status, status.saved_step)
        return Result(
            self.job(status.id).plan,
            self.blocks_of(status.id),
            last_step,
            selection,
            status.id,
            status.batch,
            status.stopped_by,
        )

    def _confirmed(self, status: RunStatus, saved_step: int) -> int:
        """The last of these saved rows that can be had. A snapshot's get a moment to be confirmed."""
        deadline_s, served_step = time.monotonic() + _CONFIRM_S, status.served_step or 0
        while served_step < saved_step and status.state == "running" and time.monotonic() < deadline_s:
            time.sleep(POLL_S)
            status = self.run(status.id)
            served_step = max(served_step, status.served_step or 0)
        return min(served_step, saved_step)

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
    ) -> list[Written]:
        """Write the target's results into the folder `output`, or into the one file `output`.

        Several runs in one file are laid out as by `batch_table`. A run that is refused does not
        keep the others back: its entry has an `error`.
        """
        runs, wanted = self.status(target), patterns_of(signals)

        def attempt(run: RunStatus, use: Callable[["Result"], T]) -> T | Written:
            try:
                result = self.result(
                    run, signals=wanted, start_s=start_s, stop_s=stop_s, every=every, partial=partial
                )
                return use(result)
            except Refused as error:
                return Written(run.name, run.id, error=str(error))

        if is_one_table(Path(output), len(runs), format):
            from convoy.client.batch_table import BatchTable

            found = in_parallel(lambda run: attempt(run, lambda result: result), runs, at_once=JOBS_AT_ONCE)
            results = [each for each in found if not isinstance(each, Written)]
            done = iter(BatchTable(results).write(output) if results else ())
            written = [each if isinstance(each, Written) else next(done) for each in found]
        else:
            paths = destinations(Path(output), [run.name for run in runs], format)
            written = in_parallel(
                lambda run, path: attempt(run, lambda result: result.write(path)), runs, paths
            )
        if written and all(each.error for each in written):
            raise Refused(written[0].error)
        return written

    def batch_table(
        self,
        target: Target,
        *,
        signals: str | Iterable[str] = (),
        start_s: float | None = None,
        stop_s: float | None = None,
        every: int = 1,
        partial: bool = False,
    ) -> "BatchTable":
        """All the target's runs as one table, with their names and parameters as columns."""
        from convoy.client.batch_table import BatchTable

        wanted = patterns_of(signals)

        def result(run: RunStatus) -> "Result":
            return self.result(
                run, signals=wanted, start_s=start_s, stop_s=stop_s, every=every, partial=partial
            )

        return BatchTable(in_parallel(result, self.status(target), at_once=JOBS_AT_ONCE))

    def blocks_of(self, run_id: str) -> Callable[[int], Iterator[tuple[int, int, bytes]]]:
        """A function that, given a step, streams the run's saved rows from there: see `result.Blocks`."""
        from convoy.wire.pages import stream

        return functools.partial(
            stream, lambda step: self.session.ask(requests.GetRows(run_id, step), requests.Rows)
        )


def patterns_of(signals: str | Iterable[str]) -> tuple[str, ...]:
    return (signals,) if isinstance(signals, str) else tuple(signals)


def _unfinished(run: RunStatus) -> str:
    """Why a run has no whole result."""
    how = {"failed": "has failed", "cancelled": "was cancelled"}.get(run.state, f"is {run.state}")
    rows = "" if run.saved_step is None else f", with {run.saved_step + 1:,} of {run.steps + 1:,} rows saved"
    if run.confirmed_step is not None:
        rows += f" and {run.confirmed_step + 1:,} confirmed"
    return f"{run.name} ({run.id}) {how}{rows}"
