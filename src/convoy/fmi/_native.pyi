"""The native block loop, for models that run in this process, and a worker's end of its scouts."""

from typing import Any, Self

# See native/shared_numbers.h.
INTEGER: int
REAL: int
NOTHING: int
OWN_CALL_MARK: int
THROUGH_LIBC: int
FIRST_STAMP_S: int
LAST_STAMP_S: int
UNBOUND_STATUS: int
CONTROL_FD: int
SCRIPT_FD: int
FOLDER_FD: int
PROGRAM_FD: int
ANSWER_AT: int
VARIABLE_READ: int
VARIABLE_UNREAD: int
VARIABLE_LEFT_OUT: int
MAILBOX_OFFSET: int
MAILBOX_BYTES: int
FIRST_TROUBLE_SIGNAL: int
LOG_FLAGS: int
SCRIPT_AT: int
PROGRESS_AT: int
MAPPINGS_TOP: int
STARTING_END: int
OWN_END: int
TROUBLE_ERRORS: bytes

class Resident:
    """A loop in this process. It obeys the commands of `run.loop`."""

    def ask(self, command: bytes, takes_long: bool, /, *fds: int) -> bytes:
        """Other threads run during one that `takes_long`."""

class Line:
    """A sealed fork of a loop's process, and the rows that it shares. It ends when this is closed."""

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
    def __new__(
        cls, loop: Any, input_cells: int, signals: bytes, pins: bytes, capacity: int, rewinds: bool, /
    ) -> Self:
        """Raises OSError."""
    def begin(self, window: tuple[Any, ...], /) -> bool:
        """False, and nothing is changed, if this scout cannot get to the start of that Window."""
    def answer(self) -> tuple[int, bytes, bytes, bytes, float, int, bool] | None:
        """The fields of an Answer, or None while it is at work."""
    def close(self) -> None: ...

def follow_units() -> None: ...
def shift_addresses(line: int, /) -> None:
    """Forks that compute different lines give their models' stacks and libraries different addresses."""

def put_own_names_first(never_own: bytes, allocating: bytes, at_once: bool, /) -> None:
    """In all that this process loads from now on, or else from a model's first `dlopen`.

    Names that match these POSIX patterns are excepted.
    The second counts only for the definitions of a library that also defines `malloc`.
    """

def watch_trouble() -> None:
    """See sandbox/trouble.py. Raises OSError."""

def watch_disks(paths: bytes, /) -> None:
    """See sandbox/full_disks.py. Each path ends with a NUL. Raises OSError."""

def check_disks() -> None: ...
def disk_lack(path: bytes, /) -> int:
    """ENOSPC or EROFS if its disk takes no more, and otherwise 0."""

def watch_addresses(is_probe: bool, stops_sockets: bool, /) -> None:
    """Starts a thread that notes the socket addresses that this one and its heirs use. Raises OSError."""

def note_steps_from(progress_fd: int, /) -> None:
    """For `take_addresses`, if addresses are watched."""

def take_addresses() -> bytes:
    """The new uses, in order: a letter, the address padded to 111 bytes, and an Int64 step."""

def show_date(date_s: int, /) -> None:
    """From now on, this process's libraries see a clock that has just shown that date. Legal once."""

def count_loads() -> int:
    """How many libraries this process has ever loaded."""

def cpuid(leaf: int, part: int, /) -> tuple[int, int, int, int]: ...
def maths_features() -> str:
    """The CPU features in effect that change the maths library's results, with spaces between."""
