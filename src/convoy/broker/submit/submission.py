"""Accepting a batch: all of its runs or none, whichever broker dies when.

1. Have every scenario resolved (see `resolving`), under a new random batch id, and deal its groups to hosts.
2. Save each job as the first record of its own log, and likewise each shared table. In a large batch only the
   first runs get a log. The others' jobs are saved in parts, until they are admitted: see `admission`.
   Nothing runs yet, and no customer can see it.
3. Commit the batch with the directory entry that decides the request: see `tickets`.

A try that never gets to 3 leaves logs that belong to no batch; `Held.sweep` frees them.
"""

import logging
import re
import secrets
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from random import Random
from typing import NamedTuple, Protocol

import msgspec
from msgspec import Raw

from convoy.broker.base.tasks import Future, Signal
from convoy.broker.cluster import adoption
from convoy.broker.cluster.context import Cluster
from convoy.broker.cluster.idempotency import Overtaken, Proposal
from convoy.broker.directory import batches
from convoy.broker.directory.batches import Batch, Details, DiskUse, Later, Slot
from convoy.broker.directory.entries import Abandoned
from convoy.broker.runs import disk_budget
from convoy.broker.runs.current_builds import CurrentBuilds
from convoy.broker.runs.local_runs import STORE_S
from convoy.broker.submit.parents import Parents
from convoy.broker.submit.resolving import (
    Digest,
    Finished,
    Order,
    Part,
    Piece,
    Resolved,
    Runs,
    Stopped,
    Tables,
    Uses,
    parts,
)
from convoy.broker.upkeep.orphans import ORPHAN_S
from convoy.errors import Refused, Unavailable
from convoy.log.model import MAX_RECORD_BYTES
from convoy.master.placement.dealing import Dealer
from convoy.scenario.model import limits, own_models
from convoy.scenario.model.definition import at
from convoy.scenario.model.plan import Plan
from convoy.text import quoted
from convoy.wire.formats.records import Job
from convoy.wire.messages.peers import NewRun, Store
from convoy.wire.messages.requests import Accepted, Check, Checked, Submit, Submitted
from convoy.wire.trust.identity import Identity

log = logging.getLogger(__name__)

MAX_PRIORITY = 1000
_MAX_KEY_LENGTH = 200
_AT_ONCE = 3  # submissions that one broker has in hand, and as many checks; the others wait
_AT_ONCE_FOR_ONE = 2  # of those, for one company
_RESOLVING_S = 135.0  # a client waits only a little longer
_SLICE_RUNS = 16
_SLICE_BYTES = 4 << 20
_SLICE_MODELS = 8
_CATALOGUE_BYTES = 2 << 20  # of a larger one, a resolver gets only the models that it asks for
_SLICE_KINDS = 50
_SLICE_UNITS = 4000
_PARCEL_RUNS = 100
_PARCEL_BYTES = 4 << 20
_PARCELS_AT_ONCE = 12  # each takes several commits in a row, which are slow on a busy broker
_LEAST_AT_ONCE, _MOST_AT_ONCE = 8, 512  # of a batch's runs get their logs as it is accepted
_BUSY_RUNS = 340  # for each broker: with so many unended logs, only the least do
_STORING_S = ORPHAN_S / 2
_PARCEL_S = 15.0
_NEWS_S = 0.25
_SETTLING_S = 5.0  # after its start, a broker may not have met all hosts and peers

Gone = Callable[[], bool]
"""Whether a request's caller has hung up."""


class Resolution(Protocol):
    """The work on one `Order`, which goes on away from the broker's event loop."""

    def next(self) -> Future[Piece]: ...

    def close(self) -> None:
        """Ends the work, if there is any left."""


@dataclass(slots=True)
class _Work:
    """A batch that is being resolved."""

    order: Order
    resolution: Resolution
    deadline_s: float
    order_with: Callable[[Uses], Awaitable[Order]]


class _Outcome(NamedTuple):
    """A batch that has been resolved."""

    runs: list[Resolved]
    tables: list[Resolved]
    parts: list[Resolved]
    later: Later
    notes: list[str]


def _require_usable(name: str) -> None:
    """A batch's name goes into commands and addresses, where ids and two words already have a meaning."""
    if not re.fullmatch(r"\w[\w.-]{0,63}", name):
        raise Refused(
            f"{quoted(name)} cannot name a batch; use 1 to 64 letters, digits and underscores, "
            "with dots or hyphens after the first"
        )
    if name in ("last", "previous") or batches.split(name)[0]:
        raise Refused(f"{quoted(name)} cannot name a batch, as it already has a meaning; choose another")


def _require_owner(who: Identity, models: list[str]) -> None:
    """Nobody has a colleague's machine compute for them."""
    for model in filter(own_models.is_own, models):
        if model.partition("/")[0] != own_models.supplier_name(who.company, who.name):
            raise Refused(f"{quoted(model)} is a colleague's own file; name your copy of it by its path")


class Submissions:
    """Checks batches of scenarios, and stores those that are submitted."""

    def __init__(
        self,
        cluster: Cluster,
        random: Random,
        resolve: Callable[[Order], Resolution],
        builds: CurrentBuilds,
        find_parents: Callable[[Identity, list[str]], Awaitable[Parents]],
    ) -> None:
        self._cluster, self._builds, self._find_parents = cluster, builds, find_parents
        self._random = random
        self._start = resolve
        self._settled_s = cluster.tasks.now_s + _SETTLING_S
        self._in_hand: dict[type, Counter[str]] = {Check: Counter(), Submit: Counter()}  # by company
        self._room = Signal(cluster.tasks)

    async def check(self, who: Identity, request: Check, gone: Gone) -> Checked:
        with ExitStack() as turn:
            work = await self._begin(turn, who, "", request, gone)
            runs, tables, _, _, said = await self._resolve(work, None, gone)
            await self._place([("", each) for each in (*runs, *tables)], len(runs), Later())
        jobs = [run.job for run in runs] if request.jobs else []
        return Checked(said, sum(run.result_bytes for run in runs), jobs)

    async def prepare(self, who: Identity, request: Submit, gone: Gone) -> Proposal:
        if not 0 < len(request.key) <= _MAX_KEY_LENGTH:
            raise Refused(f"a submission's key has 1 to {_MAX_KEY_LENGTH} characters")
        if abs(request.priority) > MAX_PRIORITY:
            raise Refused(f"the priority must lie between -{MAX_PRIORITY} and {MAX_PRIORITY}")
        if request.name is not None:
            _require_usable(request.name)
        batch_id = batches.batch_id(self._random.getrandbits(64))
        with ExitStack() as turn:
            work = await self._begin(turn, who, batch_id, request, gone)
            first = await self._next(work, gone)
            assert isinstance(first, Digest)
            _require_owner(who, first.models)
            batch = self._cluster.directory.batch_of_key(who.company, request.key)
            if batch is None:
                await self._note_outdated(work, first.models, gone)
                return Proposal(await self._store_batch(who, request, work, first.digest, gone))
        whose = f"batch {batch.id}" + (f" of {batch.submitted_by}" if batch.submitted_by else "")
        if not batch.packed:
            raise Refused(f"this key was used for {whose}, which is deleted; choose a new key")
        if batch.digest != first.digest and batch.has_older_digest:
            raise Refused(
                f"this key was used before the upgrade to 0.6.0, for {whose}, whose scenarios cannot be "
                f"compared with these; see convoy status {batch.id}. A new key would submit another batch"
            )
        if batch.digest != first.digest:
            raise Refused(f"this key was used for other scenarios, in {whose}; choose a new key")
        if (batch.priority, batch.scouts, batch.cold) != (request.priority, request.scouts, request.cold):
            options = f"priority {batch.priority}, {'with' if batch.scouts else 'no'} scouts"
            options += ", cold" if batch.cold else ", not cold"
            raise Refused(f"this key was used with other options ({options}), in {whose}; choose a new key")
        if batch.name != request.name:
            called = f"the name {quoted(batch.name)}" if batch.name else "no name"
            raise Refused(f"this key was used with {called}, in {whose}; choose a new key")
        return Proposal(None)

    def accepted(self, customer: str, key: str) -> Submitted:
        """The reply, once the request has been granted."""
        batch = self._cluster.directory.batch_of_key(customer, key)
        if batch is None:  # its logs were swept while this broker was held up, or another took its room
            raise Overtaken
        if not batch.packed:
            return Submitted(batch.id, [], [f"batch {batch.id} was accepted, and has been deleted since"])
        return Submitted(
            batch.id, list(map(Accepted, batch.run_ids(), batch.run_names())), batch.details.notes
        )

    async def _store_batch(
        self, who: Identity, request: Submit, work: _Work, digest: bytes, gone: Gone
    ) -> Batch:
        cluster, customer = self._cluster, who.company
        batch_id, submitted_at = work.order.batch, work.order.submitted_at
        if cluster.directory.fate(batch_id) != "undecided":
            raise Unavailable("the batch's random id was taken")
        dealer = Dealer(cluster.masters.hosts, cluster.tasks.now_s)
        runs, tables, stored_parts, later, said = await self._resolve(work, dealer, gone)
        count = len(runs) + len(later.names)
        indexed = [*enumerate(runs), *enumerate([*tables, *stored_parts], count)]
        logs = [(batches.run_id(batch_id, index), each) for index, each in indexed]
        slots, disk_use = await self._place(logs, len(runs), later)
        await self._deal(dealer, runs, [slot.members[0] for slot in slots])
        new = [NewRun(name, slot.members, each.job) for (name, each), slot in zip(logs, slots, strict=True)]
        if not await self._store_all(new):
            await cluster.directory_log.propose(Abandoned(batch_id))
            raise Unavailable("the brokers could not store the batch in time; nothing was accepted")
        if filling := disk_budget.filling_note(cluster, disk_use):
            log.warning("%s", filling)
            said = [*said, filling]
        packed = batches.pack(Details(tuple(slots), said, later))
        log.info("batch stored", extra={"batch": batch_id, "by": str(who), "runs": count})
        return Batch(
            batch_id, customer, request.key, digest, submitted_at, request.priority, count, packed,
            who.name, request.scouts, len(tables), disk_use, secrets.token_bytes(16), len(later.names),
            len(stored_parts), request.cold, name=request.name,
        )  # fmt: skip

    # Resolving

    async def _begin(
        self, turn: ExitStack, who: Identity, batch: str, request: Check | Submit, gone: Gone
    ) -> _Work:
        """Waits for a turn. Checks have their own, so that no viewer holds up a submission.

        It is no async generator, as asyncio would finalize that, and these coroutines are not asyncio's.
        """
        in_hand, customer = self._in_hand[type(request)], who.company
        while in_hand.total() >= _AT_ONCE or in_hand[customer] >= _AT_ONCE_FOR_ONE:
            await self._room.wait(_NEWS_S)
            _require_caller(gone)
        in_hand[customer] += 1
        turn.callback(self._room.fire)
        turn.callback(in_hand.subtract, [customer])
        order_with = partial(self._order, who, batch, request)
        order = await order_with(Uses([]))
        work = _Work(order, self._start(order), self._cluster.tasks.now_s + _RESOLVING_S, order_with)
        turn.callback(lambda: work.resolution.close())
        return work

    async def _order(self, who: Identity, batch: str, request: Check | Submit, used: Uses) -> Order:
        cluster, customer, models = self._cluster, who.company, dict[str, Raw]()
        parents = await self._find_parents(who, used.parents)
        names = cluster.catalogue.open_to(customer)
        given = set(
            names if sum(map(cluster.catalogue.size_bytes, names)) <= _CATALOGUE_BYTES else used.models
        )
        await cluster.catalogue.apply_terms(cluster.tasks, sorted(given))
        visible = cluster.catalogue.visible(customer, given)

        def encode(model: str) -> None:
            models[model] = Raw(msgspec.msgpack.encode(list(map(Raw, visible[model]))))

        await cluster.tasks.sliced(list(visible), _SLICE_MODELS, encode)
        offers = cluster.masters.hosts.offers()[::-1]  # so that current versions count
        costs_s = {offered.interface.model: offered.step_cost_s for offered in offers}
        keepers = costs_s.keys() - {each.interface.model for each in offers if not each.keeps_pure_states}
        priority, packs_jobs = (0, request.jobs) if isinstance(request, Check) else (request.priority, False)
        beats = cluster.peers.beats.values()
        room = min(max(sum(_BUSY_RUNS - beat.masters for beat in beats), _LEAST_AT_ONCE), _MOST_AT_ONCE)
        return Order(
            request.scenarios, models, costs_s, customer, batch, cluster.unix_s(), priority, request.scouts,
            packs_jobs, room if batch else limits.SCENARIOS, unoffered=cluster.catalogue.unoffered(customer),
            others=[name for name in names if name not in given], parents=parents,
            keepers=sorted(keepers) if isinstance(request, Submit) else [],
        )  # fmt: skip

    async def _note_outdated(self, work: _Work, models: list[str], gone: Gone) -> None:
        """Plans must name such builds, so the work begins again if there are any."""
        sight = await self._builds.look(
            {each: self._cluster.catalogue.current_build(each) for each in models}
        )
        if sight.outdated or sight.unheard:
            work.resolution.close()
            work.order.outdated, work.order.unheard = sight.outdated, sight.unheard
            work.resolution = self._start(work.order)
            await self._next(work, gone)  # the digest again

    async def _next(self, work: _Work, gone: Gone) -> Piece:
        tasks, piece = self._cluster.tasks, None
        _require_caller(gone)
        coming = work.resolution.next()
        while tasks.now_s < work.deadline_s and not (piece := await tasks.within(coming, _NEWS_S)):
            _require_caller(gone)
        if piece is None:
            raise Refused(f"the batch was not resolved within {_RESOLVING_S:.0f} s; submit it in parts")
        if isinstance(piece, Stopped):
            raise (Refused if piece.refused else Unavailable)(piece.reason)
        if isinstance(piece, Uses):
            work.resolution.close()
            work.order = await work.order_with(piece)
            work.resolution = self._start(work.order)
            return await self._next(work, gone)
        return piece

    async def _resolve(self, work: _Work, dealer: Dealer | None, gone: Gone) -> _Outcome:
        runs, tables, order = list[Resolved](), list[Resolved](), work.order
        stored_parts, later, builds = list[Resolved](), Later(), set[tuple[str, str, str]]()
        fitting: Plan | None = None
        while not isinstance(piece := await self._next(work, gone), Finished):
            if isinstance(piece, Tables):
                tables += piece.tables
            elif isinstance(piece, Part):
                for origin, sketch in piece.sketches:
                    with at(origin):
                        await self._require_fit(sketch)
                    builds.update(
                        (g.supplier, u.model, u.sha256) for g in sketch.groups for u in g.spec.units
                    )
                stored_parts.append(piece.packed)
                later.names += piece.runs.names
                later.kind_of += piece.runs.kind_of
                later.kinds += piece.runs.kinds
                later.part_ends.append(len(later.names))
            elif isinstance(piece, Runs):
                for run, origin, sketch in piece.runs:
                    if sketch != fitting:
                        with at(origin):
                            await self._require_fit(fitting := sketch)
                    if dealer:
                        dealer.add(Job("", order.batch, order.customer, sketch, 0.0, scouts=order.scouts))
                    runs.append(run)
        later.builds = sorted(builds)
        return _Outcome(runs, tables, stored_parts, later, [*self._warnings(piece.models), *piece.notes])

    async def _deal(self, dealer: Dealer, runs: list[Resolved], masters: list[str]) -> None:
        tasks = self._cluster.tasks
        await tasks.sliced(dealer.kinds(), _SLICE_KINDS, partial(dealer.deal, masters=masters))

        def note_hosts(part: range) -> None:
            for index in part:
                fields = msgspec.msgpack.decode(runs[index].job, type=dict[str, Raw])
                hosts = {"first_hosts": dealer.first_hosts[index], "second_hosts": dealer.second_hosts[index]}
                job = msgspec.msgpack.encode({**fields, **hosts})
                if len(job) <= MAX_RECORD_BYTES:
                    runs[index].job, runs[index].job_bytes = job, len(job)

        await tasks.sliced(parts([run.job_bytes for run in runs], _SLICE_RUNS, _SLICE_BYTES), 1, note_hosts)

    async def _require_fit(self, plan: Plan) -> None:
        adoption.require(self._cluster, plan.needs, "this run")
        if reason := await self._cluster.tasks.paced(
            self._cluster.masters.hosts.never_fits(plan), _SLICE_UNITS
        ):
            if self._cluster.tasks.now_s < self._settled_s:
                raise Unavailable("it has only just started, and has not met all hosts")
            raise Refused(f"this run could never start: {reason}")

    def _warnings(self, models: list[str]) -> list[str]:
        cluster, said = self._cluster, []
        absent = sorted(model for model in models if not cluster.catalogue.hosts_offering(model))
        if absent and not cluster.masters.hosts.awaited:
            said.append(f"no connected host offers {', '.join(absent)}; runs will wait until one does")
        if (machines := len(set(cluster.machines().values()))) < 3:
            said.append(
                f"the brokers are on only {machines} of the 3 machines that it takes to survive losing one"
            )
        return said

    # Placing and storing

    async def _place(
        self, logs: list[tuple[str, Resolved]], runs: int, later: Later
    ) -> tuple[list[Slot], DiskUse]:
        """The first `runs` of the logs are runs that begin at once.

        Those that wait are only tried on the disks, as the brokers may be others when they start.
        """
        cluster = self._cluster
        machines = cluster.topology().machines
        if cluster.tasks.now_s < self._settled_s:  # or the first brokers to start would get every run
            await cluster.peers.changed.until(lambda: machines.keys() <= cluster.peers.beats.keys(), 1.0)
        await cluster.peers.changed.until(self._all_promises_known, _NEWS_S)
        counts = (beat.counted_batches for beat in cluster.peers.ready().values())
        counted = min([len(cluster.directory.batches), *counts])
        placer, slots = await disk_budget.placer_beside_waiting_runs(cluster), dict[int, Slot]()

        def place(index: int) -> None:
            name, each = logs[index]
            slots[index] = each.slot(placer.place(name or str(index), each.size_bytes, each.loops))

        def try_lump(first: int) -> None:
            kinds = later.kind_of[first :: disk_budget.LUMPS]
            placer.place(str(first), sum(later.kinds[kind].size_bytes for kind in kinds))

        # Brokers get runs in turn. In a sweep's own order, some would get only its costly cases.
        order = [*Random(runs).sample(range(runs), runs), *range(runs, len(logs))]
        await cluster.tasks.sliced(order, 200, place)
        await cluster.tasks.sliced(range(min(len(later.names), disk_budget.LUMPS)), 200, try_lump)
        return [slots[index] for index in range(len(logs))], DiskUse(counted, *placer.use_bytes())

    def _all_promises_known(self) -> bool:
        count, beats = len(self._cluster.directory.batches), self._cluster.peers.ready().values()
        return all(beat.counted_batches >= count or beat.slow for beat in beats)

    async def _store_all(self, runs: list[NewRun]) -> bool:
        tasks = self._cluster.tasks
        deadline_s = tasks.now_s + _STORING_S
        ranges = parts([len(run.job or b"") for run in runs], _PARCEL_RUNS, _PARCEL_BYTES)
        parcels = [runs[part.start : part.stop] for part in reversed(ranges)]

        async def carry() -> bool:
            while parcels:
                if not await self._store(parcels.pop(), min(deadline_s, tasks.now_s + _PARCEL_S)):
                    parcels.clear()
                    return False
            return True

        carriers = [tasks.spawn(carry()) for _ in range(min(_PARCELS_AT_ONCE, len(parcels)))]
        return all([await carrier for carrier in carriers])

    async def _store(self, runs: list[NewRun], deadline_s: float) -> bool:
        """Send each job to its intended master; if that fails, to all members, as any may have taken over."""
        tasks, peers = self._cluster.tasks, self._cluster.peers
        lacking, first_try = {run.id: run for run in runs}, True
        while lacking and tasks.now_s < deadline_s:
            questions: dict[str, Store] = {}
            for run in lacking.values():
                for member in run.members:
                    leads = member == run.members[0] or not first_try
                    share = run if leads else NewRun(run.id, run.members, None)
                    questions.setdefault(member, Store([])).runs.append(share)
            answers = [
                (tasks.spawn(peers.ask(member, question, list[str], 2 * STORE_S)), question)
                for member, question in questions.items()
            ]
            for answer, question in answers:
                if any(run.job and run.id in lacking for run in question.runs):
                    for run_id in await answer or ():
                        lacking.pop(run_id, None)
            if lacking:
                first_try = False
                await tasks.sleep(0.05)
        return not lacking


def _require_caller(gone: Gone) -> None:
    if gone():
        raise Unavailable("its caller has gone")
