"""Keeps every group of a started run supplied with a working copy: rebuilt when lost, moved when slow.

A group that takes long to rebuild gets a standby as soon as its host alone falls silent. The standby catches
up while the host has its time to come back, and is dropped if it does.
"""

from collections import Counter
from dataclasses import dataclass, field

from convoy.master import moves
from convoy.master.context import Context
from convoy.master.copy import Copy
from convoy.master.flow import Flow
from convoy.master.graph import Node
from convoy.master.hosts import DEAD_S, UNREACHABLE_S, Host
from convoy.master.roster import Roster
from convoy.master.runlog import ExchangeRecord, Place, PlacesRecord
from convoy.wire.status import Recovery
from convoy.wire.stepping import SNAPSHOT_MARGIN_STEPS, Start

TEND_S = 0.2  # between ticks
_SUSPECT_S = 1.2  # of silence: two heartbeats are missing
_HEARD_S = 0.7  # a host that has spoken so long after another fell silent does not share its outage
_STANDBY_FROM_S = 2.0  # a group that is rebuilt sooner than this gets no standby
_RESUME_S = 0.6  # from a group's catching up until new rows are saved, with the ticks that it waits for
_SHUN_S = 5.0  # how long a host that declined a group is not asked again
_REFUSED_S = 20.0  # a group that is declined for so long may wait for a run that waits for this one
_MOVE_S = 60.0  # a successor that has not caught up by then never will
_LISTED = 1000  # the newest recoveries and moves


@dataclass(slots=True)
class _History:
    """What has befallen a group."""

    lost_at: float | None = None
    retry_s: float = 0.0
    next_standby_s: float = 0.0
    refused_since_s: float | None = None  # until a copy begins a turn
    losses: int = 0  # since a copy last caught up
    lost_on: Counter[Host] = field(default_factory=Counter)  # likewise, successors included
    shunned: dict[str, float] = field(default_factory=dict)  # host: until when
    crashes: Counter[tuple[int, int]] = field(default_factory=Counter)  # by unit and step


def _merits_standby(copy: Copy) -> bool:
    return (copy.recovery_s or 0.0) + copy.crowded_s >= _STANDBY_FROM_S


def _is_back(copy: Copy) -> bool:
    """A host that has started again is heard from too, but has lost its copies."""
    return copy.attached and copy.session == copy.host.session and copy.host.quiet_s < _SUSPECT_S


def expected_recovery_s(copy: Copy) -> float | None:
    """From the death of its host until its run saves again."""
    if copy.recovery_s is None:
        return None
    begun_s = _SUSPECT_S if _merits_standby(copy) else DEAD_S
    return round(max(begun_s + copy.recovery_s + copy.crowded_s, DEAD_S) + _RESUME_S, 2)


class Crew:
    def __init__(
        self, flow: Flow, roster: Roster, context: Context, exchange: ExchangeRecord, record: PlacesRecord
    ) -> None:
        self._flow = flow
        self._roster = roster
        self._context = context
        self.exchange = exchange
        self._record = record
        self.changed = True  # since the record was last taken
        self.histories = {node: _History() for node in flow.nodes}
        for node, place in zip(flow.nodes, record.places, strict=False):
            host = context.hosts.get(place.host, node.group.supplier) if place else None
            if place and host and host.supplier == node.group.supplier:  # a revoked host's name is free
                node.copy = roster.adopt(place.copy, node, host)
                node.copy.may_restore = node.group.exact_state
                self.histories[node].lost_at = place.lost_at

    def take_record(self) -> PlacesRecord:
        self.changed = False
        self._record.places = [
            Place(node.copy.name, node.copy.host.name, self.histories[node].lost_at) if node.copy else None
            for node in self._flow.nodes
        ]
        return self._record

    def lacking(self) -> list[Node]:
        """The groups that have no host in reach, and no other host to go to."""
        return [
            node
            for node in self._flow.nodes
            if (node.copy is None or node.copy.host.quiet_s >= UNREACHABLE_S) and self._is_stranded(node)
        ]

    def _is_stranded(self, node: Node) -> bool:
        if node.real < self._flow.end_step:
            return not self._candidates(node)
        return not self._context.hosts.reachable(node.group.supplier)  # promise 3 holds even if it is done

    def _candidates(self, node: Node) -> list[Host]:
        shunned = self.histories[node].shunned.items()
        avoid = {host for host, until_s in shunned if until_s > self._context.now_s}
        return self._context.hosts.candidates(node.group, avoid)

    def tick(self) -> None:
        for node in self._flow.nodes:
            if node.successor:
                self._tend_successor(node.successor)
            if node.real < self._flow.end_step:
                self._tend(node)
            elif node.copy and node.copy.host.load.draining:
                self._roster.retire(node.copy)  # its rows are here, and the next master can rebuild it
                self._record.drained_groups.append(node.index)
                self.changed = True

    def _tend(self, node: Node) -> None:
        copy, now_s = node.copy, self._context.now_s
        if copy is None:
            if now_s >= self.histories[node].retry_s:
                self._rebuild(node)
        elif copy.host.quiet_s >= DEAD_S:
            if any(host.steady for host in self._candidates(node)):
                self.replace(copy, copy.host.quiet_s)
        elif copy.host.quiet_s >= _SUSPECT_S and node.successor is None and _merits_standby(copy):
            self._start_standby(copy)
        elif copy.session != copy.host.session:
            if copy.host.connected:
                self._roster.attach(copy)
        elif node.successor is None and moves.is_due(copy):
            node.successor = self._start(node, moves.destinations(copy, self._candidates(node), now_s))

    def _start_standby(self, copy: Copy) -> None:
        node, quiet_s = copy.node, copy.host.quiet_s - _HEARD_S
        if self._context.now_s < self.histories[node].next_standby_s:
            return
        heard = [h for h in self._candidates(node) if h.quiet_s <= quiet_s and h.steady]
        node.successor = self._start(node, heard)
        if node.successor:
            node.successor.standby = True
            self.histories[node].next_standby_s = self._context.now_s + DEAD_S

    def _tend_successor(self, copy: Copy) -> None:
        node = copy.node
        needless = copy.standby and node.copy and _is_back(node.copy)
        if needless or copy.session != copy.host.session or not copy.host.reachable:
            self._roster.release(copy)
        elif self._context.now_s - copy.placed_s < _MOVE_S:
            self._feed_successor(copy)
        elif node.copy and node.copy.host.load.draining:
            self.replace(node.copy)
        else:
            self._roster.release(copy)

    def _feed_successor(self, copy: Copy) -> None:
        """It only repeats steps, until it takes over."""
        self._flow.feed_copy(copy, min(copy.node.real, copy.node.limit()))

    def _start(self, node: Node, candidates: list[Host]) -> Copy | None:
        if not candidates:
            return None
        lost_on = self.histories[node].lost_on
        orphan = node.copy is None or node.copy.host.quiet_s >= _SUSPECT_S
        host = self._context.hosts.choose(node.group, candidates, lost_on, self._context.now_s, orphan)
        return self._launch(self._roster.reserve(node, host, urgent=True))

    def _launch(self, copy: Copy) -> Copy:
        node = copy.node
        copy.may_restore = node.group.exact_state and node.index not in self._record.unfaithful_groups
        snapshot_step = max(self._flow.saved_step - SNAPSHOT_MARGIN_STEPS, 0)
        beginning = self.exchange.beginnings[node.index]
        start = Start(copy.name, copy.turn, copy.may_restore, beginning, snapshot_step, node.real)
        if node.copy and node.copy is not copy:
            start.cores = copy.cores = node.copy.cores
            start.moving = node.copy.host.quiet_s < _SUSPECT_S
        # Only one, since the snapshot that the vault lists may be damaged.
        start.second_chance = not start.moving and self.histories[node].lost_on.total() <= 1
        self._roster.send(copy, start)
        return copy

    def _rebuild(self, node: Node) -> None:
        history = self.histories[node]
        history.lost_at = history.lost_at or self._context.unix_s
        if node.successor:
            node.copy, node.successor = node.successor, None
            node.copy.standby = False
            if node.copy.attached:
                self._list_if_rebuilt(node.copy)
        else:
            node.copy = self._start(node, self._candidates(node))
        self.changed |= node.copy is not None

    def replace(self, copy: Copy, silent_s: float = 0.0) -> None:
        """Give up on a copy. The group gets another at once, unless copies keep being lost."""
        node, history = copy.node, self.histories[copy.node]
        working = copy is node.copy
        history.lost_on[copy.host] += 1
        self._roster.release(copy)
        if working:
            self.changed = True
            history.lost_at = history.lost_at or self._context.unix_s - silent_s
            history.retry_s = self._context.now_s + min(max(history.losses - 2, 0), _SHUN_S)
            history.losses += 1
            if node.real < self._flow.end_step:
                self._tend(node)

    def shun(self, copy: Copy) -> None:
        self.histories[copy.node].shunned[copy.host.name] = self._context.now_s + _SHUN_S

    def is_deadlocked(self, declined: Copy) -> bool:
        """Notes a refusal. True if only giving up the run's other places is likely to end them."""
        history, now_s = self.histories[declined.node], self._context.now_s
        if declined is not declined.node.copy:
            return False
        if history.refused_since_s is None:
            history.refused_since_s = now_s
        return now_s - history.refused_since_s >= _REFUSED_S

    def relaunch(self) -> None:
        """Rebuild every group in the place that it has just been granted."""
        self.changed = True
        for node, history in self.histories.items():
            assert node.copy
            history.lost_at, history.refused_since_s = history.lost_at or self._context.unix_s, None
            history.shunned.clear()
            self._launch(node.copy)

    def distrust_snapshots(self, node: Node) -> None:
        if node.index not in self._record.unfaithful_groups:
            self._record.unfaithful_groups.append(node.index)
            self.changed = True

    def note_progress(self, copy: Copy, steps_per_s: float) -> None:
        """List a copy that has caught up, and let a successor take over once it nearly has."""
        node = copy.node
        self.histories[node].refused_since_s = None
        if copy is node.successor:
            if copy.standby or copy.bulk or node.real - copy.done > moves.takeover_steps(copy, steps_per_s):
                self._feed_successor(copy)
                return
            if node.copy:
                self._roster.retire(node.copy)
            node.copy, node.successor = copy, None
            self._list(self._record.moves, copy, self._context.now_s - copy.placed_s)
        else:
            self._list_if_rebuilt(copy)

    def _list_if_rebuilt(self, copy: Copy) -> None:
        node, history = copy.node, self.histories[copy.node]
        if history.lost_at is not None and copy.done >= node.real:
            record = self._record
            drained = node.index in record.drained_groups  # then this only completes its move
            record.drained_groups = [index for index in record.drained_groups if index != node.index]
            entries = record.moves if drained else record.recoveries
            self._list(entries, copy, self._context.unix_s - history.lost_at)
            history.lost_at, history.losses = None, 0

    def _list(self, entries: list[Recovery], copy: Copy, seconds: float) -> None:
        for unit in copy.node.units:
            entries.append(Recovery(unit, copy.restored_step or 0, copy.done, round(max(seconds, 0), 3)))
        del entries[:-_LISTED]
        self.histories[copy.node].lost_on.clear()
        self.changed = True
