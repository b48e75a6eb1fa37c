"""Keeps a group supplied with a scout, which works beside the real units and never holds them up.

For each window there are three ways to go on:

- resume: the real steps and the new guesses agree with all that the scout has computed, so it only adds rows;
- rewind: it goes back to its last checkpoint before the first input that has changed;
- fork: a new scout starts from the real units. This always works, and costs far more than a rewind.
"""

import os
import time
from typing import Literal, NamedTuple

from convoy.fmi.run.loop import Loop
from convoy.fmi.run.scout_process import Ending, ScoutProcess, Window
from convoy.scenario.model.interface import CELL_BYTES, USES_THE_SYSTEM

# A ring is the smaller of these, unless its window needs more. A coupled run's may reach back a whole span.
RING_STEPS, RING_BYTES = 12_288, 4 << 20
STRIKES = 3
REWINDERS = 3  # so many scouts in a row may soon fail to rewind, and then all are plain forks
REWINDS_THAT_PAY = 8  # for the cost of setting a scout up to rewind
THREAD_GRACE_S = 0.25

# Every fork and exit on a machine locks the mappings of the same libraries. When CPU is short, they queue
# behind each other, and real steps wait with them. So a worker that finds such a queue stays out of it.
QUEUED_FORK_S = 0.25
REST_AFTER_QUEUE = 20  # times its wait


class Answer(NamedTuple):
    """What a scout made of a window."""

    count: int = 0  # type: ignore[assignment]  # of its steps
    signals: bytes = b""  # for those that were not proven
    inputs: bytes = b""  # with echoes: the rows that it really consumed
    models: bytes = b""
    cpu_s: float = 0.0
    steps: int = 0  # that it took: none for rows that it kept, and two where it probed
    failed: bool | Literal["lost", "hung"] = False  # after those, as in a Scouted


def thread_ids(pid: int | str = "self") -> set[str]:
    return set(os.listdir(f"/proc/{pid}/task"))


class Scouts:
    """One group's scouts, of which one lives at a time."""

    def __init__(self, loop: Loop, input_cells: int, other_threads: set[str] | None, pid: int) -> None:
        """`other_threads` were in `pid` before its models were. A contained model can start none."""
        self.off: str | None = None
        self.process: ScoutProcess | None = None
        self._loop = loop
        self._input_cells = input_cells
        self._other_threads = other_threads
        self._pid = pid
        self._dying: list[ScoutProcess] = []
        self._forking_s = 0.0  # CPU time that no answer has counted yet
        self._failed_rewinders = 0  # that ended soon after their fork, in a row
        self._strikes = 0  # in a row
        self._next_fork_s = 0.0
        self._gives_way = False

    @property
    def awaited(self) -> tuple[int, float] | None:
        """While the scout is at work: call `answer` once this descriptor is readable, or at this time."""
        process = self.process
        return (process.fd, process.due_s) if process and process.asked else None

    @property
    def untroubled(self) -> ScoutProcess | None:
        """The scout, if `answer` would add nothing to its own for as long as it lives."""
        return None if self._strikes or self._forking_s or self._dying or self.off else self.process

    def follow(self, inputs: bytes) -> None:
        """The real units have taken these steps."""
        if process := self.process:
            process.taken.extend(inputs)
            if not process.window and self._loop.step - process.start_step > process.capacity:
                self.drop()

    def begin(self, window: Window) -> None:
        """Legal when no answer is outstanding."""
        if not (self.process and self.process.begin(window)):
            self._fork(window, may_rewind=True)

    def answer(self, wait: bool) -> Answer | None:
        """For the window that was begun. None while the scout is at work, unless this waits."""
        if (process := self.process) is None:
            answer = Answer()
        else:
            window = process.window
            while (fields := process.answer()) is None:
                if ending := process.overdue():
                    process.ending = ending
                elif wait:
                    process.wait()
                else:
                    return None
            answer = Answer(*fields)
            if process.ending == Ending.VANISHED and process.was_killed():
                process.ending = Ending.KILLED
            if process.ending or self._strikes:
                # A patient window is a coupled run's, all of whose rows are guesses.
                crashed_on_a_guess = bool(window.patience_s) and process.ending == Ending.CRASHED
                self._judge(process, crashed_on_a_guess or answer.count > window.exact_count)
            if process.ending:
                self.drop()
                answer = answer._replace(failed=answer.failed and _failure(process))
                if _rewinding_failed(process) and self._loop.step == process.start_step:
                    self._fork(window, may_rewind=False)
                    return self.answer(wait)
        if self._forking_s or self._dying:
            answer = answer._replace(cpu_s=answer.cpu_s + self._forking_s + self._reap(wait=False))
            self._forking_s = 0.0
            self.give_way(self._gives_way)  # no sooner, as a scout that is being set up holds shared locks
        return answer

    def give_way(self, gives_way: bool) -> None:
        """A process cannot take back its priority, so that needs a new scout."""
        if self._gives_way and not gives_way:
            self.drop()
        self._gives_way = gives_way
        if gives_way and self.process:
            self.process.give_way()

    def end_rest(self) -> None:
        """The next window forks a scout, however long the last fork was kept waiting."""
        self._next_fork_s = 0.0

    def drop(self) -> None:
        """Ends the scout, if there is one. The next window forks another."""
        if self.process:
            self.process.kill()
            self._dying.append(self.process)
            self.process = None

    def close(self) -> None:
        self.drop()
        self._reap(wait=True)

    def _fork(self, window: Window, may_rewind: bool) -> None:
        self.drop()
        if self.off or time.monotonic() < self._next_fork_s:
            return
        if self._keeps_threads():
            self.off = f"{USES_THE_SYSTEM}threads, which a copy of its process would lack"
            return
        rewinds = may_rewind and self._failed_rewinders < REWINDERS
        row_bytes = self._input_cells * CELL_BYTES + 4 * len(window.signals) + 1
        capacity = max(min(RING_STEPS, RING_BYTES // row_bytes), 4 * window.count)
        began_s, began_cpu_s = time.monotonic(), time.thread_time()
        try:
            self.process = ScoutProcess(
                self._loop, self._input_cells, window.signals, window.pins, capacity, rewinds
            )
        except OSError:  # out of processes or memory just now: this window is empty
            return
        now_s, cpu_s = time.monotonic(), time.thread_time() - began_cpu_s
        if (waited_s := now_s - began_s - cpu_s) > QUEUED_FORK_S:
            self._next_fork_s = now_s + REST_AFTER_QUEUE * waited_s
        self._forking_s += cpu_s
        self.process.begin(window)

    def _keeps_threads(self) -> bool:
        """A thread that a model needed only to start up (PythonFMU has one) gets time to end."""
        deadline_s = time.monotonic() + THREAD_GRACE_S
        while self._other_threads is not None and thread_ids(self._pid) - self._other_threads:
            if time.monotonic() > deadline_s:
                return True
            time.sleep(0.001)
        return False

    def _judge(self, process: ScoutProcess, was_guessing: bool) -> None:
        """One forbidden call may come from a wild guess, or from a table that is loaded once."""
        ending = process.ending
        if _rewinding_failed(process):
            self._failed_rewinders = self._failed_rewinders + 1 if process.rewound < REWINDS_THAT_PAY else 0
            return
        # A crash on a row that is no guess is most likely a write to shared memory.
        struck = ending == Ending.FORBIDDEN_CALL or (
            not was_guessing and ending in (Ending.CRASHED, Ending.VANISHED)
        )
        self._strikes = self._strikes + 1 if struck else 0
        if self._strikes >= STRIKES:
            self.off = f"{USES_THE_SYSTEM}files, threads, shared memory or other processes while it steps"
            if ending == Ending.FORBIDDEN_CALL:
                self.off += f" (system call {process.detail})"
        elif ending == Ending.NOT_SEALED:
            self.off = f"this host cannot seal a copy of a process ({os.strerror(process.detail)})"

    def _reap(self, wait: bool) -> float:
        reaped = [(process, process.reap(wait)) for process in self._dying]
        self._dying = [process for process, cpu_s in reaped if cpu_s is None]
        return sum(cpu_s or 0.0 for _, cpu_s in reaped)


def _failure(process: ScoutProcess) -> bool | Literal["lost", "hung"]:
    """Of a scout that has ended. Only a crash is surely its model's own doing."""
    if process.ending == Ending.STUCK:
        return "hung"
    return process.ending == Ending.CRASHED or (not _rewinding_failed(process) and "lost")


def _rewinding_failed(process: ScoutProcess) -> bool:
    """Whether it ended in a way that a plain fork might not."""
    return process.rewinds and process.ending in (Ending.MAP_CHANGED, Ending.VANISHED)
