"""A run's way to row 0: all its places or none, then the initialisation exchange.

Nothing is saved before row 0, so any mishap on the way just starts it over.
"""

from collections import Counter, defaultdict
from typing import Literal

from convoy.master.context import Context
from convoy.master.copy import Copy
from convoy.master.crew import Crew
from convoy.master.failure import Failure, describe
from convoy.master.flow import Flow
from convoy.master.graph import Node
from convoy.master.hosts import Host
from convoy.master.roster import Roster
from convoy.master.runlog import ExchangeRecord
from convoy.scenario.plan import Group
from convoy.scenario.wording import printable
from convoy.wire.stepping import (
    Beginning,
    Declined,
    Exchange,
    Failed,
    FromCopy,
    Lost,
    Reading,
    Reserved,
    Start,
)

_REPLACE_S = 5.0  # a place that is not granted within this time is sought afresh
_RETRY_S = 0.5


class Opening:
    def __init__(
        self, flow: Flow, roster: Roster, context: Context, units: int, crew: Crew | None = None
    ) -> None:
        """With a `crew`, the run is under way and needs only places. The crew is then the outcome."""
        self._crew = crew
        self._flow = flow
        self._roster = roster
        self._context = context
        self._most_rounds = units
        self.phase: Literal["waiting", "reserving", "exchanging", "leaving"] = "waiting"
        self.wants_admission = False  # only its broker's room holds it back
        self._retry_s = 0.0
        self._cramped = False  # the best hosts left a group no room, so other packings are tried by chance
        self._pending = set(flow.nodes)
        self._inputs: list[list[bytes]] = []
        self._changed = self._settled = False
        self._refusals: dict[Node, dict[str, str]] = {node: {} for node in flow.nodes}  # host: reason
        self._lost_on = {node: Counter[Host]() for node in flow.nodes}
        self._crashes: Counter[tuple[Node, int]] = Counter()
        self.outcome: ExchangeRecord | Crew | Failure | None = None

    def lacking(self) -> list[Node]:
        """The groups that no host would take now. A run that is under way lacks any that it waits for."""
        return self._homeless() or [node for node in self._flow.nodes if self._crew and node in self._pending]

    @property
    def finds_no_packing(self) -> bool:
        return self._cramped and self.phase == "waiting"

    def _homeless(self) -> list[Node]:
        return [node for node in self._flow.nodes if not self._context.hosts.would_take(node.group)]

    def tick(self) -> None:
        now_s = self._context.now_s
        copies = [node.copy for node in self._flow.nodes if node.copy]
        if any(copy.session != copy.host.session or not copy.host.reachable for copy in copies):
            self._start_over()
        elif self.phase == "waiting" and now_s >= self._retry_s and not self.wants_admission:
            self.wants_admission = not self._homeless()
            if self.wants_admission and self._crew:
                self.reserve()  # it was admitted long ago
        elif self.phase == "reserving":
            for copy in copies:
                if self._context.seating.lacks_seats(copy.host.supplier, copy.name):
                    copy.placed_s = now_s
                elif copy.node in self._pending and now_s - copy.placed_s > _REPLACE_S:
                    self._lost_on[copy.node].clear()  # the host that failed it may be free, and well again
                    self._place(copy.node)

    def reserve(self) -> None:
        """Ask the hosts for all its places."""
        self.wants_admission = False
        self.phase, self._pending = "reserving", set(self._flow.nodes)
        for node in sorted(self._flow.nodes, key=lambda node: -len(node.group.spec.units)):
            self._place(node)

    def _place(self, node: Node) -> None:
        hosts, refusals = self._context.hosts, self._refusals[node]
        if self.phase != "reserving":
            return
        if candidates := hosts.candidates(node.group, refusals):
            host = self._choose(node, candidates)
            if host is None:
                self._cramped = True
                self._start_over()
                return
            if node.copy and node.copy.host is host:
                node.copy.placed_s = self._context.now_s
                return
            if node.copy:
                self._roster.release(node.copy)
            node.copy = self._roster.reserve(node, host, urgent=False)
        elif refusals and hosts.candidates(node.group) and not self._crew:
            reason = printable(next(iter(refusals.values()))[:500]).rstrip(".")
            self.outcome = Failure(0, node.index, f"{node.group.supplier} refused the run: {reason}.")
        else:
            refusals.clear()
            self._start_over()

    def _choose(self, node: Node, candidates: list[Host]) -> Host | None:
        """A host on which the group fits beside those of this run that are there."""
        hosts, beside = self._context.hosts, defaultdict[Host, list[Group]](list)
        for other in self._flow.nodes:
            if other.copy and other is not node:
                beside[other.copy.host].append(other.group)
        roomy = [h for h in candidates if not beside[h] or h.could_hold(node.group, *beside[h])]
        if not roomy:
            return None
        if self._cramped:
            return hosts.random.choice(roomy)
        return hosts.choose(node.group, roomy, self._lost_on[node], self._context.now_s)

    def _start_over(self) -> None:
        self._roster.release_all()
        self.phase, self._retry_s = "waiting", self._context.now_s + _RETRY_S

    def receive(self, copy: Copy, message: FromCopy) -> None:
        node = copy.node
        match message:
            case Reserved(granted=True) if self.phase == "reserving":
                self._pending.discard(node)
                if not self._pending:
                    self._start()
            case Reserved() if self.phase == "reserving":
                self._pending.add(node)
            case Declined() if self.phase == "reserving":
                self._refusals[node][copy.host.name] = message.reason
                self._place(node)
            case Reading() if self.phase != "reserving" and node in self._pending:
                self._flow.sheet.rows[node.index].put(0, 1, message.row)
                self._changed |= message.changed
                self._pending.remove(node)
                if not self._pending:
                    self._next_round()
            case Failed():
                self.outcome = describe(node, message.unit, 0, message.kind, message.reference)
            case Lost(cause="crashed" | "hung") if message.unit >= 0 and self._crashes[node, message.unit]:
                self.outcome = describe(node, message.unit, 0, message.cause, message.reference)
            case Lost() | Declined():
                self._lost_on[node][copy.host] += 1
                if isinstance(message, Lost) and message.cause in ("crashed", "hung"):
                    self._crashes[node, message.unit] += 1
                self._start_over()

    def _start(self) -> None:
        if self._crew:
            self.outcome = self._crew
            return
        self.phase, self._pending = "exchanging", set(self._flow.nodes)
        self._inputs = [[] for _ in self._flow.nodes]
        for node in self._flow.nodes:
            assert node.copy
            self._roster.send(node.copy, Start(node.copy.name, node.copy.turn, node.group.exact_state))

    def _next_round(self) -> None:
        sheet, rounds = self._flow.sheet, len(self._inputs[0])
        if self.phase == "leaving":
            beginnings = [
                Beginning(i, rows.get(0, 1)) for i, rows in zip(self._inputs, sheet.rows, strict=True)
            ]
            self.outcome = ExchangeRecord(beginnings, self._settled)
            return
        self._settled = rounds > 0 and not self._changed
        if self._settled or rounds == self._most_rounds:
            self.phase = "leaving"
        self._changed, self._pending = False, set(self._flow.nodes)
        for node in self._flow.nodes:
            assert node.copy
            inputs = None
            if self.phase == "exchanging":
                inputs = sheet.inputs(node.index, 0, 1)
                self._inputs[node.index].append(inputs)
            self._roster.send(node.copy, Exchange(node.copy.name, inputs))
