"""Fetching the values of runs."""

import functools
import operator
import time
from collections.abc import Callable, Iterable, Iterator
from typing import TYPE_CHECKING

from convoy.client.api.following import JOBS_AT_ONCE, POLL_S, Following, Target, unreadable
from convoy.client.base.parallel import in_parallel
from convoy.client.base.wording import unfinished
from convoy.errors import Refused, Unavailable
from convoy.scenario.model.interface import Interface
from convoy.scenario.model.plan import UnitSpec
from convoy.wire.messages import requests
from convoy.wire.messages.status import ENDED, RunStatus

if TYPE_CHECKING:
    from convoy.client.batches.batch_table import BatchTable
    from convoy.client.results.result import Result

_CONFIRM_S = 10.0


class Unfinished(Refused):
    """A whole result was asked of a run that has none."""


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
        inputs: bool = False,
    ) -> "Result":
        """A run's values, to read with `.table()`, `.dataframe()`, `.batches()` or `.write(path)`.

        With `partial`, a run that has not finished gives the rows that it has saved. With `inputs`, each
        connected input is a signal too, with what its unit was given for the row's step.
        """
        from convoy.client.results.inputs import Inputs
        from convoy.client.results.result import Result
        from convoy.client.results.selection import Selection

        start_s, stop_s = (None if each is None else float(each) for each in (start_s, stop_s))
        selection = Selection(patterns_of(signals), start_s, stop_s, operator.index(every), bool(inputs))
        status = run if isinstance(run, RunStatus) and run.state in ENDED else self.run(run)
        deadline_s = time.monotonic() + self.session.timeout_s
        while status.saved_step is None:
            if not status.is_out_of_reach:
                raise Unfinished(unreadable(status))
            if time.monotonic() > deadline_s:
                raise Unavailable(unreadable(status))
            time.sleep(POLL_S)
            status = self.run(status.id)
        if status.state != "finished" and not partial:
            raise Unfinished(
                f"{_unfinished(status)}; ask for a partial result (--partial) to get the saved rows"
            )
        last_step = self._confirmed(status, status.saved_step)
        plan = self._job_of(status).plan
        return Result(
            plan,
            self.blocks_of(status.id),
            last_step,
            selection,
            status.id,
            status.batch,
            status.stopped_by,
            status.state,
            status.error,
            status.warnings.copy,
            Inputs(plan, self._interface_of) if inputs else None,
        )

    @functools.cached_property
    def _interfaces(self) -> dict[tuple[str, str], Interface]:
        """By supplier and SHA-256, so that a batch's runs need not each ask for them."""
        return {}

    def _interface_of(self, supplier: str, unit: UnitSpec) -> Interface:
        if (key := (supplier, unit.sha256)) not in self._interfaces:
            offered = self.models()
            self._interfaces.update({(m.supplier, m.sha256): m for m in offered.models + offered.older})
        if key not in self._interfaces:
            raise Refused(
                f"the inputs of {unit.name} cannot be worked out, as {supplier} no longer offers the build "
                f"{unit.sha256[:12]} of {unit.model}; ask for the result without inputs"
            )
        return self._interfaces[key]

    def _confirmed(self, status: RunStatus, saved_step: int) -> int:
        """The last of these saved rows that can be had. A snapshot's get a moment to be confirmed."""
        deadline_s, served_step = time.monotonic() + _CONFIRM_S, status.served_step or 0
        while served_step < saved_step and status.state == "running" and time.monotonic() < deadline_s:
            time.sleep(POLL_S)
            status = self.run(status.id)
            served_step = max(served_step, status.served_step or 0)
        return min(served_step, saved_step)

    def batch_table(
        self,
        target: Target,
        *,
        signals: str | Iterable[str] = (),
        start_s: float | None = None,
        stop_s: float | None = None,
        every: int = 1,
        partial: bool = False,
        inputs: bool = False,
    ) -> "BatchTable":
        """All the target's runs as one table, with their names and parameters as columns."""
        from convoy.client.batches.batch_table import BatchTable

        wanted = patterns_of(signals)

        def result(run: RunStatus) -> "Result":
            return self.result(
                run,
                signals=wanted,
                start_s=start_s,
                stop_s=stop_s,
                every=every,
                partial=partial,
                inputs=inputs,
            )

        return BatchTable(in_parallel(result, self.status(target), at_once=JOBS_AT_ONCE), partial)

    def blocks_of(self, run_id: str) -> Callable[[int], Iterator[tuple[int, int, bytes]]]:
        """A function that, given a step, streams the run's saved rows from there: see `result.Blocks`."""
        from convoy.wire.jobs.fetch_rows import stream

        return functools.partial(
            stream, lambda step: self.session.ask(requests.GetRows(str(run_id), step), requests.Rows)
        )


def patterns_of(signals: str | Iterable[str]) -> tuple[str, ...]:
    return tuple(map(str, (signals,) if isinstance(signals, str) else signals))


def _unfinished(run: RunStatus) -> str:
    """Why a run has no whole result."""
    rows = "" if run.saved_step is None else f", with {run.saved_step + 1:,} of {run.steps + 1:,} rows saved"
    if run.confirmed_step is not None:
        rows += f" and {run.confirmed_step + 1:,} confirmed"
    return f"{run.name} ({run.id}) {unfinished(run.state)}{rows}"
