"""Choosing signals by name. `*` stands for any text and `?` for one character; brackets are plain text."""

import fnmatch
import functools
import re
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from typing import Any

from convoy.errors import Refused
from convoy.scenario.model import limits
from convoy.text import quoted, suggestion

_LONGEST_PATTERN = 1000


def fits(name: str, patterns: Iterable[str]) -> bool:
    """For many names, make a `matcher` once."""
    return matcher(tuple(patterns))(name)


@functools.lru_cache(maxsize=1024)
def matcher(patterns: tuple[str, ...]) -> Callable[[str], bool]:
    """Tells whether a name fits any of them. Only those with wildcards take time."""
    plain = {pattern for pattern in patterns if not _has_wildcards(pattern)}
    if not (wild := set(patterns) - plain):
        return plain.__contains__
    match = re.compile("|".join(map(_translated, wild))).match
    return lambda name: name in plain or bool(match(name))


def make_way(table: dict[str, Any], pattern: str) -> None:
    """For a new value, in a table whose last fitting pattern wins: a more general one must not follow."""
    names = list(table)
    if pattern in table and fits(pattern, names[names.index(pattern) + 1 :]):
        del table[pattern]


def require_affordable(patterns: Iterable[str], names: int) -> None:
    """Refuses patterns that would take too long to try on so many names."""
    wildcards = sum(map(_has_wildcards, set(patterns)))
    limits.require(wildcards, limits.WILDCARD_PATTERNS, "patterns with wildcards")
    limits.require(wildcards * names, limits.PATTERN_TRIES, "pairs of a wildcard pattern and a name")


def _has_wildcards(pattern: str) -> bool:
    return "*" in pattern or "?" in pattern


def _translated(pattern: str) -> str:
    return fnmatch.translate(pattern.replace("[", "[[]"))


@functools.lru_cache(maxsize=1024)
def _compiled(pattern: str) -> re.Pattern[str]:
    return re.compile(_translated(pattern))


def select(patterns: Sequence[str], names: Collection[str]) -> set[str]:
    """The outputs' names that fit any pattern."""
    return {name for _, fitting in select_each(patterns, names, "output") for name in fitting}


def select_each(
    patterns: Sequence[str], names: Collection[str], kind: str
) -> Iterator[tuple[str, list[str]]]:
    """Each pattern, and the names that fit it. One that fits none is refused, since it is likely a typo."""
    known, distinct = set(names), dict.fromkeys(patterns)
    require_affordable(distinct.keys() - known, len(known))
    for pattern in distinct:
        if pattern in known:
            yield pattern, [pattern]
            continue
        limits.require(len(pattern), _LONGEST_PATTERN, "characters in a pattern")
        fitting = list(filter(_compiled(pattern).match, names))
        if not fitting:
            raise Refused(f"no {kind} fits {quoted(pattern)}{suggestion(pattern, names)}")
        yield pattern, fitting
