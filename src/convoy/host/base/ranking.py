"""Things that wait in the order of a rank, and can leave early. No call costs more than a logarithm."""

import heapq
import itertools
from collections.abc import Hashable
from typing import Generic, TypeVar

T = TypeVar("T", bound=Hashable)


class Ranking(Generic[T]):
    """The lowest rank comes first, and among equals the earliest."""

    def __init__(self) -> None:
        self._entries: dict[T, tuple[float, int, T]] = {}
        self._heap: list[tuple[float, int, T]] = []  # which also has some that have left
        self._numbers = itertools.count()

    def __len__(self) -> int:
        return len(self._entries)

    def __contains__(self, item: T) -> bool:
        return item in self._entries

    def put(self, item: T, rank: float) -> None:
        entry = self._entries[item] = rank, next(self._numbers), item
        heapq.heappush(self._heap, entry)
        if len(self._heap) > 2 * len(self._entries):
            self._heap = sorted(self._entries.values())

    def discard(self, item: T) -> None:
        self._entries.pop(item, None)
        if not self._entries:
            self._heap.clear()

    def first(self) -> tuple[T, float]:
        """With its rank. There must be one."""
        while self._entries.get((entry := self._heap[0])[2]) is not entry:
            heapq.heappop(self._heap)
        return entry[2], entry[0]
