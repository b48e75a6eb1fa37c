"""Keeps every group of a started run supplied with a working copy: rebuilt when lost, moved when slow.

A group that takes long to rebuild gets a standby as soon as its host alone falls silent. The standby catches
up while the host has its time to come back, and is dropped if it does. An audit from step 0 follows any
restore but that of a pure image. So a move restores an image only if that is pure, or its audit is at hand.
An audit also judges a replay that differed.
A second copy that trails the run (repeats.py) spares the group those replays: it becomes the audit, or the
working copy.
"""

from collections import Counter

from convoy.master.copies import losses
from convoy.master.copies.copy import Copy, Slot
from convoy.master.copies.differences import Differences
from convoy.master.copies.feeder import Feeder
from convoy.master.copies.repeats import Repeats
from convoy.master.copies.roster import Roster
from convoy.master.copies.samples import Purity
from convoy.master.copies.table import Role
from convoy.master.exact.marks import UNLIMITED
from convoy.master.exact.run import ExactRun
from convoy.master.placement import moves
from convoy.master.placement.host import DEAD_S, HEARD_S, SUSPECT_S, UNREACHABLE_S, Host
from convoy.master.runlog import ExchangeRecord, Place, PlacesRecord
from convoy.master.surroundings import Surroundings
from convoy.wire.messages.status import Recovery
from convoy.wire.messages.stepping import SNAPSHOT_MARGIN_STEPS, Outlook, Start

_STANDBY_FROM_S = 2.0  # a group that is rebuilt sooner than this gets no standby
_START_CPU_S = 0.02  # for each unit that a dead host leaves
_RESUME_S = 0.6  # from a group's catching up until new rows are saved, with the ticks that it waits for
_MOVE_S = 60.0  # a move or a standby that has not caught up by then never will...
_MOVE_REPLAYS = 4  # ...but a long replay is given so many times its CPU
_AUDIT_TRIES = 3  # after so many are lost or declined, the restored copy gives up its place to the replay
_IMAGE_TRIES = 3  # if so many copies from one are lost before they catch up, the next replays
_LISTED = 1000  # the newest recoveries and moves


def _patience_s(successor: Copy) -> float:
    """A move to even out load is asked for only where its replay pays, however long that is."""
    working = successor.slot.working
    if successor.role is Role.MOVING and working and working.outlook and not working.host.load.draining:
        return max(_MOVE_S, _MOVE_REPLAYS * working.outlook.move_s)
    return _MOVE_S


def _is_audited(outlook: Outlook | None) -> bool:
    """Whether the group would restore any but a pure image. Only then is a replay from step 0 the longer."""
    return bool(outlook and outlook.move_s > outlook.recovery_s and not outlook.has_images)


def _rebuild_s(copy: Copy) -> float:
    """Until its rows can be saved again, if no second copy has come as far."""
    if (outlook := copy.outlook) is None:
        return 0.0
    starts_s = _START_CPU_S * copy.host.load.units / copy.host.offer.cores
    return (outlook.move_s if _is_audited(outlook) else outlook.recovery_s) + outlook.crowded_s + starts_s


def _merits_standby(copy: Copy) -> bool:
    return _rebuild_s(copy) >= _STANDBY_FROM_S


def _is_back(copy: Copy) -> bool:
    """A host that has started again is heard from too, but has lost its copies."""
    return copy.stream.attached and copy.is_connected and copy.host.quiet_s < SUSPECT_S


def _reached_step(second: Copy) -> int:
    return second.stream.done if second.stream.attached else second.stream.sent


def _place(copy: Copy) -> Place:
    return Place(copy.name, copy.host.name, copy.slot.history.lost_at)


def expected_recovery_s(copy: Copy) -> float | None:
    """From the death of its host until its run saves again."""
    if copy.outlook is None:
        return None
    begun_s = SUSPECT_S if _merits_standby(copy) else DEAD_S
    return round(max(begun_s + _rebuild_s(copy), DEAD_S) + _RESUME_S, 2)


class CopySupervisor:
    """Starts, promotes and drops the copies of a run that is past row 0."""

    def __init__(
        self, exact: ExactRun, roster: Roster, feeder: Feeder, around: Surroundings,
        exchange: ExchangeRecord, record: PlacesRecord, differences: Differences, repeats: Repeats,
    ) -> None:  # fmt: skip
        self.exchange = exchange
        self._exact = exact
        self._roster = roster
        self._feeder = feeder
        self._hosts, self._clock = around.hosts, around.clock
        self._record = record
        self._differences = differences
        self._repeats, repeats.may_restore = repeats, self.may_restore
        self._changed = True  # since the record was last taken
        self._steps_per_s = 0.0  # the run's, at the last outlook
        restored = {each.unit for each in record.recoveries if each.is_restore}
        for slot, place in zip(roster.slots, record.places, strict=False):
            if place and (copy := roster.adopt_place(slot, place, Role.WORKING)):
                copy.may_restore, slot.history.lost_at = slot.marks.group.exact_state, place.lost_at
            slot.repeating.line = record.second_lines.get(slot.marks.index, 0)
            slot.needs = record.needs.get(slot.marks.index, slot.needs)
            if audit := record.audits.get(slot.marks.index):
                roster.adopt_place(slot, audit, Role.AUDIT)
            if second := record.seconds.get(slot.marks.index):
                roster.adopt_place(slot, second, Role.SECOND)
            if pure := record.pure.get(slot.marks.index):
                slot.purity = Purity(pure[0], self._hosts.get(pure[1], slot.marks.group.supplier), pure[2])
            if slot.marks.index in record.repeated_groups:
                exact.note_repeated(slot.marks, exact.saved_step)
            if restored.intersection(slot.marks.units):  # what it fed to its loop may be unsaved still
                slot.history.restored_until_step = feeder.ceiling

    def take_record(self) -> PlacesRecord | None:
        """The places, if they must be saved before any more rows are."""
        record, unconfirmed, slots = self._record, self._exact.unconfirmed(), self._roster.slots
        started = (s.second for s in slots if s.second and not (s.second.is_queued or s.second.moved))
        started = (copy for copy in started if not copy.is_sample)  # the next master would count it in full
        seconds = {copy.slot.marks.index: Place(copy.name, copy.host.name, None) for copy in started}
        whole = slots if self._exact.is_complete else []
        repeated = [slot.marks.index for slot in whole if not self._repeats.is_owed(slot)]
        lines = {slot.marks.index: slot.repeating.line for slot in slots if slot.repeating.line}
        pure = {
            slot.marks.index: (each.step, each.host.name, each.memory_sum)
            for slot in slots
            if (each := slot.purity).memory_sum is not None
            and each.host
            and each.is_known(self._exact.end_step)
        }
        needs = {slot.marks.index: slot.needs for slot in slots if slot.needs is not None}
        now = seconds, repeated, lines, needs
        same = now == (record.seconds, record.repeated_groups, record.second_lines, record.needs)
        same = same and pure == record.pure and unconfirmed.keys() == record.unconfirmed.keys()
        if same and not (self._changed or self._differences.changed):
            return None
        record.seconds, record.repeated_groups, record.second_lines, record.needs = now
        self._changed = self._differences.changed = False
        record.unconfirmed, record.pure = unconfirmed, pure
        record.places = [_place(slot.working) if slot.working else None for slot in slots]
        audits = (slot.successor for slot in slots if slot.successor and slot.successor.role is Role.AUDIT)
        record.audits = {copy.slot.marks.index: _place(copy) for copy in audits}
        return record

    def may_restore(self, slot: Slot) -> bool:
        """Whether a snapshot would rebuild the group, were it lost now."""
        marks = slot.marks
        in_doubt = slot.history.suspicion or self._differences.open(slot)
        trusted = marks.index not in self._record.unfaithful_groups and not in_doubt
        return trusted and marks.group.exact_state and self._hosts.trusts_snapshots(marks.group)

    def _would_restore(self, slot: Slot) -> bool:
        """Whether a copy that the run waits for would now begin at a snapshot."""
        replays = slot.history.replays or (
            slot.history.losses > _IMAGE_TRIES and self._roster.image_step(slot)
        )
        return self.may_restore(slot) and slot.marks.real < self._exact.end_step and not replays

    def _has_work(self, slot: Slot) -> bool:
        marks = slot.marks
        behind = min(marks.real, marks.confirmed) < self._exact.due_step(marks)
        return behind or bool(self._differences.open(slot))

    def _needs_copy(self, slot: Slot) -> bool:
        """A group that has run ahead keeps its seats. It needs them for a new master, and for its repeat."""
        return self._has_work(slot) or (not self._exact.is_complete and self._hosts.ration(slot.marks.group))

    def _needs_audit(self, copy: Copy) -> bool:
        """Whether a working copy's rows are in doubt, and it cannot settle that itself."""
        differences = self._differences.open(copy.slot)
        if copy.from_snapshot:
            return copy.slot.marks.confirmed != UNLIMITED or bool(differences) or copy.yields_to_audit
        return any(each.against == copy.name for each in differences)

    def lacking(self) -> list[Slot]:
        """The groups that have no host in reach and no other to go to, or that no host could rebuild."""
        return [slot for slot in self._roster.slots if self._lacks_host(slot)]

    def _lacks_host(self, slot: Slot) -> bool:
        copy = slot.working
        if self._repeats.is_owed(slot) and not self._has_work(slot):
            return self._repeats.lacks_host(slot)
        if slot.history.trouble and self._has_work(slot) and slot.history.lost_at is not None:
            return True
        if losses.reason(slot) and self._has_work(slot):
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
        """Whether every group steps on a copy that began at step 0, and no copy has lost its link."""
        if any(slot.second and not slot.second.is_connected for slot in self._roster.slots):
            return False
        return not self._exact.is_complete and all(
            (copy := slot.working) and _is_back(copy) and not (slot.successor or copy.from_snapshot)
            for slot in self._roster.slots
        )

    def tick(self) -> None:
        for slot in self._roster.slots:
            if slot.successor:
                self._tend_successor(slot.successor)
            if self._needs_copy(slot):
                self._tend(slot)
            elif slot.working and slot.working.host.load.draining and not self._repeats.needs_host(slot):
                self._roster.retire(slot.working)  # its rows are here, and the next master can rebuild it
                self._record.drained_groups.append(slot.marks.index)
                self._changed = True
        self._repeats.tick()

    def _tend(self, slot: Slot) -> None:
        copy, now_s = slot.working, self._clock.now_s
        if copy is None:
            # A failed copy that is not released yet may hold the licence that its replay needs.
            if now_s >= slot.history.retry_s and not (
                slot.history.replays and self._roster.has_retired(slot)
            ):
                self._rebuild(slot)
        elif copy.host.quiet_s >= DEAD_S:
            if any(host.steady for host in self._candidates(slot)):
                self.drop(copy, copy.host.quiet_s)
        elif copy.host.quiet_s >= SUSPECT_S and slot.successor is None and _merits_standby(copy):
            self._start_standby(copy)
        elif not copy.is_connected:
            if copy.host.connected:
                self._roster.attach(copy)
        elif slot.successor or not copy.stream.attached:
            return
        elif self._is_overtaken(copy):  # it found no snapshot
            self._roster.release(copy)
            slot.history.replays = True
            self._rebuild(slot)
        elif self._needs_audit(copy):
            self._start_audit(copy)
        elif moves.is_due(copy.name, copy.host, copy.outlook):
            hosts = moves.destinations(copy.host, copy.outlook, self._move_candidates(slot), now_s)
            self._start(slot, Role.MOVING, hosts)

    def _move_candidates(self, slot: Slot) -> list[Host]:
        """On an unlike host, a pure group must be computed twice after all. That may outlast its run."""
        candidates, end_step = self._candidates(slot), self._exact.end_step
        outlasts = slot.step_cost_s * end_step * self._steps_per_s > end_step - slot.marks.real
        return (outlasts and slot.purity.takers(candidates, slot.marks.group)) or candidates

    def _is_overtaken(self, copy: Copy) -> bool:
        """Whether a copy that is being rebuilt is behind the second."""
        second = copy.slot.history.lost_at is not None and self._repeats.stand_in(copy.slot)
        return bool(second and not copy.from_snapshot and copy.stream.done < _reached_step(second))

    def _start_standby(self, copy: Copy) -> None:
        slot, quiet_s = copy.slot, copy.host.quiet_s - HEARD_S
        if self._repeats.stand_in(slot) and not self.may_restore(slot):
            return
        if self._clock.now_s >= slot.history.next_standby_s:
            heard = [host for host in self._candidates(slot) if host.quiet_s <= quiet_s and host.steady]
            if self._start(slot, Role.STANDBY, heard):
                slot.history.next_standby_s = self._clock.now_s + DEAD_S

    def _start_audit(self, copy: Copy) -> None:
        slot, history, candidates = copy.slot, copy.slot.history, self._candidates(copy.slot)
        spent = slot.marks.real >= (self._feeder.ceiling if copy.from_snapshot else self._exact.end_step)
        crowded_out = not candidates or history.lost_on.total() >= _AUDIT_TRIES
        if second := self._repeats.stand_in(slot):
            self._roster.enlist(second)
        elif second := self._repeats.starting(slot):
            if not second.is_connected or second.host.rations(slot.marks.group):
                return  # its host may not know it yet
            self._roster.enlist(second)
        elif spent or (copy.from_snapshot and crowded_out):  # it is of no more use, and may hold the seat
            self._roster.release(copy)
            self._record.drained_groups.append(slot.marks.index)
            history.replays, history.trouble = True, None
            history.shunned.pop(copy.host.name, None)
            self._rebuild(slot)
        elif not self._start(slot, Role.AUDIT, candidates):
            return
        self._changed = True

    def _tend_successor(self, copy: Copy) -> None:
        working = copy.slot.working
        needless = copy.role is Role.STANDBY and working and _is_back(working)
        # Its run waits for an audit, so that outlives a broken link as a working copy does.
        awaited = copy.role is Role.AUDIT and copy.host.quiet_s < DEAD_S
        if awaited and not copy.is_connected:
            if copy.host.connected:
                self._roster.attach(copy)
        elif needless or not (awaited or (copy.is_connected and copy.host.reachable)):
            self._roster.release(copy)
        elif self._clock.now_s - copy.placed_s < _patience_s(copy):
            self.follow(copy)
        elif working and working.host.load.draining:
            self.drop(working)
        elif awaited and (working is None or working.from_snapshot or self._needs_audit(working)):
            self.follow(copy)
        else:
            self._roster.release(copy)

    def follow(self, copy: Copy) -> None:
        """A successor only repeats steps, until it takes over."""
        self._feeder.feed(copy, min(copy.slot.marks.real, copy.slot.marks.limit()))

    def _start(self, slot: Slot, role: Role, candidates: list[Host]) -> Copy | None:
        if not candidates:
            return None
        orphan = role is not Role.MOVING
        shunned = slot.history.lost_on + Counter([slot.second.host] if slot.second else [])
        host = self._hosts.choose(slot.marks.group, candidates, shunned, self._clock.now_s, orphan)
        awaits_audit = role in (Role.WORKING, Role.STANDBY) and self._would_restore(slot)
        awaits_audit &= _is_audited(slot.outlook) and not (slot.second or slot.successor)
        if awaits_audit and not self._repeats.hurry(slot, host, candidates):
            slot.history.replays = True  # or its audit would wait for its seat
        return self._launch(self._roster.reserve(slot, host, role, urgent=True))

    def _launch(self, copy: Copy) -> Copy:
        slot, marks = copy.slot, copy.slot.marks
        snapshots, awaited = self.may_restore(slot), copy.role in (Role.WORKING, Role.STANDBY)
        copy.may_restore, copy.repeats = awaited and self._would_restore(slot), True
        if copy.may_restore and slot.successor and slot.successor.role is Role.AUDIT:
            slot.successor.repeats = False  # the snapshot may be its own
        snapshot_step = max(self._exact.saved_step - SNAPSHOT_MARGIN_STEPS, 0) if copy.may_restore else 0
        beginning = self.exchange.beginnings[marks.index]
        start = Start(copy.name, copy.stream.turn, snapshots, beginning, snapshot_step, marks.real)
        if slot.working and slot.working.outlook:
            start.cores = slot.working.outlook.cores
        start.moving = copy.role is Role.MOVING
        saves_on = not slot.purity.has_fallen or self._repeats.stand_in(slot)
        if start.moving and saves_on and self._would_restore(slot) and not slot.history.lost_on:
            start.image_step = self._roster.image_step(slot)
            copy.may_restore = start.image_step > 0
        # Only one, since the snapshot that the vault lists may be damaged.
        start.second_chance = snapshot_step > 0 and slot.history.lost_on.total() <= 1
        self._roster.send(copy, start)
        return copy

    def _rebuild(self, slot: Slot) -> None:
        history, successor = slot.history, slot.successor
        history.lost_at = history.lost_at or self._clock.unix_s
        # An audit may be far behind, so the run goes on from a snapshot beside it, if there is room.
        beside = successor and successor.role is Role.AUDIT and self.may_restore(slot) and history.losses <= 1
        if beside and slot.marks.real < self._exact.end_step:
            successor = None if self._candidates(slot) else successor
        was_declined = any(until_s > self._clock.now_s for until_s in history.shunned.values())
        restores = self._would_restore(slot) and not was_declined
        if not (slot.successor or restores) and (successor := self._repeats.stand_in(slot)):
            successor.stood_in_step = _reached_step(successor)
            self._roster.enlist(successor)
        if successor:
            self._roster.promote(successor)
            if successor.stream.attached:
                self.list_if_rebuilt(successor)
        else:
            self._start(slot, Role.WORKING, self._homes(slot))
        self._changed = True if slot.working else self._changed

    def drop(self, copy: Copy, silent_s: float = 0.0) -> None:
        """Give up on a copy. A working one is replaced at once, unless copies keep being lost."""
        slot, history, working = copy.slot, copy.slot.history, copy.role is Role.WORKING
        losses.note(copy, self._clock.now_s)
        self._roster.release(copy)
        if working:
            self._changed = True
            history.lost_at = history.lost_at or self._clock.unix_s - silent_s
            if self._needs_copy(slot):
                self._tend(slot)
                if (heir := slot.working) and heir.stream.attached and heir.yields_to_audit:
                    self._tend(slot)

    def replay(self, slot: Slot) -> None:
        """Replace a working copy that has failed by one from step 0, on another host if there is one."""
        slot.history.replays = True
        self._record.drained_groups.append(slot.marks.index)  # no fault is known, so it is listed as a move
        if slot.second and not slot.purity.holds:  # it may have met the same passing trouble
            self._roster.release(slot.second)
        if copy := slot.working:
            losses.note(copy, self._clock.now_s)
            self._roster.retire(copy)
            slot.history.lost_at, self._changed = slot.history.lost_at or self._clock.unix_s, True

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
            assert slot.working
            if slot.marks.real >= self._exact.end_step and not self._needs_copy(slot):
                self._roster.release(slot.working)
                continue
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

    def note_impure_rows(self, copy: Copy) -> None:
        """A restored copy has given new ones. Status then shows that the run owes an audit."""
        rebuilds = self._record.recoveries + self._record.moves
        own = [each for each in rebuilds if each.unit in copy.slot.marks.units]
        latest = max((each.number for each in own), default=0)
        for each in own:
            if each.number == latest and each.is_restore and not each.needs_audit:
                each.needs_audit = self._changed = True

    def distrust_snapshots(self, slot: Slot, unit: int | None = None) -> None:
        """For the rest of this run. The build of a `unit` that gave wrong rows gets no more in any run."""
        marks, slot.history.suspicion = slot.marks, None
        if unit is not None:
            self._hosts.distrust_snapshots(marks.group.supplier, [marks.group.spec.units[unit].sha256])
        if marks.index not in self._record.unfaithful_groups:
            self._record.unfaithful_groups.append(marks.index)
            self._changed = True

    def note_outlook(self, copy: Copy, outlook: Outlook, steps_per_s: float) -> None:
        self._steps_per_s, steps_left = steps_per_s, self._exact.end_step - copy.slot.marks.real
        if not moves.is_worth_it(outlook, steps_left, steps_per_s):
            outlook.move_to = copy.outlook.move_to if copy.outlook else None
        copy.outlook = outlook
        if copy.role is Role.WORKING:
            copy.slot.outlook = outlook

    def take_over(self, copy: Copy, steps_per_s: float) -> None:
        """Once a successor has nearly caught up."""
        slot = copy.slot
        if copy.role is Role.MOVING and copy.needs_confirming and not self._repeats.stand_in(slot):
            self.drop(copy)  # its audit would hold the run up, where a move from step 0 does not
            return
        draining = bool(slot.working and slot.working.host.load.draining)
        behind = slot.marks.real - copy.stream.done
        in_bulk = copy.stream.bulk and behind > 0
        slack_steps = moves.takeover_steps(copy.host, draining, steps_per_s)
        if copy.trails and slot.ageing.step - copy.stream.done <= slack_steps:
            copy.has_caught_up = True  # the restored copy now waits, so that the two never share a second
        if in_bulk or behind > slack_steps or (copy.trails and not copy.is_level):
            self.follow(copy)
            return
        self.promote(copy)

    def promote(self, copy: Copy) -> None:
        # A restored copy that is older than its audit owes it nothing, so it can go on to check it in turn.
        old = copy.slot.working
        audited = old and old.stream.attached and old.placed_s < copy.placed_s
        if old and audited and copy.trails and copy.is_level and self._repeats.would_keep(copy.slot, False):
            self._roster.demote(old)
        self._roster.promote(copy)
        if copy.slot.history.lost_at is None:
            self._list(self._record.moves, copy, self._clock.now_s - copy.placed_s)
        else:
            self._changed = True
            self.list_if_rebuilt(copy)

    def list_if_rebuilt(self, copy: Copy) -> None:
        slot, history, record = copy.slot, copy.slot.history, self._record
        if history.lost_at is not None and copy.stream.done >= slot.marks.real:
            drained = slot.marks.index in record.drained_groups  # then this only completes its move
            record.drained_groups = [index for index in record.drained_groups if index != slot.marks.index]
            self._list(
                record.moves if drained else record.recoveries, copy, self._clock.unix_s - history.lost_at
            )
            history.lost_at, history.losses = None, 0

    def _list(self, entries: list[Recovery], copy: Copy, seconds: float) -> None:
        steps = copy.restored_step or copy.stood_in_step, max(copy.stream.done, copy.stood_in_step)
        record = self._record
        number = 1 + max((each.number for each in record.recoveries[-1:] + record.moves[-1:]), default=0)
        origin = copy.from_image, copy.from_image and copy.is_pure, copy.stood_in_step > 0
        entries += [
            Recovery(unit, *steps, round(max(seconds, 0), 3), number, *origin)
            for unit in copy.slot.marks.units
        ]
        del entries[:-_LISTED]
        history = copy.slot.history
        history.lost_on.clear()
        history.trouble, history.replays = None, False
        self._changed = True
