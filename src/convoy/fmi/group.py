"""Steps one group's units, exactly as the contract's loop would with each in a process of its own."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from convoy.errors import ConvoyError, Refused
from convoy.fmi import _native, state
from convoy.fmi.assemble import assemble
from convoy.fmi.model import Model
from convoy.scenario.interface import CELL_BYTES
from convoy.scenario.plan import GroupSpec

Rows = bytes | bytearray | memoryview


class ModelError(ConvoyError):
    """A unit failed. `detail` may quote the model's log, so it is for the model's owner alone.

    `kind` is "error", "discard", "terminate", "nan", "too_long", "path" or "load".
    Step 0 is initialisation.
    """

    def __init__(self, unit: str, step: int, kind: str, detail: str) -> None:
        super().__init__(unit, step, kind, detail)
        self.unit = unit
        self.step = step
        self.kind = kind
        self.detail = detail

    def __str__(self) -> str:
        return f"{self.unit} failed at step {self.step}: {self.detail}"


class Group:
    """Call `read` and `set` in turn to initialise, then `start`, then any of the rest.

    After a failure the group takes no more steps. It is safe to drop one, or to exit, without `close`.
    """

    def __init__(
        self, spec: GroupSpec, models: Sequence[Model], work_dir: Path, progress_fd: int | None = None
    ) -> None:
        self.failure: ModelError | None = None
        self._spec = spec
        self._reading: bytes | None = None
        try:
            with self._naming_failures():
                self._loop = assemble(spec, models, work_dir, -1 if progress_fd is None else progress_fd)
        except (ValueError, OverflowError) as error:
            names = ", ".join(unit.name for unit in spec.units)
            raise Refused(f"the group of {names} cannot run: {error}") from error
        self.scouts_off: str | None = "not built"

    @property
    def step(self) -> int:
        """The last finished step."""
        return self._loop.step

    def read(self) -> tuple[bytes, bool]:
        """The output row, and whether any output, kept or not, differs from the reading before."""
        with self._naming_failures():
            before, self._reading = self._reading, self._loop.read()
        return self._reading[: self._spec.output_cells * CELL_BYTES], self._reading != before

    def set(self, inputs: Rows) -> None:
        """Sets all connected inputs: outside ones from this row, inside ones from the last reading."""
        with self._naming_failures():
            self._loop.set(inputs)

    def start(self) -> bytes:
        """Leaves initialisation mode, and gives row 0."""
        with self._naming_failures():
            return self._loop.start()

    def advance(self, inputs: Rows, count: int, budget_s: float) -> tuple[int, bytes]:
        """Takes up to `count` steps, one for each input row, and gives their number and their rows.

        It stops early, after at least one step, once the budget is spent. If a step fails, it gives the
        steps before it and sets `failure`.
        """
        done, rows = self._loop.advance(inputs, count, budget_s)
        if done < count and (failure := self._loop.failure()):
            self._fail(*failure)
        return done, rows

    def scout(self, inputs: Rows, count: int, timeout_s: float) -> tuple[int, bytes, float]:
        return 0, b"", 0.0

    def save(self, path: Path) -> None:
        with self._naming_failures():
            state.save(self._loop, self._spec, path)

    def restore(self, path: Path) -> None:
        """Legal after `start`. A file that is damaged or another group's is refused, and changes nothing."""
        with self._naming_failures():
            state.restore(self._loop, self._spec, path)

    def close(self) -> None:
        """Terminates, frees and unloads the units. A model may block here."""
        self._loop.close()

    def _fail(self, unit_index: int, step: int, kind: str, detail: str) -> ModelError:
        self.failure = ModelError(self._spec.units[unit_index].name, step, kind, detail)
        return self.failure

    @contextmanager
    def _naming_failures(self) -> Iterator[None]:
        try:
            yield
        except _native.Failure as failure:
            raise self._fail(*failure.args) from None
