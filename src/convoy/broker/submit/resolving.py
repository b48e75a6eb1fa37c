"""From a packed batch to encoded jobs: the part of a submission whose cost its sender chooses.

A broker has it done by a process of its own (see `resolver`), and takes the outcome a piece at a time.
"""

import hashlib
from collections import Counter
from collections.abc import Iterator, Sequence
from functools import cache

import msgspec
from msgspec import Raw, Struct, structs

from convoy import capabilities
from convoy.broker.directory import batches
from convoy.errors import Refused
from convoy.log.model import MAX_RECORD_BYTES
from convoy.master.footprint import footprint_bytes
from convoy.scenario.model.definition import Scenario, at
from convoy.scenario.model.interface import CELL_BYTES, Interface
from convoy.scenario.model.plan import Group, GroupSpec, Plan, UnitSpec
from convoy.scenario.resolve.resolver import notes, resolve_all
from convoy.wire.formats.packed_batch import MAX_BATCH_BYTES, JobPacker, Parcel, unpack_scenarios
from convoy.wire.formats.records import Job
from convoy.wire.formats.shared_tables import without_shared

_MAX_NOTES = 50
_MAX_CHECKED_BYTES = 128 << 20  # of the packed jobs in one reply
_PIECE_RUNS = 16
_PIECE_BYTES = 256 << 10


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


class Digest(Struct, tag=True):
    """The first piece: of what is submitted, and not of where the files lay or how their paths were spelt."""

    digest: bytes


class Runs(Struct, tag=True):
    """The next few runs, each with its origin and its `sketch`."""

    runs: list[tuple[Resolved, str, Plan]]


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


Piece = Digest | Runs | Tables | Finished | Stopped


def pieces(order: Order) -> Iterator[Piece]:
    try:
        yield from _pieces(order)
    except Refused as error:
        yield Stopped(str(error))


def _pieces(order: Order) -> Iterator[Piece]:
    @cache
    def versions(model: str) -> list[Interface]:
        return msgspec.msgpack.decode(order.models[model], type=list[Interface])

    parcel = unpack_scenarios(order.scenarios)
    if order.batch:
        yield Digest(_digest(parcel))
    said, used, packer = Counter[str](), set[str](), JobPacker()
    resolved_bytes = sent_bytes = 0
    piece, piece_bytes = Runs([]), 0
    for index, entry in enumerate(parcel.entries):
        scenario = parcel.scenario(index)
        wanted = {unit.model for unit in scenario.units.values()}
        used |= wanted
        offered = [version for model in wanted if model in order.models for version in versions(model)]
        if not wanted <= order.models.keys():  # an unknown model is refused with the name of the nearest
            offered += [_named(model) for model in order.models if model not in wanted]
        plan = _with_needs(resolve_all([scenario], offered, order.costs_s)[0], scenario)
        run = _encode(order, index, scenario, plan, entry.shared)
        said.update(notes(plan))
        if (resolved_bytes := resolved_bytes + run.job_bytes) > MAX_BATCH_BYTES:
            raise Refused(f"the resolved batch is over {MAX_BATCH_BYTES >> 20:,} MiB; submit it in parts")
        if not order.batch:
            run.job = packer.pack(run.job) if order.packs_jobs else b""
            if (sent_bytes := sent_bytes + len(run.job)) > _MAX_CHECKED_BYTES:
                raise Refused("the resolved scenarios are too large to send back; take fewer at a time")
        piece.runs.append((run, scenario.origin, sketch(plan)))
        piece_bytes += run.job_bytes
        if len(piece.runs) == _PIECE_RUNS or piece_bytes >= _PIECE_BYTES or index == len(parcel.entries) - 1:
            yield piece
            piece, piece_bytes = Runs([]), 0
    for part in parts([numbers.size_bytes for numbers in parcel.tables], _PIECE_RUNS, _PIECE_BYTES):
        encoded = (msgspec.msgpack.encode(parcel.tables[number]) for number in part)
        yield Tables([Resolved(data if order.batch else b"", len(data)) for data in encoded])
    shown = [note for note, _ in said.most_common(_MAX_NOTES)]
    if len(said) > len(shown):
        shown.append(f"and {len(said) - len(shown):,} more notes like these; `convoy status RUN` has a run's")
    yield Finished(shown, sorted(used))


def _with_needs(plan: Plan, scenario: Scenario) -> Plan:
    def marked(group: Group) -> Group:
        needs = capabilities.needs(group.spec)
        units = tuple(structs.replace(unit, needs=needs) for unit in group.spec.units)
        return structs.replace(group, spec=structs.replace(group.spec, units=units))

    needs = capabilities.needs((plan, scenario))
    return structs.replace(plan, needs=needs, groups=tuple(map(marked, plan.groups))) if needs else plan


def _named(model: str) -> Interface:
    """Stands for a model that no unit uses, so that its variables need not be decoded."""
    supplier, _, name = model.partition("/")
    return Interface(supplier, name, "", "", "")


def _digest(parcel: Parcel) -> bytes:
    """Stored batches have theirs, so what is hashed must stay as it is, down to the tables' parts."""
    digest = hashlib.sha256()
    for index, entry in enumerate(parcel.entries):
        scenario = structs.replace(parcel.bare_scenario(index), origin="")
        digest.update(msgspec.msgpack.encode((scenario, entry.shared)))
    for part in parts([numbers.size_bytes for numbers in parcel.tables], 16, 256 << 10):
        digest.update(msgspec.msgpack.encode(parcel.tables[part.start : part.stop]))
    return digest.digest()[:16]


def _encode(order: Order, index: int, scenario: Scenario, plan: Plan, shared: dict[str, int]) -> Resolved:
    run_id = order.batch and batches.run_id(order.batch, index)
    job = Job(run_id, order.batch, order.customer, plan, order.submitted_at, order.priority, order.scouts)
    original = scenario.original
    # Its rows will show whether another platform has done for the rerun of a finished run.
    is_checked = original and original.state == "finished"
    bound = tuple(name for name, unit in scenario.units.items() if unit.platform and not is_checked)
    job = structs.replace(job, keeps_edition=not plan.edition, original=original, bound_units=bound)
    data = msgspec.msgpack.encode(without_shared(job, shared))
    if len(data) > MAX_RECORD_BYTES:
        with at(scenario.origin):
            raise Refused(f"resolved, it is larger than the limit of {MAX_RECORD_BYTES >> 20} MiB")
    models = {unit.name: f"{supplier}/{unit.model}" for supplier, unit in plan.unit_specs()}
    result_bytes = (plan.steps + 1) * plan.row_cells * CELL_BYTES
    units = msgspec.msgpack.encode(models)
    memory_bytes = footprint_bytes(plan, len(data), shared)
    return Resolved(
        data, len(data), plan.name, plan.steps, result_bytes, units, bool(plan.rules), memory_bytes
    )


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
