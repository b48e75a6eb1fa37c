"""How strongly a group's outputs follow each of its inputs, found by nudging its scout's guesses."""

import math
from array import array
from collections.abc import Callable

from convoy.scenario.plan import GroupSpec
from convoy.wire.stepping import SURVEY_STEPS, Gain

_NUDGE = 2.0**-20  # of the input's size
_LEAST, _MOST = 1e-30, 1e30  # cells of other types, read as Float64, lie outside these sizes


def survey(
    spec: GroupSpec, inputs: bytes, cells: list[int], scout: Callable[[bytes], bytes]
) -> list[Gain] | None:
    """The gains from these input cells, or None if they cannot be told. `scout` gives rows for inputs."""
    base = array("d", inputs[: SURVEY_STEPS * spec.input_cells * 8])
    plain = array("d", scout(base.tobytes()))
    if len(plain) < SURVEY_STEPS * spec.output_cells:
        return None
    gains = []
    for cell in cells:
        column = base[cell :: spec.input_cells]
        size = max(map(abs, column))
        if not _LEAST < size < _MOST:
            if len(set(array("q", column.tobytes()))) > SURVEY_STEPS // 4:
                return None  # a busy signal of another type, which may be the one that matters
            continue
        nudged = base[:]
        nudged[cell :: spec.input_cells] = array("d", [value + size * _NUDGE for value in column])
        rows = array("d", scout(nudged.tobytes()))
        if len(rows) < len(plain):
            return None
        for output in range(spec.output_cells):
            pairs = zip(rows[output :: spec.output_cells], plain[output :: spec.output_cells], strict=True)
            gain = max(abs(a - b) for a, b in pairs) / (size * _NUDGE)
            if _LEAST < gain < _MOST:
                gains.append((cell, output, round(math.log2(gain))))
    return gains
