"""A runner's folder in an image. A file that is as its FMU has it is only named."""

import os
import stat
import time
from collections.abc import Collection, Iterator, Sequence
from pathlib import Path
from typing import BinaryIO

import xxhash
from msgspec import Struct

from convoy.errors import Refused
from convoy.fmi.package.checksums import MODE, MODIFIED_NS, checksum
from convoy.fmi.runner.script import PAGE_BYTES
from convoy.fmi.sandbox.instance_files import copy_file

Span = tuple[int, int]  # of an image's bytes: the offset and the size

_COPY_BYTES = 1 << 20
_SETTLED_NS = 2 * 10**9  # a file that is older shows its next change in its time, on any file system


class Entry(Struct, array_like=True):
    """A file or a folder."""

    path: bytes
    mode: int
    modified_ns: int
    content: Span | int | None  # only the checksum of an unchanged file, and nothing of a folder


class Writer:
    """Appends to an image, and sums up what it has written."""

    def __init__(self, file: BinaryIO) -> None:
        self.checksum = xxhash.xxh3_64()
        self._file = file

    def add(self, data: bytes) -> Span:
        self.checksum.update(data)
        return self._file.tell(), self._file.write(data)

    def fill_page(self) -> None:
        """So that what follows moves by whole pages from image to image, which deltas can follow."""
        self.add(bytes(-self._file.tell() % PAGE_BYTES))

    def add_file(self, path: str) -> Span:
        self.fill_page()
        offset = self._file.tell()
        with open(path, "rb", 0) as source:
            while data := source.read(_COPY_BYTES):
                self.add(data)
        return offset, self._file.tell() - offset


class Checksums:
    """Of files, each read again only once it has changed."""

    def __init__(self) -> None:
        self.pristine: dict[str, tuple[int, int]] = {}  # size and checksum, by path in a runner's folder
        self._known: dict[tuple[int, ...], int] = {}

    def of(self, path: Path | str) -> int:
        found = os.stat(path)
        if time.time_ns() - found.st_ctime_ns < _SETTLED_NS:
            return checksum(path)
        key = found.st_dev, found.st_ino, found.st_size, found.st_ctime_ns
        if key not in self._known:
            self._known[key] = checksum(path)
        return self._known[key]


def _walk(folder: Path | str, above: str = "") -> Iterator[tuple[str, os.DirEntry[str]]]:
    """All that is in it, each with its path from there."""
    for each in sorted(os.scandir(folder), key=lambda each: each.name):
        yield above + each.name, each
        if each.is_dir():
            yield from _walk(each.path, f"{above}{each.name}/")


def pack_folder(folder: Path, checksums: Checksums, out: Writer) -> list[Entry]:
    entries = []
    for name, each in _walk(folder):
        found, path = each.stat(), each.path
        content: Span | int | None = None
        if stat.S_ISREG(found.st_mode):
            size, expected = checksums.pristine.get(name, (-1, 0))
            is_unchanged = found.st_size == size and checksums.of(path) == expected
            content = expected if is_unchanged else out.add_file(path)
        entries.append(Entry(os.fsencode(name), found.st_mode, found.st_mtime_ns, content))
    return entries


def _can_stay(path: os.DirEntry[str], content: int | None, entry: Entry) -> bool:
    """A file that other instances share must not need another mode or time."""
    if content is None:
        return entry.content is None and path.is_dir()
    is_stamped = (stat.S_IMODE(entry.mode), entry.modified_ns) == (MODE, MODIFIED_NS)
    return entry.content == content and (is_stamped or path.stat().st_nlink == 1)


def unpack_folder(
    entries: Collection[Entry], image: BinaryIO, pristine: Path, checksums: Checksums, folder: Path
) -> None:
    lacking = {os.fsdecode(entry.path): entry for entry in entries}
    for name, each in reversed(list(_walk(folder))):  # as it has just been laid out and verified
        _, content = checksums.pristine.get(name, (0, None))
        if name in lacking and _can_stay(each, content, lacking[name]):
            del lacking[name]
        else:
            (os.rmdir if each.is_dir() else os.unlink)(each)
    for name, entry in lacking.items():
        if entry.content is None:
            (folder / name).mkdir()
        elif isinstance(entry.content, int):
            if not (pristine / name).is_file() or checksums.of(pristine / name) != entry.content:
                raise Refused(f"the image is from an instance with another {name}")
            copy_file(str(pristine / name), str(folder / name))
        else:
            offset, left = entry.content
            with (folder / name).open("wb") as file:
                while left and (sent := os.sendfile(file.fileno(), image.fileno(), offset, left)):
                    offset, left = offset + sent, left - sent


def set_modes_and_times(entries: Sequence[Entry], folder: Path) -> None:
    """Only once the runner has its files open, as a mode may forbid that by now."""
    for entry in reversed(entries):
        path = bytes(folder) + b"/" + entry.path
        os.utime(path, ns=(entry.modified_ns, entry.modified_ns))
        os.chmod(path, stat.S_IMODE(entry.mode))
