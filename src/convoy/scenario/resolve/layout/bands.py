"""Pins which inputs of a scenario get a band, and how long its spans are."""

import math
import sys
from collections.abc import Callable, Iterable
from functools import lru_cache

from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model import limits
from convoy.scenario.model.within import VERSION, Coupled, Signal, Within
from convoy.scenario.resolve.inputs.events import Effects
from convoy.scenario.resolve.inputs.wiring import Coupling
from convoy.scenario.resolve.layout.cell_layout import Layout
from convoy.text import listed

_SPAN_CELLS = 1 << 21  # a master holds a span's inputs and signals twice, and logs them as one record
_MOST_CELLS = 8192  # of the coupled units' input rows and signals together
_LARGEST = sys.float_info.max
_FAR = 1e150  # a limit beyond this stands for none, also after a conversion


def pinned(within: Within, layout: Layout, couplings: Iterable[Coupling], effects: Effects) -> Coupled | None:
    """None if no input gets a band, as no loop crosses suppliers."""
    _check(within)
    if not (loops := layout.loops):
        return None
    groups = layout.groups[: len(loops)]
    names = [group.spec.units[0].name for group in groups]
    if lacking := [
        f"{name} ({group.supplier})"
        for name, group in zip(names, groups, strict=True)
        if not group.scouts or group.scouts_problems
    ]:
        raise Refused(
            "it needs scouts of each unit that lies in a loop across suppliers or feeds one, "
            f"and there are none of {listed(lacking)}"
        )
    signals, narrowed = dict[tuple[int, int], Signal](), set[tuple[str, int, int]]()
    allowed: dict[tuple[str, int, int], tuple[float, float]] = {}  # inputs may share a cell
    for each in couplings:
        producer, first = layout.places[each.signal]
        if each.consumer in names and producer < len(groups) and each.consumer != each.producer:
            for cell in range(first + each.source.cell, first + each.source.cell + each.input.cells):
                signals[producer, cell] = Signal(producer, cell, each.output.type, each.output.nominal or 1.0)
                if _is_exact(each) or _has_moving_limits(each, effects):
                    narrowed.add((each.consumer, producer, cell))
                    continue
                low, high = _allowed(each.input.minimum, each.input.maximum, each.arithmetic)
                least, most = allowed.get((each.consumer, producer, cell), (low, high))
                allowed[each.consumer, producer, cell] = max(low, least), min(high, most)
                if _are_two_limits(low, least) or _are_two_limits(high, most):
                    narrowed.add((each.consumer, producer, cell))
    banded = tuple(
        (index, cell)
        for index, group in enumerate(groups)
        for cell, source in enumerate(group.sources)
        if (signal := signals.get((source.producer, source.cell))) and signal.type == "Float64"
        if loops[index] is not None and loops[index] == loops[source.producer]
        if not source.resolution and (names[index], source.producer, source.cell) not in narrowed
    )
    cells = len(signals) + sum(len(group.sources) for group in groups)
    limits.require(cells, _MOST_CELLS, "connected inputs and outputs of coupled units")
    within = replace(within, span_steps=min(within.span_steps, _SPAN_CELLS // cells))
    costly = tuple(index for index, name in enumerate(names) if name in layout.large)
    sources = ((names[index], groups[index].sources[cell]) for index, cell in banded)
    bounds = tuple(allowed[name, source.producer, source.cell] for name, source in sources)
    ordered = tuple(signals[place] for place in sorted(signals))
    return Coupled(within, len(groups), ordered, banded, bounds, costly)


def _is_exact(coupling: Coupling) -> bool:
    """A sum is, as its terms' bands would add up. A model may act on any change of a discrete input."""
    is_discrete = coupling.output.discrete or coupling.input.discrete or coupling.input.tunable
    return coupling.input.type != "Float64" or bool(coupling.wire.term) or is_discrete


def _has_moving_limits(coupling: Coupling, effects: Effects) -> bool:
    """An event that adds to an input moves the values at which its signal meets that input's limits."""
    events = effects.get((coupling.consumer, coupling.target.whole.name), ())
    declared = _allowed(coupling.input.minimum, coupling.input.maximum, None)
    return any(each.override.adds for each in events) and min(map(abs, declared)) < _FAR


def _are_two_limits(one: float, other: float) -> bool:
    """A band keeps only one on each side."""
    return one != other and max(abs(one), abs(other)) < _FAR


@lru_cache(maxsize=4096)
def _allowed(
    minimum: float | None, maximum: float | None, conversion: tuple[float, float] | None
) -> tuple[float, float]:
    """The least and the largest value of a signal that keep an input within these limits."""
    low, high = -_LARGEST if minimum is None else minimum, _LARGEST if maximum is None else maximum
    if not conversion:
        return float(low), float(high)
    factor, offset = conversion
    least = -_largest(lambda value: -value * abs(factor) + offset >= low)
    most = _largest(lambda value: value * abs(factor) + offset <= high)
    return (least, most) if factor >= 0 else (-most, -least)


def _largest(fits: Callable[[float], bool]) -> float:
    """By halving, as undoing a conversion can miss by a last bit."""
    low, high = -_LARGEST, _LARGEST
    if fits(high):
        return high
    while low < (middle := low / 2 + high / 2) < high:
        low, high = (middle, high) if fits(middle) else (low, middle)
    return low


def _check(within: Within) -> None:
    if within.version != VERSION:
        raise Refused(f"this release has version {VERSION} of its algorithm, and not {within.version}")
    if not 1e-12 <= within.share < 1:
        raise Refused(f"within: must be at least 1e-12 and below 1, not {within.share:g}")
    if not 0 <= within.change_share < math.inf:
        raise Refused(f"within_change: must be a finite number, 0 or more, not {within.change_share:g}")
    if within.span_steps < 2:
        raise Refused("a span must have at least 2 steps")
