"""The records of members' keys, beside a broker's credentials, which no restore of `data` reaches."""

import asyncio
import logging
from collections.abc import Iterable
from contextlib import suppress

import msgspec

from convoy.broker.directory.kept_list import KeptList
from convoy.broker.directory.keys import KeyRecord, KeyRecords
from convoy.file_io import sync_file
from convoy.wire.trust.identity import Credentials
from convoy.wire.trust.revocation import Key, Replaced

log = logging.getLogger(__name__)

_SYNC_S = 2.0


class _Line(msgspec.Struct, omit_defaults=True):
    """It has one of the two."""

    key: Key | None = None
    replaced: Replaced | None = None


class KeptKeys:
    """Each record is appended at once. A damaged line is skipped, as the directory has the record too."""

    def __init__(self, credentials: Credentials) -> None:
        self.records = KeyRecords()
        self._path = credentials.folder / f"keys-{credentials.cluster}.jsonl"
        self._failing = False
        for key in KeptList(credentials.folder / "keys.json", list[Key]).all:  # of earlier builds
            self.records.add(key)
        for text in self._path.read_bytes().splitlines() if self._path.exists() else ():
            with suppress(ValueError, msgspec.DecodeError):
                line = msgspec.json.decode(text, type=_Line)
                if record := line.key or line.replaced:
                    self.records.add(record)
        self._written = self._synced = len(self.records.in_order)

    def add(self, records: Iterable[KeyRecord]) -> None:
        for record in records:
            self.records.add(record)
        if not self._failing:
            with suppress(OSError):  # `keep_synced` tries again, and tells
                self._append()

    async def keep_synced(self) -> None:
        """For ever."""
        while True:
            await asyncio.sleep(_SYNC_S)
            try:
                self._append()
                if (written := self._written) != self._synced:
                    await asyncio.to_thread(sync_file, self._path)
                self._synced, self._failing = written, False
            except OSError as error:
                if not self._failing:
                    log.error("cannot note the new keys in %s yet: %s", self._path, error.strerror)
                self._failing = True

    def _append(self) -> None:
        if new := self.records.in_order[self._written :]:
            lines = (_Line(key=each) if isinstance(each, Key) else _Line(replaced=each) for each in new)
            self._path.touch(mode=0o600)
            with self._path.open("ab") as file:  # the break comes first, as the last write may be torn
                file.write(b"".join(b"\n" + msgspec.json.encode(line) for line in lines))
            self._written += len(new)
