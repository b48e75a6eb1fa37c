"""What the agent's logic needs of the machine. The service provides it, and so does the simulator."""

from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple, Protocol

from convoy.fmi.run.progress import Progress
from convoy.host.base.worker_messages import FromWorker, ToWorker
from convoy.wire.messages.hosting import Message

DISK_FULL = 256  # in place of an exit code: the worker found no room for its files


class Transferred(Protocol):
    """Takes how much of a snapshot a copy with the same origin must fetch, or None if the vault lacks it."""

    def __call__(self, fetch_bytes: int | None, is_delta: bool = False, /) -> None: ...


class StateName(NamedTuple):
    """Of a state that is kept beyond its run."""

    customer: str
    copy: str
    step: int
    is_asked_for: bool


class Passed(NamedTuple):
    """The steps that have passed between a link and a runner, with no Python on the way."""

    steps: int
    last_step: int
    answers: int
    snapshot_step: int  # of the last Inputs
    cpu_s: float
    waited_s: float  # from inputs to rows, added up


class WorkerEvents(Protocol):
    """What the agent is told about a worker."""

    has_images: bool  # all its models are to live in runners

    def answered(self, messages: list[FromWorker]) -> None: ...

    def ended(self, exit_code: int | None) -> None:
        """A negative code is a signal. None: its fork server died, or could not fork it."""


class Worker(Protocol):
    """What the agent can do with a worker."""

    def send(self, message: ToWorker) -> None: ...

    def listen(self, listening: bool) -> None:
        """While the agent does not listen, the worker's answers wait in its pipe, and then so does it."""

    def let_pass(self, broker: str | None) -> None:
        """This broker's routine Inputs, and their Outputs, need not come to the agent's logic."""

    def passed(self) -> Passed | None:
        """What has done so since the last call."""

    def owes_rows(self) -> bool:
        """For steps that it was sent in either way."""

    def progress(self) -> Progress: ...

    def memory_bytes(self, own_bytes: dict[int, int]) -> int:
        """What the processes of a `Housed` have taken since."""

    def cpu_shares(self) -> list[float]:
        """Each unit's part of its CPU. Empty if it has only one, or nothing is known."""

    def runnable_cpu_s(self) -> float | None:
        """The CPU time that it has had, if it has a core or waits for one."""

    def is_held_up(self) -> bool:
        """Whether it waits for one of the kernel's locks, or for a disk."""

    def is_stopped(self) -> bool: ...

    def may_have_lacked_memory(self) -> bool:
        """False if the kernel has killed no process for that since the worker was started."""

    def output(self) -> Callable[[], str]:
        """Reads the end of what its models have printed. That takes the disk, so it is left to `record`."""

    def stop(self, gone: Callable[[], None]) -> None:
        """End it. No more events come, but `gone` is called once its models have ended: perhaps at once."""


class Shell(Protocol):
    """The clock, links, workers, files and vault."""

    def now_s(self) -> float: ...

    def send(self, broker: str, message: Message) -> None: ...

    def start_worker(self, events: WorkerEvents) -> Worker: ...

    def record(self, event: str, **fields: object) -> str:
        """Write to the audit log, and give the entry's reference."""

    def new_file(self) -> Path:
        """A name for a snapshot on its way to or from the vault."""

    def discard(self, file: Path) -> None:
        """Deletes it, and stops a fetch to it."""

    def fetch(
        self, run: str, group: int, at_most_step: int, to: Path, origin: Path | None, done: Transferred
    ) -> None: ...

    def find(self, run: str, group: int, at_most_step: int, done: Callable[[int | None], None]) -> None:
        """Gives the step of the newest snapshot: 0 if there is none, and None if the vault is down."""

    def store(
        self, run: str, group: int, step: int, file: Path, origin: Path | None, done: Transferred
    ) -> None: ...

    def keep(self, name: StateName, file: Path, models: set[str]) -> None:
        """Sends it to the vault, and deletes the file."""

    def fetch_kept(self, name: StateName, patience_s: float, to: Path, done: Transferred) -> None: ...

    def transfer_s(self, size_bytes: int) -> float:
        """How long fetching this much from the vault would take."""

    def forget(self, run: str, group: int) -> None: ...
