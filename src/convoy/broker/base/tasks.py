"""Coroutines without I/O or a clock.

Submitting a batch or gathering a status takes several exchanges with other brokers. Written as `async`
functions they read from top to bottom; run by this scheduler instead of asyncio's, they depend only on
the events and times passed in, so a seeded simulation repeats exactly.
"""

import heapq
import itertools
from collections import deque
from collections.abc import Awaitable, Callable, Coroutine, Generator, Sequence
from typing import Any, Generic, TypeVar

from convoy.errors import ConvoyError, Unavailable

T = TypeVar("T")


class Crashed(ConvoyError):
    """The coroutine that was awaited met a bug, which has been reported."""


class Future(Generic[T]):
    """A value that comes later. The first `set` counts."""

    __slots__ = ("_waiters", "crashed", "done", "value")
    value: T

    def __init__(self) -> None:
        self.done = self.crashed = False
        self._waiters: list[Callable[[], None]] = []

    def set(self, value: T) -> None:
        if not self.done:
            self.value = value
            self._settle()

    def crash(self) -> None:
        """No value will come. Whoever awaits it gets `Crashed`."""
        if not self.done:
            self.crashed = True
            self._settle()

    def _settle(self) -> None:
        self.done, waiters, self._waiters = True, self._waiters, []
        for waiter in waiters:
            waiter()

    def when_done(self, waiter: Callable[[], None]) -> None:
        if self.done:
            waiter()
        else:
            self._waiters.append(waiter)

    def then(self, waiter: Callable[[T], None]) -> None:
        """Only if there is a value."""
        self.when_done(lambda: None if self.crashed else waiter(self.value))

    def result(self) -> T:
        """Once it is done."""
        if self.crashed:
            raise Crashed("an internal error; the broker's log has the details")
        return self.value

    def __await__(self) -> Generator["Future[T]", None, T]:
        if not self.done:
            yield self
        return self.result()


class _Outcome(Future[Any]):
    """A value, or an error that is raised where it is awaited."""

    __slots__ = ()

    def result(self) -> Any:
        if isinstance(value := super().result(), ConvoyError):
            raise value
        return value


class Tasks:
    """Runs coroutines, only ever from `run`, so that none resumes inside another part's callback.

    `wake` asks the owner to call `run` soon, after whatever input is waiting. An exception that a
    coroutine lets out is a bug: it goes to `crashed`, and those that await the coroutine get `Crashed`.
    """

    def __init__(self, wake: Callable[[], None], crashed: Callable[[Exception], None], now_s: float) -> None:
        self.now_s = now_s
        self.crashed = crashed
        self._wake = wake
        self._ready: deque[Callable[[], None]] = deque()
        self._timers: list[tuple[float, int, Future[Any]]] = []
        self._order = itertools.count()

    def spawn(self, work: Coroutine[Any, Any, T]) -> Future[T]:
        result: Future[T] = Future()

        def step() -> None:
            try:
                awaited = work.send(None)
            except StopIteration as stop:
                result.set(stop.value)
            except Crashed:
                result.crash()
            except Exception as error:
                result.crash()
                self.crashed(error)
            else:
                awaited.when_done(lambda: self.soon(step))

        self.soon(step)
        return result

    def begin(self, work: Coroutine[Any, Any, T]) -> Awaitable[T]:
        """Like `spawn`, for work that may raise a ConvoyError, which goes to whoever awaits it."""

        async def attempt() -> None:
            try:
                outcome.set(await work)
            except ConvoyError as error:
                outcome.set(error)

        outcome = _Outcome()
        self.spawn(attempt()).when_done(outcome.crash)
        return outcome

    def repeat(self, period_s: float, chore: Callable[[], Awaitable[None]]) -> None:
        """Do a chore for ever, resting this long in between. One that lacks other brokers is tried again."""

        async def loop() -> None:
            while True:
                await self.sleep(period_s)
                try:
                    await chore()
                except (Unavailable, Crashed):
                    continue
                except Exception as error:
                    self.crashed(error)

        self.spawn(loop())

    async def sliced(self, items: Sequence[T], count: int, each: Callable[[T], object]) -> None:
        """Call `each` for all the items, pausing after every `count`."""
        for number, item in enumerate(items):
            if number and not number % count:
                await self.pause()
            each(item)

    async def paced(self, work: Generator[int, None, T], amount: int) -> T:
        """What `work` returns. It yields how much it does, and there is a pause after every `amount`."""
        done = 0
        while True:
            try:
                done += next(work)
            except StopIteration as end:
                result: T = end.value
                return result
            if done >= amount:
                done = 0
                await self.pause()

    def soon(self, action: Callable[[], None]) -> None:
        if not self._ready:
            self._wake()
        self._ready.append(action)

    def pause(self) -> Future[None]:
        """Await this between slices of long work, to let heartbeats and steps through."""
        resumed: Future[None] = Future()
        self.soon(lambda: resumed.set(None))
        return resumed

    def sleep(self, duration_s: float) -> Future[None]:
        elapsed: Future[None] = Future()
        heapq.heappush(self._timers, (self.now_s + duration_s, next(self._order), elapsed))
        return elapsed

    async def within(self, future: Future[T], timeout_s: float) -> T | None:
        """The future's value, or None if it takes too long."""
        if not future.done:
            over = self.sleep(timeout_s)
            future.when_done(lambda: over.set(None))  # the timer must not keep a large value alive
            await over
        return future.result() if future.done else None

    def run(self, now_s: float) -> bool:
        """Do one slice: what is due and ready now, but not what that makes ready. True if there is such."""
        self.now_s = now_s
        while self._timers and self._timers[0][0] <= now_s:
            heapq.heappop(self._timers)[2].set(None)
        ready, self._ready = self._ready, deque()
        for action in ready:
            try:
                action()
            except Exception as error:  # from a waiter for a coroutine's result; the rest must still run
                self.crashed(error)
        return bool(self._ready)


class Signal:
    """Something that happens again and again."""

    def __init__(self, tasks: Tasks) -> None:
        self._tasks = tasks
        self._next: Future[None] = Future()

    def fire(self) -> None:
        fired, self._next = self._next, Future()
        fired.set(None)

    async def wait(self, timeout_s: float) -> None:
        """Until it next fires, or the time runs out."""
        await self._tasks.within(self._next, timeout_s)

    async def until(self, holds: Callable[[], bool], timeout_s: float) -> bool:
        """Wait until `holds`, which is tested whenever this fires. False if the time runs out."""
        deadline_s = self._tasks.now_s + timeout_s
        while not holds():
            if self._tasks.now_s >= deadline_s:
                return False
            await self.wait(deadline_s - self._tasks.now_s)
        return True
