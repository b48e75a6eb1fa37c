"""The values that a rule looks at, from the cells of a stretch of rows."""

from collections.abc import Callable
from functools import reduce
from typing import Any

import numpy as np

from convoy.judge.tally import Values
from convoy.scenario.model.expressions import Cells, Node
from convoy.scenario.resolve.checks import Probe

Numbers = Callable[[Cells], Values]

_FUNCTIONS: dict[str, Any] = {
    "+": np.add,
    "-": np.subtract,
    "*": np.multiply,
    "/": np.divide,
    "negative": np.negative,
    "abs": np.abs,
    "sqrt": np.sqrt,
    "<": np.less,
    "<=": np.less_equal,
    ">": np.greater,
    ">=": np.greater_equal,
    "==": np.equal,
    "!=": np.not_equal,
}


def values_of(probe: Probe, numbers: Numbers) -> Values:
    if probe.expression:
        return _worked_out(probe.expression, numbers)
    values = numbers(probe.signal)
    return values if probe.minus is None else _difference(values, numbers(probe.minus), probe)


def _worked_out(node: Node, numbers: Numbers) -> Values:
    """In doubles, and only by operations that IEEE 754 defines exactly, so that all brokers agree."""
    operands = [_worked_out(each, numbers) for each in node.operands]
    if node.cells:
        values = numbers(node.cells)
    elif node.kind == "number":
        values = np.full((1, 1), node.value)
    elif node.kind == "**":
        values = reduce(np.multiply, operands * int(node.value))
    elif node.kind in ("min", "max"):
        pick = np.minimum if node.kind == "min" else np.maximum
        values = reduce(pick, (pick.reduce(each, keepdims=True) for each in operands))
    elif (values := _FUNCTIONS[node.kind](*operands)).dtype == bool:  # a NaN must not be lost here
        values = np.where(np.isnan(operands[0]) | np.isnan(operands[1]), np.nan, values)
    return values.astype(np.float64, copy=False)


def _difference(values: Values, other: Values, probe: Probe) -> Values:
    conversion = probe.conversion
    if conversion is None and values.dtype == other.dtype and values.dtype.kind != "f":
        size = (np.maximum(values, other) - np.minimum(values, other)).view(np.uint64).astype(np.float64)
        return np.where(values < other, -size, size)  # so that neighbours above 2^53 stay apart
    other = other if conversion is None else conversion[0] * other + conversion[1]
    apart = np.subtract(values, other, dtype=np.float64)
    if probe.narrow:  # a limit curve counts as met where a Float32 comes as near to it as it can
        near = (values.astype(np.float32) == other.astype(np.float32)) & np.isfinite(
            values.astype(np.float32)
        )
        apart = np.where(near, 0.0, apart)
    return np.where(np.isnan(apart), np.inf, apart)  # of two infinities
