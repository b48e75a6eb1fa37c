"""Whether a system's connections count an array's elements from 0 or from 1. SSP does not say."""

from convoy.errors import Refused
from convoy.scenario.ssp.matching import Match
from convoy.scenario.ssp.structure import Element, End, Structure
from convoy.text import quoted


def first_index(structure: Structure, matches: dict[Element, Match], stated: int | None) -> int:
    """An index of 0 shows it, and so does one as large as its array."""
    possible, doubt = {0, 1} if stated is None else {stated}, None
    for end, index, node in structure.indexed():
        shape = _shape(end, matches)
        sizes = shape or (0,) * len(index)
        possible = {
            first
            for first in possible
            if len(index) <= len(sizes)
            and all(
                i >= first and (not size or i < first + size) for i, size in zip(index, sizes, strict=False)
            )
        }
        if not possible:
            size = f", whose size is {' x '.join(str(size or '?') for size in shape)}" if shape else ""
            counted = "as the other connections count" if stated is None else f"counted from {stated}"
            raise Refused(f"{node}: {list(index)} is no index of {quoted(str(end))}{size}, {counted}")
        doubt = doubt or node
    if doubt and len(possible) > 1:
        raise Refused(
            f"{doubt}: connects an element of an array, and neither SSP nor this system says whether "
            "the first is 0 or 1; give --first-index"
        )
    return max(possible)


def _shape(end: End, matches: dict[Element, Match]) -> tuple[int, ...]:
    """With 0 for a size that is unknown, or that a parameter may change."""
    shape = end.element.shapes.get(end.connector, ())
    variables = matches[end.element].variables if end.element in matches else None
    if variables and end.connector in variables and not (shape and all(shape)):
        variable = variables[end.connector][1]
        names = variable.sized_by or ("",) * len(variable.shape)
        return tuple(0 if name else size for name, size in zip(names, variable.shape, strict=False))
    return shape
