"""Deciding which supplier's model stands for each component, and what its unit is called."""

import re
from collections.abc import Mapping, Sequence
from pathlib import PurePosixPath
from typing import NamedTuple
from urllib.parse import unquote

from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model import elements
from convoy.scenario.model.definition import CONSTANTS
from convoy.scenario.model.interface import Interface, Variable
from convoy.scenario.model.solvers import Solver
from convoy.scenario.ssp.documents import Documents
from convoy.scenario.ssp.structure import Element
from convoy.text import listed, quoted, suggestion

_TABLES = (".csv", ".mat")  # which OMSimulator takes as components
_NAME_CHARACTERS = 48  # of up to 4 bytes each, which leaves room for a number


class Found(NamedTuple):
    """What a name means to a model. The first two are None unless it publishes that."""

    kind: str | None
    variable: Variable | None  # of the part that is named
    identity: str | int  # of the whole
    at: elements.Index


class Match(NamedTuple):
    """The unit and the model for one component."""

    unit: str
    model: str
    variables: dict[str, tuple[str, Variable]] | None  # kind and variable, by name; None if not on offer
    solver: Solver | None  # if its component asks for an implementation

    def find(self, name: str) -> Found:
        """As a submission will: a variable of that name, or else a part of an array."""
        variables = self.variables or {}
        array, index = (name, ()) if name in variables else elements.split(name)
        if array not in variables:
            return Found(None, None, array, index)
        kind, whole = variables[array]
        part = replace(
            whole, name=name, shape=whole.shape[len(index) :], sized_by=whole.sized_by[len(index) :]
        )
        return Found(kind, part, whole.identity, index)


def match(
    components: Sequence[Element],
    models: Sequence[Interface],
    mapping: Mapping[str, str],
    supplier: str | None,
    documents: Documents,
) -> dict[Element, Match]:
    """A component's model is what `mapping` gives for it or its FMU, or else the one named like its FMU."""
    known = {name: None for each in components for name in (each.name, *_fmu_names(each))}
    for name, model in mapping.items():
        if name not in known:
            raise Refused(f"there is no component or FMU {quoted(name)} to map{suggestion(name, known)}")
        if not re.fullmatch(r"[^/]+/[^/]+", model):
            raise Refused(f'{quoted(name)} must map to "SUPPLIER/MODEL", not {quoted(model)}')
    current = {interface.model: interface for interface in reversed(models)}
    offers: dict[str, list[str]] = {}
    for interface in current.values():
        offers.setdefault(interface.name, []).append(interface.model)
    matches, unmatched = {}, []
    taken = {CONSTANTS}
    for component in components:
        if component.node.get("source").lower().endswith(_TABLES) and _key(component, mapping) is None:
            raise Refused(
                f"{component.node}: {quoted(component.name)} is a table, and no model; take it and its "
                "connections out, and add it to the imported scenario as [tables.NAME]"
            )
        fmus = _fmu_names(component)
        offered = next((offers[fmu] for fmu in fmus if fmu in offers), [])
        choices = (
            ([] if (key := _key(component, mapping)) is None else [mapping[key]])
            or [model for model in offered if supplier in (None, model.partition("/")[0])]
            or ([f"{supplier}/{fmus[0]}"] if supplier else [])
        )
        if len(choices) == 1:
            found = current.get(choices[0])
            matches[component] = Match(
                _unit_name(component, taken), choices[0], _variables(found), _solver(component, found)
            )
        else:
            unmatched.append(
                f"{component.name} ({' or '.join(sorted(choices)) or f'no supplier offers {fmus[0]}'})"
            )
    if unmatched:
        raise Refused(
            f"cannot tell the model of {listed(unmatched)}; give each --map COMPONENT=SUPPLIER/MODEL"
        )
    _refuse_namesakes(matches, mapping, documents)
    return matches


def _solver(component: Element, model: Interface | None) -> Solver | None:
    if (wanted := component.node.get("implementation", "any")) == "any":
        return None
    if wanted == "CoSimulation" and (not model or model.own_solver):
        return "own"
    if wanted == "ModelExchange" and (not model or model.model_exchange):
        return "convoy"
    is_known = model and wanted in ("CoSimulation", "ModelExchange")
    problem = f"{model.model} is not offered with" if model and is_known else "Convoy cannot run"
    raise Refused(
        f"{component.node}: {quoted(component.name)} asks for the implementation {quoted(wanted)}, which "
        f'{problem}; state implementation="any" if another will do'
    )


def _refuse_namesakes(
    matches: dict[Element, Match], mapping: Mapping[str, str], documents: Documents
) -> None:
    """Different files do not become one model just because their names are alike."""
    alike: dict[tuple[str, str], list[Element]] = {}
    by_key: dict[str | None, list[Element]] = {}
    for component, each in matches.items():
        if component.node.get("source"):
            alike.setdefault((each.model, _fmu_names(component)[1]), []).append(component)
        by_key.setdefault(_key(component, mapping), []).append(component)
    for (model, _), components in alike.items():
        if by_name := [each for each in components if _key(each, mapping) is None]:
            _require_one_fmu(components, by_name, f"named like {model}", documents)
    for key, components in by_key.items():
        by_fmu = [each for each in components if each.name != key]
        # A name that only FMUs have is meant for them all, unless they are known to differ.
        if key is not None and len({_file(each, documents) for each in components}) > 1:
            known = (each for each in components if by_fmu != components or documents.fingerprint(each.node))
            _require_one_fmu(list(known), by_fmu, f"mapped by {quoted(key)}", documents)


def _require_one_fmu(
    components: list[Element], unsure: list[Element], why: str, documents: Documents
) -> None:
    files = {_file(each, documents): each for each in components}
    if len(files) > 1 and len({documents.fingerprint(each.node) or file for file, each in files.items()}) > 1:
        sources = listed(f"{each.name} ({each.node.get('source') or 'no source'})" for each in files.values())
        raise Refused(
            f"{sources} may be different FMUs, but are all {why}; "
            f"give --map COMPONENT=SUPPLIER/MODEL for {listed(each.name for each in unsure)}"
        )


def _key(component: Element, mapping: Mapping[str, str]) -> str | None:
    """The name by which the mapping decides the component's model."""
    return next((name for name in (component.name, *_fmu_names(component)) if name in mapping), None)


def _file(component: Element, documents: Documents) -> str:
    try:
        return str(documents.follow(component.node))
    except Refused:  # it lies outside the package, or there is none
        return component.node.get("source")


def _fmu_names(component: Element) -> list[str]:
    """The FMU's file name, then the same without the number that OMSimulator puts in front."""
    source = unquote(component.node.get("source")).replace("\\", "/")
    name = PurePosixPath(source).name.removesuffix(".fmu") or component.node.get("name")
    return [name, re.sub(r"^\d{4}_", "", name)]


def _unit_name(component: Element, taken: set[str]) -> str:
    name = stem = re.sub(r"\W+", "_", component.name)[-_NAME_CHARACTERS:] or "unit"
    number = 1
    while name in taken:
        number += 1
        name = f"{stem}_{number}"
    taken.add(name)
    return name


def _variables(interface: Interface | None) -> dict[str, tuple[str, Variable]] | None:
    if interface is None:
        return None
    kinds = {"output": interface.outputs, "input": interface.inputs, "parameter": interface.parameters}
    return {variable.name: (kind, variable) for kind, variables in kinds.items() for variable in variables}
