"""The Python API. Every call blocks, may be made from any thread, and carries on through a failover."""

import functools
import itertools
import os
import secrets
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from os import PathLike
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self, TypeVar

from convoy.client import profile as profiles
from convoy.client.files import Format, Written, destinations, is_one_table
from convoy.client.parallel import RUNS_AT_ONCE, in_parallel
from convoy.client.session import Session
from convoy.client.tolerances import Amounts, Tolerances
from convoy.errors import Refused, Unavailable
from convoy.scenario.definition import Scenario, placed
from convoy.scenario.rules import Rules
from convoy.scenario.wording import quoted
from convoy.wire import packing, requests
from convoy.wire.jobs import fetch_job
from convoy.wire.records import Job
from convoy.wire.status import ENDED, HostStatus, RunStatus
from convoy.wire.verdicts import Judgement

if TYPE_CHECKING:
    from convoy.client.batch_table import BatchTable
    from convoy.client.comparison import Comparison
    from convoy.client.forecast import Forecast
    from convoy.client.pace import Conditions
    from convoy.client.report import Report
    from convoy.client.result import Result

Source = str | PathLike[str] | Scenario
"""A scenario file, a folder of them, or a scenario built in Python."""

Target = str | requests.Submitted | requests.BatchStatus | requests.Accepted | RunStatus
"""A batch or a run: its id or name, or what another call gave for it."""

TIMEOUT_S = 20.0
PATIENCE_S = 120.0
_CONFIRM_S = 10.0
_POLL_S = 0.2
_DIGESTS_AT_ONCE = 16
_JOBS_AT_ONCE = 32
_JUDGED_RUNS = 16  # in one request
_JUDGED_REQUESTS = 8
_PLOTTED_RUNS = 30
_BATCHES_SEARCHED = 100

T = TypeVar("T")
R = TypeVar("R", bound=requests.Reply)


def load_scenarios(sources: Source | Iterable[Source]) -> list[Scenario]:
    """Every scenario of the sources, in order. A sweep gives many."""
    from convoy.scenario.file import load_all

    listed = [sources] if isinstance(sources, str | PathLike | Scenario) else sources
    scenarios: list[Scenario] = []
    for built, some in itertools.groupby(listed, lambda source: isinstance(source, Scenario)):
        alike: list[Any] = list(some)
        scenarios += alike if built else load_all(file for path in alike for file in _files(Path(path)))
    return scenarios


def _files(path: Path) -> list[Path]:
    files = sorted(path.glob("[!.]*.toml")) if os.path.isdir(path) else [path]
    if not files:
        raise Refused(f"{path}: this folder holds no .toml file")
    return files


class Client:
    """A customer's or an operator's way to the brokers that a profile names.

    A *target* is the id of a run or a batch. Calls that only read also take `last` for your own newest batch,
    and a run's name for your newest run so named, or a colleague's if you have none. Calls raise `Refused`
    for bad input, and `Unavailable` when no broker has answered for `timeout_s`.
    """

    def __init__(self, profile: str | PathLike[str] | None = None, timeout_s: float = TIMEOUT_S) -> None:
        self.session = Session(profiles.load(profile), timeout_s)

    def close(self) -> None:
        self.session.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def request(self, request: requests.Request) -> requests.Reply:
        """Make any request of `convoy.wire.requests`, such as an operator's."""
        return self.session.ask(request, requests.Reply)

    def models(self) -> requests.Models:
        """What the suppliers offer to this customer."""
        return self.session.ask(requests.GetModels(), requests.Models)

    def hosts(self) -> list[HostStatus]:
        return self.session.ask(requests.GetHosts(), requests.Hosts).hosts

    def batches(self, *, deleted: bool = False) -> list[requests.BatchStatus]:
        """This customer's batches, oldest first; with `deleted`, those too."""
        return self.session.ask(requests.GetBatches(deleted), requests.Batches).batches

    def check(self, scenarios: Source | Iterable[Source], *, scouts: bool = True) -> requests.Checked:
        """All that `submit` checks, with nothing stored or run. The reply has each scenario as resolved."""
        loaded = load_scenarios(scenarios)
        request = requests.Check(packing.pack_scenarios(loaded), scouts, jobs=True)
        checked = self.session.ask(request, requests.Checked)
        jobs = packing.unpack_jobs(checked.packed_jobs, packing.shared_tables(loaded))
        return requests.Checked(checked.notes, checked.result_bytes, jobs=jobs)

    def submit(
        self,
        scenarios: Source | Iterable[Source],
        *,
        priority: int = 0,
        scouts: bool = True,
        key: str | None = None,
    ) -> requests.Submitted:
        """Submit all the scenarios as one batch, or none. A `key` used before gets its batch back."""
        packed = packing.pack_scenarios(load_scenarios(scenarios))
        key = key or secrets.token_hex(16)
        try:
            return self.session.ask(requests.Submit(key, packed, priority, scouts), requests.Submitted)
        except Unavailable as error:
            raise Unavailable(
                f"{error}\nTo try again with no risk of a second batch, use the key {key}"
            ) from None

    def rerun(
        self,
        target: Target | Sequence[RunStatus],
        *,
        current_models: bool = False,
        priority: int = 0,
        scouts: bool = True,
    ) -> requests.Submitted:
        """Submit the target's runs again, on the same model builds and platforms, which gives the same bits.

        With `current_models` they run on what the suppliers offer today.
        """
        from convoy.scenario.render import pinned

        jobs = self.jobs(self.status(target) if isinstance(target, Target) else target)
        scenarios = [pinned(job.plan, current_models=current_models) for job in jobs]
        return self.submit(scenarios, priority=priority, scouts=scouts and all(job.scouts for job in jobs))

    def failed(self, target: Target, *, limits: bool = False) -> list[RunStatus]:
        """The runs that ended without finishing; with `limits`, also those that broke one. For `rerun`."""
        runs = [run for run in self.status(target, brief=True) if run.state in ENDED]
        finished = [run for run in runs if run.state == "finished"]
        good = (
            {each.id for each in self.verdicts(finished).runs if each.passed}
            if limits
            else {run.id for run in finished}
        )
        return [run for run in runs if run.id not in good]

    def status(self, *targets: Target, brief: bool = False) -> list[RunStatus]:
        """The runs of the targets, or those of the newest batches.

        `brief` is quicker for a large batch: several runs may then come without `units`, `loops` and `moves`.
        """
        words = [_word(target) for target in targets]
        try:
            return self.statuses(words, brief=brief).runs
        except Refused:
            ids = [self._id_of(word) for word in words]
            if ids == words:
                raise
        return self.statuses(ids, brief=brief).runs

    def statuses(self, ids: Sequence[str] = (), *, brief: bool = False) -> requests.Statuses:
        """Like `status`, for ids only, and with the number of older runs that were left out."""
        return self.session.ask(
            requests.GetStatus(list(ids), brief),
            requests.Statuses,
            doubtful=lambda reply: reply.stale or any(run.saved_step is None for run in reply.runs),
        )

    def _id_of(self, target: str) -> str:
        if target == "last":
            return self.statuses([target], brief=True).runs[0].batch
        newest = self.statuses(brief=True)
        named = [run for run in newest.runs if run.name == target]
        own = [run for run in named if run.submitted_by == newest.asker]
        return (own or named)[-1].id if named else target

    def _ask_by_id(self, request: requests.Cancel | requests.Delete, reply: type[R]) -> R:
        """What cannot be undone takes no name, whose meaning a colleague's submission could change."""
        try:
            return self.session.ask(request, reply)
        except Refused:
            if (id := self._id_of(request.target)) == request.target:
                raise
        raise Refused(f"only an id can be cancelled or deleted; {quoted(request.target)} now stands for {id}")

    def run(self, target: Target) -> RunStatus:
        """The one run of a target."""
        runs = self.status(target)
        if len(runs) != 1:
            raise Refused(f"{_word(target)} is a batch of {len(runs)} runs; name one of them")
        return runs[0]

    def watch(self, *targets: Target, patience_s: float = PATIENCE_S) -> Iterator[list[RunStatus]]:
        """The targets' runs, a few times a second, until all have ended.

        A stalled run is waited for. The cluster may be silent for `patience_s`, as when all brokers restart.
        """
        runs: dict[str, RunStatus] = {}
        answered_s = time.monotonic()
        while True:
            asked_s = time.monotonic()
            open_ids = [run.id for run in runs.values() if run.state not in ENDED]
            try:
                fresh = self.statuses(open_ids).runs if runs else self.status(*targets)
            except Unavailable:
                if time.monotonic() - answered_s >= patience_s:
                    raise
                continue
            answered_s = time.monotonic()
            runs.update((run.id, run) for run in fresh)
            yield list(runs.values())
            if all(run.state in ENDED for run in runs.values()):
                return
            time.sleep(min(max(_POLL_S, 4 * (answered_s - asked_s)), 1.0 + len(fresh) / 1000))

    def wait(self, *targets: Target, patience_s: float = PATIENCE_S) -> list[RunStatus]:
        """The targets' runs, once all have ended. Look at each `state`: a failed run raises nothing."""
        runs: list[RunStatus] = []
        for latest in self.watch(*targets, patience_s=patience_s):
            runs = latest
        return runs

    def cancel(self, target: Target) -> list[RunStatus]:
        """End the target's runs and keep their saved rows. One that lacks its brokers ends later."""
        return self._ask_by_id(requests.Cancel(_word(target)), requests.Statuses).runs

    def delete(self, target: Target, *, not_mine: bool = False) -> str:
        """Delete an ended run, or a batch of ended runs, for good. Returns what happened.

        What a colleague submitted needs `not_mine`.
        """
        return self._ask_by_id(requests.Delete(_word(target), not_mine), requests.Done).text

    def job(self, run_id: str) -> Job:
        """A run as it was accepted, with its plan."""
        return fetch_job(self.session, run_id)

    def jobs(self, runs: Sequence[RunStatus]) -> list[Job]:
        return in_parallel(self.job, [run.id for run in runs], at_once=_JOBS_AT_ONCE)

    def explain(self, target: Target, *, delay_steps: int | None = None) -> "Forecast":
        """When the target's runs will finish, what limits them, and what a declared delay would save."""
        from convoy.client.forecast import forecast, rivals

        runs = self.status(target)
        others = rivals(runs[0], lambda batch: self.status(batch, brief=True)) if len(runs) == 1 else []
        return forecast(self.jobs(runs), runs, self._conditions(runs), delay_steps, others=others)

    def forecast(
        self, scenarios: Source | Iterable[Source], *, scouts: bool = True, delay_steps: int | None = None
    ) -> "Forecast":
        """Like `explain`, for scenarios that have not been submitted."""
        from convoy.client.forecast import forecast

        jobs = self.check(scenarios, scouts=scouts).jobs
        return forecast(jobs, None, self._conditions(self.status()), delay_steps)

    def _conditions(self, earlier: Sequence[RunStatus]) -> "Conditions":
        from convoy.client.pace import Conditions

        return Conditions.of(self.hosts(), self.models(), earlier)

    def batch_before(self, batch: Target = "last") -> str:
        """Last night's: its submitter's newest earlier batch with over half of its runs' names.

        Failing that, the one with the most. So a few runs that were repeated do not stand for the night.
        """
        runs = self.status(batch, brief=True)
        names = {run.name for run in runs}
        earlier = list(itertools.takewhile(lambda each: each.id != runs[0].batch, self.batches()))
        earlier = [each for each in earlier if each.submitted_by in (None, runs[0].submitted_by)]
        best, most = None, 0
        for each in reversed(earlier[-_BATCHES_SEARCHED:]):
            if each.runs > most:
                shared = len(names.intersection(run.name for run in self.status(each.id, brief=True)))
                if shared > most:
                    best, most = each.id, shared
            if 2 * most > len(names):
                break
        if best:
            return best
        raise Refused(
            f"no recent batch before {runs[0].batch} has the same submitter and a run of the same name; "
            "name one to compare"
        )

    def report(
        self,
        target: Target = "last",
        *,
        checks: str | PathLike[str] | Rules | None = None,
        plots: bool = False,
    ) -> "Report":
        """Each run's verdict, parameters and figures. The brokers work them out, so no rows are fetched.

        `checks` stands in for the checks and figures that were submitted. `plots` adds what an HTML file
        draws, for the first runs that broke a limit.
        """
        from convoy.client.report import assemble
        from convoy.scenario.file import load_rules

        rules = checks if checks is None or isinstance(checks, Rules) else load_rules(Path(checks))
        runs = self.status(target, brief=True)
        found = self.judge(runs, rules)
        if rules and found and all(each.refused for each in found.values()):
            place = "checks" if isinstance(checks, Rules) else str(checks)
            raise placed(place, Refused(next(iter(found.values())).error))
        if plots:
            broken = {id for id, each in found.items() if not all(check.passed for check in each.checks)}
            found |= self.judge([run for run in runs if run.id in broken][:_PLOTTED_RUNS], rules, plots=True)
        return assemble(runs, found.get)

    def verdicts(self, runs: Sequence[RunStatus]) -> "Report":
        """Like `report`, for statuses at hand. Runs with no checks or figures cost nothing here."""
        from convoy.client.report import assemble

        return assemble(runs, self.judge(runs, brief=True).get)

    def judge(
        self,
        runs: Sequence[RunStatus],
        rules: Rules | None = None,
        *,
        plots: bool = False,
        brief: bool = False,
    ) -> dict[str, Judgement]:
        """By id, what the rows that these statuses show come to. Those without a majority are left out."""
        known = [(run.id, run.served_step) for run in runs if run.served_step is not None]
        pages = [dict(known[first : first + _JUDGED_RUNS]) for first in range(0, len(known), _JUDGED_RUNS)]

        def ask(page: dict[str, int]) -> Iterable[tuple[str, Judgement]]:
            reply = self.session.ask(requests.GetVerdicts(page, rules, plots, brief), requests.Verdicts)
            return zip(page, reply.judgements, strict=True)

        return dict(itertools.chain(*in_parallel(ask, pages, at_once=_JUDGED_REQUESTS)))

    def compare(
        self,
        before: Target,
        after: Target,
        *,
        signals: str | Iterable[str] = (),
        abs_tol: Amounts = None,
        rel_tol: Amounts = None,
        time_tol: Amounts = None,
    ) -> list["Comparison"]:
        """What changed between two runs, or between the like-named runs of two batches.

        A tolerance is one amount for all signals, or one for each pattern, as in `{"pack.*": "5 mV"}`.
        """
        from convoy.client.comparison import Comparison, compare, paired
        from convoy.client.digests import have_same_rows

        wanted, streaming = _patterns(signals), threading.Semaphore(RUNS_AT_ONCE)
        tolerances = Tolerances(abs_tol, rel_tol, time_tol)

        def of_pair(pair: tuple[RunStatus | None, RunStatus | None]) -> Comparison:
            old, new = pair
            if old is None or new is None:
                return compare(old, new, self.result)
            results = {run.id: self.result(run, partial=True) for run in (old, new)}
            same_rows = have_same_rows(self.session, results[old.id], results[new.id])
            with streaming:
                return compare(old, new, lambda run: results[run.id], wanted, same_rows, tolerances)

        pairs = paired(self.status(before), self.status(after))
        comparisons = in_parallel(of_pair, pairs, at_once=_DIGESTS_AT_ONCE)
        if any(each.rows for each in comparisons):
            tolerances.require_all_used()
        return comparisons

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

        selection = Selection(_patterns(signals), start_s, stop_s, every)
        status = run if isinstance(run, RunStatus) else self.run(run)
        deadline_s = time.monotonic() + self.session.timeout_s
        while status.saved_step is None:
            if time.monotonic() > deadline_s:
                raise Unavailable(
                    f"{status.name} cannot be read: it waits for {', '.join(status.waiting_for)}"
                )
            time.sleep(_POLL_S)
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
            time.sleep(_POLL_S)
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
        runs, wanted = self.status(target), _patterns(signals)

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

            found = in_parallel(lambda run: attempt(run, lambda result: result), runs, at_once=_JOBS_AT_ONCE)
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

        wanted = _patterns(signals)

        def result(run: RunStatus) -> "Result":
            return self.result(
                run, signals=wanted, start_s=start_s, stop_s=stop_s, every=every, partial=partial
            )

        return BatchTable(in_parallel(result, self.status(target), at_once=_JOBS_AT_ONCE))

    def blocks_of(self, run_id: str) -> Callable[[int], Iterator[tuple[int, int, bytes]]]:
        """A function that, given a step, streams the run's saved rows from there: see `result.Blocks`."""
        from convoy.wire.pages import stream

        return functools.partial(
            stream, lambda step: self.session.ask(requests.GetRows(run_id, step), requests.Rows)
        )


def _word(target: Target) -> str:
    if not isinstance(target, Target):
        raise Refused(f"a run or a batch is wanted, not a {type(target).__name__}")
    if isinstance(target, str):
        return target
    return target.batch if isinstance(target, requests.Submitted) else target.id


def _patterns(signals: str | Iterable[str]) -> tuple[str, ...]:
    return (signals,) if isinstance(signals, str) else tuple(signals)


def _unfinished(run: RunStatus) -> str:
    """Why a run has no whole result."""
    how = {"failed": "has failed", "cancelled": "was cancelled"}.get(run.state, f"is {run.state}")
    rows = "" if run.saved_step is None else f", with {run.saved_step + 1:,} of {run.steps + 1:,} rows saved"
    if run.confirmed_step is not None:
        rows += f" and {run.confirmed_step + 1:,} confirmed"
    return f"{run.name} ({run.id}) {how}{rows}"
