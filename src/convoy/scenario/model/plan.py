"""A scenario resolved against the suppliers' models: all that a run needs, fixed at submission.

Plans are stored in run logs, so a field may be added, with a default, but never changed or removed.
A GroupSpec must also keep its encoding, by which a snapshot names its group: see `fmi.run.state`.
"""

from itertools import pairwise
from typing import Annotated, Literal

from msgspec import UNSET, Meta, Struct, UnsetType, field
from msgspec.structs import replace

from convoy.capabilities import Needs
from convoy.scenario.model.interface import Value, Variable, VariableType
from convoy.scenario.model.rules import Check, Rules
from convoy.scenario.model.schedule import Schedule
from convoy.scenario.model.solvers import Solver
from convoy.scenario.model.widening import form_of
from convoy.scenario.model.within import Coupled

STEP_TOLERANCE = 1e-6  # of a step: a time typed as 0.3 means the row at 3 * 0.1

EDITION = 2
"""Of the rules by which plans are made. Releases up to 0.4 made edition 0, and 0.5 made edition 1."""


UNCONNECTED = -1
"""The cell of a feed that has only events. Outside those, it gives the input's start value."""


class Override(Struct, frozen=True, array_like=True):
    """What an event does to one value of a feed, in the steps that start at these rows."""

    first_row: int
    end_row: int
    element: int  # of the feed's own, from 0
    value: Value
    adds: bool  # or else it replaces


def up_to(step: int, overrides: tuple[Override, ...]) -> tuple[Override, ...]:
    """As far as they act in the steps up to this one."""
    return tuple(
        replace(each, end_row=min(each.end_row, step)) for each in overrides if each.first_row < step
    )


class Feed(Struct, frozen=True, omit_defaults=True):
    """Where a connected input finds its value.

    From outside the group, `cell` is its place in the group's input row, which the master has already
    delayed, sampled and averaged. From inside, `cell` is its place in the group's own output row, and the
    group does all that. Either way the group converts (`factor * x + offset`), rounds to `resolution`, and
    applies the overrides. But a value from outside that has a resolution arrives rounded: see `Source`.

    A sum has a feed for each term, one after another. The last has the sum's resolution and overrides.
    """

    variable: str
    cell: int
    inside: bool = False
    delay_steps: int = 1
    sample_steps: int = 1
    conversion: tuple[float, float] | None = None  # factor, offset
    resolution: float | None = None  # only inside, or of a sum
    map: tuple[tuple[int, int], ...] = ()  # whole numbers to replace, and by what
    index: tuple[int, ...] = ()  # if it feeds only that part of an array; see `elements`
    average: bool = False  # only inside
    cell_type: VariableType | None = None  # if a floating-point input finds another type than its own there
    overrides: tuple[Override, ...] = ()
    term: int = 0  # its place in a sum, from 1

    def schedule(self, stride: int) -> Schedule:
        """For a feed from inside, of a unit with this stride."""
        return Schedule(self.delay_steps, self.sample_steps, stride, 1, self.average)


class UnitSpec(Struct, frozen=True, omit_defaults=True):
    """One FMU instance, as its owner's host is told of it."""

    name: str
    model: str  # without the supplier
    sha256: str
    platform: str
    parameters: dict[str, Value]
    feeds: tuple[Feed, ...]  # in the order of `fitting.inlets`
    outputs: tuple[str, ...]  # those that are connected or kept, in the model's order
    namesakes: int = 0  # the run's earlier units with the same `plain_name`
    start_s: float = 0.0
    tolerance: float | None = None
    may_end: bool = False  # its outputs then end with `fitting.ENDED`
    text_cells: int = 0  # of each String or Binary value. 0: it has none, or an earlier release planned it
    stride: int = 1  # its own step, in the scenario's
    needs_stop: bool = False  # it is told the stop time from the first attempt
    needs: Needs = ()  # the capabilities that its host must have
    solver: int = 0  # the version of Convoy's solver that integrates it, or 0 for its own: see `solvers`
    locals: tuple[str, ...] = ()  # its model's inner variables that are read as outputs too

    def inputs(self) -> list[tuple[Feed, ...]]:
        """The feeds of each input: one, or the terms of a sum."""
        starts = [at for at, feed in enumerate(self.feeds) if feed.term <= 1 or not at]
        return [self.feeds[first:end] for first, end in pairwise([*starts, len(self.feeds)])]

    @property
    def instance_name(self) -> str:
        """What the model is told. FMI wants it unique."""
        return plain_name(self.name) + (f"-{self.namesakes + 1}" if self.namesakes else "")


def plain_name(unit: str) -> str:
    """Exporters build file names from an instance's name, and the customer chose it."""
    return "".join(c if c.isascii() and c.isalnum() else "_" for c in unit[:64]) or "unit"


class GroupSpec(Struct, frozen=True):
    """All that a supplier learns of a run. The output row is its units' `outputs`, end to end.

    The units step in their order, so each comes after those that it reads in the same step.
    """

    step_s: float
    units: tuple[UnitSpec, ...]
    input_cells: int
    output_cells: int

    def up_to(self, step: int) -> "GroupSpec":
        """Without its later events, which cannot affect its state at that step."""

        def feeds(unit: UnitSpec) -> tuple[Feed, ...]:
            return tuple(replace(feed, overrides=up_to(step, feed.overrides)) for feed in unit.feeds)

        return replace(self, units=tuple(replace(unit, feeds=feeds(unit)) for unit in self.units))


class Source(Struct, frozen=True, array_like=True, omit_defaults=True):
    """One cell of a group's input row: what its `schedule` reads of a producer's cell.

    With a resolution, the master converts and rounds it, so that a guess which rounds alike is a match.
    """

    producer: int  # a group's index; tables follow the groups
    cell: int
    delay_steps: int
    sample_steps: int
    resolution: float = 0.0  # 0 for none, and then the next three do not apply
    factor: float = 1.0
    offset: float = 0.0
    narrow: bool = False  # it is a Float32, and stays one
    stride: int = 1
    producer_stride: int = 1
    average: bool = False
    widened: VariableType | None = None  # the producer's type, if the master makes a Float64 of it

    @property
    def schedule(self) -> Schedule:
        return Schedule(self.delay_steps, self.sample_steps, self.stride, self.producer_stride, self.average)

    @property
    def reading(self) -> tuple[Schedule, int, float, float, float, bool]:
        """How a tap reads the producer's cell: see `Wiring` in wire/_native.pyi."""
        form = form_of("Float32" if self.narrow else self.widened or "Float64")
        return self.schedule, form, self.resolution, self.factor, self.offset, self.narrow


class Group(Struct, frozen=True):
    """Units of one supplier that lie in the same feedback loop, or a unit that lies in none."""

    supplier: str
    stage: int  # groups of one loop share it, and no group reads from a later stage
    spec: GroupSpec
    sources: tuple[Source, ...]  # one for each cell of the input row
    scouts: bool  # the owner allows scouts of every unit
    exact_state: bool  # every unit recovers from snapshots
    without_scouts: tuple[str, ...] = ()  # the units that make `scouts` false
    scouts_problems: tuple[tuple[str, str], ...] = ()  # units whose probe could have none, and why
    loners: tuple[str, ...] = ()  # the units that need a process each
    rounded_cells: tuple[tuple[int, int], ...] = ()  # ranges of its output row that Convoy's solver rounds


class Table(Struct, frozen=True):
    """Inputs that the engineer gives over time. Its row k holds the values at k * step_s."""

    name: str
    columns: tuple[str, ...]
    times_s: bytes  # Float64
    values: bytes  # Float64, row-major
    interpolation: Literal["linear", "hold"]
    types: tuple[VariableType, ...] = ()  # of the columns' cells in a row; empty if all are Float64
    # If each column has its own times: how many. Times and values then hold one column after another.
    # Otherwise it is not encoded, since manifests name a table by the hash of its encoding.
    lengths: tuple[int, ...] | UnsetType = UNSET
    held: tuple[str, ...] | UnsetType = UNSET  # Float64 columns that are compared with whole numbers


class Column(Struct, frozen=True):
    """An output of the result. The saved row is the groups' output rows, end to end."""

    unit: str
    variable: Variable
    cell: int  # its place in the saved row

    @property
    def name(self) -> str:
        return f"{self.unit}.{self.variable.name}"


def connection_key(target: str, term: int) -> str:
    """A name that no other connection of its scenario has. A sum's terms all have the same target."""
    return f"{target} (term {term})" if term > 1 else target


class Connection(Struct, frozen=True, array_like=True, omit_defaults=True):
    """A connection by name, for people. Stepping uses feeds and sources."""

    source: str  # UNIT.VARIABLE or TABLE.COLUMN
    target: str
    delay_steps: int
    sample_steps: int
    conversion: tuple[float, float] | None = None  # factor, offset
    resolution: float | None = None
    map: tuple[tuple[int, int], ...] = ()
    average: bool = False
    term: int = 0  # its place in a sum, from 1

    @property
    def key(self) -> str:
        return connection_key(self.target, self.term)

    @property
    def units(self) -> tuple[str, str]:
        """Its producer, which may be a table, and its consumer."""
        return self.source.partition(".")[0], self.target.partition(".")[0]


class Event(Struct, frozen=True, omit_defaults=True):
    """One `[[events]]` entry, as it was written. Its times are seconds from row 0."""

    input: str  # UNIT.VARIABLE
    at: float
    until: float | None = None
    set: Value = None
    add: Value = None
    name: str | None = None


class Ending(Struct, frozen=True):
    """The run finishes once more than `allowed_steps` rows in succession lie outside these limits."""

    reason: str
    cell: int  # of the saved row
    cells: int
    type: VariableType
    first_step: int  # only these rows count
    last_step: int
    low: int | float | None = None
    high: int | float | None = None
    allowed_steps: int = 0


class Mention(Struct, frozen=True):
    """A unit that a sheet's title or comment names. Only plans of edition 1 have any."""

    unit: str
    line: int
    by_name: bool = False


class Heading(Struct, frozen=True, omit_defaults=True):
    """All that tells the unit of a table's column; see `table_columns`."""

    text: str | None = None  # as its sheet has it; only in edition 1
    unit: str | None = None  # as its file or its scenario states it
    mentions: tuple[Mention, ...] = ()
    fed: tuple[Variable, ...] = ()  # the measures of the inputs that get it with no stated factor
    scaled: tuple[tuple[Variable, float, float], ...] = ()  # those of the others, with factor and offset
    items: tuple[tuple[str, int], ...] = ()  # the names that an MDF file gives to the recorded states
    as_inputs: bool = False  # it has no unit of its own, and its table says `units = "inputs"`


class DefinedUnit(Struct, frozen=True, omit_defaults=True):
    """A unit whose name does not say what it means: see `interface.BaseUnit`."""

    name: str
    exponents: Annotated[tuple[int, ...], Meta(min_length=8, max_length=8)]
    factor: float = 1.0
    offset: float = 0.0


ConnectorUnit = str | DefinedUnit


class Inlet(Struct, frozen=True, array_like=True, omit_defaults=True):
    """What a connection feeds, so that inputs can be worked out once its model is no longer on offer."""

    unit: str | None = None
    type: VariableType = "Float64"
    cells: int = 1
    shape: tuple[int, ...] = ()
    items: tuple[tuple[str, int], ...] = ()


class Stated(Struct, frozen=True, omit_defaults=True):
    """What people wrote, and no host needs. A rerun resolves it afresh."""

    converted: tuple[str, ...] = ()  # the key of each connection that says `convert = true`
    column_units: dict[str, str] = {}  # by TABLE.COLUMN: as stated, or as a connection read it
    quantities: dict[str, dict[str, Value]] = {}  # parameters such as "20 degC", by unit; only in edition 0
    versions: dict[str, str] = {}  # what suppliers call their models' builds, by unit
    remarks: tuple[str, ...] = ()  # where the run departs from what a model's description suggests
    stops: dict[str, Check] = {}
    labels: dict[str, str] = {}  # what describes the case and sets nothing, by heading
    parameters: dict[str, dict[str, dict[str, Value]]] = {}  # by unit; see `assignment.Assigned.written`
    parameter_units: dict[str, Variable] = {}  # the measure of each UNIT.PARAMETER that has one
    parameter_items: dict[str, Value] = {}  # the item, or items, of each that is an enumeration
    headings: dict[str, Heading] = {}  # by TABLE.COLUMN
    maps: dict[str, tuple[tuple[Value, Value], ...]] = {}  # those that name items, by UNIT.INPUT
    keep: tuple[str, ...] | None = None
    mentions: dict[str, dict[str, tuple[Mention, ...]]] = {}  # by unit and parameter; only in edition 1
    connectors: dict[str, tuple[ConnectorUnit | None, ConnectorUnit | None]] = {}  # by key
    events: tuple[Event, ...] = ()
    any_step: tuple[str, ...] = ()  # the units that say so
    guesses: tuple[str, ...] = ()  # each UNIT.INPUT that has a value in `parameters`, but is connected
    vehicle_units: dict[str, str] = {}  # as the scenario has them
    builds: tuple[str, ...] = ()  # remarks on those that were not current at its submission
    integrable: tuple[str, ...] = ()  # the units that use their own solvers, and could have Convoy's
    inlets: tuple[Inlet, ...] = ()  # one for each connection. Plans up to 0.7.0 have none
    solver: Solver = "own"  # the scenario's
    solvers: dict[str, Solver | None] = {}  # what units chose, where their `UnitSpec.solver` does not show it
    # Of both ends, or "", of each connection that has a factor or whose input has no unit. By its key.
    passed_units: dict[str, tuple[str, str]] = {}


class Plan(Struct, frozen=True):
    """A run's groups, wiring and result columns."""

    name: str
    step_s: float
    steps: int
    units: tuple[str, ...]  # in the file's order
    groups: tuple[Group, ...]  # by stage, and each after those that it reads in the same step
    tables: tuple[Table, ...]
    columns: tuple[Column, ...]  # the kept outputs and then the kept columns of tables
    connections: tuple[Connection, ...]
    stated: Stated = field(default_factory=Stated)
    rules: Rules = field(default_factory=Rules)
    endings: tuple[Ending, ...] = ()  # the first of those that one row meets gives the reason
    edition: int = 0
    needs: Needs = ()  # the capabilities that its brokers, and whoever reads it, must have
    start_order: tuple[str, ...] = ()  # of its units, if that is not the groups'; see `turns`
    starts_in_turn: bool = False  # see `initialisation.Care`. Earlier releases' plans and their reruns do not
    # What contained models' clocks show at row 0, in seconds since 1970. Plans up to 0.6.0 have none,
    # and a model that reads a clock then runs as an open one, with its host's.
    date: int | None = None
    coupled: Coupled | None = None

    def turns(self) -> dict[str, int]:
        """Each unit's place in the order that decides a difficult start. It owes nothing to the grouping."""
        order = self.start_order or (unit.name for group in self.groups for unit in group.spec.units)
        return {name: turn for turn, name in enumerate(order)}

    @property
    def row_cells(self) -> int:
        """The width of a saved row."""
        return sum(group.spec.output_cells for group in self.groups) + self.banded_cells

    @property
    def banded_cells(self) -> int:
        """Those at its end: see `Coupled`."""
        return len(self.coupled.banded) if self.coupled else 0

    def shareable(self, step: int) -> int:
        """The last step up to this one from which another run can go on. With bands, that ends a span."""
        return step - step % self.coupled.within.span_steps if self.coupled else step

    def unit_specs(self) -> list[tuple[str, UnitSpec]]:
        """Each unit's supplier and spec, in the file's order."""
        specs = {unit.name: (group.supplier, unit) for group in self.groups for unit in group.spec.units}
        return [specs[name] for name in self.units]

    def schedules(self) -> dict[Connection, Schedule]:
        strides = {unit.name: unit.stride for group in self.groups for unit in group.spec.units}
        return {
            each: Schedule(
                each.delay_steps, each.sample_steps, strides[consumer], strides.get(producer, 1), each.average
            )
            for each in self.connections
            for producer, consumer in [each.units]
        }
