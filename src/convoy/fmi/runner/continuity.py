"""Lets a restored instance learn nothing from its host that an uninterrupted one could not have.

A question whose answer may have changed with the host is not answered: the instance is ended, and replays
from step 0. Its clocks are no such question, as they are in its memory (clock.c).
"""

import mmap
import os
import stat
from functools import cache

import xxhash
from msgspec import Struct

from convoy.errors import Refused
from convoy.fmi._native import cpuid
from convoy.fmi.package.checksums import MODIFIED_NS
from convoy.fmi.runner import bpf
from convoy.fmi.runner.own_folder import Checksums
from convoy.fmi.sandbox import trouble

# The order of a folder's entries follows the file system, and how they were made.
_OF_THE_HOST = ("sysinfo", "sched_getaffinity", "getcpu", "prlimit64", "getdents64")
_EVER_CHANGING = ("/proc/", "/sys/")
# From this size, some kernels and file systems move a mapping to where a huge page would begin.
ALIGNED_BYTES = (2 << 20) - mmap.PAGESIZE
_MAP_FIXED, _MREMAP_FIXED = 0x10, 2
_FIRST_LEAVES = 0, 1 << 30, 2 << 30  # of `cpuid`: basic, the hypervisor's and extended
_MOST_LEAVES, _MOST_PARTS = 48, 6
_MOST_FILES = 10_000
_CHANGED = (-1,)  # in place of the state of a file that is no longer as the instance first found it


class Broken(Exception):
    """Says what a restored instance was about to ask."""


class Readings(Struct, array_like=True):
    """What an instance may have learnt of its host, by the time of an image."""

    unused: dict[int, int]  # images of 0.6.0 have their clocks here
    files: dict[bytes, tuple[int, ...]] | None  # None if they are too many
    cpu: int  # a digest of what `cpuid` said where it was born
    kernel: str  # the release there


_NOTIFY, _LOW = bpf.give(bpf.NOTIFY), bpf.LOW_HALVES


def _lying_alike(readings: Readings) -> int:
    """A large mapping with one of these flags lies here as it would have there."""
    return _MAP_FIXED | mmap.MAP_ANONYMOUS * (readings.kernel == os.uname().release)


def filter_for(readings: Readings) -> bytes:
    """Goes before the guard's filter, which gets each call that this one does not send to the guard."""
    alike = _lying_alike(readings)
    moved = bpf.unless(bpf.has_bits(_LOW[3], _MREMAP_FIXED), bpf.from_size(2, ALIGNED_BYTES))
    return bpf.unless(
        bpf.IS_OURS,
        bpf.on(_OF_THE_HOST, _NOTIFY),
        bpf.on(["lseek"], bpf.when(bpf.at_least(_LOW[2], os.SEEK_DATA), _NOTIFY)),
        bpf.on(["mmap"], bpf.unless(bpf.has_bits(_LOW[3], alike), bpf.from_size(1, ALIGNED_BYTES))),
        b"" if alike & mmap.MAP_ANONYMOUS else bpf.on(["mremap"], moved),
    )


@cache
def this_cpu() -> int:
    """A digest of what `cpuid` says."""
    ranges = (range(first, cpuid(first, 0)[0] + 1)[:_MOST_LEAVES] for first in _FIRST_LEAVES)
    answers = [cpuid(leaf, part) for leaves in ranges for leaf in leaves for part in range(_MOST_PARTS)]
    return xxhash.xxh3_64_intdigest(str(answers).encode())


@cache
def can_trap_cpuid() -> bool:
    with open("/proc/cpuinfo") as lines:
        return " cpuid_fault" in next((line for line in lines if line.startswith("flags")), "")


def check(readings: Readings) -> None:
    """Raises Refused."""
    if readings.cpu != this_cpu() and not can_trap_cpuid():
        raise Refused("the image is from another kind of CPU, and this one cannot trap `cpuid`")


def _stamp(path: str) -> tuple[int, ...]:
    """Its mode, and of a plain file what else a change would show in. Raises OSError for a host's trouble."""
    try:
        found = os.stat(path)
    except OSError as error:
        if error.errno in trouble.ERRORS:
            raise
        return ()
    if stat.S_ISREG(found.st_mode) and not path.startswith(_EVER_CHANGING):
        return found.st_mode, found.st_mtime_ns, found.st_ctime_ns, found.st_ino, found.st_size
    return (found.st_mode,)


class Continuity:
    """Follows what one runner asks of its host."""

    def __init__(self, pid: int, before: Readings | None) -> None:
        """`before` is from the image, if the runner is a restored one."""
        self._pid, self._before, self._checksums = pid, before, Checksums()
        self._named: dict[str, tuple[int, ...]] = {}  # the host's files, as this process first found them

    def _state_of(self, path: str) -> tuple[int, ...]:
        state = stamp = _stamp(path)
        if len(stamp) > 1:
            state = (*stamp[:2], self._checksums.of(path)) if os.access(path, os.R_OK) else stamp[:2]
        return state if self._named.get(path, stamp) == _stamp(path) else _CHANGED

    def readings(self) -> Readings:
        """Legal between two commands."""
        files = self._before.files if self._before else {}
        if files is not None and len(files) + len(self._named) < _MOST_FILES:
            files = files | {os.fsencode(path): self._state_of(path) for path in self._named}
        else:
            files = None
        if self._before:
            return Readings({}, files, self._before.cpu, self._before.kernel)
        return Readings({}, files, this_cpu(), os.uname().release)

    def note_mapping(self, size_bytes: int, flags: int) -> None:
        """Before the runner makes one that a filter has sent here. Raises Broken."""
        if self._before and size_bytes >= ALIGNED_BYTES and not flags & _lying_alike(self._before):
            raise Broken("makes a large mapping, which could lie elsewhere on this host")

    def note_seek(self, fd: int, whence: int) -> None:
        """Raises Broken. No image keeps the holes of a file that the instance has written."""
        if not self._before or whence < os.SEEK_DATA:
            return
        if os.stat(f"/proc/{self._pid}/fd/{fd}").st_mtime_ns != MODIFIED_NS:
            raise Broken("looks for a file's holes")

    def note_file(self, path: str) -> None:
        """Before the runner looks at one of the host's. Raises Broken."""
        if path in self._named:
            return
        if self._before:
            files, name = self._before.files, os.fsencode(path)
            if files is None or (
                name in files and (path.startswith(_EVER_CHANGING) or files[name] != self._state_of(path))
            ):
                raise Broken(f"looks at {path}, which is not as it was")
        if len(self._named) < _MOST_FILES:
            self._named[path] = _stamp(path)

    def note_call(self, name: str) -> None:
        """Raises Broken."""
        if self._before and name in _OF_THE_HOST:
            raise Broken(f"calls {name}")
