"""The worker's handle on one scout process; native/scout.h describes the other end."""

import enum
import os
import select
import signal
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from convoy.fmi._native import Line

LONGEST_WAIT_S = 30.0  # for a scout that gets no core...
PATIENCE_TIMES = 10  # ...and so many times its window's patience
_ANY_CHILD = 0x40000000  # __WALL: a plain wait overlooks a child that sends no signal as it ends
# The seal lets a model neither send a signal nor set a timer, so any other one has come from outside.
_OWN_FAULTS = {signal.Signals[f"SIG{name}"] for name in ("SEGV", "BUS", "ILL", "FPE", "TRAP", "ABRT", "SYS")}


class Ending(enum.IntEnum):
    """Why a scout is gone. It reports the first few itself."""

    NONE = 0
    CRASHED = 1
    FORBIDDEN_CALL = 2
    MAP_CHANGED = 3
    NOT_SEALED = 4
    VANISHED = 5  # it had blocked the signal that would have told why
    HUNG = 6  # it was late, for whatever reason
    STUCK = 7  # one step of its model outlasted the window's patience
    KILLED = 8  # from outside, as for want of memory


class Window(NamedTuple):
    """What a scout is asked to compute, from the step after its real units' last."""

    inputs: bytes
    count: int  # type: ignore[assignment]
    timeout_s: float
    signals: bytes  # the output cells that are wanted, as Int32s
    pins: bytes = b""  # the input cells that are guessed
    exact_count: int = 0  # so many of the first steps are proven, and their signals are not wanted
    nudge: float = 0.0
    probe_blocks: int = 1
    echoes: bytes = b""
    expected: bytes = b""  # with echoes: the signals that the master expects, after the proven steps
    patience_s: float = 0.0  # for the step that it is in when its time is up


class ScoutProcess(Line):
    """A sealed fork of this process. `Line` gives it windows; this adds waiting for it, and ending it."""

    def wait(self) -> None:
        """Until it has replied or ended, or is due."""
        poll = select.poll()
        poll.register(self.fd, select.POLLIN)
        poll.poll(1000 * max(self.due_s - time.monotonic(), 0.0))

    def overdue(self) -> Ending:
        """Why it must be ended, if at all. One that waits for a core is kept, as another would wait too."""
        if (now_s := time.monotonic()) < self.due_s:
            return Ending.NONE
        timeout_s, patience_s, state = self.window.timeout_s, self.window.patience_s, self.state()
        is_asleep = state == "S" and patience_s > 0
        left_s = timeout_s + patience_s - (now_s - self.began_s if is_asleep else self.cpu_s)
        if left_s <= 0 and patience_s:
            return Ending.STUCK
        has_starved = now_s > self.began_s + LONGEST_WAIT_S + PATIENCE_TIMES * patience_s
        if left_s <= 0 or has_starved or not (is_asleep or state in ("R", "D")):
            return Ending.HUNG
        self.due_s = now_s + min(left_s, timeout_s)
        return Ending.NONE

    def state(self) -> str:
        """R: it has a core or waits for one. D: it waits for one of the kernel's locks. S: it sleeps."""
        with suppress(OSError):
            return Path(f"/proc/{self.pid}/stat").read_bytes().rpartition(b")")[2].split()[0].decode()
        return ""

    def give_way(self) -> None:
        """Any other process that wakes then takes its core at once."""
        with suppress(ProcessLookupError, PermissionError):
            os.sched_setscheduler(self.pid, os.SCHED_IDLE, os.sched_param(0))

    def kill(self) -> None:
        with suppress(ProcessLookupError):
            os.kill(self.pid, signal.SIGKILL)
        self.close()

    def was_killed(self) -> bool:
        """Of one that has vanished. It is already exiting, so our own signal leaves its status as it is."""
        with suppress(ProcessLookupError, ChildProcessError):
            os.kill(self.pid, signal.SIGKILL)
            end = os.waitid(os.P_PID, self.pid, os.WEXITED | os.WNOWAIT | _ANY_CHILD)
            return bool(end and end.si_code == os.CLD_KILLED and end.si_status not in _OWN_FAULTS)
        return False

    def reap(self, wait: bool) -> float | None:
        """After `kill`: the CPU time that no answer has counted, or None while it is still exiting."""
        try:
            pid, _, usage = os.wait4(self.pid, _ANY_CHILD | (0 if wait else os.WNOHANG))
        except ChildProcessError:  # a model has waited for every kind of child
            return 0.0
        return max(usage.ru_utime + usage.ru_stime - self.counted_cpu_s, 0.0) if pid else None
