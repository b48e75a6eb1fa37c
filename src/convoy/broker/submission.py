"""Accepting a batch: all of its runs or none, whichever broker dies when.

1. Resolve every scenario, under a new random batch id, and deal its groups to hosts.
2. Save each job as the first record of its own log, and likewise each shared table.
   Nothing runs yet, and no customer can see it.
3. Commit the batch with the directory entry that decides the request: see `tickets`.

A try that never gets to 3 leaves logs that belong to no batch; `Held.sweep` frees them.
"""

import hashlib
import logging
from collections import Counter
from collections.abc import AsyncIterator, Callable
from random import Random

import msgspec
from msgspec import Raw, Struct

from convoy.broker import batches
from convoy.broker.batches import Batch, Details, Slot
from convoy.broker.cluster import Cluster
from convoy.broker.entries import Abandoned
from convoy.broker.held import ORPHAN_S, STORE_S
from convoy.broker.placement import Placer
from convoy.broker.tickets import Overtaken, Proposal
from convoy.errors import Refused, Unavailable
from convoy.log.model import MAX_RECORD_BYTES
from convoy.master.placement.dealing import Dealer
from convoy.scenario.definition import at
from convoy.scenario.interface import CELL_BYTES
from convoy.scenario.plan import Plan
from convoy.scenario.resolve import notes, resolve_all
from convoy.wire.identity import Identity
from convoy.wire.packing import MAX_BATCH_BYTES, JobPacker, Parcel, unpack_scenarios
from convoy.wire.peers import NewRun, Store
from convoy.wire.records import Job
from convoy.wire.requests import Accepted, Check, Checked, Submit, Submitted
from convoy.wire.shared_tables import without_shared

log = logging.getLogger(__name__)

MAX_PRIORITY = 1000
_MAX_KEY_LENGTH = 200
_MAX_NOTES = 50
_MAX_CHECKED_BYTES = 128 << 20  # of the packed jobs in one reply
_SLICE_SCENARIOS = 16
_SLICE_BYTES = 256 << 10
_SLICE_KINDS = 50
_PARCEL_RUNS = 100
_PARCEL_BYTES = 4 << 20
_PARCELS_AT_ONCE = 12  # each takes several commits in a row, which are slow on a busy broker
_USABLE_SHARE = (
    0.97  # of a disk's free bytes; the rest is for the store's own, and for the entry that deletes
)
_STORING_S = ORPHAN_S / 2
_PARCEL_S = 15.0
_NEWS_S = 0.25
_SETTLING_S = 5.0  # after its start, a broker may not have met all hosts and peers
_TABLE_SHARE = 16  # a byte of a shared table is that much less work than one of a scenario

Gone = Callable[[], bool]
"""Whether a request's caller has hung up."""


class _Run(Struct, gc=False):
    """A resolved scenario. Its plan stays encoded, so that a large batch is a few objects a run."""

    job: bytes
    name: str
    steps: int
    result_bytes: int
    units: bytes
    has_rules: bool


class Submissions:
    """Checks batches of scenarios, and stores those that are submitted."""

    def __init__(self, cluster: Cluster, random: Random) -> None:
        self._cluster = cluster
        self._random = random
        self._settled_s = cluster.tasks.now_s + _SETTLING_S

    async def check(self, customer: str, request: Check, gone: Gone) -> Checked:
        parcel = unpack_scenarios(request.scenarios)
        runs, said = await self._resolve(customer, "", parcel, 0, request.scouts, gone)
        await self._place("", [*runs, *_tables(parcel)])
        jobs: list[bytes] = []
        if request.jobs:
            packer = JobPacker()
            async for part in self._in_slices([len(run.job) // _TABLE_SHARE for run in runs], gone):
                jobs += [packer.pack(runs[each].job) for each in part]
        if sum(map(len, jobs)) > _MAX_CHECKED_BYTES:
            raise Refused("the resolved scenarios are too large to send back; take fewer at a time")
        return Checked(said, sum(run.result_bytes for run in runs), jobs)

    async def _in_slices(self, sizes_bytes: list[int], gone: Gone) -> AsyncIterator[range]:
        """Ranges of work for one slice of the event loop, for as long as the caller is there."""
        for first, end in _parts(sizes_bytes, _SLICE_SCENARIOS, _SLICE_BYTES):
            if first:
                await self._cluster.tasks.pause()
            if gone():
                raise Unavailable("its caller has gone")
            yield range(first, end)

    async def prepare(self, who: Identity, request: Submit, gone: Gone) -> Proposal:
        if not 0 < len(request.key) <= _MAX_KEY_LENGTH:
            raise Refused(f"a submission's key has 1 to {_MAX_KEY_LENGTH} characters")
        if abs(request.priority) > MAX_PRIORITY:
            raise Refused(f"the priority must lie between -{MAX_PRIORITY} and {MAX_PRIORITY}")
        parcel = unpack_scenarios(request.scenarios)
        digest = await self._digest(parcel, gone)
        batch = self._cluster.directory.batch_of_key(who.company, request.key)
        if batch is None:
            return Proposal(await self._store_batch(who, request, parcel, digest, gone))
        whose = f"batch {batch.id}" + (f" of {batch.submitted_by}" if batch.submitted_by else "")
        if batch.digest != digest:
            raise Refused(f"this key was used for other scenarios, in {whose}; choose a new key")
        if (batch.priority, batch.scouts) != (request.priority, request.scouts):
            options = f"priority {batch.priority}, {'with' if batch.scouts else 'no'} scouts"
            raise Refused(f"this key was used with other options ({options}), in {whose}; choose a new key")
        if not batch.packed:
            raise Refused(f"this key was used for {whose}, which is deleted; choose a new key")
        return Proposal(None)

    def accepted(self, customer: str, key: str) -> Submitted:
        """The reply, once the request has been granted."""
        batch = self._cluster.directory.batch_of_key(customer, key)
        if batch is None:  # its logs were swept while this broker was held up
            raise Overtaken
        if not batch.packed:
            return Submitted(batch.id, [], [f"batch {batch.id} was accepted, and has been deleted since"])
        details = batch.details
        runs = [Accepted(run, slot.name) for run, slot in zip(batch.run_ids(), details.slots, strict=False)]
        return Submitted(batch.id, runs, details.notes)

    async def _digest(self, parcel: Parcel, gone: Gone) -> bytes:
        """Of what is submitted, and not of where the files lay or how their paths were spelt."""
        digest = hashlib.sha256()
        async for part in self._in_slices([len(entry.scenario) for entry in parcel.entries], gone):
            for index in part:
                scenario = msgspec.structs.replace(parcel.bare_scenario(index), origin="")
                digest.update(msgspec.msgpack.encode((scenario, parcel.entries[index].shared)))
        async for part in self._in_slices([numbers.size_bytes for numbers in parcel.tables], gone):
            digest.update(msgspec.msgpack.encode(parcel.tables[part.start : part.stop]))
        return digest.digest()[:16]

    async def _store_batch(
        self, who: Identity, request: Submit, parcel: Parcel, digest: bytes, gone: Gone
    ) -> Batch:
        cluster, customer = self._cluster, who.company
        batch_id, submitted_at = batches.batch_id(self._random.getrandbits(64)), cluster.unix_s()
        if cluster.directory.fate(batch_id) != "undecided":
            raise Unavailable("the batch's random id was taken")
        runs, said = await self._resolve(customer, batch_id, parcel, request.priority, request.scouts, gone)
        logs = [*runs, *_tables(parcel)]
        slots = await self._place(batch_id, logs)
        new = [
            NewRun(batches.run_id(batch_id, index), slot.members, run.job)
            for index, (run, slot) in enumerate(zip(logs, slots, strict=True))
        ]
        if not await self._store_all(new):
            await cluster.directory_log.propose(Abandoned(batch_id))
            raise Unavailable("the brokers could not store the batch in time; nothing was accepted")
        packed = batches.pack(Details(tuple(slots), said))
        log.info("batch stored", extra={"batch": batch_id, "by": str(who), "runs": len(runs)})
        return Batch(
            batch_id, customer, request.key, digest, submitted_at, request.priority, len(runs), packed,
            who.name, request.scouts, len(parcel.tables),
        )  # fmt: skip

    # Resolving

    async def _resolve(
        self, customer: str, batch: str, parcel: Parcel, priority: int, scouts: bool, gone: Gone
    ) -> tuple[list[_Run], list[str]]:
        cluster = self._cluster
        visible = cluster.catalogue.visible(customer)
        models = [version for versions in visible.values() for version in versions]
        offers = reversed(cluster.masters.hosts.offers())  # so that current versions count
        costs_s = {offered.interface.model: offered.step_cost_s for offered in offers}
        submitted_at, size_bytes = cluster.unix_s(), 0
        runs: list[_Run] = []
        said: Counter[str] = Counter()
        used: set[str] = set()
        dealer = Dealer(cluster.masters.hosts, cluster.tasks.now_s)
        work_bytes = [
            len(entry.scenario)
            + sum(parcel.tables[n].size_bytes for n in entry.shared.values()) // _TABLE_SHARE
            for entry in parcel.entries
        ]
        async for part in self._in_slices(work_bytes, gone):
            scenarios = [parcel.scenario(index) for index in part]
            for scenario, plan in zip(scenarios, resolve_all(scenarios, models, costs_s), strict=True):
                run_id = batch and batches.run_id(batch, len(runs))
                with at(scenario.origin):
                    self._require_fit(plan)
                    job = Job(run_id, batch, customer, plan, submitted_at, priority, scouts)
                    runs.append(_encode(without_shared(job, parcel.entries[len(runs)].shared)))
                if batch:
                    dealer.add(job)
                said.update(notes(plan))
                used.update(unit.model for unit in scenario.units.values())
                size_bytes += len(runs[-1].job)
            if size_bytes > MAX_BATCH_BYTES:
                raise Refused(f"the resolved batch is over {MAX_BATCH_BYTES >> 20:,} MiB; submit it in parts")
        if batch:
            await self._deal(dealer, runs, gone)
        shown = [note for note, _ in said.most_common(_MAX_NOTES)]
        if len(said) > len(shown):
            shown.append(
                f"and {len(said) - len(shown):,} more notes like these; `convoy status RUN` has a run's"
            )
        return runs, [*self._warnings(used), *shown]

    async def _deal(self, dealer: Dealer, runs: list[_Run], gone: Gone) -> None:
        await self._cluster.tasks.sliced(dealer.kinds(), _SLICE_KINDS, dealer.deal)
        async for part in self._in_slices([len(run.job) // _TABLE_SHARE for run in runs], gone):
            for index in part:
                fields = msgspec.msgpack.decode(runs[index].job, type=dict[str, Raw])
                job = msgspec.msgpack.encode({**fields, "first_hosts": dealer.first_hosts[index]})
                if len(job) <= MAX_RECORD_BYTES:
                    runs[index].job = job

    def _require_fit(self, plan: Plan) -> None:
        if reason := self._cluster.masters.hosts.never_fits(plan):
            if self._cluster.tasks.now_s < self._settled_s:
                raise Unavailable("it has only just started, and has not met all hosts")
            raise Refused(f"this run could never start: {reason}")

    def _warnings(self, models: set[str]) -> list[str]:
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

    async def _place(self, batch: str, runs: list[_Run]) -> list[Slot]:
        cluster = self._cluster
        machines = cluster.machines()
        if cluster.tasks.now_s < self._settled_s:  # or the first brokers to start would get every run
            await cluster.peers.changed.until(lambda: machines.keys() <= cluster.peers.beats.keys(), 1.0)
        await cluster.peers.changed.until(self._all_promises_known, _NEWS_S)
        beats = {name: beat for name, beat in cluster.peers.beats.items() if name in machines}
        free_bytes: dict[str, int] = {}
        promised_bytes: Counter[str] = Counter()
        for name, beat in beats.items():
            if beat.state != "disk failed":  # it is placed on last, and counted as down
                # Brokers on one machine are taken to share a disk.
                free_bytes[machines[name]] = max(beat.free_bytes, free_bytes.get(machines[name], 0))
                promised_bytes[machines[name]] += beat.promised_bytes
        room_bytes = {
            machine: int(free * _USABLE_SHARE) - promised_bytes[machine]
            for machine, free in free_bytes.items()
        }
        masters = {name: beat.masters for name, beat in cluster.peers.willing().items() if name in machines}
        placer = Placer(machines, cluster.replicas, masters, cluster.peers.fit_to_lead(), room_bytes)
        slots: list[Slot] = []

        def place(run: _Run) -> None:
            size_bytes = run.result_bytes + len(run.job)
            members = placer.place(batches.run_id(batch, len(slots)), size_bytes)
            slots.append(Slot(run.name, run.steps, size_bytes, members, Raw(run.units), run.has_rules))

        await cluster.tasks.sliced(runs, 200, place)
        return slots

    def _all_promises_known(self) -> bool:
        count = len(self._cluster.directory.batches)
        return all(beat.counted_batches >= count for beat in self._cluster.peers.ready().values())

    async def _store_all(self, runs: list[NewRun]) -> bool:
        tasks = self._cluster.tasks
        deadline_s = tasks.now_s + _STORING_S
        parts = _parts([len(run.job or b"") for run in runs], _PARCEL_RUNS, _PARCEL_BYTES)
        parcels = [runs[first:end] for first, end in reversed(parts)]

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


def _parts(sizes_bytes: list[int], count: int, limit_bytes: int) -> list[tuple[int, int]]:
    """Consecutive ranges of at most `count` items, each ending once it has `limit_bytes`."""
    parts, first, total_bytes = [], 0, 0
    for end, size_bytes in enumerate(sizes_bytes, 1):
        total_bytes += size_bytes
        if end - first == count or total_bytes >= limit_bytes or end == len(sizes_bytes):
            parts.append((first, end))
            first, total_bytes = end, 0
    return parts


def _tables(parcel: Parcel) -> list[_Run]:
    """A shared table is placed and stored like a run with no steps."""
    no_units = msgspec.msgpack.encode({})
    return [
        _Run(msgspec.msgpack.encode(numbers), "table", 0, 0, no_units, False) for numbers in parcel.tables
    ]


def _encode(job: Job) -> _Run:
    plan, data = job.plan, msgspec.msgpack.encode(job)
    if len(data) > MAX_RECORD_BYTES:
        raise Refused(f"resolved, it is larger than the limit of {MAX_RECORD_BYTES >> 20} MiB")
    models = {
        unit.name: f"{group.supplier}/{unit.model}" for group in plan.groups for unit in group.spec.units
    }
    units = msgspec.msgpack.encode({name: models[name] for name in plan.units})
    return _Run(
        data, plan.name, plan.steps, (plan.steps + 1) * plan.row_cells * CELL_BYTES, units, bool(plan.rules)
    )
