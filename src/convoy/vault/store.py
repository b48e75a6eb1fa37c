"""What a vault needs of its storage, and the simplest one: a directory that the hosts share."""

import contextlib
import os
import secrets
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple, Protocol

from convoy.errors import ConvoyError

_ROOT_MODE = 0o770  # it holds models and states, so not for every user of the machine


class VaultDown(ConvoyError):
    """The vault failed or did not answer in time."""


class Entry(NamedTuple):
    """One object of a listing."""

    key: str
    size_bytes: int
    modified_s: float  # by the vault's clock: compare it only with other entries' times

    @property
    def name(self) -> str:
        return self.key.rpartition("/")[2]


class Store(Protocol):
    """Blocking storage of whole objects. Failures are OSErrors."""

    def put(self, key: str, data: bytes) -> None:
        """Readers see all of the object or none of it."""

    def get(self, key: str) -> bytes | None: ...

    def list(self, folder: str) -> Iterator[Entry]:
        """Every object below the folder, at any depth, as the storage names them."""

    def delete(self, keys: Sequence[str]) -> None:
        """Objects that are already gone are no error."""


class DirectoryStore:
    """Objects as files. Nothing is synced: whatever a power cut tears fails its checksum."""

    _PUT_ATTEMPTS = 5

    def __init__(self, root: Path) -> None:
        self._root = root

    def _path(self, key: str) -> Path:
        if any(part in ("", ".", "..") for part in key.split("/")):
            raise OSError(f"{key!r} is not a key of the vault")
        return self._root / key

    def put(self, key: str, data: bytes) -> None:
        path = self._path(key)
        draft = path.with_name(f"{secrets.token_hex(8)}.draft")
        for attempts_left in reversed(range(self._PUT_ATTEMPTS)):
            try:
                self._root.mkdir(mode=_ROOT_MODE, parents=True, exist_ok=True)
                path.parent.mkdir(parents=True, exist_ok=True)
                draft.write_bytes(data)
                draft.replace(path)
                return
            except FileNotFoundError:  # another host's clean-up took the folder or the draft
                if not attempts_left:
                    raise
            except OSError:
                draft.unlink(missing_ok=True)
                raise

    def get(self, key: str) -> bytes | None:
        try:
            return self._path(key).read_bytes()
        except FileNotFoundError:
            return None

    def list(self, folder: str) -> Iterator[Entry]:
        with contextlib.suppress(FileNotFoundError), os.scandir(self._path(folder)) as files:
            for file in files:
                key = f"{folder}/{file.name}"
                if file.is_dir(follow_symlinks=False):
                    yield from self.list(key)
                    continue
                with contextlib.suppress(FileNotFoundError):
                    stat = file.stat()
                    yield Entry(key, stat.st_size, stat.st_mtime)

    def delete(self, keys: Sequence[str]) -> None:
        paths = [self._path(key) for key in keys]
        for path in paths:
            path.unlink(missing_ok=True)
        for folder in {path.parent for path in paths} - {self._root}:
            with contextlib.suppress(OSError):  # it is not empty
                folder.rmdir()
