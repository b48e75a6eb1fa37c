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
            raise lacks_rows(status)
        plan = self._job_of(status).plan
        return Result(
            plan,
            self.blocks_of(status.id),
            min(status.served_step or 0, status.saved_step),
            selection,
            status.id,
            status.batch,
            status.stopped_by,
            status.state,
            status.error,
            status.warnings.copy,
            Inputs(plan, self._interface_of) if inputs else None,
            on_one_host=status.on_one_host,
            start_from=status.start_from,
        )

    @functools.cached_property
    def _interfaces(self) -> dict[tuple[str, str], Interface]:
        """By supplier and SHA-256, so that a batch's runs need not each ask for them."""
        return {}

    def _offer_own(self, model: str) -> None:
        """Brokers know the interface of a customer's own model only while it is hosted."""
        self.own_host.host_again([model])

    def _interface_of(self, supplier: str, unit: UnitSpec) -> Interface:
        if (key := (supplier, unit.sha256)) not in self._interfaces:
            self._offer_own(f"{supplier}/{unit.model}")
            offered = self.models()
            self._interfaces.update({(m.supplier, m.sha256): m for m in offered.models + offered.older})
        if key not in self._interfaces:
            raise Refused(
                f"the inputs of {unit.name} cannot be worked out, as {supplier} no longer offers the build "
                f"{unit.sha256[:12]} of {unit.model}; ask for the result without inputs"
            )
        return self._interfaces[key]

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

        result = self._selecting(signals, start_s, stop_s, every, partial, inputs)
        return BatchTable(in_parallel(result, self.status(target), at_once=JOBS_AT_ONCE), partial)

    def _selecting(
        self,
        signals: str | Iterable[str],
        start_s: float | None,
        stop_s: float | None,
        every: int,
        partial: bool,
        inputs: bool,
    ) -> Callable[[RunStatus], "Result"]:
        """`result` with the same options for every run."""
        return functools.partial(
            self.result,
            signals=patterns_of(signals),
            start_s=start_s,
            stop_s=stop_s,
            every=every,
            partial=partial,
            inputs=inputs,
        )

    def blocks_of(self, run_id: str) -> Callable[[int], Iterator[tuple[int, int, bytes]]]:
        """A function that, given a step, streams the run's saved rows from there: see `result.Blocks`."""
        from convoy.wire.jobs.fetch_rows import stream

        return functools.partial(
            stream, lambda step: self.session.ask(requests.GetRows(str(run_id), step), requests.Rows)
        )


def patterns_of(signals: str | Iterable[str]) -> tuple[str, ...]:
    return tuple(map(str, (signals,) if isinstance(signals, str) else signals))


def lacks_rows(run: RunStatus) -> Unfinished:
    return Unfinished(f"{_unfinished(run)}; ask for a partial result (--partial) to get the saved rows")


def _unfinished(run: RunStatus) -> str:
    """Why a run has no whole result."""
    rows = "" if run.saved_step is None else f", with {run.saved_step + 1:,} of {run.steps + 1:,} rows saved"
    if run.confirmed_step is not None:
        rows += f" and {run.confirmed_step + 1:,} confirmed"
    return f"{run.name} ({run.id}) {unfinished(run.state)}{rows}"
