"""Turns the variables of a model description into Convoy's."""

import math
from typing import Any

from convoy.fmi.package.cell_layout import TEXT_TYPES, text_cells
from convoy.scenario.model.description import Declared, Description, is_true
from convoy.scenario.model.interface import Value, Variable
from convoy.scenario.model.sized_variables import MOST_CELLS


def convert(source: Declared, description: Description, text_bytes: int) -> Variable:
    kind: Any = source.type

    def limit(name: str) -> Any:
        value = _parse(kind, text) if (text := source.get(name)) else None
        return None if isinstance(value, float) and not math.isfinite(value) else value

    sizes = description.sizes(source)
    shape = tuple(size if isinstance(size, int) else int(size.get("start")) for size in sizes)
    sized_by = tuple(
        size.name if isinstance(size, Declared) and size.causality == "structuralParameter" else ""
        for size in sizes
    )
    cells = math.prod(shape) * (text_cells(text_bytes) if kind in TEXT_TYPES else 1)
    if min(shape, default=0) < 0 or cells > MOST_CELLS:
        raise ValueError(f"its size is negative or over {MOST_CELLS:,} cells")
    items = () if source.declared_type is None else source.declared_type.iterchildren("Item")
    return Variable(
        name=source.name,
        type=kind,
        shape=shape,
        cells=cells,
        unit=source.get("unit") or None,
        base_unit=description.base_unit(source.get("unit")),
        relative=is_true(source.get("relativeQuantity")),
        start=_start(source, shape),
        minimum=limit("min"),
        maximum=limit("max"),
        items=tuple((item.get("name", ""), int(item.get("value", ""))) for item in items),
        description=source.description,
        display_units=description.display_units(source.get("unit")),
        sized_by=sized_by if any(sized_by) else (),
        tunable=source.causality == "parameter" and source.get("variability") == "tunable",
        local=source.causality == "local",
        nominal=_nominal(source) if kind == "Float64" and source.causality == "output" else None,
        discrete=kind == "Float64" and source.causality in ("input", "output") and not source.is_continuous,
    )


def _nominal(source: Declared) -> float | None:
    """One that is no positive number counts as none, as no call of the model needs it."""
    try:
        nominal = abs(float(source.get("nominal") or 0))
    except ValueError:
        return None
    return nominal if 0 < nominal < math.inf else None


def _start(source: Declared, shape: tuple[int, ...]) -> Value:
    texts = [start.get("value", "") for start in source.typed.iterchildren("Start")]
    if (text := source.typed.get("start")) is not None:
        texts = [text] if source.type in TEXT_TYPES else text.split()
    values = [_parse(source.type, text) for text in texts]
    if not values or not shape:
        return values[0] if values else None
    return values * math.prod(shape) if len(values) == 1 else values


def _parse(kind: str, text: str) -> Value:
    if kind.startswith("Float"):
        return float(text)
    if kind in TEXT_TYPES:
        return text if kind == "String" else bytes.fromhex(text)
    return is_true(text) if kind == "Boolean" else int(text)
