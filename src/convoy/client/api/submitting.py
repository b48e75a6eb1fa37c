"""Checking, forecasting and submitting scenarios."""

import itertools
import operator
import os
import secrets
from collections.abc import Iterable, Sequence
from os import PathLike
from pathlib import Path
from typing import TYPE_CHECKING, Any

from msgspec.structs import replace

from convoy.client.api.following import JOBS_AT_ONCE, Following, Target
from convoy.client.base.parallel import in_parallel
from convoy.errors import Refused, Unavailable
from convoy.scenario.model.definition import Original, Scenario
from convoy.wire.formats import packed_batch
from convoy.wire.formats.records import Job
from convoy.wire.messages import requests
from convoy.wire.messages.status import ENDED, RunStatus

if TYPE_CHECKING:
    from convoy.client.progress.forecast import Forecast
    from convoy.client.progress.pace import Conditions

Source = str | PathLike[str] | Scenario
"""A scenario file, a folder of them, or a scenario built in Python."""


def load_scenarios(sources: Source | Iterable[Source], *, set: Iterable[str] = ()) -> list[Scenario]:
    """Every scenario of the sources, in order. A sweep gives many.

    Each text in `set` is a `KEY=VALUE` that changes every file, as `--set` does.
    """
    from convoy.scenario.read.file import load_all

    listed = [sources] if isinstance(sources, str | PathLike | Scenario) else sources
    overlays = [set] if isinstance(set, str) else list(set)
    scenarios: list[Scenario] = []
    for built, some in itertools.groupby(listed, lambda source: isinstance(source, Scenario)):
        alike: list[Any] = list(some)
        if built and overlays:
            raise Refused("set changes only files; change a Scenario with msgspec.structs.replace")
        files = (file for path in alike for file in files_of(Path(path)))
        scenarios += alike if built else load_all(files, overlays)
    return scenarios


def files_of(path: Path) -> list[Path]:
    files = sorted(path.glob("[!.]*.[tT][oO][mM][lL]")) if os.path.isdir(path) else [path]
    if not files:
        raise Refused(f"{path}: this folder holds no .toml file")
    return files


class Submitting(Following):
    """The calls that take scenarios, and `explain`, which forecasts them once they run."""

    def check(self, scenarios: Source | Iterable[Source], *, scouts: bool = True) -> requests.Checked:
        """All that `submit` checks, with nothing stored or run. The reply has each scenario as resolved."""
        loaded = self.own_host.host(load_scenarios(scenarios))
        request = requests.Check(packed_batch.pack_scenarios(loaded), bool(scouts), jobs=True)
        checked = self.session.ask(request, requests.Checked)
        jobs = packed_batch.unpack_jobs(checked.packed_jobs, packed_batch.shared_tables(loaded))
        return requests.Checked(checked.notes, checked.result_bytes, jobs=jobs)

    def submit(
        self,
        scenarios: Source | Iterable[Source],
        *,
        priority: int = 0,
        scouts: bool = True,
        key: str | None = None,
        cold: bool = False,
        name: str | None = None,
    ) -> requests.Submitted:
        """Submit all the scenarios as one batch, or none. A `key` used before gets its batch back.

        With `cold`, no earlier run's rows serve as guesses. A `name` is a target from then on, which
        stands for the company's newest batch so named. A model that is named by its path is hosted here
        until this client is closed.
        """
        key = str(key or secrets.token_hex(16))
        advice = f"To try again with no risk of a second batch, use the key {key}"
        return self._submit(scenarios, priority, scouts, key, advice, cold, name)

    def _submit(
        self,
        scenarios: Source | Iterable[Source],
        priority: int,
        scouts: bool,
        key: str,
        advice: str,
        cold: bool = False,
        name: str | None = None,
    ) -> requests.Submitted:
        """`advice` is for a caller who gets no answer."""
        name = None if name is None else str(name)
        packed = packed_batch.pack_scenarios(self.own_host.host(load_scenarios(scenarios)))
        try:
            request = requests.Submit(key, packed, operator.index(priority), bool(scouts), bool(cold), name)
            return self.session.ask(request, requests.Submitted)
        except Unavailable as error:
            raise Unavailable(f"{error}\n{advice}") from None

    def rerun(
        self,
        target: Target | Sequence[Target],
        *,
        current_models: bool = False,
        priority: int = 0,
        scouts: bool = True,
    ) -> requests.Submitted:
        """Submit the target's runs again, on the same model builds and platforms, which gives the same bits.

        One that gives others fails. This waits for runs that have not ended, as it needs all their rows.
        With `current_models` they run at once, on what the suppliers offer today.
        """
        from convoy.scenario.resolve.unresolve import pinned

        targets = [target] if isinstance(target, Target) else list(target)
        known = [each for each in targets if isinstance(each, RunStatus)]
        is_listed = not isinstance(target, Target) and len(known) == len(targets)
        runs = self.reached(known if is_listed else self.status(*targets))
        going = [run for run in runs if run.state not in ENDED]
        if going and not current_models:
            ended = {run.id: run for run in self.wait(*going)}
            runs = [ended.get(run.id, run) for run in runs]
        jobs = self.jobs(runs)
        scenarios = [pinned(job.plan, current_models=current_models) for job in jobs]
        if not current_models:
            originals = in_parallel(self._original, runs, jobs, at_once=JOBS_AT_ONCE)
            scenarios = [replace(each, original=own) for each, own in zip(scenarios, originals, strict=True)]
        scouts = scouts and all(job.scouts for job in jobs)
        advice = "Before you try again, see with `convoy batches` whether this rerun has made a batch"
        return self._submit(scenarios, priority, scouts, secrets.token_hex(16), advice)

    def _original(self, run: RunStatus, job: Job) -> Original:
        """An unfinished rerun hands on its own, or the next would pass with the same wrong bits.

        A cancelled one does so only if that is the stricter measure. One that failed or is gone is none.
        """
        own = Original(run.id, run.state, -1 if run.served_step is None else run.served_step)
        if not (earlier := job.original) or run.state == "finished":
            return own
        if run.state == "failed" or own.last_step < 0:
            return earlier
        is_longer = earlier.state != "failed" and earlier.last_step >= own.last_step
        return earlier if (earlier.state == "finished" or is_longer) and self._has_rows(earlier.run) else own

    def _has_rows(self, run_id: str) -> bool:
        try:
            return bool(self.session.ask(requests.GetRows(run_id, limit_bytes=1), requests.Rows).blocks)
        except Refused:
            return False

    def explain(self, target: Target, *, delay_steps: int | None = None) -> "Forecast":
        """When the target's runs will finish, what limits them, and what a declared delay would save."""
        from convoy.client.progress.forecast import forecast, rivals

        runs = self.reached(self.status(target))
        others = rivals(runs[0], lambda batch: self.status(batch, brief=True)) if len(runs) == 1 else []
        return forecast(self.jobs(runs), runs, self._conditions(runs), delay_steps, others=others)

    def forecast(
        self, scenarios: Source | Iterable[Source], *, scouts: bool = True, delay_steps: int | None = None
    ) -> "Forecast":
        """Like `explain`, for scenarios that have not been submitted."""
        from convoy.client.progress.forecast import forecast

        jobs = self.check(scenarios, scouts=scouts).jobs
        return forecast(jobs, None, self._conditions(self.status()), delay_steps)

    def _conditions(self, earlier: Sequence[RunStatus]) -> "Conditions":
        from convoy.client.progress.pace import Conditions

        return Conditions.of(self.hosts(), self.models(), earlier)
