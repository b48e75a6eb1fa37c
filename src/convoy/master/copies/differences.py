"""The vote that follows when a copy does not repeat its group's row.

The copy that differed is dropped, and one of a new line replays from step 0. If that gives the first row, the
run goes on. If it gives the other, the first is taken back. A host that loses against two others has no more
votes in that group. No run fails while one faulty host could explain all differences, and another can be
asked. Differences are saved with the run's places, and count for as long as the row that they contradict.
"""

import logging
from collections.abc import Iterator
from itertools import combinations

from convoy.master.copies import voters
from convoy.master.copies.copy import Copy, Slot
from convoy.master.copies.mishaps import Mishap
from convoy.master.placement.hosts import Hosts
from convoy.master.runlog import Difference, PlacesRecord, Verdict
from convoy.wire.messages.stepping import fingerprint

log = logging.getLogger(__name__)

_MOST_OPEN = 2  # in one group. One more, and no two of its copies agree on anything
_MOST = 8  # in one group. One more, and its model errs too often for any host to be the cause


class Differences:
    """Those of one run."""

    def __init__(self, run: str, record: PlacesRecord, hosts: Hosts, stored_step: int) -> None:
        """Rows after the `stored_step` were lost with an earlier master, and so was every vote on them."""
        self.changed = False  # since the record was last taken
        self._run = run
        self._hosts = hosts
        self._all = record.differences
        for each in self._all:
            if each.step > stored_step and each.verdict in (None, "outvoted"):
                if not each.verdict and each.host in record.outvoted.get(each.group, ()):
                    record.outvoted[each.group].remove(each.host)  # as in `_pardon`
                self._close(each, "lost")

    def open(self, slot: Slot) -> list[Difference]:
        """Those without a verdict."""
        return [each for each in self._own(slot) if not each.verdict] if self._all else []

    def _own(self, slot: Slot) -> list[Difference]:
        return [each for each in self._all if each.group == slot.marks.index]

    def parties(self, slot: Slot) -> set[str]:
        """The hosts that have contradicted each other in a row, with no other host's word on it yet."""
        votes = slot.marks.votes
        return {
            host
            for each in self._own(slot)
            if each.verdict in (None, "upheld", "lost") and each.step > votes.vouched
            if each.first_host not in (each.host, "", *votes.barred)  # 0.6.0 named none
            for host in (each.host, each.first_host)
        }

    def condemning(self) -> list[Difference]:
        return [each for each in self._all if each.verdict == "model"]

    def note(self, copy: Copy, mishap: Mishap, unit: int, written_step: int) -> Difference:
        """Gives the difference, with a verdict if it settles an earlier one."""
        slot, votes = copy.slot, copy.slot.marks.votes
        new = Difference(slot.marks.index, unit, mishap.step, copy.host.name, copy.from_snapshot)
        givers = votes.givers(new.step)  # which has no barred host, though one may have given the row
        firsts = [*givers, *(each.first_host for each in self.open(slot) if each.step == new.step)]
        new.row, new.first_host = fingerprint(mishap.row), next(iter(firsts), slot.last_host or "")
        new.in_warning = mishap.kind == "warns"
        log.warning("%s: %s", self._run, _deed(new, slot.marks.units))
        earlier = [each for each in self._own(slot) if each.verdict != "lost"]
        standing = [each for each in earlier if each.verdict != "upheld"]
        rivals = [each for each in standing if each.step == new.step and not (each.restored and new.restored)]
        allies = {each.host for each in rivals if each.row == new.row}
        # A snapshot may hold another host's error, so only replays from step 0 can outvote a host.
        replayers = {each.host for each in (new, *rivals) if each.row == new.row and not each.restored}
        new.is_majority = len(replayers - {new.first_host}) > 1
        # Rows are taken back only once, or a model that draws them by chance would get try after try. But the
        # word of one host does not use up that of two.
        upheld = [each for each in earlier if each.verdict == "upheld" and each.step >= new.step]
        was_upheld = any(each.is_majority or not new.is_majority for each in upheld)
        replays = [each for each in earlier if not (each.restored or new.restored)]
        if allies and not was_upheld and new.step > written_step:
            self._close(new, "upheld")
            self._pardon(slot)
            # If no host can be barred for it, the same vote must be allowed again from step 0.
            new.is_majority &= not votes.may_be_anothers_error(new.first_host, new.step)
            votes.barred.update([new.first_host] * new.is_majority)
        elif (
            allies
            or any(each.step == new.step and each.verdict != "upheld" for each in replays)
            or len(replays) >= _MOST
            or sum(not each.verdict for each in replays) >= _MOST_OPEN
        ):
            if not new.is_majority and self._can_be_judged_without(slot, new, standing):
                votes.barred.add(new.host)
            else:
                is_firm = allies and all(each.row == new.row for each in rivals)
                new.is_between_hosts = bool(is_firm) and new.step > votes.vouched and not allies & {*givers}
                self._close(new, "model")
        if new.verdict:
            settled = [each for each in earlier if not each.verdict or each.step == new.step]
            self._all[:] = [each for each in self._all if each.verdict == "upheld" or each not in settled]
        self._all.append(new)
        self.changed = True
        return new

    def _can_be_judged_without(self, slot: Slot, new: Difference, standing: list[Difference]) -> bool:
        """Whether one faulty host would explain all differences, and others are to have the last word."""
        vouched = slot.marks.votes.vouched
        evidence = [*(each for each in standing if each.verdict != "snapshot"), new]
        if not _suspects(evidence, vouched):
            return False
        others = voters.enrolled(slot, self._hosts) - {new.host}
        if any(each.step > vouched and each.first_host != each.host for each in evidence):
            return bool(others - {new.first_host})  # only a third host can tell which of the two is right
        is_another_up = any(host.name != new.host for host in voters.present(slot, self._hosts))
        return is_another_up or (len(others) > 1 and new.step <= vouched)

    def wants_first_host(self, slot: Slot) -> bool:
        """Whether a host has failed twice to repeat a row whose first host has not been asked to."""
        lines = slot.marks.given.values()
        return any(
            each.host in slot.marks.votes.barred and sum(step >= each.step for step in lines) < 2
            for each in self.open(slot)
        )

    def review(self, slot: Slot) -> None:
        """The host that was to judge a dispute may have been retired. Its parties then settle it alone."""
        barred = slot.marks.votes.barred
        for each in self.open(slot):
            is_awaited = each.host in barred and {each.host, each.first_host} <= self.parties(slot)
            if is_awaited and voters.enrolled(slot, self._hosts) == {each.first_host}:
                barred.remove(each.host)
                self.changed = True

    def _pardon(self, slot: Slot) -> None:
        """A host that was barred only until another had judged its difference may vote again."""
        slot.marks.votes.barred.difference_update(each.host for each in self.open(slot))

    def judge(self, slot: Slot) -> Iterator[Difference]:
        """Gives a verdict to those in a row that two lines have given by now."""
        votes = slot.marks.votes
        for each in self.open(slot):
            if each.step <= slot.marks.repeated:
                self._close(each, "snapshot" if each.restored else "outvoted")
                if not each.restored and len({*votes.givers(each.step)} - {each.host}) > 1:
                    votes.barred.add(each.host)
                yield each

    def forget_unsaved(self, slots: list[Slot], saved_step: int) -> None:
        """The later rows are being taken back, and may get other inputs."""
        for slot in slots:
            self._pardon(slot)
        self._all[:] = [each for each in self._all if each.verdict == "upheld" or each.step <= saved_step]

    def _close(self, difference: Difference, verdict: Verdict) -> None:
        difference.verdict, self.changed = verdict, True
        log.warning("%s: the difference at step %d is judged: %s", self._run, difference.step, verdict)


_SEQUELS: dict[Verdict | None, str] = {
    None: "No further replay has checked that yet.",
    "outvoted": "A further replay gave the same rows as the first copy, and the run has those.",
    "upheld": "A further replay agreed with it, so the others were taken back. They were never saved.",
    "lost": "The others were lost before they were saved, and were computed again.",
}


def _suspects(differences: list[Difference], vouched_step: int) -> set[str]:
    """The hosts that have a part in every contradiction. A row that two hosts have given is not in doubt."""
    parts = [{each.host, each.first_host if each.step > vouched_step else each.host} for each in differences]
    parts += [
        {a.host, b.host} for a, b in combinations(differences, 2) if a.step == b.step and a.row != b.row
    ]
    return set.intersection(*parts)


def _deed(difference: Difference, units: list[str]) -> str:
    who = ", ".join(units) if difference.unit is None else units[difference.unit]
    what = "warned otherwise" if difference.in_warning else "gave other rows"
    return f"{who}: a replay on {difference.host} {what} than before at step {difference.step:,}."


def notes(record: PlacesRecord, slots: list[Slot], end_step: int) -> Iterator[str]:
    """For status. A snapshot's fault has a note of its own, and a model's is the run's error."""
    for each in record.differences:
        if each.step <= end_step and (sequel := _SEQUELS.get(each.verdict)):
            yield f"{_deed(each, slots[each.group].marks.units)} {sequel}"
