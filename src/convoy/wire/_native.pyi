"""Every call raises ValueError for a block of the wrong size, or rows that are not held."""

from convoy.scenario.model.schedule import Schedule

class Rows:
    """Consecutive rows of one producer, from step `first` to just before `end`."""

    @property
    def cells(self) -> int: ...
    @property
    def first(self) -> int: ...
    @property
    def end(self) -> int: ...
    def __init__(self, cells: int, first: int, /) -> None: ...
    def put(
        self, first: int, count: int, block: bytes, skip: int = 0, stride: int = ..., offset: int = 0, /
    ) -> None:
        """Overwrite or extend with all but the block's first `skip` rows.

        A wider block has `stride` cells a row, of which ours begin at `offset`.
        """

    def scatter(self, first: int, count: int, cells: bytes, block: bytes, /) -> bool:
        """Overwrite or extend, but only these cells (Int32s) of each row. The block has no others."""

    def agrees(self, first: int, count: int, cells: bytes, block: bytes, /) -> bool:
        """Whether these cells of a block of whole rows are the same as ours."""

    def get(self, first: int, count: int, /) -> bytes: ...
    def keep(self, first: int, end: int = ..., /) -> None:
        """Forget the rows before `first`, and those from `end` on."""

class Wiring:
    """Makes rows whose cells each tap a producer: (rows, cell, schedule).

    A tap may go on with (form, resolution, factor, offset, gives a Float32); see native/convert.h. The
    last three count only with a resolution. Every call works with the values as the consumer gets them.
    """

    def __init__(
        self,
        taps: list[tuple[Rows, int, Schedule] | tuple[Rows, int, Schedule, int, float, float, float, bool]],
        /,
    ) -> None: ...
    def gather(self, first: int, count: int, /) -> bytes:
        """The rows that these steps read. Past a producer's end, its last row is held."""

    def matching(self, first: int, count: int, block: bytes | memoryview, /) -> int:
        """How many of the block's leading rows equal what `gather` would give, in the cells that are used."""

def digest(first_step: int, count: int, inputs: bytes, /) -> int:
    """Names the input rows that a block of steps consumed. Those of its parts add up to it, modulo 2**64."""

def shuffle(count: int, cells: int, rows: bytes, with_beats: bool = False, /) -> bytes:
    """`with_beats`, columns leave out rows that repeat at a regular beat, and each is one code longer."""

def unshuffle(count: int, cells: int, planes: bytes, with_beats: bool = False, /) -> bytes: ...
def pack_changes(cells: int, rows: bytes | memoryview, base: bytes, skip: int, /) -> bytes:
    """The rows in few bytes, if they are close to the base's rows after its first `skip`."""

def unpack_changes(cells: int, count: int, packed: bytes, base: bytes, skip: int, /) -> bytes: ...
def decoded_bytes(encoded: bytes | bytearray, /) -> int:
    """About the most memory that this MessagePack takes once decoded. What is malformed raises nothing."""
