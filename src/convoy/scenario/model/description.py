"""Reads a modelDescription.xml as FMI 2.0's and 3.0's schemas define it. Problems raise ValueError.

Working FMUs of well-known exporters break the schemas, so they are not enforced, and nothing is read that
Convoy has no use for.
"""

import math
from collections.abc import Iterator
from contextlib import contextmanager
from importlib.resources.abc import Traversable
from typing import NamedTuple, get_args

from lxml import etree

from convoy.scenario.model.interface import BaseUnit, DisplayUnit, VariableType
from convoy.scenario.model.measures import DIMENSIONS

Element = etree._Element

_FMI2_TYPES = {"Real": "Float64", "Integer": "Int32"}
_TAGS = (*get_args(VariableType), *_FMI2_TYPES, "Clock")
_EXPORT = "export it as an FMI 2.0 or 3.0 FMU, for co-simulation or model exchange"


def parse(path: Traversable) -> Element:
    try:
        with path.open("rb") as file:
            return etree.parse(file, etree.XMLParser(huge_tree=True)).getroot()
    except (etree.LxmlError, OSError) as error:
        raise ValueError(f"its {path.name} cannot be read ({error}); export it again") from error


def is_true(text: str | None) -> bool:
    return (text or "").strip() in ("true", "1")


class Declared(NamedTuple):
    """One name of a variable."""

    name: str
    element: Element
    typed: Element  # FMI 2.0 has the type's attributes on a child
    declared_type: Element | None
    alias: Element | None = None

    def get(self, attribute: str, default: str = "") -> str:
        """From the nearest that has it: the alias, the variable, or its declared type."""
        for element in (self.alias, self.typed, self.element, self.declared_type):
            if element is not None and (text := element.get(attribute)) is not None:
                return text.strip()
        return default

    @property
    def type(self) -> str:
        return _FMI2_TYPES.get(str(self.typed.tag), str(self.typed.tag))

    @property
    def reference(self) -> int:
        if not 0 <= (number := int(self.get("valueReference"))) < 1 << 32:
            raise ValueError("its valueReference is out of range")
        return number

    @property
    def causality(self) -> str:
        return self.get("causality", "local")

    @property
    def is_continuous(self) -> bool:
        may_be = self.type.startswith("Float") and not self.causality.lower().endswith("parameter")
        return may_be and self.get("variability", "continuous") == "continuous"

    @property
    def has_settable_start(self) -> bool:
        """For an output or a local variable."""
        return self.get("initial") in ("exact", "approx") and self.get("variability") != "constant"

    @property
    def description(self) -> str:
        return (self.alias is not None and self.alias.get("description")) or self.element.get(
            "description", ""
        )

    @contextmanager
    def blamed(self) -> Iterator[None]:
        """Names this variable in any ValueError."""
        try:
            yield
        except ValueError as error:
            place = f'modelDescription.xml, line {self.element.sourceline}: variable "{self.name}"'
            raise ValueError(f"{place}: {error}; export it again") from error


class Description:
    """Its `interface` is co-simulation, or else model exchange. Aliases follow all other variables."""

    def __init__(self, path: Traversable) -> None:
        self.root = root = parse(path)
        self.fmi_version = root.get("fmiVersion", "").strip()
        if not self.fmi_version.startswith(("2.", "3.")):
            raise ValueError(f"it is an FMI {self.fmi_version or '(no version)'} model; {_EXPORT}")
        if not (interfaces := root.findall("CoSimulation") + root.findall("ModelExchange")):
            kind = "no interface" if root.find("ScheduledExecution") is None else "only scheduled execution"
            raise ValueError(f"it supports {kind}; {_EXPORT}")
        self.interface = interface = interfaces[0]
        self.identifier = interface.get("modelIdentifier", "")
        if not self.identifier or "/" in self.identifier:
            raise ValueError(f"its modelIdentifier {self.identifier!r} is not a file name; export it again")
        self._units = {unit.get("name"): unit for unit in root.iterfind("UnitDefinitions/Unit")}
        self._types = {
            each.get("name"): next(each.iterchildren(*_TAGS), None) if each.tag == "SimpleType" else each
            for each in root.iterfind("TypeDefinitions/*")
        }
        named = [self._declared(each) for each in root.iterfind("ModelVariables/*[@name]")]
        self._by_reference = {each.get("valueReference").lstrip("+0"): each for each in named}
        self.variables = named + [
            each._replace(name=alias.get("name", ""), alias=alias)
            for each in named
            for alias in each.element.iterchildren("Alias")
        ]

    def can(self, flag: str, interface: Element | None = None) -> bool:
        """A capability, by its FMI 3.0 name."""
        flags = self.interface if interface is None else interface
        return is_true(flags.get(flag) or flags.get(flag.replace("FMUState", "FMUstate")))

    def base_unit(self, unit: str) -> BaseUnit | None:
        if unit not in self._units or (base := self._units[unit].find("BaseUnit")) is None:
            return None
        exponents = tuple(int(base.get(dimension, 0)) for dimension in DIMENSIONS)
        return BaseUnit(exponents, float(base.get("factor", 1)), float(base.get("offset", 0)))

    def display_units(self, unit: str) -> tuple[DisplayUnit, ...]:
        found = (
            DisplayUnit(
                each.get("name", ""),
                float(each.get("factor", 1)),
                float(each.get("offset", 0)),
                is_true(each.get("inverse")),
            )
            for each in (self._units[unit].iterfind("DisplayUnit") if unit in self._units else ())
        )
        return tuple(each for each in found if each.factor and math.isfinite(each.factor + each.offset))

    def sizes(self, variable: Declared) -> list[int | Declared]:
        """For each dimension, its length or the variable that holds it."""
        sizes: list[int | Declared] = []
        for dimension in variable.element.iterchildren("Dimension"):
            if (length := dimension.get("start")) is not None:
                sizes.append(int(length))
            elif holder := self._by_reference.get(dimension.get("valueReference", "?").strip().lstrip("+0")):
                sizes.append(holder)
            else:
                raise ValueError("one of its dimensions has no length")
        return sizes

    def time(self, path: str, attribute: str) -> float:
        """In the unit of the independent variable, or 0 if none is given."""
        element = self.root.find(path)
        try:
            number = float((element is not None and element.get(attribute)) or 0)
        except ValueError as error:
            raise ValueError(f"its {attribute} is not a number; export it again") from error
        return number if math.isfinite(number) else 0.0

    def _declared(self, element: Element) -> Declared:
        typed = next(element.iterchildren(*_TAGS), element) if element.tag == "ScalarVariable" else element
        type_name = typed.get("declaredType")
        declared = Declared(element.get("name", ""), element, typed, self._types.get(type_name))
        with declared.blamed():
            if typed.tag not in _TAGS:
                raise ValueError("it has no type that FMI knows")
            if type_name and declared.declared_type is None:
                raise ValueError(f'its type "{type_name}" is not defined')
        return declared
