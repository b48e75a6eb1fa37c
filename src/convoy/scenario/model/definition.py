"""A scenario as the engineer stated it, with every file read. It travels to the broker unresolved."""

import zlib
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from typing import Literal

from msgspec import UNSET, Struct, UnsetType, field

from convoy.errors import Refused
from convoy.scenario.model.interface import Value
from convoy.scenario.model.plan import ConnectorUnit, Stated, connection_key
from convoy.scenario.model.plan import Event as Event
from convoy.scenario.model.rules import Check, Rules
from convoy.scenario.model.solvers import Solver
from convoy.scenario.model.within import Within
from convoy.text import printable

CONSTANTS = "constants"
"""The table of one row that holds a file's `[constants]`."""


class Origin(Struct, frozen=True, array_like=True):
    """Where the files gave a parameter its value. It says nothing about a value that code has put there."""

    checksum: int  # of the value
    swept: bool = False  # by a sweep, and not by its vehicle
    cell: str | None = None  # a sheet's cell as typed, since only the model knows if 007 is text
    unstated: bool = False  # that cell is a number, and neither the sheet nor the sweep states its unit

    @classmethod
    def of(
        cls, value: Value, swept: bool = False, cell: str | None = None, unstated: bool = False
    ) -> "Origin":
        return cls(zlib.crc32(ascii(value).encode()), swept, cell, unstated)

    def gave(self, value: Value) -> bool:
        return self.checksum == self.of(value).checksum


class Unit(Struct, frozen=True, omit_defaults=True):
    """One instance of a model, with its settings."""

    model: str  # SUPPLIER/MODEL
    parameters: dict[str, Value] = {}
    version: str | None = None  # the model's version text, or the start of its SHA-256
    platform: str | None = None
    origins: dict[str, Origin] = {}  # of the parameters that files have set
    start_s: float = 0.0  # what the model's own clock shows at row 0
    tolerance: float | None = None  # for its solver
    may_end: bool = False  # its request to end finishes the run
    numbered_for: str | None = None  # the build for which a plan of edition 0 held these values
    step_s: float | None = None  # its own, if that is not the scenario's
    any_step: bool = False  # its model takes other steps than the fixed one that it declares
    needs_stop: bool = False  # its model is told the stop time, unasked
    written: dict[str, dict[str, Value]] = {}  # of a repeated plan: see `plan.Stated.parameters`
    solver: Solver | None = None  # None: the scenario's
    solver_version: int | None = None  # a repeated plan's `UnitSpec.solver`, which stands in for that
    locals: tuple[str, ...] = ()  # of those that its model publishes. They follow its outputs


class Wire(Struct, frozen=True, omit_defaults=True):
    """One `[[connections]]` entry, or one term of an entry that sums several outputs."""

    source: str = field(name="from")
    target: str = field(name="to")
    delay_steps: int = 1
    sample_steps: int = 1
    convert: bool = False
    factor: float | None = None
    offset: float | None = None
    # Speeds up scouts: at 32 bits, from 49 to 87 steps a round for hard vehicles, and from 4.4 to 13 with
    # CVODE, in a simulator. Off, as it changes results, by up to 2e-3 of their size with CVODE. Set it where
    # a real bus rounds the signal. See journal/resolutions.md.
    resolution: float | None = None
    map: tuple[tuple[Value, Value], ...] = ()  # an output's value, and what the input gets for it
    from_unit: ConnectorUnit | None = None  # what an import had to assume, without the models
    to_unit: ConnectorUnit | None = None
    delay_s: float | None = field(default=None, name="delay")  # in place of `delay_steps`
    period_s: float | None = field(default=None, name="period")  # in place of `sample_steps`
    average: bool = False
    spare_map: tuple[tuple[Value, Value], ...] = ()  # an import's further pairs, for items that may not exist
    term: int = 0  # its place in a sum, from 1. The terms follow each other

    @property
    def key(self) -> str:
        return connection_key(self.target, self.term)

    @property
    def connectors(self) -> tuple[ConnectorUnit | None, ConnectorUnit | None]:
        return self.from_unit, self.to_unit

    @property
    def has_factor(self) -> bool:
        """Then the engineer vouches for what its numbers mean."""
        return self.factor is not None or self.offset is not None


def numbered(wires: Iterable[Wire]) -> Iterator[tuple[int, Wire]]:
    """Each after the number of its `[[connections]]` entry."""
    number = 0
    for wire in wires:
        number += wire.term <= 1
        yield number, wire


class Doubt(Struct, frozen=True):
    """A table's last row may be no sample. That concerns only a run that gets something from it."""

    before_s: float  # the time of the sample before it
    own_s: float
    refusal: str


class WrittenTimes(Struct, frozen=True):
    """A file's times, of which the scenario has not said whether they are exact or to be rounded."""

    file: str
    lines: dict[float, int] = {}  # of those times that a refusal may name


class Series(Struct, frozen=True):
    """The connected columns of an input table."""

    columns: tuple[str, ...]
    column_units: tuple[str | None, ...]
    times_s: bytes  # Float64
    values: bytes  # Float64, row-major
    interpolation: Literal["linear", "hold"] = "linear"
    extend: bool = False  # the first and last values hold outside the table's times
    lengths: tuple[int, ...] = ()  # if each column has its own times; see `plan.Table`
    items: tuple[tuple[tuple[str, int], ...], ...] = ()  # by column; see `plan.Heading`
    as_inputs: tuple[str, ...] = ()  # the columns that are declared to be in the unit of what they meet
    empty_from_s: dict[str, float] = {}  # of the columns that end before their sheet does
    held: tuple[str, ...] = ()  # of a repeated plan; see `plan.Table`
    doubt: Doubt | None = None
    mentions: tuple[str, ...] | UnsetType = UNSET  # the units in its sheet's texts, if it has `as_inputs`
    written: WrittenTimes | None = None  # if set, held columns must keep to the run's steps


class Original(Struct, frozen=True):
    """The run whose bits a rerun must have, as it stood when that was submitted."""

    run: str
    state: str
    last_step: int  # of its rows


class StartFrom(Struct, frozen=True):
    """An earlier run whose rows up to a time are this one's too. It changes no bit, and only saves work."""

    run: str  # its id or its name
    at: float  # seconds


class Stored(Struct, frozen=True):
    """What a rerun takes from its original's plan as it is, since today's rules might work it out otherwise.

    Its units' parameters are the plan's numbers too, and its tables the plan's.
    """

    conversions: dict[str, tuple[float, float]] = {}  # factor and offset, by a connection's key
    stop_limits: dict[
        str, tuple[int | float | None, int | float | None]
    ] = {}  # by stop, in its signal's unit
    column_units: dict[str, str] = {}  # by TABLE.COLUMN
    guesses: tuple[str, ...] = ()
    start_order: tuple[str, ...] = ()
    starts_in_turn: bool = False
    earlier: Stated | None = None  # if the plan is of edition 0
    outputs: tuple[str, ...] = ()  # those among its result's columns


class End(Struct, frozen=True, array_like=True):
    """A variable of a model that a broker may know, or else any signal with its unit."""

    signal: str
    model: str = ""
    version: str | None = None
    unit: str = ""

    @classmethod
    def of(cls, signal: str, units: Mapping[str, Unit], unit: str | None = None) -> "End":
        owner = units.get(signal.partition(".")[0])
        return cls(signal, owner.model, owner.version) if owner else cls(signal, unit=unit or "")


SWEPT, SWEPT_EVENTS = "sweep", "sweep.events"  # a `Former`'s section, for a sweep's parameters and events
PATTERN = "pattern"  # its key, for a resolution of `[resolutions]`. A sweep's is SWEPT, a dot and the pattern
COLUMNS, SWEPT_COLUMNS = "columns", "sweep.columns"
"""Its section for `units = "inputs"`. Its key is then the column, and its name the signal that this meets."""


class Former(Struct, frozen=True, array_like=True):
    """What an inherited key was written for, if a later layer has named another model or signal."""

    section: str
    name: str  # of the entry. An event that has none goes by its number
    key: str  # empty for a connection
    ends: tuple[End, ...]  # what it met. A connection has its source and its target


class Scenario(Struct, frozen=True, omit_defaults=True):
    """One run's units, connections, tables and times."""

    name: str
    origin: str  # the file, and the case of a sweep, for messages
    step_s: float
    stop_s: float
    units: dict[str, Unit]
    connections: tuple[Wire, ...] = ()
    tables: dict[str, Series] = {}
    keep: tuple[str, ...] | None = None  # None keeps every output
    rules: Rules | None = None
    stops: dict[str, Check] = {}
    resolutions: dict[str, float] = {}  # by a pattern for UNIT.INPUT
    labels: dict[str, str] = {}  # what describes the case and sets nothing, by heading
    seeming_labels: tuple[str, ...] = ()  # the headings that nobody declared to be labels
    original: Original | None = None
    stored: Stored | None = None  # if it repeats a plan
    events: tuple[Event, ...] = ()
    mentions: dict[str, tuple[str, ...]] = {}  # as a Series has them, by what a sheet's plain column sets
    followers: dict[str, str] = {}  # by UNIT.PARAMETER: the constant that it follows
    vehicle_units: dict[str, str] = {}  # of columns and constants that a later layer gives another, or ""
    passed_units: dict[str, tuple[str, str]] = {}  # a repeated plan's: see `plan.Stated`
    date: int | None = None  # a repeated plan's, which a broker keeps unless it is too old for a model
    solver: Solver = "own"  # for each unit that can have it, and names none
    within: Within | None = None
    start_from: StartFrom | None = None
    save_at: tuple[float, ...] = ()  # seconds at which suppliers keep its state, for runs that start from it
    formers: tuple[Former, ...] = ()
    overlaid: tuple[str, ...] = ()  # as UNIT.PARAMETER, what `--set` has given under a sweep

    @property
    def earlier(self) -> Stated | None:
        """Of the plan of edition 0 that this repeats, by that edition's rules."""
        return self.stored.earlier if self.stored else None


@contextmanager
def at(place: str) -> Iterator[None]:
    """Puts the place in front of a refusal."""
    try:
        yield
    except Refused as error:
        raise placed(place, error) from None


def placed(place: str, error: Refused) -> Refused:
    """The same refusal with the place in front."""
    return Refused(f"{printable(place)}: {error}")
