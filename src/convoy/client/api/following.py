"""Finding runs, following them, and ending them."""

import time
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from os import PathLike
from typing import Literal, Self, TypeVar

from convoy.client.base.parallel import in_parallel
from convoy.client.link import profile as profiles
from convoy.client.link.own_host import OwnHost
from convoy.client.link.session import Session
from convoy.errors import Refused, Unavailable
from convoy.text import listed, quoted
from convoy.wire.formats.records import Job
from convoy.wire.jobs.fetch_job import fetch_job
from convoy.wire.messages import requests
from convoy.wire.messages.status import ENDED, HostStatus, RunStatus

Target = str | requests.Submitted | requests.BatchStatus | requests.Accepted | RunStatus
"""A batch or a run: its id or name, or what another call gave for it."""

TIMEOUT_S = 20.0
PATIENCE_S = 120.0
POLL_S = 0.2
JOBS_AT_ONCE = 32
_PAGES_AT_ONCE = 2  # so that a broker gathers one while another is decoded
_POLLED_QUEUE = 1000
_QUEUE_REST = 10  # the rest of a queue is asked for again after so many times what that took
_MOST_QUEUE_REST_S = 30.0

R = TypeVar("R", bound=requests.Reply)


class Following:
    """The calls that all others build on."""

    def __init__(self, profile: str | PathLike[str] | None = None, timeout_s: float = TIMEOUT_S) -> None:
        settings = profiles.load(profile)
        self.session = Session(settings, timeout_s)
        self.own_host = OwnHost(settings)

    def close(self) -> None:
        self.own_host.close()
        self.session.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def request(self, request: requests.Request) -> requests.Reply:
        """Make any request of `convoy.wire.messages.requests`, such as an operator's."""
        return self.session.ask(request, requests.Reply)

    def models(self) -> requests.Models:
        """What the suppliers offer to this customer."""
        whole = self.session.ask(requests.GetModels(), requests.Models)
        while whole.next is not None:
            page = self.session.ask(requests.GetModels(whole.next), requests.Models)
            whole.models += page.models
            whole.older += page.older
            whole.hosts |= page.hosts
            whole.step_costs_s |= page.step_costs_s
            whole.next = page.next
        return whole

    def hosts(self) -> list[HostStatus]:
        return self.session.ask(requests.GetHosts(), requests.Hosts).hosts

    def batches(self, *, deleted: bool = False) -> list[requests.BatchStatus]:
        """This customer's batches, oldest first; with `deleted`, those too."""
        return self.session.ask(requests.GetBatches(deleted), requests.Batches).batches

    def status(self, *targets: Target, brief: bool = False) -> list[RunStatus]:
        """The runs of the targets, or those of the newest batches.

        `brief` is quicker for a large batch: several runs may then come without `units`, `loops` and `moves`.
        """
        return self.statuses_of(targets, brief=brief).runs

    def summary(self, *targets: Target) -> requests.Statuses:
        """Like a brief `status`, but most of a large batch's runs are only counted, in `unlisted`."""
        return self.statuses_of(targets, brief=True, summary=True)

    def statuses_of(
        self, targets: Sequence[Target], *, brief: bool, summary: bool = False
    ) -> requests.Statuses:
        """Like `statuses`, for targets of any kind."""
        words = [_word(target) for target in targets]
        try:
            return self.statuses(words, brief=brief, current=not words, summary=summary)
        except Refused:
            ids = [self._id_of(word) for word in words]
            if ids == words:
                raise
        return self.statuses(ids, brief=brief, summary=summary)

    def statuses(
        self,
        ids: Sequence[str] = (),
        *,
        brief: bool = False,
        current: bool = False,
        summary: bool = False,
        wait_s: float = 0.0,
    ) -> requests.Statuses:
        """Like `status`, for ids only, and with the number of older runs that were left out.

        Without a majority the reply is `stale`, and may lack the newest batches. `current` raises instead.
        A `summary` only counts a large batch's waiting and ended runs, in `unlisted`.
        For a few runs, the broker first waits up to `wait_s`, and at most a second, for all to end.
        """
        return self._completed(
            self._page(requests.GetStatus(list(ids), brief, current, summary=summary, wait_s=wait_s)),
            "status",
            brief,
            current,
        )

    def _completed(
        self, whole: requests.Statuses, of: Literal["status", "cancel"], brief: bool, current: bool
    ) -> requests.Statuses:
        """Adds the later pages to the first."""

        def fetch(runs: list[str]) -> list[RunStatus]:
            found: list[RunStatus] = []
            while runs:
                page = self._page(requests.GetStatus(runs, brief, current, of))
                found += page.runs
                whole.stale |= page.stale
                runs = page.rest
            return found

        rest, whole.rest, size = whole.rest, [], requests.PAGE_RUNS
        if parts := [rest[first : first + size] for first in range(0, len(rest), size)]:
            for found in in_parallel(fetch, parts, at_once=_PAGES_AT_ONCE):
                whole.runs += found
        return whole

    def _undeleted(self, ids: list[str], *, brief: bool = False) -> list[RunStatus]:
        """Later pages leave deleted runs out, so this asks as for those."""
        return self._completed(requests.Statuses([], rest=ids), "status", brief, current=False).runs

    def _within_reach(self, runs: Sequence[RunStatus]) -> list[RunStatus]:
        """Waits for the runs that lack their brokers: once for all, and no longer than for an answer."""
        deadline_s = time.monotonic() + self.session.timeout_s
        while (ids := [run.id for run in runs if run.is_out_of_reach]) and time.monotonic() < deadline_s:
            time.sleep(POLL_S)
            fresh = {run.id: run for run in self.statuses(ids).runs}
            runs = [fresh.get(run.id, run) for run in runs]
        return list(runs)

    def reached(self, runs: Sequence[RunStatus]) -> list[RunStatus]:
        """Statuses to act on, or Unavailable. One that is out of reach says nothing of how its run stands."""
        runs = self._within_reach(runs)
        if unknown := next((run for run in runs if run.is_out_of_reach), None):
            raise Unavailable(unreadable(unknown))
        return runs

    def _page(self, request: requests.GetStatus) -> requests.Statuses:
        return self.session.ask(
            request,
            requests.Statuses,
            is_suspect=lambda reply: reply.stale or any(run.is_out_of_reach for run in reply.runs),
        )

    def _id_of(self, target: str) -> str:
        if target == "last":
            return self.statuses([target], brief=True, summary=True).runs[0].batch
        first = self._page(requests.GetStatus(brief=True, current=True, named=target))
        newest = self._completed(first, "status", brief=True, current=True)
        named = [run for run in newest.runs if run.name == target]
        own = [run for run in named if run.submitted_by == newest.asker]
        if batch := next((each for each in reversed(self.batches()) if each.name == target), None):
            rival = (own or named)[-1] if named else None
            if rival and (
                rival.batch != batch.id or batch.runs > 1
            ):  # a batch's only run means the same as it
                raise Refused(
                    f"{quoted(target)} names both a batch and a run; give the batch's id, {batch.id}, "
                    f"or the run's, {rival.id}"
                )
            return batch.id
        unknown = [run for run in named if run.submitted_by is None]  # from before that was recorded
        if own and unknown and named.index(unknown[-1]) > named.index(own[-1]):
            raise Refused(
                f"it is not known who submitted the newest run named {quoted(target)}; give its id, "
                f"{unknown[-1].id}, or that of your earlier one, {own[-1].id}"
            )
        own = own or unknown
        if named and not own:
            raise Refused(
                f"no run of yours is named {quoted(target)}; to take that of "
                f"{named[-1].submitted_by}, give its id, {named[-1].id}"
            )
        ids = [run.id for run in own if run.batch == own[-1].batch]
        if len(ids) > 1:
            raise Refused(f"several runs of one batch are named {quoted(target)}; give an id: {listed(ids)}")
        return ids[0] if ids else target

    def _ask_by_id(
        self, request: requests.Cancel | requests.Delete | requests.Pause | requests.Keep, reply: type[R]
    ) -> R:
        """What cannot be undone takes no name, whose meaning a later submission could change."""
        try:
            return self.session.ask(request, reply)
        except Refused:
            if (id := self._id_of(request.target)) == request.target:
                raise
        raise Refused(f"this takes only an id; {quoted(request.target)} now stands for {id}")

    def run(self, target: Target) -> RunStatus:
        """The one run of a target."""
        runs = self.status(target)
        if len(runs) != 1:
            raise Refused(f"{_word(target)} is a batch of {len(runs)} runs; name one of them")
        return runs[0]

    def watch(self, *targets: Target, patience_s: float = PATIENCE_S) -> Iterator[list[RunStatus]]:
        """The targets' runs, a few times a second, until all have ended.

        A stalled run is waited for. The cluster may be silent for `patience_s`, as when all brokers restart.
        If a run is deleted before its end was seen, this follows the others to theirs, and then raises.
        What `submit` gave stands for all the runs that it names, and a batch's id for those that it has now.
        Your own models, which unended runs need, are hosted from here on.
        """
        runs: dict[str, RunStatus] = {}
        deletions: list[Refused] = []

        def poll(ids: list[str], wait_s: float) -> list[RunStatus]:
            try:
                return self.statuses(ids, wait_s=wait_s).runs
            except Refused as refusal:
                left = self._undeleted(ids)
                if not (gone := set(ids).difference(run.id for run in left)) or len(gone) == len(runs):
                    raise
                deletions.append(refusal)
            for id in gone:
                del runs[id]
            return left

        answered_s, queued_runs = time.monotonic(), _POLLED_QUEUE
        all_due_s, wait_s = answered_s, 0.0
        while True:
            asked_s = time.monotonic()
            open_ids = _worth_asking(runs.values(), len(runs) if asked_s >= all_due_s else queued_runs)
            try:
                fresh = poll(open_ids, wait_s) if runs else self.status(*targets)
                if not runs:
                    self.own_host.host_again(_models_needed(fresh))
                self.own_host.keep_up()
            except Unavailable:
                if time.monotonic() - answered_s >= patience_s:
                    raise
                continue
            answered_s = time.monotonic()
            took_s = answered_s - asked_s - wait_s  # below 0 if the broker did not wait
            if asked_s >= all_due_s:
                all_due_s = answered_s + min(_QUEUE_REST * took_s, _MOST_QUEUE_REST_S)
            if not runs and (missing := _accepted(targets).difference(run.id for run in fresh)):
                deletions.append(Refused(f"{min(missing)} was deleted before its end was seen"))
            queued_runs = _POLLED_QUEUE + 4 * sum(run.state in ENDED and run.id in runs for run in fresh)
            runs.update((run.id, run) for run in fresh)
            yield list(runs.values())
            if all(run.state in ENDED for run in runs.values()):
                if deletions:  # it may have failed, so the others' ends do not answer for all
                    raise deletions[0]
                return
            rest_s = min(max(POLL_S, 4 * took_s), 1.0 + len(fresh) / 1000) + max(-took_s, 0.0)
            # The last part of the rest is spent at the broker, which answers as soon as the runs have ended.
            wait_s = POLL_S * (sum(run.state not in ENDED for run in runs.values()) <= requests.AWAITED_RUNS)
            time.sleep(rest_s - wait_s)

    def wait(self, *targets: Target, patience_s: float = PATIENCE_S) -> list[RunStatus]:
        """The targets' runs, once all have ended. Look at each `state`: a failed run raises nothing."""
        runs: list[RunStatus] = []
        for latest in self.watch(*targets, patience_s=patience_s):
            runs = latest
        return runs

    def pause(self, batch: Target, *, not_mine: bool = False) -> str:
        """Hold a batch's runs until `resume`, and free their hosts and seats. Returns what happened."""
        return self._ask_by_id(requests.Pause(_word(batch), not_mine), requests.Done).text

    def resume(self, batch: Target, *, not_mine: bool = False) -> str:
        return self._ask_by_id(requests.Pause(_word(batch), not_mine, resumes=True), requests.Done).text

    def cancel(self, target: Target, *, not_mine: bool = False) -> list[RunStatus]:
        """End the target's runs and keep their saved rows. One that lacks its brokers ends later.

        What a colleague submitted needs `not_mine`, as it does for `pause`, `resume` and `delete`.
        """
        first = self._ask_by_id(requests.Cancel(_word(target), not_mine), requests.Statuses)
        return self._completed(first, "cancel", brief=False, current=False).runs

    def keep(self, batch: Target, *, off: bool = False, not_mine: bool = False) -> str:
        """Exempt a batch from the operator's retention, or with `off` no longer. Returns what happened."""
        return self._ask_by_id(requests.Keep(_word(batch), not_mine, off), requests.Done).text

    def delete(self, target: Target, *, not_mine: bool = False) -> str:
        """Delete an ended run, or a batch of ended runs, for good. Returns what happened."""
        return self._ask_by_id(requests.Delete(_word(target), not_mine), requests.Done).text

    def job(self, run_id: str) -> Job:
        """A run as it was accepted, with its plan."""
        return fetch_job(self.session, str(run_id))

    def jobs(self, runs: Sequence[RunStatus]) -> list[Job]:
        return in_parallel(self._job_of, runs, at_once=JOBS_AT_ONCE)

    def _job_of(self, run: RunStatus) -> Job:
        if run.saved_step is None and not run.is_out_of_reach:
            raise Refused(unreadable(run))
        return fetch_job(self.session, run.id, run.saved_step is not None and run.saved_step >= 0)


def _models_needed(runs: Iterable[RunStatus]) -> set[str]:
    return {unit.model for run in runs if run.state not in ENDED for unit in run.units.values()}


def _accepted(targets: Iterable[Target]) -> set[str]:
    return {run.id for each in targets if isinstance(each, requests.Submitted) for run in each.runs}


def _worth_asking(runs: Iterable[RunStatus], queued_runs: int) -> list[str]:
    """The ids of the unended. Of a batch's queued runs only the first, which as a rule start next."""
    ids, queued = list[str](), Counter[str]()
    for run in runs:
        queued[run.batch] += run.state == "queued"
        if run.state not in ENDED and (run.state != "queued" or queued[run.batch] <= queued_runs):
            ids.append(run.id)
    return ids


def unreadable(run: RunStatus) -> str:
    """Why a run with no `saved_step` gives nothing."""
    why = f"it waits for {', '.join(run.waiting_for)}" if run.is_out_of_reach else run.error
    return f"{run.name} ({run.id}) cannot be read: {why}"


def _word(target: Target) -> str:
    if not isinstance(target, Target):
        raise Refused(f"a run or a batch is wanted, not a {type(target).__name__}")
    if isinstance(target, str):
        return str(target)  # messages take no subclass, such as numpy's
    return target.batch if isinstance(target, requests.Submitted) else target.id
