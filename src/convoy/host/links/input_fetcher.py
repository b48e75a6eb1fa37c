"""Fetches saved inputs for `convoy host replay`, whose own link would take the place of the agent's."""

import asyncio
from collections.abc import Mapping
from contextlib import suppress
from functools import partial
from itertools import count
from pathlib import Path

from msgspec.structs import replace

from convoy.host.base import checked_file
from convoy.host.base.replay_files import PATIENCE_S, QUESTION, REPLAYS, page_file
from convoy.vault.access import in_thread
from convoy.wire.link.channel import Link
from convoy.wire.messages.saved_inputs import AskInputs, SavedInputs

_POLL_S = 2.0
_MOST_PAGES = 8192  # of about 1 MiB


class InputFetcher:
    """It serves one command at a time."""

    def __init__(self, data: Path, links: Mapping[str, Link]) -> None:
        """Its caller keeps `links` up to date."""
        self._folder, self._links = data / REPLAYS, links
        self._awaited: tuple[AskInputs, asyncio.Future[SavedInputs]] | None = None

    def hear(self, page: SavedInputs) -> None:
        if self._awaited and self._awaited[0] == page.question and not self._awaited[1].done():
            self._awaited[1].set_result(page)

    async def follow(self) -> None:
        while True:
            await asyncio.sleep(_POLL_S)
            for file in await in_thread(lambda: list(self._folder.glob(f"*/{QUESTION}"))):
                with suppress(FileNotFoundError):  # the command has ended
                    question = await in_thread(partial(checked_file.read, file, AskInputs))
                    await in_thread(file.unlink)
                    if question:
                        await self._fetch(question, file.parent)

    async def _fetch(self, question: AskInputs, folder: Path) -> None:
        for number in count():
            page = await self._ask(question)
            if number == _MOST_PAGES:
                page = SavedInputs(question, f"they take over {_MOST_PAGES:,} pages")
            await in_thread(partial(checked_file.write, page_file(folder, number), page))
            if not page.count:
                return
            question = replace(question, first_step=question.first_step + page.count)

    async def _ask(self, question: AskInputs) -> SavedInputs:
        if link := next(iter(self._links.values()), None):
            self._awaited = question, asyncio.Future()
            link.send(question)
            with suppress(TimeoutError):
                return await asyncio.wait_for(self._awaited[1], PATIENCE_S)
        return SavedInputs(question, "no broker answers")
