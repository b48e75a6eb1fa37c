"""The vote that follows when a copy does not repeat its group's row.

The copy that differed is dropped, and one of a new line replays from step 0. If that gives the first row, two
lines have given it, and the run goes on. If it gives the other, the first is taken back. If it gives a third,
the model does not repeat itself. Differences are saved with the run's places, so a new master forgets none.
"""

import logging
from collections.abc import Iterator

from convoy.master.copies.copy import Copy, Slot
from convoy.master.copies.mishaps import Mishap
from convoy.master.runlog import Difference, PlacesRecord, Verdict
from convoy.wire.messages.stepping import fingerprint

log = logging.getLogger(__name__)

_MOST_OPEN = 2  # in one group. One more, and no two of its copies agree on anything
_MOST = 8  # in one group. One more, and its model errs too often for any host to be the cause


class Differences:
    """Those of one run."""

    def __init__(self, run: str, record: PlacesRecord) -> None:
        self.changed = False  # since the record was last taken
        self._run = run
        self._all = record.differences

    def open(self, slot: Slot) -> list[Difference]:
        """Those without a verdict."""
        return [each for each in self._own(slot) if not each.verdict] if self._all else []

    def _own(self, slot: Slot) -> list[Difference]:
        return [each for each in self._all if each.group == slot.marks.index]

    def outvoted_hosts(self, slot: Slot) -> set[str]:
        """Those on which a copy has lost a vote."""
        losers = (each for each in self._own(slot) if each.verdict in ("upheld", "outvoted"))
        return {each.first_host if each.verdict == "upheld" else each.host for each in losers}

    def condemning(self) -> list[Difference]:
        return [each for each in self._all if each.verdict == "model"]

    def note(self, copy: Copy, mishap: Mishap, unit: int) -> Difference:
        """Gives the difference, with a verdict if it settles an earlier one."""
        slot, earlier = copy.slot, self._own(copy.slot)
        new = Difference(slot.marks.index, unit, mishap.step, copy.host.name, copy.from_snapshot)
        givers = (
            host for (host, line), step in slot.givers.items() if line != copy.line and step >= new.step
        )
        new.row, new.first_host = fingerprint(mishap.row), next(givers, slot.last_host or "")
        new.in_warning = mishap.kind == "warns"
        log.warning("%s: %s", self._run, _deed(new, slot.marks.units))
        rivals = [each for each in earlier if each.step == new.step and not (each.restored and new.restored)]
        replays = [each for each in earlier if not (each.restored or new.restored)]
        was_upheld = any(each.verdict == "upheld" and each.step >= new.step for each in earlier)
        if any(each.row == new.row and each.verdict != "upheld" for each in rivals):
            # Only once, or a model that draws its rows by chance would get try after try.
            self._close(new, "model" if was_upheld else "upheld")
        elif (
            any(each.step == new.step and each.verdict != "upheld" for each in replays)
            or len(replays) >= _MOST
            or sum(not each.verdict for each in replays) >= _MOST_OPEN
        ):
            self._close(new, "model")
        if new.verdict:
            settled = [each for each in earlier if not each.verdict or each.step == new.step]
            self._all[:] = [each for each in self._all if each.verdict == "upheld" or each not in settled]
        self._all.append(new)
        self.changed = True
        return new

    def judge(self, slot: Slot) -> Iterator[Difference]:
        """Gives a verdict to those in a row that two lines have given by now."""
        for each in self.open(slot):
            if each.step <= slot.marks.repeated:
                self._close(each, "snapshot" if each.restored else "outvoted")
                slot.outvoted_hosts = self.outvoted_hosts(slot)
                yield each

    def forget_unsaved(self, saved_step: int) -> None:
        """The later rows are being taken back, and may get other inputs."""
        self._all[:] = [each for each in self._all if each.verdict == "upheld" or each.step <= saved_step]

    def _close(self, difference: Difference, verdict: Verdict) -> None:
        difference.verdict, self.changed = verdict, True
        log.warning("%s: the difference at step %d is judged: %s", self._run, difference.step, verdict)


_SEQUELS: dict[Verdict | None, str] = {
    None: "No further replay has checked that yet.",
    "outvoted": "A further replay gave the same rows as the first copy, and the run has those.",
    "upheld": "A further replay agreed with it, so the others were taken back. They were never saved.",
}


def _deed(difference: Difference, units: list[str]) -> str:
    who = ", ".join(units) if difference.unit is None else units[difference.unit]
    what = "warned otherwise" if difference.in_warning else "gave other rows"
    return f"{who}: a replay on {difference.host} {what} than before at step {difference.step:,}."


def notes(record: PlacesRecord, slots: list[Slot], end_step: int) -> Iterator[str]:
    """For status. A snapshot's fault has a note of its own, and a model's is the run's error."""
    for each in record.differences:
        if each.step <= end_step and (sequel := _SEQUELS.get(each.verdict)):
            yield f"{_deed(each, slots[each.group].marks.units)} {sequel}"
