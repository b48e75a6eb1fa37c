"""Choosing signals by name. `*` stands for any text and `?` for one character; brackets are plain text."""

import fnmatch
import functools
import re
from collections.abc import Collection, Iterable, Sequence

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
    """The names that fit any pattern. A pattern that fits none is refused, since it is likely a typo."""
    known = set(names)
    chosen = known.intersection(patterns)
    others = [pattern for pattern in dict.fromkeys(patterns) if pattern not in known]
    wildcards = sum("*" in pattern or "?" in pattern for pattern in others)
    limits.require(wildcards, limits.WILDCARD_PATTERNS, "patterns with wildcards")
    limits.require(wildcards * len(known), limits.PATTERN_TRIES, "pairs of a wildcard pattern and an output")
    for pattern in others:
        limits.require(len(pattern), _LONGEST_PATTERN, "characters in a pattern")
        fitting = list(filter(_compiled(pattern).match, names))
        if not fitting:
            raise Refused(f"no output fits {quoted(pattern)}{suggestion(pattern, names)}")
        chosen.update(fitting)
    return chosen
