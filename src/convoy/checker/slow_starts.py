"""When a run may stand because one of its own models takes long to start.

A start is due before row 0, for a second computation after the last step, and for a copy that a fault has
cost. Each is excused once, in one piece, and only until status shows that it is over.
"""

from collections.abc import Iterator
from itertools import pairwise

from convoy.checker.events import NEVER_S, Call, Fault, Run
from convoy.checker.record import Record

_COSTLY = ("outage", "partial", "worker")  # not a drain, whose new copy starts beside the old one
_GIVEN_UP_S = 3.0  # a host that is silent for less keeps its copies
_HUNG_S = 55.0  # likewise a worker, with the default `hang_timeout_s`
_NOTICED_S = 5.0  # what is seen so soon after a start was due may have kept it from beginning

Span = tuple[float, float]
_Seen = list[tuple[Call, Run]]


class Starts:
    """Those of one run."""

    def __init__(self, record: Record, seen: _Seen, waits: list[Span], settle_s: float) -> None:
        """In `waits`, the faults let the run wait. It has `settle_s` after its submission and each change."""
        self._setup = record.setup
        self._faults = [fault for fault in record.all(Fault) if fault.effect != "harmless"]
        self._seen = [(call, run) for call, run in seen if run.saved_step is not None]
        began_s = next((call.asked_s for call, run in self._seen if run.state == "running"), NEVER_S)
        pairs = (p for p in pairwise(self._seen) if p[0][1].state != "queued" or p[0][0].asked_s < began_s)
        self._waits = waits + [(a.asked_s, b.asked_s) for (a, run), (b, _) in pairs if run.state != "running"]
        self._changes = [
            span for f in self._faults for span in [(f.began_s, f.held_s), (f.lifted_s, f.ended_s)]
        ]
        self._changes.append((seen[0][0].asked_s, seen[0][0].answered_s))
        self._settle_s = settle_s

    def excuse(self, call: Call, run: Run) -> bool:
        """Whether this status may show the run waiting for one of them."""
        return any(
            call.answered_s < self._begun_by_s(due_s, run, name) + start_s
            for name, unit in run.units.items()
            if (start_s := self._setup.start_s.get(unit.model))
            for due_s in self._due(run, name)
            if due_s <= call.answered_s
        )

    def _begun_by_s(self, due_s: float, run: Run, unit: str) -> float:
        """A wait or a fault puts off a start that may not have begun yet, and no other."""
        model, hidden = run.units[unit].model, run.is_computed
        paused = ((f, self._hit(f, model)) for f in self._faults if f.effect == "worker")
        workers = (f for f, hit in paused if hit and (hidden or list(self._loss(unit, f, hit))))
        for from_s, to_s in sorted([*self._waits, *((f.began_s, f.ended_s) for f in workers)]):
            if from_s <= due_s + _NOTICED_S:
                due_s = max(due_s, to_s)
        settled = (to_s + self._settle_s for from_s, to_s in self._changes if from_s <= due_s + _NOTICED_S)
        return max([due_s, *settled])

    def _due(self, run: Run, unit: str) -> Iterator[float]:
        """When the starts became due that the status `run` does not show to be over."""
        opens = run.saved_step == -1 and not run.is_computed
        repeats = run.is_computed and not run.repeated_step
        if opens:
            yield next(call.answered_s for call, each in self._seen if each.saved_step == -1)
        if repeats:
            yield next(call.answered_s for call, each in self._seen if each.is_computed)
        for fault in self._faults:
            if _may_cost_copy(fault) and (hit := self._hit(fault, run.units[unit].model)):
                if repeats or (run.is_computed and run.saved_step != run.steps):  # status hides second copies
                    yield fault.held_s
                if opens or self._awaits_rebuild(run, unit):
                    yield from self._loss(unit, fault, hit)

    def _hit(self, fault: Fault, model: str) -> set[str]:
        return {node for node in fault.nodes if self._setup.hosts.get(node) == model.split("/")[0]}

    def _loss(self, unit: str, fault: Fault, hit: set[str]) -> Iterator[float]:
        """When the fault cost the unit its copy, if it was shown on one of the hosts that were `hit`."""
        placed = [(c, each.units[unit].host) for c, each in self._seen if unit in each.units]
        placed = [(call, host) for call, host in placed if host]
        before = [pair for pair in placed if pair[0].answered_s < fault.began_s][-1:]
        during = [p for p in placed if fault.began_s <= p[0].answered_s and p[0].asked_s <= fault.ended_s]
        if there := [call.answered_s for call, host in before + during if host in hit]:
            yield max(fault.held_s, there[0])

    def _awaits_rebuild(self, run: Run, unit: str) -> bool:
        """Whether a further one is listed by the time that the run gets on, if it is ever seen to."""
        later = (each for _, each in self._seen if each.state != "cancelled" and _reach(each) > _reach(run))
        return not (then := next(later, None)) or bool(_rebuilds(then, unit) - _rebuilds(run, unit))


def _may_cost_copy(fault: Fault) -> bool:
    silent = fault.effect == "partial" or fault.what.partition(" ")[0] in ("cut", "pause")
    patience_s = _HUNG_S if fault.effect == "worker" else _GIVEN_UP_S
    return fault.effect in _COSTLY and not (silent and fault.ended_s - fault.began_s < patience_s)


def _reach(run: Run) -> tuple[int, int]:
    return run.saved_step or 0, (run.repeated_step or 0) if run.saved_step == run.steps else 0


def _rebuilds(run: Run, unit: str) -> set[int]:
    return {each.number for each in (*run.recoveries, *run.moves) if each.unit == unit}
