"""A command's `--timeout`."""

import _thread
import math
import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager

from convoy.client.base.wording import duration
from convoy.errors import ConvoyError, Refused
from convoy.scenario.model import measures
from convoy.text import quoted

_LONGEST_S = 1e9
_SIGNAL = signal.Signals["SIGALRM" if hasattr(signal, "SIGALRM") else "SIGABRT"]  # it is only simulated


def seconds(timeout: str | None) -> float | None:
    """Of `600`, `10 min` or `8h`."""
    if timeout is None:
        return None
    digits = timeout.rstrip("abcdefghijklmnopqrstuvwxyz ")
    unit = measures.usual(timeout[len(digits) :].strip() or "s")
    try:
        timeout_s = float(digits) * (
            unit.factor if unit and unit.exponents == measures.COMMON["s"].exponents else math.nan
        )
    except ValueError:
        timeout_s = math.nan
    if not timeout_s > 0:
        raise Refused(
            f"--timeout must be a time above 0, such as 600, '10 min' or '8 h', not {quoted(timeout)}"
        )
    return min(timeout_s, _LONGEST_S)


@contextmanager
def deadline(timeout_s: float | None) -> Iterator[None]:
    """Raises ConvoyError in the main thread when the time is up, even during a call to a silent cluster."""
    if timeout_s is None:
        yield
        return

    def expire(*_: object) -> None:
        raise ConvoyError(f"the timeout of {duration(timeout_s)} has passed")

    before = signal.signal(_SIGNAL, expire)
    timer = threading.Timer(min(timeout_s, threading.TIMEOUT_MAX), _thread.interrupt_main, [_SIGNAL])
    timer.start()
    try:
        yield
    finally:
        timer.cancel()
        signal.signal(_SIGNAL, before)
