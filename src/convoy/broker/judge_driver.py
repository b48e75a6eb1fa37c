"""Runs a broker's judge under asyncio, and frees its notes on deleted or long archived runs."""

import asyncio
import contextlib
import shutil
import time
from pathlib import Path
from typing import Any

from msgspec import Raw

from convoy.broker.base.tasks import Future
from convoy.broker.directory.state import Directory
from convoy.broker.runs.verdicts import Recalled
from convoy.wire.jobs.parent import AskBroker, ChildProcess
from convoy.wire.link.background import Background
from convoy.wire.messages.verdicts import Case, Judgement
from convoy.wire.trust.identity import Identity

_SWEEP_S = 10.0
_ARCHIVED_NOTES_S = 14 * 86_400  # after that they are worked out again, if anybody asks


class JudgeDriver:
    """The link between a broker and its judge."""

    def __init__(self, name: str, data: Path, ask: AskBroker) -> None:
        self._folder = data / "notes"
        answers: Any = Judgement | list[Raw]
        self._child: ChildProcess[Any] = ChildProcess(["convoy.judge", str(self._folder)], ask, answers)
        # It may read any run: whoever wants a verdict has been checked by then.
        self._who = Identity(role="operator", company="", name=name)
        self._errands = Background()

    def judge(self, case: Case) -> Future[Judgement]:
        return self._ask(case, Judgement(error="its judge failed; the broker's log has the details"))

    def recall(self, cases: list[Recalled]) -> Future[list[Raw]]:
        return self._ask(cases, [])

    def _ask(self, task: Case | list[Recalled], otherwise: Any) -> Future[Any]:
        async def run() -> None:
            outcome = None
            with contextlib.suppress(OSError):  # no process can be started just now
                outcome = await self._child.run(self._who, task)
            answer.set(outcome or otherwise)

        answer: Future[Any] = Future()
        self._errands.start(run())
        return answer

    async def sweep(self, directory: Directory) -> None:
        """Runs until it is cancelled."""
        while True:
            await asyncio.sleep(_SWEEP_S)
            with contextlib.suppress(OSError):
                for folder in await asyncio.to_thread(_entries, self._folder):
                    batch = directory.batches.get(folder.name)
                    is_old = folder.name in directory.seals and await asyncio.to_thread(_is_old, folder)
                    if is_old or (batch and not batch.packed):
                        await asyncio.to_thread(shutil.rmtree, folder)
                    elif batch and directory.count_runs(batch) < batch.runs:
                        for file in await asyncio.to_thread(_entries, folder):
                            if directory.fate(file.name) == "gone":
                                await asyncio.to_thread(file.unlink)


def _is_old(folder: Path) -> bool:
    return folder.stat().st_mtime < time.time() - _ARCHIVED_NOTES_S


def _entries(folder: Path) -> list[Path]:
    return list(folder.iterdir())
