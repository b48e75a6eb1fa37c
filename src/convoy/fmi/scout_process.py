"""The worker's handle on one scout process; native/scout.h describes the other end."""

import enum
import mmap
import os
import select
import signal
import struct
import time
from contextlib import suppress
from io import FileIO

from convoy.fmi._native import Loop

_BOARD = struct.Struct("<qqqq32x")  # done, ending, detail, steps
_REQUEST = struct.Struct("<qqqd")  # front, valid, rows, deadline_s
_SHARE_BEFORE_KILL = 0.9  # of the time allowed: a scout that is only slow stops itself, and lives on


class Ending(enum.IntEnum):
    """Why a scout is gone. It reports the first few itself."""

    NONE = 0
    CRASHED = 1
    FORBIDDEN_CALL = 2
    MAP_CHANGED = 3
    NOT_SEALED = 4
    VANISHED = 5  # killed, or it exited, or it had blocked the signal that would have told why
    HUNG = 6


class ScoutProcess:
    """A sealed fork of this process, and the timeline of input and output rows that the two share.

    The timeline starts at the group's step at the time of the fork.
    """

    def __init__(self, loop: Loop, input_bytes: int, output_bytes: int, capacity: int, rewinds: bool) -> None:
        self.capacity = capacity
        self.rewinds = rewinds
        self.ending = Ending.NONE
        self.detail = 0  # the forbidden call's number, or errno
        self.steps = 0  # that it has taken, with those that it took again
        self._input_bytes = input_bytes
        self._output_bytes = output_bytes
        self._outputs_at = _BOARD.size + capacity * input_bytes
        self._counted_cpu_s = 0.0
        self._shared = mmap.mmap(-1, self._outputs_at + capacity * output_bytes)
        requests, self._requests = _pipe()
        self._replies, replies = _pipe()
        self._held = requests  # so that a write to a dead scout raises no SIGPIPE
        with replies:
            self.pid = loop.fork_scout(self._shared, capacity, requests.fileno(), replies.fileno(), rewinds)
        self._poll = select.poll()
        self._poll.register(self._replies, select.POLLIN)

    def inputs(self, first: int, end: int) -> bytes:
        return self._shared[_BOARD.size + first * self._input_bytes : _BOARD.size + end * self._input_bytes]

    def outputs(self, first: int, end: int) -> bytes:
        at, size = self._outputs_at, self._output_bytes
        return self._shared[at + first * size : at + end * size]

    def put_inputs(self, first: int, rows: bytes) -> None:
        at = _BOARD.size + first * self._input_bytes
        self._shared[at : at + len(rows)] = rows

    def run(self, front: int, valid: int, rows: int, deadline_s: float) -> int:
        """Has it compute the timeline up to `rows`, and gives how many rows of it are done.

        The first `valid` rows still stand, and the first `front` will never be asked for again.
        """
        self._shared[:8] = struct.pack("<q", valid)
        now_s = time.monotonic()
        left_s = min(max(deadline_s - now_s, 0.0), 86_400.0)
        self._requests.write(_REQUEST.pack(front, valid, rows, now_s + left_s * _SHARE_BEFORE_KILL))
        reply = self._replies.read(1) if self._poll.poll(left_s * 1000) else None
        done, ending, self.detail, self.steps = _BOARD.unpack_from(self._shared)
        if reply is None:
            self.ending = Ending.HUNG
        elif not reply:
            self.ending = Ending(ending) if 0 < ending < Ending.VANISHED else Ending.VANISHED
        return min(max(int(done), 0), rows)

    def take_cpu_s(self) -> float:
        """The CPU time that it has used since the last call."""
        before_s = self._counted_cpu_s
        with suppress(OSError):
            self._counted_cpu_s = time.clock_gettime(~self.pid << 3 | 2)  # as clock_getcpuclockid gives it
        return self._counted_cpu_s - before_s

    def kill(self) -> None:
        with suppress(ProcessLookupError):
            os.kill(self.pid, signal.SIGKILL)
        for resource in (self._requests, self._replies, self._held, self._shared):
            resource.close()

    def reap(self, wait: bool) -> float | None:
        """After `kill`: the CPU time not yet taken, or None while it is still exiting."""
        try:
            pid, _, usage = os.wait4(self.pid, 0 if wait else os.WNOHANG)
        except ChildProcessError:  # this process ignores SIGCHLD
            return 0.0
        return max(usage.ru_utime + usage.ru_stime - self._counted_cpu_s, 0.0) if pid else None


def _pipe() -> tuple[FileIO, FileIO]:
    """As files, which close when they are dropped. A scout exits when its requests' pipe closes."""
    reading, writing = os.pipe()
    return FileIO(reading, "r"), FileIO(writing, "w")
