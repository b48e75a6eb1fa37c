"""Places a unit's variables in rows, and sorts them into one FMI call for each type."""

import math
import struct
from collections.abc import Iterable
from typing import NamedTuple

from convoy.fmi.package.model import Model
from convoy.scenario.model.elements import with_starts
from convoy.scenario.model.interface import CELL_BYTES, Value, Variable

TYPES = (
    "Float64", "Float32", "Int8", "Int16", "Int32", "Int64", "UInt8", "UInt16", "UInt32", "UInt64",
    "Boolean", "String", "Binary",
)  # fmt: skip
TEXT_TYPES = ("String", "Binary")
_INTEGER_CODES = dict(zip(TYPES[2:10], "bhiqBHIQ", strict=True))

Placed = tuple[Variable, int]
"""A variable and its first cell."""


class Batch(NamedTuple):
    """The variables of one type, which one FMI call sets or gets."""

    type: int  # an index into TYPES
    references: bytes  # UInt32, one for each variable
    cells: bytes  # UInt32, one for each element
    value_cells: int


def call_type(model: Model, variable: Variable) -> str:
    """The type of the FMI calls that get and set it."""
    if variable.type == "Enumeration":
        return "Int32" if model.major_version == 2 else "Int64"
    return variable.type


def text_cells(size_bytes: int) -> int:
    """The cells of a String or Binary with room for so many bytes."""
    return 1 + -(-size_bytes // CELL_BYTES)


def place(variables: Iterable[Variable], first_cell: int) -> tuple[list[Placed], int]:
    """The variables end to end, and the cell after them."""
    placed = []
    for variable in variables:
        placed.append((variable, first_cell))
        first_cell += variable.cells
    return placed, first_cell


def batches(model: Model, placed: Iterable[Placed]) -> list[Batch]:
    by_type: dict[tuple[int, int], tuple[list[int], list[int]]] = {}
    for variable, cell in placed:
        if elements := math.prod(variable.shape):
            value_cells = variable.cells // elements
            references, cells = by_type.setdefault(
                (TYPES.index(call_type(model, variable)), value_cells), ([], [])
            )
            references.append(model.references[variable.name])
            cells.extend(range(cell, cell + variable.cells, value_cells))
    return [
        Batch(type_index, _uint32s(references), _uint32s(cells), value_cells)
        for (type_index, value_cells), (references, cells) in sorted(by_type.items())
    ]


def encode(model: Model, variable: Variable, value: Value, value_cells: int = 0) -> bytes:
    """A value's cells, or ValueError. Texts take `value_cells` each, or as many as the longest needs."""
    elements = with_starts(value, variable) if variable.shape else [value]
    wrong = ValueError(f'the value of "{variable.name}" does not fit its type, {variable.type}')
    if not isinstance(elements, list | tuple) or len(elements) != math.prod(variable.shape):
        raise wrong
    kind = call_type(model, variable)
    try:
        if kind not in TEXT_TYPES:
            return b"".join(_number(kind, element) for element in elements)
        texts = [str.encode(text) if kind == "String" else memoryview(text).tobytes() for text in elements]
    except (struct.error, TypeError, OverflowError) as error:
        raise wrong from error
    room = ((value_cells or text_cells(max(map(len, texts), default=0))) - 1) * CELL_BYTES
    return b"".join(struct.pack(f"<Q{room}s", len(text), text) for text in texts)


def _number(kind: str, value: Value) -> bytes:
    if kind in _INTEGER_CODES:
        struct.pack("<" + _INTEGER_CODES[kind], value)  # only to check the range
        return struct.pack("<q" if value < 0 else "<Q", value)
    return struct.pack({"Float64": "<d", "Float32": "<f4x", "Boolean": "<?7x"}[kind], value)


def _uint32s(numbers: list[int]) -> bytes:
    return struct.pack(f"<{len(numbers)}I", *numbers)
