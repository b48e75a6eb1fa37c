"""Quantities in words."""

import time
from collections.abc import Mapping

from convoy.wire.messages.status import State, Warnings


def duration(seconds: float) -> str:
    """Two or three digits of a time, from microseconds to hours."""
    if seconds <= 0:
        return "0 s"
    if seconds < 0.9995:
        scaled, unit = (seconds * 1e6, "µs") if seconds < 0.0009995 else (seconds * 1e3, "ms")
        return f"{scaled:.2g} {unit}" if scaled < 10 else f"{scaled:.0f} {unit}"
    if seconds < 99.5:
        return f"{seconds:.1f} s" if seconds < 9.95 else f"{seconds:.0f} s"
    if seconds < 600:
        return f"{seconds / 60:.1f} min"
    hours, minutes = divmod(round(seconds / 60), 60)
    return f"{hours} h {minutes:02} min" if hours else f"{minutes} min"


def moment(unix_s: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M", time.localtime(unix_s))


def size(size_bytes: float) -> str:
    for unit in ("B", "kB", "MB", "GB"):
        if size_bytes < 999.5:
            return f"{size_bytes:.3g} {unit}"
        size_bytes /= 1000
    return f"{size_bytes:,.1f} TB"


def count(number: int, noun: str, plural: str | None = None) -> str:
    return f"1 {noun}" if number == 1 else f"{number:,} {plural or noun + 's'}"


def unfinished(state: State, error: str | None = None) -> str:
    """What follows the name of a run that has not finished."""
    how = {"failed": "has failed", "cancelled": "was cancelled"}.get(state, f"is {state}")
    return f"{how}: {error}" if error else how


def warned(warnings: Mapping[str, Warnings]) -> str:
    """Empty if no unit did."""

    def when(steps: int, first_step: int) -> str:
        if first_step:
            return f"in {count(steps, 'step')}, first in step {first_step:,}"
        return "while initialising" + (f" and in {count(steps, 'step')}" if steps else "")

    return "; ".join(f"{unit} warned {when(each.steps, each.first_step)}" for unit, each in warnings.items())
