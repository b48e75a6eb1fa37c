"""Tells whether anything but its inputs has reached a runner's models. If nothing has, they are pure.

Their clocks count as inputs, as those depend only on the run (clock.c).

A watched runner sends its guard the calls and instructions that would bring anything else. They get their
true answers, and it is pure no more. All else that it can learn is in `image.memory_sum`, which must be the
same on two hosts. See journal/pure.md.
"""

import mmap
import os
import re
import resource
import struct
from collections.abc import Container, Iterator
from contextlib import suppress
from functools import lru_cache
from pathlib import Path

import xxhash

from convoy.fmi.package import checksums, elf
from convoy.fmi.package.model import Model, Stock
from convoy.fmi.runner import bpf, continuity, first_use, script, variables
from convoy.fmi.runner.calls import ALLOWED, ALLOWED_IF, Unwatchable
from convoy.fmi.sandbox.isolate import HOME_TEMPLATE

THREAD_ID = 1 << 22  # as libc has it in every watched runner. No true one is so high
_THREADS_CLOCK = (~THREAD_ID << 3 | 6) % (1 << 32)

# Of the calls that the guard's own filter lets pass, only these tell nothing, and change nothing that an
# image lacks. `_filter` narrows some.
_SILENT = """
    read readv pread64 write writev lseek fcntl ioctl mmap mprotect munmap mremap madvise brk futex
    rt_sigaction rt_sigprocmask rt_sigreturn restart_syscall nanosleep clock_nanosleep sched_yield
    sigaltstack set_robust_list fchdir exit exit_group
"""
_TELLING = sorted({*ALLOWED.split(), *ALLOWED_IF} - {*_SILENT.split()})
# These bring nothing as long as they only read the FMU's own files, which the guard tells apart.
_HARMLESS = re.compile(
    r"open(at)?|(l|f|newf)?stat(at)?|f?access(at2?)?|readlink(at)?|getcwd|chdir|close|rt_sigaction"
)
_FOR_THE_LOADER = re.compile(r"ld\.so\.cache|lib(c|m|mvec|dl|rt|pthread)\.so\.\d+")
# A watched runner has only the variables that libc reads, so it may have no other code that reads any.
_READS_VARIABLES = re.compile(rb"\w*getenv|_*environ|wordexp|dlv?sym|dlm?open")
# The guard hears neither of a signal from outside nor of a failed write. runner.c finds stdio's note of one.
_UNHEARD = re.compile(rb"(bsd_|_*sysv_|s)?signal|_*sig(action|set|vec)|writev?|_*v?dprintf\w*|clearerr\w*")
_UNSEEN_CODE = (  # it cannot be trapped
    re.compile(rb"\x0f\xc7[\xf0-\xff]"),  # rdrand, rdseed and rdpid
    re.compile(rb"\xc7\xf8.\0\0\0", re.DOTALL),  # xbegin, whose transaction any interrupt aborts
    re.compile(rb"\x7b\0\0\0.{0,32}\x0f\x03[\xc0-\xff]", re.DOTALL),  # lsl, of the segment that names a core
)
_CPUID = re.compile(rb"\x0f\xa2")  # also as a part of another instruction
_ASKS_CPU = re.compile(rb"_*sysconf")  # for the sizes of its caches
_LIBRARY = re.compile(rb"\x7fELF\x02.{11}\x03\x00\x3e\x00", re.DOTALL)  # shared, and for x86-64
_PLAIN_FLAGS = 0x32  # of a mapping: MAP_PRIVATE, MAP_FIXED and MAP_ANONYMOUS. No image holds any other
_SURE_BYTES = 256 << 20  # whether more is granted at once depends on the host's memory
_MAP_ANONYMOUS = 0x20


def _filter() -> bytes:
    """Goes before the guard's filter. What ld.so and our own code call is not watched."""
    notify, low = bpf.give(bpf.NOTIFY), bpf.LOW_HALVES
    of_a_file = bpf.unless(bpf.has_bits(low[3], _MAP_ANONYMOUS), bpf.from_size(1, continuity.ALIGNED_BYTES))
    rules = bpf.unless(
        bpf.IS_OURS,
        bpf.on(_TELLING, notify),
        bpf.on(["mmap", "mprotect"], bpf.when(bpf.has_bits(low[2], script.EXECUTE), notify)),
        bpf.on(["mmap"], bpf.from_size(1, _SURE_BYTES), of_a_file),
        bpf.on(["mmap"], bpf.when(bpf.has_bits(low[3], _PLAIN_FLAGS ^ 0xFFFFFFFF), notify)),
        bpf.on(["mremap"], bpf.from_size(2, _SURE_BYTES)),
        bpf.on(["brk"], bpf.when(bpf.at_least(bpf.TOP_HALVES[0], (script.HEAP_AT >> 32) + 1), notify)),
        bpf.on(["madvise"], bpf.unless(bpf.equals(low[2], mmap.MADV_DONTNEED), notify)),
        bpf.on(["lseek", "fcntl"], bpf.unless(bpf.at_least(low[0], script.FIRST_FREE_FD), notify)),
        bpf.on(["lseek"], bpf.when(bpf.at_least(low[2], os.SEEK_DATA), notify)),
    )
    for top_half in 0, script.INTERPRETER_AT >> 32:  # in loader.c or ld.so
        rules = bpf.unless(bpf.equals(bpf.CALLERS_TOP_HALF, top_half), rules)
    return rules


FILTER = _filter()
BLANKS_FILTER = bpf.on(["getrandom", "set_tid_address"], bpf.give(bpf.NOTIFY))


def environment() -> dict[str, str]:
    return {name: os.environ[name] for name in sorted(filter(variables.OF_LIBC.fullmatch, os.environ))}


def this_host() -> int:
    """A digest of what a pure runner could learn here, but is not in its memory."""
    kinds = resource.RLIMIT_STACK, resource.RLIMIT_DATA, resource.RLIMIT_NOFILE, resource.RLIMIT_FSIZE
    umask = re.findall(r"Umask:.*", Path("/proc/self/status").read_text())
    facts = continuity.this_cpu(), os.uname().release, os.getuid(), os.getgid(), umask
    return xxhash.xxh3_64_intdigest(str([*facts, *map(resource.getrlimit, kinds)]).encode())


def hosts_obstacle() -> str | None:
    if not continuity.can_trap_cpuid():
        return "this host's CPU cannot trap `cpuid`"
    if os.environ.get("LD_PRELOAD") or os.environ.get(HOME_TEMPLATE):
        return f"this host sets LD_PRELOAD or {HOME_TEMPLATE}"
    return None


def _libraries(folder: str, stock: Stock) -> Iterator[tuple[str, bytes]]:
    for file in stock.files:
        with Path(folder, file.path).open("rb") as opened:
            if _LIBRARY.match(opened.peek(20)):
                yield file.path, opened.read()


def may_use_cpuid(model: Model) -> bool:
    """Only then is that trapped, as the kernel sets and lifts the trap at each switch, for 3 to 35 µs."""
    try:
        with first_use.in_turn():
            return _has_cpuid(model.folder, model.stock)
    except (OSError, ValueError, struct.error):  # a file that is about to be mended
        return True


@lru_cache(maxsize=256)
def _has_cpuid(folder: str, stock: Stock) -> bool:
    return any(
        elf.code_has(content, _CPUID) or any(_ASKS_CPU.fullmatch(each.name) for each in elf.symbols(content))
        for _, content in _libraries(folder, stock)
    )


def obstacle(model: Model) -> str | None:
    """Why no watch could show it to be pure."""
    if problem := hosts_obstacle():
        return problem
    for path, content in _libraries(model.folder, model.stock):
        symbols = []
        with suppress(ValueError):
            symbols = list(elf.symbols(content))
        if not symbols:
            return f"the symbols of {path} cannot be read"
        for name in (symbol.name for symbol in symbols if not symbol.is_defined):
            # A restore may join two mappings, and libc's own calls of `mremap` never span two.
            if _READS_VARIABLES.fullmatch(name) or _UNHEARD.fullmatch(name) or name == b"mremap":
                return f"it uses {name.decode()}"
        if any(elf.code_has(content, each) for each in _UNSEEN_CODE):
            return "its code may ask the CPU for random numbers"
    return None


class Purity:
    """The class of one runner. It only falls."""

    def __init__(self, was_watched: bool) -> None:
        self.problem: str | None = "it is not watched"
        self.files: Container[str] = ()  # the FMUs', by their paths in its folder
        self._was_watched = was_watched  # at its birth
        self._is_loader = self._is_models = False

    def begin(self) -> None:
        """Once a watched runner has started, and before it loads a model."""
        self.problem = None

    def note_call(self, name: str, first_argument: int, callers_address: int, is_models: bool) -> None:
        """The methods below are about this call. No model makes those that fork a scout."""
        self._is_models = is_models
        self._is_loader = not is_models or callers_address >> 32 == script.INTERPRETER_AT >> 32
        if is_models and name in _TELLING and first_argument % (1 << 32) in (THREAD_ID, _THREADS_CLOCK):
            raise Unwatchable("it names its thread by libc's number for it")
        if is_models and not self.problem and not _HARMLESS.fullmatch(name):
            self.fall("it uses cpuid, or crashes" if name == "tuxcall" else f"it calls {name}")

    def note_hosts_file(self, path: str) -> None:
        if not self._is_loader:
            self.fall(f"it looks at {path}")
        elif self._was_watched and os.path.isfile(path) and not _FOR_THE_LOADER.fullmatch(Path(path).name):
            raise Unwatchable(f"it loads {path}")  # which may read variables

    def note_own_file(self, path: str, folder: str) -> None:
        """Another program may have removed or changed it, as one that clears away old files does."""
        if self.problem or self._is_loader or os.path.normpath(path).removeprefix(folder) not in self.files:
            return
        with suppress(OSError):
            if os.stat(path).st_mtime_ns == checksums.MODIFIED_NS:
                return
        self.fall(f"it looks for {Path(path).name}, which is missing or changed")

    def told_time_ns(self, path: str, modified_ns: int) -> int:
        """ld.so has no use for a file's time, and would leave it in memory."""
        if not self._is_loader and modified_ns != checksums.MODIFIED_NS:
            self.fall(f"it learns when {path} was changed")
        return 0 if self._is_loader and self._is_models else modified_ns

    def fall(self, problem: str) -> None:
        self.problem = self.problem or problem
