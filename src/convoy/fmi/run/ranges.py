"""The values that a connection may give a parameter, in the form that native/range.c checks."""

import math

from msgspec.structs import replace

from convoy.fmi.package import cell_layout
from convoy.fmi.package.model import Model
from convoy.scenario.model.interface import FLOATS, Value, Variable

_LARGEST_FLOAT32 = 3.4028234663852886e38


def is_limited(variable: Variable) -> bool:
    """Inputs are signals, and may overshoot. A parameter's range may be all that bounds an index."""
    declared = variable.items or variable.minimum is not None or variable.maximum is not None
    return variable.tunable and variable.type not in ("Boolean", *cell_layout.TEXT_TYPES) and bool(declared)


def spans(model: Model, variable: Variable) -> bytes:
    """The first and the last value of each span that is allowed, as cells."""
    low, high = _widest(cell_layout.call_type(model, variable))
    low = low if variable.minimum is None else max(low, variable.minimum)
    high = high if variable.maximum is None else min(high, variable.maximum)
    ends = [low, high] if low <= high else []
    if variable.items:
        ends = [end for _, item in variable.items if low <= item <= high for end in (item, item)]
    return cell_layout.encode(model, replace(variable, shape=(len(ends),)), ends)


def _widest(kind: str) -> tuple[Value, Value]:
    """A cell holds more than a narrow type does, and the rest would be cut off after the check."""
    if kind in FLOATS:
        largest = _LARGEST_FLOAT32 if kind == "Float32" else math.nextafter(math.inf, 0)
        return -largest, largest
    count = 1 << int(kind.rpartition("Int")[2])
    return (0, count - 1) if kind.startswith("U") else (-count // 2, count // 2 - 1)
