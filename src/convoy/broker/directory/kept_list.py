"""Records that a broker keeps beside its credentials too: revocations, and keys.

A data folder that is restored from a backup has forgotten the newer ones. They hold all the same, and
the broker puts them back into the directory.
"""

import asyncio
import logging
from collections.abc import Iterable
from pathlib import Path
from typing import Generic, TypeVar

import msgspec

from convoy.errors import Refused
from convoy.wire.trust.key_files import write_secret

log = logging.getLogger(__name__)

T = TypeVar("T")

_AGAIN_S = 2.0


class KeptList(Generic[T]):
    """A list that only grows."""

    def __init__(self, path: Path, schema: type[list[T]]) -> None:
        self._path = path
        self._failing = False
        try:
            self.all = msgspec.json.decode(self._path.read_bytes(), type=schema)
        except FileNotFoundError:
            self.all = []
        except msgspec.DecodeError as error:
            raise Refused(f"{self._path} is damaged ({error}); copy another broker's, or delete it") from None

    def add(self, records: Iterable[T]) -> None:
        merged = list(dict.fromkeys([*self.all, *records]))
        if merged != self.all:
            self.all = merged
            self._write()

    async def retry(self) -> None:
        """Repeats any write that has failed, for ever."""
        while True:
            await asyncio.sleep(_AGAIN_S)
            if self._failing:
                self._write()

    def _write(self) -> None:
        try:
            write_secret(self._path, msgspec.json.encode(self.all))
            self._failing = False
        except OSError as error:
            if not self._failing:
                log.error("cannot note the new records in %s yet: %s", self._path, error.strerror)
            self._failing = True
