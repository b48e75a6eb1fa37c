"""Has FMUs prepared by helper processes: one after another, except that none waits long for a slow one."""

import asyncio
import contextlib
import os
import sys
from asyncio.subprocess import PIPE, Process

import msgspec

from convoy.fmi.sandbox import environment
from convoy.host.models.unpacked import Answer, Order

PREPARE_TIMEOUT_S = 1800  # for one model, building it from source included, besides the time in its calls
SLOW_S = 2.0
_MOST_AT_ONCE = 8
_LONG_CALLS = 12  # that a probe may make
_LONGEST_ANSWER_BYTES = 1 << 20


class PreparerPool:
    """The queue of FMUs to prepare."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._room = asyncio.Semaphore(_MOST_AT_ONCE)
        self._waiting = 0
        self._idle: list[Process] = []

    async def prepare(self, order: Order) -> Answer:
        """Raises OSError if no helper can be started."""
        async with contextlib.AsyncExitStack() as stack:
            self._waiting += 1
            try:
                await stack.enter_async_context(self._room)
                await self._lock.acquire()
            finally:
                self._waiting -= 1
            answer = asyncio.create_task(self._ask(order))
            stack.callback(answer.cancel)
            try:
                await asyncio.wait([answer], timeout=SLOW_S)
            finally:
                self._lock.release()
            return await answer

    def close(self) -> None:
        while self._idle:
            _kill(self._idle.pop())

    async def _ask(self, order: Order) -> Answer:
        helper = self._idle.pop() if self._idle else await _start_helper()
        assert helper.stdin and helper.stdout
        try:
            helper.stdin.write(msgspec.json.encode(order) + b"\n")
            async with asyncio.timeout(PREPARE_TIMEOUT_S + _LONG_CALLS * order.hang_timeout_s):
                answer = msgspec.json.decode(await helper.stdout.readline(), type=Answer)
            if self._waiting > len(self._idle):
                self._idle.append(helper)
            return answer
        except (TimeoutError, msgspec.DecodeError):
            return Answer(problem="preparing it crashed or hung; run `convoy qualify` on it to see why")
        finally:
            if helper not in self._idle:
                _kill(helper)
                await helper.wait()


async def _start_helper() -> Process:
    return await asyncio.create_subprocess_exec(
        *(sys.executable, "-P", "-m", "convoy.host.models.preparer"),
        stdin=PIPE,
        stdout=PIPE,
        env=environment.DEFAULTS | os.environ,
        limit=_LONGEST_ANSWER_BYTES,
    )


def _kill(helper: Process) -> None:
    """Also closes its pipes, as the event loop may end before the helper has."""
    helper._transport.close()  # type: ignore[attr-defined]
