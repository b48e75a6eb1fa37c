"""What vaults and archives need of their storage, and the simplest one: a shared directory."""

import contextlib
import errno
import os
import secrets
import stat
from collections.abc import Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import NamedTuple, Protocol

MOST_OBJECT_BYTES = 80 << 20  # a larger one counts as missing. It holds any record, or a manifest of 100 GB
_MOST_DEPTH = 4
_ROOT_MODE = 0o770  # it holds models and states, so not for every user of the machine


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
        """Every object below the folder, in further folders too, as the storage names them."""

    def folders(self) -> Sequence[str]:
        """The names of those at the top."""

    def delete(self, keys: Sequence[str]) -> None:
        """Objects that are already gone are no error."""


class DirectoryStore:
    """Objects as files. Unless it is `durable`, nothing is synced: what a power cut tears fails its checksum.

    It follows no link below its root, or whoever can write there could have a host's own files deleted.
    """

    _PUT_ATTEMPTS = 5

    def __init__(self, root: Path, durable: bool = False) -> None:
        """A durable one makes no folder but an object's own, as a missing one may be a missing mount."""
        self._root = root
        self._durable = durable

    @contextlib.contextmanager
    def _folder(self, names: Sequence[str], make: bool = False) -> Iterator[int]:
        """A descriptor of the folder."""
        with contextlib.ExitStack() as opened:
            if self._durable:
                if not self._root.is_dir():
                    raise OSError("there is no such folder")
            elif make:
                self._root.mkdir(mode=_ROOT_MODE, parents=True, exist_ok=True)
            folder = os.open(self._root, os.O_DIRECTORY)
            opened.callback(os.close, folder)
            for depth, name in enumerate(names, 1):
                if make and (depth == len(names) or not self._durable):
                    with contextlib.suppress(FileExistsError):
                        os.mkdir(name, dir_fd=folder)
                    if self._durable:
                        os.fsync(folder)
                folder = os.open(name, os.O_DIRECTORY | os.O_NOFOLLOW, dir_fd=folder)
                opened.callback(os.close, folder)
            yield folder

    def put(self, key: str, data: bytes) -> None:
        *above, name = _names(key)
        for attempts_left in reversed(range(self._PUT_ATTEMPTS)):
            try:
                with self._folder(above, make=True) as folder:
                    _replace(folder, name, data, self._durable)
                return
            except OSError as error:  # another host's clean-up may have taken the folder or the draft
                if not attempts_left or error.errno not in (errno.ENOENT, errno.ESTALE):
                    raise

    def get(self, key: str) -> bytes | None:
        *above, name = _names(key)
        with contextlib.suppress(FileNotFoundError), self._folder(above) as folder:
            found = os.stat(name, dir_fd=folder, follow_symlinks=False)
            if stat.S_ISREG(found.st_mode) and found.st_size <= MOST_OBJECT_BYTES:
                with open(name, "rb", opener=partial(_open, folder)) as file:
                    return file.read(min(os.fstat(file.fileno()).st_size, MOST_OBJECT_BYTES))
        return None

    def list(self, folder: str) -> Iterator[Entry]:
        names = _names(folder)
        with (
            contextlib.suppress(FileNotFoundError),
            self._folder(names) as opened,
            os.scandir(opened) as files,
        ):
            for file in files:
                key = f"{folder}/{file.name}"
                if not file.is_dir(follow_symlinks=False):
                    with contextlib.suppress(FileNotFoundError):
                        found = file.stat(follow_symlinks=False)
                        yield Entry(key, found.st_size, found.st_mtime)
                elif len(names) < _MOST_DEPTH:
                    yield from self.list(key)

    def folders(self) -> Sequence[str]:
        with contextlib.suppress(FileNotFoundError), self._folder(()) as root, os.scandir(root) as files:
            return [file.name for file in files if file.is_dir(follow_symlinks=False)]
        return []

    def delete(self, keys: Sequence[str]) -> None:
        """A file that cannot be removed keeps no other."""
        places, failure = [_names(key) for key in keys], None
        for *above, name in places:
            try:
                with contextlib.suppress(FileNotFoundError), self._folder(above) as folder:
                    os.unlink(name, dir_fd=folder)
            except OSError as error:
                failure = error
        for parent in {place[:-1] for place in places}:
            if self._durable:
                with contextlib.suppress(FileNotFoundError), self._folder(parent) as folder:
                    os.fsync(folder)
            if parent:
                with contextlib.suppress(OSError), self._folder(parent[:-1]) as folder:  # it is not empty
                    os.rmdir(parent[-1], dir_fd=folder)
        if failure:
            raise failure


def _names(key: str) -> tuple[str, ...]:
    names = tuple(key.split("/"))
    if any(name in ("", ".", "..") for name in names):
        raise OSError(f"{key!r} is not the key of an object")
    return names


def _open(folder: int, name: str, flags: int) -> int:
    """It follows no link, and waits for no pipe's writer."""
    return os.open(name, flags | os.O_NOFOLLOW | os.O_NONBLOCK, 0o666, dir_fd=folder)


def _replace(folder: int, name: str, data: bytes, durable: bool) -> None:
    draft = f"{secrets.token_hex(8)}.draft"
    try:
        with open(draft, "xb", opener=partial(_open, folder)) as file:
            file.write(data)
            if durable:
                file.flush()
                os.fsync(file.fileno())
        os.replace(draft, name, src_dir_fd=folder, dst_dir_fd=folder)
        if durable:
            os.fsync(folder)
    except OSError:
        with contextlib.suppress(FileNotFoundError):
            os.unlink(draft, dir_fd=folder)
        raise
