"""Computes each unit again in a runner, from the inputs that the plain loop gave it, and compares the rows.

There a unit has the addresses that every host gives it. So rows that pass are the cluster's, even if they
follow those. Only the loop's own arrays lie elsewhere in a whole group, so they are moved here if the first
computation is in a runner too. See journal/addresses.md.
"""

import math
import os
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import Executor, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any, cast

from convoy.errors import ConvoyError
from convoy.fmi.package.model import Model
from convoy.fmi.run import contained, progress
from convoy.fmi.run.group import Group, ModelError
from convoy.fmi.run.unit_process import Remote
from convoy.fmi.runner.calls import Uncontained
from convoy.fmi.runner.owner import CURRENT, Owner
from convoy.reference.in_runners import InRunner
from convoy.reference.plain_loop import Make
from convoy.scenario.model.plan import GroupSpec
from convoy.scenario.semantics.initialisation import Care, Gaps
from convoy.text import printable

_DIFFERS = (
    "it does not repeat itself: a second computation gave other outputs from the same inputs. "
    "It may use an address, an unset variable, random bytes or its folder's name. "
    "--once gives the rows of the first"
)
_FAILS = (
    "its rows from here on were not repeated: only its second computation failed, at step {step} ({cause}). "
    "--once gives the rows of the first"
)
_UNCHECKED = "note: {unit} was computed only once, as its second computation did not start: {cause}"


class _Repeated:
    """Stands for the group of one unit, and notes its calls until `catch_up` makes them again."""

    def __init__(
        self, name: str, first: Group | Remote, make_second: Callable[[], Group], progress_fd: int
    ) -> None:
        self.difference: ModelError | None = None
        self._name, self._first, self._make_second = name, first, make_second
        self._second: Group | None = None
        self._progress_fd = progress_fd  # of both
        self._is_followed = True
        self._alike_rows = 0
        self._initialising: list[Callable[[Group], object]] = []
        self._inputs: list[bytes] = []
        self._rows: list[bytes] = []  # not yet compared; at first they begin with row 0

    def __getattr__(self, name: str) -> Any:
        return getattr(self._first, name)

    def read(self) -> tuple[bytes, bool]:
        self._initialising.append(Group.read)
        return self._first.read()

    def set(self, inputs: bytes, gaps: Gaps) -> None:
        self._initialising.append(lambda group: group.set(inputs, gaps))
        self._first.set(inputs, gaps)

    def start(self) -> bytes:
        self._rows.append(self._first.start())
        return self._rows[0]

    def advance(self, inputs: bytes, count: int, budget_s: float) -> tuple[int, bytes]:
        first = self._first
        done, row = first.advance(inputs, count, budget_s)
        self.failure, self.warned = first.failure, first.warned
        if done and self._is_followed:
            self._inputs.append(inputs)
            self._rows.append(row)
        return done, row

    def catch_up(self) -> None:
        if not self._is_followed:
            return
        rows, inputs, self._rows, self._inputs = self._rows, self._inputs, [], []
        try:
            for row, again in zip(rows, self._repeat(inputs), strict=True):
                if row != again:
                    self.difference = ModelError(self._name, self._alike_rows, "drifted", _DIFFERS)
                    break
                self._alike_rows += 1
            else:
                return
        except Uncontained:
            pass  # an open model, which the cluster checks
        except (ConvoyError, OSError) as error:
            self._note_failure(error)
        self._let_go()

    def _note_failure(self, error: Exception) -> None:
        kind, cause = (error.kind, error.detail) if isinstance(error, ModelError) else ("", str(error))
        if self._alike_rows or kind == "nan":  # a NaN is an output, so the model did start
            detail = _FAILS.format(step=progress.read(self._progress_fd).step, cause=cause)
            self.difference = ModelError(self._name, self._alike_rows, "drifted", detail)
        else:  # hosts run a model that starts in no runner as an open one
            print(printable(_UNCHECKED.format(unit=self._name, cause=cause)), file=sys.stderr)

    def _repeat(self, inputs: list[bytes]) -> Iterator[bytes]:
        """The second computation's next rows."""
        if not (second := self._second):
            self._second = second = self._make_second()
            for call in self._initialising:
                call(second)
            yield second.start()
        while inputs:
            done, rows = second.advance(b"".join(inputs), len(inputs), math.inf)
            inputs, row_bytes = inputs[done:], len(rows) // max(done, 1)
            yield from (rows[at * row_bytes : (at + 1) * row_bytes] for at in range(done))
            if second.failure:
                raise second.failure

    def _let_go(self) -> None:
        second, self._second, self._is_followed = self._second, None, False
        if second:
            with suppress(ConvoyError, OSError):
                second.close()
        progress.leave_call(self._progress_fd)

    def close(self) -> None:
        self._first.close()
        self._let_go()


class SecondComputation:
    """Of all the groups that `make` has given."""

    def __init__(self, make: Make, threads: Executor) -> None:
        self._make, self._threads = make, threads
        self._units: dict[str, _Repeated] = {}  # of the last attempt at initialising
        self._progress_fds: dict[str, int] = {}
        self._builds_outside: dict[str, str] = {}

    def make(
        self, spec: GroupSpec, models: list[Model], folder: Path, fd: int, care: Care, index: int
    ) -> Group | Remote:
        first, name = self._make(spec, models, folder, fd, care, index), spec.units[0].name
        if contained.obstacle(models[0]):
            return first
        if name not in self._progress_fds:
            self._progress_fds[name] = os.dup(fd)
        fd, is_moved = self._progress_fds[name], isinstance(first, InRunner)
        second = partial(
            contained.ContainedGroup, spec, models, folder, fd, care, index, line=1, is_moved=is_moved
        )
        self._units[name] = _Repeated(name, first, second, fd)
        self._builds_outside[name] = "" if is_moved else models[0].sha256
        return cast(Group, self._units[name])

    def build_outside_runner(self, unit: str) -> str:
        """Its model's SHA-256, or nothing if its first computation is in a runner too."""
        return self._builds_outside[unit]

    def first_difference(self) -> ModelError | None:
        """In the steps so far."""
        list(self._threads.map(_Repeated.catch_up, self._units.values()))
        found = (each.difference for each in self._units.values() if each.difference)
        return min(found, key=lambda error: error.step, default=None)


@contextmanager
def second_computation(make: Make) -> Iterator[SecondComputation]:
    """Its runners take turns, as a scenario has one core, and end with the thread that started them.

    What they print is dropped.
    """
    owner = Owner()
    with open(os.devnull, "wb") as nowhere, ThreadPoolExecutor(1, "", CURRENT.set, (owner,)) as threads:
        owner.output_fds = nowhere.fileno(), nowhere.fileno()
        yield SecondComputation(make, threads)
