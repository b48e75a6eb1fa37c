"""A run's wait for its seats, and then for its places: all of them or none."""

from collections import defaultdict
from collections.abc import Iterator
from typing import Literal

from convoy.master.copies.copy import Copy, Slot
from convoy.master.copies.roster import Roster
from convoy.master.copies.table import Role
from convoy.master.exact.run import Failure
from convoy.master.placement import disputes, home_hosts, needs
from convoy.master.placement.drawing import draw
from convoy.master.placement.host import Host
from convoy.master.placement.refusals import ASK_AGAIN_S, PATIENCE_S
from convoy.master.surroundings import Surroundings
from convoy.scenario.model.plan import Group
from convoy.text import listed, printable
from convoy.wire.formats.records import Job
from convoy.wire.messages.hosting import Offer
from convoy.wire.messages.stepping import Declined, FromCopy, Lost, Reserved

_REPLACE_S = 5.0  # a place that is not granted within this time is sought afresh
_RETRY_S = 0.5
_HELD_BACK_S = 5.0  # after so long in line on a supplier's hosts, a run holds up only that supplier's runs
_DECLINED_WITHIN_S = 1.0  # a host declines at once, but says nothing of a place that waits its turn


def _waits_its_turn(slot: Slot) -> bool:
    """Whether its host has answered a later heartbeat, and not declined the place."""
    copy = slot.working
    return bool(copy and copy.is_connected and copy.host.answered_s > copy.placed_s + _DECLINED_WITHIN_S)


class Reserving:
    """Asks the hosts for a place for each group, until all are granted at once."""

    def __init__(
        self, job: Job, roster: Roster, slots: list[Slot], around: Surroundings, under_way: bool
    ) -> None:
        self._job = job
        self._under_way = under_way
        self._roster = roster
        self._slots = slots
        self._around = around
        self._untried = set() if under_way else set(slots)  # these may go where they were dealt
        self.phase: Literal["waiting", "reserving", "placed"] = "waiting"
        self.wants_admission = False  # only its broker's room holds it back
        self.pending = set(slots)
        self.refusal: Failure | None = None  # once all of a supplier's hosts have long refused a new run
        self.refused: set[Slot] = set()  # until a host takes their request, or the refusal lapses
        self._reasons: dict[Slot, str] = {}  # for some of those, in a sentence
        self._refused_under: dict[Slot, dict[Host, Offer]] = {}  # until a host takes their request
        self._ask_again_s: dict[Slot, float] = {}  # even if no offer has changed by then
        self._retry_s = self._asked_s = 0.0
        self._seatless: set[Slot] = set()  # the last host to answer for each had none of its own seats free
        self._cramped = False  # the best hosts left a group no room, so other packings are tried by chance
        self._declined: dict[Slot, dict[Host, tuple[Offer, Declined]]] = {slot: {} for slot in slots}

    def homeless(self) -> list[Slot]:
        return list(filter(self.is_homeless, self._slots))

    def is_homeless(self, slot: Slot) -> bool:
        return not self._around.hosts.would_take(slot.marks.group, self._avoided(slot))

    def _doubts(self) -> Iterator[str]:
        for slot in () if self._under_way else self._slots:
            if reason := disputes.reason_to_wait(slot.marks.group, self._around.hosts):
                yield f"{', '.join(slot.marks.units)}: {reason}"

    def _refusals(self, slot: Slot) -> dict[str, Declined]:
        """Each host's answer. It lapses with the offer under which it was given."""
        return {host.name: why for host, (offer, why) in self._declined[slot].items() if offer is host.offer}

    def _avoided(self, slot: Slot) -> set[str]:
        return slot.marks.votes.barred.union(self._refusals(slot))

    def awaited(self) -> needs.Wait:
        seats = self._around.seats.asked(self._job.id)
        if self.phase == "reserving":
            asked = seats | {slot.marks.group.supplier for slot in self.pending}
            is_held_back = self._around.clock.now_s - self._asked_s > _HELD_BACK_S
            return needs.Wait(asked, asked if is_held_back else seats)
        homeless = () if seats or self.wants_admission else self.homeless()
        return needs.Wait(seats, seats.union(*(self._unmet_needs(slot) for slot in homeless)))

    def _unmet_needs(self, slot: Slot) -> set[str]:
        """Of a group that no host would take. If no one model is to blame, all are."""
        group = slot.marks.group
        if not (hosts := self._around.hosts.serving(group.supplier)):
            return {group.supplier}
        unoffered = [unit for unit in group.spec.units if not any(host.offered(unit) for host in hosts)]
        closed = {model for refusal in self._refusals(slot).values() for model in refusal.closed}
        blamed = unoffered + [unit for unit in group.spec.units if unit.model in closed]
        return {needs.of_model(group.supplier, unit.model) for unit in blamed or group.spec.units}

    def waits(self, stalled: bool) -> Iterator[str]:
        yield from self._doubts()
        lacking = self._around.seats.lacking(self._job.id)
        for slot in self._slots:
            units, supplier = ", ".join(slot.marks.units), slot.marks.group.supplier
            short = supplier in lacking and self._around.hosts.ration(slot.marks.group)
            short |= bool(slot.working and self._around.seating.is_short(supplier, slot.working.name))
            if short or slot in self._seatless:
                yield f"{units}: waiting for seats, as {supplier} limits how many instances run at once."
            if reason := self._reasons.get(slot):
                yield f"{reason} It fails if that lasts for {PATIENCE_S / 60:.0f} minutes."
        asked = self.pending - self._seatless if self.phase == "reserving" and not lacking else ()
        if (full := sorted({slot.marks.group.supplier for slot in asked if slot.working})) and not stalled:
            yield f"It waits for its turn on the hosts of {listed(full)}."
        if self._cramped and self.phase == "waiting":
            yield (
                "No way has been found to fit its groups into the hosts' seats and memory, even with no other"
                " run there. A feedback loop's units of one supplier must share a host."
            )
        if self.wants_admission and not stalled:
            yield f"It is queued on {self._around.broker}, which starts runs as it has room."

    def tick(self) -> None:
        now_s = self._around.clock.now_s
        for slot in list(self._refused_under):
            if _waits_its_turn(slot):
                self._note_accepted(slot)
            elif slot in self.refused:
                self._review_refusal(slot, now_s)
        copies = [slot.working for slot in self._slots if slot.working]
        if any(not copy.is_connected or not copy.host.reachable for copy in copies) or self._must_yield():
            self.start_over()
        elif self.phase == "waiting" and now_s >= self._retry_s and not self.wants_admission:
            if self.homeless() or any(self._doubts()):
                self._around.seats.give_back(self._job.id)
                self._around.seats.end_rest(self._job.id)  # a host's return will show that its stall is over
            else:
                seats, groups = self._around.seats, [slot.marks.group for slot in self._slots]
                self.wants_admission = seats.ask(self._job, groups, self._roster.rank, self._under_way)
            if self.wants_admission and self._under_way:
                self.reserve()  # it was admitted long ago
        elif self.phase == "reserving":
            for slot in self._largest_first():
                if slot.working is None:
                    self._place(slot)
                elif slot in self.pending and now_s - slot.working.placed_s > _REPLACE_S:
                    slot.history.lost_on.clear()  # the host that failed it may be free, and well again
                    self._place(slot)

    def _review_refusal(self, slot: Slot, now_s: float) -> None:
        refusals, group = self._around.refusals, slot.marks.group
        if any(offer is not host.offer for host, offer in self._refused_under[slot].items()):
            # The model may be open again. Its count is soon forgotten, unless a run is refused afresh.
            self._end_refusal(slot)
            return
        needs_turn = refusals.keep_counting(self._job.batch, group, now_s)
        is_due = slot in self._ask_again_s and now_s >= self._ask_again_s[slot]
        if is_due and (not needs_turn or refusals.take_turn(group.supplier, now_s)):
            del self._ask_again_s[slot]
            self._declined[slot].clear()

    def _end_refusal(self, slot: Slot) -> None:
        self.refused.discard(slot)
        self._reasons.pop(slot, None)
        if self._ask_again_s.pop(slot, None):
            self._declined[slot].clear()

    def _note_accepted(self, slot: Slot) -> None:
        self._end_refusal(slot)
        if self._refused_under.pop(slot, None):
            self._around.refusals.clear(self._job.batch, slot.marks.group)

    def _must_yield(self) -> bool:
        """Until a run has started, an earlier one may take its seats."""
        return not self._under_way and self._job.id in self._around.seats.line.outranked

    def _largest_first(self) -> list[Slot]:
        return sorted(self._slots, key=lambda slot: -len(slot.marks.group.spec.units))

    def reserve(self) -> None:
        self.wants_admission = False
        self._asked_s = self._around.clock.now_s
        self.phase, self.pending = "reserving", set(self._slots)
        for slot in self._largest_first():
            self._place(slot)

    def _place(self, slot: Slot) -> None:
        hosts, avoided = self._around.hosts, self._avoided(slot)
        if self.phase != "reserving":
            return
        if candidates := self._draw(slot) or hosts.candidates(slot.marks.group, avoided):
            host = self._choose(slot, candidates)
            if host is None:
                self._cramped = True
                self.start_over()
                return
            if slot.working and slot.working.host is host:
                slot.working.placed_s = self._around.clock.now_s
                return
            if slot.working:
                self._roster.release(slot.working)
            self._roster.reserve(slot, host, Role.WORKING, urgent=False)
        elif not self._under_way and (refusal := self._suppliers_refusal(slot)):
            self._note_refusal(slot, refusal.reason)
        elif self._under_way:  # its hosts are asked until they relent
            self._ask_again_later(slot)
        else:
            self.start_over()

    def _suppliers_refusal(self, slot: Slot) -> Declined | None:
        """None if a host that is away may yet take the group."""
        refusals = self._refusals(slot)
        has_others = self._around.hosts.may_take_later(slot.marks.group, refusals)
        return next((each for each in refusals.values() if each.closed or not has_others), None)

    def _note_refusal(self, slot: Slot, reason: str) -> None:
        """A model may be closed only briefly, or its hosts' new offers may be on the way."""
        group, now_s = slot.marks.group, self._around.clock.now_s
        sentence = f"{group.supplier} refused the run: {printable(reason[:500]).rstrip('.')}."
        if self._around.refusals.is_final(self._job.batch, group, now_s):
            self.refusal = Failure(0, slot.marks.index, sentence)
            return
        self._reasons[slot] = sentence
        self._ask_again_later(slot)

    def _ask_again_later(self, slot: Slot) -> None:
        self.refused.add(slot)
        self._ask_again_s[slot] = self._around.clock.now_s + ASK_AGAIN_S
        self._refused_under[slot] = {host: host.offer for host in self._declined[slot]}
        self.start_over()

    def _draw(self, slot: Slot) -> list[Host]:
        """Only for a first try, and if no host was dealt. It leaves out those that the run has."""
        if (
            slot.working
            or slot.history.lost_on
            or slot.marks.votes.barred
            or self._declined[slot]
            or self._cramped
            or self._wished_host(slot)
        ):
            return []
        drawn = draw(self._around.hosts, slot.marks.group, self._around.clock.now_s, self._homes(slot))
        used = {other.working.host for other in self._slots if other.working} if drawn else ()
        return [host for host in drawn if host not in used]

    def _choose(self, slot: Slot, candidates: list[Host]) -> Host | None:
        """A host on which the group fits beside those of this run that are there."""
        hosts, beside = self._around.hosts, defaultdict[Host, list[Group]](list)
        for other in self._slots:
            if other.working and other is not slot:
                beside[other.working.host].append(other.marks.group)
        roomy = [h for h in candidates if not beside[h] or h.could_hold(slot.marks.group, *beside[h])]
        if not roomy:
            return None
        if self._cramped:
            return hosts.random.choice(roomy)
        wished, now_s = self._wished_host(slot), self._around.clock.now_s
        self._untried.discard(slot)
        group, homes = slot.marks.group, self._homes(slot)
        return hosts.choose(group, roomy, slot.history.lost_on, now_s, dealt=wished, homes=homes)

    def _homes(self, slot: Slot) -> list[Host]:
        is_large = self._job.batch_runs >= home_hosts.LEAST_RUNS
        return self._around.hosts.homes.of(slot.marks.group.supplier) if is_large else []

    def _wished_host(self, slot: Slot) -> str:
        return self._roster.wished_host(slot, Role.WORKING, slot in self._untried)

    def start_over(self) -> None:
        self._roster.release_all()
        if not self._under_way:
            self._around.seats.give_back(self._job.id)
        self._seatless.clear()
        self.wants_admission = False
        self.phase, self._retry_s = "waiting", self._around.clock.now_s + _RETRY_S

    def receive(self, copy: Copy, message: FromCopy) -> None:
        slot = copy.slot
        if isinstance(message, Reserved):
            self._note_accepted(slot)
        match message:
            case Reserved(granted=True):
                self.pending.discard(slot)
                self._seatless.discard(slot)
                self.phase = "reserving" if self.pending else "placed"
            case Reserved(seatless=True):
                self.pending.add(slot)
                self._seatless.add(slot)
            case Reserved():
                self.pending.add(slot)
                self._seatless.discard(slot)
            case Declined():
                self._declined[slot][copy.host] = copy.host.offer, message
                self._place(slot)
            case Lost():
                slot.history.lost_on[copy.host] += 1
                if self._under_way:
                    self.refused.add(slot)
                self.start_over()
