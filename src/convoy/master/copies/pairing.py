"""Finds out which second copy could confirm a group's rows, and on which hosts. See journal/trails.md.

It must share no step and host with its *partner*, which is usually the working copy. So it goes to a host
that the partner has never been on. If there is none, a snapshot may still keep them apart, and otherwise both
begin at step 0, one after the other. A mistake here costs time and no row, as `exact.votes` does the count.
"""

from collections.abc import Iterable, Iterator

from convoy.master.copies import voters
from convoy.master.copies.copy import Copy, Slot
from convoy.master.copies.differences import Differences
from convoy.master.exact.marks import UNLIMITED
from convoy.master.exact.run import ExactRun
from convoy.master.exact.votes import Vote
from convoy.master.placement import disputes
from convoy.master.placement.host import Host
from convoy.master.placement.hosts import Hosts
from convoy.text import listed
from convoy.wire.formats.trails import Trail, host_at


class Pairing:
    """For one run. It changes nothing."""

    def __init__(self, exact: ExactRun, hosts: Hosts, differences: Differences) -> None:
        self._exact, self._hosts, self._differences = exact, hosts, differences

    def present(self, slot: Slot) -> Iterator[Host]:
        return voters.present(slot, self._hosts, self._exact)

    def _promised(self, slot: Slot) -> list[Vote]:
        """The working copy's vote, though it may yet have rows to replay."""
        if not (working := slot.working) or self._exact.is_computed:
            return []
        return [(working.likely_trail((slot.marks.real + 1) * working.from_snapshot), UNLIMITED)]

    def gap(self, slot: Slot) -> int:
        """The first row that needs a vote besides the working copy's."""
        return slot.marks.votes.reach(slot.marks.votes.only, *self._promised(slot)) + 1

    def _partner(self, slot: Slot) -> Vote:
        """The vote that a second copy is to join at the gap. One host's alone is the easiest to join."""
        gap, votes = self.gap(slot), [*slot.marks.votes.cast, *self._promised(slot)]
        due = (vote for vote in votes if vote[1] >= gap and not self._differences.wants_first_host(slot))
        return max(due, key=lambda vote: (len(vote[0]) == 1, vote[1]), default=((), -1))

    def _has_untouched_host(self, slot: Slot, trail: Trail) -> bool:
        """Whether a host is up that took no step of that trail, so that its replay could confirm it."""
        return any(host.name not in dict(trail) for host in self.present(slot))

    def _joins(self, copy: Copy) -> bool:
        """Whether a second copy can give the vote that its group lacks next, if that is due."""
        slot, working, votes = copy.slot, copy.slot.working, copy.slot.marks.votes
        is_plain = working and working.host is not copy.host and len(working.trail) == len(copy.trail) == 1
        if is_plain and not self._exact.is_computed:
            return True  # as is usual, and with no count
        gap = self.gap(slot)
        if copy.moved or gap > self._exact.read_step(slot.marks) or not (trail := self._partner(slot)[0]):
            return True
        own = copy.likely_trail(max(gap, trail[-1][1]))
        return votes.reach(votes.only, (own, UNLIMITED), *self._promised(slot)) >= gap

    def fresh_start(self, slot: Slot) -> Copy | None:
        """The second copy, if no host can confirm the working one, so that both lines must begin at step 0.

        It takes over once it has caught up. Until then the run computes on.
        """
        copy = slot.second
        if not copy or len(copy.trail) != 1 or self._joins(copy):
            return None
        trail, last = self._partner(slot)
        is_needed = len(trail) > 1 and not self._has_untouched_host(slot, trail)
        is_partner = (trail, last) == (copy.trail, copy.stream.done)  # it has passed the gap by itself
        return copy if is_needed or (is_partner and last < self._exact.read_step(slot.marks)) else None

    def adds_nothing(self, copy: Copy) -> bool:
        is_of_use = self._joins(copy) or self.fresh_start(copy.slot)
        return copy.host.name in copy.slot.marks.votes.barred or not is_of_use

    def is_spoilt_by_its_past(self, copy: Copy) -> bool:
        """Of a second copy that adds nothing: whether its snapshot is the cause, and not just its host."""
        return len(copy.trail) > 1 and copy.host.name != host_at(self._partner(copy.slot)[0], UNLIMITED)

    def of_use(self, slot: Slot, hosts: Iterable[Host]) -> list[Host]:
        """Those whose vote the group lacks. One that has differed is asked again only if no other is up."""
        trail, _ = self._partner(slot)
        touched = {*dict(trail)}
        if len(touched) > 1 and not self._has_untouched_host(slot, trail):
            touched = {trail[-1][0]}  # a snapshot may spare the others the steps that they took
        useless = touched - {slot.marks.votes.only} | slot.marks.votes.barred
        if parties := self._differences.parties(slot):
            others = (host for host in self.present(slot) if host.name not in useless)
            useless |= parties if any(host.name not in parties for host in others) else set()
        return [host for host in hosts if host.name not in useless]

    def candidates(self, slot: Slot) -> list[Host]:
        """For a second copy, now. A host that drains takes only what no other can."""
        group = slot.marks.group
        ready = (
            h for h in self.present(slot) if h.reachable and not disputes.is_probing(group, h, self._hosts)
        )
        hosts = self.of_use(slot, ready)
        return [host for host in hosts if not host.load.draining] or hosts

    def probing(self, slot: Slot) -> list[str]:
        """The hosts that will be able to vote once they have prepared the group's models."""
        return [h.name for h in self.present(slot) if disputes.is_probing(slot.marks.group, h, self._hosts)]

    def hold_up(self, slot: Slot) -> str | None:
        """For status, if the group has no copy that could confirm its rows because hosts are in doubt."""
        group, barred = slot.marks.group, slot.marks.votes.barred
        has_no_copy = not (slot.working or slot.second)
        if (
            barred
            and has_no_copy
            and not (self._differences.open(slot) or self._hosts.would_take(group, barred))
        ):
            return f"{listed(sorted(barred))} was outvoted, and no other host will take it on its platform."
        if slot.second or slot.marks.repeated >= self._exact.read_step(slot.marks):
            return None
        if (parties := self._differences.parties(slot)) and not self.candidates(slot):
            return (
                f"{' and '.join(sorted(parties))} gave different rows, so it waits for another host of"
                f" {group.supplier} to judge them."
            )
        if not disputes.has_doubt(group, self._hosts):
            return None
        if probing := self.probing(slot):
            return f"its rows wait for a second host, and {listed(probing)} is still preparing its model."
        if rivals := [host.name for host in self.candidates(slot) if not host.runs(group)]:
            return (
                f"{listed(rivals)} gave other outputs in the model's probe than {slot.last_host}, so rows are"
                " saved only once another host has given them too, at the latest after the last step."
            )
        return None
