"""Starts a host agent's process: its limits, its signals and the lock on its folder."""

import asyncio
import logging
import resource
import signal
import sys
from contextlib import suppress
from pathlib import Path

import uvloop

from convoy.host.owner import status_file
from convoy.host.owner.config import HostConfig
from convoy.host.service import Service

logger = logging.getLogger(__name__)

_SWITCH_S = 0.0005  # the loop waits so long for a thread of the vault, after each of its system calls


def serve(config: HostConfig, path: Path) -> None:
    """Runs until SIGTERM or SIGINT."""
    if note := config.ignored_setting():
        logger.warning("%s", note)
    set_limits(config.core_dumps)

    async def main() -> None:
        task = asyncio.create_task(Service(config, path).run())
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, task.cancel)
        with suppress(asyncio.CancelledError):
            await task

    with status_file.locked(config, f"{config.data}: another agent is using this folder; give each its own"):
        (config.data / "ready").unlink(missing_ok=True)
        uvloop.run(main())


def set_limits(core_dumps: bool) -> None:
    if not core_dumps:
        _forbid_core_dumps()
    sys.setswitchinterval(_SWITCH_S)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))  # two for each worker


def _forbid_core_dumps() -> None:
    """For this process and all that it starts. A dump holds models and states, and crash reporters upload."""
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    with suppress(FileNotFoundError):  # a kernel without core dumps
        Path("/proc/self/coredump_filter").write_text("0")  # the limit does not hold for a piped dump
