"""Customers' requests about runs, models and hosts.

`customer` is the asker's company, or None for an operator, who sees all. Another company's run is
refused in the same words as one that does not exist. `read_barrier` has seen to it that the directory is
current, except where a method is told otherwise.
"""

import statistics
from collections import Counter
from collections.abc import Iterable
from itertools import chain, islice
from typing import Any, cast

import msgspec

from convoy.broker.cluster.context import Cluster
from convoy.broker.cluster.idempotency import Proposal
from convoy.broker.directory import answers, batches
from convoy.broker.directory.backlog import STATES, Stage
from convoy.broker.directory.batches import Batch
from convoy.broker.directory.catalogue_limit import supplier_of
from convoy.broker.directory.entries import Cancelled, Deleted, Kept, Paused
from convoy.broker.runs import successors
from convoy.broker.runs.reading import ask_replicas, members_of
from convoy.broker.runs.status import PAGE_BYTES, RIDE_OUT_S, Surveyor, outline, waits_for
from convoy.broker.runs.table_store import TableStore
from convoy.errors import Refused, Unavailable
from convoy.log.model import DIRECTORY
from convoy.scenario.model import limits
from convoy.scenario.model.interface import Interface
from convoy.text import listed, quoted
from convoy.wire.formats.records import Job
from convoy.wire.messages import requests as rq
from convoy.wire.messages.peers import ReadJob, ReadRows
from convoy.wire.messages.status import ENDED, RunStatus, State
from convoy.wire.trust.identity import Identity

LISTED_RUNS = 5000  # by a status without targets, unless the newest batch alone has more
_MAX_STATUS_RUNS = 5 * limits.SCENARIOS
_LISTED_TROUBLES = 50  # of a batch's runs that failed, and of those with warnings, in a summary
_RETRY_S = 0.1


def customer_of(who: Identity) -> str | None:
    return None if who.role == "operator" else who.company


def _not_a_run(batch: str) -> Refused:
    return Refused(f"{batch} is a batch; name one of its runs, such as {batches.run_id(batch, 0)}")


def _lacks_brokers(status: RunStatus) -> bool:
    return status.state == "stalled" and status.saved_step is None


class CustomerRequests:
    """Shows, reads, cancels and deletes a company's runs, and lists the models and hosts open to it."""

    def __init__(self, cluster: Cluster, tables: TableStore) -> None:
        self._cluster = cluster
        self._tables = tables
        self._directory = cluster.directory
        self.surveyor = Surveyor(cluster)

    # Finding

    def _batches(self, customer: str | None) -> list[Batch]:
        return [b for b in self._directory.by_age() if b.packed and customer in (None, b.customer)]

    def _find(self, customer: str | None, target: str) -> list[str]:
        """The runs that an id names; none if they are deleted."""
        batch_id, index = batches.split(target)
        batch = self._directory.batches.get(batch_id)
        if batch is None or customer not in (None, batch.customer) or (index or 0) >= batch.runs:
            raise Refused(
                f"there is no run or batch with the id {quoted(target)}; `convoy status` lists yours"
            )
        if index is None:
            return self._directory.runs_of(batch)
        return [target] if self._directory.fate(target) == "committed" else []

    def _existing(self, customer: str | None, target: str) -> list[str]:
        if runs := self._find(customer, target):
            return runs
        raise Refused(answers.deleted_text(self._directory, target))

    # Status

    async def _gather(
        self, runs: list[str], cancel: bool = False, brief: bool = False, is_stale: bool = False
    ) -> rq.Statuses:
        """The first page of the runs' statuses, with who submitted and who cancelled them."""

        def add_names(status: RunStatus) -> None:
            if batch := self._directory.batches.get(status.batch):
                status.submitted_by = batch.submitted_by
            lacks_name = status.state == "cancelled" and not status.cancelled_by  # an archived one has it
            if lacks_name and (act := self._directory.cancellation(status.id)):
                status.cancelled_by, status.cancelled_at = act.by, act.at

        statuses, rest = await self.surveyor.page(runs, cancel, brief)
        cancelled = (status.id for status in statuses if status.state == "cancelled")
        if not is_stale and not all(map(self._directory.cancellation, cancelled)):
            await self._cluster.directory_log.catch_up()  # a master has heard of it first
        await self._cluster.tasks.sliced(statuses, 2000, add_names)
        return rq.Statuses(statuses, rest=rest)

    async def status(
        self, who: Identity, request: rq.GetStatus, doubt: Unavailable | None, startup_check: str | None
    ) -> rq.Statuses:
        """With a `doubt` about the directory, the only thing worth saying is that runs lack their brokers.

        During the `startup_check` too, which the text explains.
        """
        doubt = Unavailable(startup_check) if startup_check else doubt
        try:
            runs, older_runs = self._select(who, request)
        except Refused as refusal:
            raise (doubt or refusal) from None
        if request.wait_s > 0 and len(runs) <= rq.AWAITED_RUNS and not doubt:
            await self.surveyor.await_ends(runs, request.wait_s)
        unlisted: list[rq.Unlisted] = []
        if request.summary and not doubt:
            runs, unlisted = self._summarise(runs)
        cancel = request.rest_of == "cancel" and all(map(self._directory.cancellation, runs))
        page = await self._gather(
            runs, cancel, request.brief and (len(runs) > 1 or bool(request.rest_of or unlisted)), bool(doubt)
        )
        statuses = page.runs
        if doubt:
            if not (request.rest_of or any(map(_lacks_brokers, statuses))):
                raise doubt
            statuses = [self._unproven(s) for s in statuses if self._directory.fate(s.id) == "committed"]
        return rq.Statuses(
            statuses, older_runs, stale=bool(doubt), asker=who.name, rest=page.rest, unlisted=unlisted
        )

    def _summarise(self, runs: list[str]) -> tuple[list[str], list[rq.Unlisted]]:
        """Of each large batch that is there whole, it leaves out the runs that the directory can count."""
        directory, logs, kept, unlisted = self._directory, self._cluster.logs, list[str](), []
        if logs.losses:
            return runs, []
        first = 0
        while first < len(runs):
            batch = directory.batches[batch_id := runs[first].rpartition("-")[0]]
            backlog, last = directory.backlogs.get(batch_id), first + directory.count_runs(batch) - 1
            is_whole = last < len(runs) and runs[last].startswith(batch_id)
            if backlog is None or not is_whole:
                kept.append(runs[first])
                first += 1
                continue
            first = last + 1
            troubled = chain(
                *(islice(backlog.at(end), _LISTED_TROUBLES) for end in (Stage.FAILED, Stage.WARNED))
            )
            shown = sorted([*backlog.live, *troubled]) or [batches.split(runs[last])[1] or 0]
            kept += (batches.run_id(batch_id, index) for index in shown)
            stages = Counter({stage: backlog.stages.count(stage) for stage in STATES})
            stages -= Counter(Stage(backlog.stages[index]) for index in shown)
            counts: Counter[State] = Counter()
            for stage, count in stages.items():
                counts[STATES[stage]] += count
            why = waits_for(self._cluster, batch) if backlog.waiting else ""
            unlisted.append(rq.Unlisted(batch_id, counts, stages[Stage.WARNED], why))
        return kept, unlisted

    def _unproven(self, status: RunStatus) -> RunStatus:
        """Without a current directory, the run may have been cancelled or deleted, or its asker revoked."""
        if _lacks_brokers(status):
            return status
        stalled = outline(self._directory, status.id)
        stalled.submitted_by = status.submitted_by
        stalled.waiting_for = sorted(
            self._cluster.directory_log.lacking() or self._cluster.logs.members(DIRECTORY)
        )
        return stalled

    def _select(self, who: Identity, request: rq.GetStatus) -> tuple[list[str], int]:
        """In the order of submission, and with the number of older runs that were left out."""
        targets = request.targets
        find = self._find if request.rest_of else self._existing  # a run may be deleted between two pages
        if targets in ([], ["last"]):
            newest, older_runs = self._newest_runs(who, only_last=bool(targets))
            if targets and not newest:
                raise Refused(
                    f'there is no batch yet of {who.name} for "last" to stand for; `convoy batches` lists all'
                )
            return newest, older_runs
        if len(targets) == 1:
            return find(customer_of(who), targets[0]), 0
        runs: dict[str, None] = {}
        for target in dict.fromkeys(targets):
            runs.update(dict.fromkeys(find(customer_of(who), target)))
            limits.require(len(runs), _MAX_STATUS_RUNS, "runs in one status")
        order = {batch.id: number for number, batch in enumerate(self._directory.by_age())}

        def submitted(run: str) -> tuple[int, int | None]:
            batch, index = batches.split(run)
            return order[batch], index

        return sorted(runs, key=submitted), 0

    def _newest_runs(self, who: Identity, only_last: bool) -> tuple[list[str], int]:
        """With the number of older runs."""
        older, runs = self._batches(customer_of(who)), list[str]()
        if only_last:
            own = (b for b in older if b.customer == who.company and b.submitted_by in (who.name, None))
            older = [b for b in own if not b.predecessor]
            if any(b.submitted_by for b in older) and not older[-1].submitted_by:
                raise Refused(
                    f'it is not known who submitted {older[-1].id}, so give an id in place of "last"'
                )
            older = [b for b in older[-1:] if b.submitted_by]
        while older and (not runs or len(runs) + self._directory.count_runs(older[-1]) <= LISTED_RUNS):
            runs[:0] = self._directory.runs_of(older.pop())
        return runs, sum(map(self._directory.count_runs, older))

    def run_ids(self, customer: str | None, request: rq.GetRunIds) -> rq.RunIds:
        return rq.RunIds(self._existing(customer, request.target))

    def batches(self, customer: str | None, request: rq.GetBatches) -> rq.Batches:
        directory = self._directory

        def describe(batch: Batch) -> rq.BatchStatus:
            seal = directory.seals.get(batch.id)
            return rq.BatchStatus(
                batch.id, batch.customer, directory.count_runs(batch), batch.submitted_at, batch.priority,
                batch.submitted_by, next(iter(directory.cancellations.get(batch.id, {}).values()), None),
                directory.last_deletion(batch.id), directory.kept.get(batch.id),
                is_archived=bool(seal), has_rows=not seal or seal.has_rows, name=batch.name,
            )  # fmt: skip

        own = (batch for batch in directory.by_age() if customer in (None, batch.customer))
        return rq.Batches([describe(batch) for batch in own if batch.packed or request.deleted])

    async def models(self, customer: str | None, request: rq.GetModels) -> rq.Models:
        catalogue, page, size_bytes, next_model = self._cluster.catalogue, [], 0, None
        for model in catalogue.open_to(customer):
            if size_bytes > PAGE_BYTES:
                next_model = model
                break
            if model >= request.first:
                page.append(model)
                size_bytes += catalogue.size_bytes(model)
        await catalogue.apply_terms(self._cluster.tasks, page)
        visible = {  # Raw is sent as it is, and the client decodes an Interface.
            model: [cast(Interface, msgspec.Raw(version)) for version in versions]
            for model, versions in catalogue.visible(customer, set(page)).items()
        }
        return rq.Models(
            [versions[0] for versions in visible.values()],
            {model: catalogue.hosts_offering(model) for model in visible},
            [version for versions in visible.values() for version in versions[1:]],
            {model: cost_s for model, cost_s in self._step_costs_s().items() if model in visible},
            next_model,
        )

    def _step_costs_s(self) -> dict[str, float]:
        costs_s: dict[str, list[float]] = {}
        for host in self._cluster.masters.hosts:
            for offered in host.offer.models:
                if offered.current:
                    costs_s.setdefault(offered.interface.model, []).append(offered.step_cost_s)
        return {model: statistics.median(each) for model, each in costs_s.items()}

    def hosts(self, customer: str | None) -> rq.Hosts:
        suppliers = set(map(supplier_of, self._cluster.catalogue.open_to(customer)))
        hosts = self._cluster.masters.hosts.status()
        return rq.Hosts([host for host in hosts if customer is None or host.supplier in suppliers])

    # Results

    async def job(self, customer: str | None, request: rq.GetJob) -> rq.RunJob:
        self.require_runs(customer, [request.run])
        if self._directory.stage(request.run) < Stage.OPEN and not self._directory.seal_of(request.run):
            data = await successors.first_job(self._cluster, self._tables, request.run)
        else:
            data = await self._read(customer, ReadJob(request.run, request.has_rows), bytes)
        return rq.RunJob(msgspec.msgpack.decode(data, type=Job))

    def require_runs(self, customer: str | None, runs: Iterable[str]) -> None:
        for run in runs:
            if self._existing(customer, run) != [run]:
                raise _not_a_run(run)

    async def rows(self, customer: str | None, request: rq.GetRows) -> rq.Rows:
        if not 0 <= request.first_step <= limits.STEPS + 1:
            raise Refused(f"a run has no step {request.first_step}")
        self.require_runs(customer, [request.run])
        if (stage := self._directory.stage(request.run)) < Stage.OPEN:
            return rq.Rows([], request.first_step, ended=stage is Stage.DROPPED)
        limit_bytes = max(1, min(request.limit_bytes, rq.MAX_PAGE_BYTES))
        digest_steps = max(0, min(request.digest_steps, limits.STEPS + 1))
        question = ReadRows(request.run, request.first_step, limit_bytes, digest_steps)
        # A digest is work, which the runs' first members share evenly.
        rows: rq.Rows = await self._read(customer, question, rq.Rows, here_first=not digest_steps)
        return rows

    async def _read(
        self, customer: str | None, question: ReadJob | ReadRows, answer_type: Any, here_first: bool = True
    ) -> Any:
        """Ask the run's replicas in turn, and wait out a failover."""
        cluster, run = self._cluster, question.run
        deadline_s = cluster.tasks.now_s + RIDE_OUT_S
        while self._existing(customer, run) == [run] and batches.split(run)[1] is not None:
            members = members_of(cluster, run)
            if (answer := await ask_replicas(cluster, question, answer_type, here_first)) is not None:
                return answer
            if cluster.tasks.now_s >= deadline_s:
                down = [name for name in members if name not in cluster.peers.ready()]
                raise Unavailable(f"run {run} cannot be read now; waiting for {', '.join(down or members)}")
            await cluster.tasks.sleep(_RETRY_S)
        raise _not_a_run(run)

    # Ending

    def _act(self, who: Identity) -> rq.Act:
        return rq.Act(f"operator {who.name}" if who.role == "operator" else who.name, self._cluster.unix_s())

    async def prepare_cancel(self, who: Identity, request: rq.Cancel) -> Proposal:
        self._existing(customer_of(who), request.target)
        self._require_own(who, request, "cancelled")
        return Proposal(Cancelled(*batches.split(request.target), self._act(who)))

    def _require_own(
        self, who: Identity, request: rq.Cancel | rq.Delete | rq.Pause | rq.Keep, done: str
    ) -> None:
        owner = self._directory.batches[batches.split(request.target)[0]].submitted_by
        if who.role != "operator" and owner not in (None, who.name) and not request.not_mine:
            raise Refused(
                f"nothing was {done}, as {owner} submitted {request.target}; to go ahead, add --not-mine"
            )

    def _whole_batch(self, who: Identity, target: str, done: str) -> str:
        self._existing(customer_of(who), target)
        batch, index = batches.split(target)
        if index is not None:
            raise Refused(f"{target} is a run, and only a whole batch can be {done}; name {batch}")
        return batch

    async def prepare_keep(self, who: Identity, request: rq.Keep) -> Proposal:
        batch = self._whole_batch(who, request.target, "kept")
        if request.off:
            self._require_own(who, request, "changed")
            return Proposal(
                Kept(batch, None), f"the retention applies to {batch} again, counted from its end"
            )
        return Proposal(Kept(batch, self._act(who)), answers.kept_text(self._directory, batch))

    async def prepare_pause(self, who: Identity, request: rq.Pause) -> Proposal:
        batch = self._whole_batch(who, request.target, done := "resumed" if request.resumes else "paused")
        self._require_own(who, request, done)
        if request.resumes:
            return Proposal(Paused(batch, None), f"{batch} goes on")
        text = (
            f"{batch} is paused: its runs keep their saved steps, and leave the hosts until `convoy resume`"
        )
        return Proposal(Paused(batch, self._act(who)), text)

    async def cancelled(self, customer: str | None, request: rq.Cancel) -> rq.Statuses:
        """The reply, once the request has been granted."""
        return await self._gather(self._find(customer, request.target), cancel=True)

    async def prepare_delete(self, who: Identity, request: rq.Delete) -> Proposal:
        runs = self._find(customer_of(who), request.target)
        is_archived = bool(runs and self._directory.seal_of(request.target))  # so all have ended
        listed_runs, unlisted = self._summarise([] if is_archived else runs)
        statuses = await self.surveyor.outcomes(listed_runs)
        if not (statuses or unlisted or is_archived):
            return Proposal(None, f"{request.target} is deleted")
        self._require_own(who, request, "deleted")
        if waiting := sum(each.counts.get("queued", 0) for each in unlisted):
            raise Refused(f"nothing was deleted, as {waiting:,} runs have yet to start; cancel them first")
        if going := [s.id for s in statuses if s.state not in ENDED and s.saved_step is not None]:
            raise Refused(
                f"nothing was deleted, as some runs have not ended: {listed(going)}; cancel them first"
            )
        # A run that waits for room cannot be cancelled, and deleting it may be the only way to make some.
        unended = [s for s in statuses if s.state not in ENDED]
        stalled = await self.surveyor.stalled_by_full_disks([s.id for s in unended]) if unended else set()
        if unknown := [s for s in unended if s.id not in stalled]:
            raise Unavailable(
                f"nothing was deleted; {unknown[0].id} waits for {listed(unknown[0].waiting_for)}"
            )
        count = len(runs) if unlisted or is_archived else len(statuses)
        text = f"deleted {count:,} run{'s' * (count != 1)}"
        if is_archived and count < self._directory.count_runs(self._directory.batches[runs[0].split("-")[0]]):
            text += "; nobody can read it now, and its bytes leave the archive with its batch's"
        return Proposal(Deleted(*batches.split(request.target), self._act(who)), text)
