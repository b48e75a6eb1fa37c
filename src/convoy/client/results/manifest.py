"""What a result says about itself: the scenario, the models, and a digest of the values."""

import hashlib
from collections.abc import Sequence
from typing import Any

import msgspec
import pyarrow as pa
from msgspec import Struct

from convoy.client.results.columns import flat, is_text, numbers
from convoy.client.results.selection import Selection
from convoy.scenario.model.plan import Column, Event, Plan
from convoy.scenario.model.within import Within
from convoy.wire.formats.records import Branch
from convoy.wire.messages.status import State, Warnings

MANIFEST_KEY = "convoy.manifest"


class UnitManifest(Struct, omit_defaults=True):
    """The build and the settings with which a unit ran."""

    model: str
    sha256: str
    platform: str
    parameters: dict[str, Any]
    version: str = ""  # as its supplier calls it
    start_s: float | None = None
    tolerance: float | None = None
    step_s: float | None = None  # if it is not the scenario's
    needs_stop: bool = False
    solver: str = "own"  # or Convoy's, with its version


class ConnectionManifest(Struct, omit_defaults=True):
    """A connection, with all that it does to a value."""

    source: str = msgspec.field(name="from")
    target: str = msgspec.field(name="to")
    delay_steps: int = 1
    sample_steps: int = 1
    conversion: tuple[float, float] | None = None  # factor, offset
    resolution: float | None = None
    map: tuple[tuple[int, int], ...] = ()
    average: bool = False
    term: int = 0  # its place in a sum, from 1


class ScenarioManifest(Struct, omit_defaults=True):
    """The scenario from which a result came."""

    name: str
    step_s: float
    steps: int
    units: dict[str, UnitManifest]
    connections: list[ConnectionManifest]
    tables: dict[str, str]  # the SHA-256 of each
    endings: tuple[str, ...] = ()  # what can finish it early
    events: tuple[Event, ...] = ()
    coupling: Within | None = None  # if some inputs had bands


class Manifest(Struct, kw_only=True):
    """Where a result came from, and the digest of its values."""

    format: int = 1
    run: str | None  # None for a reference result
    batch: str | None
    scenario: ScenarioManifest
    selection: Selection
    rows: int
    partial: bool  # the run has not finished: rows may be missing, and none need have been computed twice
    digest: str
    stopped_by: str | None = None  # why the run finished early
    state: State = "finished"
    error: str | None = None
    warnings: dict[str, Warnings] = {}  # by unit, over the whole run and not only the selection
    date: str | None = None  # at which its contained models' clocks began; see `convoy reference --date`
    on_one_host: list[str] = []  # as in the run's status
    start_from: Branch | None = None  # likewise

    def to_json(self) -> bytes:
        return msgspec.json.format(msgspec.json.encode(self))


def describe(plan: Plan) -> ScenarioManifest:
    """All of a plan that decides its values, without how it is grouped."""
    units = {}
    for supplier, unit in plan.unit_specs():
        name = unit.name
        model, version = f"{supplier}/{unit.model}", plan.stated.versions.get(name, "")
        units[name] = UnitManifest(
            model,
            unit.sha256,
            unit.platform,
            unit.parameters,
            version,
            unit.start_s or None,
            unit.tolerance,
            float(f"{unit.stride * plan.step_s:.15g}") if unit.stride > 1 else None,
            unit.needs_stop,
            f"convoy {unit.solver}" if unit.solver else "own",
        )
    connections = [
        ConnectionManifest(
            c.source,
            c.target,
            c.delay_steps,
            c.sample_steps,
            c.conversion,
            c.resolution,
            c.map,
            c.average,
            c.term,
        )
        for c in plan.connections
    ]
    tables = {table.name: hashlib.sha256(msgspec.msgpack.encode(table)).hexdigest() for table in plan.tables}
    return ScenarioManifest(
        plan.name,
        plan.step_s,
        plan.steps,
        units,
        connections,
        tables,
        tuple(each.reason for each in plan.endings),
        plan.stated.events,
        plan.coupled.within if plan.coupled else None,
    )


class Digest:
    """SHA-256 over each column's name, type, shape and bits.

    Every column is hashed apart and text without its padding, so neither the cutting into blocks nor the
    layout of a saved row shows.
    """

    def __init__(self, columns: Sequence[Column]) -> None:
        labels = [("time", "Float64", ()), *((c.name, c.variable.type, c.variable.shape) for c in columns)]
        self._hashes = [hashlib.sha256(msgspec.json.encode(label)) for label in labels]

    def update(self, batch: pa.RecordBatch) -> None:
        for digest, values in zip(self._hashes, map(flat, batch.columns), strict=True):
            if is_text(values):
                texts = values.cast(pa.binary()).to_pylist()
                digest.update(b"".join(len(text).to_bytes(8, "little") + text for text in texts))
            elif len(values):
                digest.update(numbers(values).data)

    def text(self) -> str:
        return "sha256:" + hashlib.sha256(b"".join(digest.digest() for digest in self._hashes)).hexdigest()
