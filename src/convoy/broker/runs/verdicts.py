"""Which broker judges a run, and when.

Each run has one judge: that of the first of its first members that is up. It follows a run that has checks
while the rows are being saved, so that little is left to do when somebody asks. Any other broker's would
come to the same result, only later. A long run without checks is read once after its end,
so that checks which come later find notes too.
"""

import itertools
from collections import deque
from collections.abc import Callable, Generator
from typing import Any

from msgspec import Raw, Struct, msgpack, structs

from convoy.broker.archive.reader import rows_are_gone
from convoy.broker.base.tasks import Future
from convoy.broker.cluster.context import Cluster
from convoy.broker.directory.backlog import Stage
from convoy.broker.runs import successors
from convoy.broker.runs.table_store import TableStore
from convoy.errors import ConvoyError, Refused, Unavailable
from convoy.scenario.model import limits
from convoy.scenario.resolve import checks
from convoy.scenario.resolve.settings import basis, settings
from convoy.text import listed
from convoy.wire.formats.records import Job, Kind
from convoy.wire.messages import requests as rq
from convoy.wire.messages.peers import Judge, Recall
from convoy.wire.messages.verdicts import JUDGE_VERSION, Case, Judgement

FOLLOW_S = 0.5
_JUDGING_S = 140.0  # a client waits a little longer
_RECALLING_S = 10.0
_FOLLOWED_S = 3 * 86_400  # older batches, which a broker meets when it starts, are judged only on request
_STRIDE_ROWS = 8192  # a whole number of the judge's chunks
_MOST_STRIDES = 64
_SURVEYED_STEPS = 16_384  # a shorter run is read quickly enough when somebody asks
_LOOKS_A_SLICE = 100
_LOOKS_A_PERIOD = 400
_JOB_BYTES_A_SLICE = 256 << 10
_JOB_BYTES_AN_ERRAND = 1 << 20

Recalled = tuple[Case, Raw | None]
"""With its encoded job, if the run has no log yet."""


class _Signature(Struct):
    """Enough of a `Judgement` to tell whose it is."""

    judge: int = 0


_decode_signature = msgpack.Decoder(_Signature | None).decode


def _is_current(judgement: Raw) -> bool:
    signature = _decode_signature(judgement)
    return signature is not None and signature.judge >= JUDGE_VERSION


def _withdrawn(kept: Judgement) -> Judgement:
    """An older judge's numbers, without its verdicts."""
    broken = [check.name for check in kept.checks if not check.passed]
    error = (
        "it cannot be judged again, as its rows are gone; these numbers are from an older release, "
        f"which found {listed(broken) or 'no limit'} broken and may have been wrong"
    )
    unjudged = [structs.replace(check, passed=None) for check in kept.checks]
    figures = [structs.replace(figure, limit=None) for figure in kept.figures]
    return structs.replace(kept, checks=unjudged, figures=figures, error=error, refused=True)


def _nobody(case: Case) -> Future[Judgement]:
    answer: Future[Judgement] = Future()
    answer.set(Judgement(error="this broker has no judge"))
    return answer


def _nothing(cases: list[Recalled]) -> Future[list[Raw]]:
    answer: Future[list[Raw]] = Future()
    answer.set([])
    return answer


class Verdicts:
    """One broker's share of judging runs against their checks."""

    def __init__(self, cluster: Cluster, tables: TableStore) -> None:
        self.judge: Callable[[Case], Future[Judgement]] = _nobody  # this broker's, which its shell sets
        self.recall: Callable[[list[Recalled]], Future[list[Raw]]] = _nothing
        self._cluster = cluster
        self._tables = tables
        self._known_batches: set[str] = set()
        self._followed: dict[str, int] = {}  # the runs to judge here, and how many of their rows have been

    async def answer(self, request: rq.GetVerdicts) -> rq.Verdicts:
        """For runs that the asker may read."""
        most = rq.MAX_RECALLED_RUNS if request.at_hand else rq.MAX_JUDGED_RUNS
        limits.require(len(request.last_steps), most, "runs in one request")
        if request.rules:
            checks.require_few(request.rules)
        cases = [
            Case(run, max(-1, min(last_step, limits.STEPS)), request.rules, request.plots)
            for run, last_step in request.last_steps.items()
        ]
        if request.at_hand:
            return rq.Verdicts(await self._at_hand(cases, request.brief))
        judged = [self._cluster.tasks.spawn(self._ask(case, request.brief)) for case in cases]
        judgements = [await each for each in judged]
        for case, judgement in zip(cases, judgements, strict=True):
            if judgement.error and not judgement.refused:
                raise Unavailable(f"run {case.run} cannot be judged now: {judgement.error}")
        return rq.Verdicts([*judgements])

    async def _at_hand(self, cases: list[Case], brief: bool) -> list[Judgement | None]:
        cluster, willing = self._cluster, self._cluster.peers.willing()
        found: dict[str, Any] = {}  # Raw is sent as it is, and the client decodes a Judgement
        by_judge: dict[str, list[Case]] = {}
        for case in (each for each in cases if cluster.directory.fate(each.run) == "committed"):
            batch, slot = cluster.directory.slot(case.run)
            if brief and not (slot.has_rules or case.rules):
                found[case.run] = Judgement()
                continue
            if batch.parts and self._is_unstarted(case):
                _, slot = cluster.directory.slot(self._tables.part_of(case.run)[0])
            judge = next(filter(willing.__contains__, slot.members), cluster.name)
            by_judge.setdefault(judge, []).append(case)
        asked = [
            (own, cluster.tasks.spawn(cluster.peers.ask(peer, Recall(own), list[Raw], _RECALLING_S)))
            for peer, own in by_judge.items()
        ]
        for own, answer in asked:
            recalled = zip(own, await answer or (), strict=False)
            found.update((case.run, each) for case, each in recalled if _is_current(each))
        return [found.get(case.run) for case in cases]

    async def known_here(self, cases: list[Case]) -> list[Raw | Judgement | None]:
        """The judgements for which no row need be read."""
        found: dict[str, Raw | Judgement] = {}
        found |= await self._cluster.tasks.paced(self._without_rules(cases), _JOB_BYTES_A_SLICE)
        rest = deque(case for case in cases if case.run not in found)
        while rest:
            errand = await self._next_errand(rest)
            found.update(zip((case.run for case, _ in errand), await self.recall(errand), strict=False))
        return [found.get(case.run) for case in cases]

    async def _next_errand(self, cases: deque[Case]) -> list[Recalled]:
        """Takes as many of the cases as the judge may be given at once."""
        errand: list[Recalled] = []
        size_bytes = 0
        while cases and size_bytes < _JOB_BYTES_AN_ERRAND:
            case, job = cases.popleft(), None
            try:
                if self._is_unstarted(case):
                    job = Raw(await successors.first_job(self._cluster, self._tables, case.run))
                    size_bytes += len(job)
            except ConvoyError:
                cases.clear()  # each is then asked for by itself, and that answer has the error
            errand.append((case, job))
        return errand

    def _is_unstarted(self, case: Case) -> bool:
        """Whether no row counts, and its job is still to be read from a part."""
        directory = self._cluster.directory
        has_log = directory.stage(case.run) >= Stage.OPEN
        return case.last_step < 0 and not has_log and directory.log_fate(case.run) == "committed"

    def _without_rules(self, cases: list[Case]) -> Generator[int, None, dict[str, Judgement]]:
        """Such a run has only its settings to show. The judge would take twenty times as long to get them."""
        logs, directory, found = self._cluster.logs, self._cluster.directory, {}
        for run in (case.run for case in cases if case.rules is None):
            if (
                logs.holds(run)
                and directory.fate(run) == "committed"
                and not directory.slot(run)[1].has_rules
            ):
                for record in logs.read(run, Kind.JOB, max(logs.last_mark(run, Kind.JOB), 0), 1):
                    if len(record.data) <= _JOB_BYTES_A_SLICE:
                        job = msgpack.decode(record.data, type=Job)
                        if not (job.shared or job.plan.needs):
                            found[run] = Judgement(
                                job.plan.step_s,
                                settings(job.plan),
                                basis=basis(job.plan),
                                judge=JUDGE_VERSION,
                            )
                    yield len(record.data)
        return found

    async def _ask(self, case: Case, brief: bool) -> Judgement:
        cluster, answer = self._cluster, None
        if cluster.directory.fate(case.run) != "committed":
            return Judgement(error=f"{case.run} was deleted", refused=True)
        _, slot = cluster.directory.slot(case.run)
        if brief and not (slot.has_rules or case.rules):
            return Judgement()
        try:
            if not await cluster.archive.has_rows(case.run):
                return await self._kept_figures(case)
        except ConvoyError as error:
            return Judgement(error=str(error), refused=isinstance(error, Refused))
        for peer in dict.fromkeys(
            [*filter(cluster.peers.willing().__contains__, slot.members), cluster.name]
        ):
            answer = await cluster.peers.ask(peer, Judge(case), Judgement, _JUDGING_S)
            if answer is not None and (answer.refused or not answer.error):
                if peer == cluster.name or answer.judge >= JUDGE_VERSION:
                    break
                answer = None  # that broker may not have been upgraded yet
        return answer or Judgement(error="its judge does not answer")

    async def _kept_figures(self, case: Case) -> Judgement:
        if case.rules is not None:
            raise rows_are_gone(case.run)
        kept = msgpack.decode(await self._cluster.archive.member("figures", case.run), type=Judgement)
        for check in () if case.plots else kept.checks:
            check.plot = None
        if (kept.checks or kept.figures) and kept.judge < JUDGE_VERSION:
            return _withdrawn(kept)
        return kept

    async def follow(self) -> None:
        """Judge the rows that have been saved lately, one run at a time. Those that wait longest go first."""
        await self._take_in()
        logs, directory, surveyed = self._cluster.logs, self._cluster.directory, False
        for number, run in enumerate(list(itertools.islice(self._followed, _LOOKS_A_PERIOD)), 1):
            if not number % _LOOKS_A_SLICE:
                await self._cluster.tasks.pause()
            judged_rows = self._followed[run] = self._followed.pop(run)
            if directory.log_fate(run) != "committed":
                del self._followed[run]
            elif logs.holds(run):
                ended, rows = logs.ended(run), logs.last_mark(run, Kind.ROWS) + 1
                _, slot = directory.slot(run)
                stride = _STRIDE_ROWS * (slot.steps // (_STRIDE_ROWS * _MOST_STRIDES) + 1)
                if not slot.has_rules:
                    if (
                        ended and not surveyed
                    ):  # one a period, so that runs with checks never queue behind them
                        del self._followed[run]
                        await self.judge(Case(run, rows - 1, survey=True))
                        surveyed = True
                elif ended:
                    del self._followed[run]
                    await self.judge(Case(run, rows - 1))
                elif (rows := rows // stride * stride) > judged_rows:
                    self._followed[run] = rows
                    await self.judge(Case(run, rows - 1))

    async def _take_in(self) -> None:
        cluster, known = self._cluster, self._known_batches
        new = list(itertools.takewhile(lambda id: id not in known, reversed(cluster.directory.batches)))
        known.update(new)
        for batch in [cluster.directory.batches[id] for id in new]:
            if batch.packed and batch.submitted_at > cluster.unix_s() - _FOLLOWED_S:
                await cluster.tasks.sliced(cluster.directory.logs_of(batch), 10 * _LOOKS_A_SLICE, self.take)

    def take(self, run: str) -> None:
        """Of a run that has been admitted."""
        if self._cluster.directory.fate(run) == "committed":
            _, slot = self._cluster.directory.slot(run)
            if (slot.has_rules or slot.steps >= _SURVEYED_STEPS) and self._cluster.name in slot.members[:1]:
                self._followed.setdefault(run, 0)
