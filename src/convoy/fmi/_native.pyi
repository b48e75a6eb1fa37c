"""The native block loop. A size or offset that is out of range raises ValueError."""

from typing import Any, Self

from convoy.fmi.package.cell_layout import Batch
from convoy.fmi.package.model import Pace

class Failure(Exception):
    """A model failed. The arguments are those that `Loop.failure` gives."""

class Loop:
    def __new__(
        cls,
        input_cells: int,
        output_cells: int,
        reading_cells: int,
        staged_cells: int,
        progress_fd: int,
        first_index: int = 0,
        /,
    ) -> Loop: ...
    @property
    def step(self) -> int: ...
    @property
    def has_ended(self) -> bool: ...
    def add_unit(
        self,
        folder: bytes,
        library: bytes,
        prefix: str,
        version: int,
        name: str,
        token: str,
        resources: str | None,
        uses_events: bool,
        pace: Pace,
        /,
    ) -> None: ...
    def add_batch(self, unit: int, batch: Batch, gets: bool, guarded: bool, discrete: bool, /) -> None: ...
    def add_range(self, unit: int, feed: int, type: int, name: str, spans: bytes, /) -> None: ...
    def add_feed(
        self,
        inside: bool,
        from_cell: int,
        to_cell: int,
        cells: int,
        delay_steps: int,
        sample_steps: int,
        type: int,
        converts: bool,
        factor: float,
        offset: float,
        resolution: float,
        map: bytes,
        /,
    ) -> None: ...
    def assign(self, unit: int, batch: Batch, row: bytes, repeats: bool, /) -> None:
        """A unit may refuse an assignment that `repeats` one which it has taken."""
    def set_up(self, unit: int, /) -> None:
        """FMI 2.0's SetupExperiment, which must come before `initialise`."""
    def configure(self, unit: int, enters: bool, /) -> None: ...
    def initialise(self) -> None: ...
    def hold(self, asleep: bytes, held: bytes, /) -> None:
        """A flag for each unit that is not to be set or read, and for each feed that keeps its value."""
    def preset(self, is_output: bool, cell: int, cells: bytes, /) -> None:
        """Writes into the reading, or into the staged row."""
    def read(self) -> bytes:
        """The output row, followed by the outputs that are not kept."""
    def set(self, inputs: bytes | bytearray | memoryview, /) -> None: ...
    def start(self) -> bytes: ...
    def advance(
        self, inputs: bytes | bytearray | memoryview, count: int, budget_s: float, /
    ) -> tuple[int, bytes]: ...
    def failure(self) -> tuple[int, int, str, str] | None:
        """The unit's index, the step, the kind and the detail."""
    def serialize(self, unit: int, /) -> bytes:
        """In a sealed copy of this process, so the unit is not disturbed. Raises ValueError and OSError."""
    def deserialize(self, unit: int, state: bytes, /) -> None: ...
    def get_state(self) -> bytes:
        """All that the loop holds outside its FMUs: the step, the history and each unit's surroundings."""
    def set_state(self, state: bytes, /) -> None: ...
    def get_random48(self, unit: int, /) -> bytes:
        """The state of its `drand48`. It is empty in a process that does not follow its units."""
    def set_random48(self, unit: int, state: bytes, /) -> None: ...
    def close(self) -> None: ...

class Line:
    """A sealed fork of this process, and the rows that the two share. It ends when this is closed."""

    pid: int
    fd: int  # readable once it has replied or ended
    capacity: int  # of its rings, in steps
    rewinds: bool
    rewound: int  # so many times
    taken: bytearray  # add to it the input rows of each real step
    window: Any  # that has been begun and not answered, or None
    start_step: int  # of the real units, when the last window was begun
    asked: bool  # it is at work on that window; otherwise it had all the rows already
    began_s: float
    due_s: float
    counted_cpu_s: float  # in its answers
    cpu_s: float  # since then
    ending: int  # an Ending. Once it is set, `answer` gives what there is
    detail: int  # the forbidden call's number, or errno
    def __new__(cls, loop: Loop, signals: bytes, pins: bytes, capacity: int, rewinds: bool, /) -> Self:
        """Raises OSError."""
    def begin(self, window: tuple[Any, ...], /) -> bool:
        """False, and nothing is changed, if this scout cannot get to the start of that Window."""
    def answer(self) -> tuple[int, bytes, bytes, bytes, float, int, bool] | None:
        """The fields of an Answer, or None while it is at work."""
    def close(self) -> None: ...

def follow_units() -> None: ...
def allow_moves(shown: bytes, kept: bytes, /) -> None:
    """Lets models rename and link files as if `shown`, a mount of the folder `kept`, were that folder."""

def put_own_names_first(never_own: bytes, allocating: bytes, at_once: bool, /) -> None:
    """In all that this process loads from now on, or else from a model's first `dlopen`.

    Names that match these POSIX patterns are excepted.
    The second counts only for the definitions of a library that also defines `malloc`.
    """

def count_loads() -> int:
    """How many libraries this process has ever loaded."""

def maths_features() -> str:
    """The CPU features in effect that change the maths library's results, with spaces between."""
