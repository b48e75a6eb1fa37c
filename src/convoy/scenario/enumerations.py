"""Whether two enumerations mean the same by their numbers."""

import re
from collections.abc import Collection, Iterable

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


def misnumbered(recorded: Iterable[tuple[str, int]], target: Variable, mapped: Collection[int]) -> str | None:
    """A recorded state that the target numbers otherwise, in words.

    Loggers have names of their own, so one counts only if it is, starts or ends like one of the target's.
    """
    names = {value: name for name, value in target.items}
    for name, value in recorded if names else ():
        likeness = {number: _likeness(_folded(name), _folded(item)) for number, item in names.items()}
        if value in names and value not in mapped and likeness[value] < max(likeness.values()):
            return f"{value} is {quoted(name)} in one and {quoted(names[value])} in the other"
    return None


def _likeness(first: str, second: str) -> int:
    short, long = sorted((first, second), key=len)
    return (short == long) + (long.startswith(short) or (len(short) > 2 and long.endswith(short)))


def named(value: Value, variable: Variable) -> Value:
    """An enumeration's value as its item, or an array's as a list of them."""
    names = {number: name for name, number in variable.items}
    return [names[each] for each in value] if variable.shape else names[value]


def _folded(name: str) -> str:
    return re.sub(r"[\s_]", "", name.casefold())
