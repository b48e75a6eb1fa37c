"""Has every group computed a second time, from the same inputs, before its run may finish.

No probe can show that a model repeats itself, and no master can know that nothing disturbed it. So a second
copy, which has no scouts and no image of the first, must give each row again. Where there is room it starts
early, follows closely, is compared before rows are saved, and stands in if the working copy is lost. A group
that has no room, or next to no cost, gets it once the last row is saved. See journal/computing-twice.md.

If no host has a group's platforms by the last row, its second copy may have other ones. Equal rows confirm
the run all the same, and other rows count only against those platforms.
"""

from collections import Counter
from collections.abc import Callable, Iterator

from convoy.master.copies import failure
from convoy.master.copies.ageing import AGE_S
from convoy.master.copies.copy import Copy, Slot
from convoy.master.copies.differences import Differences
from convoy.master.copies.feeder import Feeder
from convoy.master.copies.mishaps import Mishap
from convoy.master.copies.roster import Roster
from convoy.master.copies.table import Event, Role
from convoy.master.copies.trailing import Trailing
from convoy.master.exact.run import ExactRun
from convoy.master.exact.sheet import Past, Sheet
from convoy.master.placement import repinning
from convoy.master.placement.drawing import draw
from convoy.master.placement.host import DEAD_S, SUSPECT_S, UNREACHABLE_S, Host
from convoy.master.runlog import ExchangeRecord, RunLog
from convoy.master.surroundings import Surroundings
from convoy.scenario.model.interface import CELL_BYTES
from convoy.scenario.model.plan import Group
from convoy.wire.formats.records import Job
from convoy.wire.messages.seat_times import LEAVING_S
from convoy.wire.messages.stepping import Start

_EARLY_FROM_S = SUSPECT_S  # a group that replays sooner than a death is noticed waits for the last row
_TIMED_FROM_S = 0.01  # of CPU. Until then its probe says more than its first, cold steps
_EARLY_MEMORY_SHARE = 0.5  # early copies leave the rest of a host to recoveries and queued runs
_EARLY_SEAT_SHARE, _YIELD_SEAT_SHARE = 0.5, 0.75  # likewise of seats; they are ended beyond the second
_EARLY_TRIES = 3
_OFFERING_S = 30.0  # a host may come so long before its models do
_REST_S = 0.4  # between its blocks, each of which costs an exchange
_WINDOW_BYTES = 8 << 20  # of saved rows, in memory for each replay or cohort
_GATHER_S = 2.0  # a cohort waits for copies that are still starting until none has come for so long
_MAKE_ROOM_S = 1.0  # a second copy that has no place elsewhere by then takes the working copy's
_ELSEWHERE_S = 5.0  # if that is gone, another host is asked after this
_LONGEST_RETRY_S = 5.0
_TROUBLE_FROM_LOSSES = 3


class _Cohort(Past):
    """Saved rows for replays that keep together, so that the log is read once for all a run's groups."""

    def __init__(self, exact: ExactRun, log: RunLog, members: list[Copy]) -> None:
        super().__init__(exact.plan, log)
        self._members = members
        self.done_step = 0  # of its slowest member, at the last `review`

    @property
    def members(self) -> list[Copy]:
        return [copy for copy in self._members if copy.role is Role.SECOND and copy.stream.past is self]

    def review(self) -> bool:
        """Whether its slowest member has moved on."""
        before = self.done_step
        self.done_step = min((copy.stream.done for copy in self.members), default=before)
        return self.done_step > before

    def _from(self, done_step: int) -> Sheet:
        return super()._from(self.done_step)

    def forget(self) -> None:
        """Its other members still need the rows."""


class Repeats:
    """Starts, feeds and replaces the second copies of one run."""

    def __init__(
        self, exact: ExactRun, log: RunLog, roster: Roster, feeder: Feeder, around: Surroundings,
        exchange: ExchangeRecord, differences: Differences, job: Job,
    ) -> None:  # fmt: skip
        self.may_restore: Callable[[Slot], bool] = lambda slot: False  # the CopySupervisor's
        self._job = job
        self._exact = exact
        self._log = log
        self._roster = roster
        self._feeder = feeder
        self._hosts, self._clock, self._seating = around.hosts, around.clock, around.seating
        self._exchange = exchange
        self._differences = differences
        self._row_bytes = max(exact.plan.row_cells * CELL_BYTES, 1)
        self._cohort: _Cohort | None = None  # at most one, as it holds whole rows. Latecomers read alone.
        self._trailing = Trailing(exact, roster.slots, differences, around.clock)
        self.compared_step = self._trailing.compared_step
        self._begun_s = self._clock.now_s  # copies that it adopts then may be early...
        self._complete_s = float("inf")  # ...and those that are placed before then are
        self._gathered_s = float("-inf")  # when a copy last came to wait for one
        self._rivals_gone_s = float("-inf")  # when the copies that gave way will have ended
        self._step, self.moved_s = self.step, self._clock.now_s  # when that last changed

    @property
    def step(self) -> int:
        """The last step that every group has given twice."""
        end_step = self._exact.end_step
        unfinished = (slot for slot in self._roster.slots if slot.marks.repeated < end_step)
        return max(min([end_step, *map(reached_step, unfinished)]), 0)

    def is_owed(self, slot: Slot) -> bool:
        """Whether the run has all its rows, and waits for this group's to be given again."""
        return self._exact.is_complete and slot.marks.repeated < self._exact.end_step

    def remaining_s(self) -> float:
        """For how long the run is likely to go on after its last row is saved."""
        exact = self._exact
        return max(
            ((exact.saved_step if slot.second else exact.end_step) - reached_step(slot)) * slot.step_cost_s
            for slot in self._roster.slots
        )

    def lacks_host(self, slot: Slot) -> bool:
        """For a group that `is_owed`."""
        copy = slot.second
        if slot.repeating.trouble or failure.stuck(copy):
            return True
        if copy is None or copy.host.quiet_s >= UNREACHABLE_S:
            return not self._candidates(slot)
        return copy.is_queued and copy.host.answered_s - slot.repeating.queued_s >= _ELSEWHERE_S

    def needs_host(self, slot: Slot) -> bool:
        """Whether a draining host must keep the working copy, lest it stop before it has run the second.

        Beyond a lowered limit, only that copy's own seats can serve. `_tend_queued` frees them when it may.
        """
        group, second = slot.marks.group, slot.second
        if slot.marks.repeated >= self._exact.end_step:
            return False
        if self._exact.is_complete and slot.working and slot.working.host.rations(group):
            return second is None or second.is_queued
        return second is None and not self._hosts.would_take(group)

    def stand_in(self, slot: Slot) -> Copy | None:
        """The second copy, if it could do the working copy's job."""
        copy = slot.second
        if not copy or copy.moved or copy.from_snapshot or copy.host.load.draining:
            return None
        is_ready = _is_parked(copy) or (copy.stream.attached and copy.is_connected)
        return copy if copy.host.reachable and is_ready else None

    def starting(self, slot: Slot) -> Copy | None:
        """The second copy, if it only has to begin its turn before it can stand in."""
        copy = slot.second
        if not copy or copy.is_queued or copy.moved or copy.from_snapshot:
            return None
        return copy if copy.host.reachable and not copy.host.load.draining else None

    def would_keep(self, slot: Slot, is_new: bool = True) -> bool:
        """Whether the group merits a second copy before its last row, and that would be in nobody's way.

        A model that calls on the system may hold a licence or a port. Its owner allows two instances only by
        vouching for its snapshots, which need an audit beside the restored copy.
        """
        copy = slot.working
        if slot.second or slot.repeating.losses >= _EARLY_TRIES or not copy:
            return False
        group = slot.marks.group
        step_cost_s = slot.step_cost_s if slot.cpu_s >= _TIMED_FROM_S else copy.host.step_cost_s(group)
        replay_s = max(step_cost_s * self._exact.end_step, copy.outlook.move_s if copy.outlook else 0.0)
        if replay_s < _EARLY_FROM_S:
            return False
        if not slot.purity.has_fallen and any(
            h.is_like(copy.host, group) for h in self._hosts.candidates(group)
        ):
            return False  # a sample may do
        if copy.host.rations(group):  # with images, it loses little if it must give its seats up again
            has_images = self.may_restore(slot) and self._roster.image_step(slot) > 0
            most_share = _EARLY_SEAT_SHARE if is_new else _YIELD_SEAT_SHARE
            return has_images and self._seating.taken_share(copy.host, group, is_new) <= most_share
        return group.exact_state or copy.host.is_self_contained(group)

    def delay_rebuild(self, slot: Slot) -> None:
        """Lest the replay that judges a second copy draw the same seed from the clock."""
        slot.history.retry_s = self._clock.now_s + AGE_S

    def give_way(self, to: Slot) -> None:
        """Before a group's error is believed: its supplier's early copies may hold the licence it lacks."""
        for slot in self._roster.slots if not self._exact.is_complete else ():
            group, copy = slot.marks.group, slot.second
            rival = slot is not to and group.supplier == to.marks.group.supplier
            if rival and copy and not copy.host.is_self_contained(group):
                self._roster.release(copy)
                slot.repeating.losses = max(slot.repeating.losses, _EARLY_TRIES)
                self._rivals_gone_s = self._clock.now_s + LEAVING_S
        to.history.retry_s = max(to.history.retry_s, self._rivals_gone_s)

    def tick(self) -> None:
        exact, now_s = self._exact, self._clock.now_s
        if exact.is_complete:
            self._complete_s = min(self._complete_s, now_s)
        for slot in self._roster.slots:
            if slot.second:
                self._tend(slot.second)
            elif self._clock.now_s < slot.repeating.retry_s or slot.successor or self._differences.open(slot):
                continue
            elif self.is_owed(slot):
                candidates = self._draw(slot) or self._candidates(slot)
                untried = [host for host in candidates if not slot.repeating.lost_on[host]]
                self._reserve(slot, self._sample_takers(slot, untried) or candidates)
                if not slot.second and slot.working and not slot.working.host.runs(slot.marks.group):
                    self._make_room(slot)  # for the probe that puts its model on offer again
                if not slot.second:
                    self._try_other_platforms(slot)
            elif not self._exact.is_complete and self.would_keep(slot) and _is_level(slot):
                self._reserve(slot, list(self._roomy(slot)))
        if self._cohort and self._cohort.members:
            self._cohort.review()  # its slowest member may have left
        elif self._exact.is_complete:
            self._cohort = None
            self._form_cohort()
        for slot in self._roster.slots:
            if slot.second:
                self.feed(slot.second)
        if self._step != (step := self.step):
            self._step, self.moved_s = step, self._clock.now_s

    def hurry(self, slot: Slot, restorer: Host, candidates: list[Host]) -> bool:
        """Starts the second copy that is to audit a restore, lest that take longer than a replay.

        False if the two would lack seats.
        """
        group = slot.marks.group
        if restorer.claims_seats(group) and self._seating.taken_share(restorer, group, True) >= 1:
            return False
        others = [host for host in candidates if host is not restorer]
        if others or restorer.claims_seats(group) or not restorer.rations(group):
            self._reserve(slot, others or candidates, urgent=True, is_awaited=True)
        return True

    def _try_other_platforms(self, slot: Slot) -> None:
        found = repinning.alternatives(self._job, slot.marks.group, self._hosts)
        groups = {host: group for host, group in found if group not in slot.repeating.unlike}
        if groups:
            self._reserve(slot, list(groups), moved=groups)

    def note_unlike(self, copy: Copy) -> None:
        """A copy on other platforms has given other rows."""
        assert copy.moved
        copy.slot.repeating.unlike.append(copy.moved)
        self._roster.release(copy)

    def _draw(self, slot: Slot) -> list[Host]:
        """Only for a first try, and if that costs the group no sample."""
        drawn = [] if slot.repeating.lost_on else draw(self._hosts, slot.marks.group, self._clock.now_s)
        return self._sample_takers(slot, drawn) if self._lacks_only_sample(slot) else drawn

    def _candidates(self, slot: Slot) -> list[Host]:
        """A draining host finishes what it has begun, if no other can."""
        group = slot.marks.group
        willing, hosts = self._hosts.candidates(group), self._hosts.by_supplier[group.supplier]
        if any(not slot.repeating.lost_on[host] for host in willing):
            return willing
        return [host for host in hosts if host.reachable and host.runs(group) and not host.load.disk_failed]

    def _roomy(self, slot: Slot) -> Iterator[Host]:
        for host in self._hosts.candidates(slot.marks.group):
            if host.name == slot.last_host and not (host.steady and host.is_self_contained(slot.marks.group)):
                continue
            wanted_bytes = host.load.reserved_bytes + host.demand(slot.marks.group)[1]
            if wanted_bytes <= _EARLY_MEMORY_SHARE * host.offer.memory_bytes:
                yield host

    def _reserve(
        self,
        slot: Slot,
        candidates: list[Host],
        urgent: bool = False,
        moved: dict[Host, Group] | None = None,
        is_awaited: bool = False,
    ) -> None:
        if self._exact.is_complete and slot.history.last_kind == "withdrawn":
            # One host has lacked a path or a server, and all but the working copy's may.
            own = [h for h in candidates if h.name == slot.last_host and not slot.repeating.lost_on[h]]
            candidates = own or candidates
        if candidates:
            # The working copy's host comes after the others, since it may be what is wrong.
            is_last_try = self._exact.is_complete or slot.repeating.losses >= _EARLY_TRIES - 1
            weight = 1 if is_last_try else _EARLY_TRIES  # an early copy should outlive that host
            shunned = slot.repeating.lost_on + Counter(
                {h: weight for h in candidates if h.name == slot.last_host}
            )
            host = self._hosts.choose(slot.marks.group, candidates, shunned, self._clock.now_s, orphan=True)
            group = moved[host] if moved else None
            copy = self._roster.reserve(slot, host, Role.SECOND, urgent, group.spec if group else None)
            copy.moved = group
            copy.is_queued, slot.repeating.queued_s = True, slot.repeating.queued_s or self._clock.now_s
            if urgent:
                copy.is_awaited = is_awaited
                self.note_granted(copy)

    def note_granted(self, copy: Copy) -> None:
        """Of snapshots it takes only images, in a line of its own, unless it comes to stand in."""
        if copy.is_queued:
            slot = copy.slot
            copy.is_queued, slot.repeating.queued_s = False, 0.0
            self._make_room(slot)
            beginning = self._exchange.beginnings[slot.marks.index]
            snapshots = self.may_restore(slot)
            start = Start(copy.name, copy.stream.turn, snapshots, beginning, moving=not copy.is_awaited)
            start.held_step = slot.marks.real * copy.is_awaited
            if snapshots and not copy.moved and self._sample_takers(slot, [copy.host]):
                copy.is_sample = copy.may_restore = slot.purity.is_tried = True
                copy.repeats, start.replay_s = False, slot.step_cost_s * self._exact.end_step
            elif snapshots and not (copy.moved or copy.is_awaited):
                start.line, start.image_step = slot.repeating.line, self._roster.image_step(slot)
                copy.may_restore = start.image_step > 0
            self._roster.send(copy, start)

    def _lacks_only_sample(self, slot: Slot) -> bool:
        exact, purity = self._exact, slot.purity
        stretch = purity.is_known(exact.end_step) and not purity.is_tried and self._roster.stretch(slot)
        return bool(stretch and exact.is_complete and stretch[1] <= exact.end_step)

    def _sample_takers(self, slot: Slot, candidates: list[Host]) -> list[Host]:
        return slot.purity.takers(candidates, slot.marks.group) if self._lacks_only_sample(slot) else []

    def _follow_sample(self, copy: Copy) -> None:
        slot, stretch = copy.slot, self._roster.stretch(copy.slot)
        assert stretch
        if copy.restored_step == 0:  # it found no image, so it takes all the steps
            copy.is_sample, copy.repeats = False, True
        elif copy.restored_step == stretch[0] and copy.stream.done < stretch[1]:
            self._feeder.feed(copy, stretch[1])
        elif copy.restored_step == stretch[0] and copy.memory_sum == slot.purity.memory_sum:
            self._exact.note_repeated(slot.marks, self._exact.end_step)
        else:
            slot.purity.has_fallen = True
            self._roster.release(copy)
            self._reserve(slot, self._candidates(slot))

    def _tend(self, copy: Copy) -> None:
        slot, host, exact = copy.slot, copy.host, self._exact
        leaves = host.load.draining and not exact.is_complete and self._hosts.would_take(slot.marks.group)
        if copy.moved and host.quiet_s >= DEAD_S:
            self._roster.release(copy)
        elif exact.is_complete and not self.is_owed(slot):
            self._roster.retire(copy)
        elif leaves or (host.quiet_s >= DEAD_S and any(each.steady for each in self._candidates(slot))):
            self._roster.release(copy)
        elif not exact.is_complete and self._is_in_the_way(copy):
            self._replace(copy)
        elif copy.is_queued:
            self._tend_queued(copy)
        elif not exact.is_complete and self._should_part(copy):
            slot.repeating.line += not copy.is_pure  # from an image it could audit nothing
            self._roster.release(copy)
        elif _is_parked(copy):
            if exact.is_complete:
                self._roster.release(copy)
        elif not copy.is_connected and host.connected and copy.worked_step <= max(exact.saved_step, 0):
            self._roster.attach(copy)

    def _should_part(self, copy: Copy) -> bool:
        """Whether one death would take both copies, though another host has come since they were placed."""
        if not (working := copy.slot.working) or working.host is not copy.host or not _is_level(copy.slot):
            return False
        together_s = self._clock.now_s - max(copy.placed_s, working.placed_s)
        others = (host for host in self._roomy(copy.slot) if host is not copy.host)
        return any(host.steady_s < together_s + _OFFERING_S for host in others)

    def _is_in_the_way(self, copy: Copy) -> bool:
        host, group = copy.host, copy.slot.marks.group
        is_rationed = host.runs(group) and host.rations(group)
        return is_rationed and self._seating.taken_share(host, group, False) > _YIELD_SEAT_SHARE

    def _tend_queued(self, copy: Copy) -> None:
        slot, waited_s = copy.slot, self._clock.now_s - copy.placed_s
        unseated = self._seating.lacks_seats(copy.host.supplier, copy.name)
        if slot.working and self._seating.is_overdrawn(copy.host.supplier, copy.name):
            unseated = False  # only the working copy's own host can pass its seats on
        in_line = unseated or copy.host.name == slot.last_host  # for the very place that its run gives up
        if not copy.is_connected or (copy.host.answered_s - copy.placed_s >= _ELSEWHERE_S and not in_line):
            self._replace(copy)
            if self.is_owed(slot) and not copy.is_connected:  # at once, or a queued run would get its seat
                self._reserve(slot, self._candidates(slot))
        elif in_line:
            self._make_room(slot)
        elif waited_s >= _MAKE_ROOM_S and self._exact.is_complete and (working := slot.working):
            if working.host.reachable and working.host.runs(slot.marks.group):
                self._roster.release(copy)
                self._reserve(slot, [working.host])
            else:
                self._make_room(slot)

    def _make_room(self, slot: Slot) -> None:
        """The working copy may hold the only seat or licence, and is of no more use."""
        if slot.working and self._exact.is_complete and not self._differences.open(slot):
            self._roster.release(slot.working, rows_saved=True)

    def _replace(self, copy: Copy) -> None:
        state = copy.slot.repeating
        self._roster.release(copy)
        state.lost_on[copy.host] += 1
        state.retry_s = self._clock.now_s + min(state.losses, _LONGEST_RETRY_S)
        state.losses += 1

    def note_mishap(self, copy: Copy, mishap: Mishap) -> None:
        """Only other rows count against the model, since it has taken all these steps before."""
        slot, state = copy.slot, copy.slot.repeating
        is_suspect = mishap.event is Event.SUSPECT or (copy.from_snapshot and state.losses >= _EARLY_TRIES)
        state.line += is_suspect and copy.stream.done <= state.lost_at_step
        state.lost_at_step = max(state.lost_at_step, copy.stream.done)
        self._replace(copy)
        self._make_room(slot)
        if mishap.event is Event.TROUBLE and not self._exact.is_complete:
            state.losses = max(state.losses, _EARLY_TRIES)  # the model may brook no second instance
        elif state.losses >= _TROUBLE_FROM_LOSSES and self._exact.is_complete:
            state.trouble = failure.not_repeated(slot.marks, state.losses, copy.host.name, mishap)
        elif self.is_owed(slot):  # at once, or a queued run would get its seat
            self._reserve(slot, self._candidates(slot), urgent=mishap.event is not Event.DECLINED)

    def _form_cohort(self) -> None:
        seconds = [slot.second for slot in self._roster.slots if slot.second]
        starting_s = [max(copy.placed_s, self._gathered_s) for copy in seconds if not copy.stream.attached]
        members = [copy for copy in seconds if copy.stream.attached and self._awaits_cohort(copy)]
        if members and all(self._clock.now_s - since_s >= _GATHER_S for since_s in starting_s):
            self._cohort = _Cohort(self._exact, self._log, members)
            for copy in members:
                copy.stream.past = self._cohort

    def _awaits_cohort(self, copy: Copy) -> bool:
        return (
            self._cohort is None and copy.stream.sent == 0 and self._exact.is_complete and not copy.is_sample
        )

    def note_repeated(self, copy: Copy) -> None:
        state, past = copy.slot.repeating, copy.stream.past
        if copy.stream.done > state.lost_at_step:
            state.trouble = None
            if not self._exact.is_complete and copy.stream.done >= self._trailing.overdue.step:
                state.losses = 0
                state.lost_on.clear()
        if waited := self._awaits_cohort(copy):
            self._gathered_s = self._clock.now_s
            self._form_cohort()
            past = copy.stream.past
        for member in past.members if isinstance(past, _Cohort) and (past.review() or waited) else [copy]:
            self.feed(member)

    def feed(self, copy: Copy) -> None:
        stream, state = copy.stream, copy.slot.repeating
        has_all = copy.slot.marks.stage.released >= self._exact.end_step
        rests = not has_all and self._clock.now_s < state.level_s + _REST_S
        if copy.is_sample:
            if stream.attached:
                self._follow_sample(copy)
        elif not (rests or self._awaits_cohort(copy)):
            is_early = copy.placed_s < self._complete_s or copy.placed_s == self._begun_s
            limit = self._trailing.limit(copy, is_early)
            done = stream.past.done_step if isinstance(stream.past, _Cohort) else stream.done
            # Whole halves of the window, or each answer would be followed by a few steps for every member.
            half = (min(_WINDOW_BYTES, self._clock.credit_bytes) // self._row_bytes + 1) // 2 + 1
            sent = stream.sent
            self._feeder.feed(copy, min(limit, (done // half + 2) * half))
            if sent < limit <= stream.sent:
                state.level_s = self._clock.now_s


def reached_step(slot: Slot) -> int:
    """How far the group's second computation has come."""
    return slot.second.stream.done if slot.second else slot.marks.repeated


def _is_parked(copy: Copy) -> bool:
    return copy.stream.sent > copy.slot.marks.stage.released


def _is_level(slot: Slot) -> bool:
    """A group that is being rebuilt has better uses for its supplier's CPU."""
    return slot.history.lost_at is None and bool(slot.working and not slot.working.needs_confirming)
