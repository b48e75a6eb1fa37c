"""Pins which inputs of a scenario get a band, and how long its spans are."""

import math
from collections.abc import Iterable

from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model import limits
from convoy.scenario.model.within import VERSION, Coupled, Signal, Within
from convoy.scenario.resolve.inputs.wiring import Coupling
from convoy.scenario.resolve.layout.cell_layout import Layout
from convoy.text import listed

_SPAN_CELLS = 1 << 21  # a master holds a span's inputs and signals twice, and logs them as one record
_MOST_CELLS = 8192  # of the coupled units' input rows and signals together


def pinned(within: Within, layout: Layout, couplings: Iterable[Coupling]) -> Coupled | None:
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
    for each in couplings:
        producer, first = layout.places[each.signal]
        if each.consumer in names and producer < len(groups) and each.consumer != each.producer:
            for cell in range(first + each.source.cell, first + each.source.cell + each.input.cells):
                signals[producer, cell] = Signal(producer, cell, each.output.type, each.output.nominal or 1.0)
                # A sum is exact, as its terms' bands would add up. It may share a cell with another input.
                is_discrete = each.output.discrete or each.input.discrete or each.input.tunable
                if each.input.type != "Float64" or each.wire.term or is_discrete:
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
    return Coupled(within, len(groups), tuple(signals[place] for place in sorted(signals)), banded, costly)


def _check(within: Within) -> None:
    if within.version != VERSION:
        raise Refused(f"this release has version {VERSION} of its algorithm, and not {within.version}")
    if not 1e-12 <= within.share < 1:
        raise Refused(f"within: must be at least 1e-12 and below 1, not {within.share:g}")
    if not 0 <= within.change_share < math.inf:
        raise Refused(f"within_change: must be a finite number, 0 or more, not {within.change_share:g}")
    if within.span_steps < 2:
        raise Refused("a span must have at least 2 steps")
