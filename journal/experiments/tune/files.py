# Runs at commit e58d9716, as src/convoy/client/tuning/files.py.
"""Copies of scenario files with a `[tuning]` at their end. Their comments and layout stay."""

import os
from collections.abc import Collection, Iterator, Mapping, MutableMapping, Sequence
from pathlib import Path
from typing import Any

import msgspec
import tomlkit

from convoy.client.base.files import atomic
from convoy.errors import Refused
from convoy.scenario.model import limits, toml_file
from convoy.scenario.model.tuning import Tuning
from convoy.scenario.read.sweep import named_by_path
from convoy.text import printable


def require_writable(sources: Sequence[Path], folder: Path) -> None:
    """Before any time is spent on pilots."""
    read, by_name = set(), dict[str, Path]()
    for source in sources:
        document = toml_file.parse(source)
        bases = [toml_file.beside(source, document["base"])] if "base" in document else []
        for path in source, *bases:
            if "tuning" in toml_file.parse(path):
                raise Refused(f"{path}: is tuned already; tune the original, or remove its [tuning]")
            read.add(path.resolve())
        if by_name.setdefault(source.name, source) != source:
            raise Refused(f"{source} and {by_name[source.name]} would be one file in {folder}; rename one")
    for name in by_name:
        if (folder / name).resolve() in read or (folder / name).is_dir():
            raise Refused(f"{folder / name}: would be overwritten; give -o another folder")
    nearest = next(each for each in (folder.absolute(), *folder.absolute().parents) if each.exists())
    if not (nearest.is_dir() and os.access(nearest, os.W_OK | os.X_OK)):
        raise Refused(f"{folder}: is no folder that can be written")


def read(source: Path) -> str:
    return toml_file.read_bytes(source, limits.TOML_BYTES).decode("utf-8-sig").replace("\r\n", "\n")


def write(source: Path, text: str, folder: Path, tables: Collection[str], ending: str) -> Path:
    """`text` is what the source held when it was loaded. Its paths lead to the same files from the folder."""
    document, tables = tomlkit.parse(text), {name.casefold() for name in tables}
    before = [str(files[place]) for files, place in _grid_paths(document, tables)]
    for holder, key in _paths(document, tables):
        name = (
            str(holder[key]).replace("\\", "/") if isinstance(key, int) else str(holder[key])
        )  # as in a sweep
        if not os.path.isabs(os.path.expanduser(name)):
            file = source.parent / name
            holder[key] = os.path.relpath(file.parent.resolve() / file.name, folder.resolve())
    if named_by_path(before) or "named_as" in document.get("sweep", {}):
        earlier, names = document["sweep"].pop("named_as", {}), tomlkit.inline_table()
        for old, (files, place) in zip(before, _grid_paths(document, tables), strict=True):
            name = str(earlier.get(old, old))
            while names.get(str(files[place]), name) != name:  # each spelling of a file needs its own key
                files[place] = f"./{files[place]}"
            names[str(files[place])] = name
        document["sweep"]["named_as"] = names
    with atomic(folder / source.name) as scratch:
        scratch.write_text(f"{tomlkit.dumps(document).rstrip()}\n\n{ending}", encoding="utf-8")
    return folder / source.name


def table(tuning: Tuning, comments: Sequence[str]) -> str:
    """Units first, and then inputs, each on a line."""
    lines = [*(f"# {printable(comment)}" for comment in comments), "[tuning]"]
    for name in sorted(tuning, key=lambda name: (tuning[name].step is None, name)):
        values = ", ".join(f"{key} = {value!r}" for key, value in msgspec.to_builtins(tuning[name]).items())
        lines.append(f"{tomlkit.key(name).as_string()} = {{ {values} }}")
    return "\n".join(lines) + "\n"


def _grid_paths(document: Mapping[str, Any], tables: Collection[str]) -> Iterator[tuple[Any, str | int]]:
    only_grid = {"sweep": {"grid": document.get("sweep", {}).get("grid", {})}}
    return _paths(only_grid, tables)


def _paths(document: MutableMapping[str, Any], tables: Collection[str]) -> Iterator[tuple[Any, str | int]]:
    """Each table or list that holds a file's name, with its key there."""
    sweep = document.get("sweep", {})
    for holder, key in (
        (document, "base"),
        (sweep, "cases"),
        *((t, "file") for t in document.get("tables", {}).values()),
    ):
        if key in holder:
            yield holder, key
    for entry, wanted in (
        (sweep.get("grid", {}), "file"),
        (sweep.get("sample", {}).get("draw", {}), "file.values"),
    ):
        for name, files in _dotted(entry):
            owner, _, rest = name.casefold().partition(".")
            if owner in tables and rest == wanted:
                yield from ((files, place) for place in range(len(files)))


def _dotted(table: Mapping[str, Any]) -> Iterator[tuple[str, Any]]:
    """The document's own values, so that they can be changed, by their dotted names."""
    for name, value in table.items():
        if isinstance(value, Mapping):
            yield from ((f"{name}.{rest}", each) for rest, each in _dotted(value))
        else:
            yield name, value
