"""Keeps on a host's disk the builds whose snapshots or scouts have given wrong rows.

Brokers hold them only in memory, and tell a host that has lost its disk.
"""

import asyncio
import logging
from functools import partial

from convoy.host.agent import Agent
from convoy.host.base import checked_file
from convoy.vault.access import in_thread

logger = logging.getLogger(__name__)

FILE, _SCOUTS_FILE = "unfaithful-builds", "builds-without-scouts"  # in the host's data folder
_NEWS = {
    FILE: "snapshots have given wrong rows, so these builds get no more",
    _SCOUTS_FILE: "scouts have given wrong rows, so these builds get no more",
}


class DistrustedBuilds:
    """Loads an agent's lists, and saves them whenever one grows."""

    def __init__(self, agent: Agent) -> None:
        self._agent = agent
        self._writing: asyncio.Task[None] | None = None
        self._lists = {FILE: agent.unfaithful, _SCOUTS_FILE: agent.unlike_scouts}
        agent.on_unfaithful = self._note_change

    async def load(self) -> None:
        """Raises OSError: a list that cannot be read is not an empty one."""
        for file, builds in self._lists.items():
            path = self._agent.config.data / file
            found = await in_thread(partial(checked_file.read_surely, path, list[str]))
            builds.update(found or ())

    def _note_change(self) -> None:
        self._agent.offer()
        self._writing = asyncio.create_task(self._write(after=self._writing))

    async def _write(self, after: asyncio.Task[None] | None) -> None:
        if after:
            await after
        for file, builds in self._lists.items():
            await self._save(file, sorted(builds))

    async def _save(self, file: str, builds: list[str]) -> None:
        if not builds:
            return
        logger.error("%s: %s", _NEWS[file], ", ".join(builds))
        try:
            await in_thread(lambda: checked_file.write(self._agent.config.data / file, builds))
        except OSError as error:
            logger.error("that cannot be noted on the disk: %s", error)
