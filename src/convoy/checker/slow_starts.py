"""Until when a run may stand because one of its own models takes long to start.

That time is excused once before row 0, once for the second computation, and once for each copy that a fault
has cost the model. Each excuse has a deadline, which no other fault moves unless the run was shown stalled.
"""

from collections.abc import Iterator

from convoy.checker.events import Call, Fault, Run
from convoy.checker.record import Record

_COSTLY = ("outage", "partial", "worker", "drain")
_NOTICED_S = 5.0

_Seen = list[tuple[Call, Run]]


class Allowances:
    """The deadlines of one record's runs."""

    def __init__(self, record: Record) -> None:
        self._start_s = record.setup.start_s
        self._hosts = record.setup.hosts
        self._faults = [fault for fault in record.all(Fault) if fault.effect in _COSTLY]
        self._sightings = record.sightings()

    def started_by_s(self, run: Run, last: Call) -> float:
        """When the last start must be over that accounts for the standstill which `last` shows as `run`."""
        slow = {name: self._start_s[u.model] for name, u in run.units.items() if u.model in self._start_s}
        seen = [(call, each) for call, each in self._sightings[run.id] if call.asked_s <= last.asked_s]
        further = (call.asked_s for call, each in seen if each.saved_step not in (None, run.saved_step))
        since_s = max(further, default=seen[0][0].asked_s)
        # Nothing need start while the run waits for something else.
        free_s = max([since_s, *(call.answered_s for call, each in seen if each.state != "running")])
        deadlines = [float("-inf")]
        for unit, start_s in slow.items():
            if run.saved_step in (-1, run.steps):
                deadlines.append(free_s + start_s)
            starts = 2 if unit in run.restored_units else 1  # an audit starts once the restored copy has
            for lost_s in self._losses(run, unit, seen):
                began_s = max(lost_s, free_s) if lost_s + _NOTICED_S >= since_s else lost_s
                deadlines.append(began_s + starts * start_s)
        return max(deadlines)

    def _losses(self, run: Run, unit: str, seen: _Seen) -> Iterator[float]:
        """When faults may have cost the unit a copy."""
        supplier, now_s = run.units[unit].model.split("/")[0], seen[-1][0].answered_s
        placed = [(call, each) for call, each in seen if unit in each.units and each.units[unit].host]
        for fault in (fault for fault in self._faults if fault.began_s < now_s):
            hit = {node for node in fault.nodes if self._hosts.get(node) == supplier}
            before = [pair for pair in placed if pair[0].answered_s < fault.began_s][-1:]
            during = [p for p in placed if fault.began_s <= p[0].answered_s and p[0].asked_s <= fault.ended_s]
            there = [call.answered_s for call, each in before + during if each.units[unit].host in hit]
            # Status does not show where a second copy or an audit is.
            near = (each for _, each in before + during[:1])
            if hit and any(each.saved_step == each.steps or unit in each.restored_units for each in near):
                yield fault.held_s
            elif there and not self._is_unharmed(run, unit, fault):
                yield fault.held_s if run.units[unit].host in hit else max(fault.held_s, there[-1])

    def _is_unharmed(self, run: Run, unit: str, fault: Fault) -> bool:
        """Whether it was seen to save again, with no more rebuilds listed than before the fault."""
        seen = [(call, each) for call, each in self._sightings[run.id] if each.saved_step is not None]
        later = [each for _, each in seen if (each.saved_step or 0) > (run.saved_step or 0)]
        before = [each for call, each in seen if call.answered_s < fault.began_s and each.saved_step != -1]
        return bool(before and later) and _rebuilds(later[-1], unit) == _rebuilds(before[-1], unit)


def _rebuilds(run: Run, unit: str) -> set[int]:
    return {each.number for each in (*run.recoveries, *run.moves) if each.unit == unit}
