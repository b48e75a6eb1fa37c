"""Tells hosts which builds unfinished runs pin. Each broker speaks for its logs, and for waiting runs."""

from collections.abc import Callable, Iterable, Mapping, Set

import msgspec
from msgspec import Struct

from convoy.broker.cluster.context import Cluster
from convoy.broker.directory.batches import split
from convoy.errors import Unavailable
from convoy.log.model import DIRECTORY
from convoy.wire.formats.records import Kind
from convoy.wire.messages.hosting import Message, Pin, Pins

PERIOD_S = 1.0
_LOOKUPS_A_SLICE = 2000
_READS_A_SLICE = 32

SupplierPins = frozenset[tuple[str, Pin]]  # each after its supplier


class _Unit(Struct):
    """This and the next four are as much as is read of a Job."""

    model: str
    sha256: str


class _Spec(Struct):
    units: list[_Unit]


class _Group(Struct):
    supplier: str
    spec: _Spec


class _Plan(Struct):
    groups: list[_Group]


class _Job(Struct):
    plan: _Plan


_decode = msgspec.msgpack.Decoder(_Job).decode


class Pinning:
    """Call `survey` every PERIOD_S."""

    def __init__(
        self, cluster: Cluster, hosts: Mapping[str, str], send: Callable[[str, Message], None]
    ) -> None:
        """`hosts` has the supplier of each host that has a link, at any time."""
        self._cluster = cluster
        self._hosts = hosts
        self._send = send
        self._of_run: dict[str, SupplierPins] = {}
        self._by_supplier: dict[str, list[Pin]] = {}
        self._complete = False
        self._told: dict[str, Pins] = {}  # by supplier, to all its hosts

    @property
    def suppliers(self) -> Set[str]:
        """Those of the unfinished runs whose logs this broker holds, as of the last survey."""
        return self._by_supplier.keys()

    def greet(self, host: str) -> None:
        pins = self._pins(supplier := self._hosts[host])
        if self._told.setdefault(supplier, pins) != pins:
            self._tell([supplier])
        else:
            self._send(host, pins)

    def _pins(self, supplier: str) -> Pins:
        revoked = [
            each for each in self._cluster.directory.identities.revocations if each.company == supplier
        ]
        return Pins(self._by_supplier.get(supplier, []), self._complete, revoked)

    def _tell(self, suppliers: Iterable[str]) -> None:
        news = {each: pins for each in suppliers if (pins := self._pins(each)) != self._told[each]}
        self._told |= news
        for host, supplier in sorted(self._hosts.items()) if news else ():
            if supplier in news:
                self._send(host, news[supplier])

    async def survey(self) -> None:
        logs, directory, tasks = self._cluster.logs, self._cluster.directory, self._cluster.tasks
        continued = set(filter(directory.is_continued, directory.successors))  # they pin for their successors
        names, unread = [*logs.unended(), *sorted(continued)], []
        found: dict[str, SupplierPins] = {}
        shared = {pins: pins for pins in self._of_run.values()}  # a night's runs nearly all pin the same
        complete = logs.caught_up() and not logs.losses

        def look(run: str) -> None:
            if run == DIRECTORY or (logs.ended(run) and run not in continued):
                return
            if run in self._of_run:
                found[run] = self._of_run[run]
            else:
                unread.append(run)

        def read(run: str) -> None:
            nonlocal complete
            if not logs.holds(run) or directory.fate(run) == "gone":
                return
            # Until its batch is committed, a log may be a run's or a table's.
            if directory.fate(run) == "undecided":
                complete = False
            elif not directory.is_table(run) and not self._is_pinned_by_batch(run):
                if (pins := self._read(run)) is None:
                    complete = False
                else:
                    found[run] = shared.setdefault(pins, pins)

        await tasks.sliced(names, _LOOKUPS_A_SLICE, look)
        await tasks.sliced(unread, _READS_A_SLICE, read)
        self._of_run, self._by_supplier, self._complete = found, {}, complete
        waiting = {
            (supplier, Pin(model, sha256))
            for batch in filter(self._pins_backlog, directory.backlogs)
            for supplier, model, sha256 in directory.batches[batch].details.later.builds
        }
        for supplier, pin in sorted(waiting.union(*set(found.values()))):
            self._by_supplier.setdefault(supplier, []).append(pin)
        self._tell(list(self._told))

    def _is_pinned_by_batch(self, run: str) -> bool:
        """A run that had to wait needs no look at its log, which may be empty yet."""
        batch_id, index = split(run)
        batch = self._cluster.directory.batches[batch_id]
        has_waited = not batch.continues and (index or 0) >= batch.runs - batch.later
        return has_waited and self._pins_backlog(batch_id)

    def _pins_backlog(self, batch: str) -> bool:
        """Whether the builds stay pinned of all its runs that had to wait."""
        backlog = self._cluster.directory.backlogs.get(batch)
        return backlog is not None and not backlog.is_over

    def _read(self, run: str) -> SupplierPins | None:
        """None while its job has not arrived here, or is being repaired."""
        try:
            record = self._cluster.logs.last(run, Kind.JOB)
        except Unavailable:
            return None
        if record is None:
            return None
        job = _decode(record.data)
        return frozenset(
            (group.supplier, Pin(unit.model, unit.sha256))
            for group in job.plan.groups
            for unit in group.spec.units
        )
