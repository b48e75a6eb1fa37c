"""Work on several runs at a time, in threads."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

RUNS_AT_ONCE = 4

T = TypeVar("T")


def in_parallel(work: Callable[..., T], *arguments: Sequence[Any], at_once: int = RUNS_AT_ONCE) -> list[T]:
    """Like `map`, a few runs at a time, so that fetching one overlaps with decoding another."""
    if len(arguments[0]) == 1:
        return list(map(work, *arguments))
    with ThreadPoolExecutor(at_once) as pool:
        return list(pool.map(work, *arguments))
