"""Rounds of scouts in one feedback loop.

Nothing here can change a result. That rests on proof.py alone.
"""

from collections import deque
from dataclasses import dataclass, field
from zlib import crc32

from convoy.master.bounds import Bounds
from convoy.master.context import Context
from convoy.master.copy import Copy
from convoy.master.flow import Flow
from convoy.master.graph import Node, Stage
from convoy.master.proof import Proof, Trial
from convoy.master.turns import Turns
from convoy.master.window import Conditions, Link, Sample, Window
from convoy.scenario.interface import CELL_BYTES
from convoy.scenario.plan import last_fed_step
from convoy.wire.changes import Changes
from convoy.wire.records import Job
from convoy.wire.stepping import Guess, Scouted

_WINDOW_BYTES = 1 << 20  # the most that one group's guesses and answers may take in a round, unpacked
_FIRST_BYTES = 4 << 10  # the same in the first, before anything is known of its link
_GATHER_S = 2.0  # a loop that is short of inputs waits this long at most for half a window of them
_FEED_S = 1.0  # real steps go with a guess, or alone after this long
_FAILED_PRICE = 4  # times the CPU of a window that was cut short, so that hanging scouts are stopped soon
_PACE_S = 5.0  # the time over which the pace is averaged
_SETTLE_S = 2.0  # until then, a new loop's pace says little of when it will end
_LINK_ANSWERS = 3  # a link's wait is the least of so many in a row, which leaves out jitter and pauses
_BROKER_WAITS = 3  # an exchange waits for a busy broker as it leaves and returns; one more is a margin
_HOST_WAITS = 4  # a machine whose workers wait for a core is late in carrying their messages too
_WAIT_PATIENCE = 4  # a scout also gets this many times what it last waited for a core


@dataclass(slots=True, eq=False)
class _Member:
    node: Node
    guessed: Changes
    scouted: Changes
    bounds: Bounds
    asked: int = 0  # the steps of the window that it has not answered yet
    surveyed: bool = False  # in that round
    follows: bool = False  # its worker holds the last round's rows
    fed_s: float = 0.0  # when its real units were last sent steps
    cpu_s: float = 0.0  # what it is charged in this sample
    answers: int = 0  # in this sample
    total_cpu_s: float = 0.0
    total_steps: int = 0  # the rows of its answers
    taken_steps: int = 0  # those that its scout had to compute
    total_bytes: int = 0
    asked_s: float = 0.0
    core_wait_s: float = 0.0  # in its last round
    link_waits_s: deque[float] = field(default_factory=lambda: deque(maxlen=_LINK_ANSWERS))

    @property
    def link_wait_s(self) -> float:
        return min(self.link_waits_s, default=0.0)

    @property
    def step_cost_s(self) -> float:
        """Both measures include overheads: that of short blocks, or that of a fork."""
        real_s = self.node.step_cost_s
        return min(real_s, self.total_cpu_s / self.total_steps) if self.total_steps else real_s


def _plain_steps(nodes: list[Node], rounds: int = 64) -> float:
    """The steps a round that the loop's delays and sampling give it without scouts."""
    steps = dict.fromkeys(nodes, 0)
    for _ in range(rounds):
        steps = {node: min(last_fed_step(steps[p], *timing) for p, *timing in node.inner) for node in nodes}
    return min(steps.values()) / rounds


class Scouting:
    def __init__(self, stage: Stage, flow: Flow, context: Context, job: Job, off: str | None) -> None:
        self._stage = stage
        self._flow = flow
        self._context = context
        self._job = job
        self._proof = Proof(stage.nodes, flow.sheet)
        self._members = {
            node: _Member(
                node, Changes(spec.input_cells), Changes(spec.output_cells), Bounds(spec.output_cells)
            )
            for node in stage.nodes
            for spec in [node.group.spec]
        }
        self._turns = Turns(stage.nodes)
        step_bytes = max(node.step_bytes for node in stage.nodes)
        self.window = Window(
            _FIRST_BYTES // step_bytes, _WINDOW_BYTES // step_bytes, _plain_steps(stage.nodes), off
        )
        if stage.released > 0:
            self.window.inherit(crc32(job.id.encode()) / 2**32)
        self.active = False
        self._horizon, self._horizon_s, self._starved = 0, 0.0, False
        self._horizon_stale = True  # it may move even if no more is proven
        self._sample = context.now_s, stage.released, 0  # its start: time, step and scouted steps
        self._steps_per_s = self._longest_trip_s = self._held_s = self.mean_window_steps = 0.0
        self._first_s, self.first_step = context.now_s, stage.released  # the totals below count from here

    @property
    def size_bytes(self) -> int:
        return sum(member.total_bytes for member in self._members.values())

    @property
    def scouted_steps(self) -> int:
        """Summed over its groups."""
        return sum(member.taken_steps for member in self._members.values())

    @property
    def _scouted_rows(self) -> int:
        return sum(member.total_steps for member in self._members.values())

    @property
    def cpu_s(self) -> float:
        return sum(member.total_cpu_s for member in self._members.values())

    @property
    def held_share(self) -> float:
        """Of its time, that in which an earlier stage, the log or the run's end has cut its window short."""
        return min(self._held_s / max(self._context.now_s - self._first_s, 1e-3), 1.0)

    def steps_per_round_trip(self, lately: bool) -> float:
        return (self._steps_per_s if lately else self._mean_steps_per_s()) * self._longest_trip_s

    def _mean_steps_per_s(self) -> float:
        return (self._front() - self.first_step) / max(self._context.now_s - self._first_s, 1e-3)

    def take(self, node: Node, scouted: Scouted) -> None:
        member, count = self._members[node], scouted.count
        if not member.asked:
            return
        if not 0 <= count <= member.asked:
            raise ValueError("a scout sent more rows than it was asked for")
        first = member.guessed.first_step
        rows = member.scouted.unpack(first, count, scouted.changes)
        if count and self.active:
            spec = node.group.spec
            tame = member.bounds.tame_steps(rows, count, self._flow.sheet.rows[node.index], node.proven)
            consumed = member.guessed.rows[: tame * spec.input_cells * CELL_BYTES]
            self._proof.take(
                node, Trial(first, tame, consumed), rows[: tame * spec.output_cells * CELL_BYTES]
            )
        cut_short = count < member.asked
        member.cpu_s += scouted.cpu_s * (_FAILED_PRICE if cut_short else 1)
        member.asked, member.follows = 0, scouted.off is None
        self._turns.note_answer(node, self._context.now_s)
        self._turns.newton.note_response(node, member.guessed.rows, scouted.response)
        if member.surveyed:
            self._turns.note_gains(node, scouted.gains)
        member.total_cpu_s += scouted.cpu_s
        member.total_steps += count
        member.taken_steps += scouted.steps
        member.answers += 1
        member.total_bytes += len(scouted.changes)
        member.core_wait_s = max(scouted.held_s - scouted.cpu_s, 0.0)
        if node.copy:
            away_s = self._context.now_s - member.asked_s
            member.link_waits_s.append(away_s - scouted.held_s - node.copy.host.least_trip_s)
        if scouted.off:
            self.window.back_off(f"{node.group.supplier}: {scouted.off}")
        elif cut_short:
            self.window.note_cut_short(scouted.cpu_s)
        self._follow_window()

    def note_real(self, node: Node) -> None:
        """The group's real units have sent rows. If its scout's come next, those set off the next round."""
        self._proof.note_rows(node)
        if not self._members[node].asked:
            self.advance()

    def forget(self, node: Node) -> None:
        """The group's turn is over, so its scout will not answer."""
        member = self._members[node]
        member.asked, member.follows = 0, False
        self._turns.forget(node)
        self._proof.forget(node)

    def forbid(self, reason: str) -> None:
        self.window.forbid(reason)
        self._follow_window()

    def _follow_window(self) -> None:
        was_active, self.active = self.active, self.window.steps > 0
        if was_active and not self.active:
            for node, member in self._members.items():
                member.follows = False
                member.link_waits_s.clear()
                self._proof.forget(node)
                if node.copy and node.copy.attached:
                    self._flow.send(node.copy.host.name, Guess(node.copy.name, node.copy.turn, 0, 0, b""))

    def _front(self) -> int:
        return min([node.proven for node in self._stage.nodes])

    def advance(self) -> None:
        """Set off each group whose turn it is, if it has news."""
        self._turns.offer(self._context.now_s, self.window.gap_s, self._go)

    def _go(self, node: Node) -> bool:
        if not (copy := node.copy):
            return False
        if self._proof.extend() or self._horizon_stale:
            self._move_horizon()
        last, limit = min(self._horizon, node.outer_limit), node.limit()
        news = self._proof.matched[node] < last
        # Without news, its real steps can wait, unless they are its last.
        if news or limit >= last or copy.done < node.real:
            self._feed(copy, min(limit, self._horizon))
        overtakes = copy.bulk and copy.done < copy.sent
        return (
            news and copy.attached and limit <= copy.sent < last and not overtakes and self._ask(copy, last)
        )

    def _move_horizon(self) -> None:
        flow, now_s, steps = self._flow, self._context.now_s, self.window.steps
        wanted = self._front() + steps
        supply = min([flow.ceiling, *[node.outer_limit for node in self._stage.nodes]])
        self._horizon_stale = wanted > supply
        if wanted > supply:
            self._starved = True
            # A block of inputs takes about as many rounds as a trickle does.
            trickle = self._horizon <= supply < min(self._horizon + steps // 2, flow.end_step)
            if trickle and now_s < self._horizon_s + _GATHER_S:
                return
        self._horizon, self._horizon_s = min(wanted, supply), now_s

    def _feed(self, copy: Copy, limit: int) -> None:
        if copy.sent < limit:
            self._members[copy.node].fed_s = self._context.now_s
            self._flow.feed_copy(copy, limit)

    def _ask(self, copy: Copy, last: int) -> bool:
        node, member = copy.node, self._members[copy.node]
        first, count, guessed = copy.sent + 1, last - copy.sent, member.guessed
        inputs = self._flow.sheet.inputs(node.index, first, count, guessed=True)
        if not member.follows:
            guessed.forget()
            member.scouted.forget()
        elif first == guessed.first_step and inputs == guessed.rows:
            return False
        changes = guessed.pack(first, self._turns.newton.improve(node, first, inputs))
        survey = self._turns.note_asked(node, count, copy.host.round_trip_s, self._context.now_s)
        member.asked, member.surveyed = count, survey is not None
        member.asked_s = self._context.now_s
        member.total_bytes += len(changes)
        guess = Guess(copy.name, copy.turn, first, count, changes, member.follows, survey)
        guess.patience_s = self.window.patience_s(member.step_cost_s) + _WAIT_PATIENCE * member.core_wait_s
        guess.trace = self._turns.newton.wanted(node, count)
        self._flow.send(copy.host.name, guess)
        return True

    def tick(self) -> None:
        """Measure the loop, let the window follow, and send the real steps that have waited."""
        copies = [node.copy for node in self._stage.nodes if node.copy]
        now_s, front = self._context.now_s, self._front()
        (began_s, began_step, began_scouted), members = self._sample, self._members.values()
        elapsed_s, steps = now_s - began_s, max(front - began_step, 0)
        # After a change of master, a group that is ahead takes no step until the others have caught up.
        timed = all(node.timed_steps or node.real > front for node in self._stage.nodes)
        if elapsed_s > 0 and len(copies) == len(members) and timed:
            span_s = min(now_s - self._first_s, _PACE_S)
            self._steps_per_s += (steps / elapsed_s - self._steps_per_s) * min(elapsed_s / span_s, 1.0)
            self._held_s += elapsed_s * self._starved
            self.mean_window_steps += (
                (self.window.steps - self.mean_window_steps)
                * elapsed_s
                / max(now_s - self._first_s, elapsed_s)
            )
            now = self._conditions(copies, front)
            exchanges = sum(member.answers for member in members) / len(members)
            # While one group's answer is held up, the others' rounds are not what the loop waits for.
            overdue_s = max([now_s - member.asked_s for member in members if member.asked], default=0.0)
            round_s = now.round_trip_s + max(now.link.wait_s, overdue_s - 2 * self._longest_trip_s)
            rounds = min(exchanges * now.ring_size, elapsed_s / round_s)
            scouted = (self._scouted_rows - began_scouted) / len(members)
            cpus_s = [member.cpu_s for member in members]
            self.window.observe(
                Sample(elapsed_s, steps, rounds, exchanges, scouted, cpus_s, self._starved), now
            )
            self._follow_window()
            self._turns.tick(now_s, self.window.paying)
            self._horizon_stale = True
            self._sample, self._starved = (now_s, front, self._scouted_rows), False
            for member in members:
                member.cpu_s, member.answers = 0.0, 0
        if self.active:
            for node in self._stage.nodes:  # one that has taken its last step may have rows but no copy
                copy, member, limit = node.copy, self._members[node], node.limit()
                waited = node.proven >= limit and now_s > member.fed_s + _FEED_S + self.window.gap_s
                if copy and not member.asked and (waited or copy.sent < node.real):
                    self._feed(copy, min(limit, self._flow.ceiling))
                if node.unchecked:
                    self._flow.check(node, limit)

    def _conditions(self, copies: list[Copy], front: int) -> Conditions:
        forecasts, job = self._context.forecasts, self._job
        remaining_steps = self._flow.end_step - front
        remaining_s = remaining_steps / max(self._steps_per_s, 1.0)
        if self._context.now_s - self._first_s > _SETTLE_S:
            # Others give way only to what even a hopeful forecast says: the worst of many paces is noise.
            hopeful_s = remaining_steps / max(self._steps_per_s, self._mean_steps_per_s(), 1.0)
            forecasts.report(
                job, hopeful_s, self.window.at_own_pace and not self._starved, self._context.now_s
            )
        trips_s = [copy.host.least_trip_s for copy in copies]
        self._longest_trip_s = max(copy.host.round_trip_s for copy in copies)
        shared = [copy.host for copy in copies if copy.host.load.units > len(job.plan.units)]
        lag_s = max([host.load.lag_s for host in shared]) + self._context.lag_s if shared else 0.0
        return Conditions(
            max(sum(trips_s) / len(trips_s), 1e-4),
            self._turns.ring_size,
            [member.step_cost_s for member in self._members.values()],
            0.0 if forecasts.keeps_its_cpu(job) else lag_s,
            remaining_s / max(forecasts.longest_s(job), remaining_s, 1e-3),
            remaining_steps,
            self._shortest_link(),
        )

    def _shortest_link(self) -> Link:
        member = max(self._members.values(), key=lambda member: member.link_wait_s)
        node = member.node
        host_lag_s = node.copy.host.load.lag_s if node.copy else 0.0
        wait_s = max(member.link_wait_s - _BROKER_WAITS * self._context.lag_s - _HOST_WAITS * host_lag_s, 0.0)
        scout_step_bytes = member.total_bytes / max(member.total_steps, 1)
        return Link(node.group.supplier, wait_s, node.step_bytes, scout_step_bytes, member.answers)
