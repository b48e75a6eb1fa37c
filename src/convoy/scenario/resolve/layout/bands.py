"""Pins which inputs of a scenario get a band, and how long its spans are."""

import math
import sys
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator
from functools import lru_cache, reduce
from itertools import pairwise
from operator import add
from typing import NamedTuple

from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model import limits
from convoy.scenario.model.plan import Override
from convoy.scenario.model.within import VERSION, Coupled, Moved, Signal, Within
from convoy.scenario.resolve.inputs.events import Effects
from convoy.scenario.resolve.inputs.wiring import Coupling
from convoy.scenario.resolve.layout.cell_layout import Layout
from convoy.text import listed

_SPAN_CELLS = 1 << 21  # a master holds a span's inputs and signals twice, and logs them as one record
_MOST_CELLS = 8192  # of the coupled units' input rows and signals together
_LARGEST = sys.float_info.max
_USUAL = 2.0**32
_FAR = 1e150  # a limit beyond this stands for none, also after a conversion
_MOST_ACTING = 8  # events at once on one cell. It is exact under more, as its limits get dear to find

_Limits = tuple[float, float]


class _Reader(NamedTuple):
    """One value of an input. Several may share a cell."""

    minimum: float | None
    maximum: float | None
    conversion: tuple[float, float] | None
    events: tuple[Override, ...]  # in the order in which they apply

    def allowed(self, acting: list[Override]) -> _Limits:
        added = [each.value for each in acting] if all(each.adds for each in acting) else []
        return _allowed(self.minimum, self.maximum, self.conversion, *added)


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
    readers = defaultdict[tuple[str, int, int], list[_Reader]](list)
    for each in couplings:
        producer, first = layout.places[each.signal]
        if each.consumer in names and producer < len(groups) and each.consumer != each.producer:
            for at in range(each.input.cells):
                cell = first + each.source.cell + at
                signals[producer, cell] = Signal(producer, cell, each.output.type, each.output.nominal or 1.0)
                if _is_exact(each):
                    narrowed.add((each.consumer, producer, cell))
                else:
                    readers[each.consumer, producer, cell].append(_reader(each, at, effects))
    allowed = {key: both for key, own in readers.items() if key not in narrowed and (both := _shared(own))}
    banded = tuple(
        (index, cell)
        for index, group in enumerate(groups)
        for cell, source in enumerate(group.sources)
        if (signal := signals.get((source.producer, source.cell))) and signal.type == "Float64"
        if loops[index] is not None and loops[index] == loops[source.producer]
        if not source.resolution and (names[index], source.producer, source.cell) in allowed
    )
    cells = len(signals) + sum(len(group.sources) for group in groups)
    limits.require(cells, _MOST_CELLS, "connected inputs and outputs of coupled units")
    within = replace(within, span_steps=min(within.span_steps, _SPAN_CELLS // cells))
    costly = tuple(index for index, name in enumerate(names) if name in layout.large)
    bounds, moved = list[_Limits](), list[Moved]()
    for place, (index, cell) in enumerate(banded):
        source = groups[index].sources[cell]
        bounds.append(allowed[key := (names[index], source.producer, source.cell)])
        moved += _moved(place, readers[key], groups[index].spec.units[0].stride)
    ordered = tuple(signals[place] for place in sorted(signals))
    return Coupled(within, len(groups), ordered, banded, tuple(bounds), costly, tuple(moved))


def _is_exact(coupling: Coupling) -> bool:
    """A sum is, as its terms' bands would add up. A model may act on any change of a discrete input."""
    is_discrete = coupling.output.discrete or coupling.input.discrete or coupling.input.tunable
    return coupling.input.type != "Float64" or bool(coupling.wire.term) or is_discrete


def _reader(coupling: Coupling, at: int, effects: Effects) -> _Reader:
    """Events matter only to an input that has a limit."""
    target, declared = coupling.target, (coupling.input.minimum, coupling.input.maximum)
    found = effects.get((coupling.consumer, target.whole.name), ())
    if found and min(map(abs, _allowed(*declared, None))) >= _FAR:
        found = ()
    events = [each.override for each in found if each.override.element == target.elements.start + at]
    return _Reader(*declared, coupling.arithmetic, tuple(events))


def _shared(readers: list[_Reader], acting: Collection[tuple[int, int]] = ()) -> _Limits | None:
    """Of their cell, or None if no band keeps them all. `acting` has places of readers and their events."""
    if len(acting) > _MOST_ACTING:
        return None
    (least, most), *others = (
        reader.allowed([reader.events[event] for whose, event in sorted(acting) if whose == at])
        for at, reader in enumerate(readers)
    )
    for low, high in others:
        if _are_two_limits(low, least) or _are_two_limits(high, most):
            return None
        least, most = max(low, least), min(high, most)
    return least, most


def _moved(place: int, readers: list[_Reader], stride: int) -> Iterator[Moved]:
    """An event that adds to an input moves the values at which its signal meets that input's limits."""
    adds = (each.first_row for reader in readers for each in reader.events if each.adds)
    first_add = min(adds, default=math.inf)
    changes, acting = defaultdict[int, set[tuple[int, int]]](set), set[tuple[int, int]]()
    for at, reader in enumerate(readers):
        for event, each in enumerate(reader.events):
            changes[each.first_row] ^= {(at, event)}
            changes[max(each.first_row, each.end_row)] ^= {(at, event)}
    for first, end in pairwise(sorted(changes)):
        acting ^= changes[first]
        if first >= first_add and (both := _shared(readers, acting)) != _shared(readers):
            yield Moved(place, first + stride, end + stride, both)


def _are_two_limits(one: float, other: float) -> bool:
    """A band keeps only one on each side."""
    return one != other and max(abs(one), abs(other)) < _FAR


@lru_cache(maxsize=4096)
def _allowed(
    minimum: float | None, maximum: float | None, conversion: tuple[float, float] | None, *added: float
) -> _Limits:
    """The least and the largest value of a signal that keep an input within these limits."""
    low, high = -_LARGEST if minimum is None else minimum, _LARGEST if maximum is None else maximum
    if not (conversion or added):
        return float(low), float(high)
    factor, offset = conversion or (1.0, 0.0)
    least = -_largest(lambda value: reduce(add, added, -value * abs(factor) + offset) >= low)
    most = _largest(lambda value: reduce(add, added, value * abs(factor) + offset) <= high)
    return (least, most) if factor >= 0 else (-most, -least)


def _largest(fits: Callable[[float], bool]) -> float:
    """By halving, as undoing a conversion can miss by a last bit."""
    low, high = -_LARGEST, _LARGEST
    if fits(high):
        return high
    if fits(-_USUAL) and not fits(_USUAL):  # saves a thousand halvings
        low, high = -_USUAL, _USUAL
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
