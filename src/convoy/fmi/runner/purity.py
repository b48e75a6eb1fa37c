"""Tells whether anything but its inputs has reached a runner's models. If nothing has, they are pure.

A watched runner sends its guard the calls that would bring anything else. They get their true answers, and
it is pure no more. It cannot go on from `rdtsc`, `cpuid` or new code, so those end it. See journal/pure.md.
"""

import os
import re
from pathlib import Path

from convoy.fmi.package import checksums, elf
from convoy.fmi.package.model import Model
from convoy.fmi.runner import bpf, continuity, faults, script

# The guard's own filter lets these pass.
CALLS = (
    "clock_gettime", "gettimeofday", "time", "clock_getres", "getrusage", "times",
    "getrandom", "sysinfo", "sched_getaffinity", "getcpu", "umask",
)  # fmt: skip
# These bring nothing as long as they only read the FMU's own files, which the guard tells apart.
_HARMLESS = re.compile(
    r"open(at)?|(l|f|newf)?stat(at)?|f?access(at2?)?|readlink(at)?|getcwd|chdir|close|mmap"
)
_FOR_THE_LOADER = re.compile(r"ld\.so\.cache|lib(c|m|mvec|dl|rt|pthread)\.so\.\d+")
# No system call shows these: the environment is the host's, and a handler would catch the traps.
_UNSEEN_NAMES = re.compile(rb"(secure_)?getenv|_*environ|getauxval|_*(sysv_|bsd_)?signal|sig(action|set)")
_UNSEEN_CODE = re.compile(rb"\x0f\xc7[\xf0-\xff]")  # rdrand, rdseed and rdpid, which cannot be trapped


def _filter() -> bytes:
    """Goes before the guard's filter. What ld.so and our own code call is not watched."""
    notify = bpf.give(bpf.NOTIFY)
    new_code = bpf.on(["mmap", "mprotect"], bpf.when(bpf.has_bits(bpf.LOW_HALVES[2], script.EXECUTE), notify))
    rules = bpf.unless(bpf.IS_OURS, bpf.on(CALLS, notify), new_code, faults.FILTER)
    for top_half in 0, script.INTERPRETER_AT >> 32:  # in loader.c or ld.so
        rules = bpf.unless(bpf.equals(bpf.CALLERS_TOP_HALF, top_half), rules)
    return rules


FILTER = _filter()


def obstacle(model: Model) -> str | None:
    """Why no watch could show it to be pure."""
    if not continuity.can_trap_cpuid():
        return "this host's CPU cannot trap `cpuid`"
    for file in model.stock.files:
        with Path(model.folder, file.path).open("rb") as opened:
            content = opened.read() if opened.peek(4).startswith(b"\x7fELF") else b""
        if not elf.definitions(content):
            continue
        for symbol in elf.symbols(content):
            if not symbol.is_defined and _UNSEEN_NAMES.fullmatch(symbol.name):
                return f"it uses {symbol.name.decode()}"
        if elf.code_has(content, _UNSEEN_CODE):
            return "its code may ask the CPU for random numbers"
    return None


class Purity:
    """The class of one runner. It only falls."""

    def __init__(self) -> None:
        self.problem: str | None = "it is not watched"
        self._is_loader = False

    def begin(self) -> None:
        """Once a watched runner has started, and before it loads a model."""
        self.problem = None

    def note_call(self, name: str, callers_address: int, is_models: bool) -> None:
        """The methods below are about this call. No model makes those that fork a scout."""
        self._is_loader = not is_models or callers_address >> 32 == script.INTERPRETER_AT >> 32
        if is_models and not self.problem and not _HARMLESS.fullmatch(name):
            self.fall(f"it calls {name}")

    def note_hosts_file(self, path: str) -> None:
        if self.problem or not self._is_loader:
            self.fall(f"it looks at {path}")
        elif os.path.isfile(path) and not _FOR_THE_LOADER.fullmatch(os.path.basename(path)):
            self.fall(f"it loads {path}")

    def note_described(self, path: str, found: os.stat_result) -> None:
        if not self._is_loader and found.st_mtime_ns != checksums.MODIFIED_NS:
            self.fall(f"it learns when {path} was changed")

    def fall(self, problem: str) -> None:
        self.problem = self.problem or problem
