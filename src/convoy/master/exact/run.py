"""Which of a run's rows are exact, which may be saved, and how the run ends.

A real row is *checked* once the digest of the inputs that gave it equals that of its producers' rows. A
restored snapshot may go wrong at any step, so its rows are *confirmed* only once units that began at step 0
have given them too. A row is *released* once all the groups of its stage have that step checked and
confirmed, and only released rows reach a later stage or the log. So by induction over steps, saved rows are
lockstep's, if each model repeats itself. A run finishes only once a second copy of each group has shown that.

Releases up to 0.4.0 saved unconfirmed rows. A run that they began saves no more until those are confirmed.
"""

from typing import Literal, NamedTuple

from convoy.master.exact import marks as marking
from convoy.master.exact.marks import UNLIMITED, Marks, Stage
from convoy.master.exact.sheet import Past, Sheet
from convoy.master.exact.stop_history import StopHistory
from convoy.master.runlog import RunLog
from convoy.scenario.model.interface import CELL_BYTES
from convoy.scenario.model.plan import Plan
from convoy.scenario.semantics.stop_watch import Stop
from convoy.wire.messages.stepping import digest


class Failure(NamedTuple):
    """The first step of which a group can give no right row."""

    step: int
    group: int
    sentence: str
    digest: int | None = None  # of the inputs that the failing step consumed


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
    """A run's rows and marks, from its saved step on."""

    def __init__(
        self,
        plan: Plan,
        log: RunLog,
        saved_step: int,
        unconfirmed: dict[int, int],
        sheet: Sheet | None = None,
        stop_history: StopHistory | None = None,
    ) -> None:
        """Raises Unreadable if the log cannot be read yet. `unconfirmed` is as it was last saved."""
        self.plan = plan
        self.saved_step = self._adopted_step = saved_step
        self.final_step = saved_step  # rows up to here have been let go to the log, and cannot be recalled
        self.kept_steps = 0  # so many saved rows stay in the sheet
        self.end_step = plan.steps  # lowered to the step before a failure, or to a stop
        self.sheet = sheet or Sheet(plan, max(saved_step, 0))
        self.sheet.load(log, saved_step)
        self.groups, self.stages = marking.build(plan, max(saved_step, 0))
        self._all_confirmed = False
        self._failures: dict[int, Failure] = {}
        for index, step in unconfirmed.items():
            if step < saved_step:
                self.groups[index].confirmed = step
        stop_history = stop_history or StopHistory(plan, saved_step)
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
        assert self.saved_step < 0 and marks.real == 0
        self.sheet.rows[marks.index].put(0, 1, row)

    def take(self, marks: Marks, count: int, block: bytes, consumed: int, restored: bool) -> None:
        """The group's next real rows, and the digest of their inputs. Call `check` afterwards."""
        rows, first = self.sheet.rows[marks.index], marks.real + 1
        scouted = min(marks.proven - marks.real, count)
        if scouted and not rows.agrees(first, scouted, marks.signal_cells, block):
            raise Inconsistent(marks.stage, None if restored else marks)
        rows.put(first, count, block)
        marks.confirmed = min(marks.confirmed, marks.real) if restored else UNLIMITED
        marks.real += count
        marks.proven = max(marks.proven, marks.real)
        marks.unchecked.append((first, count, consumed))

    def given(self, marks: Marks, first: int, last: int, past: Past) -> bytes:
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
        if (known := self.given(marks, first, last, past)) != block:
            byte = next(at for at, (a, b) in enumerate(zip(known, block, strict=True)) if a != b)
            width = self.sheet.rows[marks.index].cells * CELL_BYTES
            row, at = divmod(byte, width)
            raise Diverged(first + row, at // CELL_BYTES, bytes(block[row * width : (row + 1) * width]))

    def confirm(self, marks: Marks, step: int) -> None:
        """Units that began at step 0 have given the same rows up to here."""
        marks.confirmed = UNLIMITED if step >= marks.real else max(marks.confirmed, step)

    def note_repeated(self, marks: Marks, step: int) -> None:
        marks.repeated = max(marks.repeated, step)

    @property
    def is_complete(self) -> bool:
        """Whether all the rows of a run that has not failed are saved."""
        saved = self.saved_step >= self.end_step and self._failure() is None
        # It is asked for each group on each message, and saved rows that are confirmed stay so.
        if saved and not self._all_confirmed:
            self._all_confirmed = all(marks.confirmed >= self.end_step for marks in self.groups)
        return saved and self._all_confirmed

    def check(self, marks: Marks) -> bool:
        """Check the digests whose producers' rows are exact by now. True if the stage has released more."""
        stage, limit = marks.stage, marks.limit()
        while marks.unchecked:
            first, count, claimed = marks.unchecked[0]
            if first + count - 1 > limit:
                break
            if claimed != digest(first, self.sheet.inputs(marks.index, first, count)):
                raise Inconsistent(stage)
            marks.unchecked.popleft()
            marks.checked = first + count - 1
        released = min([min(member.checked, member.confirmed) for member in stage.groups])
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

    def released(self, limit: int = UNLIMITED) -> int:
        """The last step that may be saved. Rows are first searched for a stop, so none is saved after it."""
        last = min(self.ready_step, max(limit, self.final_step))
        self.final_step = max(self.final_step, last)
        if self.plan.endings:
            self._look(self.sheet, last)
        return min(last, self.end_step)

    def _look(self, sheet: Sheet, last: int) -> None:
        if not self.stop and (first := self._stop_watcher.next_step) <= last:
            self._stop_watcher.take(sheet.whole(first, last + 1 - first))
            self.end_step = self._end()

    def _end(self) -> int:
        last = self.stop.step if self.stop else self.plan.steps
        return min([last, *(failure.step - 1 for failure in self._failures.values())])

    def unconfirmed(self) -> dict[int, int]:
        """By group: its last confirmed step, if an earlier release saved later rows."""
        return {marks.index: marks.confirmed for marks in self.groups if marks.confirmed < self.saved_step}

    @property
    def computed_step(self) -> int:
        """The last step that every unit has taken, or -1 until row 0 is saved."""
        taken = min(self.end_step, *(marks.real for marks in self.groups))
        return max(taken, self.saved_step) if self.saved_step >= 0 else -1

    def note_saved(self, step: int) -> None:
        self.saved_step = step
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

    def _failure(self) -> Failure | None:
        """The one that ends the run, as far as is known: the earliest, and of those the first group's."""
        stopped = self.stop and self.stop.step == self.end_step
        return min(self._failures.values()) if self._failures and not stopped else None

    def due_step(self, marks: Marks) -> int:
        """The last step that the group must take before the run can end.

        The groups before one that failed must attempt its step too, or the nearest would get the blame.
        They can, since within a step a group reads only those before it.
        """
        return self.read_step(marks) if self.saved_step >= self.end_step else self.end_step

    def read_step(self, marks: Marks) -> int:
        """The group's last row on which the run's outcome may rest."""
        failure = self._failure()
        return self.end_step + (failure is not None and marks.index < failure.group)

    def outcome(self, written_step: int) -> Failure | Literal["finished"] | None:
        """How the run ends, once its log has the rows up to `written_step`. None if it goes on."""
        if written_step < self.end_step or any(marks.confirmed < self.end_step for marks in self.groups):
            return None
        if (failure := self._failure()) is None:
            return "finished" if all(marks.repeated >= self.end_step for marks in self.groups) else None
        if any(min(marks.real, marks.confirmed) < failure.step for marks in self.groups[: failure.group]):
            return None
        if failure.digest is not None:
            inputs = self.sheet.inputs(failure.group, failure.step, 1)
            if failure.digest != digest(failure.step, inputs):
                raise Inconsistent(self.groups[failure.group].stage)
        return failure

    def overshoots(self, stage: Stage) -> bool:
        """Whether saving waits for a block that was fed past a failure, on rows that are gone."""
        if not self._failures:
            return False
        # A reader with no delay needs one more row, if it must attempt the step that failed.
        last = self.end_step + any(m.outer_limit <= self.end_step < self.due_step(m) for m in stage.readers)
        return any(
            first <= min(self.saved_step + 1, last) and max(last, marks.limit()) < first + count - 1
            for marks in stage.groups
            for first, count, _ in marks.unchecked
        )

    def recall(self, stage: Stage, step: int) -> None:
        """Takes back the rows from `step` on of all stages in its `reach`. Rewind those afterwards."""
        assert step > max(self.final_step, 0)
        for each in stage.reach:
            each.released = min(each.released, step - 1)
            for reader in each.readers:
                reader.update_outer_limit()

    def rewind(self, stage: Stage) -> None:
        """Forget every row and failure that has not left the stage. Its units must then begin again."""
        for marks in stage.groups:
            self.sheet.rows[marks.index].keep(0, stage.released + 1)
            marks.checked = marks.real = marks.proven = stage.released
            marks.repeated = min(marks.repeated, stage.released)
            marks.unchecked.clear()
            self.confirm(marks, marks.confirmed)
            if marks.index in self._failures and self._failures[marks.index].step > stage.released:
                del self._failures[marks.index]
        self.end_step = self._end()

    def validate(self) -> None:
        """Assert every invariant. The simulators call it after each event."""
        assert self.end_step == self._end()
        assert not self.stop or self.saved_step <= self.stop.step <= min(s.released for s in self.stages)
        for stage in self.stages:
            checked = min(marks.checked for marks in stage.groups)
            assert max(self.saved_step, self.final_step) <= stage.released <= checked
            assert stage.released <= max(min(marks.confirmed for marks in stage.groups), self._adopted_step)
        for marks in self.groups:
            assert marks.checked <= marks.real <= marks.proven <= self.plan.steps
            assert marks.confirmed == UNLIMITED or 0 <= marks.confirmed < marks.real
            limit = marks.limit(unconfirmed_too=True)  # scouts may have proven them before the restore
            assert marks.checked <= max(limit, self.saved_step)
            assert marks.proven == marks.real or marks.proven <= limit
            assert marks.proven == 0 or marks.proven < self.sheet.rows[marks.index].end
            step = marks.checked
            for first, count, _ in marks.unchecked:
                assert first == step + 1
                step += count
            assert step == marks.real
