"""Tells whether a model may read a clock. A contained one then gets its run's, and an open one its host's."""

import re
import time
from pathlib import Path

from convoy.fmi.package import elf
from convoy.fmi.package.model import Model
from convoy.fmi.sandbox.confinement import in_policy
from convoy.fmi.sandbox.python_models import is_python_model
from convoy.fmi.sandbox.sharing import SYSTEM_LIBRARIES
from convoy.scenario.model.interface import DAY_S

_TICK_S = 0.02  # C's time() lags by up to one of the kernel's ticks
_CLOCKS = re.compile(
    rb"f?times?|gettimeofday|clock(_get\w+)?|timespec_get|getrusage|sysinfo|\w+_clock3now\w+"
    rb"|_*[fl]?x?stat(at|x)?(64)?"  # files have times
    rb"|n?ftw(64)?|fts(64)?_(read|children)|\w+filesystem\w*last_write_time\w+"
)
_OTHER_CODE = re.compile(rb"dlm?open|dlv?sym|syscall|system|popen|exec[lv]\w*|posix_spawnp?")
_RDTSC = re.compile(rb"\x0f\x31|\x0f\x01\xf9")  # these bytes may also be part of another instruction


def may_be_read(model: Model) -> bool:
    """Whether it imports a clock, asks the CPU for the time, or runs other code that might."""
    if model.binary.is_for_windows or is_python_model(Path(model.folder, "resources")):
        return True
    content = Path(model.folder, model.binary.path).read_bytes()
    imports = (each.name for each in elf.symbols(content) if not each.is_defined)
    if any(_CLOCKS.fullmatch(name) or _OTHER_CODE.fullmatch(name) for name in imports):
        return True
    return elf.code_has(content, _RDTSC) or not all(map(SYSTEM_LIBRARIES.fullmatch, elf.needed(content)))


def choice_advice(name: str) -> str:
    return (
        "it can give other outputs on the run's clock, which follows simulated time, than on its host's. "
        f'Add `images = false` for the host\'s clock, or `clock = "run"`, {in_policy(name)}'
    )


def date_advice(name: str) -> str:
    return (
        "its outputs follow the host's date or time of day, so two runs of one scenario would differ. "
        f'Give it a fixed seed. If that is meant, add `clock = "host"` {in_policy(name)}'
    )


def earlier_dates(model: Model, now: int) -> tuple[int, int]:
    """Each begins a minute. A licence manager that can keep notes must not take them for tampering."""
    span_s = 60 if model.access.reaches_out else DAY_S + 3660
    return now - now % 60 - span_s, now - now % 60 - 2 * span_s


def await_next_second() -> None:
    """Two instances of an open model that start in one second would draw the same seed from `time()`."""
    time.sleep(1 - time.time() % 1 + _TICK_S)
