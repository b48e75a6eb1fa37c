"""Gives each PythonFMU unit of a process its own Python modules.

Such a unit imports its code by name into this interpreter. So two instances would share their globals, and
of two models that both have a `model.py`, the second would silently run the first one's. Only one unit's
modules are therefore in `sys.modules` at a time: those of the last that was created or imported something.
"""

import builtins
import importlib
import os
import sys
from pathlib import Path
from types import ModuleType
from typing import Any

_STATEFUL = {"random"}  # of the standard library, with globals that models do rely on
_plain_import = builtins.__import__

RandomState = tuple[int, tuple[int, ...], float | None]


class Modules:
    """The modules that belong to one unit."""

    def __init__(self, resources: Path) -> None:
        self._resources = str(resources).lstrip("/")
        self._entries: list[str] = []  # of sys.path, as the unit spelt them
        self.modules: dict[str, ModuleType] = {}

    def step_aside(self) -> None:
        self._entries = [each for each in sys.path if self._owns(each)]
        sys.path[:] = [each for each in sys.path if each not in self._entries]
        files = {name: self._file(module) for name, module in list(sys.modules.items())}
        # A package with compiled parts can seldom be loaded twice.
        compiled = {name.partition(".")[0] for name, file in files.items() if file.endswith(".so")}
        own = [name for name, file in files.items() if file and name.partition(".")[0] not in compiled]
        own += _STATEFUL & sys.modules.keys() - set(own)
        self.modules = {name: sys.modules.pop(name) for name in own}

    def step_in(self) -> None:
        sys.path[:0] = self._entries
        sys.modules.update(self.modules)

    def random_state(self) -> RandomState | None:
        """Of its `random`, if that has been imported."""
        module = (sys.modules if self is _current else self.modules).get("random")
        return module.getstate() if module else None

    def set_random_state(self, state: RandomState) -> None:
        if self is not _current:
            _switch_to(self)
        importlib.import_module("random").setstate(state)

    def _owns(self, entry: str) -> bool:
        return (os.path.normpath(entry).lstrip("/") + "/").startswith(self._resources + "/")

    def _file(self, module: ModuleType) -> str:
        """Where it came from, if from this unit's resources. A namespace package has only a folder."""
        names = getattr(module, "__dict__", {})
        file = names.get("__file__") or next(iter(getattr(names.get("__path__"), "_path", ())), "")
        return file if isinstance(file, str) and file.startswith(tuple(self._entries)) else ""


_current: Modules | None = None
_by_globals: dict[int, Modules] = {}


def is_python_model(resources: Path) -> bool:
    return (resources / "slavemodule.txt").is_file()


def prepare(resources: Path) -> Modules | None:
    """Call it before a unit is instantiated. It does nothing for other exporters' models."""
    if not is_python_model(resources):
        return None
    if _current:
        builtins.__import__ = _import
    _switch_to(unit := Modules(resources))
    return unit


def _switch_to(unit: Modules) -> None:
    global _current
    if _current:
        _current.step_aside()
        _by_globals.update({id(vars(module)): _current for module in _current.modules.values()})
    _current = unit
    unit.step_in()


def _import(name: str, globals: Any = None, *arguments: Any, **keywords: Any) -> ModuleType:
    unit = _by_globals.get(id(globals))
    if unit and unit is not _current:
        _switch_to(unit)
    return _plain_import(name, globals, *arguments, **keywords)
