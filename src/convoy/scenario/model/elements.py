"""Parts of arrays: `cells[3]` is an element, and `grid[2]` a row of a matrix. They count from 1."""

import math
import re
from collections.abc import Mapping
from itertools import pairwise
from typing import NamedTuple

from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model.interface import Value, Variable

Index = tuple[int, ...]
"""Of the leading dimensions. It is empty for a whole variable."""

_INDEXED = re.compile(r"(.+)\[(\d{1,9}(?:, ?\d{1,9})*)\]", re.ASCII)


class Part(NamedTuple):
    """A variable, or a piece of one."""

    whole: Variable
    at: Index
    variable: Variable  # as if it were one of its own
    elements: slice  # of the whole, row-major

    @property
    def cell(self) -> int:
        """Its first, within the whole."""
        first: int = self.elements.start
        return first and first * self.whole.cells // math.prod(self.whole.shape)


def split(name: str) -> tuple[str, Index]:
    """The array that the name would be a part of, and which."""
    found = _INDEXED.fullmatch(name)
    return (found[1], tuple(map(int, found[2].split(",")))) if found else (name, ())


def named(array: str, index: Index) -> str:
    return f"{array}[{','.join(map(str, index))}]" if index else array


def is_within(name: str, other: str) -> bool:
    """Whether the name stands for the same as the other, or for a part of that."""
    if not name.startswith(other.partition("[")[0]):
        return False
    (array, index), (other_array, other_index) = split(name), split(other)
    return array == other or (array == other_array and index[: len(other_index)] == other_index)


def span(name: str, shape: tuple[int, ...], index: Index) -> slice:
    """The part's elements, row-major."""
    if len(index) > len(shape) or not all(1 <= i <= size for i, size in zip(index, shape, strict=False)):
        size = " x ".join(map(str, shape)) or "no"
        raise Refused(f"there is no {named(name, index)}: {name} has {size} elements, counted from 1")
    first = sum((i - 1) * math.prod(shape[axis + 1 :]) for axis, i in enumerate(index))
    return slice(first, first + math.prod(shape[len(index) :]))


def has_start(array: Variable) -> bool:
    """Whether each element has a start value. A model's description may list too few, or too many."""
    if array.private:
        return bool(array.shape)
    return isinstance(array.start, list | tuple) and len(array.start) == math.prod(array.shape)


def with_starts(value: Value, variable: Variable) -> Value:
    """A parameter's value as its host sets it. In a plan, None stands for a private start value."""
    if not (isinstance(value, list) and None in value and has_start(variable)):
        return value
    return [start if each is None else each for each, start in zip(value, variable.start, strict=False)]


def part(whole: Variable, index: Index = ()) -> Part:
    if not index:
        return Part(whole, (), whole, slice(0, None))
    elements, shape = span(whole.name, whole.shape, index), whole.shape[len(index) :]
    start = (
        whole.start[elements if shape else elements.start] if has_start(whole) and not whole.private else None
    )
    cells = whole.cells // math.prod(whole.shape[: len(index)])
    variable = replace(
        whole, name=named(whole.name, index), shape=shape, cells=cells, start=start, sized_by=()
    )
    return Part(whole, index, variable, elements)


def clash(indices: list[Index]) -> tuple[Index, Index] | None:
    """Two of these parts of one array that share an element, the larger first."""
    ordered = sorted(indices)
    return next(((a, b) for a, b in pairwise(ordered) if b[: len(a)] == a), None)


def fill(shape: tuple[int, ...], indices: list[Index]) -> bool:
    """Whether these parts, of which none clash, are the whole array."""
    return sum(math.prod(shape[len(index) :]) for index in indices) == math.prod(shape)


def unit_in(units: Mapping[str, str | None], name: str) -> str:
    """Of the variable that a name or a sheet's heading means, or of its array. Empty if it has none."""
    for each in name, split(name)[0]:
        if each in units:
            return units[each] or ""
    return next((unit or "" for each, unit in units.items() if each.casefold() == name.casefold()), "")
