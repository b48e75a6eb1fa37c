"""A store as an event loop may use it: no call blocks the loop, or waits long for a silent store."""

import asyncio
import contextlib
import os
import shutil
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, TypeVar

from convoy.errors import ConvoyError
from convoy.objects import threads
from convoy.objects.store import Entry, Store

T = TypeVar("T")

_MOST_THREADS = 128  # calls that hang keep theirs
_LONGEST_CALL_IN_PATIENCES = 12  # without news of its own, while other calls are answered
_KEYS_A_DELETE = 250
_SHORTAGE_POLL_S = 0.5

_discarded: deque[Path] = deque()
_removing = threading.Lock()  # one thread is enough for a disk


def in_thread(work: Callable[[], T]) -> asyncio.Future[T]:
    """Runs `work` in a thread of its own, which nobody waits for if it hangs."""
    loop = asyncio.get_running_loop()
    future: asyncio.Future[T] = loop.create_future()

    def settle(setter: Callable[[Any], None], outcome: object) -> None:
        if not future.done():
            setter(outcome)

    def run() -> None:
        outcome: tuple[Callable[[Any], None], object]
        try:
            outcome = future.set_result, work()
        except Exception as error:
            outcome = future.set_exception, error
        with contextlib.suppress(RuntimeError):  # the loop has closed
            loop.call_soon_threadsafe(settle, *outcome)

    def insist() -> None:
        if not (future.done() or threads.grow()):
            loop.call_later(_SHORTAGE_POLL_S, insist)

    if not threads.submit(run):
        insist()
    return future


def remove(path: Path) -> None:
    """Deletes a file or a folder, as far as it can. A model may have left folders that are read-only."""
    try:
        path.unlink(True)
    except OSError:
        with contextlib.suppress(OSError):
            return shutil.rmtree(path)
        for parent, folders, _ in os.walk(path):
            for folder in (Path(parent, name) for name in (".", *folders)):
                with contextlib.suppress(OSError):
                    if not folder.is_symlink():
                        folder.chmod(0o700)
        shutil.rmtree(path, ignore_errors=True)


def discard(path: Path) -> None:
    """Has it removed soon, by a thread that nobody waits for. Its name must not be used again."""
    _discarded.append(path)
    _start_removing()


def _start_removing() -> None:
    if _discarded and _removing.acquire(blocking=False):
        threads.submit(_remove_discarded)


def _remove_discarded() -> None:
    while _discarded:
        with contextlib.suppress(Exception):  # such as folders that are nested too deep
            path = _discarded.popleft()
            with contextlib.suppress(OSError):  # so that nobody moves a half-emptied part out of it
                path = path.rename(f"{path}.gone")
            remove(path)
    _removing.release()
    _start_removing()


class VaultDown(ConvoyError):
    """The vault failed or did not answer in time."""


class Vault:
    """Every method raises VaultDown if the store fails, or answers no call at all for `patience_s`.

    After such a silence, calls fail at once for as long again, so that 300 recoveries wait for one
    timeout and not for 300. A late answer ends that.
    """

    def __init__(self, connect: Callable[[], Store], patience_s: float) -> None:
        self._connect = connect
        self._store: Store | None = None
        self._patience_s = patience_s
        self._answered_s = 0.0
        self._down_until_s = 0.0
        self._calls: set[object] = set()

    async def put(self, key: str, data: bytes) -> None:
        await self._call(lambda store, _: store.put(key, data))

    async def get(self, key: str) -> bytes | None:
        return await self._call(lambda store, _: store.get(key))

    async def list(self, folder: str) -> Sequence[Entry]:
        """It takes as long as it must, while entries keep coming."""

        def collect(store: Store, progress: Callable[[], None]) -> Sequence[Entry]:
            entries = []
            for entry in store.list(folder):
                entries.append(entry)
                progress()
            return entries

        return await self._call(collect)

    async def delete(self, keys: Sequence[str]) -> None:
        def remove(store: Store, progress: Callable[[], None]) -> None:
            for first in range(0, len(keys), _KEYS_A_DELETE):
                store.delete(keys[first : first + _KEYS_A_DELETE])
                progress()

        if keys:
            await self._call(remove)

    async def look(self, work: Callable[[], T]) -> T:
        """For other blocking work on the vault's disk."""
        return await self._call(lambda *_: work())

    async def _call(self, action: Callable[[Store, Callable[[], None]], T]) -> T:
        """An action of many requests calls its second argument as the store answers them."""
        news_s, awaited = time.monotonic(), True
        if news_s < self._down_until_s or len(self._calls) >= _MOST_THREADS:
            raise VaultDown("the vault does not answer")

        def progress() -> None:
            nonlocal news_s
            news_s = self._answered_s = time.monotonic()
            self._down_until_s = 0.0
            if not awaited:
                raise VaultDown("nobody waits for the rest")

        def work() -> T:
            try:
                self._store = self._store or self._connect()
                outcome = action(self._store, progress)
                self._down_until_s = 0.0
                return outcome
            finally:
                self._calls.discard(work)

        self._calls.add(work)
        answer = in_thread(work)
        try:
            while not answer.done():
                limit_s = news_s + _LONGEST_CALL_IN_PATIENCES * self._patience_s
                deadline_s = min(max(news_s, self._answered_s) + self._patience_s, limit_s)
                if time.monotonic() >= deadline_s:
                    self._down_until_s = deadline_s + self._patience_s
                    raise VaultDown(f"the vault did not answer within {self._patience_s:.0f} s")
                await asyncio.wait([answer], timeout=deadline_s - time.monotonic())
            self._answered_s = time.monotonic()
            return answer.result()
        except OSError as error:
            raise VaultDown(f"the vault failed: {error}") from error
        finally:
            awaited = False
            answer.cancel()
