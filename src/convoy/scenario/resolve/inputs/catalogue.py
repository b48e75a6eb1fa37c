"""The models on offer, indexed for looking up."""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model import elements, sized_variables
from convoy.scenario.model.definition import Unit
from convoy.scenario.model.interface import Interface, Value, Variable
from convoy.scenario.model.platforms import agree
from convoy.text import listed, quoted, suggestion

_SHORTEST_HASH = 6
_KINDS = {"input": "an input", "output": "an output", "parameter": "a parameter"}


class Entry:
    """One version of a model, with its variables by name."""

    def __init__(self, interface: Interface) -> None:
        self.interface = interface
        self._variables = {
            "input": {variable.name: variable for variable in interface.inputs},
            "output": {variable.name: variable for variable in interface.outputs},
            "parameter": {variable.name: variable for variable in interface.parameters},
        }
        self.size_names = sized_variables.size_names(interface)
        self.text_cells = sized_variables.text_cells(interface)
        self._is_sized = any(
            each.sized_by for each in (*sized_variables.settable(interface), *interface.outputs)
        )
        self._fitted: dict[tuple[object, ...], Entry] = {}

    def fitted(self, sizes: Mapping[str, Value], may_end: bool) -> "Entry":
        """As a unit with these values of `size_names` has it."""
        if not (self._is_sized or may_end):
            return self
        if (key := (may_end, *sorted(sizes.items()))) not in self._fitted:
            self._fitted[key] = Entry(sized_variables.fitted(self.interface, sizes, may_end))
        return self._fitted[key]

    def with_any_step(self) -> "Entry":
        """For Convoy's solver. What a model declares about its steps concerns only its own."""
        timing = replace(self.interface.timing, internal_step_s=0.0, suggested_step_s=0.0)
        return self if timing == self.interface.timing else Entry(replace(self.interface, timing=timing))

    def without_aliases(self) -> "Entry":
        """With each name as a variable of its own, as edition 0 had it."""
        inputs, parameters = (
            tuple(replace(each, alias_group=0) if each.alias_group else each for each in variables)
            for variables in (self.interface.inputs, self.interface.parameters)
        )
        return Entry(replace(self.interface, inputs=inputs, parameters=parameters))

    def variable(self, unit: str, kind: str, name: str) -> Variable:
        """The "input", "output" or "parameter" of that name.

        A tunable parameter serves as an input, and an input's start value as a parameter.
        """
        if found := self._variables[kind].get(name):
            return found
        if kind == "parameter" and (found := self._variables["input"].get(name)):
            return found
        if kind == "input" and (found := self._variables["parameter"].get(name)) and found.tunable:
            return found
        for other, variables in self._variables.items():
            if name in variables:
                raise Refused(f"{quoted(name)} is {_KINDS[other]} of {unit}, not {_KINDS[kind]}")
        raise Refused(f"{unit} has no {kind} {quoted(name)}{suggestion(name, self._variables[kind])}")

    def part(self, unit: str, kind: str, name: str) -> elements.Part:
        """Like `variable`, or else a part of an array. A variable's own name may end in brackets too."""
        array, index = elements.split(name)
        known = self._variables.values()
        if not index or any(name in each for each in known) or not any(array in each for each in known):
            array, index = name, ()
        return elements.part(self.variable(unit, kind, array), index)

    def as_spelled(self, heading: str) -> str:
        """The parameter that a sheet's heading means, whose letter case may differ."""
        names = self._variables["parameter"]
        is_exact = any(heading in each for each in self._variables.values())
        alike = [] if is_exact else [name for name in names if name.casefold() == heading.casefold()]
        return alike[0] if len(alike) == 1 else heading


class Catalogue:
    """The first interface of a model is its current version. Later ones only match a pin."""

    def __init__(self, models: Sequence[Interface]) -> None:
        self._versions: dict[str, list[Interface]] = {}
        self._found: dict[tuple[str, str | None, str | None, tuple[str, ...]], Entry] = {}
        for interface in models:
            self._versions.setdefault(interface.model, []).append(interface)

    def find(self, unit: Unit) -> Entry:
        """The version that the unit will run."""
        key = (unit.model, unit.version, unit.platform, unit.locals)
        if key not in self._found:
            self._found[key] = Entry(sized_variables.with_locals(self._choose(unit), unit.locals))
        return self._found[key]

    def build(self, model: str, sha256: str) -> Entry | None:
        """None unless it is still on offer."""
        return next((Entry(each) for each in self._versions.get(model, ()) if each.sha256 == sha256), None)

    def _choose(self, unit: Unit) -> Interface:
        offered = self._versions.get(unit.model)
        if not offered:
            hint = suggestion(unit.model, self._versions) if self._versions else "; no host offers you any"
            if unit.model.lower().endswith(".fmu"):
                hint = "; leave out .fmu for a supplier's model, or begin with ./ for a file of your own"
            raise Refused(f"unknown model {quoted(unit.model)}{hint}")
        if unit.version is not None:
            offered = _pinned(offered, unit.version)
        if unit.platform is not None:
            platforms = dict.fromkeys(each.platform for each in offered)
            offered = [
                replace(each, platform=max(each.platform, unit.platform, key=len))
                for each in offered
                if agree(each.platform, unit.platform)
            ]
            if not offered:
                raise Refused(
                    f"{unit.model} is not offered on the platform {quoted(unit.platform)}, "
                    f"only on {listed(platforms)}"
                )
        supplier, build = offered[0].supplier, offered[0].sha256
        if not (offered := [each for each in offered if each.loadable and each.sha256 == build]):
            raise Refused(
                f"{unit.model} cannot be loaded: its binary is faulty, or its hosts lack a library; "
                f"`convoy host check` tells {supplier} which"
            )
        if not offered[0].repeatable:
            raise Refused(
                f"{unit.model} does not repeat itself: its host got different results from the same inputs, "
                f"so a run could not be recovered exactly; ask {offered[0].supplier} for a build that does"
            )
        return offered[0]


def _pinned(offered: list[Interface], version: str) -> list[Interface]:
    start = version.lower().removeprefix("sha256:")
    matches = [each for each in offered if version and each.version == version] or [
        each for each in offered if len(start) >= _SHORTEST_HASH and each.sha256.startswith(start)
    ]
    builds = dict.fromkeys(f"{each.sha256[:12]} {each.version}".strip() for each in matches or offered)
    if not matches:
        raise Refused(f"{offered[0].model} has no version {quoted(version)}; on offer: {listed(builds)}")
    if len({each.sha256 for each in matches}) > 1:
        raise Refused(
            f"version {quoted(version)} of {offered[0].model} fits several builds; "
            f"pin one by its hash: {listed(builds)}"
        )
    return matches
