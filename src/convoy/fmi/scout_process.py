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
from pathlib import Path
from typing import NamedTuple

from convoy.fmi._native import Loop
from convoy.scenario.interface import CELL_BYTES
from convoy.wire.changes import CELL_NUMBER_BYTES

_BOARD = struct.Struct("<qqqqqqq8x")
_REQUEST = struct.Struct("<qqqddqq")  # front, valid, last, deadline_s, nudge, probe_blocks, echo_count
_ECHO_BYTES, _ECHOES_BYTES, _MODELS_BYTES = 108, 1024, 64 << 10
_MODELS_AT = _BOARD.size + _ECHOES_BYTES


class Ending(enum.IntEnum):
    """Why a scout is gone. It reports the first few itself."""

    NONE = 0
    CRASHED = 1
    FORBIDDEN_CALL = 2
    MAP_CHANGED = 3
    NOT_SEALED = 4
    VANISHED = 5  # killed, or it exited, or it had blocked the signal that would have told why
    HUNG = 6


class Board(NamedTuple):
    """What a scout says of itself."""

    done: int
    ending: int = 0
    detail: int = 0
    steps: int = 0
    base: int = 0
    model_bytes: int = 0
    failed: int = 0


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


class Ring:
    """Rows by step, in a part of the shared memory."""

    def __init__(self, memory: mmap.mmap, at: int, capacity: int, cells: int) -> None:
        self._memory, self._at, self._row_bytes = memory, at, cells * CELL_BYTES
        self._end = at + capacity * self._row_bytes
        self._capacity = capacity

    def _spans(self, first_step: int, size: int) -> tuple[slice, slice]:
        start = self._at + first_step % self._capacity * self._row_bytes
        stop = min(start + size, self._end)
        return slice(start, stop), slice(self._at, self._at + size - (stop - start))

    def get(self, first_step: int, count: int) -> bytes:
        near, wrapped = self._spans(first_step, max(count, 0) * self._row_bytes)
        return self._memory[near] + self._memory[wrapped]

    def put(self, first_step: int, rows: bytes | memoryview) -> None:
        near, wrapped = self._spans(first_step, len(rows))
        self._memory[near], self._memory[wrapped] = (
            rows[: near.stop - near.start],
            rows[near.stop - near.start :],
        )


class ScoutProcess:
    """A sealed fork of this process, and the rows that the two share."""

    def __init__(self, loop: Loop, input_cells: int, window: Window, capacity: int, rewinds: bool) -> None:
        self.capacity = capacity
        self.rewinds = rewinds
        self.cells = window.signals, window.pins
        self.ending = Ending.NONE
        self.board = Board(loop.step, base=loop.step)  # as of its last reply
        self._counted_cpu_s = 0.0
        numbers, signals = window.signals + window.pins, len(window.signals) // CELL_NUMBER_BYTES
        numbers_at = _MODELS_AT + _MODELS_BYTES
        inputs_at = numbers_at + len(numbers) + -len(numbers) % CELL_BYTES
        signals_at, ring_bytes = (
            inputs_at + capacity * input_cells * CELL_BYTES,
            capacity * signals * CELL_BYTES,
        )
        self._shared = shared = mmap.mmap(-1, signals_at + 2 * ring_bytes)
        shared[numbers_at : numbers_at + len(numbers)] = numbers
        self.inputs = Ring(shared, inputs_at, capacity, input_cells)
        self.signals = Ring(shared, signals_at, capacity, signals)
        self.expected = Ring(shared, signals_at + ring_bytes, capacity, signals)
        requests, self._requests = _pipe()
        self._replies, replies = _pipe()
        self._held = requests  # so that a write to a dead scout raises no SIGPIPE
        pins = len(window.pins) // CELL_NUMBER_BYTES
        with replies:
            _BOARD.pack_into(shared, 0, *self.board)
            self.pid = loop.fork_scout(
                shared, capacity, signals, pins, requests.fileno(), replies.fileno(), rewinds
            )
        self.fd = self._replies.fileno()  # readable once it has replied or ended
        self._poll = select.poll()
        self._poll.register(self.fd, select.POLLIN)

    def ask(self, window: Window, start_step: int, valid_step: int, deadline_s: float) -> None:
        """Has it compute the window, which follows `start_step`. Its rows up to `valid_step` still stand."""
        _BOARD.pack_into(self._shared, 0, valid_step, 0, 0, 0, self.board.base, 0, 0)
        echoes = window.echoes[: _ECHOES_BYTES // _ECHO_BYTES * _ECHO_BYTES] if window.expected else b""
        self._shared[_BOARD.size : _BOARD.size + len(echoes)] = echoes
        front, last = start_step + window.exact_count, start_step + window.count
        self.expected.put(front + 1, window.expected)
        fitting = window.nudge, window.probe_blocks
        self._requests.write(
            _REQUEST.pack(front, valid_step, last, deadline_s, *fitting, len(echoes) // _ECHO_BYTES)
        )

    def has_replied(self, wait_s: float) -> bool:
        """Or has ended. `board` is then up to date."""
        if not self._poll.poll(wait_s * 1000):
            return False
        alive = self._replies.read(1)
        self.read_board()
        if not alive:
            self.ending = (
                Ending(self.board.ending) if 0 < self.board.ending < Ending.VANISHED else Ending.VANISHED
            )
        return True

    def read_board(self) -> None:
        self.board = Board(*_BOARD.unpack_from(self._shared))

    def models(self) -> bytes:
        return self._shared[_MODELS_AT : _MODELS_AT + min(max(self.board.model_bytes, 0), _MODELS_BYTES)]

    def is_kept_waiting(self) -> bool:
        """Whether it has a core or waits for one, or for one of the kernel's locks."""
        with suppress(OSError):
            return Path(f"/proc/{self.pid}/stat").read_bytes().rpartition(b")")[2].split()[0] in (b"R", b"D")
        return False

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
