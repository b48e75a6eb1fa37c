"""Starts runners from an image of one that had only just started, which spares each the loading of libc."""

import os
import resource
from contextlib import closing, suppress
from pathlib import Path

from convoy.errors import ConvoyError, Refused
from convoy.fmi.runner import channel, faults, first_use, guard, image, process, purity, script
from convoy.fmi.runner.own_folder import Checksums
from convoy.fmi.runner.process import Runner


def _setting() -> object:
    """What a start depends on, besides files."""
    return os.getpid(), resource.getrlimit(resource.RLIMIT_STACK), os.environ._data.copy()  # type: ignore[attr-defined]


class _Blank:
    """Such an image. Unlike a restored runner, one that is made from it has an identity of its own."""

    def __init__(self, runner: Runner, is_watched: bool) -> None:
        """Raises NoImage and OSError."""
        self._setting = _setting()
        self._file = os.fdopen(process.memory_file(image.BLANK.encode()), "rb")
        path, checksums = Path(f"/proc/{os.getpid()}/fd/{self._file.fileno()}"), Checksums()
        image.write(runner, checksums, b"", path, stays_here=True)
        contents = image.read(path)
        self._libraries = [process.PROGRAM if each == script.PROGRAM else each for each in contents.checksums]
        self._states = self._present_states()
        if b" (deleted)\n" in Path(f"/proc/{runner.pid}/maps").read_bytes():
            raise image.NoImage("a library has just been replaced")
        self._thread_id_at = None if is_watched else image.thread_id_address(runner, contents)
        self._is_watched = is_watched
        self._plans = {traps: self._plan(contents, path, is_watched, traps) for traps in {False, is_watched}}

    @staticmethod
    def _plan(contents: image.Contents, path: Path, is_watched: bool, traps_cpuid: bool) -> bytes:
        plan = script.Script(purity.FILTER * is_watched + guard.FILTER)
        image.plan_blank_memory(plan, contents.regions, path)
        image.plan_kernel(plan, contents.kernel)
        plan.call("chdir", script.FOLDER)
        faults.set_traps(plan, has_cpuid=not traps_cpuid)
        return plan.finish(contents.entry)

    def _present_states(self) -> list[tuple[int, int]]:
        return [(each.st_ino, each.st_ctime_ns) for each in map(os.stat, self._libraries)]

    def start(self, folder: Path, traps_cpuid: bool) -> Runner | None:
        """None if a runner that began afresh would now be another, as after an update of libc."""
        with suppress(OSError, channel.Died):
            if self._setting == _setting() and self._states == self._present_states():
                runner = Runner(
                    folder, self._plans[traps_cpuid and self._is_watched], is_watched=self._is_watched
                )
                with runner.ending_on_error():
                    if self._thread_id_at:
                        with open(f"/proc/{runner.pid}/mem", "r+b", 0) as memory:
                            os.pwrite(memory.fileno(), runner.pid.to_bytes(4, "little"), self._thread_id_at)
                    if self._states == self._present_states():
                        return runner
                runner.close()
        return None


_newest: dict[bool, _Blank] = {}  # by whether it is for watched runners


def start(folder: Path, is_watched: bool = False, traps_cpuid: bool = False) -> Runner:
    """As `process.start` does. Only a watched one traps `cpuid`. Any thread may call it."""
    is_watched = is_watched and not purity.hosts_obstacle()
    blank = _newest.get(is_watched)  # which keeps its file open, should another thread replace it
    if blank and (runner := blank.start(folder, traps_cpuid)):
        return runner
    if is_watched:
        with first_use.in_turn(), suppress(ConvoyError, OSError):
            if _newest.get(is_watched) is blank:
                with closing(process.start(folder, is_watched)) as first:
                    _newest[is_watched] = _Blank(first, is_watched)
        blank = _newest.get(is_watched)
        return (blank and blank.start(folder, traps_cpuid)) or start(folder)
    runner = process.start(folder)
    with runner.ending_on_error(), suppress(image.NoImage, Refused, OSError):
        _newest[is_watched] = _Blank(runner, is_watched)
    return runner
