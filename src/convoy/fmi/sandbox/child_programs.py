"""Ends the programs that a model has started, once the process that ran the model is gone.

They are known by a mark that every child inherits, even one that leaves its process group, clears its
environment or loses its parent: the soft limit on file locks, which Linux has not enforced since 2.4.25.
The mark's high bits name a *family*, such as all the workers of one agent, and the rest is a member's pid.
One that sets this limit anew is known by its root folder, which confinement.py gives each instance.
"""

import os
import resource
import select
import signal
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from pathlib import Path

import xxhash

from convoy.fmi.sandbox import mounts
from convoy.fmi.sandbox.namespaces import call

_RLIMIT_LOCKS, _SET_CHILD_SUBREAPER = 10, 36
_PID_BITS, _FAMILY_BITS = 22, 40


def family_of(folder: Path) -> int:
    """Of the processes that work in this folder, now or in an earlier life of their parent."""
    above = folder.parent.stat()
    name = b"%d %d %s" % (above.st_dev, above.st_ino, os.fsencode(folder.name))
    return 1 << _FAMILY_BITS | xxhash.xxh3_64_intdigest(name) % (1 << _FAMILY_BITS)


def join(family: int) -> None:
    """Marks this process, and all that it will start."""
    _mark_anew(os.getpid(), family)


def spare() -> None:
    """`end` then kills neither this process nor its children, which must soon end by themselves."""
    mark = resource.getrlimit(_RLIMIT_LOCKS)[0]
    resource.setrlimit(_RLIMIT_LOCKS, (mark, mark))


def adopt_orphans() -> None:
    """So that this process hears of the end of its children's daemons too."""
    call("prctl", _SET_CHILD_SUBREAPER, 1, 0, 0, 0)


def end(family: int, members: Collection[int] | None = None, folders: Iterable[Path] = ()) -> set[int]:
    """Kills the processes with these pids, or all the family's, and whatever they started. Gives them all.

    `folders` are those that they were given to work in.
    """
    killed, roots = {os.getpid()}, _roots(folders)
    # One may have forked meanwhile.
    while found := (_marked(family, members) | (confined := _confined_to(roots))) - killed:
        for pid in found:
            with suppress(ProcessLookupError, PermissionError):
                if pid in confined:
                    _mark_anew(pid, family)  # so that its end is awaited
                os.kill(pid, signal.SIGCONT if pid not in confined and _is_spared(pid) else signal.SIGKILL)
        killed |= found
    return killed - {os.getpid()}


def bury(folder: Path) -> None:
    """Ends its family, and waits until all those processes have ended."""
    for pid in end(family := family_of(folder), folders=[folder]):
        with suppress(OSError), open(os.pidfd_open(pid), "rb", buffering=0) as process:
            if family_by_pid(pid) == family:  # the number may have gone to another
                ended = select.poll()
                ended.register(process, select.POLLIN)
                ended.poll()


def are_gone(family: int, pids: Collection[int]) -> bool:
    """A killed process keeps its files and locks for as long as it takes to give back its memory."""
    return all(family_by_pid(pid) != family for pid in pids)


def family_by_pid(pid: int) -> int | None:
    return _mark(pid) >> _PID_BITS or None


def _mark(pid: int) -> int:
    """0 if it has none."""
    try:
        mark = resource.prlimit(pid, _RLIMIT_LOCKS)[0]
    except (ProcessLookupError, PermissionError):
        return 0
    return mark if mark >> _PID_BITS >> _FAMILY_BITS == 1 else 0


def _is_spared(pid: int) -> bool:
    mark, most = resource.prlimit(pid, _RLIMIT_LOCKS)
    return mark == most


def _mark_anew(pid: int, family: int) -> None:
    with suppress(ValueError, PermissionError):  # someone has set a hard limit, or it has another user
        most = resource.prlimit(pid, _RLIMIT_LOCKS)[1]
        resource.prlimit(pid, _RLIMIT_LOCKS, (family << _PID_BITS | pid, most))


def _pids() -> Iterator[int]:
    with suppress(OSError):  # with no file to spare, its caller must still go on
        yield from map(int, filter(str.isdigit, os.listdir("/proc")))


def _identity(path: Path | str, follows_link: bool) -> tuple[int, int] | None:
    with suppress(OSError):
        found = os.stat(path, follow_symlinks=follows_link)
        return found.st_dev, found.st_ino
    return None


def _roots(folders: Iterable[Path]) -> dict[tuple[int, int], Path]:
    with suppress(OSError):
        paths = (path for each in folders for path in (each / "root", *each.glob("process-*/root")))
        return {found: path for path in paths if (found := _identity(path, follows_link=False))}
    return {}


def _confined_to(roots: dict[tuple[int, int], Path]) -> set[int]:
    if not roots:
        return set()
    sources = set(_sources(roots.values()))

    def is_confined(pid: int) -> bool:
        found = _identity(f"/proc/{pid}/root", follows_link=True)
        return found in roots if found else _source_of_root(pid) in sources

    return set(filter(is_confined, _pids()))


def _sources(folders: Iterable[Path]) -> Iterator[tuple[str, Path]]:
    """As a mount of each would name it."""
    with suppress(OSError):
        for folder in folders:
            path = folder.parent.resolve() / folder.name
            if mount := mounts.holding(str(path)):
                yield mount.device, mount.source / path.relative_to(mount.point)


def _source_of_root(pid: int) -> tuple[str, Path] | None:
    """This is slower than its link, but needs neither the right to trace it nor its first thread."""
    with suppress(OSError, IndexError):
        found = mounts.of(f"{pid}/task/{os.listdir(f'/proc/{pid}/task')[-1]}")
        return next(((each.device, Path(each.source)) for each in found if each.point == "/"), None)
    return None


def _marked(family: int, members: Collection[int] | None) -> set[int]:
    return {
        pid
        for pid in _pids()
        if (mark := _mark(pid)) >> _PID_BITS == family
        and (members is None or mark % (1 << _PID_BITS) in members)
    }
