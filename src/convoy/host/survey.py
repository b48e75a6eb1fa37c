"""How strongly a group's outputs follow each of its inputs, found by nudging its scout's guesses."""

import math
from array import array
from collections.abc import Callable

from convoy.scenario.plan import GroupSpec
from convoy.wire.stepping import SURVEY_STEPS, TRACE_STEPS, Gain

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
        rows = array("d", scout(_nudged(base, cell, spec.input_cells, size)))
        if len(rows) < len(plain):
            return None
        for output in range(spec.output_cells):
            pairs = zip(rows[output :: spec.output_cells], plain[output :: spec.output_cells], strict=True)
            gain = max(abs(a - b) for a, b in pairs) / (size * _NUDGE)
            if _LEAST < gain < _MOST:
                gains.append((cell, output, round(math.log2(gain))))
    return gains


def step_response(
    spec: GroupSpec, inputs: bytes, count: int, cells: tuple[int, int], scout: Callable[[bytes, int], bytes]
) -> bytes:
    """How an output moves at each step, for each unit by which an input is raised from the first step on."""
    (cell, output), count = cells, min(count, TRACE_STEPS)
    if not (0 <= cell < spec.input_cells and 0 <= output < spec.output_cells):
        raise ValueError("a step response was asked of a cell that the group lacks")
    base = array("d", inputs[: count * spec.input_cells * 8])
    size = max(map(abs, base[cell :: spec.input_cells]))
    if not _LEAST < size < _MOST:
        return b""
    # The plain rows come last, so that the scout can go on from them.
    nudged, plain = (
        array("d", scout(rows, count))[output :: spec.output_cells]
        for rows in (_nudged(base, cell, spec.input_cells, size), base.tobytes())
    )
    return array("d", [(a - b) / (size * _NUDGE) for a, b in zip(nudged, plain, strict=False)]).tobytes()


def _nudged(rows: "array[float]", cell: int, cells: int, size: float) -> bytes:
    nudged = rows[:]
    nudged[cell::cells] = array("d", [value + size * _NUDGE for value in rows[cell::cells]])
    return nudged.tobytes()
