"""Where hosts' messages wait for a busy broker, so that nothing else queues behind steps.

Taken as they come, the steps of a thousand runs would hold the event loop for most of a second at a time.
A handshake, a `status` and the saving of a new run each need several passes of several brokers' loops. So
steps get a short slice of each pass, and wait here for the rest.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable
from typing import Generic, TypeVar

T = TypeVar("T")

SLICE_S = 0.002
LONG_WAIT_S, LONG_SLICE_S = 5.0, 0.03  # so that other work cannot crowd steps out either
LONGEST_GATHERING_S = 0.03
_GATHERING_SHARE = 0.25  # of the wait


class Inbox(Generic[T]):
    """A queue that is served in short slices of the event loop."""

    def __init__(self, take: Callable[[T, float], None], clock: Callable[[], float] = time.monotonic) -> None:
        """`take` is given each item in order, with the time. It must not raise."""
        self.gathering_s = 0.0  # how long an answer may wait for others, since a frame for each slice is dear
        self._take = take
        self._clock = clock
        self._call_soon = asyncio.get_running_loop().call_soon
        self._waiting: deque[tuple[float, T]] = deque()

    @property
    def wait_s(self) -> float:
        """How long the oldest has waited."""
        return self._clock() - self._waiting[0][0] if self._waiting else 0.0

    def put(self, item: T) -> None:
        if not self._waiting:
            self._call_soon(self._serve)
        self._waiting.append((self._clock(), item))

    def take_oldest(self) -> bool:
        """At once, to make room. False if nothing waits."""
        if not self._waiting:
            return False
        self._take(self._waiting.popleft()[1], self._clock())
        return True

    def _serve(self) -> None:
        slice_s = SLICE_S if self.wait_s < LONG_WAIT_S else LONG_SLICE_S
        waiting, until_s = self._waiting, self._clock() + slice_s
        while waiting:
            now_s = self._clock()
            if now_s > until_s:
                self.gathering_s = min(_GATHERING_SHARE * (now_s - waiting[0][0]), LONGEST_GATHERING_S)
                self._call_soon(self._serve)
                return
            self._take(waiting.popleft()[1], now_s)
        self.gathering_s = 0.0
