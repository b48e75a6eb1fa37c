"""Shows up a model that takes its seed from the clock. Two instances that start in one second would agree."""

import re
import time
from functools import lru_cache
from pathlib import Path

from convoy.fmi.package import elf
from convoy.fmi.package.model import Model
from convoy.fmi.sandbox.python_models import is_python_model
from convoy.fmi.sandbox.sharing import SYSTEM_LIBRARIES

_TICK_S = 0.02  # C's time() lags by up to one of the kernel's ticks
_CLOCKS = re.compile(rb"f?time|gettimeofday|clock_gettime|timespec_get|\w+system_clock3now\w+")
_OTHER_CODE = re.compile(rb"dlm?open|system|popen|exec[lv]\w*|posix_spawnp?")


def are_possible(model: Model) -> bool:
    """Whether it imports a clock, or runs other code that might."""
    if model.binary.is_for_windows or is_python_model(Path(model.folder, "resources")):
        return True
    try:
        return _imports_one(Path(model.folder, model.binary.path), model.sha256)
    except (OSError, ValueError):  # a damaged original is mended as its unit starts
        return True


@lru_cache(1024)
def _imports_one(library: Path, build: str) -> bool:
    content = library.read_bytes()
    imports = (each.name for each in elf.symbols(content) if not each.is_defined)
    if any(_CLOCKS.fullmatch(name) or _OTHER_CODE.fullmatch(name) for name in imports):
        return True
    return not all(map(SYSTEM_LIBRARIES.fullmatch, elf.needed(content)))


def await_next_second() -> None:
    time.sleep(1 - time.time() % 1 + _TICK_S)
