"""Keeps what a process's models write, at fixed paths too, from every other process that runs models."""

import os
import sys
import tempfile
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path

import convoy
from convoy.fmi import _native
from convoy.fmi.package.model import Model
from convoy.fmi.sandbox import landlock, namespaces
from convoy.fmi.sandbox.isolate import HOME_TEMPLATE

_TEMPORARY = ("/tmp", "/var/tmp")
_SEARCH_PATHS = ("PATH", "LD_LIBRARY_PATH", "LD_PRELOAD", HOME_TEMPLATE)


def confine(folder: Path, models: Collection[Model], also_writable: Iterable[Path] = ()) -> None:
    """From now on, this process and its children write only to `folder` and the models' shared paths.

    Every process that runs models calls this once, before it has a second thread. Raises OSError.
    """
    shared = (path for model in models for path in model.shared_paths)
    # A damaged original is mended in its folder. No model is told of that, and every copy is verified.
    writable = _spellings([folder, *also_writable, *shared, *(model.folder for model in models)])
    if not namespaces.refusal():
        private = {
            path: tempfile.mkdtemp(prefix="tmp-", dir=folder)
            for path in sorted(set(map(os.path.realpath, _spellings(_TEMPORARY))))
            if not namespaces.is_within(path, writable)
        }
        namespaces.enter(private, writable, _left_in_sight(models))
        for shown, kept in private.items():
            _native.allow_moves(os.fsencode(shown), os.fsencode(kept))
    elif landlock.version():
        landlock.restrict(writable)


def is_private(path: str, model: Model) -> bool:
    """Whether each instance has a file of its own at this real path, whatever the host has there."""
    if not namespaces.is_within(path, _covered()) or namespaces.refusal():
        return False
    return not namespaces.is_within(path, [*_spellings(model.shared_paths), *_left_in_sight([model])])


def needs_own_keys(model: Model) -> bool:
    """Whether `confine` leaves it the machine's System V IPC, though its owner has not shared that."""
    is_shared = os.path.realpath(namespaces.MEMORY_FOLDER) in _spellings(model.shared_paths)
    return bool(namespaces.refusal()) and not is_shared


def shortfall() -> str | None:
    """What `confine` cannot do on this machine, in words for its owner."""
    if not (refusal := namespaces.refusal()):
        return None
    why = f"mount namespaces are refused here ({refusal})"
    if landlock.version():
        return (
            f"{why}, so instances get no /tmp, /var/tmp or /dev/shm of their own, and a model that must "
            "write there fails. Landlock stops writes outside their folders, but not changes of a file's "
            "mode or times"
        )
    return f"{why} and there is no Landlock, so instances that write to a fixed path share it"


def _covered() -> set[str]:
    return _spellings([*_TEMPORARY, namespaces.MEMORY_FOLDER])


def _left_in_sight(models: Collection[Model]) -> list[str]:
    """What lies in the covered folders, but must still be read."""
    covered = _covered()
    needed = _spellings([*_installed(), *(model.stock.archive for model in models)]) - covered
    return [path for path in needed if namespaces.is_within(path, covered)]


def _installed() -> Iterator[str]:
    """Where the code lies that a process may yet load, and what it copies."""
    yield from (sys.prefix, sys.base_prefix, *sys.path, *convoy.__path__)
    for name in _SEARCH_PATHS:
        yield from os.environ.get(name, "").split(":")


def _spellings(paths: Iterable[Path | str]) -> set[str]:
    """Those that exist, with and without their links."""
    present = [path for path in paths if os.path.exists(path)]
    return {*map(os.path.abspath, present), *map(os.path.realpath, present)}
