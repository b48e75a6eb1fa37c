"""Starts that show whether a group failed for its scenario's values, or for a trouble of its host's."""

from collections.abc import Collection, Iterator, Sequence
from random import Random
from string import ascii_lowercase, ascii_uppercase, digits

from msgspec.structs import replace

from convoy.master.placement.host import Host
from convoy.master.starting.attempt import LEAVE, Dialogue
from convoy.scenario.model.interface import PROBED_STEPS
from convoy.scenario.model.limits import ROW_CELLS
from convoy.scenario.model.plan import GroupSpec, UnitSpec, plain_name
from convoy.scenario.semantics.init_search import Symptom
from convoy.scenario.semantics.initialisation import Care
from convoy.wire.messages.offers import outputs_of

_REPEATS = 2  # of a start that must pass, and of its counterpart that must fail
_SHIFTS = 3, 7
_RARE_NAME_CHARACTERS = 3  # the lookalikes of a shorter name may be other units' names


class _Proof:
    """Starts in a random order. It holds if the `sound` ones pass, and the others show the `symptoms`."""

    def __init__(
        self, sound: list[Dialogue], unsound: list[Dialogue], symptoms: Collection[Symptom], random: Random
    ) -> None:
        self.starts = [(each, True) for each in sound] + [(each, False) for each in unsound]
        random.shuffle(self.starts)
        self._unexplained = set(symptoms)

    def holds(self) -> bool | None:
        """Once the last of its `starts` is over. None if there is another."""
        done, is_sound = self.starts.pop()
        if bool(done.symptom) == is_sound:
            return False
        self._unexplained -= {done.symptom}
        return None if self.starts else not self._unexplained


class Control:
    """Passes if the group's models start with their default values.

    They may fail at that for taking the same thing, for want of a second licence, or for a unit's name. Then
    it still passes if other starts pin the failure on a unit's parameters, its inputs or its name's form.
    """

    def __init__(
        self, spec: GroupSpec, host: Host, steps: int, symptoms: Collection[Symptom], random: Random
    ) -> None:
        """`symptoms` are those of the scenario's attempts. With no probed model, it has no `dialogue`."""
        self.together = self.dialogue = as_probed(spec, spec.units, host)
        self._spec, self._host, self._steps, self._random = spec, host, steps, random
        self._proofs: list[_Proof] = []
        if self.together:
            self._proofs += [_Proof([self.together], [], (), random), *self._of_inputs()]
            blamed = {symptom.unit for symptom in symptoms}
            for unit in (unit for unit in spec.units if {unit.name} == blamed):
                self._proofs += [*self._of_parameters(unit, symptoms), *self._of_name(unit, symptoms)]

    def has_passed(self) -> bool | None:
        """Once its `dialogue` is over. None if there is another."""
        holds = self._proofs[0].holds()
        if holds is False:
            del self._proofs[0]
        if holds or not self._proofs:
            return holds
        self.dialogue = self._proofs[0].starts[-1][0]
        return None

    def _of_parameters(self, unit: UnitSpec, symptoms: Collection[Symptom]) -> Iterator[_Proof]:
        """The unit starts alone with its defaults, and fails as before with its own values."""
        spec, host = self._spec, self._host
        if len(spec.units) > 1 and (default := as_probed(spec, [unit], host)):
            own = [_unwired(spec, [unit], host, Care(self._steps, told)) for told in ((), (0,))]
            yield _Proof([default], own, symptoms, self._random)

    def _of_inputs(self) -> Iterator[_Proof]:
        """All the units start together with their own parameters, as long as nothing feeds them."""
        spec, host = self._spec, self._host
        offers = [offered for offered in map(host.offered, spec.units) if offered]
        if len(offers) == len(spec.units) > 1 and any(unit.feeds for unit in spec.units):
            told = tuple(at for at, offered in enumerate(offers) if offered.start == "told_stop")
            own = [_unwired(spec, spec.units, host, Care(self._steps, told)) for _ in range(_REPEATS)]
            defaults = filter(None, (as_probed(spec, spec.units, host) for _ in range(_REPEATS)))
            yield _Proof(own, list(defaults), (), self._random)

    def _of_name(self, unit: UnitSpec, symptoms: Collection[Symptom]) -> Iterator[_Proof]:
        """Of names that nobody has taken, those like the probe's start and those like the unit's do not."""
        offered = self._host.offered(unit)
        rare = sum(map(str.isalnum, plain_name(unit.name))) >= _RARE_NAME_CHARACTERS
        if rare and offered and offered.start and offered.interface.own_process:
            sound = [self._renamed(unit, _lookalike(unit.model, by), 0) for by in _SHIFTS]
            unsound = [self._renamed(unit, _lookalike(unit.name, by), unit.namesakes) for by in _SHIFTS]
            name = unsound[0].spec.units[0].name
            yield _Proof(sound, unsound, [replace(each, unit=name) for each in symptoms], self._random)

    def _renamed(self, unit: UnitSpec, name: str, namesakes: int) -> Dialogue:
        dialogue = as_probed(self._spec, [replace(unit, name=name, namesakes=namesakes)], self._host)
        assert dialogue
        return dialogue


def _lookalike(name: str, shift: int) -> str:
    """Other letters and digits in the same places. They are always the same, as a model may leave files."""
    kinds = ascii_lowercase, ascii_uppercase, digits
    shifted = "".join(kind[shift:] + kind[:shift] for kind in kinds)
    return plain_name(name).translate(str.maketrans("".join(kinds), shifted))


def as_probed(group: GroupSpec, wanted: Sequence[UnitSpec], host: Host) -> Dialogue | None:
    """Starts those units whose models this host's probe has started, with none of the scenario's values."""
    probed = [(unit, offered) for unit in wanted if (offered := host.offered(unit)) and offered.start]
    units, stops_s, cells = list[UnitSpec](), dict[int, float](), 0
    for unit, offered in probed:
        if offered.start == "told_stop":
            stops_s[len(units)] = offered.probed_stop_s
        outputs = outputs_of(offered)
        if cells + sum(variable.cells for variable in outputs) > ROW_CELLS:
            outputs = []
        name, namesakes = unit.name, unit.namesakes
        # A model that calls on the system may fail because another run's instance has taken its name.
        if len(wanted) == 1 and not offered.interface.own_process:
            name, namesakes = plain_name(unit.model), 0
        names = tuple(variable.name for variable in outputs)
        pin, solver = (
            (unit.model, unit.sha256, unit.platform),
            0 if offered.interface.own_solver else unit.solver,
        )
        units.append(UnitSpec(name, *pin, {}, (), names, namesakes, solver=solver))
        cells += sum(variable.cells for variable in outputs)
    stop_s = min(stops_s.values(), default=0.0)
    step_s = stop_s / PROBED_STEPS or group.step_s
    care = Care(PROBED_STEPS, tuple(stops_s))
    return Dialogue(GroupSpec(step_s, tuple(units), 0, cells), care, [LEAVE]) if units else None


def _unwired(group: GroupSpec, wanted: Sequence[UnitSpec], host: Host, care: Care) -> Dialogue:
    """It reads the outputs whose size no parameter can change."""
    units = []
    for unit in wanted:
        offered = host.offered(unit)
        assert offered
        plain = {v.name for v in outputs_of(offered) if v.cells == 1 and not v.shape}
        outputs = tuple(name for name in unit.outputs if name in plain)
        units.append(replace(unit, feeds=(), outputs=outputs, may_end=False))
    cells = sum(len(unit.outputs) for unit in units)
    return Dialogue(GroupSpec(group.step_s, tuple(units), 0, cells), care, [LEAVE])
