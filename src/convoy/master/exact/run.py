"""Which of a run's rows are exact, which may be saved, and how the run ends.

A real row is *checked* once the digest of the inputs that gave it equals that of its producers' rows. It is
*released* once all the groups of its stage have that step checked, and only released rows reach a later stage
or the log. It is *agreed* once two copies have given it, on two hosts if there are two. Only agreed rows are
*saved*. So by induction over steps, saved rows are lockstep's, unless two copies go wrong in the same way.

Rows that wait long for their second copy go to the log as drafts. Saved rows and drafts are both *stored*.
"""

from typing import Literal, NamedTuple

from convoy.master.exact import marks as marking
from convoy.master.exact.bands import Bands
from convoy.master.exact.marks import TWIN, Marks, Stage
from convoy.master.exact.sheet import Past, Sheet
from convoy.master.exact.stop_history import StopHistory
from convoy.master.exact.votes import Vote
from convoy.master.runlog import SavedLog
from convoy.scenario.model.interface import CELL_BYTES
from convoy.scenario.model.plan import Plan
from convoy.scenario.semantics.stop_watch import Stop
from convoy.wire._native import digest


class Failure(NamedTuple):
    """The first step of which a group can give no right row."""

    step: int
    group: int
    sentence: str
    digest: int | None = None  # of the inputs that the failing step consumed
    is_opening: bool = False  # it can give one after all, if a unit turns open


class Inconsistent(Exception):
    """Rows that have not left this stage yet cannot all be right."""

    def __init__(self, stage: Stage, scouted: Marks | None = None) -> None:
        self.stage = stage
        self.scouted = scouted  # the group whose real rows differ from its scouts', if that is how it showed


class Diverged(Exception):
    """A replay did not repeat this cell of a row that its group gave before."""

    def __init__(self, step: int, cell: int, row: bytes) -> None:
        self.step, self.cell, self.row = step, cell, row


class ExactRun:
    """A run's rows and marks, from its stored step on."""

    def __init__(
        self,
        plan: Plan,
        log: SavedLog,
        saved_step: int,
        stored_step: int,
        sheet: Sheet | None = None,
        stop_history: StopHistory | None = None,
    ) -> None:
        """Raises Unreadable if the log, which gives all stored rows, cannot be read yet."""
        self.plan = plan
        self.saved_step, self.stored_step = saved_step, stored_step
        self.adopted_step = stored_step  # earlier masters have stored the rows up to here
        self.kept_steps = 0  # so many stored rows stay in the sheet
        self.end_step = self._last_step = plan.steps  # lowered by a failure, a stop or `halt`
        self.sheet = sheet or Sheet(plan, max(stored_step, 0))
        self.sheet.load(log, stored_step)
        self.groups, self.stages = marking.build(plan, max(stored_step, 0))
        for marks in self.groups:
            marks.agreed = saved_step
        self.bands = Bands(plan, self.groups, self.sheet) if plan.coupled else None
        self._failures: dict[int, Failure] = {}
        self._is_halted = False
        stop_history = stop_history or StopHistory(plan, stored_step)
        while not stop_history.advance(log):
            pass
        self._stop_watcher = stop_history.stop_watcher
        self.end_step = self._end()

    @property
    def stop(self) -> Stop | None:
        """The released row that meets one of the plan's endings. No later row or failure counts."""
        return self._stop_watcher.stop

    def take_first_row(self, marks: Marks, row: bytes) -> None:
        """A reading of the initialisation exchange. The last one is row 0."""
        assert self.stored_step < 0 and marks.real == 0
        self.sheet.rows[marks.index].put(0, 1, row)

    def take(self, marks: Marks, count: int, block: bytes, consumed: int) -> None:
        """The group's next real rows, and the digest of their inputs. Call `check` afterwards."""
        rows, first = self.sheet.rows[marks.index], marks.real + 1
        scouted = min(marks.proven - marks.real, count)
        if scouted and not rows.agrees(first, scouted, marks.signal_cells, block):
            raise Inconsistent(marks.stage, marks)
        if self.bands and self.bands.failing == marks.index and first + count > self.bands.step + 1:
            raise Inconsistent(marks.stage, marks)  # its scouts failed in that step
        rows.put(first, count, block)
        marks.real += count
        marks.proven = max(marks.proven, marks.real)
        marks.unchecked.append((first, count, consumed))

    def rows_of(self, marks: Marks, first: int, last: int, past: Past) -> bytes:
        """Rows that the group has given before."""
        index, floor = marks.index, self.sheet.floor_step
        known = b""
        if first <= floor:
            known = past.outputs(index, first, min(last, floor))
        if last > floor:
            past.forget()
            known += self.sheet.rows[index].get(max(first, floor + 1), last - max(first - 1, floor))
        return known

    def compare(self, marks: Marks, first: int, last: int, block: bytes, past: Past) -> None:
        """Raises Diverged unless these are the rows that the group has given before."""
        if (known := self.rows_of(marks, first, last, past)) != block:
            byte = next(at for at, (a, b) in enumerate(zip(known, block, strict=True)) if a != b)
            width = self.sheet.rows[marks.index].cells * CELL_BYTES
            row, at = divmod(byte, width)
            raise Diverged(first + row, at // CELL_BYTES, bytes(block[row * width : (row + 1) * width]))

    def note_given(self, marks: Marks, line: int, vote: Vote) -> None:
        """A copy of this line has given these rows of the group.

        A line is one computation from step 0, with all the copies that go on from its snapshots. However many
        those are, it has one vote. A TWIN adds a vote that lets rows be saved, but lets no run finish.
        """
        trail, last = vote
        marks.given[line] = max(last, marks.given.get(line, -1))
        if line != TWIN:
            marks.votes.note(trail, last)
        if len(marks.given) > 1:
            self._count_votes(marks)

    def restore_votes(self, marks: Marks, given: dict[int, int], vouched: int, cast: list[Vote]) -> None:
        """Those that earlier masters have counted, as far as their rows were stored."""
        marks.given = {line: min(step, marks.real) for line, step in given.items()}
        for vote in cast:
            marks.votes.note(*vote)
        marks.votes.vouched = vouched
        marks.votes.cut(marks.real)
        self._count_votes(marks)

    def note_only_host(self, marks: Marks, host: str | None) -> None:
        """Rows that only this host has given count from now on, and those of any other lone host do not."""
        if host != marks.votes.only:
            marks.votes.only = host
            self._count_votes(marks)

    def _count_votes(self, marks: Marks) -> None:
        lines = sorted(step for line, step in marks.given.items() if line != TWIN)
        marks.repeated = min(lines[-2] if len(lines) > 1 else -1, marks.votes.count())
        twinned = min(marks.given.get(TWIN, -1), lines[-1] if lines else -1)
        marks.agreed = max(marks.repeated, twinned, self.saved_step)
        marks.votes.relied_step = max(marks.votes.relied_step, marks.agreed)

    def discount_twin(self, marks: Marks) -> None:
        """Its votes for unsaved rows no longer count."""
        marks.given.pop(TWIN, None)
        self._count_votes(marks)

    def withdraw_votes(self, marks: Marks) -> None:
        """Its unsaved rows must be given twice anew."""
        marks.given = {}
        marks.votes.cut(self.saved_step)
        self._count_votes(marks)

    @property
    def is_stopped(self) -> bool:
        """Whether a stop ends the run, and no failure comes before it."""
        return self.stop is not None and self.stop.step == self.end_step

    @property
    def is_complete(self) -> bool:
        """Whether all the rows of a run that has not failed are saved."""
        return self.saved_step >= self.end_step and self.failure() is None

    @property
    def is_computed(self) -> bool:
        """Whether the run needs no new row of any group, but at most their second computation."""
        if self.stored_step < self.end_step:
            return False
        failure = self.failure()
        return not failure or (not failure.is_opening and self._is_first(failure))

    def _is_first(self, failure: Failure) -> bool:
        """Whether the groups before that one have taken its step."""
        return all(marks.real >= failure.step for marks in self.groups[: failure.group])

    def check(self, marks: Marks) -> bool:
        """Check the digests whose producers' rows are exact by now. True if the stage has released more."""
        stage, limit = marks.stage, marks.limit()
        while marks.unchecked:
            first, count, claimed = marks.unchecked[0]
            if first + count - 1 > limit:
                break
            if claimed != digest(first, count, self.sheet.inputs(marks.index, first, count)):
                raise Inconsistent(stage)
            marks.unchecked.popleft()
            marks.checked = first + count - 1
        released = min([member.checked for member in stage.groups])
        if released <= stage.released:
            return False
        stage.released = released
        for reader in stage.readers:
            reader.update_outer_limit()
        return True

    @property
    def ready_step(self) -> int:
        """The last step that every stage has released."""
        return min(self.end_step, *(stage.released for stage in self.stages))

    def storable_step(self) -> int:
        """The last that may go to the log. Rows are first searched for a stop, so none is stored after it."""
        if self.plan.endings:
            self._look(self.sheet, self.ready_step)
        return self.ready_step

    @property
    def agreed_step(self) -> int:
        """The last step that two copies of every group have given.

        With bands, a wrong row may have swayed its whole span, so a span counts only once it is whole.
        """
        step, bands = min([marks.agreed for marks in self.groups]), self.bands
        return max(bands.whole_spans(step), self.saved_step) if bands and step < self.end_step else step

    def _look(self, sheet: Sheet, last: int) -> None:
        if not self.stop and (first := self._stop_watcher.next_step) <= last:
            self._stop_watcher.take(sheet.whole(first, last + 1 - first))
            self.end_step = self._end()

    def _end(self) -> int:
        last = min(self.stop.step, self._last_step) if self.stop else self._last_step
        return min([last, *(failure.step - 1 for failure in self._failures.values())])

    def halt(self, step: int) -> None:
        """The run is to take no later step."""
        self._last_step = min(self._last_step, step)
        self._is_halted = True
        self.end_step = self._end()

    @property
    def computed_step(self) -> int:
        """The last step that every unit has taken, once the run has its row 0."""
        return max(min(self.end_step, *(marks.real for marks in self.groups)), self.saved_step)

    def note_saved(self, step: int) -> None:
        self.saved_step = step
        self.note_stored(step)

    def note_stored(self, step: int) -> None:
        self.stored_step = max(self.stored_step, step)
        self.sheet.raise_floor(max(step - self.kept_steps, self.sheet.floor_step))

    def fail(self, failure: Failure) -> None:
        """The run fails once all earlier steps are saved, so that its rows do not depend on timing."""
        earlier = self._failures.get(failure.group)
        if earlier is None or failure.step <= earlier.step:
            self._failures[failure.group] = failure
            self.end_step = min(self.end_step, failure.step - 1)

    def retract(self, failure: Failure) -> None:
        """Its step is to be taken again."""
        del self._failures[failure.group]
        self.end_step = self._end()

    def failure(self) -> Failure | None:
        """The one that ends the run, as far as is known: the earliest, and of those the first group's."""
        if not self._failures or self.is_stopped or (self._is_halted and self.end_step == self._last_step):
            return None
        failure = min(self._failures.values())
        return failure if failure.step - 1 == self.end_step else None

    def due_step(self, marks: Marks) -> int:
        """The last step that the group must take before the run can end.

        The groups before one that failed must attempt its step too, or the nearest would get the blame.
        They can, since within a step a group reads only those before it.
        """
        return self.read_step(marks) if self.stored_step >= self.end_step else self.end_step

    def read_step(self, marks: Marks) -> int:
        """The group's last row on which the run's outcome may rest."""
        failure = self.failure()
        return self.end_step + (failure is not None and marks.index < failure.group)

    def repeatable_step(self, marks: Marks) -> int:
        """The last step that a second copy may take by now."""
        has_all = marks.stage.released >= self.end_step  # a loop never releases the step in which it failed
        return min(marks.checked, self.read_step(marks)) if has_all else marks.stage.released

    def outcome(self, written_step: int) -> Failure | Literal["finished"] | None:
        """How the run ends, once the rows up to `written_step` are saved. None if it goes on."""
        if written_step < self.end_step:
            return None
        if (failure := self.failure()) is None:
            return "finished" if all(marks.repeated >= self.end_step for marks in self.groups) else None
        if failure.is_opening:
            return failure if self._is_first(failure) else None
        if any(marks.agreed < failure.step for marks in self.groups[: failure.group]):
            return None
        if failure.digest is not None and failure.step > self.sheet.floor_step:
            inputs = self.sheet.inputs(failure.group, failure.step, 1)
            if failure.digest != digest(failure.step, 1, inputs):
                raise Inconsistent(self.groups[failure.group].stage)
        return failure

    def overshoots(self, stage: Stage) -> bool:
        """Whether saving waits for a block that was fed past a failure, on rows that are gone."""
        if not self._failures:
            return False
        # A reader with no delay needs one more row, if it must attempt the step that failed.
        last = self.end_step + any(m.outer_limit <= self.end_step < self.due_step(m) for m in stage.readers)
        return any(
            first <= min(self.stored_step + 1, last) and max(last, marks.limit()) < first + count - 1
            for marks in stage.groups
            for first, count, _ in marks.unchecked
        )

    def rewind(self, stage: Stage) -> None:
        """Forget every row and failure that has not left the stage. Its units must then begin again."""
        for marks in stage.groups:
            self.sheet.rows[marks.index].keep(0, stage.released + 1)
            marks.checked = marks.real = marks.proven = stage.released
            marks.given = {line: min(step, stage.released) for line, step in marks.given.items()}
            marks.votes.cut(stage.released)
            self._count_votes(marks)
            marks.unchecked.clear()
            if marks.index in self._failures and self._failures[marks.index].step > stage.released:
                del self._failures[marks.index]
        if self.bands:
            self.bands.raise_marks()
        self.end_step = self._end()

    def validate(self) -> None:
        """Assert every invariant. The simulators call it after each event."""
        assert self.end_step == self._end()
        assert not self.stop or self.stored_step <= self.stop.step <= min(s.released for s in self.stages)
        for stage in self.stages:
            checked = min(marks.checked for marks in stage.groups)
            assert self.saved_step <= self.stored_step <= stage.released <= checked
        for marks in self.groups:
            assert marks.checked <= marks.real <= marks.proven <= self.plan.steps
            assert marks.repeated <= marks.agreed <= marks.real
            limit = marks.limit()
            assert marks.checked <= max(limit, self.stored_step)
            assert marks.proven == marks.real or marks.proven <= limit
            assert marks.proven == 0 or marks.proven < self.sheet.rows[marks.index].end
            step = marks.checked
            for first, count, _ in marks.unchecked:
                assert first == step + 1
                step += count
            assert step == marks.real
