"""Turns the variables of FMPy's model description into Convoy's."""

import math
from typing import Any

from convoy.fmi.layout import TEXT_TYPES, text_cells
from convoy.scenario.interface import BaseUnit, Value, Variable
from convoy.scenario.measures import DIMENSIONS

MOST_CELLS = 1 << 22

_FMI2_TYPES = {"Real": "Float64", "Integer": "Int32"}
_TRUE = ("true", "1")


def convert(source: Any, element: Any, units: dict[str, Any], text_bytes: int) -> Variable:
    """`element` is its XML, for what FMPy drops: relativeQuantity, unsigned limits and arrays of texts."""
    kind: Any = _FMI2_TYPES.get(source.type, source.type)
    declared = source.declaredType

    def attribute(name: str) -> Any:
        return element.get(name, getattr(declared, name, None))

    def limit(name: str) -> Any:
        text = attribute(name)
        value = None if text is None else _parse(kind, text)
        return None if isinstance(value, float) and not math.isfinite(value) else value

    shape = tuple(source.shape or ())
    cells = math.prod(shape) * (text_cells(text_bytes) if kind in TEXT_TYPES else 1)
    if min(shape, default=0) < 0 or cells > MOST_CELLS:
        raise ValueError(f"its size is negative or over {MOST_CELLS:,} cells")
    base = getattr(units.get(attribute("unit")), "baseUnit", None)
    return Variable(
        name=source.name,
        type=kind,
        shape=shape,
        cells=cells,
        unit=attribute("unit") or None,
        base_unit=base
        and BaseUnit(tuple(getattr(base, name) for name in DIMENSIONS), base.factor, base.offset),
        relative=attribute("relativeQuantity") in (True, *_TRUE),
        start=_start(kind, shape, element),
        minimum=limit("min"),
        maximum=limit("max"),
        items=tuple((item.name, int(item.value)) for item in getattr(declared, "items", ())),
        description=source.description or "",
    )


def _start(kind: str, shape: tuple[int, ...], element: Any) -> Value:
    texts = [start.get("value") for start in element.findall("Start")]
    if (text := element.get("start")) is not None:
        texts = [text] if kind in TEXT_TYPES else text.split()
    values = [_parse(kind, text) for text in texts]
    if not values or not shape:
        return values[0] if values else None
    return values * math.prod(shape) if len(values) == 1 else values


def _parse(kind: str, text: str) -> Value:
    if kind.startswith("Float"):
        return float(text)
    if kind in TEXT_TYPES:
        return text if kind == "String" else bytes.fromhex(text)
    return text in _TRUE if kind == "Boolean" else int(text)
