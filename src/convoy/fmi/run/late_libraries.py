"""Judges the names of the host's libraries that a model opens as it runs, and that no probe has seen."""

import os
import sys
from collections.abc import Iterable
from fnmatch import fnmatch
from pathlib import Path

from convoy.fmi.package import symbols
from convoy.fmi.package.model import Model
from convoy.fmi.run.homes import Home
from convoy.fmi.sandbox import host_libraries


class LateLibraries:
    """Those of one process. Only a model that has a process to itself can open any."""

    def __init__(self, models: Iterable[Model], home: Home) -> None:
        self._models = [model for model in models if model.own_process]
        self._home = home
        self._loads = home.count_loads()
        self._judged = symbols.mapped(home.pid) if self._models else set()
        self._judged.update(
            os.path.realpath(path)
            for each in self._models
            for path, stamp in each.host_libraries.items()
            if stamp
        )

    def check(self) -> None:
        """Call it before anyone hears a row. A name in doubt ends this process, as in the loader."""
        if not self._models or self._loads == (loads := self._home.count_loads()):
            return
        new = symbols.mapped(self._home.pid) - self._judged
        self._loads, self._judged = loads, self._judged | new
        opened = [path for path in host_libraries.foreign(new, ()) if not fnmatch(path, "*/unit-*/fmu/*")]
        for model in self._models if any(symbols.shares_a_name(Path(path)) for path in opened) else ():
            try:
                symbols.check(Path(model.folder), Path(model.folder, model.binary.path), opened)
            except ValueError as doubt:
                print(f"\n{doubt}", file=sys.stderr, flush=True)
                os._exit(symbols.UNBOUND_STATUS)
