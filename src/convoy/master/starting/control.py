"""Starts that show whether a group failed for its scenario's values, or for a trouble of its host's."""

from collections.abc import Collection, Sequence
from random import Random

from msgspec.structs import replace

from convoy.master.placement.host import Host
from convoy.master.starting.attempt import LEAVE, Dialogue
from convoy.scenario.initialisation import Care
from convoy.scenario.interface import PROBED_STEPS
from convoy.scenario.limits import ROW_CELLS
from convoy.scenario.plan import GroupSpec, UnitSpec, plain_name
from convoy.scenario.search import Symptom


class Control:
    """Passes if the group's models start with their default values.

    Several may fail at that for taking the same thing, or for want of a second licence. Then it still passes
    if the unit that failed starts alone with its defaults, and fails alone as before with its own values.
    """

    def __init__(
        self, spec: GroupSpec, host: Host, steps: int, symptoms: Collection[Symptom], random: Random
    ) -> None:
        """`symptoms` are those of the scenario's attempts. With no probed model, it has no `dialogue`."""
        self.together = self.dialogue = as_probed(spec, spec.units, host)
        self._unexplained = set(symptoms)
        self._alone: list[Dialogue] = []
        blamed = {symptom.unit for symptom in symptoms}
        units = [unit for unit in spec.units if {unit.name} == blamed and len(spec.units) > 1]
        self._default = as_probed(spec, units, host)
        if self._default:
            own = (_unwired(spec, units[0], host, Care(steps, told)) for told in ((), (0,)))
            self._alone = random.sample([self._default, *own], 3)

    def has_passed(self) -> bool | None:
        """Once its `dialogue` is over. None if there is another."""
        done = self.dialogue
        assert done
        if done is self.together:
            if not done.symptom or not self._alone:
                return not done.symptom
        elif bool(done.symptom) == (done is self._default):
            return False
        else:
            self._unexplained -= {done.symptom}
        if not self._alone:
            return not self._unexplained
        self.dialogue = self._alone.pop()
        return None


def as_probed(group: GroupSpec, wanted: Sequence[UnitSpec], host: Host) -> Dialogue | None:
    """Starts those units whose models this host's probe has started, with none of the scenario's values."""
    probed = [(unit, offered) for unit in wanted if (offered := host.offered(unit)) and offered.start]
    units, stops_s, cells = list[UnitSpec](), dict[int, float](), 0
    for unit, offered in probed:
        if offered.start == "told_stop":
            stops_s[len(units)] = offered.probed_stop_s
        outputs = offered.interface.outputs
        if cells + sum(variable.cells for variable in outputs) > ROW_CELLS:
            outputs = ()
        name, namesakes = unit.name, unit.namesakes
        # A model that calls on the system may fail because another run's instance has taken its name.
        if len(wanted) == 1 and not offered.interface.own_process:
            name, namesakes = plain_name(unit.model), 0
        names = tuple(variable.name for variable in outputs)
        units.append(UnitSpec(name, unit.model, unit.sha256, unit.platform, {}, (), names, namesakes))
        cells += sum(variable.cells for variable in outputs)
    stop_s = min(stops_s.values(), default=0.0)
    step_s = stop_s / PROBED_STEPS or group.step_s
    care = Care(PROBED_STEPS, tuple(stops_s))
    return Dialogue(GroupSpec(step_s, tuple(units), 0, cells), care, [LEAVE]) if units else None


def _unwired(group: GroupSpec, unit: UnitSpec, host: Host, care: Care) -> Dialogue:
    """It reads the outputs whose size no parameter can change."""
    offered = host.offered(unit)
    assert offered
    plain = {v.name for v in offered.interface.outputs if v.cells == 1 and not v.shape}
    outputs = tuple(name for name in unit.outputs if name in plain)
    alone = replace(unit, feeds=(), outputs=outputs, may_end=False)
    return Dialogue(GroupSpec(group.step_s, (alone,), 0, len(outputs)), care, [LEAVE])
