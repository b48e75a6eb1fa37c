"""Dataflow stepping: each group is fed the rows that it may step through, as soon as they are exact."""

from collections.abc import Callable

from convoy.master import graph
from convoy.master.copy import Copy
from convoy.master.graph import Node, Stage
from convoy.master.runlog import RunLog, Unreadable
from convoy.master.sheet import Sheet, history_steps
from convoy.scenario.interface import CELL_BYTES
from convoy.scenario.plan import Plan
from convoy.wire.hosting import Message
from convoy.wire.stepping import Attached, Inputs, Outputs, digest

_CREDIT_STEPS = 65_536  # how far a group may run ahead of the saved step...
_CREDIT_BYTES = 32 << 20  # ...unless whole rows would take more memory than this
_BLOCK_BYTES = 256 << 10
_FLIGHT_BYTES = 8 << 20  # sent to one copy and not yet answered
_BULK_FLIGHT_BYTES = 1 << 20
_BULK_STEPS = 4096  # a copy that is further behind than this waits behind other traffic
_BATCH_STEPS = 1024  # a group in no loop is fed once so many rows wait for it, or else at the next tick
_BUSY_LAG_S = 0.004


class Inconsistent(Exception):
    """Rows that have not left this stage yet cannot all be right."""

    def __init__(self, stage: Stage) -> None:
        self.stage = stage


class Diverged(Exception):
    """A replaying copy did not repeat this cell of a row that its group gave before."""

    def __init__(self, copy: Copy, step: int, cell: int) -> None:
        self.copy, self.step, self.cell = copy, step, cell


class Flow:
    def __init__(
        self, plan: Plan, log: RunLog, saved_step: int, send: Callable[[str, Message], None]
    ) -> None:
        self._plan = plan
        self._log = log
        self.send = send
        self.saved_step = self._adopted_step = saved_step
        self.end_step = plan.steps  # lowered to the step before a failure
        self.sheet = Sheet(plan, max(saved_step, 0))
        self.sheet.load(log, saved_step)
        self.nodes, self.stages = graph.build(plan, max(saved_step, 0))
        affordable = _CREDIT_BYTES // max(plan.row_cells * CELL_BYTES, 1)
        self._credit_steps = 2 * history_steps(plan) + max(min(_CREDIT_STEPS, affordable), 16)

    @property
    def ceiling(self) -> int:
        """No group is fed past this step."""
        return min(self.end_step, self.saved_step + self._credit_steps)

    @property
    def reach(self) -> int:
        """No master of this run can have fed a group past this step."""
        return min(self._plan.steps, self.saved_step + self._credit_steps)

    def released(self) -> int:
        """The last step that may be saved."""
        return min(self.end_step, *(stage.released for stage in self.stages))

    def note_saved(self, step: int) -> None:
        self.saved_step = step
        self.sheet.raise_floor(step)
        for node in self.nodes:
            copy = node.copy
            # A copy that has all its inputs must still hear of this, or it could store no more snapshots.
            if copy and node.group.exact_state and copy.attached and copy.done < self.end_step <= copy.sent:
                news = Inputs(copy.name, copy.turn, copy.sent + 1, 0, b"", min(step, copy.done), False)
                self.send(copy.host.name, news)

    def begin_turn(self, copy: Copy, attached: Attached) -> None:
        copy.attached, copy.past = True, None
        copy.done, copy.sent = attached.kept_step, attached.step
        copy.bulk = copy.sent == copy.done < copy.node.real - _BULK_STEPS

    def take(self, copy: Copy, outputs: Outputs) -> None:
        """Accept a block of real rows. The caller then lets the stage `advance`."""
        node, first, count = copy.node, outputs.first_step, outputs.count
        last = first + count - 1
        rows = self.sheet.rows[node.index]
        if not copy.done + 1 == first <= last <= copy.sent or first <= node.real < last:
            raise ValueError(f"{copy.name} sent steps {first} to {last}, which were not due")
        if len(outputs.rows) != count * rows.cells * CELL_BYTES:
            raise ValueError(f"{copy.name} sent rows of the wrong size")
        node.cpu_s += outputs.cpu_s
        node.timed_steps += count if outputs.cpu_s else 0
        if first <= node.real:
            self._compare(copy, first, last, outputs.rows)
        else:
            scouted = min(node.proven, last) - node.real
            if scouted and not outputs.rows.startswith(rows.get(first, scouted)):
                raise Inconsistent(node.stage)
            rows.put(first, count, outputs.rows)
            node.real = last
            node.proven = max(node.proven, last)
            node.unchecked.append((first, count, outputs.digest))
        copy.done = last

    def _compare(self, copy: Copy, first: int, last: int, given: bytes) -> None:
        index, floor = copy.node.index, self.sheet.floor_step
        known = b""
        if first <= floor:
            past = self._past(copy, min(last, floor))
            known = past.rows[index].get(first, min(last, floor) - first + 1)
            past.raise_floor(min(last, floor))
        if last > floor:
            copy.past = None
            known += self.sheet.rows[index].get(max(first, floor + 1), last - max(first - 1, floor))
        if known != given:
            byte = next(at for at, (a, b) in enumerate(zip(known, given, strict=True)) if a != b)
            row, cell = divmod(byte // CELL_BYTES, self.sheet.rows[index].cells)
            raise Diverged(copy, first + row, cell)

    def _past(self, copy: Copy, last_step: int) -> Sheet:
        copy.past = copy.past or Sheet(self._plan, copy.done)
        copy.past.load(self._log, last_step)
        return copy.past

    def advance(self, node: Node) -> None:
        """Pass on what a group's new rows allow, in a stage that steps without scouts."""
        for reader in node.readers:
            self.feed(reader)
        self.feed(node)

    def feed(self, node: Node) -> None:
        """Check the digests that can be checked, and send the group the exact inputs that it lacks."""
        limit = node.limit()
        copy = node.copy
        if copy is not None and copy.sent < limit:
            self.feed_copy(copy, min(limit, self.ceiling))
        if node.unchecked:
            self.check(node, limit)

    def check(self, node: Node, limit: int) -> None:
        stage, before = node.stage, node.checked
        while node.unchecked:
            first, count, claimed = node.unchecked[0]
            if first + count - 1 > limit:
                break
            if claimed != digest(first, self.sheet.inputs(node.index, first, count)):
                raise Inconsistent(stage)
            node.unchecked.popleft()
            node.checked = first + count - 1
        if before == stage.released < (released := min([member.checked for member in stage.nodes])):
            stage.released = released
            for reader in stage.readers:
                reader.update_outer_limit()
                self._offer(reader)

    def _offer(self, node: Node) -> None:
        """Feed a group whose upstream has moved on, unless a larger block is worth waiting for."""
        if scouting := node.stage.active_scouting:
            scouting.advance()
        elif node.inner or (node.copy and node.outer_limit >= min(self._block_end(node.copy), self.ceiling)):
            self.feed(node)

    def _block_end(self, copy: Copy) -> int:
        """The step worth waiting for. After a change of master, the run's first save must wait for none."""
        return copy.sent + (_BATCH_STEPS if copy.sent > self._adopted_step else 1)

    def can_wait(self, node: Node) -> bool:
        """Whether only a few rows wait for a group in no loop, on a host that has better things to do."""
        copy, limit = node.copy, min(node.outer_limit, self.ceiling)
        if copy is None or copy.host.load.lag_s < _BUSY_LAG_S or node.unchecked:
            return False
        return limit < min(self._block_end(copy), self.end_step)

    def feed_copy(self, copy: Copy, limit: int) -> None:
        if not copy.attached:
            return
        node = copy.node
        if copy.bulk and node.real - copy.sent <= _BULK_STEPS:
            if copy.done < copy.sent:
                return  # an ordinary block would overtake the bulk ones
            copy.bulk = False
        flight_steps = (_BULK_FLIGHT_BYTES if copy.bulk else _FLIGHT_BYTES) // node.step_bytes + 1
        limit = min(limit, copy.done + flight_steps, node.real if copy.bulk else limit)
        while copy.sent < limit:
            first = copy.sent + 1
            last = min(limit, first + _BLOCK_BYTES // node.step_bytes)
            if first <= node.real < last:
                last = node.real  # a block is either all replay or all new
            sheet = self.sheet
            if first <= sheet.floor_step:
                last = min(last, sheet.floor_step)
                try:
                    sheet = self._past(copy, last)
                except Unreadable:
                    return
            count = last - first + 1
            rows = sheet.inputs(node.index, first, count)
            forgettable = min(self.saved_step, copy.done)
            self.send(
                copy.host.name, Inputs(copy.name, copy.turn, first, count, rows, forgettable, copy.bulk)
            )
            copy.sent = last

    def overshoots(self, stage: Stage) -> bool:
        """Whether an earlier master fed a block past a failure, on rows that this one may never get."""
        return any(
            first <= self.end_step < first + count - 1 and node.limit() < first + count - 1
            for node in stage.nodes
            for first, count, _ in node.unchecked
        )

    def rewind(self, stage: Stage) -> None:
        """Forget every row that has not left the stage. Its groups then need new copies."""
        for node in stage.nodes:
            self.sheet.rows[node.index].keep(0, stage.released + 1)
            node.checked = node.real = node.proven = stage.released
            node.unchecked.clear()
