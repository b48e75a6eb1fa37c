"""The places in which a group's models can live: this process, a runner, or Wine."""

import os
import shutil
import tempfile
from collections.abc import Callable, Sequence
from functools import cached_property
from pathlib import Path
from typing import Protocol

from convoy.fmi import _native
from convoy.fmi.package import checksums
from convoy.fmi.package.model import Model
from convoy.fmi.run import progress
from convoy.fmi.run.loop import DONE, Process
from convoy.fmi.runner import image, ready, script
from convoy.fmi.runner.guard import Uncontained
from convoy.fmi.runner.own_folder import Checksums
from convoy.fmi.runner.process import Runner
from convoy.fmi.sandbox import confinement, instance_files, isolate, namespaces, python_models
from convoy.fmi.sandbox.isolate import UnitFiles
from convoy.fmi.wine.process import WineRunner


class Home(Process, Protocol):
    """Where a loop lives, and the files of its units."""

    @property
    def pid(self) -> int: ...

    def unit_files(self, model: Model) -> UnitFiles:
        """Lays out one more unit's files, and gives them the names by which its process knows them."""

    def count_loads(self) -> int:
        """It grows whenever a library of the host's may have been loaded."""


class ThisProcess:
    """Its caller confines it first, unless the models can reach nothing."""

    progress_address = 0

    def __init__(self, work_dir: Path) -> None:
        self._work_dir = work_dir
        self.pid = os.getpid()
        self.ask: Callable[..., bytes] = _native.Resident().ask

    def unit_files(self, model: Model) -> UnitFiles:
        own = isolate.unit_files(model, self._work_dir)
        python_models.prepare(own.resources)
        return own

    def count_loads(self) -> int:
        return _native.count_loads()


class UnderWine:
    """For one Windows unit. Its caller confines this process first, and Wine inherits that."""

    progress_address = 0

    def __init__(self, work_dir: Path, model: Model, progress_fd: int) -> None:
        self._progress_fd = progress_fd
        with progress.noting_full_disk(progress_fd):
            self._own = isolate.unit_files(model, work_dir)
            self._runner = WineRunner(self._own.folder, self._own.library)
        self.pid = self._runner.pid
        self._loads = 0

    def ask(self, command: bytes, takes_long: bool, /, *fds: int) -> bytes:
        if self._progress_fd >= 0:
            progress.sign(self._progress_fd, self.pid)
        self._loads += not takes_long  # so Wine's files are looked at after each call but a block of steps
        return self._runner.ask(command, *fds)

    def unit_files(self, model: Model) -> UnitFiles:
        return self._own

    def count_loads(self) -> int:
        return self._loads


def for_open(work_dir: Path, models: Sequence[Model], progress_fd: int) -> Home:
    """For a group that is not contained."""
    _native.note_steps_from(progress_fd)
    if not any(model.binary.is_for_windows for model in models):
        return ThisProcess(work_dir)
    (model,) = models
    return UnderWine(work_dir, model, progress_fd)


class InRunner:
    """It needs no confinement, as the guard allows nothing by which it could reach another instance."""

    progress_address = script.PROGRESS_AT

    def __init__(
        self,
        work_dir: Path,
        progress_fd: int,
        is_watched: bool,
        is_bare: bool,
        date: int | None,
        first_index: int,
        line: int,
        traps_cpuid: bool,
    ) -> None:
        """A bare one has no runner until it is restored. An image has all that commands would have made."""
        self._work_dir = work_dir
        self._progress_fd = progress_fd
        self._date = date
        self._first_index = first_index  # a folder is named by its unit's place in the whole group
        self._checksums = Checksums()
        self._line, self._traps_cpuid = line, traps_cpuid
        self._models: list[Model] = []
        self._circles: list[str] = []
        self._folder = self._new_folder()
        self.runner = None if is_bare else ready.start(self._folder, is_watched, traps_cpuid)

    @property
    def pid(self) -> int:
        return self.runner.pid if self.runner else 0

    def _new_folder(self) -> Path:
        return Path(tempfile.mkdtemp(prefix="runner-", dir=self._work_dir))

    def ask(self, command: bytes, takes_long: bool, /, *fds: int) -> bytes:
        if not self.runner:
            return DONE
        if self._progress_fd >= 0:  # the agent watches the runner that was asked last, and its worker
            progress.sign(self._progress_fd, self.runner.pid)
        return self.runner.ask(command, *fds)

    def attend(self, bell_fd: int, command: bytes) -> bytes:
        assert self.runner
        progress.sign(self._progress_fd, self.runner.pid)
        return self.runner.attend(command, bell_fd, lambda: progress.disturb_mailbox(self._progress_fd))

    def unit_files(self, model: Model) -> UnitFiles:
        # Lines share nothing that could be damaged, and ld.so would load one file only once.
        self._circles.append(f"{self._line}-{sum(each.folder == model.folder for each in self._models)}")
        self._models.append(model)
        if self.runner:
            self._brief(self.runner)
        name = f"unit-{self._first_index + len(self._models)}"
        own = isolate.lay_out_unit(model, self._folder / name, len(self._models) > 1, self._circles[-1])
        for file in model.stock.files:
            path, known = f"{name}/fmu/{file.path}", (file.size_bytes, file.checksum)
            found = os.stat(f"{self._folder}/{path}")
            if not checksums.is_stamped(found, file):  # an edited library
                known = found.st_size, checksums.checksum(self._folder / path)
            self._checksums.pristine[path] = known
        shown = (script.shown(self._folder, each) for each in (own.folder, own.resources, own.library))
        folder, resources, library = map(Path, shown)
        return own._replace(folder=folder, resources=resources, library=library)

    def _brief(self, runner: Runner) -> None:
        runner.brief(self._is_hidden, self._date)
        runner.purity.files = self._checksums.pristine

    def _is_hidden(self, path: str) -> bool:
        """A model finds what it would find outside a runner. One that would be confined there is alone."""
        for shared in (each for model in self._models for each in model.access.shared_paths):
            if namespaces.is_within(path, [shared, os.path.realpath(shared)]):
                raise Uncontained(f"it looks into {shared}, which instances share")
        return self._is_private(path)

    @cached_property
    def _is_private(self) -> Callable[[str], bool]:
        return confinement.privacy(self._models[0])

    def count_loads(self) -> int:
        return self.runner.opened_files if self.runner else 0

    def memory_sum(self) -> int:
        assert self.runner
        return image.memory_sum(self.runner)

    def write_image(self, note: bytes, path: Path) -> None:
        assert self.runner
        image.write(self.runner, self._checksums, note, path)

    def restore(self, path: Path, contents: image.Contents) -> None:
        """Another runner takes this one's place."""
        old, folder = self.runner, self._new_folder() if self.runner else self._folder
        self.runner = image.restore(path, contents, self._folder, self._checksums, folder, self._traps_cpuid)
        self._folder = folder
        self._brief(self.runner)
        if old:
            old.close()
            shutil.rmtree(old.folder, ignore_errors=True)

    def close(self) -> None:
        if not self.runner:
            return
        is_untouched = self.pid and not self.runner.purity.problem
        self.runner.close()
        for at, model in enumerate(self._models if is_untouched else ()):
            instance_files.leave(
                model, self._folder / f"unit-{self._first_index + at + 1}", self._circles[at]
            )
