"""Whose runners are whose, in a process that serves many copies."""

import os
import signal
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from typing import Protocol


class _Runner(Protocol):
    pid: int

    def close(self) -> None: ...


class Owner:
    """The runners that one thread has started."""

    def __init__(self) -> None:
        self.output_fds = 1, 2  # what they print goes there
        self._runners: set[_Runner] = set()
        self._has_killed = False

    @contextmanager
    def owning(self, output_fd: int) -> Iterator[None]:
        """All that this thread starts meanwhile. They end with this."""
        self.output_fds, before = (output_fd, output_fd), CURRENT.set(self)
        try:
            yield
        finally:
            CURRENT.reset(before)
            for runner in list(self._runners):
                runner.close()

    def add(self, runner: _Runner) -> None:
        self._runners.add(runner)
        if self._has_killed:
            self.kill()

    def remove(self, runner: _Runner) -> None:
        self._runners.discard(runner)

    def kill(self) -> None:
        """Any thread may call it. It holds for later runners too."""
        self._has_killed = True
        for runner in list(self._runners):
            if pid := runner.pid:
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)


CURRENT = ContextVar("owner", default=Owner())  # noqa: B039
