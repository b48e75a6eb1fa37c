"""Looks up the runs that a batch's scenarios start from. Only a customer's own are found."""

from functools import partial

from msgspec import msgpack

from convoy.broker.api.customers import CustomerRequests
from convoy.broker.api.names import runs_named
from convoy.broker.archive.reader import rows_are_gone
from convoy.broker.cluster.context import Cluster
from convoy.broker.directory import batches
from convoy.broker.runs.branches import told_stop
from convoy.broker.runs.reading import Cursor, Gone
from convoy.broker.runs.table_store import TableStore
from convoy.broker.submit.parents import Parent, Parents
from convoy.errors import Refused, Unavailable
from convoy.text import listed, quoted
from convoy.wire.messages import requests as rq
from convoy.wire.messages.status import ENDED
from convoy.wire.trust.identity import Identity

_AT_ONCE = 16


class ParentFinder:
    """Raises Unavailable while a run cannot be read."""

    def __init__(self, cluster: Cluster, customers: CustomerRequests, tables: TableStore) -> None:
        self._cluster, self._customers, self._tables = cluster, customers, tables

    async def find(self, who: Identity, names: list[str]) -> Parents:
        found = Parents()
        add = partial(self._add, found, who)
        for first in range(0, len(names), _AT_ONCE):
            for each in [self._cluster.tasks.begin(add(name)) for name in names[first : first + _AT_ONCE]]:
                await each
        return found

    async def _add(self, found: Parents, who: Identity, name: str) -> None:
        try:
            found.by_name[name] = await self._parent(found, who, await self._run(who, name))
        except Refused as error:
            found.by_name[name] = str(error)

    async def _run(self, who: Identity, name: str) -> str:
        """By an id, or a run's name. That stands for the asker's newest so named, or else the company's."""
        directory = self._cluster.directory
        if batches.split(name)[0]:
            runs = self._customers.run_ids(who.company, rq.GetRunIds(name)).ids
        elif runs := await runs_named(self._cluster, who, name):
            runs = [run for run in runs if directory.slot(run)[0].submitted_by == who.name] or runs
        if not runs:
            raise Refused(f"there is no run with the name or id {quoted(name)}; `convoy status` lists yours")
        if len(runs) > 1:
            raise Refused(f"{quoted(name)} stands for several runs; name one of {listed(runs)}")
        return runs[0]

    async def _parent(self, found: Parents, who: Identity, run: str) -> Parent:
        job = (await self._customers.job(who.company, rq.GetJob(run))).job
        if not await self._cluster.archive.has_rows(run):
            raise rows_are_gone(run)
        for number in job.shared.values():
            numbers = await self._tables.numbers(job.batch, number)
            found.tables.setdefault(job.batch, {})[number] = numbers
        statuses = await self._customers.surveyor.outcomes([run])
        if not statuses or statuses[0].is_out_of_reach:
            raise Unavailable(f"run {run} cannot be read now")
        last_step, told = statuses[0].served_step or 0, []
        if last_step > 0:
            try:
                exchange = await Cursor(self._cluster, who.company, run).exchange()
            except Gone:
                raise Refused(f"{run} has no initial values to start from; rerun it first") from None
            told = told_stop(job.plan, exchange)
        has_ended = statuses[0].state in ENDED
        return Parent(run, msgpack.encode(job), last_step if has_ended else None, told)
