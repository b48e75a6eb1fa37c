"""Steps one group's units, exactly as the loop in docs/scenarios.md would, each in its own process."""

import math
from array import array
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from convoy.errors import ConvoyError, Refused
from convoy.fmi.package.model import Model
from convoy.fmi.run import homes, state
from convoy.fmi.run.assemble import assemble
from convoy.fmi.run.deferred_init import DeferredInit
from convoy.fmi.run.homes import Home
from convoy.fmi.run.loop import Failure
from convoy.fmi.run.loop import Rows as Rows
from convoy.fmi.run.scout_process import ScoutProcess, Window
from convoy.fmi.run.scouts import Answer, Scouts, thread_ids
from convoy.fmi.sandbox import host_libraries
from convoy.fmi.sandbox.python_models import is_python_model
from convoy.scenario.model.interface import CELL_BYTES
from convoy.scenario.model.plan import GroupSpec
from convoy.scenario.semantics.initialisation import Care, Gaps
from convoy.text import listed
from convoy.wire.formats.trails import Trail


class ModelError(ConvoyError):
    """A unit failed. `detail` may quote the model's log, so it is for the model's owner alone.

    `kind` is "error", "discard", "terminate", "nan", "drifted", "too_long", "path", "range",
    "library" or "load", or from Convoy's solver "inaccurate", "undefined", "chatter" or "too_large".
    Step 0 is initialisation.
    """

    def __init__(self, unit: str, step: int, kind: str, detail: str) -> None:
        super().__init__(unit, step, kind, detail)
        self.unit = unit
        self.step = step
        self.kind = kind
        self.detail = detail
        self.nan_outputs: tuple[str, ...] | None = None

    def __str__(self) -> str:
        return f"{self.unit} failed at step {self.step}: {self.detail}"


class Group:
    """Call `read` and `set` in turn to initialise, then `start`, then any of the rest.

    After a failure the group takes no more steps. It is safe to drop one, or to exit, without `close`.
    """

    has_images = False  # so what `restore` gives may be wrong
    input_sum = 0  # its caller's note of the inputs so far, which an image keeps
    trail: Trail = ()  # likewise, of the hosts so far. Any saved state keeps it

    def __init__(
        self,
        spec: GroupSpec,
        models: Sequence[Model],
        home: Home | Path,
        progress_fd: int | None = None,
        care: Care | None = None,
        first_index: int = 0,
    ) -> None:
        """With a folder for a `home`, it lives here or under Wine. Its units show from `first_index` on."""
        progress_fd = -1 if progress_fd is None else progress_fd
        self._process = home = homes.for_open(home, models, progress_fd) if isinstance(home, Path) else home
        self.failure: ModelError | None = None
        self._spec = spec
        self._watch = host_libraries.Watch(models, home.count_loads)
        self._reading: bytes | None = None
        self._in_python = any(is_python_model(Path(model.folder, "resources")) for model in models)
        self._input_bytes = spec.input_cells * CELL_BYTES
        other_threads, care = None if self.has_images else thread_ids(home.pid), care or Care()
        self._in_turn = care.in_turn
        try:
            with self._naming_failures():
                self._loop, self._members = assemble(spec, models, home, progress_fd, care, first_index)
                self._deferred = DeferredInit(self._loop, self._members, care.asleep)
        except (ValueError, OverflowError) as error:
            names = ", ".join(unit.name for unit in spec.units)
            raise Refused(f"the group of {names} cannot run: {error}") from error
        self._scouts = Scouts(self._loop, spec.input_cells, other_threads, home.pid)
        if any(model.needs_tool for model in models):
            self._scouts.off = "a model needs an external tool, which its copies would share"

    @property
    def pid(self) -> int:
        """Of the process that has its models. A runner's is 0 once it has ended, and a restore changes it."""
        return self._process.pid

    @property
    def scouts_off(self) -> str | None:
        """Why this group can have no scouts. `scout` may find a reason; it then stays."""
        return self._scouts.off

    @property
    def awaited_scout(self) -> tuple[int, float] | None:
        """While one is at work: call `scouted` once this descriptor is readable, or at this time."""
        return self._scouts.awaited

    @property
    def untroubled_scout(self) -> ScoutProcess | None:
        """While it lives, its `begin` and `answer` can stand in for `begin_scouting` and `scouted`."""
        return self._scouts.untroubled

    @property
    def step(self) -> int:
        """The last finished step."""
        return self._loop.step

    @property
    def has_ended(self) -> bool:
        """A unit has asked to end, as it may. It is called no more: its outputs stay, and it is not saved."""
        return self._loop.has_ended

    @property
    def warned(self) -> dict[int, int]:
        """By unit: the steps of the last `advance` in which it answered Warning, as bits from the lowest."""
        return self._loop.warned

    def warning_texts(self) -> list[tuple[int, int, str]]:
        """The unit, step and text of new warnings, which are for the model's owner alone."""
        return self._loop.warning_texts()

    def doubts(self) -> tuple[tuple[int, ...], tuple[int, ...]]:
        """Of the last reading: the output cells with no value yet, and the units with a NaN or infinity."""
        return tuple(self._deferred.unread), tuple(self._deferred.unsound(self._reading or b""))

    def read(self) -> tuple[bytes, bool]:
        """The output row, and whether any output, kept or not, differs from the reading before."""
        with self._naming_failures():
            before, self._reading = self._reading, self._loop.read()
        self._deferred.note_reading()
        return self._reading[: self._spec.output_cells * CELL_BYTES], self._reading != before

    def set(self, inputs: Rows, gaps: Gaps | None = None) -> None:
        """Sets all connected inputs: outside ones from this row, inside ones from the last reading."""
        self._deferred.leave_out(gaps or Gaps())
        with self._naming_failures():
            self._loop.set(inputs, self._in_turn)

    def start(self) -> bytes:
        """Leaves initialisation mode, and gives row 0."""
        with self._naming_failures():
            return self._loop.start(self._in_turn)

    def advance(self, inputs: Rows, count: int, budget_s: float) -> tuple[int, bytes]:
        """Takes up to `count` steps, one for each input row, and gives their number and their rows.

        It stops early, after at least one step, once the budget is spent. If a step fails, it gives the
        steps before it and sets `failure`.
        """
        done, rows = self._loop.advance(inputs, count, budget_s)
        self._watch.check(has_failed=done < count and bool(self._loop.failure()))
        if self._scouts.process:
            self._scouts.follow(self._first_rows(inputs, done))
        if done < count and (failure := self._loop.failure()):
            self._fail(*failure)
            self._scouts.drop()
        return done, rows

    @property
    def purity_problem(self) -> str | None:
        """What but its inputs may have reached it. It is for its models' owner."""
        return "it is open"

    def begin_scouting(self, window: Window) -> None:
        """Sets a sealed copy to work. The real units may take steps meanwhile."""
        self._scouts.begin(window)

    def scouted(self) -> Answer | None:
        """None while that copy is at work. One that fails, hangs or runs out of time gives fewer steps."""
        return self._scouts.answer(wait=False)

    def scout(self, inputs: Rows, count: int, timeout_s: float, insist: bool = False) -> Answer:
        """Waits for what `advance` would give for these input rows, from a sealed copy.

        On a machine whose forks queue there may be no copy, and so no rows, unless this `insist`s.
        """
        if count < 1 or self.failure:
            return Answer()
        signals = array("i", range(self._spec.output_cells)).tobytes()
        return self.scout_window(Window(self._first_rows(inputs, count), count, timeout_s, signals), insist)

    def scout_window(self, window: Window, insist: bool = True) -> Answer:
        """The same, for any window."""
        if insist:
            self._scouts.end_rest()
        self._scouts.begin(window)
        return self._scouts.answer(wait=True) or Answer()

    def let_scouts_give_way(self, gives_way: bool) -> None:
        """To all other processes. Legal when no answer is outstanding."""
        self._scouts.give_way(gives_way)

    def end_scout(self) -> None:
        """Frees the process that `scout` keeps between calls. A later call starts another."""
        self._scouts.drop()

    def bury_scouts(self) -> None:
        """The same, but it waits until they are gone."""
        self._scouts.close()

    def save(self, path: Path) -> int:
        """Gives the file's size in bytes. It disturbs no unit, even if it raises state.Unsaved or OSError."""
        with self._naming_failures():
            state.save(self._loop, self._spec, self._in_python, self.trail, path)
        return path.stat().st_size

    def restore(self, path: Path) -> None:
        """Legal after `start`, in a group that has not passed the saved step.

        A file that is damaged or another group's is refused, and changes nothing.
        """
        self._scouts.drop()
        with self._naming_failures():
            self.trail = state.restore(self._loop, self._spec, path)

    def close(self) -> None:
        """Terminates, frees and unloads the units. A model may block here."""
        self._scouts.close()
        self._loop.close()

    def _first_rows(self, inputs: Rows, count: int) -> bytes:
        size = count * self._input_bytes
        rows = inputs[:size] if isinstance(inputs, bytes) else bytes(inputs)[:size]
        if len(rows) < size:
            raise ValueError("there are fewer input rows than steps")
        return rows

    def _fail(self, unit_index: int, step: int, kind: str, detail: str) -> ModelError:
        names = None
        if kind == "nan":
            outputs = self._members[unit_index].floats(self._loop.last_reading())
            names = tuple(name for name, values in outputs if any(map(math.isnan, values)))
            detail += f" ({listed(names)})"
        self.failure = ModelError(self._spec.units[unit_index].name, step, kind, detail)
        self.failure.nan_outputs = names
        return self.failure

    @contextmanager
    def _naming_failures(self) -> Iterator[None]:
        try:
            yield
        except Failure as failure:
            self._watch.check(has_failed=True)
            raise self._fail(*failure.args) from None
        self._watch.check(has_failed=False)
