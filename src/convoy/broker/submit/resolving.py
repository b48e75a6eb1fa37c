"""From a packed batch to encoded jobs: the part of a submission whose cost its sender chooses.

A broker has it done by a process of its own (see `resolver`), and takes the outcome a piece at a time.
"""

import hashlib
from collections import Counter
from collections.abc import Iterator, Sequence
from functools import cache, partial
from itertools import chain, islice
from typing import NamedTuple

import msgspec
from msgspec import Raw, Struct, field, structs

from convoy import capabilities
from convoy.broker.base.distances import Loops, loops_of
from convoy.broker.directory import batches
from convoy.broker.directory.batches import Later, Slot
from convoy.broker.submit.families import SHARING, Families, Member
from convoy.broker.submit.parents import MOST_PARENTS, Brancher, Parents
from convoy.errors import Refused, Unavailable
from convoy.log.model import MAX_RECORD_BYTES
from convoy.master import disk_room
from convoy.master.footprint import footprint_bytes
from convoy.scenario.model import limits, own_models
from convoy.scenario.model.definition import Scenario, at
from convoy.scenario.model.interface import Interface
from convoy.scenario.model.plan import Group, GroupSpec, Plan, UnitSpec
from convoy.scenario.model.within import Within
from convoy.scenario.resolve import build_remarks, dates, formers
from convoy.scenario.resolve.cases import Cases
from convoy.scenario.resolve.implied_units import ImpliedUnits
from convoy.scenario.resolve.resolver import notes, resolve_all
from convoy.text import quoted
from convoy.wire.formats.cache import Cache
from convoy.wire.formats.packed_batch import (
    MAX_BATCH_BYTES,
    PART_BYTES,
    JobPacker,
    Parcel,
    pack_part,
    unpack_scenarios,
)
from convoy.wire.formats.records import Branch, Job
from convoy.wire.formats.shared_tables import without_shared
from convoy.wire.messages import unoffered

_MAX_NOTES = 50
_MAX_CHECKED_BYTES = 128 << 20  # of the packed jobs in one reply
_PIECE_RUNS = 16
_PIECE_BYTES = 256 << 10
_PART_RUNS = 1024
_KEPT_BYTES = 8 << 20


class Order(Struct):
    """A batch to resolve, and all that this takes."""

    scenarios: bytes  # from `packing.pack_scenarios`
    models: dict[str, Raw]  # by model: its interfaces, the current one first
    costs_s: dict[str, float]
    customer: str
    batch: str  # "" for a check
    submitted_at: float
    priority: int
    scouts: bool
    packs_jobs: bool  # for a check that sends them back
    at_once: int = limits.SCENARIOS  # the first so many get their logs now, and the others wait
    unoffered: dict[str, int] = {}  # by model: the reason
    others: list[str] = []  # the customer's models that are not in `models`
    outdated: list[str] = []  # models whose current build is no longer their owner's file
    unheard: list[str] = []  # models whose hosts did not say
    keepers: list[str] = []  # models of which hosts keep pure states
    parents: Parents = field(default_factory=Parents)


class Resolved(Struct, gc=False):
    """A run or a shared table. Its job stays encoded, so that a large batch is a few objects a run."""

    job: bytes  # for a check: packed, or empty
    job_bytes: int
    name: str = "table"
    steps: int = 0
    result_bytes: int = 0
    units: bytes = msgspec.msgpack.encode({})
    has_rules: bool = False
    memory_bytes: int = 0
    loops: Loops = ()
    coupling: Within | None = None
    log_bytes: int = 0  # beside its job

    @property
    def size_bytes(self) -> int:
        return self.job_bytes + self.log_bytes

    def slot(self, members: tuple[str, ...]) -> Slot:
        facts = self.has_rules, self.memory_bytes, self.loops, self.coupling
        return Slot(self.name, self.steps, self.size_bytes, members, Raw(self.units), *facts)


class Uses(Struct, tag=True):
    """The only piece, if the order lacks models or earlier runs that the batch uses: what a new one needs."""

    models: list[str]
    parents: list[str] = []


class Digest(Struct, tag=True):
    """The first piece: of what is submitted, and not of where the files lay or how their paths were spelt."""

    digest: bytes
    models: list[str]  # that the batch uses


class Runs(Struct, tag=True):
    """The next few runs, each with its origin and its `sketch`."""

    runs: list[tuple[Resolved, str, Plan]]


class Part(Struct, tag=True):
    """The jobs of the next runs that wait. It is placed and stored like a table."""

    packed: Resolved
    runs: Later  # its kinds follow those of the earlier parts
    sketches: list[tuple[str, Plan]]  # those that are new, each with the origin of a run


class Tables(Struct, tag=True):
    """The next shared tables. Each is placed and stored like a run with no steps."""

    tables: list[Resolved]


class Finished(Struct, tag=True):
    """The last piece of a sound batch."""

    notes: list[str]
    models: list[str]


class Stopped(Struct, tag=True):
    """The last piece of any other."""

    reason: str
    refused: bool = True  # or else another broker may do better


Piece = Uses | Digest | Runs | Part | Tables | Finished | Stopped


def pieces(order: Order) -> Iterator[Piece]:
    try:
        yield from _pieces(order)
    except Refused as error:
        yield Stopped(str(error))
    except Unavailable as error:
        yield Stopped(str(error), refused=False)


class _Facts(NamedTuple):
    """What holds for all the runs whose plans differ only in their parameters' numbers."""

    plan: Plan  # of the first
    run: Resolved  # with no name or job
    notes: list[str]
    sketch: Plan


class _Run(NamedTuple):
    """One scenario, resolved."""

    name: str
    origin: str
    job: bytes
    facts: _Facts


class _Resolver:
    """Of one order's scenarios."""

    def __init__(self, order: Order, parcel: Parcel) -> None:
        self.said, self.used = Counter[str](), set[str]()
        self._order, self._parcel = order, parcel
        self._implied, self._brancher = ImpliedUnits(), Brancher(order.parents)
        self._versions = cache(
            lambda model: msgspec.msgpack.decode(order.models[model], type=list[Interface])
        )

    def runs(self) -> Iterator[_Run]:
        known, families = (
            Cache[int, _Facts](_KEPT_BYTES),
            Families(set(self._order.keepers), self._order.costs_s),
        )
        for member in families.shared(self._members()):
            (first, shared), origin = member.rest, member.scenario.origin
            job = msgspec.msgpack.encode(without_shared(member.job, shared))
            if len(job) > MAX_RECORD_BYTES:
                with at(origin):
                    raise Refused(f"resolved, it is larger than the limit of {MAX_RECORD_BYTES >> 20} MiB")
            if not (facts := known.get(id(first))):  # it keeps that plan alive, and so its id unique
                known.put(id(first), facts := facts_of(first, len(job), shared), len(job))
            self.said.update([*facts.notes, SHARING] if member.parent else facts.notes)
            yield _Run(member.job.plan.name, origin, job, facts)

    def _members(self) -> Iterator[Member[tuple[Plan, dict[str, int]]]]:
        """Each with the plan of which its own is a copy with other numbers, and its shared tables."""
        cases = Cases(self._resolve)
        for index, entry in enumerate(self._parcel.entries):
            bare = self._parcel.bare_scenario(index)
            plan, first = cases.plan(bare, tuple(entry.shared.items()), partial(self._parcel.scenario, index))
            with at(bare.origin):
                branch = self._brancher.branch(bare.start_from, plan) if bare.start_from else None
            yield Member(bare, _job(self._order, index, bare, plan, branch), (first, entry.shared))

    def _resolve(self, scenario: Scenario) -> tuple[Plan, list[Interface]]:
        models, wanted = self._order.models, {unit.model for unit in scenario.units.values()}
        self.used |= wanted
        offered = [version for model in wanted if model in models for version in self._versions(model)]
        former = [
            v for model in formers.models(scenario) - wanted if model in models for v in self._versions(model)
        ]
        if unhosted := min(filter(own_models.is_own, wanted - models.keys()), default=None):
            raise Unavailable(f"no host offers it {quoted(unhosted)}")  # it may have dialled other brokers
        if not wanted <= models.keys():  # an unknown model is refused with the name of the nearest
            if lacking := min(wanted.intersection(self._order.unoffered) - models.keys(), default=None):
                with at(scenario.origin):
                    raise Refused(unoffered.explain(lacking, self._order.unoffered[lacking]))
            offered += [_named(model) for model in sorted({*models, *self._order.others} - wanted)]
        with at(scenario.origin):
            parent = self._brancher.plan(scenario.start_from.run) if scenario.start_from else None
        scenario = structs.replace(scenario, date=parent.date) if parent else scenario
        (plan,) = resolve_all([scenario], [*former, *offered], self._order.costs_s, self._implied, parent)
        plan = build_remarks.added(plan, offered, self._order.outdated)
        if self._order.batch:
            plan = dates.dated(plan, offered, int(self._order.submitted_at))
        return _with_needs(plan, scenario, offered), [*former, *offered]


def _groups(runs: Iterator[_Run], count: int, limit_bytes: int) -> Iterator[list[_Run]]:
    group, size_bytes = list[_Run](), 0
    for run in runs:
        group.append(run)
        if len(group) == count or (size_bytes := size_bytes + len(run.job)) >= limit_bytes:
            yield group
            group, size_bytes = [], 0
    if group:
        yield group


def _first_runs(order: Order, runs: Iterator[_Run]) -> Iterator[Runs]:
    packer, sent_bytes = JobPacker(), 0
    for group in _groups(runs, _PIECE_RUNS, _PIECE_BYTES):
        piece = Runs([])
        for name, origin, job, facts in group:
            sent = job if order.batch else packer.pack(job) if order.packs_jobs else b""
            if not order.batch and (sent_bytes := sent_bytes + len(sent)) > _MAX_CHECKED_BYTES:
                raise Refused("the resolved scenarios are too large to send back; take fewer at a time")
            run = structs.replace(facts.run, name=name, job=sent, job_bytes=len(job))
            piece.runs.append((run, origin, facts.sketch))
        yield piece


def _waiting_runs(runs: Iterator[_Run]) -> Iterator[Part]:
    kinds, sketches = dict[bytes, int](), set[bytes]()
    for group in _groups(runs, _PART_RUNS, PART_BYTES):
        packed = pack_part([run.job for run in group])
        part, kind_of = Part(Resolved(packed, len(packed)), Later(), []), dict[int, int]()
        for name, origin, _, facts in group:
            if id(facts) not in kind_of:
                if (key := msgspec.msgpack.encode(facts.run)) not in kinds:
                    kinds[key] = len(kinds)
                    part.runs.kinds.append(facts.run.slot(()))
                kind_of[id(facts)] = kinds[key]
                if (key := msgspec.msgpack.encode(facts.sketch)) not in sketches:
                    sketches.add(key)
                    part.sketches.append((origin, facts.sketch))
            part.runs.names.append(name)
            part.runs.kind_of.append(kind_of[id(facts)])
        yield part


def _pieces(order: Order) -> Iterator[Piece]:
    parcel = unpack_scenarios(order.scenarios)
    used, to_run = _uses(parcel, {*order.models, *order.others})
    if used.models - order.models.keys() or used.parents - order.parents.by_name.keys():
        yield used
        return
    if order.batch:
        yield Digest(_digest(parcel), to_run)
    resolver, stored_bytes = _Resolver(order, parcel), 0
    runs, said = resolver.runs(), resolver.said
    for piece in chain[Runs | Part](_first_runs(order, islice(runs, order.at_once)), _waiting_runs(runs)):
        stored = [piece.packed] if isinstance(piece, Part) else [run for run, _, _ in piece.runs]
        if (stored_bytes := stored_bytes + sum(len(each.job) for each in stored)) > MAX_BATCH_BYTES:
            raise Refused(f"the resolved batch is over {MAX_BATCH_BYTES >> 20:,} MiB; submit it in parts")
        yield piece
    for part in parts([numbers.size_bytes for numbers in parcel.tables], _PIECE_RUNS, _PIECE_BYTES):
        encoded = (msgspec.msgpack.encode(parcel.tables[number]) for number in part)
        yield Tables([Resolved(data if order.batch else b"", len(data)) for data in encoded])
    shown = [note for note, _ in said.most_common(_MAX_NOTES)]
    if len(said) > len(shown):
        shown.append(f"and {len(said) - len(shown):,} more notes like these; `convoy status RUN` has a run's")
    yield Finished(shown, sorted(resolver.used))


def _uses(parcel: Parcel, known_models: set[str]) -> tuple[Uses, list[str]]:
    """Also those of its models that are to run."""
    models, former, parents = set[str](), set[str](), set[str]()
    for scenario in map(parcel.bare_scenario, range(len(parcel.entries))):
        models.update(unit.model for unit in scenario.units.values())
        former |= formers.models(scenario)
        parents.update([scenario.start_from.run] if scenario.start_from else ())
    limits.require(len(parents), MOST_PARENTS, "runs that one batch starts from")
    return Uses(sorted((models | former) & known_models), sorted(parents)), sorted(models & known_models)


def _with_needs(plan: Plan, scenario: Scenario, offered: list[Interface]) -> Plan:
    def marked(group: Group) -> Group:
        builds = {(group.supplier, unit.model, unit.sha256) for unit in group.spec.units}
        models = (each for each in offered if (each.supplier, each.name, each.sha256) in builds)
        needs = tuple(sorted(set(capabilities.needs(group.spec)).union(*(each.needs for each in models))))
        units = tuple(structs.replace(unit, needs=needs) for unit in group.spec.units)
        return structs.replace(group, spec=structs.replace(group.spec, units=units))

    own = capabilities.needs((plan, scenario))
    if not (own or any(each.needs for each in offered)):
        return plan
    groups = tuple(map(marked, plan.groups))
    needs = set(own).union(*(group.spec.units[0].needs for group in groups))
    return structs.replace(plan, needs=tuple(sorted(needs)), groups=groups)


def _named(model: str) -> Interface:
    """Stands for a model that no unit uses, so that its variables need not be decoded."""
    supplier, _, name = model.partition("/")
    return Interface(supplier, name, "", "", "")


def _digest(parcel: Parcel) -> bytes:
    """Stored batches have theirs, so what is hashed must stay as it is, down to the tables' parts."""
    digest = hashlib.sha256()
    for index, entry in enumerate(parcel.entries):
        scenario = parcel.bare_scenario(index)
        tables = {name: structs.asdict(table) for name, table in scenario.tables.items()}
        for table in tables.values():
            del table["doubt"], table["mentions"], table["written"]  # they only lead to refusals
        # A struct that has grown beyond 15 fields is encoded with a longer header. As a dict, it is not.
        units, wires = msgspec.to_builtins((scenario.units, scenario.connections), builtin_types=[bytes])
        scenario = structs.replace(scenario, origin="", tables=tables, mentions={}, vehicle_units={})
        events = tuple(structs.replace(event, name=None) for event in scenario.events)
        scenario = structs.replace(scenario, units=units, connections=wires, events=events, followers={})
        scenario = structs.replace(scenario, formers=(), overlaid=())
        digest.update(msgspec.msgpack.encode((scenario, entry.shared)))
    for part in parts([numbers.size_bytes for numbers in parcel.tables], 16, 256 << 10):
        digest.update(msgspec.msgpack.encode(parcel.tables[part.start : part.stop]))
    return digest.digest()[:16]


def _job(order: Order, index: int, scenario: Scenario, plan: Plan, branch: Branch | None) -> Job:
    if plan.coupled and not order.scouts:
        with at(scenario.origin):
            raise Refused("it is coupled within a band, which needs scouts; submit it without --no-scouts")
    run_id = order.batch and batches.run_id(order.batch, index)
    job = Job(run_id, order.batch, order.customer, plan, order.submitted_at, order.priority, order.scouts)
    original = scenario.original
    # Its rows will show whether another platform has done for the rerun of a finished run.
    is_checked = original and original.state == "finished"
    bound = tuple(name for name, unit in scenario.units.items() if unit.platform and not is_checked)
    job = structs.replace(
        job, keeps_edition=not plan.edition, original=original, bound_units=bound, branch=branch
    )
    if order.unheard:
        unpinned = {unit.model for unit in scenario.units.values() if unit.version is None}
        job = structs.replace(job, unheard=tuple(sorted(unpinned.intersection(order.unheard))))
    if asked := {plan.shareable(round(seconds / plan.step_s)) for seconds in scenario.save_at} - {0}:
        job = structs.replace(job, save_steps=tuple(sorted(asked)))
    return job


def facts_of(plan: Plan, job_bytes: int, shared: dict[str, int]) -> _Facts:
    models = {unit.name: f"{supplier}/{unit.model}" for supplier, unit in plan.unit_specs()}
    result_bytes = disk_room.result_bytes(plan)
    units = msgspec.msgpack.encode(models)
    memory_bytes = footprint_bytes(plan, job_bytes, shared)
    run = Resolved(b"", job_bytes, "", plan.steps, result_bytes, units, bool(plan.rules), memory_bytes)
    run.loops, run.coupling = loops_of(plan), plan.coupled.within if plan.coupled else None
    run.log_bytes = disk_room.log_bytes(plan)
    return _Facts(plan, run, notes(plan), structs.replace(sketch(plan), name=""))


def sketch(plan: Plan) -> Plan:
    """Only what decides which hosts can take its groups."""

    def bare(group: Group) -> Group:
        units = tuple(
            UnitSpec(u.name, u.model, u.sha256, u.platform, {}, (), (), stride=u.stride, needs=u.needs)
            for u in group.spec.units
        )
        spec = GroupSpec(plan.step_s, units, 0, 0)
        return Group(group.supplier, group.stage, spec, (), group.scouts, group.exact_state)

    return Plan(
        plan.name, plan.step_s, plan.steps, (), tuple(map(bare, plan.groups)), (), (), (), needs=plan.needs
    )


def parts(sizes_bytes: Sequence[int], count: int, limit_bytes: int) -> list[range]:
    """Consecutive ranges of at most `count` items, each ending once it has `limit_bytes`."""
    found, first, total_bytes = [], 0, 0
    for end, size_bytes in enumerate(sizes_bytes, 1):
        total_bytes += size_bytes
        if end - first == count or total_bytes >= limit_bytes or end == len(sizes_bytes):
            found.append(range(first, end))
            first, total_bytes = end, 0
    return found
