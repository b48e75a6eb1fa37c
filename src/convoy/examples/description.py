"""The stand-in models: reads a model's variables from its C source, and writes its modelDescription.xml."""

import re
from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from functools import cache
from pathlib import Path
from typing import Literal
from xml.etree.ElementTree import Element, SubElement, indent, tostring

SOURCES = Path(__file__).parent / "models"

_DECLARATION = re.compile(
    r'^ +(?P<macro>\w+)\((?P<name>\w+), (?:"(?P<unit>[^"]*)", )?'
    r'(?:(?P<start>[-+.\de]+), )?"(?P<text>[^"]*)"\);$',
    re.MULTILINE,
)

_BASE_UNITS: dict[str, dict[str, int]] = {
    "1/s": {"s": -1},
    "A": {"A": 1},
    "J/K": {"kg": 1, "m": 2, "s": -2, "K": -1},
    "K": {"K": 1},
    "N": {"kg": 1, "m": 1, "s": -2},
    "N.m": {"kg": 1, "m": 2, "s": -2},
    "Pa": {"kg": 1, "m": -1, "s": -2},
    "V": {"kg": 1, "m": 2, "s": -3, "A": -1},
    "W": {"kg": 1, "m": 2, "s": -3},
    "kg": {"kg": 1},
    "kg/s": {"kg": 1, "s": -1},
    "m": {"m": 1},
    "m/s": {"m": 1, "s": -1},
    "s": {"s": 1},
    "s/m": {"m": -1, "s": 1},
}


@dataclass(frozen=True)
class Declaration:
    """One variable of a model. Its value reference is its place among them."""

    kind: str  # INPUT, PARAMETER or OUTPUT
    name: str
    unit: str
    start: float
    description: str
    integer: bool = False


@cache
def _read(source: str) -> tuple[str, list[Declaration]]:
    text = (SOURCES / f"{source}.c").read_text(encoding="utf-8")
    return text[len("/* ") : text.index(" */")], list(map(_declaration, _DECLARATION.finditer(text)))


def _declaration(line: re.Match[str]) -> Declaration:
    kind = "PARAMETER" if line["macro"] == "COUNT" else line["macro"].removeprefix("INTEGER_")
    start = float(line["start"] or 0)
    return Declaration(kind, line["name"], line["unit"] or "", start, line["text"], kind != line["macro"])


@dataclass(frozen=True)
class Recipe:
    """How to make one FMU. A source with other start values or macros makes a variant."""

    source: str  # models/SOURCE.c
    fmi_version: Literal[2, 3]
    starts: Mapping[str, float] = field(default_factory=dict)
    macros: tuple[str, ...] = ()
    saves_state: bool = True
    least_outputs: int = 0  # diagnostics make up the number

    @property
    def variables(self) -> list[Declaration]:
        return [replace(v, start=self.starts.get(v.name, v.start)) for v in _read(self.source)[1]]

    @property
    def diagnostics(self) -> list[Declaration]:
        count = self.least_outputs - sum(v.kind == "OUTPUT" for v in self.variables)
        return [Declaration("OUTPUT", f"diagnostic{at}", "", 0, "An internal signal") for at in range(count)]


def model_description(name: str, recipe: Recipe, token: str) -> bytes:
    """The modelDescription.xml of the FMU whose library is called `name`."""
    fmi2 = recipe.fmi_version == 2
    root = Element("fmiModelDescription", fmiVersion=f"{recipe.fmi_version}.0", modelName=name)
    root.set("guid" if fmi2 else "instantiationToken", token)
    root.attrib.update(description=_read(recipe.source)[0], version="1", generationTool="convoy example")

    interface = SubElement(root, "CoSimulation", modelIdentifier=name)
    interface.set("canHandleVariableCommunicationStepSize", "true")
    for flag in ("canGetAndSetFMU", "canSerializeFMU"):
        interface.set(flag + ("state" if fmi2 else "State"), str(recipe.saves_state).lower())

    variables = recipe.variables + recipe.diagnostics
    if units := sorted({v.unit for v in variables} - {""}):
        definitions = SubElement(root, "UnitDefinitions")
        for unit in units:
            exponents = {base: str(exponent) for base, exponent in _BASE_UNITS[unit].items()}
            SubElement(SubElement(definitions, "Unit", name=unit), "BaseUnit", exponents)
    SubElement(SubElement(root, "LogCategories"), "Category", name="logStatusError")
    SubElement(root, "DefaultExperiment", startTime="0", stepSize="0.01")

    listing = SubElement(root, "ModelVariables")
    for reference, variable in enumerate(variables):
        _add_variable(listing, reference, variable, fmi2)
    if not fmi2:
        SubElement(
            listing, "Float64", name="time", valueReference=str(len(variables)), causality="independent"
        )

    structure = SubElement(root, "ModelStructure")
    outputs = [reference for reference, variable in enumerate(variables) if variable.kind == "OUTPUT"]
    for role in ("Output", "InitialUnknown"):
        parent = SubElement(structure, f"{role}s") if fmi2 else structure
        for reference in outputs:
            if fmi2:
                SubElement(parent, "Unknown", index=str(reference + 1))
            else:
                SubElement(parent, role, valueReference=str(reference))
    indent(root)
    xml: bytes = tostring(root, encoding="UTF-8", xml_declaration=True)
    return xml


def _add_variable(listing: Element, reference: int, variable: Declaration, fmi2: bool) -> None:
    common = {"name": variable.name, "valueReference": str(reference), "description": variable.description}
    if variable.kind in ("INPUT", "OUTPUT"):
        common["causality"] = variable.kind.lower()
        common |= {"variability": "discrete"} if variable.integer else {}
    else:
        common |= {"causality": "parameter", "variability": "fixed"}

    typed = {"unit": variable.unit} if variable.unit else {}
    if variable.integer:
        tag = "Integer" if fmi2 else "Int32"
        typed |= {} if variable.kind == "OUTPUT" else {"start": str(int(variable.start))}
        typed |= {"min": "1"} if variable.kind == "PARAMETER" else {}
    else:
        tag = "Real" if fmi2 else "Float64"
        typed |= {} if variable.kind == "OUTPUT" else {"start": repr(float(variable.start))}

    if fmi2:
        SubElement(SubElement(listing, "ScalarVariable", common), tag, typed)
    else:
        SubElement(listing, tag, common | typed)
