"""Where hosts' messages wait for a busy broker, so that nothing else queues behind steps.

Taken as they come, the steps of a thousand runs would hold the event loop for most of a second at a time.
A handshake, a `status` and the saving of a new run each need several passes of several brokers' loops. So
steps get a short slice of each pass, and wait here for the rest. Each person's wait in a line of their own,
and the lines share the broker's time.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable, Mapping
from typing import Generic, TypeVar

from convoy.shares import Owner, RecentUse

T = TypeVar("T")

SLICE_S = 0.002
LONG_WAIT_S, LONG_SLICE_S = 5.0, 0.03  # so that other work cannot crowd steps out either
LONGEST_GATHERING_S = 0.03
_GATHERING_SHARE = 0.25  # of the wait
_HALF_LIFE_S = 2.0  # of the time in which lines compete


class Inbox(Generic[T]):
    """A queue that is served in short slices of the event loop."""

    def __init__(self, take: Callable[[T, float], None], clock: Callable[[], float] = time.monotonic) -> None:
        """`take` is given each line's items in order, with the time. It must not raise."""
        self.gathering_s = 0.0  # how long an answer may wait for others, since a frame for each slice is dear
        self._take = take
        self._clock = clock
        self._call_soon = asyncio.get_running_loop().call_soon
        self.shares: Mapping[str, float] = {}  # by company
        self._lines: dict[Owner | None, deque[tuple[float, T]]] = {}  # none is empty
        self._use = RecentUse(_HALF_LIFE_S)

    @property
    def wait_s(self) -> float:
        """How long the oldest has waited."""
        return self._clock() - min(map(self._came_s, self._lines)) if self._lines else 0.0

    def put(self, item: T, owner: Owner | None = None) -> None:
        """No item overtakes one that has no owner."""
        if not self._lines:
            self._call_soon(self._serve)
        if (line := self._lines.get(owner)) is None:
            line = self._lines[owner] = deque()
        line.append((self._clock(), item))

    def take_oldest(self) -> bool:
        """At once, to make room. False if nothing waits."""
        if not self._lines:
            return False
        self._take_from(min(self._lines, key=self._came_s), self._clock())
        return True

    def _came_s(self, owner: Owner | None) -> float:
        return self._lines[owner][0][0]

    def _take_from(self, owner: Owner | None, now_s: float) -> None:
        _, item = (line := self._lines[owner]).popleft()
        if not line:
            del self._lines[owner]
        self._take(item, now_s)

    def _take_in_turn(self, now_s: float) -> None:
        owners = [each for each in self._lines if each]
        owner = owners[0]
        if len(owners) > 1:
            owner = min(owners, key=lambda each: self._use.turn(each, self.shares.get(each[0], 1.0)))
        if None in self._lines and self._came_s(None) <= self._came_s(owner):
            self._take_from(None, now_s)
            return
        self._take_from(owner, now_s)
        if len(owners) > 1:
            self._use.fade(took_s := self._clock() - now_s)
            self._use.add(owner, took_s)

    def _serve(self) -> None:
        slice_s = SLICE_S if self.wait_s < LONG_WAIT_S else LONG_SLICE_S
        lines, until_s = self._lines, self._clock() + slice_s
        while lines:
            now_s = self._clock()
            if now_s > until_s:
                self.gathering_s = min(_GATHERING_SHARE * self.wait_s, LONGEST_GATHERING_S)
                self._call_soon(self._serve)
                return
            if len(lines) == 1:
                self._take_from(next(iter(lines)), now_s)
            else:
                self._take_in_turn(now_s)
        self.gathering_s = 0.0
