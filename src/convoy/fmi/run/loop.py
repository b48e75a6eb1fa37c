"""The commands of the native block loop. native/call.h has their format, and native/commands.c obeys them.

A size or offset that is out of range raises ValueError.
"""

import math
import struct
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any, NamedTuple, Protocol

from convoy.fmi import _native
from convoy.fmi.package.cell_layout import Batch
from convoy.fmi.package.model import Pace

Rows = bytes | bytearray | memoryview
_Value = Rows | str | int | float | None

_INTEGER, _REAL, _NOTHING = _native.INTEGER, _native.REAL, _native.NOTHING
_KIND, _AN_INTEGER, _A_REAL = struct.Struct("<q"), struct.Struct("<qq"), struct.Struct("<qd")
DONE = _AN_INTEGER.pack(_INTEGER, 0)  # the reply to a command that gives nothing
_FEW_INPUT_BYTES = 64 << 10  # these are sent even if their steps will not all be taken


class Failure(Exception):
    """A model failed. The arguments are those that `Loop.failure` gives."""


_ERRORS = (None, Failure, ValueError, RuntimeError, OSError)


class Attended(NamedTuple):
    """The steps that a runner has taken from its mailbox. See runner/attend.c."""

    inputs: bytes  # with those of a step that failed
    outputs: bytes
    steps: int
    told_steps: int  # whose rows it left in the mailbox. That is all, or all but the last


class Process(Protocol):
    """Where a loop lives."""

    progress_address: int  # at which it maps the progress file, or 0 for any

    def ask(self, command: bytes, takes_long: bool, /, *fds: int) -> bytes: ...


def _encode(values: tuple[_Value, ...]) -> bytes:
    parts: list[Rows] = []
    for value in values:
        if isinstance(value, int):
            parts += _KIND.pack(_INTEGER), value.to_bytes(8, "little", signed=True)
        elif isinstance(value, float):
            parts.append(_A_REAL.pack(_REAL, value))
        elif value is None:
            parts.append(_AN_INTEGER.pack(_NOTHING, 0))
        else:
            data = memoryview(value.encode() if isinstance(value, str) else value)
            parts += _KIND.pack(data.nbytes), data, bytes(8 - data.nbytes % 8)
    return b"".join(parts)


_ADVANCE, _ONE, _AFTER_ROW = _encode(("advance",)), _encode((1,)), bytes(8) + _encode((1, math.inf))
_ROW_AT = len(DONE) + _KIND.size  # in the reply to that command


def _decode(reply: bytes) -> list[Any]:
    values, at = [], 0
    while at < len(reply):
        kind, value = _AN_INTEGER.unpack_from(reply, at)
        if kind == _REAL:
            value = _A_REAL.unpack_from(reply, at)[1]
        values.append(reply[at + 8 : at + 8 + kind] if kind >= 0 else value)
        at += 16 + max(kind, 0) // 8 * 8
    return values


def _with_texts(values: list[Any]) -> tuple[Any, ...]:
    return tuple(each.decode(errors="replace") if isinstance(each, bytes) else each for each in values)


def _reply(data: bytes) -> list[Any]:
    verdict, *values = _decode(data)
    if error := _ERRORS[verdict]:
        raise error(*_with_texts(values))
    return values


def move_loop(runner: Process) -> None:
    """Its loop's own arrays get other addresses, but not its units. Legal before it has a loop."""
    _reply(runner.ask(_encode(("move",)), False))


def set_date(runner: Process, date: int, step_s: float) -> None:
    """What its models' clocks show at row 0, and how far each step moves them. Legal before it has a loop."""
    _reply(runner.ask(_encode(("date", date, round(min(step_s * 1e9, 2**62)))), False))


class Loop:
    """One group's units, first put together, then initialised, and then stepped."""

    def __init__(
        self,
        process: Process,
        input_cells: int,
        output_cells: int,
        reading_cells: int,
        staged_cells: int,
        progress_fd: int = -1,
        first_index: int = 0,
    ) -> None:
        self.process = process
        self.step = 0  # the last finished one
        self.warned: dict[
            int, int
        ] = {}  # by unit: a bit for each step of the last `advance`, from the lowest
        self._input_bytes = 8 * input_cells
        self._likely_steps = 0  # twice as many as a budget last allowed; 0 until one has been spent
        self._row_end = _ROW_AT + 8 * output_cells
        self._gathered: list[bytes] | None = None
        with self.gathering():
            self.ask("create", input_cells, output_cells, reading_cells, staged_cells, first_index)
            self.share_progress(progress_fd)

    @contextmanager
    def gathering(self) -> Iterator[None]:
        """Sends commands that give nothing together, as waking a runner costs more than most of them."""
        self._gathered = []
        try:
            yield
            self.flush()
        finally:
            self._gathered = None

    def flush(self, *fds: int) -> None:
        """Carries out those that have been gathered so far."""
        if self._gathered:
            commands, self._gathered = b"".join(self._gathered), []
            _reply(self.process.ask(commands, False, *fds))

    def share_progress(self, fd: int) -> None:
        if fd >= 0:
            self.ask("share_progress", self.process.progress_address, fds=(fd,))

    def ask(self, name: str, *values: _Value, fds: tuple[int, ...] = ()) -> list[Any]:
        command = _encode((name, *values))
        if self._gathered is None:
            return _reply(self.process.ask(command, name == "advance", *fds))
        self._gathered.append(command)
        if fds:
            self.flush(*fds)
        return []

    def _bytes(self, name: str, *values: _Value) -> bytes:
        return bytes(self.ask(name, *values)[0])

    @property
    def has_ended(self) -> bool:
        return bool(self.ask("has_ended")[0])

    def add_unit(
        self,
        folder: bytes,
        library: bytes,
        prefix: str,
        version: int,
        name: str,
        token: str,
        resources: str | None,
        exchange: bytes,
        uses_events: bool,
        pace: Pace,
        has_own_stack: bool,
        has_own_heap: bool,
        ignores_place: bool = False,
    ) -> None:
        """`exchange` is empty if it has its own solver, and otherwise `Exchange.states`."""
        own = has_own_stack, has_own_heap  # see native/own_memory.c
        named = folder, library, prefix, version, name, token, resources
        self.ask("add_unit", *own, ignores_place, *named, exchange, uses_events, *pace)

    def set_rhythm(self, unit: int, stride: int, row_step: float, clocks: bytes) -> None:
        """It takes one step in `stride`, each `row_step` long. See native/loop.h for the clocks."""
        self.ask("set_rhythm", unit, stride, row_step, clocks)

    def add_batch(self, unit: int, batch: Batch, gets: bool, guarded: bool, discrete: bool) -> None:
        self.ask("add_batch", unit, gets, guarded, discrete, *batch)

    def add_range(self, unit: int, feed: int, kind: int, name: str, spans: bytes) -> None:
        self.ask("add_range", unit, feed, kind, name, spans)

    def add_feed(self, *fields: _Value) -> None:
        """In the order in which native/assemble.c takes them."""
        self.ask("add_feed", *fields)

    def set_last_step(self, step: int) -> None:
        self.ask("set_last_step", step)

    def drop_overrides(self, feed: int, converts: bool) -> None:
        self.ask("drop_overrides", feed, converts)

    def add_override(
        self, feed: int, first_row: int, end_row: int, cell: int, adds: bool, value: bytes
    ) -> None:
        """It applies before those that were added earlier."""
        self.ask("add_override", feed, first_row, end_row, cell, adds, value)

    def assign(self, unit: int, batch: Batch, row: bytes, repeats: bool) -> None:
        """A unit may refuse an assignment that `repeats` one which it has taken."""
        self.ask("assign", unit, row, repeats, *batch)

    def set_up(self, unit: int) -> None:
        """FMI 2.0's SetupExperiment, which must come before `initialise`."""
        self.ask("set_up", unit)

    def configure(self, unit: int, enters: bool) -> None:
        self.ask("configure", unit, enters)

    def initialise(self) -> None:
        self.ask("initialise")

    def hold(self, asleep: bytes, held: bytes) -> None:
        """A flag for each unit that is not to be set or read, and for each feed that keeps its value."""
        self.ask("hold", asleep, held)

    def preset(self, is_output: bool, cell: int, cells: bytes) -> None:
        """Writes into the reading, or into the staged row."""
        self.ask("preset", is_output, cell, cells)

    def read(self) -> bytes:
        """The output row, followed by the outputs that are not kept."""
        return self._bytes("read")

    def set(self, inputs: Rows, in_turn: bool = False) -> None:
        self.ask("set", inputs, in_turn)

    def start(self, in_turn: bool = False) -> bytes:
        return self._bytes("start", in_turn)

    def advance(self, inputs: Rows, count: int, budget_s: float) -> tuple[int, bytes]:
        """The number of steps that it took, and their rows."""
        if self._likely_steps and len(inputs) > _FEW_INPUT_BYTES and budget_s < math.inf:
            count = min(count, max(self._likely_steps, _FEW_INPUT_BYTES // self._input_bytes))
            inputs = inputs[: count * self._input_bytes]
        self.warned = {}
        if count == 1 and not self._likely_steps:  # `ask` would take several times as long as a cheap step
            row = bytes(inputs)
            command = _ADVANCE + _KIND.pack(len(row)) + row + _AFTER_ROW[len(row) % 8 :]
            reply = self.process.ask(command, True)
            if reply[self._row_end + 8 :] == _ONE and reply.startswith(DONE):  # and no warning follows
                self.step += 1
                return 1, reply[_ROW_AT : self._row_end]
            rows, done, *warned = _reply(reply)
        else:
            rows, done, *warned = self.ask("advance", inputs, count, budget_s)
        self._note_warned(warned)
        if done < count or 0 < self._likely_steps < 2 * done:
            self._likely_steps = 2 * done
        self.step += done
        return done, rows

    def attend(self, ask: Callable[[bytes], bytes], most_steps: int) -> Attended:
        """Only a runner can. `warned` is then about all these steps."""
        inputs, outputs, count, told_count, *warned = _reply(ask(_encode(("attend", most_steps))))
        self.warned = {}
        self._note_warned(warned)
        self.step += count
        return Attended(inputs, outputs, count, told_count)

    def _note_warned(self, warned: list[Any]) -> None:
        while warned:
            unit, first_step, bits, *warned = warned
            self.warned[unit] = int.from_bytes(bits, "little") << (first_step - self.step - 1)

    def warning_texts(self) -> list[tuple[int, int, str]]:
        """Those that it has not given yet, each after its unit's index and its step."""
        values = _with_texts(self.ask("warning_texts"))
        return list(zip(values[::3], values[1::3], values[2::3], strict=True))

    def last_reading(self) -> bytes:
        """As `read` gives it, but with no call of a model, and after a failure too."""
        return self._bytes("last_reading")

    def last_staged(self) -> bytes:
        """The values of the connected inputs in the last step."""
        return self._bytes("last_staged")

    def failure(self) -> tuple[int, int, str, str] | None:
        """The unit's index, the step, the kind and the detail."""
        return _with_texts(self.ask("failure")) or None

    def fork_scout(
        self, signals: bytes, pin_count: int, capacity: int, rewinds: bool, fds: tuple[int, int, int]
    ) -> int:
        """For a `Line`, which gives its shared memory and its pipes. Gives the pid."""
        return int(self.ask("fork_scout", signals, pin_count, capacity, rewinds, fds=fds)[0])

    def serialize(self, unit: int) -> bytes:
        """In a sealed copy of the process, so the unit is not disturbed. Raises ValueError and OSError."""
        return self._bytes("serialize", unit)

    def deserialize(self, unit: int, state: bytes) -> None:
        self.ask("deserialize", unit, state)

    def get_state(self) -> bytes:
        """All that the loop holds outside its FMUs: the step, the history and each unit's surroundings."""
        return self._bytes("get_state")

    def set_state(self, state: bytes) -> None:
        (self.step,) = self.ask("set_state", state)

    def get_random48(self, unit: int) -> bytes:
        """The state of its `drand48`. It is empty in a process that does not follow its units."""
        return self._bytes("get_random48", unit)

    def set_random48(self, unit: int, state: bytes) -> None:
        self.ask("set_random48", unit, state)

    def close(self) -> None:
        self.ask("close")
