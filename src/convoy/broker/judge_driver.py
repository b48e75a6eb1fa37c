"""Runs a broker's judge under asyncio, and frees the notes that it has kept on deleted runs."""

import asyncio
import contextlib
import shutil
from pathlib import Path

from convoy.broker.base.tasks import Future
from convoy.broker.directory.state import Directory
from convoy.wire.jobs.parent import AskBroker, Liaison
from convoy.wire.link.background import Background
from convoy.wire.messages.verdicts import Case, Judgement
from convoy.wire.trust.identity import Identity

_SWEEP_S = 10.0


class JudgeDriver:
    """The link between a broker and its judge."""

    def __init__(self, name: str, data: Path, ask: AskBroker) -> None:
        self._folder = data / "notes"
        self._liaison = Liaison(["convoy.judge", str(self._folder)], ask, Judgement)
        # It may read any run: whoever wants a verdict has been checked by then.
        self._who = Identity(role="operator", company="", name=name)
        self._errands = Background()

    def judge(self, case: Case) -> Future[Judgement]:
        async def run() -> None:
            judgement = None
            with contextlib.suppress(OSError):  # no process can be started just now
                judgement = await self._liaison.run(self._who, case)
            answer.set(judgement or Judgement(error="its judge failed; the broker's log has the details"))

        answer: Future[Judgement] = Future()
        self._errands.start(run())
        return answer

    async def sweep(self, directory: Directory) -> None:
        """Runs until it is cancelled."""
        while True:
            await asyncio.sleep(_SWEEP_S)
            with contextlib.suppress(OSError):
                for folder in await asyncio.to_thread(_entries, self._folder):
                    batch = directory.batches.get(folder.name)
                    if batch and not batch.packed:
                        await asyncio.to_thread(shutil.rmtree, folder)
                    elif batch and directory.count_runs(batch) < batch.runs:
                        for file in await asyncio.to_thread(_entries, folder):
                            if directory.fate(file.name) == "gone":
                                await asyncio.to_thread(file.unlink)


def _entries(folder: Path) -> list[Path]:
    return list(folder.iterdir())
