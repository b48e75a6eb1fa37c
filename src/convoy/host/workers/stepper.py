"""A worker's logic: initialise one group, step it, and keep its rows until the log has them."""

from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import zip_longest
from pathlib import Path
from zlib import crc32

from convoy.errors import Refused
from convoy.fmi.run.contained import ContainedGroup
from convoy.fmi.run.group import Group, ModelError
from convoy.fmi.run.split_group import SplitGroup
from convoy.fmi.run.state import Unsaved
from convoy.fmi.runner.image import is_image
from convoy.host.base.worker_messages import (
    Attend,
    Broke,
    Create,
    FromWorker,
    Hold,
    Initialised,
    Left,
    Restore,
    Save,
    Saved,
    ToWorker,
    WarningText,
)
from convoy.host.workers.scout_rounds import Rounds, Routine
from convoy.scenario.model import limits
from convoy.scenario.model.interface import CELL_BYTES
from convoy.wire._native import Rows, digest
from convoy.wire.formats.row_deltas import pack_rows, unpack_rows
from convoy.wire.formats.trails import MOST_LEGS, Trail, went_on
from convoy.wire.formats.warned_steps import WarnedSteps, pack
from convoy.wire.messages.stepping import (
    Attach,
    Attached,
    Exchange,
    Failed,
    Guess,
    Inputs,
    Kept,
    Outputs,
    Reading,
    fingerprint,
    readings_sum,
)

_SLICE_S = 0.02  # rows are sent, and new messages read, at least this often between steps
_RESEND_BYTES = 256 << 10
_RESEND_GROWTH = 3


class Stepper:
    """Answers the agent's messages for one copy."""

    def __init__(
        self,
        create: Create,
        make: Callable[[], Group | SplitGroup],
        send: Callable[[FromWorker], None],
        cpu_s: Callable[[], float],
        caught_up: Callable[[], None] = lambda: None,
        children_cpu_s: Callable[[], float] = lambda: 0.0,
        missed_server: Callable[[int], ModelError | None] = lambda step: None,
        bell_fd: int = -1,
    ) -> None:
        """`caught_up` is called once no run waits for its replay: at once, and again when it has stepped."""
        self._copy, self._turn, self._spec = create.start.copy, create.start.turn, create.spec
        self._send, self._missed_server, self._bell_fd = send, missed_server, bell_fd
        self._cpu_s, self._children_cpu_s = cpu_s, children_cpu_s
        self._queue: deque[Inputs | Guess] = deque()
        self._rounds: Rounds | None = None  # once it has had a guess
        self._restored_step, self._has_images, self._host = 0, False, create.start.host
        self._trail: Trail = ()  # of the snapshot that it has restored
        self._warned_at_start: tuple[int, ...] | None = None  # until it has left initialisation
        source, self._keep_files, self._created_s = create.start.source, create.keep_files, cpu_s()
        self._snapshot_step = max(create.start.snapshot_step, source.step if source else 0)
        self._input_sum, self._logs_sum = 0, create.start.input_sum
        self._tells_sum = self._is_held = False
        self._broke: Broke | None = None
        self._step_cost_s = 0.0
        self.close: Callable[[], None] = lambda: None
        self._caught_up: Callable[[], None] | None = caught_up
        self._held_step = 0 if create.start.moving else create.start.held_step
        self._keep_from(1)
        if not self._held_step:
            caught_up()
        self._in_setup = True
        with self._loading():
            self.group, self._in_setup = make(), False
            self.close = self.group.close
            if not create.is_bare:
                self._initialise(create)

    @contextmanager
    def _loading(self) -> Iterator[None]:
        try:
            yield
        except ModelError as error:
            self._fail(error, b"")
        except Refused as error:
            self._fail(ModelError(self._spec.units[0].name, 0, "load", str(error)), b"")

    def _keep_from(self, step: int) -> None:
        self._inputs = Rows(self._spec.input_cells, step)
        self._outputs = Rows(self._spec.output_cells, step)
        self._warned = WarnedSteps(step)

    def _note_progress(self) -> None:
        if self._caught_up and self._outputs.end > self._held_step:
            self._caught_up()
            self._caught_up = None

    def _initialise(self, create: Create) -> None:
        group, beginning = self.group, create.start.beginning
        reading = group.read()
        if beginning is None:
            self._send(Reading(self._copy, *reading, *group.doubts()))
            return
        seen = [fingerprint(reading[0])]
        for inputs, gaps in zip_longest(beginning.inputs, beginning.gaps):
            self._input_sum = crc32(inputs, self._input_sum)
            group.set(inputs, gaps)
            seen.append(fingerprint(group.read()[0]))
        if self._start().row != beginning.row or beginning.readings not in (b"", readings_sum(seen)):
            raise ModelError(
                self._spec.units[0].name, 0, "differs", "its initial values differ from the first copy's"
            )
        if not create.restores:
            self._begin_turn(self._turn, 0)

    def _start(self) -> Reading:
        row = self.group.start()
        self._send(Initialised(self._cpu_s() - self._created_s))
        self._warned_at_start = self._send_warning_texts()
        return Reading(self._copy, row, False, warned=self._warned_at_start)

    def _send_warning_texts(self) -> tuple[int, ...]:
        """Gives the units that had new ones."""
        texts = [WarningText(*each) for each in self.group.warning_texts()]
        for text in texts:
            self._send(text)
        return tuple(sorted({text.unit for text in texts}))

    def _restore(self, path: str | None) -> None:
        if self._broke:
            self._send(self._broke)
            return
        with self._loading():
            # A group that has become open may be given one of its old images.
            if path and not (type(self.group) is Group and is_image(Path(path))):
                self._restored_step = self._snapshot_step  # so that any turn blames it, should it fail
                self.group.restore(Path(path))
                self._restored_step, self._has_images = self.group.step, self.group.has_images
                self._trail = self.group.trail
                self._keep_from(self.group.step + 1)
                if self._has_images:
                    self._input_sum, self._tells_sum = self.group.input_sum, True
                    if not self._add_up(self.group.step + 1, 0, b""):
                        return
            self._begin_turn(self._turn, self.group.step)

    def _add_up(self, first: int, count: int, inputs: bytes) -> bool:
        """Fails the copy if these steps show that its image came of other inputs than the log's."""
        if self._has_images and self._logs_sum and 0 <= (steps := self._logs_sum[0] + 1 - first) <= count:
            before = memoryview(inputs)[: steps * self._spec.input_cells * CELL_BYTES]
            if crc32(before, self._input_sum) != self._logs_sum[1]:
                detail = "its image came of other inputs than the run has saved"
                self._fail(ModelError(self._spec.units[0].name, 0, "differs", detail), b"")
                return False
        if self.group.has_images:
            self._input_sum = crc32(inputs, self._input_sum)
        return True

    def _fail(self, error: ModelError, inputs: bytes) -> None:
        unit = [unit.name for unit in self._spec.units].index(error.unit)
        consumed = digest(error.step, 1, inputs)
        failed = Failed(self._copy, unit, error.step, error.kind, "", consumed, self._restored_step > 0)
        failed.in_setup, failed.nan_outputs = self._in_setup, error.nan_outputs
        self._broke = Broke(failed, error.detail)
        self._queue.clear()
        self._send(self._broke)

    def receive(self, message: ToWorker) -> None:
        match message:
            case Attach():
                self._inputs.keep(message.stored_step + 1)
                self._outputs.keep(message.stored_step + 1)
                self._begin_turn(message.turn, message.held_step, message.failed_step)
            case Inputs() | Guess():
                if message.turn == self._turn and not self._broke:
                    self._queue.append(message)
            case Exchange() if not self._broke:
                self._exchange(message)
            case Restore():
                self._restore(message.path)
            case Hold():
                self._is_held = message.is_held
            case Attend():
                self._attend()
            case Save():
                self._send(saved := self._save(Path(message.path)))
                self._tells_sum |= saved.step is not None and self.group.has_images

    def _exchange(self, exchange: Exchange) -> None:
        try:
            if exchange.inputs is None:
                self._send(self._start())
            elif exchange.steps:
                self._advance(Inputs(self._copy, self._turn, 1, 1, pack_rows(1, exchange.inputs), -1, False))
                if not self._broke:
                    self._send(Reading(self._copy, self._outputs.get(1, 1), False))
            else:
                self._input_sum = crc32(exchange.inputs, self._input_sum)
                self.group.set(exchange.inputs, exchange.gaps)
                self._send(Reading(self._copy, *self.group.read(), *self.group.doubts()))
        except ModelError as error:
            self._fail(error, b"")

    def _begin_turn(self, turn: int, held_step: int, failed_step: int = 0) -> None:
        """Send every kept row again. No block mixes rows that the master holds with rows that it lacks."""
        self._turn = turn
        self._queue.clear()
        first, end = self._outputs.first, self._outputs.end
        window_steps = self._rounds.windows.window_steps if self._rounds else 0
        origin = self._has_images, not self.group.purity_problem, self._warned_at_start
        steps = first - 1, end - 1, self._restored_step, window_steps
        self._send(Attached(self._copy, turn, *steps, *origin, trail=self._trail))
        most = _RESEND_BYTES // max(self._spec.output_cells * CELL_BYTES, 1) + 1
        while first < end:
            # A block is checked only whole, so small ones first let saving go on while other groups catch up.
            graded = held_step + 1 - first if first <= held_step else _RESEND_GROWTH * (first - held_step) - 2
            count = min(end - first, most, graded)
            if first <= failed_step:
                count = min(count, max(failed_step - first, 1))
            consumed = digest(first, count, self._inputs.get(first, count))
            rows = pack_rows(count, self._outputs.get(first, count))
            warned = pack(self._warned.get(first, count))
            self._send_rows(Outputs(self._copy, turn, first, count, rows, consumed, 0.0, False, warned))
            first += count
        if self._broke:
            self._send(self._broke)

    def _send_rows(self, outputs: Outputs) -> None:
        outputs.is_pure = not self.group.purity_problem
        self._send(outputs)

    def _save(self, path: Path) -> Saved:
        """Copies of this process are asked for the states, so a failure costs only the snapshot."""
        began_s, step, size_bytes, problem = self._cpu_s() + self._children_cpu_s(), None, 0, ""
        trail = went_on(self._trail, self._restored_step, self._host)
        if not (self._broke or self.group.has_ended) and len(trail) < MOST_LEGS:
            self.group.input_sum, self.group.trail = self._input_sum, trail
            try:
                size_bytes, step = self.group.save(path), self.group.step
            except (Unsaved, OSError) as error:
                problem = str(error)
        return Saved(step, size_bytes, self._cpu_s() + self._children_cpu_s() - began_s, problem)

    def _steps_to_keep(self) -> int:
        """Until the next whose state is kept."""
        done = self._outputs.end - 1
        return min((step - done for step in self._keep_files if step > done), default=limits.STEPS)

    def _keep_state(self) -> None:
        step = self._outputs.end - 1
        if step in self._keep_files and self._save(Path(self._keep_files[step])).step is not None:
            self._send(Kept(self._copy, step, not self.group.purity_problem))

    @property
    def idle(self) -> bool:
        return self._is_held or not self._queue

    @property
    def awaited_scout(self) -> tuple[int, float] | None:
        """Even while idle, call `work` once this descriptor is readable, or at this time."""
        return self.group.awaited_scout if self._rounds and self._rounds.windows.guess else None

    @property
    def routine(self) -> Routine | None:
        """If there is one, rounds need not pass through here until any other message comes."""
        if not self._rounds or self._queue or self._broke or not (scout := self.group.untroubled_scout):
            return None
        windows, begin = self._rounds.windows, self.group.begin_scouting
        return Routine(windows, scout, begin, self._turn, self._outputs.end, self._step_cost_s)

    def work(self) -> None:
        """Set the scout to work if that is next, take a slice of real steps, and send its answer."""
        self._scout_if_next()
        if not self.idle and isinstance(self._queue[0], Inputs):
            self._advance(self._queue[0])
            self._note_progress()
            self._scout_if_next()
        if self._rounds:
            self._rounds.poll(self._turn)

    def _scout_if_next(self) -> None:
        if self._queue and isinstance(guess := self._queue[0], Guess):
            self._queue.popleft()
            if guess.count and guess.first_step != self._outputs.end:
                raise ValueError(
                    f"guesses from step {guess.first_step} came when {self._outputs.end} was due"
                )
            self._rounds = self._rounds or Rounds(self.group, self._spec, self._send)
            self._rounds.poll(self._turn)
            self._rounds.begin(guess, self._step_cost_s)

    def _advance(self, block: Inputs) -> None:
        first, row_bytes = self._outputs.end, self._spec.input_cells * CELL_BYTES
        taken = first - block.first_step
        if not 0 <= taken < block.count:
            raise ValueError(f"inputs from step {block.first_step} came when step {first} was due")
        block.rows = unpack_rows(self._spec.input_cells, block.count, block.rows)  # at its first slice
        inputs = memoryview(block.rows)[taken * row_bytes :]
        began_s = self._cpu_s()
        count, rows = self.group.advance(inputs, min(block.count - taken, self._steps_to_keep()), _SLICE_S)
        cpu_s = self._cpu_s() - began_s
        failure, bits = self.group.failure, self.group.warned
        if missed := self._missed_server(first):  # the model may have gone on, but those steps do not count
            failure, count = missed, missed.step - first
            rows = rows[: count * self._spec.output_cells * CELL_BYTES]
            bits = {unit: kept for unit, steps in bits.items() if (kept := steps % (1 << count))}
        if count:
            self._step_cost_s = cpu_s / count
            self._inputs.keep(block.stored_step + 1)
            self._outputs.keep(block.stored_step + 1)
            consumed = block.rows if count == block.count else bytes(inputs[: count * row_bytes])
            if not self._keep(count, consumed, rows):
                return
            if not failure:
                self._keep_state()
            self._answer(count, consumed, rows, bits, cpu_s, block.bulk)
        if failure:
            self._fail(failure, bytes(inputs[count * row_bytes : (count + 1) * row_bytes]))
        elif taken + count == block.count and self._queue:
            self._queue.popleft()

    def _keep(self, count: int, consumed: bytes, rows: bytes) -> bool:
        """Of the steps that it has just taken. False if they have failed the copy."""
        first = self._outputs.end
        if is_sound := self._add_up(first, count, consumed):
            self._inputs.put(first, count, consumed)
            self._outputs.put(first, count, rows)
        return is_sound

    def _answer(
        self, count: int, consumed: bytes, rows: bytes, bits: dict[int, int], cpu_s: float, is_brief: bool
    ) -> None:
        """For the last steps that it has kept."""
        first, warned = self._outputs.end - count, None
        if bits:
            self._warned.keep(self._outputs.first)
            self._warned.put(first, count, bits)
            self._send_warning_texts()
            warned = pack(bits)
        rows = rows if is_brief else pack_rows(count, rows)  # the agent takes a fingerprint of those
        block = first, count, rows, digest(first, count, consumed)
        input_sum = self._input_sum if self._tells_sum else None
        self._send_rows(Outputs(self._copy, self._turn, *block, cpu_s, is_brief, warned, input_sum))

    def _attend(self) -> None:
        """The agent passes on those rows unseen. So an image must first have been checked against the log."""
        group, first = self.group, self._outputs.end
        is_unchecked = self._has_images and self._logs_sum and self._logs_sum[0] >= first
        is_busy = self._broke or self._queue or self._caught_up
        attended = None
        if isinstance(group, ContainedGroup) and not (is_unchecked or is_busy):
            attended = group.attend(self._bell_fd, self._steps_to_keep() - 1)
        inputs, outputs, count, told = attended or (b"", b"", 0, 0)
        input_bytes, output_bytes = self._spec.input_cells * CELL_BYTES, self._spec.output_cells * CELL_BYTES
        self._keep(count, inputs[: count * input_bytes], outputs)
        self._send(Left(self._outputs.end - 1))
        if told < count:
            last = inputs[told * input_bytes : count * input_bytes], outputs[told * output_bytes :]
            bits = {unit: steps >> told for unit, steps in group.warned.items()}
            self._answer(count - told, *last, bits, self._step_cost_s, False)
        if attended and group.failure:
            self._fail(group.failure, inputs[count * input_bytes :])
