"""A group whose whole state is in a runner's memory and folder, so that its snapshots are exact images."""

from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from convoy.errors import Refused
from convoy.fmi.package.model import Model
from convoy.fmi.run import state
from convoy.fmi.run.group import Group
from convoy.fmi.run.homes import InRunner
from convoy.fmi.run.loop import DONE
from convoy.fmi.runner import image
from convoy.fmi.runner.guard import Uncontained
from convoy.fmi.runner.image import Contents, NoImage
from convoy.fmi.runner.own_folder import Checksums
from convoy.scenario.model.plan import GroupSpec
from convoy.scenario.semantics.initialisation import Care


class _Note(msgspec.Struct, array_like=True):
    """What an image keeps for its group."""

    identity: bytes
    step: int
    input_sum: int
    memory_note: int | None


class _Bare(InRunner):
    """Obeys no command until it is restored. An image has all that those would have made."""

    _is_restored = False

    def ask(self, command: bytes, takes_long: bool, /, *fds: int) -> bytes:
        return super().ask(command, takes_long, *fds) if self._is_restored else DONE

    def restore(self, path: Path, contents: Contents) -> None:
        super().restore(path, contents)
        self._is_restored = True


class ContainedGroup(Group):
    """Any call that runs its models can also raise guard.Uncontained or channel.Died. It is then gone."""

    has_images = True

    def __init__(
        self,
        spec: GroupSpec,
        models: Sequence[Model],
        work_dir: Path,
        progress_fd: int | None = None,
        care: Care | None = None,
        first_index: int = 0,
        is_bare: bool = False,
    ) -> None:
        """A bare one has its files laid out, but loads no model. It can only `restore`."""
        self._progress_fd = -1 if progress_fd is None else progress_fd
        is_watched = all(model.is_pure for model in models)
        self._home = (_Bare if is_bare else InRunner)(work_dir, self._progress_fd, is_watched)
        try:
            super().__init__(spec, models, self._home, progress_fd, care, first_index)
        except BaseException:
            self._home.runner.close()
            raise

    @property
    def purity_problem(self) -> str | None:
        return self._home.runner.purity.problem

    def memory_sum(self) -> int | None:
        with suppress(NoImage, OSError):
            return image.memory_sum(self._home.runner, Checksums())
        return None

    def save(self, path: Path) -> int:
        try:
            note = _Note(state.identity(self._spec), self.step, self.input_sum, self.memory_note)
            self._home.write_image(msgspec.msgpack.encode(note), path)
        except NoImage as error:
            raise state.Unsaved(f"no image was taken at step {self.step}: {error}") from None
        return path.stat().st_size

    def restore(self, path: Path) -> None:
        contents = self._home.read_image(path)
        note = msgspec.msgpack.decode(contents.note, type=_Note)
        if note.identity != state.identity(self._spec):
            raise Refused(f"{path}: this is not an image of this group")
        self._scouts.drop()
        self._home.restore(path, contents)
        self._loop.step, self.input_sum, self.memory_note = note.step, note.input_sum, note.memory_note
        self._loop.share_progress(self._progress_fd)

    def close(self) -> None:
        self._scouts.close()
        with suppress(Uncontained):  # no row can depend on that any more
            if self.pid:
                self._loop.close()
        self._home.runner.close()
