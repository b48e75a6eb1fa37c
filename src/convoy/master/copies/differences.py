"""Keeps each time that a copy did not repeat its group's rows, until a further replay says who was right.

They are saved with the run's places, so a change of master forgets none, and no run ends while one is open.
"""

import logging
from collections.abc import Iterator

from convoy.master.copies.copy import Copy, Slot
from convoy.master.copies.table import Role
from convoy.master.exact.run import ExactRun
from convoy.master.runlog import Difference, PlacesRecord, Verdict
from convoy.wire.messages.stepping import fingerprint

log = logging.getLogger(__name__)

_KEPT = 20  # the newest of those that have a verdict


class Differences:
    """Those of one run."""

    def __init__(self, run: str, exact: ExactRun, record: PlacesRecord) -> None:
        self.changed = False  # since the record was last taken
        self._run = run
        self._exact = exact
        self._all = record.differences

    def open(self, slot: Slot) -> list[Difference]:
        """Those without a verdict, in rows that the run's result will have."""
        if not self._all:
            return []
        index, end_step = slot.marks.index, self._exact.end_step
        return [d for d in self._all if d.group == index and not d.verdict and d.first_step <= end_step]

    def condemning(self) -> list[Difference]:
        """Those that are a model's fault, in a row that is not saved."""
        return [
            d for d in self._all if d.verdict == "model" and d.first_step > max(self._exact.saved_step, 0)
        ]

    def note(self, copy: Copy, first_step: int, last_step: int, unit: int | None = None) -> Difference:
        """Without a unit, it is a block's fingerprint that differs. The rows themselves then replace that."""
        marks, working = copy.slot.marks, copy.slot.working
        self._all[:] = [d for d in self._all if d.verdict or d.copy != copy.name]
        copy.slot.repeating.line += copy.role is Role.SECOND
        against = working.name if working and working is not copy else None
        where = marks.index, unit, first_step, last_step
        self._all.append(Difference(*where, copy.name, copy.host.name, copy.from_snapshot, against))
        self.changed = True
        log.warning("%s: %s", self._run, _deed(self._all[-1], marks.units))
        return self._all[-1]

    def forget_blocks(self, slot: Slot) -> None:
        """Call it after a rewind. A wrong fingerprint for rows that are dropped can no longer be judged."""
        for each in self.open(slot):
            if each.unit is None and each.last_step > slot.marks.real:
                self.close(each, "moot")

    def forget_from(self, slot: Slot, step: int) -> None:
        """Those rows have been recalled, and may get other inputs."""
        for each in self.open(slot):
            if each.last_step >= step:
                self._all.remove(each)
                self.changed = True

    def judge(self, copy: Copy) -> Iterator[Difference]:
        """Gives a verdict to those that this copy from step 0 has got past."""
        for each in self.open(copy.slot):
            if copy.name != each.against and copy.stream.done >= min(each.last_step, self._exact.end_step):
                self.close(each, self._verdict(each))
                yield each

    def _verdict(self, difference: Difference) -> Verdict:
        step, sheet, rivals = difference.first_step, self._exact.sheet, difference.rivals
        if rivals is None or step <= sheet.floor_step:
            return "snapshot" if difference.restored else "outvoted"
        row = fingerprint(sheet.rows[difference.group].get(step, 1))
        if row == rivals.replayed:
            return "snapshot" if rivals.restored else "upheld"
        if row == rivals.earlier:
            return "outvoted"
        return "model" if rivals.final_inputs else "moot"

    def close(self, difference: Difference, verdict: Verdict) -> None:
        difference.verdict, self.changed = verdict, True
        log.warning("%s: the difference at step %d is judged: %s", self._run, difference.first_step, verdict)
        for old in [each for each in self._all if each.verdict][:-_KEPT]:
            self._all.remove(old)


_SEQUELS: dict[Verdict | None, str] = {
    None: "No further replay has checked that yet.",
    "outvoted": "A further replay gave the same rows as the first copy, and the run has those.",
    "upheld": "A further replay agreed with it, and the run has their rows. The others were never saved.",
    "moot": "Those rows were never saved, and were computed afresh.",
}


def _deed(difference: Difference, units: list[str]) -> str:
    first, last = difference.first_step, difference.last_step
    who = ", ".join(units) if difference.unit is None else units[difference.unit]
    when = f"at step {first:,}" if first == last else f"between steps {first:,} and {last:,}"
    return f"{who}: a replay on {difference.host} gave other rows than before {when}."


def notes(record: PlacesRecord, slots: list[Slot], end_step: int) -> Iterator[str]:
    """For status. A snapshot's fault has a note of its own, and a model's is the run's error."""
    for each in record.differences:
        if each.first_step <= end_step and (sequel := _SEQUELS.get(each.verdict)):
            yield f"{_deed(each, slots[each.group].marks.units)} {sequel}"
