"""Choosing signals by name. `*` stands for any text and `?` for one character; brackets are plain text."""

import fnmatch
import functools
import re
from collections.abc import Collection, Iterable, Iterator, Sequence

from convoy.errors import Refused
from convoy.scenario import limits
from convoy.scenario.wording import quoted, suggestion

_LONGEST_PATTERN = 1000


def fits(name: str, patterns: Iterable[str]) -> bool:
    return any(_compiled(pattern).match(name) for pattern in patterns)


@functools.lru_cache(maxsize=1024)
def _compiled(pattern: str) -> re.Pattern[str]:
    return re.compile(fnmatch.translate(pattern.replace("[", "[[]")))


def select(patterns: Sequence[str], names: Collection[str]) -> set[str]:
    """The outputs' names that fit any pattern."""
    return {name for _, fitting in select_each(patterns, names, "output") for name in fitting}


def select_each(
    patterns: Sequence[str], names: Collection[str], kind: str
) -> Iterator[tuple[str, list[str]]]:
    """Each pattern, and the names that fit it. One that fits none is refused, since it is likely a typo."""
    known, distinct = set(names), dict.fromkeys(patterns)
    wildcards = sum("*" in pattern or "?" in pattern for pattern in distinct if pattern not in known)
    limits.require(wildcards, limits.WILDCARD_PATTERNS, "patterns with wildcards")
    limits.require(wildcards * len(known), limits.PATTERN_TRIES, "pairs of a wildcard pattern and a name")
    for pattern in distinct:
        if pattern in known:
            yield pattern, [pattern]
            continue
        limits.require(len(pattern), _LONGEST_PATTERN, "characters in a pattern")
        fitting = list(filter(_compiled(pattern).match, names))
        if not fitting:
            raise Refused(f"no {kind} fits {quoted(pattern)}{suggestion(pattern, names)}")
        yield pattern, fitting
