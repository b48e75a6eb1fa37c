"""Where hosts' messages wait for a busy broker.

Taken as they come, the steps of a thousand runs would make each turn of the event loop last for most of a
second. Heartbeats, saving and `status` each need several turns, and would run out of time. So steps get a
slice of each turn, and wait here for the rest.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable
from typing import Generic, TypeVar

T = TypeVar("T")

SLICE_S = 0.03
HURRIED_SLICE_S, HURRY_S = 0.001, 0.1
LONGEST_WAIT_S = 1.5  # then nothing more is read until it is taken, which bounds the memory


class Inbox(Generic[T]):
    def __init__(self, take: Callable[[T, float], None], clock: Callable[[], float] = time.monotonic) -> None:
        """`take` is given each item in order, with the time. It must not raise."""
        self._take = take
        self._clock = clock
        self._call_soon = asyncio.get_running_loop().call_soon
        self._waiting: deque[tuple[float, T]] = deque()
        self._hurried_until_s = 0.0

    @property
    def wait_s(self) -> float:
        """How long the oldest has waited."""
        return self._clock() - self._waiting[0][0] if self._waiting else 0.0

    def hurry(self) -> None:
        """Keep turns short for a moment: somebody waits for a handshake or an answer, which take several."""
        self._hurried_until_s = self._clock() + HURRY_S

    def put(self, item: T) -> None:
        if not self._waiting:
            self._call_soon(self._serve)
        self._waiting.append((self._clock(), item))

    def _serve(self) -> None:
        waiting, now_s = self._waiting, self._clock()
        until_s = now_s + (HURRIED_SLICE_S if now_s < self._hurried_until_s else SLICE_S)
        while waiting:
            now_s = self._clock()
            if now_s > until_s and now_s - waiting[0][0] < LONGEST_WAIT_S:
                self._call_soon(self._serve)
                return
            self._take(waiting.popleft()[1], now_s)
