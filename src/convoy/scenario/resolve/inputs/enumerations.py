"""Whether two enumerations mean the same by their numbers."""

import re
from collections import Counter
from collections.abc import Collection, Iterable, Sequence

from convoy.errors import Refused
from convoy.scenario.model.interface import Value, Variable
from convoy.text import quoted, suggestion

_WORD = re.compile(r"[A-Z]+(?![a-zß-ÿ])|[A-Z]?[^\W\d_A-Z]+|\d+")
_NOT = ("not", "non", "nicht", "no", "kein", "keine")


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


def misnumbered(recorded: Iterable[tuple[str, int]], target: Variable, exempt: Collection[str]) -> str | None:
    """A recorded state that the target numbers otherwise, in words.

    Loggers have names of their own, so one counts only if it is, starts or ends like one of the target's.
    """
    names = {value: name for name, value in target.items}
    states = list(recorded) if names else []
    own, theirs = _cores([name for name, _ in states]), _cores(names.values())
    for name, value in states:
        # A lone name does not show which of its words the others would share.
        cores = _words(name)
        if len(states) > 1:
            # Too few of the recorded names may have the prefix for it to show.
            ends = [cores[-1], *(word for word in cores[:1] if len(word) == 1)]  # Gear_D, or D_selected
            cores = [own[name], *ends] if own[name] == "".join(cores) else [own[name]]
        likeness = {
            number: max(_likeness(_folded(name), _folded(item)), *(_likeness(c, theirs[item]) for c in cores))
            for number, item in names.items()
        }
        if value not in names or name in exempt:
            continue
        is_opposite = _negates(_words(name)[-1], _folded(names[value]))
        if is_opposite or likeness[value] < max(likeness.values()):
            return f"{value} is {quoted(name)} in one and {quoted(names[value])} in the other"
    return None


def by_recorded_codes(
    pairs: Sequence[tuple[Value, Value]], recorded: Sequence[tuple[str, int]], target: Variable
) -> list[tuple[Value, Value]]:
    """The `map` of a table's column, with a number for each name that it replaces.

    A name is a recorded state's. Failing that it is an item of the target, if no state has that number.
    One that does not occur is passed over where the map names each state that it could mean.
    """
    names, items = {code: name for name, code in recorded}, dict(target.items)
    replaced = named_states(pairs, recorded)
    names_all = bool(names) and replaced == set(names.values())
    found = []
    for old, new in pairs:
        if not isinstance(old, str):
            found.append((old, new))
        elif codes := [code for name, code in recorded if _folded(name) == _folded(old)]:
            found += [(code, new) for code in codes]
        elif old in items and items[old] not in names:
            found.append((items[old], new))
        elif (old not in items or names[items[old]] not in replaced) and not names_all:
            known = list(names.values()) or items
            raise Refused(
                f"has no {'recorded state' if names else 'item'} {quoted(old)}{suggestion(old, known)}"
            )
    return found


def named_states(pairs: Iterable[tuple[Value, Value]], recorded: Iterable[tuple[str, int]]) -> set[str]:
    """The recorded states that a `map` replaces by name, and so on purpose."""
    written = {_folded(old) for old, _ in pairs if isinstance(old, str)}
    return {name for name, _ in recorded if _folded(name) in written}


def _cores(names: Collection[str]) -> dict[str, str]:
    """Each name without the words that it shares with most others, as the D of `Gear_D`."""
    words = {name: _words(name) for name in names}
    uses = Counter(word for each in words.values() for word in set(each))
    shared = {word for word, count in uses.items() if count > max(1, len(words) / 2)}
    return {
        name: "".join(word for word in each if word not in shared) or _folded(name)
        for name, each in words.items()
    }


def _words(name: str) -> list[str]:
    """A negation is one word with the next."""
    words: list[str] = []
    for word in map(str.casefold, _WORD.findall(name)):
        words.append(words.pop() + word if words and words[-1] in _NOT else word)
    return words or [name]


def _likeness(first: str, second: str) -> int:
    short, long = sorted((first, second), key=len)
    ends_alike = len(short) > 2 and long.endswith(short) and not _negates(long, short)
    return (short == long) + (long.startswith(short) or ends_alike)


def _negates(name: str, other: str) -> bool:
    front = name.removesuffix(other)
    return front != name and (front.endswith(_NOT) or front in ("in", "un"))


def named(value: Value, variable: Variable) -> Value:
    """An enumeration's value as its item, or an array's as a list of them."""
    names = {number: name for name, number in variable.items}
    return [names.get(each) for each in value] if variable.shape else names[value]


def _folded(name: str) -> str:
    return re.sub(r"[\s_]", "", name.casefold())
