"""What a supplier publishes about a model, and how its values lie in a row.

A row is a sequence of little-endian 8-byte cells. A Float64 fills a cell. A Float32 has its bits in
the low half and zeros above. Signed integers and enumerations are sign-extended, unsigned integers
are zero-extended, and a Boolean is 0 or 1. A String or Binary takes one cell for its length in bytes,
then its bytes, padded with zeros to a fixed number of cells. An array is its elements, row-major.
"""

from typing import Any, Literal

from msgspec import Struct, field

from convoy.capabilities import Needs

CELL_BYTES = 8
DAY_S = 86_400
DATE_DAYS = 30  # the default of a policy's `date_days`

VariableType = Literal[
    "Float64", "Float32", "Int8", "Int16", "Int32", "Int64", "UInt8", "UInt16", "UInt32", "UInt64",
    "Boolean", "Enumeration", "String", "Binary",
]  # fmt: skip
FLOATS = ("Float64", "Float32")
SCOUT_DIFFERS = "a copy of the model gives other outputs than the model"  # a `scouts_problem` that is final
USES_THE_SYSTEM = "a model uses "  # how a worker's reason for that begins

LARGE_STATES = 200
"""A model with so many continuous states is large. Unlike a measured cost, that may decide results."""

PROBED_STEPS = 100
ProbedStart = Literal["", "plain", "told_stop"]
"""How a host's probe has started a model with its default values. Empty if it could not."""

Value = Any
"""A bool, int, float, str or bytes, or a flat list of them for an array."""


class BaseUnit(Struct, frozen=True):
    """A unit in SI terms: base value = factor * value + offset."""

    exponents: tuple[int, ...]  # of kg, m, s, A, K, mol, cd, rad
    factor: float = 1.0
    offset: float = 0.0


class DisplayUnit(Struct, frozen=True, array_like=True):
    """Another unit for a variable: shown = factor * value + offset, or factor / value if it is inverse."""

    name: str
    factor: float
    offset: float
    inverse: bool


class Variable(Struct, frozen=True, omit_defaults=True, gc=False):
    """An input, output or parameter. FMI 2.0's Real is Float64, and its Integer is Int32.

    An output whose start value can be set is also a parameter, of the same name.
    """

    name: str
    type: VariableType = "Float64"
    shape: tuple[int, ...] = ()
    cells: int = 1  # of the whole variable
    unit: str | None = None
    base_unit: BaseUnit | None = None
    relative: bool = False
    start: Value = None
    minimum: int | float | None = None
    maximum: int | float | None = None
    items: tuple[tuple[str, int], ...] = ()  # an enumeration's names and values
    description: str = ""
    display_units: tuple[DisplayUnit, ...] = ()  # of an input or a parameter
    sized_by: tuple[str, ...] = ()  # for each dimension, the parameter that gives its length, or ""
    tunable: bool = False  # a parameter that a connection can feed
    local: bool = False  # a parameter that is the start value of an inner variable
    guarded: bool = False  # its owner allows this String no value that could name a file, or this Binary none
    alias_group: int = 0  # shared by the names of one input or parameter. A name would show a hidden one.
    private: bool = False  # it has a start value, for each element, which its owner does not publish
    nominal: float | None = None  # of a Float64 output: the size of its usual values
    discrete: bool = False  # a Float64 input or output that is declared to change only in jumps

    @property
    def identity(self) -> str | int:
        """Equal for all the names by which a model's variable can be set."""
        return self.alias_group or self.name

    @property
    def measure(self) -> "Variable":
        """Only its unit."""
        return Variable("", unit=self.unit, base_unit=self.base_unit, relative=self.relative)


class Clock(Struct, frozen=True, array_like=True):
    """A periodic input clock. Its shift counts from the unit's start."""

    interval_s: float
    shift_s: float
    reference: int


class Timing(Struct, frozen=True, omit_defaults=True):
    """What a model declares about time."""

    start_s: float = 0.0  # of its default experiment
    internal_step_s: float = 0.0  # 0 unless it is fixed
    suggested_step_s: float = 0.0  # of its default experiment, if it can take only equal steps
    clocks: tuple[Clock, ...] = ()


class Interface(Struct, frozen=True, omit_defaults=True):
    """One version of a model on one platform. Nothing else about a model leaves its owner."""

    supplier: str
    name: str
    sha256: str
    platform: str
    fmi_version: str
    inputs: tuple[Variable, ...] = ()
    outputs: tuple[Variable, ...] = ()
    parameters: tuple[Variable, ...] = ()
    version: str = ""
    description: str = ""
    scouts: bool = False  # its owner allows scouts, and the probe found nothing against them
    exact_state: bool = False  # it recovers from snapshots, not by replay from step 0
    repeatable: bool = True
    own_process: bool = False  # each of its units needs a process to itself
    customers: tuple[str, ...] | None = None  # who may see and run it; None is everyone
    timing: Timing = field(default_factory=Timing)
    scouts_problem: str | None = None  # its owner allows scouts, but the probe could have none
    loadable: bool = True  # its host could load its binary
    fails_at_once: bool = False  # in its host's probe, with its default parameters, it completed no step
    own_solver: bool = True  # it is exported for co-simulation
    model_exchange: bool = False  # Convoy's solver can integrate it, and may
    is_large: bool = False  # see LARGE_STATES
    needs: Needs = ()  # to read this rightly. An older broker drops the fields that it does not know
    date_days: int = DATE_DAYS  # how old a date its owner lets a new run have
    locals: tuple[Variable, ...] = ()  # inner variables, which become outputs of a unit that names them

    @property
    def model(self) -> str:
        """The name that scenarios use."""
        return f"{self.supplier}/{self.name}"
