"""Keeps every group of a started run supplied with a working copy: rebuilt when lost, moved when slow.

A group that takes long to rebuild gets a standby as soon as its host alone falls silent. The standby catches
up while the host has its time to come back, and is dropped if it does. Only a standby or a rebuilt copy may
restore a snapshot, and an audit from step 0 then follows it.
"""

from convoy.master.copies.copy import Copy, Slot
from convoy.master.copies.feeder import Feeder
from convoy.master.copies.roster import Roster
from convoy.master.copies.table import Role
from convoy.master.exact.marks import UNLIMITED
from convoy.master.exact.run import ExactRun
from convoy.master.placement import moves
from convoy.master.placement.host import DEAD_S, UNREACHABLE_S, Host
from convoy.master.runlog import ExchangeRecord, Place, PlacesRecord
from convoy.master.surroundings import Surroundings
from convoy.wire.status import Recovery
from convoy.wire.stepping import SNAPSHOT_MARGIN_STEPS, Outlook, Start

_SUSPECT_S = 1.2  # of silence: two heartbeats are missing
_HEARD_S = 0.7  # a host that has spoken so long after another fell silent does not share its outage
_STANDBY_FROM_S = 2.0  # a group that is rebuilt sooner than this gets no standby
_RESUME_S = 0.6  # from a group's catching up until new rows are saved, with the ticks that it waits for
_SHUN_S = 5.0  # how long a host that declined a group, or could not start it, is not asked again
_REFUSED_S = 20.0  # a group that is declined for so long may wait for a run that waits for this one
_MOVE_S = 60.0  # a move or a standby that has not caught up by then never will...
_MOVE_REPLAYS = 4  # ...but a long replay is given so many times its CPU
_LISTED = 1000  # the newest recoveries and moves


def _patience_s(successor: Copy) -> float:
    """A move to even out load is asked for only where its replay pays, however long that is."""
    working = successor.slot.working
    if successor.role is Role.MOVING and working and working.outlook and not working.host.load.draining:
        return max(_MOVE_S, _MOVE_REPLAYS * working.outlook.move_s)
    return _MOVE_S


def _merits_standby(copy: Copy) -> bool:
    return (copy.outlook.recovery_s + copy.outlook.crowded_s if copy.outlook else 0.0) >= _STANDBY_FROM_S


def _is_back(copy: Copy) -> bool:
    """A host that has started again is heard from too, but has lost its copies."""
    return copy.stream.attached and copy.is_connected and copy.host.quiet_s < _SUSPECT_S


def expected_recovery_s(copy: Copy) -> float | None:
    """From the death of its host until its run saves again."""
    if copy.outlook is None:
        return None
    begun_s = _SUSPECT_S if _merits_standby(copy) else DEAD_S
    return round(max(begun_s + copy.outlook.recovery_s + copy.outlook.crowded_s, DEAD_S) + _RESUME_S, 2)


class Crew:
    """Starts, promotes and drops the copies of a run that is past row 0."""

    def __init__(
        self, exact: ExactRun, roster: Roster, feeder: Feeder, around: Surroundings,
        exchange: ExchangeRecord, record: PlacesRecord,
    ) -> None:  # fmt: skip
        self.exchange = exchange
        self._exact = exact
        self._roster = roster
        self._feeder = feeder
        self._hosts, self._clock = around.hosts, around.clock
        self._record = record
        self._changed = True  # since the record was last taken
        for slot, place in zip(roster.slots, record.places, strict=False):
            group = slot.marks.group
            host = self._hosts.get(place.host, group.supplier) if place else None
            if place and host and host.supplier == group.supplier:  # a revoked host's name is free
                roster.adopt(place.copy, slot, host).may_restore = group.exact_state
                slot.history.lost_at = place.lost_at

    def take_record(self) -> PlacesRecord | None:
        """The places, if they must be saved before any more rows are."""
        record, unconfirmed = self._record, self._exact.unconfirmed()
        holds = unconfirmed.keys() == record.unconfirmed.keys() and all(
            step >= record.unconfirmed[index] for index, step in unconfirmed.items()
        )
        if holds and not self._changed:
            return None
        self._changed, record.unconfirmed = False, unconfirmed
        record.places = [
            Place(slot.working.name, slot.working.host.name, slot.history.lost_at) if slot.working else None
            for slot in self._roster.slots
        ]
        return record

    def may_restore(self, slot: Slot) -> bool:
        """Whether a snapshot would rebuild the group, were it lost now."""
        marks = slot.marks
        trusted = marks.index not in self._record.unfaithful_groups and not slot.history.suspicion
        return trusted and marks.group.exact_state and self._hosts.trusts_snapshots(marks.group)

    def _has_work(self, slot: Slot) -> bool:
        return min(slot.marks.real, slot.marks.confirmed) < self._exact.end_step

    def lacking(self) -> list[Slot]:
        """The groups that have no host in reach and no other to go to, or that no host could rebuild."""
        return [slot for slot in self._roster.slots if self._lacks_host(slot)]

    def _lacks_host(self, slot: Slot) -> bool:
        copy = slot.working
        if slot.history.trouble and self._has_work(slot) and slot.history.lost_at is not None:
            return True
        if copy and copy.host.quiet_s < UNREACHABLE_S:
            return False
        if self._has_work(slot):
            return not self._candidates(slot)
        return not self._hosts.reachable(slot.marks.group.supplier)  # promise 3 holds even if it is done

    def _candidates(self, slot: Slot) -> list[Host]:
        avoid = {host for host, until_s in slot.history.shunned.items() if until_s > self._clock.now_s}
        return self._hosts.candidates(slot.marks.group, avoid)

    def tick(self) -> None:
        for slot in self._roster.slots:
            if slot.successor:
                self._tend_successor(slot.successor)
            if self._has_work(slot):
                self._tend(slot)
            elif slot.working and slot.working.host.load.draining:
                self._roster.retire(slot.working)  # its rows are here, and the next master can rebuild it
                self._record.drained_groups.append(slot.marks.index)
                self._changed = True

    def _tend(self, slot: Slot) -> None:
        copy, now_s = slot.working, self._clock.now_s
        if copy is None:
            if now_s >= slot.history.retry_s:
                self._rebuild(slot)
        elif copy.host.quiet_s >= DEAD_S:
            if any(host.steady for host in self._candidates(slot)):
                self.drop(copy, copy.host.quiet_s)
        elif copy.host.quiet_s >= _SUSPECT_S and slot.successor is None and _merits_standby(copy):
            self._start_standby(copy)
        elif not copy.is_connected:
            if copy.host.connected:
                self._roster.attach(copy)
        elif slot.successor or not copy.stream.attached:
            return
        elif copy.from_snapshot and slot.marks.confirmed != UNLIMITED:
            self._start_audit(copy)
        elif now_s >= slot.history.next_move_s and moves.is_due(copy.name, copy.host, copy.outlook):
            self._start(
                slot, Role.MOVING, moves.destinations(copy.host, copy.outlook, self._candidates(slot), now_s)
            )

    def _start_standby(self, copy: Copy) -> None:
        slot, quiet_s = copy.slot, copy.host.quiet_s - _HEARD_S
        if self._clock.now_s >= slot.history.next_standby_s:
            heard = [host for host in self._candidates(slot) if host.quiet_s <= quiet_s and host.steady]
            if self._start(slot, Role.STANDBY, heard):
                slot.history.next_standby_s = self._clock.now_s + DEAD_S

    def _start_audit(self, copy: Copy) -> None:
        slot = copy.slot
        if slot.marks.real >= self._exact.end_step:  # it has no more to do, and may hold the only seat
            self._roster.release(copy)
            self._record.drained_groups.append(slot.marks.index)
            self._rebuild(slot)
        else:
            self._start(slot, Role.AUDIT, self._candidates(slot))

    def _tend_successor(self, copy: Copy) -> None:
        working, marks = copy.slot.working, copy.slot.marks
        needless = copy.role is Role.STANDBY and working and _is_back(working)
        if needless or not copy.is_connected or not copy.host.reachable:
            self._roster.release(copy)
        elif self._clock.now_s - copy.placed_s < _patience_s(copy):
            self.follow(copy)
        elif working and working.host.load.draining:
            self.drop(working)
        elif copy.role is Role.AUDIT and marks.confirmed != UNLIMITED:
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
        host = self._hosts.choose(
            slot.marks.group, candidates, slot.history.lost_on, self._clock.now_s, orphan
        )
        return self._launch(self._roster.reserve(slot, host, role, urgent=True))

    def _launch(self, copy: Copy) -> Copy:
        slot, marks = copy.slot, copy.slot.marks
        snapshots, awaited = self.may_restore(slot), copy.role in (Role.WORKING, Role.STANDBY)
        copy.may_restore = snapshots and awaited and marks.real < self._exact.end_step
        snapshot_step = max(self._exact.saved_step - SNAPSHOT_MARGIN_STEPS, 0) if copy.may_restore else 0
        beginning = self.exchange.beginnings[marks.index]
        start = Start(copy.name, copy.stream.turn, snapshots, beginning, snapshot_step, marks.real)
        if slot.working and slot.working.outlook:
            start.cores = slot.working.outlook.cores
        start.moving = not awaited
        # Only one, since the snapshot that the vault lists may be damaged.
        start.second_chance = copy.may_restore and slot.history.lost_on.total() <= 1
        self._roster.send(copy, start)
        return copy

    def _rebuild(self, slot: Slot) -> None:
        history, successor = slot.history, slot.successor
        history.lost_at = history.lost_at or self._clock.unix_s
        # An audit may be far behind, so the run goes on from a snapshot beside it, if there is room.
        beside = successor and successor.role is Role.AUDIT and self.may_restore(slot) and history.losses <= 1
        if beside and slot.marks.real < self._exact.end_step:
            successor = None if self._candidates(slot) else successor
        if successor:
            self._roster.promote(successor)
            if successor.stream.attached:
                self.list_if_rebuilt(successor)
        else:
            self._start(slot, Role.WORKING, self._candidates(slot))
        self._changed = True if slot.working else self._changed

    def drop(self, copy: Copy, silent_s: float = 0.0) -> None:
        """Give up on a copy. A working one is replaced at once, unless copies keep being lost."""
        slot, history, working = copy.slot, copy.slot.history, copy.role is Role.WORKING
        history.lost_on[copy.host] += 1
        self._roster.release(copy)
        if working:
            self._changed = True
            history.lost_at = history.lost_at or self._clock.unix_s - silent_s
            history.retry_s = self._clock.now_s + min(max(history.losses - 2, 0), _SHUN_S)
            history.losses += 1
            if self._has_work(slot):
                self._tend(slot)

    def shun(self, copy: Copy) -> None:
        copy.slot.history.shunned[copy.host.name] = self._clock.now_s + _SHUN_S
        self.drop(copy)

    def postpone(self, copy: Copy) -> None:
        copy.slot.history.next_move_s = self._clock.now_s + _MOVE_S
        self.drop(copy)

    def is_deadlocked(self, slot: Slot) -> bool:
        """Notes a refusal. True if only giving up the run's other places is likely to end them."""
        if slot.history.refused_since_s is None:
            slot.history.refused_since_s = self._clock.now_s
        return self._clock.now_s - slot.history.refused_since_s >= _REFUSED_S

    def relaunch(self) -> None:
        """Rebuild every group in the place that it has just been granted."""
        self._changed = True
        for slot in self._roster.slots:
            assert slot.working
            slot.history.lost_at, slot.history.refused_since_s = (
                slot.history.lost_at or self._clock.unix_s,
                None,
            )
            slot.history.shunned.clear()
            self._launch(slot.working)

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
        if not moves.is_worth_it(outlook, steps_left, steps_per_s):
            outlook.move_to = copy.outlook.move_to if copy.outlook else None
        copy.outlook = outlook

    def take_over(self, copy: Copy, steps_per_s: float) -> None:
        """Once a successor has nearly caught up."""
        slot = copy.slot
        draining = bool(slot.working and slot.working.host.load.draining)
        behind = slot.marks.real - copy.stream.done
        if copy.stream.bulk or behind > moves.takeover_steps(copy.host, draining, steps_per_s):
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
            self._list(
                record.moves if drained else record.recoveries, copy, self._clock.unix_s - history.lost_at
            )
            history.lost_at, history.losses = None, 0

    def _list(self, entries: list[Recovery], copy: Copy, seconds: float) -> None:
        for unit in copy.slot.marks.units:
            entries.append(
                Recovery(unit, copy.restored_step or 0, copy.stream.done, round(max(seconds, 0), 3))
            )
        del entries[:-_LISTED]
        history = copy.slot.history
        history.lost_on.clear()
        history.trouble = None
        self._changed = True
