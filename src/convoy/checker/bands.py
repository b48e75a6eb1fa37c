"""Which inputs `[coupling]` gives a band, and how wide that is. Written from docs/coupling.md."""

import math
from collections import deque
from collections.abc import Iterable
from typing import Any

_CHANGE_ROWS = 512


def in_loops_across_suppliers(
    wires: Iterable[tuple[str, str]], suppliers: dict[str, str]
) -> set[tuple[str, str]]:
    """Of these pairs of a producer and its consumer."""
    pairs = {pair for pair in wires if pair[0] in suppliers}
    upstream = {unit: {unit} for unit in suppliers}
    for _ in suppliers:
        for producer, consumer in pairs:
            upstream[consumer] |= upstream[producer]
    loops = {unit: {other for other in upstream[unit] if unit in upstream[other]} for unit in suppliers}
    return {(a, b) for a, b in pairs if b in loops[a] and len({suppliers[unit] for unit in loops[a]}) > 1}


def is_continuous(variable: Any) -> bool:
    """Both ends of a connection with a band are such doubles."""
    return variable.type in ("Real", "Float64") and variable.variability in (None, "continuous")


def passes_a_limit(variable: Any, given: float, exact: float) -> bool:
    """Whether only the given value lies beyond the input's declared min or max."""
    low = float(variable.min or getattr(variable.declaredType, "min", None) or -math.inf)
    high = float(variable.max or getattr(variable.declaredType, "max", None) or math.inf)
    return given < low <= exact or exact <= high < given


class Band:
    """Of one signal. Give it each row in turn."""

    def __init__(self, within: float, within_change: float, nominal: float) -> None:
        self._within, self._within_change, self._nominal = within, within_change, nominal
        self._low, self._high = math.inf, -math.inf
        self._last: float | None = None
        self._squares = deque[float](maxlen=_CHANGE_ROWS - 1)

    def note(self, value: float) -> None:
        if math.isfinite(value):
            self._low, self._high = min(self._low, value), max(self._high, value)
        if self._last is not None:
            change = value - self._last
            self._squares.append(change * change if math.isfinite(change) else 0.0)
        self._last = value

    @property
    def width(self) -> float:
        """In the next step, and in the signal's own unit."""
        size = max(self._high - self._low, 0.001 * max(self._high, -self._low), 0.01 * self._nominal)
        change = math.sqrt(sum(self._squares) / max(len(self._squares), 1))
        return max(self._within * size, self._within_change * change)
