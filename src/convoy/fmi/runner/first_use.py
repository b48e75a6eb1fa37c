"""A driver's threads start together, and each would work out what only the first must."""

import threading
from collections.abc import Iterator
from contextlib import contextmanager

_PATIENCE_S = 2.0  # so that a stopped runner or a slow disk holds up no other copy for long
_lock = threading.RLock()


@contextmanager
def in_turn() -> Iterator[None]:
    """It only saves work, so what it encloses must be safe without it."""
    is_held = _lock.acquire(timeout=_PATIENCE_S)
    try:
        yield
    finally:
        if is_held:
            _lock.release()
