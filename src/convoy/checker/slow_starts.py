"""How long a run may stand because one of its own models takes long to start.

That time is excused once before row 0, once for the second computation, and once for each fault that may have
cost the model a copy. That lapses once the run has saved again. Other faults earn nothing, so a start that
they make begin again breaks the rule.
"""

from collections import Counter

from convoy.checker.events import Call, Fault, Run
from convoy.checker.record import Record

_COSTLY = ("outage", "partial", "worker", "drain")
_NOTICED_S = 5.0


class Allowances:
    """What each run has used of that."""

    def __init__(self, record: Record) -> None:
        self._start_s = record.setup.start_s
        self._hosts = record.setup.hosts
        self._faults = [fault for fault in record.all(Fault) if fault.effect in _COSTLY]
        self._sightings = record.sightings()
        self._used_s: dict[tuple[str, str | float], float] = {}  # by run, and by its phase or a fault's time

    def excuses(self, run: Run, first: Call, seconds: float) -> bool:
        """For a standstill that shows this status from `first` on, and lasts so much longer than it may."""
        slow = {name: unit.model for name, unit in run.units.items() if unit.model in self._start_s}
        if not slow:
            return False
        phases = ["opening"] * (run.saved_step == -1) + ["second"] * (run.saved_step == run.steps)
        starts = Counter[str | float](phases)
        for fault in self._faults:
            if fault.began_s < first.answered_s and not self._has_got_over(run, fault):
                starts[fault.began_s] = max(self._starts(run, name, fault) for name in slow)
        start_s = max(self._start_s[model] for model in slow.values())
        for cause, count in starts.items():
            used_s = self._used_s.get((run.id, cause), 0.0)
            taken_s = min(seconds, max(count * start_s - used_s, 0.0))
            self._used_s[run.id, cause], seconds = used_s + taken_s, seconds - taken_s
        return seconds <= 0

    def _has_got_over(self, run: Run, fault: Fault) -> bool:
        """Whether it has saved a step since the fault must have been noticed."""
        later = (each for call, each in self._sightings[run.id] if call.asked_s > fault.ended_s + _NOTICED_S)
        return any(each.saved_step is not None and each.saved_step < (run.saved_step or 0) for each in later)

    def _starts(self, run: Run, unit: str, fault: Fault) -> int:
        """How many starts of the unit the fault may account for in this standstill."""
        supplier = run.units[unit].model.split("/")[0]
        hit = {node for node in fault.nodes if self._hosts.get(node) == supplier}
        seen = [(call, each) for call, each in self._sightings[run.id] if unit in each.units]
        before = [each for call, each in seen if call.answered_s < fault.began_s and each.units[unit].host][
            -1:
        ]
        during = [
            each for call, each in seen if fault.began_s <= call.answered_s and call.asked_s <= fault.ended_s
        ]
        # Status does not show where a second copy or an audit is.
        hidden = any(each.saved_step == each.steps or unit in each.restored_units for each in before + during)
        if not (hit and hidden) and hit.isdisjoint(each.units[unit].host for each in before + during):
            return 0
        return 2 if unit in run.restored_units else 1  # an audit starts once the restored copy has
