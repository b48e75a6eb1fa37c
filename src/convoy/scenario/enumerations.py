"""Whether two enumerations mean the same by their numbers."""

import re
from collections.abc import Collection

from convoy.scenario.interface import Value, Variable
from convoy.scenario.wording import quoted


def disagreement(source: Variable, target: Variable, mapped: Collection[int] = ()) -> str | None:
    """An item of the source whose number is another item of the target, in words.

    Whoever has mapped some values has seen both lists, so then only a name that has moved counts.
    """
    names = {value: name for name, value in target.items}
    known = {_folded(name) for name in names.values()}
    for name, value in source.items:
        differs = value in names and _folded(names[value]) != _folded(name)
        if differs and value not in mapped and (not mapped or _folded(name) in known):
            return f"{value} is {quoted(name)} in one and {quoted(names[value])} in the other"
    return None


def named(value: Value, variable: Variable) -> Value:
    """An enumeration's value as its item, or an array's as a list of them."""
    names = {number: name for name, number in variable.items}
    return [names[each] for each in value] if variable.shape else names[value]


def _folded(name: str) -> str:
    return re.sub(r"[\s_]", "", name.casefold())
