"""Work on several runs at a time, in threads."""

from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from typing import Any, TypeVar

RUNS_AT_ONCE = 4
_WAKE_S = 0.2  # Python handles a signal only while its main thread is awake

T = TypeVar("T")


def result_of(future: Future[T]) -> T:
    while not wait([future], _WAKE_S).done and not future.cancelled():
        pass
    return future.result()


def in_parallel(work: Callable[..., T], *arguments: Sequence[Any], at_once: int = RUNS_AT_ONCE) -> list[T]:
    """Like `map`, a few runs at a time, so that fetching one overlaps with decoding another."""
    if len(arguments[0]) == 1:
        return list(map(work, *arguments))
    with ThreadPoolExecutor(at_once) as pool:
        futures = [pool.submit(work, *each) for each in zip(*arguments, strict=True)]
        try:
            for future in futures:
                result_of(future)
        finally:
            pool.shutdown(wait=False, cancel_futures=True)
    return [future.result() for future in futures]
