"""Which file each run gets in a folder of results, which earlier exports may have used.

A result may replace only itself, or the like-named run of another batch. Whose a file is, its manifest says.
"""

import hashlib
import itertools
import os
import re
import unicodedata
from collections import defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from convoy.client.base.files import Format, Written, format_of, manifest_beside
from convoy.errors import Refused
from convoy.text import quoted

_MAX_STEM_BYTES = 180
_HASH_CHARACTERS = 16


class Owner(NamedTuple):
    """The run whose result a file holds, or is to hold."""

    name: str
    run: str | None = None  # None for a reference result
    batch: str | None = None
    is_partial: bool = False


def stem_of(name: str) -> str:
    """A name that stays in its folder. One that had to be changed gets a hash, so that it stays distinct."""
    safe = re.sub(r"[^\w.,=+@()\[\] -]|^[.\s-]", "_", name)
    if safe == name and 0 < len(name.encode()) <= _MAX_STEM_BYTES:
        return name
    digest = hashlib.sha256(name.encode(errors="surrogatepass")).hexdigest()[:_HASH_CHARACTERS]
    return f"{safe.encode()[:_MAX_STEM_BYTES].decode(errors='ignore')}~{digest}"


def destinations(output: Path, owners: Sequence[Owner], format: Format | None) -> list[Path]:
    """A file for each run: `output` itself if it names a result file, and otherwise files in that folder."""
    if str(output) == "-":
        raise Refused("results cannot go to standard output; give a file or a folder")
    named = None if output.is_dir() else format_of(output)
    if named and len(owners) > 1:
        raise Refused(
            f"{output}: there are {len(owners)} results, and each gets a file; "
            f"give a folder, as in -o {output.with_suffix('')} --format {named}"
        )
    if named and format not in (None, named):
        raise Refused(f"{output}: the name says {named}, but the format asked for is {format}")
    if named:
        return [output]
    if output.is_file() or (output.suffix[1:2].isalpha() and not output.is_dir()):
        raise Refused(f"{output}: give a folder, or a file that ends in .parquet, .csv, .mf4 or .mat")
    by_name: dict[str, list[Owner]] = defaultdict(list)
    for owner in owners:
        by_name[owner.name].append(owner)
    folder = _Folder(output, format or "parquet")
    paths = {name: iter(folder.place(alike)) for name, alike in by_name.items()}
    return [next(paths[owner.name]) for owner in owners]


def set_aside(path: Path, runs: Sequence[str], failure: Written) -> bool:
    """Renames a file that could pass for the result of these runs, unless it is, and says so in the failure.

    A partial file is not their result. Readers of a whole folder, such as pyarrow's, skip names that begin
    with an underscore.
    """
    if not path.is_file():
        return False
    if [(owner.run, owner.is_partial) for owner in _owners(path)] == [(run, False) for run in runs]:
        return False
    aside = path.with_name(f"_{path.name}.stale")
    try:
        path.replace(aside)
        if manifest_beside(path).exists():
            manifest_beside(path).replace(manifest_beside(aside))
        remark = f"is now {aside.name}"
    except OSError as error:
        remark = f"cannot be renamed: {error.strerror}"
    failure.error = f"{failure.error}. The earlier {path} {remark}"
    return True


def _folded(name: str) -> str:
    """Names that some file systems cannot tell apart become equal."""
    return unicodedata.normalize("NFD", name).casefold()


class _Folder:
    """The files of one format in a folder: those that it has, and those that have been given out."""

    def __init__(self, path: Path, format: Format) -> None:
        self._path, self._format = path, format
        self._given: set[str] = set()
        self._present: dict[str, list[Path]] = defaultdict(list)  # by folded name, without a number
        try:
            names = os.listdir(path) if path.is_dir() else []
        except OSError as error:
            raise Refused(f"{path}: cannot see what it holds: {error.strerror}") from error
        self._taken = set(map(_folded, names))
        for name in sorted(names, key=lambda name: (len(name), name)):
            if found := re.fullmatch(rf"(.+?)(?:~\d{{1,9}})?\.{format}", _folded(name)):
                self._present[found[1]].append(path / name)

    def place(self, runs: list[Owner]) -> list[Path]:
        """The files for the runs of one name and one batch."""
        name, batch = runs[0].name, runs[0].batch
        stem, own, earlier = stem_of(name), dict[str | None, Path](), list[Path]()
        for path in self._present[_folded(stem)]:
            if _folded(path.name) in self._given:
                continue
            owners = _owners(path)
            if not owners and path.stem == stem:
                raise Refused(
                    f"{path} is in the way of the result of {quoted(name)}, and has no manifest that shows "
                    "it to be an earlier one; move it away, or give another folder"
                )
            if len(owners) == 1 and owners[0].name == name:
                if batch and owners[0].batch == batch:
                    own.setdefault(owners[0].run, path)
                else:
                    earlier.append(path)
        new = sum(run.run not in own for run in runs)
        if 0 < new < len(earlier):
            raise Refused(
                f"{self._path} holds {len(earlier)} earlier results named {quoted(name)}, and nothing says "
                "which to replace; remove them, or give another folder or a file"
            )
        places = itertools.chain(earlier, self._free(stem))
        paths = [own.get(run.run) or next(places) for run in runs]
        self._given.update(_folded(path.name) for path in paths)
        return paths

    def _free(self, stem: str) -> Iterator[Path]:
        for number in itertools.count(1):
            name = f"{stem}~{number}.{self._format}" if number > 1 else f"{stem}.{self._format}"
            if _folded(name) not in self._taken:
                self._taken.add(_folded(name))
                yield self._path / name


class _Scenario(msgspec.Struct):
    """The part of a manifest's scenario that tells runs apart."""

    name: str


class _Manifest(msgspec.Struct):
    """The part of a manifest that tells runs apart."""

    run: str | None
    batch: str | None
    scenario: _Scenario
    partial: bool = False


def _owners(path: Path) -> list[Owner]:
    """The runs that a file holds: several if it is a batch's table, and none if it is no result."""
    try:
        found = msgspec.json.decode(_manifest_text(path), type=_Manifest | list[_Manifest])
    except Exception:  # the libraries raise all sorts for a file that is not theirs
        return []
    manifests = found if isinstance(found, list) else [found]
    return [Owner(each.scenario.name, each.run, each.batch, each.partial) for each in manifests]


def _manifest_text(path: Path) -> bytes:
    match format_of(path):
        case "csv":
            return manifest_beside(path).read_bytes()
        case "mat":
            from convoy.client.results import mat

            return mat.manifest_in(path)
        case "parquet":
            import pyarrow.parquet

            from convoy.client.batches.batch_table import MANIFESTS_KEY
            from convoy.client.results.manifest import MANIFEST_KEY

            with path.open("rb") as file:
                stored = pyarrow.parquet.read_metadata(file).metadata
            if count := sum(key.startswith(f"{MANIFESTS_KEY}.".encode()) for key in stored):
                lists = (stored[f"{MANIFESTS_KEY}.{n}".encode()] for n in range(1, count + 1))
                return b"[%s]" % b",".join(each[1:-1] for each in lists)
            return bytes(stored.get(MANIFEST_KEY.encode()) or stored[MANIFESTS_KEY.encode()])
    from asammdf import MDF

    with MDF(path) as mdf:
        return bytes(mdf.extract_attachment(0)[0])
