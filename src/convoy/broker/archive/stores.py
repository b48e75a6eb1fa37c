"""A broker's archives, as its tasks may use them: nothing blocks, and only intact files come back."""

import hashlib
import logging
import re
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping
from contextlib import suppress
from operator import methodcaller
from typing import Any, TypeVar

from convoy.broker.archive import files, marks
from convoy.broker.base.tasks import Future, Signal, Tasks
from convoy.errors import Unavailable
from convoy.objects.store import Store

log = logging.getLogger(__name__)

T = TypeVar("T")

NO_ARCHIVE = "its broker.toml names no archive"
_CALL_S = 70.0  # a little more than S3's own limit
_CALLS = 16  # on one archive at once; one that hangs keeps its thread
_HEAD_START_S = 1.0  # of an archive, before the next is asked for the same file
_ROLL_CALL_S = 5.0  # an archive that takes longer, and three times as long as it last did, is passed over
_RESERVE, _RESERVE_BYTES = "reserve", 2 << 20
_GROWN_RESERVE = re.compile(r"reserve-of-(\d+)")  # an empty file, which outlasts the use of the reserve


class Missing(Unavailable):
    """Every archive that was asked has answered, and none has a file intact."""


class Spoilt(Missing):
    """Each has it, with other bytes. That is not how a lost mount looks, or a copy under way."""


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
        self._roll_calls: dict[str, tuple[Future[set[str] | Unavailable], float]] = {}  # with its deadline
        self._roll_call_s: dict[str, float] = {}  # how long each archive last took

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
        """None if it is absent or may still be arriving, and no bytes if it is damaged."""

        def get(store: Store) -> bytes | None:
            data = store.get(f"{batch}/{file}")
            if data is None or files.is_intact(file, data):
                return data
            return None if files.is_cut_short(data) else b""

        data = None
        try:
            return (data := await self._call(name, get))
        finally:
            if not data:
                self.suspects.setdefault(batch, set()).add(file)

    async def get(self, batch: str, file: str, names: Collection[str] | None = None) -> bytes:
        """From whichever archive first gives it intact, of those named or of all."""
        names = self.all if names is None else names
        found: Future[bytes] = Future()
        errors: list[Unavailable] = [] if self.all else [Unavailable(NO_ARCHIVE)]
        progress, asked = Signal(self._tasks), list[Future[None]]()
        spoilt: list[bool] = []

        async def ask(name: str) -> None:
            try:
                if not (data := await self._get(name, batch, file)):
                    spoilt.append(data is not None)
                    log.warning("an archived file is missing or damaged: %s/%s/%s", name, batch, file)
                elif not found.done:
                    self._preferred = name
                    found.set(data)
            except Unavailable as error:
                errors.append(error)

        for name in sorted(names, key=lambda name: name != self._preferred):
            asked.append(self._tasks.spawn(ask(name)))
            asked[-1].when_done(progress.fire)
            patience_s = _HEAD_START_S if len(asked) < len(names) else 2 * _CALL_S + 1
            await progress.until(lambda: found.done or all(each.done for each in asked), patience_s)
            if found.done:
                return found.value
        kind = Spoilt if sum(spoilt) == len(self.all) else Missing
        raise errors[0] if errors else kind(f"{batch}/{file} is missing or damaged in every archive")

    async def has_intact(self, name: str, batch: str, file: str) -> bool:
        return bool(await self._get(name, batch, file))

    async def put(
        self, name: str, folder: str, file: str, data: bytes, may_use_reserve: bool = False
    ) -> None:
        put = methodcaller("put", f"{folder}/{file}", data)
        try:
            await self._call(name, put)
        except Unavailable:  # each kind of storage has its own words for being full
            if not may_use_reserve:
                raise
            await self.delete(name, marks.FOLDER, [_RESERVE])
            await self._call(name, put)

    async def keep_reserve(self, name: str, least_bytes: int = 0) -> None:
        """Sets room aside for the files that deleting has to write first. No file system can compress it."""
        listing = await self.listing(name, marks.FOLDER)
        sizes = [_RESERVE_BYTES, *(int(m[1]) for file in listing if (m := _GROWN_RESERVE.fullmatch(file)))]
        size_bytes = 2 * least_bytes if (grows := least_bytes > max(sizes)) else max(sizes)
        if grows or _RESERVE not in listing:
            data = await self.offload(lambda: hashlib.shake_128().digest(size_bytes))
            await self.put(name, marks.FOLDER, _RESERVE, data)
        if grows:
            await self.put(name, marks.FOLDER, f"reserve-of-{size_bytes}", b"")

    async def mend(self, name: str, batch: str, file: str, sources: Collection[str]) -> None:
        """A copy that cannot be read is written anew, like one that is wrong."""
        with suppress(Unavailable):
            if await self.has_intact(name, batch, file):
                return
        await self.put(name, batch, file, await self.get(batch, file, sources), may_use_reserve=True)
        if not await self.has_intact(name, batch, file):
            raise Unavailable(f"{name} does not give {batch}/{file} back as it was written")

    async def listing(self, name: str, folder: str) -> set[str]:
        return await self._call(name, lambda store: {entry.name for entry in store.list(folder)})

    async def folders(self, name: str) -> Collection[str]:
        return await self._call(name, lambda store: store.folders())

    async def roll_call(self) -> tuple[dict[str, set[str]], list[str]]:
        """The listing of its marks from each archive that answers, and what is wrong with the others.

        One that hangs is waited for once, and not at every call.
        """

        async def ask(name: str) -> set[str] | Unavailable:
            try:
                listing = await self.listing(name, marks.FOLDER)
            except Unavailable as error:
                return error
            self._roll_call_s[name] = tasks.now_s - began_s
            return listing

        tasks, began_s = self._tasks, self._tasks.now_s
        for name in self.all:
            if name not in self._roll_calls or self._roll_calls[name][0].done:
                patience_s = max(_ROLL_CALL_S, 3 * self._roll_call_s.get(name, 0.0))
                self._roll_calls[name] = tasks.spawn(ask(name)), began_s + patience_s
        listings, troubles = {}, [] if self.all else [NO_ARCHIVE]
        for name, (call, deadline_s) in list(self._roll_calls.items()):
            if isinstance(answer := await tasks.within(call, deadline_s - tasks.now_s), set):
                listings[name] = answer
            else:
                troubles.append(str(answer or f"{name} does not answer"))
        return listings, troubles

    async def delete(self, name: str, folder: str, doomed: Iterable[str]) -> None:
        """Indexes go first, so that none is left that names a missing file."""
        ordered = sorted(doomed, key=lambda file: (files.kind_of(file) != "index", file))
        if ordered:
            await self._call(name, methodcaller("delete", [f"{folder}/{file}" for file in ordered]))
