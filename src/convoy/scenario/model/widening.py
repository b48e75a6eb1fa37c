"""Which types may feed which others: those that hold all their values exactly."""

from convoy.scenario.model.interface import FLOATS, VariableType

INTEGER_RANGES = {
    **{f"Int{bits}": (-(1 << bits - 1), (1 << bits - 1) - 1) for bits in (8, 16, 32, 64)},
    **{f"UInt{bits}": (0, (1 << bits) - 1) for bits in (8, 16, 32, 64)},
}
_WHOLE_NUMBERS = INTEGER_RANGES | {"Float32": (-(1 << 24), 1 << 24), "Float64": (-(1 << 53), 1 << 53)}


def holds_all(wide: VariableType, narrow: VariableType) -> bool:
    if narrow in INTEGER_RANGES and wide in _WHOLE_NUMBERS:
        (lowest, highest), (low, high) = _WHOLE_NUMBERS[wide], INTEGER_RANGES[narrow]
        return lowest <= low and high <= highest
    return wide == narrow or (wide, narrow) == FLOATS


def form_of(kind: str) -> int:
    """How a cell of this type is read as a double: a Form of wire/native/convert.h."""
    return FLOATS.index(kind) if kind in FLOATS else len(FLOATS)
