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
from convoy.fmi.runner.guard import Uncontained
from convoy.fmi.runner.image import NoImage
from convoy.scenario.model.plan import GroupSpec
from convoy.scenario.semantics.initialisation import Care


class ContainedGroup(Group):
    """Any call that runs its models can also raise guard.Uncontained or process.Died. It is then gone."""

    has_images = True

    def __init__(
        self,
        spec: GroupSpec,
        models: Sequence[Model],
        work_dir: Path,
        progress_fd: int | None = None,
        care: Care | None = None,
        first_index: int = 0,
    ) -> None:
        self._progress_fd = -1 if progress_fd is None else progress_fd
        self._home = InRunner(work_dir, self._progress_fd)
        try:
            super().__init__(spec, models, self._home, progress_fd, care, first_index)
        except BaseException:
            self._home.runner.close()
            raise

    @property
    def pid(self) -> int:
        """Of its runner, or 0 once that has ended. A restore changes it."""
        return self._home.runner.pid

    def save(self, path: Path) -> int:
        try:
            self._home.write_image(
                msgspec.msgpack.encode((state.identity(self._spec), self.step, self.input_sum)), path
            )
        except NoImage as error:
            raise state.Unsaved(f"no image was taken at step {self.step}: {error}") from None
        return path.stat().st_size

    def restore(self, path: Path) -> None:
        contents = self._home.read_image(path)
        identity, step, input_sum = msgspec.msgpack.decode(contents.note, type=tuple[bytes, int, int])
        if identity != state.identity(self._spec):
            raise Refused(f"{path}: this is not an image of this group")
        self._scouts.drop()
        self._home.restore(path, contents)
        self._loop.step, self.input_sum = step, input_sum
        self._loop.share_progress(self._progress_fd)

    def close(self) -> None:
        self._scouts.close()
        with suppress(Uncontained):  # no row can depend on that any more
            if self.pid:
                self._loop.close()
        self._home.runner.close()
