"""The environment of every process that runs models: workers, probes and the reference."""

import ctypes
import os
from contextlib import suppress

# Otherwise importing numpy starts a thread for each core. Those rule out scouts, and their number sways sums.
DEFAULTS = {"OPENBLAS_NUM_THREADS": "1"}


def for_models() -> dict[str, str]:
    """This process's own, but for what would make a model differ or crash."""
    # A Python model's loop over a set follows the hash seed.
    environment = DEFAULTS | os.environ | {"PYTHONHASHSEED": "0"}
    if preloaded := environment.get("LD_PRELOAD", "").replace(":", " ").split():
        environment["LD_PRELOAD"] = " ".join(name for name in preloaded if not _is_allocator(name))
    return environment


def _is_allocator(library: str) -> bool:
    """Models bind to libc's `free`, which cannot take what another `malloc` gave to libc's `strdup`."""
    with suppress(OSError, AttributeError):
        return _malloc_of(library) != _malloc_of("libc.so.6")
    return False


def _malloc_of(library: str) -> int | None:
    return ctypes.cast(ctypes.CDLL(library, os.RTLD_NOLOAD).malloc, ctypes.c_void_p).value
