"""Keeps every group of a started run supplied with a working copy: replaced when lost, moved when slow.

The second copy takes a lost one's place if it is unbroken. Otherwise a new copy goes on from a pure image, or
replays from step 0. No other snapshot ever gives a new row, so no unit steps on one that restored wrongly.
"""

from collections.abc import Callable
from math import inf

from convoy.master.copies import losses
from convoy.master.copies.copy import Copy, Slot
from convoy.master.copies.differences import Differences
from convoy.master.copies.feeder import Feeder
from convoy.master.copies.roster import Roster
from convoy.master.copies.seconds import Seconds
from convoy.master.copies.table import Role
from convoy.master.exact.run import ExactRun
from convoy.master.placement import moves
from convoy.master.placement.host import DEAD_S, SUSPECT_S, UNREACHABLE_S, Host
from convoy.master.runlog import ExchangeRecord, Place, PlacesRecord, Tally
from convoy.master.surroundings import Surroundings
from convoy.wire.formats.trails import Trail
from convoy.wire.messages.status import Recovery
from convoy.wire.messages.stepping import Outlook, Start

_FAR_BEHIND_S = 1.0  # of CPU. A pure image is then likely to be quicker than the second copy
_START_CPU_S = 0.02  # for each unit that a dead host leaves
_RESUME_S = 0.6  # from a group's catching up until new rows are saved, with the ticks that it waits for
_MOVE_S = 60.0  # a move that has not caught up by then never will...
_MOVE_REPLAYS = 4  # ...but a long replay is given so many times its CPU
_IMAGE_TRIES = 3  # if so many copies from one are lost before they catch up, the next replays
_CONTRADICTION_AS_LOSSES = 3  # so a host whose scout was wrong is worse than the second copy's own
_LISTED = 1000  # the newest recoveries and moves


def _patience_s(successor: Copy) -> float:
    """A move off a host that lags is made only where its replay pays, however long that is."""
    working = successor.slot.working
    if working and working.outlook and not working.host.load.draining:
        return max(_MOVE_S, _MOVE_REPLAYS * working.outlook.move_s)
    return _MOVE_S


def _is_back(copy: Copy) -> bool:
    """A host that has started again is heard from too, but has lost its copies."""
    return copy.stream.attached and copy.is_connected and copy.host.quiet_s < SUSPECT_S


def _may_hold_the_licence(second: Copy) -> bool:
    return second.host.quiet_s < DEAD_S and second.host.has_uncounted_licences(second.slot.marks.group)


def _reached_step(second: Copy) -> int:
    return second.stream.done if second.stream.attached else second.stream.sent


def _is_level(second: Copy) -> bool:
    behind_s = (second.slot.marks.real - second.stream.done) * second.slot.step_cost_s
    return second.stream.done > 0 and behind_s <= _FAR_BEHIND_S


def _suits_other_line(copy: Copy, replays: bool) -> bool:
    """Whether a group's only copy should go on in the second line.

    On a line's home it takes that one, or both would have taken steps there. Elsewhere a replay takes the one
    that is behind. It then counts as the second computation, and the other's snapshots remain of use.
    """
    slot, given = copy.slot, copy.slot.marks.given
    own, others = map(slot.homes.get, slot.lines)
    if own and others and own != others and copy.host.name in (own, others):
        return copy.host.name == others
    return replays and given.get(slot.second_line, -1) < given.get(slot.working_line, -1)


def _place(copy: Copy) -> Place:
    return Place(copy.name, copy.host.name, copy.slot.history.lost_at, copy.line)


def _leading_trail(slot: Slot) -> Trail:
    """Of its working copy. A restored one gives no row before it has said where it began."""
    if not (copy := slot.working):
        return ()
    return copy.trail or (() if copy.from_snapshot else ((copy.host.name, 0),))


def _is_provisional(slot: Slot) -> bool:
    return slot.marks.votes.relied_step > slot.marks.votes.vouched


def _tally(slot: Slot) -> Tally:
    marks = slot.marks
    return Tally(
        dict(marks.given), marks.votes.vouched, marks.votes.cast, _leading_trail(slot), _is_provisional(slot)
    )


def expected_recovery_s(copy: Copy) -> float | None:
    """From the death of its host until its run saves again."""
    if (outlook := copy.outlook) is None:
        return None
    second = copy.slot.second
    has_survivor = second and second.is_unbroken and second.host is not copy.host
    starts_s = _START_CPU_S * copy.host.load.units / copy.host.offer.cores
    rebuild_s = (outlook.recovery_s if has_survivor else outlook.move_s) + outlook.crowded_s + starts_s
    return round(DEAD_S + rebuild_s + _RESUME_S, 2)


class CopySupervisor:
    """Starts, promotes and drops the working copies of a run that is past row 0."""

    def __init__(
        self, exact: ExactRun, roster: Roster, feeder: Feeder, around: Surroundings,
        exchange: ExchangeRecord, record: PlacesRecord, differences: Differences, seconds: Seconds,
    ) -> None:  # fmt: skip
        self.exchange = exchange
        self._exact = exact
        self._roster = roster
        self._feeder = feeder
        self._hosts, self._clock = around.hosts, around.clock
        self._record = record
        self._differences = differences
        self._seconds, seconds.may_restore = seconds, self.may_restore
        self._changed = True  # since the record was last taken
        for slot, place in zip(roster.slots, record.places, strict=False):
            index = slot.marks.index
            if place and (copy := roster.adopt_place(slot, place, Role.WORKING)):
                copy.may_restore, slot.history.lost_at = slot.marks.group.exact_state, place.lost_at
            slot.needs, slot.is_impure = record.needs.get(index, slot.needs), index in record.impure_groups
            slot.clocks = record.clocks.get(index, slot.clocks)
            if (place := record.seconds.get(index)) and (
                copy := roster.adopt_place(slot, place, Role.SECOND)
            ):
                slot.waits.note_takeover(slot.marks.real, self._clock.now_s)
                copy.waits.heard_s = -inf
        for slot in roster.slots:
            slot.is_alone = slot.marks.index in record.lone_groups
            slot.started_s = slot.waits.heard_s = self._clock.now_s
            for copy in filter(None, (slot.working, slot.second)):
                slot.note_home(copy)
            if slot.working:
                slot.working.apart_s = roster.apart_s(slot.working)
            if slot.marks.real > 0 and (slot.working or exact.stored_step > exact.saved_step):
                slot.waits.last_step = slot.marks.real  # what an earlier master saw is not on record
            self._count_earlier_votes(slot)

    def _count_earlier_votes(self, slot: Slot) -> None:
        """Only a working copy gives new rows, and none is stored before the record that names it."""
        marks = slot.marks
        older = Tally(trail=((slot.working.host.name, 0),) if slot.working else ())  # 0.6.0 kept none
        tally = self._record.tallies.get(marks.index, older)
        vouched = tally.vouched if tally.is_provisional else max(tally.vouched, self._exact.saved_step)
        self._exact.restore_votes(marks, tally.given, vouched, tally.cast)
        counted, inherited = max(tally.given.values(), default=-1), self._record.inherited
        counted = max(counted, self._record.unvoted_steps.get(marks.index, -1))
        if tally.trail and marks.real > max(counted, inherited.step if inherited and inherited.step else -1):
            line = slot.working.line if slot.working else slot.working_line
            self._exact.note_given(marks, line, (tally.trail, marks.real))

    def note_change(self) -> None:
        self._changed = True

    def take_record(self) -> PlacesRecord | None:
        """The places, if they must be saved before any more rows are."""
        record, slots = self._record, self._roster.slots
        started = (s.second for s in slots if s.second and not (s.second.is_queued or s.second.is_waiting))
        seconds = {
            c.slot.marks.index: Place(c.name, c.host.name, None, c.line) for c in started if not c.moved
        }
        lines = {slot.marks.index: (slot.working_line, slot.second_line) for slot in slots}
        needs = {slot.marks.index: slot.needs for slot in slots if slot.needs is not None}
        clocks = {slot.marks.index: slot.clocks for slot in slots if slot.clocks}
        now = seconds, lines, needs, clocks, [slot.marks.index for slot in slots if slot.is_alone]
        terms = [(_leading_trail(slot), _is_provisional(slot)) for slot in slots]
        is_same = now == (record.seconds, record.lines, record.needs, record.clocks, record.lone_groups)
        is_same &= terms == [(tally.trail, tally.is_provisional) for tally in record.tallies.values()]
        if is_same and not (self._changed or self._differences.changed or self._roster.has_newly_retired):
            return None
        record.seconds, record.lines, record.needs, record.clocks, record.lone_groups = now
        self._changed = self._differences.changed = False
        record.places = [_place(slot.working) if slot.working else None for slot in slots]
        record.tallies = {slot.marks.index: _tally(slot) for slot in slots}
        record.outvoted = {m.index: sorted(m.votes.barred) for m in self._exact.groups if m.votes.barred}
        record.impure_groups = [slot.marks.index for slot in slots if slot.is_impure]
        return record

    def may_restore(self, slot: Slot) -> bool:
        """Whether the group's copies may take and restore snapshots."""
        marks = slot.marks
        trusted = marks.index not in self._record.unfaithful_groups and not slot.history.suspicion
        return trusted and marks.group.exact_state and self._hosts.trusts_snapshots(marks.group)

    def _image_step(self, slot: Slot) -> int:
        """The latest step at whose pure image a working copy would now begin, or 0."""
        return self._roster.image_step(slot) if self._may_lead_from_image(slot) else 0

    def _may_lead_from_image(self, slot: Slot) -> bool:
        is_barred = slot.is_impure or slot.history.replays or slot.history.losses > _IMAGE_TRIES
        return self.may_restore(slot) and not is_barred and slot.history.barrier_step is None

    def _has_work(self, slot: Slot) -> bool:
        return slot.marks.real < self._exact.due_step(slot.marks)

    def _needs_copy(self, slot: Slot) -> bool:
        """A group that has run ahead keeps its seats. It needs them for a new master, and for its repeat."""
        return self._has_work(slot) or (not self._exact.is_computed and self._hosts.ration(slot.marks.group))

    def lacking(self) -> list[Slot]:
        """The groups that have no host in reach and no other to go to, or that no host could rebuild."""
        return [slot for slot in self._roster.slots if self._lacks_host(slot)]

    def _lacks_host(self, slot: Slot) -> bool:
        copy = slot.working
        if self._seconds.is_owed(slot) and not self._has_work(slot):
            return self._seconds.lacks_host(slot)
        if slot.history.trouble and self._has_work(slot) and slot.history.lost_at is not None:
            return True
        if (losses.reason(slot) and self._has_work(slot)) or self._seconds.standstill(slot):
            return True
        if copy and copy.host.quiet_s < UNREACHABLE_S:
            return False
        if self._has_work(slot):
            return not self._homes(slot)
        return not self._hosts.reachable(slot.marks.group.supplier)  # promise 3 holds even if it is done

    def _candidates(self, slot: Slot) -> list[Host]:
        return losses.candidates(slot, self._hosts, self._clock.now_s)

    def _homes(self, slot: Slot) -> list[Host]:
        """For a new working copy."""
        return self._candidates(slot) or losses.last_resort(slot, self._hosts, self._clock.now_s)

    @property
    def is_untroubled(self) -> bool:
        """Whether every group steps, and no copy is starting, moving or without its link."""
        return not self._exact.is_computed and all(
            slot.working
            and _is_back(slot.working)
            and not slot.successor
            and (_is_back(slot.second) if slot.second else slot.is_alone)
            for slot in self._roster.slots
        )

    @property
    def steps_on(self) -> bool:
        """Whether any trouble is only with copies for which no step waits."""
        slots = self._roster.slots
        return not self._exact.is_computed and all(
            slot.working and _is_back(slot.working) and slot.history.lost_at is None for slot in slots
        )

    def tick(self) -> None:
        for slot in self._roster.slots:
            if slot.successor:
                self._tend_successor(slot.successor)
            if self._needs_copy(slot):
                self._tend(slot)
            elif slot.working and slot.working.host.load.draining and not self._seconds.needs_host(slot):
                self._roster.retire(slot.working)  # its rows are here, and the next master can rebuild it
                self._record.drained_groups.append(slot.marks.index)
                self._changed = True
        self._seconds.tick()
        for slot in self._roster.slots:  # last, as any inputs tell the same
            for copy in filter(None, (slot.working, slot.second)) if slot.marks.group.exact_state else ():
                self._feeder.tell_stored(copy)

    def _tend(self, slot: Slot) -> None:
        copy, now_s = slot.working, self._clock.now_s
        if copy is None:
            # A failed copy that is not released yet may hold the licence that its replay needs.
            if now_s >= slot.history.retry_s and not (
                slot.history.replays and self._roster.has_retired(slot)
            ):
                self._rebuild(slot)
        elif copy.has_shared_a_wait:  # as the second copy
            slot.renew_line(copy)
            self.drop(copy)
        elif copy.host.name in slot.marks.votes.barred:
            self.drop(copy)
        elif copy.host.quiet_s >= DEAD_S:
            heirs = [second.host] if (second := self._stand_in(slot)) else self._candidates(slot)
            if any(host.steady for host in heirs):
                self.drop(copy, copy.host.quiet_s)
        elif not copy.is_connected:
            if copy.host.connected:
                self._roster.attach(copy)
        elif slot.successor or not copy.stream.attached:
            return
        elif self._is_overtaken(copy):  # it found no snapshot
            self._roster.release(copy)
            slot.history.replays = True
            self._rebuild(slot)
        elif (heir := self._seconds.pairing.fresh_start(slot)) and self._stand_in(slot) and _is_level(heir):
            self._swap_roles(heir)
        elif moves.is_due(copy.host, copy.is_worth_moving):
            self._move(copy)

    def _move(self, copy: Copy) -> None:
        """Only a host that drains gives it up to one that is nearer the second copy."""
        slot, here, heir = copy.slot, copy.host, self._stand_in(copy.slot)
        hosts = moves.destinations(copy.name, here, self._candidates(slot), self._clock.now_s)
        if heir and heir.host in hosts and _is_level(heir):
            self._swap_roles(heir)  # it then leaves as a second copy, which any snapshot may serve
            return
        if (second := slot.second) and not here.load.draining:
            hosts = [host for host in hosts if second.nearness(host) <= second.nearness(here)]
        self._start(slot, Role.MOVING, moves.drawn(here, hosts, self._hosts.random, self._clock.now_s))

    def _swap_roles(self, heir: Copy) -> None:
        slot = heir.slot
        if slot.history.lost_at is None:  # nothing was lost, so it is listed as a move
            slot.history.lost_at = self._clock.unix_s
            self._record.drained_groups.append(slot.marks.index)
        heir.stood_in_step = heir.stream.done
        self._roster.swap_roles(slot)
        self._changed = True

    def _is_overtaken(self, copy: Copy) -> bool:
        """Whether a copy that is being rebuilt is behind the second."""
        second = copy.slot.history.lost_at is not None and self._stand_in(copy.slot)
        return bool(second and not copy.stood_in_step and copy.stream.done < _reached_step(second))

    def _stand_in(self, slot: Slot) -> Copy | None:
        second = self._seconds.stand_in(slot)
        needs_step_0 = slot.history.suspicion or slot.history.barrier_step is not None
        return second if second and not (second.from_snapshot and needs_step_0) else None

    def _tend_successor(self, copy: Copy) -> None:
        if working := copy.slot.working:
            moves.note_leaving(working.host)
        if copy.has_shared_a_wait or not (copy.is_connected and copy.host.reachable) or self._is_stuck(copy):
            self._roster.release(copy)
        elif self._clock.now_s - copy.placed_s < _patience_s(copy):
            self.follow(copy)
        elif working and working.host.load.draining:
            self.drop(working)
        else:
            self._roster.release(copy)

    def _is_stuck(self, successor: Copy) -> bool:
        """Too many may have been drawn for its host, so that none of them catches up."""
        slot, here = successor.slot, successor.host
        is_due = moves.is_due(here, is_worth_it=True) and not here.load.draining
        return is_due and bool(
            moves.destinations(successor.name, here, self._candidates(slot), self._clock.now_s)
        )

    def follow(self, copy: Copy) -> None:
        """A successor only repeats steps, until it takes over."""
        self._feeder.feed(copy, min(copy.slot.marks.real, copy.slot.marks.limit()))

    def _start(self, slot: Slot, role: Role, candidates: list[Host]) -> None:
        if candidates:
            may_go_home = self._image_step(slot) and not slot.history.crashes  # a host may be their cause
            home = slot.homes.get(slot.working_line, "") if may_go_home else ""
            shunned = losses.but_for_one_at(home, slot.history.lost_on)
            blamed = [each.host for each in self._record.contradictions if each.group == slot.marks.index]
            shunned.update({host: _CONTRADICTION_AS_LOSSES * blamed.count(host.name) for host in candidates})
            if second := slot.second:
                shunned.update({host: second.nearness(host) for host in candidates})
                shunned.update(host for host in candidates if host.name in dict(second.trail[:-1]))
            host = self._hosts.choose(slot.marks.group, candidates, shunned, self._clock.now_s, True, home)
            self._launch(self._roster.reserve(slot, host, role, urgent=True))

    def _launch(self, copy: Copy) -> None:
        slot, marks, moving = copy.slot, copy.slot.marks, copy.role is Role.MOVING
        image_step = 0 if moving and slot.history.lost_on else self._image_step(slot)
        if not (moving or slot.second or slot.interim) and _suits_other_line(copy, replays=not image_step):
            slot.swap_lines()
            copy.line = slot.working_line
        if self._may_lead_from_image(slot):
            copy.source = self._roster.keeps.source(copy, self._exact.stored_step, must_be_pure=True)
        copy.may_restore, slot.started_s = image_step > 0 or bool(copy.source), self._clock.now_s
        beginning = self.exchange.beginnings[marks.index]
        start = Start(copy.name, copy.stream.turn, self.may_restore(slot), beginning, image_step, marks.real)
        # A branch's first replay is ordinary work, and must not go before other customers' runs.
        start.moving = moving or self._is_branching(slot)
        # Only one, since the snapshot that the vault lists may be damaged.
        start.second_chance = image_step > 0 and not moving and slot.history.lost_on.total() <= 1
        self._roster.send(copy, start)

    def _is_branching(self, slot: Slot) -> bool:
        """Whether no copy of the group has yet caught up with the rows that its run starts from."""
        inherited = self._record.inherited
        return bool(inherited and inherited.step and slot.marks.index not in inherited.restored_steps)

    def _rebuild(self, slot: Slot) -> None:
        history, successor, second = slot.history, slot.successor, self._stand_in(slot)
        if slot.gave_room and history.lost_at is None:  # nothing was lost, so it is listed as a move
            self._record.drained_groups.append(slot.marks.index)
        history.lost_at, slot.gave_room = history.lost_at or self._clock.unix_s, False
        reached = _reached_step(second) if second else -1
        was_declined = any(until_s > self._clock.now_s for until_s in history.shunned.values())
        is_far_behind = max(self._image_step(slot) - reached, 0) * slot.step_cost_s > _FAR_BEHIND_S
        if successor and successor.stream.done >= reached:
            self._roster.promote(successor)
            if successor.stream.attached:
                self.list_if_rebuilt(successor)
        elif second and (was_declined or not is_far_behind):
            second.stood_in_step = reached
            self._roster.enlist(second)
        elif not (slot.second and _may_hold_the_licence(slot.second)):
            self._start(slot, Role.WORKING, self._homes(slot))
        elif slot.second.stream.attached:  # or it may yet stand in, as after a takeover
            self._roster.retire(slot.second)
            history.replays = True
        self._changed = True if slot.working else self._changed

    def drop(self, copy: Copy, silent_s: float = 0.0) -> None:
        """Give up on a copy. A working one is replaced at once, unless copies keep being lost."""
        slot, history, working = copy.slot, copy.slot.history, copy.role is Role.WORKING
        if copy.role is Role.SECOND:
            self._seconds.replace(copy)
            return
        if copy.role is not Role.INTERIM:
            losses.note(copy, self._clock.now_s)
        self._roster.release(copy)
        if working:
            self._changed = True
            history.lost_at = history.lost_at or self._clock.unix_s - silent_s
            if self._needs_copy(slot):
                self._tend(slot)

    def pass_over(self, copy: Copy) -> None:
        """Replace a sound working copy that gets no scouts, on another host if there is one."""
        self._record.drained_groups.append(copy.slot.marks.index)  # so it is listed as a move
        copy.slot.history.futile = 0
        copy.slot.homes.pop(copy.line, None)
        self.drop(copy)

    def replay(self, slot: Slot, witnesses: Callable[[Copy], bool]) -> None:
        """Replace a working copy that has failed by one that `witnesses`, on another host if there is one."""
        slot.history.replays = True
        self.note_second_try(slot)
        if slot.second and not witnesses(slot.second):
            self._roster.release(slot.second)
        if copy := slot.working:
            losses.note(copy, self._clock.now_s)
            self._roster.retire(copy)
            slot.history.lost_at, self._changed = slot.history.lost_at or self._clock.unix_s, True

    def note_second_try(self, slot: Slot) -> None:
        """Its model has reported a failure. No fault is known, so its next copy is listed as a move."""
        self._record.drained_groups.append(slot.marks.index)

    def note_released(self, slot: Slot) -> None:
        """A replay follows its retired copy at once, or a draining host would seem to be done."""
        if slot.history.replays and not slot.working and self._needs_copy(slot):
            self._tend(slot)

    def shun(self, copy: Copy) -> None:
        losses.shun(copy.slot, copy.host, self._clock.now_s)
        self.drop(copy)

    def is_deadlocked(self, slot: Slot) -> bool:
        return self._has_work(slot) and losses.is_deadlocked(slot, self._clock.now_s)

    def relaunch(self) -> None:
        """Rebuild every group in the place that it has just been granted, unless all its rows are here."""
        self._changed = True
        for slot in self._roster.slots:
            if not slot.working:  # its run is cancelled, and needs no more of it
                continue
            if slot.marks.real >= self._exact.end_step and not self._needs_copy(slot):
                self._roster.release(slot.working)
                continue
            if slot.history.lost_at is None:  # nothing was lost, as in a pause, so it is listed as a move
                self._record.drained_groups.append(slot.marks.index)
            slot.history.lost_at, slot.history.refused_since_s = (
                slot.history.lost_at or self._clock.unix_s,
                None,
            )
            slot.history.shunned.clear()
            self._launch(slot.working)

    def has_trusted_an_image(self, slot: Slot, before_step: int) -> bool:
        rebuilds = self._record.recoveries + self._record.moves
        return any(
            each.is_pure and each.unit in slot.marks.units and each.to_step < before_step for each in rebuilds
        )

    def distrust_snapshots(self, slot: Slot, unit: int | None = None) -> None:
        """For the rest of this run. The build of a `unit` that gave wrong rows gets no more in any run."""
        marks, slot.history.suspicion = slot.marks, None
        if unit is not None:
            self._hosts.distrust_snapshots(marks.group.supplier, [marks.group.spec.units[unit].sha256])
        if marks.index not in self._record.unfaithful_groups:
            self._record.unfaithful_groups.append(marks.index)
            self._changed = True

    def note_outlook(self, copy: Copy, outlook: Outlook, steps_per_s: float) -> None:
        steps_left = self._exact.end_step - copy.slot.marks.real
        copy.outlook, copy.is_worth_moving = outlook, moves.is_worth_it(outlook, steps_left, steps_per_s)
        if copy.role is Role.WORKING:
            copy.slot.outlook = outlook

    def take_over(self, copy: Copy, steps_per_s: float) -> None:
        """Once a successor has nearly caught up."""
        slot = copy.slot
        draining = bool(slot.working and slot.working.host.load.draining)
        behind = slot.marks.real - copy.stream.done
        in_bulk = copy.stream.bulk and behind > 0
        slack_steps = moves.takeover_steps(copy.host, draining, steps_per_s)
        if in_bulk or behind > slack_steps:
            self.follow(copy)
            return
        self._roster.promote(copy)
        if slot.history.lost_at is None:
            self._list(self._record.moves, copy, self._clock.now_s - copy.placed_s)
        else:
            self._changed = True
            self.list_if_rebuilt(copy)

    def list_if_rebuilt(self, copy: Copy) -> None:
        slot, history, record = copy.slot, copy.slot.history, self._record
        if history.lost_at is not None and copy.stream.done >= slot.marks.real:
            drained = slot.marks.index in record.drained_groups  # then this only completes its move
            record.drained_groups = [index for index in record.drained_groups if index != slot.marks.index]
            entries = record.moves if drained else record.recoveries
            if (inherited := record.inherited) and inherited.step:
                if self._is_branching(slot) and not history.losses:
                    entries = []  # this is its start, and no recovery
                inherited.restored_steps.setdefault(slot.marks.index, copy.restored_step or 0)
            self._list(entries, copy, self._clock.unix_s - history.lost_at)
            history.lost_at, history.losses = None, 0

    def _list(self, entries: list[Recovery], copy: Copy, seconds: float) -> None:
        # A second copy that was itself restored after the loss is listed by its image.
        is_new = copy.from_image and self._clock.now_s - copy.placed_s <= seconds
        stood_in_step = 0 if is_new else copy.stood_in_step
        steps = stood_in_step or copy.restored_step or 0, max(copy.stream.done, copy.stood_in_step)
        record = self._record
        number = 1 + max((each.number for each in record.recoveries[-1:] + record.moves[-1:]), default=0)
        from_image = copy.from_image and not stood_in_step
        origin = from_image, from_image and copy.is_pure, stood_in_step > 0
        entries += [
            Recovery(unit, *steps, round(max(seconds, 0), 3), number, *origin)
            for unit in copy.slot.marks.units
        ]
        del entries[:-_LISTED]
        history = copy.slot.history
        history.lost_on.clear()
        history.trouble, history.replays = None, False
        self._changed = True
