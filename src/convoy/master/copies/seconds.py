"""Keeps a second copy of every group, which gives its rows again so that they can be saved.

It starts at row 0, has no scouts, and takes only released rows. It goes to a host whose vote those rows lack,
however long it must wait there. A group that may have only one instance is *alone*: its rows become drafts,
and its second copy follows when there is room, at the latest after the last step.

While a new second copy replays, an *interim* one can keep saving going. That is the old second copy, if it is
only leaving its host. Or it is a twin: a copy of a pure working copy, from an image at a step that two copies
have given. See journal/two-copies.md.

If no host has a group's platforms by the last row, its second copy may have other ones. Equal rows confirm
the run all the same, and other rows count only against those platforms. But those of a host that
`disputes` the group's platform count as any others do.
"""

from collections import Counter
from collections.abc import Callable

from convoy.master.copies import failure, losses, voters
from convoy.master.copies.copy import Copy, Slot
from convoy.master.copies.differences import Differences
from convoy.master.copies.feeder import Feeder
from convoy.master.copies.mishaps import Mishap
from convoy.master.copies.pairing import Pairing
from convoy.master.copies.roster import Roster
from convoy.master.copies.table import Event, Role
from convoy.master.exact.marks import Stage
from convoy.master.exact.run import ExactRun
from convoy.master.placement import disputes, moves, repinning
from convoy.master.placement.drawing import draw
from convoy.master.placement.host import DEAD_S, UNREACHABLE_S, Host
from convoy.master.runlog import ExchangeRecord
from convoy.master.surroundings import Surroundings
from convoy.scenario.model.plan import Group
from convoy.wire.formats.records import Job
from convoy.wire.messages.stepping import SNAPSHOT_MARGIN_STEPS, Start

_REST_S, _BLOCK_STEPS = 0.5, 4096  # between its blocks, each an exchange, unless so many steps wait
_MAKE_ROOM_S = 1.0  # after the last step, a run's spare copies end once a second one has waited so long
_ELSEWHERE_S = 5.0  # and another host is asked after this
_LONGEST_RETRY_S = 5.0
_TROUBLE_FROM_LOSSES = 3
_RESTS_A_REPLAY = 4
_TWIN_FROM_S = 1.0  # of CPU that a second copy has yet to replay
_TWIN_AGAIN_S = 10.0
_LEAVING_S = 60.0  # a draining host keeps an interim copy no longer


class Seconds:
    """Starts, feeds and replaces the second and interim copies of one run."""

    def __init__(
        self, exact: ExactRun, roster: Roster, feeder: Feeder, around: Surroundings,
        exchange: ExchangeRecord, differences: Differences, job: Job,
    ) -> None:  # fmt: skip
        self.may_restore: Callable[[Slot], bool] = lambda slot: False  # the CopySupervisor's
        self._job = job
        self._exact = exact
        self._roster = roster
        self._feeder = feeder
        self._hosts, self._clock = around.hosts, around.clock
        self._seating, self._seats = around.seating, around.seats
        self._exchange = exchange
        self._differences = differences
        self.pairing = Pairing(exact, around.hosts, differences)
        # How far these have come under earlier masters may not be on record.
        self._inherited_lines = {
            s: (s.working_line, s.second_line) for s in roster.slots if exact.stored_step > 0
        }
        self._fed_steps: dict[Stage, int] = {}  # what each had released at the last feeding for that
        self._step, self.moved_s = self.step, self._clock.now_s  # when that last changed

    @property
    def step(self) -> int:
        """The last step that two lines of every group have given."""
        return max(min([self._exact.end_step, *(slot.marks.repeated for slot in self._roster.slots)]), 0)

    def _lacks_rows(self, slot: Slot) -> bool:
        return slot.marks.repeated < self._exact.read_step(slot.marks)

    def is_owed(self, slot: Slot) -> bool:
        """Whether the run has all its rows, and waits for this group's to be given again."""
        return self._exact.is_computed and self._lacks_rows(slot)

    def remaining_s(self) -> float:
        """For how long the run is likely to go on after its last step."""
        return max(
            ((slot.marks.real if slot.second else self._exact.end_step) - reached_step(slot))
            * slot.step_cost_s
            for slot in self._roster.slots
        )

    def standstill(self, slot: Slot) -> str | None:
        """Why the group's second copy gets no further, if its worker is stuck and saving waits for it."""
        return None if slot.interim and not self._exact.is_computed else failure.stuck(slot.second)

    def lacks_host(self, slot: Slot) -> bool:
        """For a group that `is_owed`."""
        copy = slot.second
        if slot.seconding.trouble or failure.stuck(copy):
            return True
        if copy is None or copy.host.quiet_s >= UNREACHABLE_S:
            return not (self.pairing.candidates(slot) or self.pairing.probing(slot))
        is_in_line = copy.host.name != slot.last_host and _is_full(copy.host, slot.marks.group)
        return (
            copy.is_queued
            and not is_in_line
            and copy.host.answered_s - slot.seconding.queued_s >= _ELSEWHERE_S
        )

    def needs_host(self, slot: Slot) -> bool:
        """Whether a draining host must keep the working copy, lest it stop before it has run the second."""
        group, second = slot.marks.group, slot.second
        if slot.marks.repeated >= self._exact.end_step:
            return False
        if self._exact.is_computed and slot.working and slot.working.host.rations(group):
            return second is None or second.is_queued  # lest another run get its seat
        return second is None and not self._hosts.would_take(group)

    def stand_in(self, slot: Slot) -> Copy | None:
        """The second copy, if it could do the working copy's job."""
        copy = slot.second
        if (
            not copy
            or copy.moved
            or copy.has_shared_a_wait
            or not copy.is_unbroken
            or copy.host.load.draining
        ):
            return None
        return copy if copy.host.reachable and copy.stream.attached and copy.is_connected else None

    # Votes

    def _review_voters(self, slot: Slot) -> None:
        only = voters.only(slot, self._hosts, self._exact)
        self._exact.note_only_host(slot.marks, None if only and self._differences.parties(slot) else only)

    def review_lone_hosts(self) -> None:
        """Call it before rows are saved, since another host may have come."""
        for slot in self._roster.slots:
            if slot.marks.votes.only:
                self._review_voters(slot)

    # Places

    def tick(self) -> None:
        for slot in self._roster.slots:
            self._differences.review(slot)
            self._review_voters(slot)
            if self._is_owed_by_working_line(slot):
                self._change_lines(slot)
            if slot.interim:
                self._tend_interim(slot.interim)
            if slot.second:
                self._tend(slot.second)
            if not slot.second and self._lacks_rows(slot) and self._may_place(slot):
                self._place(slot)
            if self._needs_twin(slot):
                self._start_twin(slot)
            self._feed_both(slot)
        if self._exact.is_computed and any(map(self._has_waited, self._roster.slots)):
            self._give_up_spare_places()
        if self._step != (step := self.step):
            self._step, self.moved_s = step, self._clock.now_s

    def _may_place(self, slot: Slot) -> bool:
        state, now_s = slot.seconding, self._clock.now_s
        return now_s >= state.retry_s and (now_s >= state.resting_s or self._exact.is_computed)

    def _has_waited(self, slot: Slot) -> bool:
        since_s = slot.seconding.queued_s
        return bool(slot.second and slot.second.is_queued) and self._clock.now_s - since_s >= _MAKE_ROOM_S

    def _give_up_spare_places(self) -> None:
        """A second copy may wait for one of them, or for that of another run's copy that does."""
        for slot in self._roster.slots:
            self._make_room(slot)
            if slot.second and not self._lacks_rows(slot):
                self._roster.retire(slot.second)

    def _is_owed_by_working_line(self, slot: Slot) -> bool:
        """As when the last row came before a rebuilt working copy had caught up."""
        given, step = slot.marks.given, self._exact.read_step(slot.marks)
        return given.get(slot.second_line, -1) >= step > given.get(slot.working_line, -1) and self.is_owed(
            slot
        )

    def _change_lines(self, slot: Slot) -> None:
        for copy in filter(None, (slot.second, slot.interim, slot.successor)):
            self._roster.release(copy)
        slot.swap_lines()
        self._place(slot)
        self._make_room(slot)

    def _place(self, slot: Slot) -> None:
        if self._exact.is_computed:
            self._reserve(slot, self._draw(slot) or self.pairing.candidates(slot))
            if not slot.second and self._awaits_a_probe(slot):
                self._give_up_spare_places()
            if not slot.second:
                self._try_other_platforms(slot)
        elif slot.working or slot.marks.real >= self._exact.end_step:
            drawn = self._with_room(slot, self._draw(slot))
            hosts = drawn or self._with_room(slot, self._willing(slot))
            slot.is_alone = not hosts
            self._reserve(slot, hosts)

    def _awaits_a_probe(self, slot: Slot) -> bool:
        """One that puts its model on offer, there or on another host. It may need the run's seats."""
        working = slot.working
        return bool((working and not working.host.runs(slot.marks.group)) or self.pairing.probing(slot))

    def _with_room(self, slot: Slot, hosts: list[Host]) -> list[Host]:
        """Those on which one more copy of the group would be in nobody's way.

        A model that reaches a server or a shared path may hold a licence. Only `seats` say how many it has.
        """
        group = slot.marks.group
        return [
            host
            for host in hosts
            if not (host.lacks_room(group) or host.has_uncounted_licences(group))
            and (not host.rations(group) or self._has_seats(host, group, one_more=True))
        ]

    def _has_seats(self, host: Host, group: Group, one_more: bool) -> bool:
        return self._seating.can_spare(host, group, one_more) and not self._seats.is_awaited(self._job.id)

    def _try_other_platforms(self, slot: Slot) -> None:
        found = repinning.alternatives(self._job, slot.marks.group, self._hosts)
        groups = {host: group for host, group in found if group not in slot.seconding.unlike}
        self._reserve(slot, self.pairing.of_use(slot, groups) or list(groups), moved=groups)

    def note_unlike(self, copy: Copy) -> None:
        """A copy on other platforms has given other rows."""
        assert copy.moved
        copy.slot.seconding.unlike.append(copy.moved)
        self._roster.release(copy)

    def _draw(self, slot: Slot) -> list[Host]:
        """Only for a first try."""
        if slot.seconding.lost_on or self._differences.open(slot):
            return []
        group, now_s, name = slot.marks.group, self._clock.now_s, self._roster.wished_host(slot, Role.SECOND)
        dealt = [self._hosts[name]] if name in self._hosts.heard else []
        drawn = [
            h for h in dealt if h.supplier == group.supplier and h.takes(group) and not h.lacks_room(group)
        ]
        drawn = drawn or draw(self._hosts, group, now_s)
        return self.pairing.of_use(slot, (host for host in drawn if voters.is_able(slot, host)))

    def _willing(self, slot: Slot) -> list[Host]:
        """Before the last step."""
        return [host for host in self.pairing.candidates(slot) if host.takes(slot.marks.group)]

    def _shunned(self, slot: Slot, candidates: list[Host]) -> Counter[Host]:
        """An open model can feel a machine or a disk that the working copy's host shares."""
        first, group = self._roster.last_host(slot), slot.marks.group
        near = (host for host in candidates if first and host.is_beside(first) and not host.contains(group))
        return losses.but_for_one_at(self._home(slot), slot.seconding.lost_on) + Counter(near)

    def _home(self, slot: Slot) -> str:
        return slot.homes.get(slot.second_line, "") if self.may_restore(slot) else ""

    def _reserve(
        self, slot: Slot, candidates: list[Host], urgent: bool = False, moved: dict[Host, Group] | None = None
    ) -> None:
        state = slot.seconding
        if candidates:
            if slot.marks.given.get(slot.second_line, -1) >= self.pairing.gap(slot):
                slot.second_line = slot.new_line  # its snapshots rest on one host's word
            shunned, now_s = self._shunned(slot, candidates), self._clock.now_s
            host = self._hosts.choose(slot.marks.group, candidates, shunned, now_s, True, self._home(slot))
            group = moved[host] if moved else disputes.rivals_group(slot.marks.group, host, self._hosts)
            copy = self._roster.reserve(slot, host, Role.SECOND, urgent, group.spec if group else None)
            copy.moved, copy.is_queued, state.queued_s = group, True, state.queued_s or now_s
            copy.is_trial = bool(moved)
            if urgent:
                self.note_granted(copy)

    def note_granted(self, copy: Copy) -> None:
        if copy.is_queued:
            copy.is_queued, copy.is_waiting, copy.slot.seconding.queued_s = False, True, 0.0
            self._make_room(copy.slot)
            self._start_in_time(copy)

    def _start_in_time(self, copy: Copy) -> None:
        slot = copy.slot
        if self._clock.now_s >= slot.started_s + self._roster.apart_s(copy):
            copy.is_waiting = False
            has_begun = slot.marks.given.get(copy.line, 0) > 0 or copy.line in self._inherited_lines.get(
                slot, ()
            )
            has_snapshots = has_begun and not copy.moved
            if self.may_restore(slot) and not copy.moved:
                copy.source = self._roster.keeps.source(copy, self._exact.stored_step, must_be_pure=False)
            sound_step = self.pairing.gap(slot) - 1 + SNAPSHOT_MARGIN_STEPS
            self._start(copy, min(self._exact.stored_step, sound_step) * has_snapshots)

    def _start(self, copy: Copy, snapshot_step: int) -> None:
        """It may go on from a snapshot of its line up to about that step."""
        slot = copy.slot
        snapshots = self.may_restore(slot)
        start = Start(copy.name, copy.stream.turn, snapshots, self._exchange.beginnings[slot.marks.index])
        start.snapshot_step = max(snapshot_step - SNAPSHOT_MARGIN_STEPS, 0) * snapshots
        copy.may_restore = start.snapshot_step > 0 or bool(copy.source)
        if copy.may_restore and not self._exact.is_computed:  # it hurries only until saving can go on
            given_step = max(slot.marks.agreed, slot.marks.given.get(copy.vote, -1))
            start.held_step = copy.hurried_step = given_step + 1
        start.second_chance = start.snapshot_step > 0 and not (copy.is_twin or slot.seconding.losses)
        self._roster.send(copy, start)

    def _tend(self, copy: Copy) -> None:
        slot, host, exact = copy.slot, copy.host, self._exact
        if host.quiet_s >= DEAD_S and (
            copy.moved or any(each.steady for each in self.pairing.candidates(slot))
        ):
            self._roster.release(copy)
        elif exact.is_computed and not self._lacks_rows(slot) and not self._may_go_on(slot):
            self._roster.retire(copy)
        elif copy.has_shared_a_wait:
            self._begin_again(copy)
        elif self.pairing.adds_nothing(copy):
            if self.pairing.is_spoilt_by_its_past(copy):
                slot.renew_line(copy)
            self._roster.release(copy)
        elif not exact.is_computed and self._is_in_the_way(copy):
            self._roster.release(copy)
            slot.is_alone, slot.seconding.resting_s = True, self._clock.now_s + _LONGEST_RETRY_S
        elif copy.is_queued:
            self._tend_queued(copy)
        elif copy.is_waiting and not copy.is_connected:
            self._roster.release(copy)  # its host has forgotten the place
        elif copy.is_waiting:
            self._start_in_time(copy)
        elif exact.is_computed and is_ahead(copy):  # it has taken steps that the run never will
            self._roster.release(copy)
        elif not copy.is_connected:
            if host.connected:
                self._roster.attach(copy)
        elif not exact.is_computed:
            self._move_if_due(copy)

    def _begin_again(self, copy: Copy) -> None:
        """See `ageing`. If waits keep coming, such replays take only a part of the time."""
        slot, state = copy.slot, copy.slot.seconding
        slot.renew_line(copy)
        self._roster.release(copy, spent_lines=(copy.line,))
        now_s, replay_s = self._clock.now_s, slot.marks.real * slot.step_cost_s
        state.resting_s, state.again_s = state.again_s, max(state.again_s, now_s) + _RESTS_A_REPLAY * replay_s

    def _may_go_on(self, slot: Slot) -> bool:
        """A failure is tried again, and may pass. But no seat is kept for that, but the failed group's."""
        failure = self._exact.failure()
        return failure is not None and (failure.group == slot.marks.index or not slot.is_alone)

    def _move_if_due(self, copy: Copy) -> None:
        """Off a host that drains or lags, or is needlessly near the working copy."""
        slot, here, now_s = copy.slot, copy.host, self._clock.now_s
        nearness = slot.working.nearness if slot.working else lambda host: 0
        leaves = moves.is_due(here, copy.is_worth_moving)
        has_others = len(self._hosts.by_supplier[here.supplier]) > 1
        parts = has_others and nearness(here) and now_s >= slot.seconding.parting_s
        if not (leaves or parts) or (slot.interim and not here.load.draining):
            return
        slot.seconding.parting_s = now_s + 1.0  # a search of all its supplier's hosts is costly
        others = [host for host in self._willing(slot) if host is not here and host.slow_until_s <= now_s]
        if leaves:
            others = moves.destinations(copy.name, here, self._willing(slot), now_s)
        if not here.load.draining:
            most, tried = nearness(here) - (not leaves), slot.seconding.lost_on
            others = [host for host in others if nearness(host) <= most and host.steady and not tried[host]]
        if (roomy := self._with_room(slot, others)) and not slot.interim and copy.stream.attached:
            self._roster.make_interim(copy)
            self._reserve(slot, moves.drawn(here, roomy, self._hosts.random, now_s))
        elif others and here.load.draining:
            self._roster.retire(copy)

    def _is_in_the_way(self, copy: Copy) -> bool:
        host, group = copy.host, copy.slot.marks.group
        return host.runs(group) and host.rations(group) and not self._has_seats(host, group, one_more=False)

    def _tend_queued(self, copy: Copy) -> None:
        slot, host, is_computed = copy.slot, copy.host, self._exact.is_computed
        unseated = self._seating.lacks_seats(host.supplier, copy.name)
        if not copy.is_connected:
            self.replace(copy)
            if self.is_owed(slot):  # at once, or a queued run would get its seat
                self._reserve(slot, self.pairing.candidates(slot))
        elif is_computed and (unseated or host.name == slot.last_host):  # for the place that its run gives up
            self._make_room(slot)
        elif host.answered_s - copy.placed_s >= _ELSEWHERE_S:
            others = (each for each in self.pairing.candidates(slot) if each is not host)
            if not is_computed or any(not _is_full(each, slot.marks.group) for each in others):
                self._roster.release(copy)

    def _make_room(self, slot: Slot) -> None:
        """After the last step the working copy is of no more use, and may hold the only seat or licence."""
        if slot.working and self._exact.is_computed:
            self._roster.release(slot.working, hands_over=True)
            slot.gave_room = True
            if slot.successor:
                self._roster.release(slot.successor)

    def replace(self, copy: Copy) -> None:
        """The next comes at once, unless they keep being lost."""
        state = copy.slot.seconding
        state.lost_at_step = max(state.lost_at_step, copy.stream.done)
        self._roster.release(copy)
        state.lost_on[copy.host] += 1
        state.retry_s = self._clock.now_s + min(state.losses, _LONGEST_RETRY_S)
        state.losses += 1

    def note_mishap(self, copy: Copy, mishap: Mishap) -> None:
        """Only other rows count against the model, since it has taken all these steps before."""
        slot, state = copy.slot, copy.slot.seconding
        if copy.from_snapshot and state.losses >= _TROUBLE_FROM_LOSSES:
            slot.renew_line(copy)  # its snapshot may be what is wrong
        self.replace(copy)
        is_lasting = mishap.kind in ("withdrawn", "clock")  # it lacks a path, a server or a runner
        state.failed_on[copy.host, copy.host.session] += voters.TRIES if is_lasting else 1
        self._review_voters(slot)
        self._make_room(slot)
        has_tried_all = all(state.lost_on[host] for host in self.pairing.candidates(slot))
        if state.losses >= _TROUBLE_FROM_LOSSES and self._exact.is_computed and has_tried_all:
            state.trouble = failure.not_repeated(slot.marks, state.losses, copy.host.name, mishap)
        elif self.is_owed(slot):  # at once, or a queued run would get its seat
            self._reserve(slot, self.pairing.candidates(slot), urgent=mishap.event is not Event.DECLINED)

    # Interim copies

    def _needs_twin(self, slot: Slot) -> bool:
        second, working = slot.second, slot.working
        if slot.interim or slot.is_impure or not (second and second.stream.attached and working):
            return False
        image_step = min(self._roster.image_step(slot), slot.marks.agreed)
        return (
            (image_step - second.stream.done) * slot.step_cost_s >= _TWIN_FROM_S
            and self._clock.now_s >= slot.seconding.twin_s
            and not (self._exact.is_complete or self._differences.open(slot))
            and self.may_restore(slot)
        )

    def _start_twin(self, slot: Slot) -> None:
        assert slot.working
        group, own, now_s = slot.marks.group, slot.working.host, self._clock.now_s
        hosts = losses.candidates(slot, self._hosts, now_s)
        hosts = [h for h in hosts if h is own or (h.offer.shares_vault and own.offer.shares_vault)]
        if hosts := self._with_room(
            slot, [h for h in hosts if slot.trusts_twin_on(h, slot.marks.agreed + 1)]
        ):
            slot.seconding.twin_s = now_s + _TWIN_AGAIN_S
            host = self._hosts.choose(group, hosts, slot.seconding.lost_on, now_s)
            self._start(self._roster.reserve(slot, host, Role.INTERIM, urgent=True), slot.marks.agreed)

    def _tend_interim(self, copy: Copy) -> None:
        slot, second = copy.slot, copy.slot.second
        if not copy.is_twin:
            moves.note_leaving(copy.host)
        is_overtaken = copy.stream.attached and reached_step(slot) >= copy.stream.done
        is_overdue = copy.host.load.draining and self._clock.now_s - copy.placed_s >= _LEAVING_S
        is_gone = not (copy.is_connected and copy.host.reachable)
        is_needless = self._exact.is_complete or (is_overtaken and second is not None)
        is_partial = copy.is_twin and not slot.trusts_twin_on(copy.host, slot.marks.agreed + 1)
        if is_gone or is_overdue or is_partial or copy.has_shared_a_wait or self._is_in_the_way(copy):
            self._roster.release(copy)
        elif is_needless:
            self._roster.retire(copy)

    # Steps

    def note_repeated(self, copy: Copy) -> None:
        state = copy.slot.seconding
        if copy.role is Role.SECOND and copy.stream.done > state.lost_at_step:
            state.trouble = None
            if state.failed_on.pop((copy.host, copy.host.session), 0) >= voters.TRIES:
                state.failed_on.clear()  # all had failed, so the others may have recovered too
            if not self._exact.is_computed and copy.stream.done >= self._exact.saved_step:
                state.losses = 0
                state.lost_on.clear()
        self._feed(copy)

    def note_released(self, stage: Stage) -> None:
        """Call it when the stage may have released rows. Ticks pass on whatever this leaves."""
        # A master's first rows wait for no others.
        fed_step = self._fed_steps.get(stage, self._exact.saved_step - _BLOCK_STEPS)
        if fed_step < stage.released >= min(fed_step + _BLOCK_STEPS + 1, self._exact.end_step):
            self._fed_steps[stage] = stage.released
            for marks in stage.groups:
                self._feed_both(self._roster.slots[marks.index])

    def _feed_both(self, slot: Slot) -> None:
        for copy in filter(None, (slot.second, slot.interim)):
            self._feed(copy)

    def _feed(self, copy: Copy) -> None:
        marks, sent = copy.slot.marks, copy.stream.sent
        limit = self._exact.repeatable_step(marks)
        is_urgent = limit >= min(self._exact.end_step, sent + _BLOCK_STEPS)
        if copy.stream.done < copy.hurried_step:  # further steps would delay the recovery of other runs
            self._feeder.feed(copy, min(limit, copy.hurried_step))
        elif sent < limit and (is_urgent or self._clock.now_s >= copy.level_s + _REST_S):
            self._feeder.feed(copy, limit)
            if copy.stream.sent > sent and copy.stream.sent + _BLOCK_STEPS > limit:
                copy.level_s = self._clock.now_s


def _is_full(host: Host, group: Group) -> bool:
    return host.runs(group) and host.lacks_room(group)


def reached_step(slot: Slot) -> int:
    """How far the group's second computation has come."""
    return slot.second.stream.done if slot.second else slot.marks.repeated


def is_ahead(copy: Copy) -> bool:
    """Whether a second copy has rows that a new master has yet to get from the working copy."""
    return copy.stream.sent > copy.slot.marks.checked
