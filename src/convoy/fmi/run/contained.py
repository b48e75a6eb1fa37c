"""A group whose whole state is in a runner's memory and folder, so that its snapshots are exact images."""

from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec

from convoy.errors import Refused
from convoy.fmi.package.model import Model
from convoy.fmi.run import leave, state
from convoy.fmi.run.assemble import set_events
from convoy.fmi.run.group import Group
from convoy.fmi.run.homes import InRunner
from convoy.fmi.run.loop import Attended, move_loop, set_date
from convoy.fmi.runner import image, purity
from convoy.fmi.runner.guard import Uncontained
from convoy.fmi.runner.image import NoImage
from convoy.fmi.sandbox.python_models import is_python_model
from convoy.scenario.model.plan import GroupSpec
from convoy.scenario.semantics.initialisation import Care
from convoy.wire.formats.trails import Trail


def obstacle(model: Model) -> str | None:
    """Why it is not even tried in a runner."""
    if is_python_model(Path(model.folder, "resources")):
        return "it runs in Python"
    if model.binary.is_for_windows:
        return model.own_process
    return leave.runner_obstacle(model)


class _Note(msgspec.Struct, array_like=True):
    """What an image keeps for its group."""

    identity: bytes
    step: int
    input_sum: int
    memory_note: int | None = None  # only 0.6.0 wrote these two
    memory_sum: int | None = None
    trail: Trail = ()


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
        line: int = 0,
        is_moved: bool = False,
        leap_s: float | None = None,
    ) -> None:
        """A bare one has its files laid out, but loads no model. It can only `restore`.

        A probe may have each step move the clock by `leap_s`.
        """
        guarded = list(map(leave.guarded_inputs, spec.units, models))
        date = care.date if care else None
        self._last_step = care.last_step if care else 0
        is_told = bool(care and care.told_stop) or any(unit.needs_stop for unit in spec.units)
        self._setting = msgspec.msgpack.encode((guarded, date, self._last_step * is_told))
        self._progress_fd = -1 if progress_fd is None else progress_fd
        is_watched = all(model.is_pure for model in models)
        traps_cpuid = is_watched and any(map(purity.may_use_cpuid, models))
        self._home = InRunner(
            work_dir, self._progress_fd, is_watched, is_bare, date, first_index, line, traps_cpuid
        )
        try:
            if is_moved:
                move_loop(self._home)
            if date:
                set_date(self._home, date, leap_s or spec.step_s)
            super().__init__(spec, models, self._home, progress_fd, care, first_index)
        except BaseException:
            self._home.close()
            raise

    @property
    def purity_problem(self) -> str | None:
        return self._home.runner.purity.problem if self._home.runner else "it has not been restored"

    def attend(self, bell_fd: int, most_steps: int) -> Attended | None:
        """As `advance`, for the steps that come to its mailbox. None if a scout must follow them."""
        if self._scouts.process or self.failure:
            return None
        attended = self._loop.attend(partial(self._home.attend, bell_fd), most_steps)
        failure = self._loop.failure()
        self._watch.check(has_failed=bool(failure))
        if failure:
            self._fail(*failure)
        return attended

    def memory_sum(self) -> int | None:
        with suppress(NoImage, OSError):
            return self._home.memory_sum()
        return None

    def _identity(self, step: int) -> bytes:
        """All but its inputs on which its state at that step depends."""
        return state.identity(self._spec.up_to(step)) + self._setting

    def save(self, path: Path) -> int:
        try:
            note = _Note(self._identity(self.step), self.step, self.input_sum, trail=self.trail)
            self._home.write_image(msgspec.msgpack.encode(note), path)
        except NoImage as error:
            raise state.Unsaved(f"no image was taken at step {self.step}: {error}") from None
        return path.stat().st_size

    def restore(self, path: Path) -> None:
        contents = image.read(path)
        note = msgspec.msgpack.decode(contents.note, type=_Note)
        if note.identity != self._identity(note.step):
            raise Refused(f"{path}: this is not an image of this group under its present date and `paths`")
        self._scouts.drop()
        self._home.restore(path, contents)
        if not self.purity_problem and contents.memory_sum != self._home.memory_sum():
            raise Refused(f"{path}: the restored memory is not that of which the image was taken")
        self._loop.step, self.input_sum, self.trail = note.step, note.input_sum, note.trail
        self._loop.share_progress(self._progress_fd)
        with self._loop.gathering():  # the image may be of another run
            self._loop.set_last_step(self._last_step)
            set_events(self._loop, self._members, replaces=True)

    def close(self) -> None:
        self._scouts.close()
        with suppress(Uncontained):  # no row can depend on that any more
            if self.pid:
                self._loop.close()
        self._home.close()
