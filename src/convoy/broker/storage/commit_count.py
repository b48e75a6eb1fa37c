"""How many commits a broker has made, kept apart from its store so that an old store shows."""

import logging
import os
from pathlib import Path

log = logging.getLogger(__name__)


class CommitCount:
    """A file beside the credentials, which outlives a reboot and a restore of `data`.

    It is written after each commit and never synced. So it may lag behind the store, but cannot be ahead of
    it unless the store has lost commits.
    """

    def __init__(self, credentials: Path, least: int = 0) -> None:
        self._path, self._least = credentials / "commits", least
        self._failing = False

    def read(self) -> int:
        try:
            digits = self._path.read_bytes()
        except FileNotFoundError:
            return self._least
        # A power cut can leave it empty, or zeroed.
        return max(int(digits) if digits.isdigit() else 0, self._least)

    def write(self, commits: int) -> None:
        """A failure stops nothing, as the hosts show a restore too."""
        try:
            with open(os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
                file.write(b"%020d" % commits)
        except OSError as error:
            if not self._failing:
                log.error("cannot write %s, which shows a restore: %s", self._path, error.strerror)
            self._failing = True
        else:
            self._failing = False
