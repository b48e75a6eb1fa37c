"""Unpacks an FMU's ZIP archive, and only into its own folder. Problems raise ValueError."""

import lzma
import shutil
import stat
import zipfile
import zlib
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path, PurePosixPath
from typing import BinaryIO

MOST_BYTES = 8 << 30
MOST_FILES = 100_000
MOST_DESCRIPTION_BYTES = 256 << 20
_UTF8_FLAG = 1 << 11
_ENTRY = b"PK\x03\x04"  # each begins so
_OFFSET_FIELD = 42  # where a record of the ZIP's directory has its entry's offset


def extract(file: BinaryIO, folder: Path) -> None:
    with _opened(file) as archive:
        for name, entry in _checked(archive.infolist()).items():
            _extract_one(archive, entry, folder / name)


def extract_again(fmu: Path, name: str, target: Path) -> None:
    with fmu.open("rb") as file, _opened(file) as archive:
        if not (entry := _checked(archive.infolist()).get(PurePosixPath(name))):
            raise ValueError("it is not in the archive")
        _extract_one(archive, entry, target)


def is_whole(fmu: Path) -> bool:
    """Whether it is a ZIP archive, and no mere part of one."""
    with suppress(ValueError), fmu.open("rb") as file, _opened(file):
        return True
    return False


@contextmanager
def _opened(file: BinaryIO) -> Iterator[zipfile.ZipFile]:
    try:
        with zipfile.ZipFile(file) as archive:
            # zipfile reads from the end, and passes over whatever comes before the ZIP that it finds there.
            file.seek(0)
            if file.read(len(_ENTRY)) == _ENTRY and not _counts_from_start(file, archive):
                raise zipfile.BadZipFile("it breaks off after a ZIP inside it")
            yield archive
    except (zipfile.BadZipFile, zlib.error, lzma.LZMAError, EOFError, RuntimeError) as error:
        raise ValueError(f"it is not a readable ZIP archive ({error}); export or copy it again") from error


def _counts_from_start(file: BinaryIO, archive: zipfile.ZipFile) -> bool:
    """Whether the ZIP's own offsets count from the file's first byte, as those of an inner ZIP do not."""
    if not (entries := archive.infolist()) or not all(each.header_offset for each in entries):
        return bool(entries)
    file.seek(archive.start_dir + _OFFSET_FIELD)
    return int.from_bytes(file.read(4), "little") == entries[0].header_offset


def _name(entry: zipfile.ZipInfo) -> PurePosixPath:
    """Many tools write UTF-8 without the flag that says so, and some on Windows write backslashes."""
    name = entry.filename
    if not entry.flag_bits & _UTF8_FLAG:
        with suppress(UnicodeError):
            name = name.encode("cp437").decode()
    return PurePosixPath(name.replace("\\", "/"))


def _checked(entries: list[zipfile.ZipInfo]) -> dict[PurePosixPath, zipfile.ZipInfo]:
    """The entries by path. zipfile never gives more bytes than an entry declares, so the sizes hold."""
    if len(entries) > MOST_FILES or sum(entry.file_size for entry in entries) > MOST_BYTES:
        raise ValueError(
            f"it unpacks to more than {MOST_BYTES >> 30} GiB or {MOST_FILES:,} files; leave some data out"
        )
    by_path = {}
    for entry in entries:
        name = _name(entry)
        if name.is_absolute() or ".." in name.parts:
            raise ValueError(f"its entry {entry.filename!r} would unpack outside its folder; export it again")
        if stat.S_ISLNK(entry.external_attr >> 16):
            raise ValueError(
                f"its entry {entry.filename!r} is a link, which FMI forbids; pack the file itself"
            )
        by_path[name] = entry
    description = by_path.get(PurePosixPath("modelDescription.xml"))
    if description is None:
        raise ValueError(
            "it has no modelDescription.xml at its top; zip the folder's content, not the folder"
        )
    if description.file_size > MOST_DESCRIPTION_BYTES:
        raise ValueError(
            f"its modelDescription.xml is over {MOST_DESCRIPTION_BYTES >> 20} MiB; export fewer variables"
        )
    return by_path


def _extract_one(archive: zipfile.ZipFile, entry: zipfile.ZipInfo, target: Path) -> None:
    if entry.filename.endswith(("/", "\\")):
        target.mkdir(parents=True, exist_ok=True)
        return
    target.parent.mkdir(parents=True, exist_ok=True)
    with archive.open(entry) as source, target.open("wb") as copy:
        shutil.copyfileobj(source, copy)
