"""Lists an unpacked FMU's files with their checksums, tells whether they are still so, and mends them."""

import errno
import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import xxhash

from convoy.errors import ConvoyError
from convoy.fmi.package.model import File, Model, Stock

MODIFIED_NS = 946_684_800 * 10**9  # of every pristine file, so that all instances see the same
MODE = 0o755  # archives made on Windows do not say which files are programs
_BEYOND_MENDING = ".convoy-damaged"
_READ_BYTES = 256 << 10
_NOT_FOR_INSTANCES = ("sources", "documentation")
_OTHER_SYSTEMS = ("win32", "win64", "-windows", "darwin32", "darwin64", "-darwin")


class Damaged(ConvoyError):
    """A model's file is not as it was unpacked, and its archive cannot put that right."""


def take_stock(folder: Path, archive: Path, library: str) -> Stock:
    """Call it once, when `folder` has been filled from `archive` and its `library` is built."""
    folders, files = [], []
    for parent, below, names in os.walk(folder):
        within = Path(parent).relative_to(folder)
        below[:] = sorted(name for name in below if _is_for_instances(within / name, library))
        folders += [str(within / name) for name in below]
        for name in names:
            path = Path(parent, name)
            stamp(path)
            files.append(File(str(within / name), path.stat().st_size, checksum(path)))
    files.sort(key=lambda file: (file.size_bytes, file.path))
    return Stock(str(archive.absolute()), tuple(folders), tuple(files))


def _is_for_instances(folder: Path, library: str) -> bool:
    if folder.parent.name == "binaries" and len(folder.parts) == 2:
        return folder == Path(library).parent or not folder.name.endswith(_OTHER_SYSTEMS)
    return str(folder) not in _NOT_FOR_INSTANCES


def checksum(path: Path | str) -> int:
    digest = xxhash.xxh3_64()
    with open(path, "rb", buffering=0) as file:
        while data := file.read(_READ_BYTES):
            digest.update(data)
    return digest.intdigest()


def stamp(path: Path | str) -> None:
    os.chmod(path, MODE)
    os.utime(path, ns=(MODIFIED_NS, MODIFIED_NS))


def is_stamped(found: os.stat_result, file: File) -> bool:
    return (found.st_size, found.st_mtime_ns) == (
        file.size_bytes,
        MODIFIED_NS,
    ) and found.st_mode & 0o700 == 0o700


def is_pristine(path: Path | str, file: File) -> bool:
    """Reads all of it."""
    try:
        return is_stamped(os.stat(path), file) and checksum(path) == file.checksum
    except OSError as error:
        if error.errno in (errno.EMFILE, errno.ENFILE, errno.ENOMEM):  # these say nothing about the file
            raise
        return False


def damaged(model: Model) -> list[File]:
    return [file for file in model.stock.files if not is_pristine(Path(model.folder, file.path), file)]


def is_beyond_mending(model: Model) -> bool:
    """Whether some process has found it so. It reads no file."""
    return Path(model.folder, _BEYOND_MENDING).exists() or not Path(model.folder).exists()


def mend(model: Model, file: File) -> None:
    """Unpacks the file again."""
    from convoy.fmi.package import archive  # a worker seldom needs zipfile

    path, draft = Path(model.folder, file.path), Path(model.folder, ".convoy-draft")
    with _locked(model):
        if is_pristine(path, file):
            return
        try:
            archive.extract_again(Path(model.stock.archive), file.path, draft)
            stamp(draft)
            if not is_pristine(draft, file):
                raise ValueError("the archive's is another")
        except (ValueError, FileNotFoundError) as error:
            draft.unlink(missing_ok=True)
            Path(model.folder, _BEYOND_MENDING).touch()
            raise Damaged(f"{path} is damaged, and cannot be unpacked again: {error}") from error
        path.parent.mkdir(parents=True, exist_ok=True)
        draft.replace(path)


@contextmanager
def _locked(model: Model) -> Iterator[None]:
    try:
        lock = Path(model.folder, ".convoy-lock").open("w")  # noqa: SIM115
    except FileNotFoundError as error:
        raise Damaged(f"{model.folder} is gone") from error
    with lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield
