"""Saved rows become Arrow columns, each with its FMI type."""

import json
import math
from collections.abc import Sequence
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from convoy.scenario.model.interface import CELL_BYTES, Variable
from convoy.scenario.model.plan import Column

Cells = NDArray[np.uint64]
"""Saved rows: one line a step, one 8-byte cell a column."""

_ARROW_TYPES = {
    "Float64": pa.float64(),
    "Float32": pa.float32(),
    "Int8": pa.int8(),
    "Int16": pa.int16(),
    "Int32": pa.int32(),
    "Int64": pa.int64(),
    "UInt8": pa.uint8(),
    "UInt16": pa.uint16(),
    "UInt32": pa.uint32(),
    "UInt64": pa.uint64(),
    "Boolean": pa.bool_(),
    "Enumeration": pa.int64(),
    "String": pa.string(),
    "Binary": pa.binary(),
}


def schema(columns: Sequence[Column]) -> pa.Schema:
    """`time`, then the columns. An array is a flat list, and a field's metadata has its unit and shape."""
    time = pa.field("time", pa.float64(), nullable=False, metadata={"unit": "s"})
    return pa.schema([time, *map(_field, columns)])


def _field(column: Column) -> pa.Field:
    variable = column.variable
    kind = _ARROW_TYPES[variable.type]
    if variable.shape:
        size = math.prod(variable.shape)
        kind = pa.list_(kind, size) if size else pa.list_(kind)  # Parquet has no fixed list of nothing
    metadata = {
        "fmi_type": variable.type,
        "unit": variable.unit,
        "description": variable.description,
        "shape": variable.shape and json.dumps(variable.shape),
        "items": variable.items and json.dumps(dict(variable.items)),
    }
    return pa.field(column.name, kind, nullable=False, metadata={k: v for k, v in metadata.items() if v})


def record_batch(
    columns: Sequence[Column], layout: pa.Schema, times_s: NDArray[np.float64], rows: Cells
) -> pa.RecordBatch:
    """The `columns` of `rows`, where `layout` is `schema(columns)`."""
    arrays = [_from_numpy(times_s, pa.float64())]
    for column, kind in zip(columns, layout.types[1:], strict=True):
        variable = column.variable
        values = _values(variable, rows[:, column.cell : column.cell + variable.cells])
        if pa.types.is_fixed_size_list(kind):
            values = pa.FixedSizeListArray.from_arrays(values, type=kind)
        elif variable.shape:
            values = pa.array([[]] * len(rows), kind)
        arrays.append(values)
    return pa.RecordBatch.from_arrays(arrays, schema=layout)


def _from_numpy(values: NDArray[Any], kind: pa.DataType) -> pa.Array:
    """Like `pa.array`, which would spend a third of a second importing pandas."""
    return pa.Array.from_buffers(kind, len(values), [None, pa.py_buffer(np.ascontiguousarray(values))])


def _values(variable: Variable, cells: Cells) -> pa.Array:
    kind = _ARROW_TYPES[variable.type]
    if variable.type in ("String", "Binary"):
        return _texts(variable, cells)
    if variable.type == "Boolean":
        return _from_numpy(cells.astype(np.uint8).ravel(), pa.uint8()).cast(kind)
    return _from_numpy(cells.astype(f"<u{kind.byte_width}", copy=False).ravel(), kind)


def text_capacity_bytes(variable: Variable) -> int:
    """The longest value that one element of a String or Binary can have."""
    return (variable.cells // max(math.prod(variable.shape), 1) - 1) * CELL_BYTES


def _texts(variable: Variable, cells: Cells) -> pa.Array:
    if not cells.size:
        return pa.array([], _ARROW_TYPES[variable.type])
    capacity_bytes = text_capacity_bytes(variable)
    elements = np.ascontiguousarray(cells).reshape(-1, capacity_bytes // CELL_BYTES + 1)
    lengths = np.minimum(elements[:, 0], capacity_bytes).astype(np.int32)
    data = elements.view(np.uint8)[:, CELL_BYTES:][np.arange(capacity_bytes) < lengths[:, None]]
    offsets = np.concatenate([[0], np.cumsum(lengths)]).astype(np.int32)
    raw = pa.Array.from_buffers(pa.binary(), len(lengths), [None, pa.py_buffer(offsets), pa.py_buffer(data)])
    if variable.type == "Binary":
        return raw
    try:
        return raw.cast(pa.string())
    except pa.ArrowInvalid:  # FMI asks for UTF-8, but a model's mistake must not lock its results away
        return pa.array([text.decode(errors="backslashreplace") for text in raw.to_pylist()], pa.string())


def flat(values: pa.Array) -> pa.Array:
    """A column's elements, row after row."""
    return values.flatten() if pa.types.is_nested(values.type) else values


def is_text(values: pa.Array) -> bool:
    return bool(pa.types.is_string(values.type) or pa.types.is_binary(values.type))


def numbers(values: pa.Array) -> NDArray[Any]:
    """A flat array of numbers or Booleans, the latter as bytes of 0 and 1."""
    return np.from_dlpack(values.cast(pa.uint8()) if pa.types.is_boolean(values.type) else values)


def elements(column: Column, values: pa.Array) -> list[tuple[str, pa.Array]]:
    """For formats without arrays: each element as a column `name[1,2]`, counted from 1."""
    shape = column.variable.shape
    if not shape:
        return [(column.name, values)]
    size, every = math.prod(shape), flat(values)
    return [
        (f"{column.name}[{','.join(str(i + 1) for i in index)}]", every[position::size])
        for position, index in enumerate(np.ndindex(shape))
    ]
