"""A broker's archives, as its tasks may use them: nothing blocks, and only intact files come back."""

import logging
import math
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from typing import Any, TypeVar

from convoy.broker.archive.shelf import Shelf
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
SURVEY_S = 2.0
_REST_S = 20.0  # of a broker that could not write, if others can


class Missing(Unavailable):
    """Every archive that was asked has answered, and none has a file intact."""


class Stores:
    """Every call raises Unavailable, with words for an operator."""

    in_thread: Callable[[Callable[[], Any]], Future[Any]]
    """Gives what the work returns or raises. The shell sets it."""

    def __init__(self, tasks: Tasks) -> None:
        self.all: Mapping[str, Store] = {}  # by location. The shell sets it.
        self.cluster = ""  # its id. The shell sets it.
        self.ready: dict[str, bytes] = {}  # those that take files, by the last `survey`, with their readme
        self.trouble = ""  # with the others
        self.suspects: dict[str, set[str]] = {}  # by batch: the files that some archive did not have intact
        self._tasks = tasks
        self._calls = Counter[str]()
        self._call_ended = Signal(tasks)
        self._preferred = ""
        self._roll_calls: dict[str, tuple[Future[bytes | Unavailable], float]] = {}  # with its deadline
        self._roll_call_s: dict[str, float] = {}  # how long each archive last took
        self._failed_s = -math.inf  # the last write that did

    @property
    def reach(self) -> tuple[int, int, bool]:
        """The greater, the fitter this broker is for the work. A batch must reach every archive."""
        return len(self.ready), len(self.all), self._tasks.now_s > self._failed_s + _REST_S

    def require_all(self) -> None:
        if self.ready.keys() != self.all.keys():
            raise Unavailable(self.trouble or "the archives have yet to answer")

    async def offload(self, work: Callable[[], T]) -> T:
        outcome: T | Exception = await self.in_thread(work)
        if isinstance(outcome, Exception):
            raise outcome
        return outcome

    async def _call(self, name: str, work: Callable[[Shelf], T]) -> T:
        def ended() -> None:
            self._calls[name] -= 1
            self._call_ended.fire()

        if await self._call_ended.until(lambda: self._calls[name] < _CALLS, _CALL_S):
            self._calls[name] += 1
            call: Future[T | Exception] = self.in_thread(lambda: work(Shelf(self.all[name], self.cluster)))
            call.when_done(ended)
            await self._tasks.within(call, _CALL_S)
            if call.done:
                if isinstance(outcome := call.value, Exception):
                    raise Unavailable(f"{name}: {getattr(outcome, 'strerror', None) or outcome}")
                return outcome
        raise Unavailable(f"{name} does not answer")

    async def _get(self, name: str, batch: str, file: str) -> bytes | None:
        data = None
        try:
            return (data := await self._call(name, lambda shelf: shelf.get(batch, file)))
        finally:
            if not data:
                self.suspects.setdefault(batch, set()).add(file)

    async def get(self, batch: str, file: str) -> bytes:
        """From whichever archive first gives it intact."""
        found: Future[bytes] = Future()
        errors: list[Unavailable] = [] if self.all else [Unavailable(NO_ARCHIVE)]
        progress, asked = Signal(self._tasks), list[Future[None]]()

        async def ask(name: str) -> None:
            try:
                if not (data := await self._get(name, batch, file)):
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

    async def has_intact(self, name: str, batch: str, file: str) -> bool:
        return bool(await self._get(name, batch, file))

    async def _write(self, name: str, work: Callable[[Shelf], None]) -> None:
        try:
            await self._call(name, work)
        except Unavailable:
            self._failed_s = self._tasks.now_s
            raise

    async def put(self, name: str, batch: str, file: str, data: bytes) -> None:
        await self._write(name, lambda shelf: shelf.put(batch, file, data))

    async def mend(self, name: str, batch: str, file: str) -> None:
        """A copy that cannot be read is written anew, like one that is wrong."""
        with suppress(Unavailable):
            if await self.has_intact(name, batch, file):
                return
        await self.put(name, batch, file, await self.get(batch, file))
        if not await self.has_intact(name, batch, file):
            raise Unavailable(f"{name} does not give {batch}/{file} back as it was written")

    async def listing(self, name: str, batch: str) -> set[str]:
        return await self._call(name, lambda shelf: shelf.listing(batch))

    async def marks(self, name: str) -> set[str]:
        return await self._call(name, Shelf.marks)

    async def add_marks(self, name: str, marks: Sequence[str]) -> None:
        await self._write(name, lambda shelf: shelf.add_marks(marks))

    async def survey(self) -> None:
        """Call it every SURVEY_S. An archive that hangs is waited for once, and not at every call."""

        async def ask(name: str) -> bytes | Unavailable:
            try:
                readme = await self._call(name, Shelf.require_init)
            except Unavailable as error:
                return error
            self._roll_call_s[name] = tasks.now_s - began_s
            return readme

        tasks, began_s = self._tasks, self._tasks.now_s
        for name in self.all:
            if name not in self._roll_calls or self._roll_calls[name][0].done:
                patience_s = max(_ROLL_CALL_S, 3 * self._roll_call_s.get(name, 0.0))
                self._roll_calls[name] = tasks.spawn(ask(name)), began_s + patience_s
        ready, troubles = {}, []
        for name, (call, deadline_s) in list(self._roll_calls.items()):
            if isinstance(answer := await tasks.within(call, deadline_s - tasks.now_s), bytes):
                ready[name] = answer
            else:
                troubles.append(str(answer or f"{name} does not answer"))
        self.ready, self.trouble = ready, "; ".join(troubles)
