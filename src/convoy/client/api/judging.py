"""Judging runs against their checks, and against each other."""

import itertools
import threading
from collections.abc import Iterable, Sequence
from os import PathLike
from pathlib import Path
from typing import TYPE_CHECKING

from msgspec.structs import replace

from convoy.client.api.following import Target
from convoy.client.api.reading import Reading, patterns_of
from convoy.client.base.parallel import RUNS_AT_ONCE, in_parallel
from convoy.client.compare.tolerances import Amounts, Tolerances
from convoy.errors import Refused, Unavailable
from convoy.scenario.model.definition import at, placed
from convoy.scenario.model.rules import Rules
from convoy.scenario.resolve.implied_units import ImpliedUnits
from convoy.wire.messages import requests
from convoy.wire.messages.status import ENDED, RunStatus
from convoy.wire.messages.verdicts import Judgement

if TYPE_CHECKING:
    from convoy.client.compare.comparison import Comparison
    from convoy.client.reports.report import Report

_DIGESTS_AT_ONCE = 16
_JUDGED_RUNS = 16  # in one request
_JUDGED_REQUESTS = 8
_PLOTTED_RUNS = 30
_BATCHES_SEARCHED = 100
_DELETED = "it was deleted before it was judged"


class Judging(Reading):
    """The calls that give verdicts."""

    def failed(self, target: Target, *, limits: bool = False) -> list[RunStatus]:
        """The runs that ended without finishing; with `limits`, also those that broke one. For `rerun`."""
        runs = self.status(target, brief=True)
        if unknown := next((run for run in runs if run.is_out_of_reach), None):
            raise Unavailable(
                f"{unknown.name} may have failed: it waits for {', '.join(unknown.waiting_for)}"
            )
        runs = [run for run in runs if run.state in ENDED]
        finished = [run for run in runs if run.state == "finished"]
        good = (
            {each.id for each in self.verdicts(finished).runs if each.passed}
            if limits
            else {run.id for run in finished}
        )
        return [run for run in runs if run.id not in good]

    def batch_before(self, batch: Target = "last") -> str:
        """Last night's: its submitter's newest earlier batch with over half of its runs' names.

        Failing that, the one with the most. So a few runs that were repeated do not stand for the night.
        For a named batch, an earlier one of that name comes before all these.
        """
        runs = self.status(batch, brief=True)
        names = {run.name for run in runs}
        batches = self.batches()
        customer, name = next(((b.customer, b.name) for b in batches if b.id == runs[0].batch), (None, None))
        before = itertools.takewhile(lambda each: each.id != runs[0].batch, batches)
        earlier = [each for each in before if each.customer == customer]
        if namesakes := [each for each in earlier if name and each.name == name]:
            return namesakes[-1].id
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

    def run_before(self, run: RunStatus) -> RunStatus:
        """Last night's: the run with which `compare` pairs this one, given its batch and the one before."""
        from convoy.client.compare.comparison import paired

        batch = self.batch_before(run.batch)
        for old, new in paired(self.status(batch, brief=True), self.status(run.batch, brief=True)):
            if old and new and new.id == run.id:
                return old
        raise Refused(f"the batch before, {batch}, has no run to pair with {run.name}")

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
        from convoy.client.reports.report import assemble
        from convoy.scenario.read.file import load_rules
        from convoy.scenario.read.rule_tables import RuleTables

        rules = checks if checks is None or isinstance(checks, Rules) else load_rules(Path(checks))
        runs = self.status(target, brief=True)
        found = self.judge(runs, rules)
        if rules and isinstance(checks, str | PathLike) and (tables := RuleTables(Path(checks), rules)):
            for job in self.jobs([run for run in runs if run.id in found]):
                if why := tables.difference(job.plan):
                    found[job.id] = replace(found[job.id], checks=[], figures=[], error=why, refused=True)
        place = "checks" if isinstance(checks, Rules) else str(checks)
        if rules and found and all(each.refused for each in found.values()):
            raise placed(place, Refused(next(iter(found.values())).error))
        implied = ImpliedUnits()
        for run in (each for each in runs if each.id in found):
            with at(f"{place}: {run.name}"):
                implied.require_one(found[run.id].implied)
        if plots:
            broken = {id for id, each in found.items() if not all(check.passed for check in each.checks)}
            found |= self.judge([run for run in runs if run.id in broken][:_PLOTTED_RUNS], rules, plots=True)
        return assemble(runs, found.get)

    def verdicts(self, runs: Sequence[RunStatus]) -> "Report":
        """Like `report`, for statuses at hand. Runs with no checks or figures cost nothing here."""
        from convoy.client.reports.report import assemble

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
        found: dict[str, Judgement] = {}

        def ask(page: dict[str, int], at_hand: bool) -> None:
            request = requests.GetVerdicts(page, rules, plots, brief, at_hand)
            try:
                judgements = self.session.ask(request, requests.Verdicts).judgements
            except Refused:  # whole, if one run has been deleted
                left = {run.id: page[run.id] for run in self._undeleted(list(page), brief=True)}
                if len(left) == len(page):
                    raise
                found.update((id, Judgement(error=_DELETED)) for id in page if id not in left)
                if left:
                    ask(left, at_hand)
                return
            found.update((id, each) for id, each in zip(page, judgements, strict=True) if each)

        rounds = [(requests.MAX_RECALLED_RUNS, True)] * (len(known) > requests.MAX_RECALLED_RUNS)
        for count, at_hand in *rounds, (_JUDGED_RUNS, False):
            lacking = [pair for pair in known if pair[0] not in found]
            pages = [dict(lacking[first : first + count]) for first in range(0, len(lacking), count)]
            in_parallel(ask, pages, [at_hand] * len(pages), at_once=_JUDGED_REQUESTS)
        return {id: found[id] for id, _ in known}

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
        from convoy.client.compare import summaries
        from convoy.client.compare.comparison import Comparison, compare, paired
        from convoy.client.compare.digests import have_same_rows

        wanted, streaming = patterns_of(signals), threading.Semaphore(RUNS_AT_ONCE)
        tolerances = Tolerances(abs_tol, rel_tol, time_tol)

        replaced: dict[str | None, list[tuple[summaries.Build, summaries.Build]]] = {}  # by the later run

        def of_pair(pair: tuple[RunStatus | None, RunStatus | None]) -> Comparison:
            old, new = pair
            if old is None or new is None:
                return compare(old, new, self.result)
            results = {run.id: self.result(run, partial=True) for run in (old, new)}
            replaced[new.id] = summaries.replaced_builds(results[old.id].plan, results[new.id].plan)
            same_rows = have_same_rows(self.session, results[old.id], results[new.id])
            with streaming:
                return compare(old, new, lambda run: results[run.id], wanted, same_rows, tolerances)

        old_runs, new_runs = self.reached(self.status(before)), self.reached(self.status(after))
        if both := {run.id for run in old_runs}.intersection(run.id for run in new_runs):
            raise Refused(
                f"that would compare {min(both) if len(both) == 1 else old_runs[0].batch} with itself; name "
                "an earlier run or batch first, or `previous` for the batch that came before"
            )
        pairs = paired(old_runs, new_runs)
        comparisons = in_parallel(of_pair, pairs, at_once=_DIGESTS_AT_ONCE)
        if any(each.rows for each in comparisons):
            tolerances.require_all_used()
        if any(replaced.values()):
            offered = self.models()
            summaries.add_interfaces(comparisons, replaced, offered.models + offered.older)
        both_runs = [run for pair in pairs if all(pair) for run in pair if run]
        summaries.add_outcomes(comparisons, both_runs, self.judge(both_runs, brief=True))
        return comparisons
