"""The proof that scouted rows are exact.

Past a group's proven step, the sheet holds its scout's latest signals: the cells that its loop reads.
A scouted row is proven when all the inputs that led to it equal proven rows. Every step reads only
earlier rows, and the same row of earlier groups. So by induction over steps, and within a step over
groups, a proven row is the row that lockstep gives.
"""

from typing import NamedTuple

from convoy.master.exact.marks import Marks
from convoy.master.exact.sheet import Sheet


class Trial(NamedTuple):
    """The inputs that a scout consumed, from its group's exact state before `first_step`."""

    first_step: int
    steps: int
    inputs: memoryview

    def after(self, step: int) -> "Trial":
        skipped = step + 1 - self.first_step
        return Trial(step + 1, self.steps - skipped, self.inputs[len(self.inputs) // self.steps * skipped :])


class Proof:
    """Raises the proven marks of one loop's groups."""

    def __init__(self, groups: list[Marks], sheet: Sheet) -> None:
        self._sheet = sheet
        self._trials: dict[Marks, Trial] = {}  # what each group's rows in the sheet came from
        self._doubtful: set[Marks] = set()
        self._matched = dict.fromkeys(
            groups, 0
        )  # the last step up to which the sheet still gives those inputs

    def note_rows(self, marks: Marks) -> None:
        """Call this after any change to a group's rows in the sheet."""
        self._doubtful.update(marks.readers)

    def take(self, marks: Marks, trial: Trial, signals: bytes) -> None:
        known = min(max(marks.proven + 1 - trial.first_step, 0), trial.steps)
        if known < trial.steps:
            new = signals[known * len(marks.signal_cells) * 2 :]  # a cell is twice as long as its number
            self._sheet.rows[marks.index].scatter(
                trial.first_step + known, trial.steps - known, marks.signal_cells, new
            )
        self._drop_after(marks, trial.first_step + trial.steps - 1)
        self._trials[marks] = trial

    def forget(self, marks: Marks) -> None:
        self._trials.pop(marks, None)
        self._drop_after(marks, marks.proven)

    def _drop_after(self, marks: Marks, step: int) -> None:
        """What is left of an older window would be guessed again, however wild it is."""
        self._sheet.rows[marks.index].keep(0, max(step, marks.proven) + 1)
        self._doubtful.add(marks)
        self.note_rows(marks)

    def extend(self) -> bool:
        """Raise each group's proven step as far as the trials allow. False if there was nothing new."""
        if not self._doubtful:
            return False
        sheet, matched = self._sheet, self._matched
        for marks in self._doubtful:
            trial = self._trials.get(marks)
            if trial and trial.first_step > sheet.floor_step:
                matched[marks] = trial.first_step - 1 + sheet.wirings[marks.index].matching(*trial)
            else:
                matched[marks] = 0
        self._doubtful.clear()
        reach = {marks: step if step > marks.proven else marks.proven for marks, step in matched.items()}
        # A group's matching rows are proven only as far as the rows that they read are.
        falling = True
        while falling:
            falling = False
            for marks, step in reach.items():
                if step > marks.proven:
                    for producer, schedule in marks.inner:
                        if step > reach[producer] + schedule.delay_steps:
                            fed = max(schedule.last_fed_step(reach[producer]), marks.proven)
                            if fed < step:
                                reach[marks] = step = fed
                                falling = True
        for marks, step in reach.items():
            if step > marks.proven:
                self._trials[marks], marks.proven = self._trials[marks].after(step), step
        return True
