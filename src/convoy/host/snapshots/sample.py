"""The image at which a pure group's sample begins. It has a series of its own, to outlive newer ones."""

from collections.abc import Callable
from pathlib import Path

from convoy.host.base.io_interface import Shell
from convoy.host.base.worker_messages import Sampled
from convoy.vault.share import PERIOD_S
from convoy.wire.messages.stepping import Reserve

_LEAST_TRANSFER_S = 1.0
_PATIENCE_S = 2 * PERIOD_S


def series_of(run: str) -> str:
    return f"{run}/sample"


class Sample:
    """Stores it for the copy that took it, or fetches it for the one that repeats its stretch."""

    def __init__(self, place: Reserve, shell: Shell) -> None:
        self.file = shell.new_file()
        self._series, self._group, self._shell = series_of(place.run), place.group, shell
        self._is_storing = False
        self._retry: Callable[[], None] | None = None

    def store(self, sampled: Sampled, replay_s: float) -> None:
        """Unless fetching it takes longer than its steps so far, which took `replay_s`.

        Its step need not be saved: the sample is judged by the log's rows, and its memory by the last copy's.
        """
        if self._shell.transfer_s(sampled.size_bytes) < max(replay_s, _LEAST_TRANSFER_S):
            self._is_storing = True
            self._shell.store(self._series, self._group, sampled.step, self.file, None, lambda *_: None)

    def fetch(self, step: int, replay_s: float, done: Callable[[Path | None], None]) -> None:
        """Call `tick` until it is done. After a short run, the image may still be on its way to the vault."""
        deadline_s = self._shell.now_s() + min(replay_s, _PATIENCE_S)

        def fetched(size_bytes: int | None, _: bool = False) -> None:
            if size_bytes is None and self._shell.now_s() < deadline_s:
                self._retry = attempt
            else:
                done(None if size_bytes is None else self.file)

        def attempt() -> None:
            self._shell.fetch(self._series, self._group, step, self.file, None, fetched)

        attempt()

    def tick(self) -> None:
        retry, self._retry = self._retry, None
        if retry:
            retry()

    def forget(self) -> None:
        self._shell.forget(self._series, self._group)

    def close(self) -> None:
        if not self._is_storing:
            self._shell.discard(self.file)
