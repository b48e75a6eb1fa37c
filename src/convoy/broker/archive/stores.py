"""A broker's archives, as its tasks may use them: nothing blocks, and only intact files come back."""

import logging
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from operator import methodcaller
from typing import Any, TypeVar

from convoy.broker.archive import files
from convoy.broker.base.tasks import Future, Signal, Tasks
from convoy.errors import Unavailable
from convoy.objects.store import Store

log = logging.getLogger(__name__)

T = TypeVar("T")

_CALL_S = 70.0  # a little more than S3's own limit
_CALLS = 16  # on one archive at once; one that hangs keeps its thread
_HEAD_START_S = 1.0  # of an archive, before the next is asked for the same file


class Missing(Unavailable):
    """Every archive has answered, and none has a file intact."""


class Stores:
    """Every call raises Unavailable, with words for an operator."""

    in_thread: Callable[[Callable[[], Any]], Future[Any]]
    """Gives what the work returns or raises. The shell sets it."""

    def __init__(self, tasks: Tasks) -> None:
        self.all: Mapping[str, Store] = {}  # by location. The shell sets it.
        self.suspects: dict[str, set[str]] = {}  # by batch: the files that some archive did not have intact
        self._tasks = tasks
        self._calls = Counter[str]()
        self._call_ended = Signal(tasks)
        self._preferred = ""

    async def offload(self, work: Callable[[], T]) -> T:
        outcome: T | Exception = await self.in_thread(work)
        if isinstance(outcome, Exception):
            raise outcome
        return outcome

    async def _call(self, name: str, work: Callable[[Store], T]) -> T:
        def ended() -> None:
            self._calls[name] -= 1
            self._call_ended.fire()

        if await self._call_ended.until(lambda: self._calls[name] < _CALLS, _CALL_S):
            self._calls[name] += 1
            call: Future[T | Exception] = self.in_thread(lambda: work(self.all[name]))
            call.when_done(ended)
            await self._tasks.within(call, _CALL_S)
            if call.done:
                if isinstance(outcome := call.value, Exception):
                    raise Unavailable(f"{name}: {getattr(outcome, 'strerror', None) or outcome}")
                return outcome
        raise Unavailable(f"{name} does not answer")

    async def _get(self, name: str, batch: str, file: str) -> bytes | None:
        def get(store: Store) -> bytes | None:
            return data if files.is_intact(file, data := store.get(f"{batch}/{file}")) else None

        if (data := await self._call(name, get)) is None:
            self.suspects.setdefault(batch, set()).add(file)
        return data

    async def get(self, batch: str, file: str) -> bytes:
        """From whichever archive first gives it intact."""
        found: Future[bytes] = Future()
        errors: list[Unavailable] = [] if self.all else [Unavailable("its broker.toml names no archive")]
        progress, asked = Signal(self._tasks), list[Future[None]]()

        async def ask(name: str) -> None:
            try:
                if (data := await self._get(name, batch, file)) is None:
                    log.warning("an archived file is missing or damaged: %s/%s/%s", name, batch, file)
                elif not found.done:
                    self._preferred = name
                    found.set(data)
            except Unavailable as error:
                errors.append(error)

        for name in sorted(self.all, key=lambda name: name != self._preferred):
            asked.append(self._tasks.spawn(ask(name)))
            asked[-1].when_done(progress.fire)
            patience_s = _HEAD_START_S if len(asked) < len(self.all) else 2 * _CALL_S + 1
            await progress.until(lambda: found.done or all(each.done for each in asked), patience_s)
            if found.done:
                return found.value
        raise errors[0] if errors else Missing(f"{batch}/{file} is missing or damaged in every archive")

    async def lacking(self, batch: str, file: str) -> list[str]:
        """The archives that do not have it intact."""
        return [name for name in self.all if await self._get(name, batch, file) is None]

    async def put(self, batch: str, file: str, data: bytes, names: Iterable[str] = ()) -> None:
        for name in names or self.all:
            await self._call(name, lambda store: store.put(f"{batch}/{file}", data))

    async def mend(self, batch: str, file: str) -> None:
        if lacking := await self.lacking(batch, file):
            await self.put(batch, file, await self.get(batch, file), lacking)

    async def listings(self, batch: str) -> list[set[str]]:
        """The batch's files in each archive."""
        return [
            await self._call(name, lambda store: {e.name for e in store.list(batch)}) for name in self.all
        ]

    async def delete(self, batch: str, doomed: Iterable[str]) -> None:
        """Indexes go first, so that none is left that names a missing file."""
        doomed = sorted(doomed)
        for are_indexes in True, False:
            keys = [f"{batch}/{file}" for file in doomed if (files.kind_of(file) == "index") == are_indexes]
            for name in self.all if keys else ():
                await self._call(name, methodcaller("delete", keys))
