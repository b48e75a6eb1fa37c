"""Keeps a group supplied with a scout, by the cheapest means that its models allow.

A scout has computed a timeline of rows. For each window there are three ways to go on:

- resume: the real steps and the new guesses agree with all that it has computed, so it only adds rows;
- rewind: it goes back to its last checkpoint before the first input that has changed;
- fork: a new scout starts from the real units. This always works, and costs far more than a rewind.
"""

import os
import time

from convoy.fmi._native import Loop
from convoy.fmi.scout_process import Ending, ScoutProcess

FORK_COST_S = 0.003  # measured; where catching up usually costs more, scouts are forked anew each round
MOST_TIMELINE_BYTES = 256 << 20
STRIKES = 3
THREAD_GRACE_S = 0.25
REWINDS_THAT_PAY = 8  # for the cost of setting a scout up to rewind

# Every fork and exit on a machine locks the mappings of the same libraries. When CPU is short, they queue
# behind each other, and real steps wait with them. So a worker that finds such a queue stays out of it.
QUEUED_FORK_S = 1.0
REST_AFTER_QUEUE = 10  # times its wait
# So does one whose scout had under this share of a core for so long. Replacing those would make the queue.
STARVED_SHARE, STARVED_S = 0.1, 0.3


def thread_ids() -> set[str]:
    return set(os.listdir("/proc/self/task"))


class Scouts:
    def __init__(self, loop: Loop, input_bytes: int, output_bytes: int, other_threads: set[str]) -> None:
        """`other_threads` were there before the models were loaded."""
        self.off: str | None = None
        self.process: ScoutProcess | None = None
        self.steps = 0  # that scouts have taken
        self._loop = loop
        self._input_bytes = input_bytes
        self._output_bytes = output_bytes
        self._other_threads = other_threads
        self._dying: list[ScoutProcess] = []
        # Places in the timeline. `_front` is where the last window began: the real units stood there.
        self._front = self._done = 0
        self._cut_short = False  # it may have failed in mid-step, so it cannot resume
        self._taken: list[bytes] = []  # the real units' input rows since then
        self._taken_steps = 0
        self._behind_s = 0.0  # what the real steps since the last rewind or fork cost
        self._usually_behind_s = 0.0  # the same, averaged over the last rounds
        self._rewinds = 0  # of this process
        self._failed_rewinders = 0  # that ended soon after their fork, in a row
        self._strikes = 0  # in a row
        self._next_fork_s = 0.0

    def follow(self, inputs: bytes, steps: int, cost_s: float) -> None:
        """The real units have taken these steps. Legal while there is a process."""
        self._taken.append(inputs)
        self._taken_steps += steps
        self._behind_s += cost_s
        if self.process and self._front + self._taken_steps > self.process.capacity:
            self.drop()

    def window(self, inputs: bytes, count: int, timeout_s: float) -> tuple[int, bytes, float]:
        deadline_s = time.monotonic() + timeout_s
        own_cpu_s = time.thread_time()
        done, rows, cpu_s, again = self._attempt(inputs, count, deadline_s, may_rewind=True)
        if again:
            done, rows, more_cpu_s, _ = self._attempt(inputs, count, deadline_s, may_rewind=False)
            cpu_s += more_cpu_s
        return done, rows, cpu_s + self._reap(wait=False) + time.thread_time() - own_cpu_s

    def drop(self) -> None:
        """Ends the scout, if there is one. The next window forks another."""
        if self.process:
            self.process.kill()
            self._dying.append(self.process)
            self.process = None
            self._taken.clear()

    def close(self) -> None:
        self.drop()
        self._reap(wait=True)

    def _attempt(
        self, inputs: bytes, count: int, deadline_s: float, may_rewind: bool
    ) -> tuple[int, bytes, float, bool]:
        """The steps done, their rows, the CPU time, and whether to try again with a plain fork."""
        front = self._front + self._taken_steps
        valid = self._reuse(b"".join([*self._taken, inputs]), front, front + count)
        if valid is None:
            self._fork(inputs, count, may_rewind)
            front = valid = 0
        if not (process := self.process):
            return 0, b"", 0.0, False
        self._taken.clear()
        self._front, self._taken_steps, end = front, 0, front + count
        allowed_s = deadline_s - time.monotonic()
        if valid < end:
            steps = process.steps
            self._done = process.run(front, valid, end, deadline_s)
            self._cut_short = self._done < end
            self.steps += min(max(process.steps - steps, 0), end)
        done = max(min(self._done, end) - front, 0)
        result = done, process.outputs(front, front + done), (cpu_s := process.take_cpu_s())
        self._judge(process, done)
        if process.ending is Ending.HUNG and allowed_s > STARVED_S and cpu_s < STARVED_SHARE * allowed_s:
            self._next_fork_s = time.monotonic() + REST_AFTER_QUEUE * allowed_s
        if process.ending or (process.rewinds and done == 0):  # then it may not have reached the front
            self.drop()
        return *result, _rewinding_failed(process)

    def _reuse(self, inputs: bytes, front: int, end: int) -> int | None:
        """Gives the scout these inputs, from its last front on. Tells how many of its rows still stand."""
        process, valid = self.process, 0
        if process and end <= process.capacity:
            known = process.inputs(self._front, min(self._done, end))
            valid = min(self._done, end)
            if not inputs.startswith(known):
                valid = self._front + _common_bytes(known, inputs) // self._input_bytes
            elif valid >= front and (valid == end or not self._cut_short):
                process.put_inputs(self._front, inputs)
                return valid
        else:
            process = None
        behind_s, self._behind_s = self._behind_s, 0.0
        if valid - front > front - self._front:
            behind_s = 0.0  # going back keeps more rows than it repeats
        self._usually_behind_s += (min(behind_s, 4 * FORK_COST_S) - self._usually_behind_s) / 8
        if not process or not process.rewinds or behind_s > 2 * FORK_COST_S:
            return None
        process.put_inputs(self._front, inputs)
        self._rewinds += 1
        return valid

    def _fork(self, inputs: bytes, count: int, may_rewind: bool) -> None:
        self.drop()
        if time.monotonic() < self._next_fork_s:
            return
        if self._keeps_threads():
            self.off = "a model uses threads, which a copy of its process would lack"
            return
        rewinds = may_rewind and self._failed_rewinders < STRIKES and self._usually_behind_s < FORK_COST_S
        row_bytes = max(self._input_bytes + self._output_bytes, 1)
        capacity = max(min(max(4 * count, 16_384), MOST_TIMELINE_BYTES // row_bytes), count)
        began_s, began_cpu_s = time.monotonic(), time.thread_time()
        try:
            self.process = ScoutProcess(self._loop, self._input_bytes, self._output_bytes, capacity, rewinds)
        except OSError:  # out of processes or memory just now: this window is empty
            return
        now_s = time.monotonic()
        if (waited_s := now_s - began_s - (time.thread_time() - began_cpu_s)) > QUEUED_FORK_S:
            self._next_fork_s = now_s + REST_AFTER_QUEUE * waited_s
        self.process.put_inputs(0, inputs)
        self._done = self._rewinds = 0

    def _keeps_threads(self) -> bool:
        """A thread that a model needed only to start up (PythonFMU has one) gets time to end."""
        deadline_s = time.monotonic() + THREAD_GRACE_S
        while thread_ids() - self._other_threads:
            if time.monotonic() > deadline_s:
                return True
            time.sleep(0.001)
        return False

    def _judge(self, process: ScoutProcess, done: int) -> None:
        """One forbidden call may come from a wild guess, or from a table that is loaded once."""
        ending = process.ending
        if _rewinding_failed(process):
            self._failed_rewinders = self._failed_rewinders + 1 if self._rewinds < REWINDS_THAT_PAY else 0
            return
        # A window's first row is no guess. A crash there is most likely a write to shared memory.
        struck = ending is Ending.FORBIDDEN_CALL or (
            done == 0 and ending in (Ending.CRASHED, Ending.VANISHED)
        )
        self._strikes = self._strikes + 1 if struck else 0
        if self._strikes >= STRIKES:
            self.off = "a model uses files, threads, shared memory or other processes while it steps"
            if ending is Ending.FORBIDDEN_CALL:
                self.off += f" (system call {process.detail})"
        elif ending is Ending.NOT_SEALED:
            self.off = f"this host cannot seal a copy of a process ({os.strerror(process.detail)})"

    def _reap(self, wait: bool) -> float:
        if not self._dying:
            return 0.0
        reaped = [(process, process.reap(wait)) for process in self._dying]
        self._dying = [process for process, cpu_s in reaped if cpu_s is None]
        return sum(cpu_s or 0.0 for _, cpu_s in reaped)


def _common_bytes(one: bytes, other: bytes) -> int:
    """The length of their common start."""
    low, high = 0, min(len(one), len(other))
    while low < high:
        middle = (low + high + 1) // 2
        low, high = (middle, high) if other.startswith(one[low:middle], low) else (low, middle - 1)
    return low


def _rewinding_failed(process: ScoutProcess) -> bool:
    """Whether it ended in a way that a plain fork might not."""
    return process.rewinds and process.ending in (Ending.MAP_CHANGED, Ending.VANISHED)
