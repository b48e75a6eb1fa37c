"""Keeps a group supplied with a scout, which works beside the real units and never holds them up.

For each window there are three ways to go on:

- resume: the real steps and the new guesses agree with all that the scout has computed, so it only adds rows;
- rewind: it goes back to its last checkpoint before the first input that has changed;
- fork: a new scout starts from the real units. This always works, and costs far more than a rewind.
"""

import os
import time
from dataclasses import dataclass

from convoy.fmi._native import Loop
from convoy.fmi.scout_process import Ending, ScoutProcess, Window
from convoy.scenario.interface import CELL_BYTES
from convoy.wire._native import common_rows

RING_STEPS, RING_BYTES = 8192, 4 << 20  # a ring is the smaller of these, unless its window needs more
STRIKES = 3
REWINDERS = 3  # so many scouts in a row may soon fail to rewind, and then all are plain forks
REWINDS_THAT_PAY = 8  # for the cost of setting a scout up to rewind
THREAD_GRACE_S = 0.25
LONGEST_WAIT_S = 30.0  # for a scout that gets no core
_SHARE_BEFORE_KILL = 0.9  # of the time allowed: a scout that is only slow stops itself, and lives on

# Every fork and exit on a machine locks the mappings of the same libraries. When CPU is short, they queue
# behind each other, and real steps wait with them. So a worker that finds such a queue stays out of it.
QUEUED_FORK_S = 0.25
REST_AFTER_QUEUE = 20  # times its wait


@dataclass(slots=True)
class Answer:
    """What a scout made of a window."""

    count: int = 0  # of its steps
    signals: bytes = b""  # for those that were not proven
    inputs: bytes = b""  # with echoes: the rows that it really consumed
    models: bytes = b""
    cpu_s: float = 0.0
    steps: int = 0  # that it took: none for rows that it kept, and two where it probed
    failed: bool = False  # a model failed, crashed or hung after those


@dataclass(slots=True)
class _Errand:
    """A window that a scout is to compute, and its answer so far."""

    window: Window
    start_step: int
    began_s: float
    due_s: float
    answer: Answer
    asked: bool = False  # the process is at work on it


def thread_ids() -> set[str]:
    return set(os.listdir("/proc/self/task"))


class Scouts:
    """One group's scouts, of which one lives at a time."""

    def __init__(self, loop: Loop, input_cells: int, other_threads: set[str]) -> None:
        """`other_threads` were there before the models were loaded."""
        self.off: str | None = None
        self.process: ScoutProcess | None = None
        self._loop = loop
        self._input_cells = input_cells
        self._other_threads = other_threads
        self._dying: list[ScoutProcess] = []
        self._errand: _Errand | None = None
        self._start_step = 0  # of the last window
        self._taken: list[bytes] = []  # the real units' input rows since then
        self._rewinds = 0  # of this process
        self._failed_rewinders = 0  # that ended soon after their fork, in a row
        self._strikes = 0  # in a row
        self._next_fork_s = 0.0

    @property
    def awaited(self) -> tuple[int, float] | None:
        """While the scout is at work: call `answer` once this descriptor is readable, or at this time."""
        errand = self._errand
        return (self.process.fd, errand.due_s) if errand and errand.asked and self.process else None

    def follow(self, inputs: bytes) -> None:
        """The real units have taken these steps. Legal while there is a process."""
        self._taken.append(inputs)
        if self.process and not self._errand and self._loop.step - self._start_step > self.process.capacity:
            self.drop()

    def begin(self, window: Window, may_rewind: bool = True) -> None:
        """Legal when no answer is outstanding."""
        now_s, start_step = time.monotonic(), self._loop.step
        errand = self._errand = _Errand(window, start_step, now_s, now_s + window.timeout_s, Answer())
        valid_step = self._reuse(window)
        if valid_step is None:
            self._fork(window, may_rewind)
            valid_step, errand.due_s = start_step, time.monotonic() + window.timeout_s
        self._start_step, self._taken = start_step, []
        if self.process and valid_step < start_step + window.count:
            deadline_s = errand.due_s - (1 - _SHARE_BEFORE_KILL) * window.timeout_s
            self.process.ask(window, start_step, valid_step, deadline_s)
            errand.asked = True

    def answer(self, wait: bool) -> Answer | None:
        """For the window that was begun. None while the scout is at work, unless this waits."""
        errand, process = self._errand, self.process
        assert errand
        answer, window = errand.answer, errand.window
        if process and errand.asked:
            if not self._is_over(errand, process, wait):
                return None
            answer.steps, answer.models = max(process.board.steps, 0), process.models()
            answer.failed = bool(process.board.failed or process.ending) and not _rewinding_failed(process)
        self._errand = None
        if process:
            answer.count = min(max(process.board.done - errand.start_step, 0), window.count)
            first_step = errand.start_step + window.exact_count + 1
            answer.signals = process.signals.get(first_step, answer.count - window.exact_count)
            if window.expected:
                answer.inputs = process.inputs.get(errand.start_step + 1, answer.count)
            self._judge(process, answer.count > window.exact_count)
            if process.ending:
                self.drop()
            if _rewinding_failed(process) and self._loop.step == errand.start_step:
                self.begin(window, may_rewind=False)
                return self.answer(wait)
        answer.cpu_s += self._reap(wait=False)
        return answer

    def _is_over(self, errand: _Errand, process: ScoutProcess, wait: bool) -> bool:
        """A scout that waits for a core has not hung, and replacing it would only take more CPU."""
        while not process.has_replied(max(errand.due_s - time.monotonic(), 0.0) if wait else 0.0):
            if (now_s := time.monotonic()) >= errand.due_s:
                errand.answer.cpu_s += process.take_cpu_s()
                left_s = errand.window.timeout_s - errand.answer.cpu_s
                if left_s <= 0 or now_s > errand.began_s + LONGEST_WAIT_S or not process.is_kept_waiting():
                    process.read_board()
                    process.ending = Ending.HUNG
                    return True
                errand.due_s = now_s + left_s
            if not wait:
                return False
        errand.answer.cpu_s += process.take_cpu_s()
        return True

    def drop(self) -> None:
        """Ends the scout, if there is one. The next window forks another."""
        if self.process:
            self.process.kill()
            self._dying.append(self.process)
            self.process, self._taken = None, []

    def close(self) -> None:
        self.drop()
        self._reap(wait=True)

    def _reuse(self, window: Window) -> int | None:
        """Gives the scout the new inputs, and tells the last step that still stands. None: fork another."""
        process, last_step = self.process, self._loop.step + window.count
        if not process or process.cells != (window.signals, window.pins):
            return None
        board, start_step = process.board, self._start_step
        if last_step - min(board.base if process.rewinds else start_step, start_step) > process.capacity:
            return None
        inputs, valid_step = b"".join([*self._taken, window.inputs]), min(board.done, last_step)
        if valid_step > start_step and self._input_cells:
            known = process.inputs.get(start_step + 1, valid_step - start_step)
            valid_step = start_step + common_rows(self._input_cells, known, inputs)
        if valid_step < last_step and (valid_step < board.done or board.failed):
            if not process.rewinds or valid_step < board.base:
                return None
            self._rewinds += 1
        kept_steps = max(valid_step - start_step, 0)
        process.inputs.put(
            start_step + kept_steps + 1, memoryview(inputs)[kept_steps * self._input_cells * CELL_BYTES :]
        )
        return valid_step

    def _fork(self, window: Window, may_rewind: bool) -> None:
        self.drop()
        if self.off or time.monotonic() < self._next_fork_s:
            return
        if self._keeps_threads():
            self.off = "a model uses threads, which a copy of its process would lack"
            return
        rewinds = may_rewind and self._failed_rewinders < REWINDERS
        row_bytes = self._input_cells * CELL_BYTES + 4 * len(window.signals) + 1
        capacity = max(min(RING_STEPS, RING_BYTES // row_bytes), 4 * window.count)
        began_s, began_cpu_s = time.monotonic(), time.thread_time()
        try:
            self.process = ScoutProcess(self._loop, self._input_cells, window, capacity, rewinds)
        except OSError:  # out of processes or memory just now: this window is empty
            return
        now_s, cpu_s = time.monotonic(), time.thread_time() - began_cpu_s
        if (waited_s := now_s - began_s - cpu_s) > QUEUED_FORK_S:
            self._next_fork_s = now_s + REST_AFTER_QUEUE * waited_s
        assert self._errand
        self._errand.answer.cpu_s += cpu_s
        self.process.inputs.put(self._loop.step + 1, window.inputs)
        self._rewinds = 0

    def _keeps_threads(self) -> bool:
        """A thread that a model needed only to start up (PythonFMU has one) gets time to end."""
        deadline_s = time.monotonic() + THREAD_GRACE_S
        while thread_ids() - self._other_threads:
            if time.monotonic() > deadline_s:
                return True
            time.sleep(0.001)
        return False

    def _judge(self, process: ScoutProcess, took_a_step: bool) -> None:
        """One forbidden call may come from a wild guess, or from a table that is loaded once."""
        ending = process.ending
        if _rewinding_failed(process):
            self._failed_rewinders = self._failed_rewinders + 1 if self._rewinds < REWINDS_THAT_PAY else 0
            return
        # A window's first row is no guess. A crash there is most likely a write to shared memory.
        struck = ending is Ending.FORBIDDEN_CALL or (
            not took_a_step and ending in (Ending.CRASHED, Ending.VANISHED)
        )
        self._strikes = self._strikes + 1 if struck else 0
        if self._strikes >= STRIKES:
            self.off = "a model uses files, threads, shared memory or other processes while it steps"
            if ending is Ending.FORBIDDEN_CALL:
                self.off += f" (system call {process.board.detail})"
        elif ending is Ending.NOT_SEALED:
            self.off = f"this host cannot seal a copy of a process ({os.strerror(process.board.detail)})"

    def _reap(self, wait: bool) -> float:
        if not self._dying:
            return 0.0
        reaped = [(process, process.reap(wait)) for process in self._dying]
        self._dying = [process for process, cpu_s in reaped if cpu_s is None]
        return sum(cpu_s or 0.0 for _, cpu_s in reaped)


def _rewinding_failed(process: ScoutProcess) -> bool:
    """Whether it ended in a way that a plain fork might not."""
    return process.rewinds and process.ending in (Ending.MAP_CHANGED, Ending.VANISHED)
