"""Parameter values as a file may give them, before any model is known."""

from typing import Any

from convoy.errors import Refused
from convoy.scenario.model.interface import Value
from convoy.text import quoted

_DEEPEST = 32


def flattened(table: dict[str, Any]) -> dict[str, Value]:
    """A table's values by their dotted names: to TOML, `body.mass = 3` is a table inside a table."""
    flat: dict[str, Value] = {}
    pending = list(reversed(table.items()))
    while pending:
        name, value = pending.pop()
        if isinstance(value, dict) and value:
            pending.extend((f"{name}.{key}", item) for key, item in reversed(value.items()))
        elif name in flat:
            raise Refused(f"{quoted(name)} is set twice")
        else:
            flat[name] = sendable(name, value)
    return flat


def sendable(name: str, value: Value) -> Value:
    """The value, unless no FMI type could hold it."""
    level = [value]
    for _ in range(_DEEPEST):
        for item in level:
            if isinstance(item, int) and not -(1 << 63) <= item < 1 << 64:
                raise Refused(
                    f"{quoted(name)}: does not fit in 64 bits; write it with an exponent, as in 1e20"
                )
            if not isinstance(item, int | float | str | list):
                raise Refused(
                    f"{quoted(name)}: must be a number, true, false, text or a list, not {quoted(item)}"
                )
        level = [item for row in level if isinstance(row, list) for item in row]
        if not level:
            return value
    raise Refused(f"{quoted(name)}: is nested too deeply")
