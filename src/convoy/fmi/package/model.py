"""An unpacked FMU, as a worker needs it. It never leaves its owner's host."""

import math
from typing import Literal, NamedTuple

from msgspec import Struct, field
from msgspec.structs import replace

from convoy.scenario.model import solvers
from convoy.scenario.model.interface import DATE_DAYS, Timing, Variable

Stamp = tuple[tuple[int, int, int], int] | None  # of a file that is there: inode, size and time; checksum


class Binary(Struct, frozen=True, omit_defaults=True):
    """A model's library, and what it would share with the other units of a process."""

    path: str  # within the model's folder
    prefix: str = ""  # of its functions' names, which a library built from sources may have
    has_unique_symbols: bool = False  # of C++, which the loader merges across libraries
    allocators: tuple[str, ...] = ()  # those of its libraries that define malloc
    has_exchange: bool = False  # it exports the functions of model exchange

    @property
    def is_for_windows(self) -> bool:
        return self.path.lower().endswith(".dll")


class Pace(NamedTuple):
    """How an instance is stepped, in its model's unit of time."""

    step: float
    internal_step: float  # 0 unless it is fixed
    varies: bool
    start: float = 0.0
    stop: float = math.nan  # unless it is told one
    tolerance: float = 0.0  # unless it is told one
    last_step: int = 0  # it may ask to end after this one; 0 if unknown
    ended_cell: int = -1  # of the reading, if it may ask to end at any time


class File(Struct, frozen=True, array_like=True):
    """One file of an FMU, with the checksum that it must have."""

    path: str  # within the model's folder
    size_bytes: int
    checksum: int


class Stock(Struct, frozen=True):
    """What each instance gets, as it was unpacked."""

    archive: str = ""  # the FMU, from which a damaged file is unpacked again
    folders: tuple[str, ...] = ()  # each after the one that holds it
    files: tuple[File, ...] = ()  # smallest first


class Exchange(Struct, frozen=True):
    """What differs when Convoy integrates a model itself."""

    states: bytes  # as `solver_new` in native/solver_state.c reads them
    discrete: tuple[str, ...]  # these two stand in for the Model's
    can_serialize: bool


Network = Literal["own", "host"]


class Access(Struct, frozen=True, omit_defaults=True):
    """What its owner lets a model's instances reach, beside their own folders."""

    shared_paths: tuple[str, ...] = ()  # they may write there
    forward: tuple[tuple[str, int], ...] = ()  # the hosts and ports of servers
    network: Network | None = None  # None is "own", but its owner has not said so
    unconfined: bool = False  # it may run where namespaces are refused
    images: bool = True  # it lives in a runner if it is contained
    date_days: int = DATE_DAYS  # how old a date a new run may show it
    absent: tuple[str, ...] = ()  # servers that they may look for in vain, as sandbox/calls.py names them
    locals: tuple[str, ...] = ()  # the inner variables that runs may read

    @property
    def reaches_out(self) -> bool:
        """Whether what an instance does can outlast it, or be felt by others."""
        return bool(self.shared_paths or self.forward or self.network == "host")


class Model(Struct, frozen=True, omit_defaults=True):
    """Where an FMU's files lie, and what is needed to load it."""

    name: str  # the FMU's file name without .fmu
    folder: str
    sha256: str
    fmi_version: str
    identifier: str
    guid: str
    binary: Binary
    inputs: tuple[Variable, ...]
    outputs: tuple[Variable, ...]
    parameters: tuple[Variable, ...]
    references: dict[str, int]  # each of those variables' value reference
    stock: Stock = Stock()
    structural: tuple[str, ...] = ()  # the parameters that are set in configuration mode
    guarded_text: tuple[str, ...] = ()  # the String inputs that may not name a path
    access: Access = Access()
    host_libraries: dict[str, Stamp] = {}  # by path, as they were when its platform was found
    default_step_s: float = 0.01
    timing: Timing = field(default_factory=Timing)
    time_unit_s: float = 1.0  # of the times in its calls
    varies_steps: bool = False  # it can take a step in parts
    can_serialize: bool = False  # as declared; see qualify
    is_contained: bool = False  # it is to live in a runner, where its probe continued from an image
    is_pure: bool = False  # so far as its probe showed. Its runner is then watched
    needs_tool: bool = False
    own_process: str | None = None  # why no other unit may be in the process of one of its units
    ignores_place: bool = False  # so no step need give it its own folders and generators; see sharing.py
    may_read_clock: bool = False  # by its code. Only in a runner is that clock the run's
    is_known_open: bool = False  # `convoy reference` has probed it, and a host would give it no runner
    uses_events: bool = False
    told_clocks: tuple[int, ...] = ()  # the references of the input clocks that must be told their interval
    discrete: tuple[str, ...] = ()  # set only when they change, and then in event mode if it uses that
    version: str = ""
    description: str = ""
    tool: str = ""  # the exporter
    is_large: bool = False  # as in an Interface
    own_solver: bool = True
    exchange: Exchange | None = None  # unless its library lacks model exchange
    locals: tuple[Variable, ...] = ()  # those of `access.locals` that can be read. See `describe.with_access`

    @property
    def major_version(self) -> int:
        return int(self.fmi_version[0])

    def with_solver(self, version: int) -> "Model":
        """As a unit with that `UnitSpec.solver` has it. Raises ValueError."""
        if version == solvers.OWN and self.own_solver:
            return self
        if version != solvers.VERSION or not (exchange := self.exchange):
            raise ValueError(f"{self.name} cannot run with the solver that was asked for")
        return replace(
            self, own_solver=False, discrete=exchange.discrete, can_serialize=exchange.can_serialize
        )

    def pace(self, step_s: float) -> Pace:
        return Pace(self.own_time(step_s), self.own_time(self.timing.internal_step_s), self.varies_steps)

    def own_time(self, time_s: float) -> float:
        """Rounded to 15 digits, so that 0.7 s is 700 ms and not 699.9999999999999."""
        return time_s if self.time_unit_s == 1 else float(f"{time_s / self.time_unit_s:.15g}")
