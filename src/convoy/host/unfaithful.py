"""Keeps on a host's disk the builds whose snapshots have given wrong rows.

Brokers hold them only in memory, and tell a host that has lost its disk.
"""

import asyncio
import logging
from pathlib import Path

from convoy.host import shelf
from convoy.host.agent import Agent
from convoy.vault.access import in_thread

logger = logging.getLogger(__name__)

FILE = "unfaithful-builds"  # in the host's data folder


def read(data: Path) -> set[str]:
    return set(shelf.read(data / FILE, list[str]) or ())


class Unfaithful:
    """Loads an agent's list, and saves it whenever it grows."""

    def __init__(self, agent: Agent) -> None:
        self._agent = agent
        self._writing: asyncio.Task[None] | None = None
        agent.unfaithful |= read(agent.config.data)
        agent.on_unfaithful = self._note_change

    def _note_change(self) -> None:
        self._agent.offer()
        self._writing = asyncio.create_task(self._write(after=self._writing))

    async def _write(self, after: asyncio.Task[None] | None) -> None:
        if after:
            await after
        builds = sorted(self._agent.unfaithful)
        logger.error("snapshots have given wrong rows, so these builds get no more: %s", ", ".join(builds))
        try:
            await in_thread(lambda: shelf.write(self._agent.config.data / FILE, builds))
        except OSError as error:
            logger.error("that cannot be noted on the disk: %s", error)
