"""Shows a customer what its own models log and print, on standard error.

Each step is computed twice, and again after a loss. A group's copies all write the same lines, so a line is
shown by whichever copy gets to it first.
"""

import os
import sys
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from convoy.host.base.worker_messages import OUTPUT
from convoy.text import printable
from convoy.wire.messages.stepping import Reserve

MOST_LINES = 1000  # of one group in one run
_READ_BYTES = 1 << 20
_LAST_BYTES = 4000


@dataclass(slots=True)
class _Output:
    """Of one copy."""

    group: str  # its run and its units
    file: Path
    read_bytes: int = 0
    read_lines: int = 0


class OwnLogs:
    """Call `show_new` a few times a second."""

    def __init__(self) -> None:
        self._outputs: dict[str, _Output] = {}  # by copy
        self._shown_lines = Counter[str]()  # by group
        self._failures: set[tuple[str, str]] = set()  # each after its group

    def follow(self, place: Reserve, folder: Path) -> None:
        units = ", ".join(unit.name for unit in place.spec.units)
        self._outputs[place.copy] = _Output(f"{place.run} {units}", folder / OUTPUT)

    def show_new(self) -> None:
        for output in self._outputs.values():
            self._show(output)

    def end(self, copy: str) -> None:
        self._show(self._outputs.pop(copy), is_last=True)

    def show_failure(self, copy: str, detail: str) -> None:
        output = self._outputs[copy]
        self._show(output, is_last=True)
        if (output.group, detail) in self._failures:
            return
        self._failures.add((output.group, detail))
        if self._shown_lines[output.group] > MOST_LINES:
            with suppress(OSError), output.file.open("rb") as file:
                file.seek(max(file.seek(0, os.SEEK_END) - _LAST_BYTES, 0))
                _say(output.group, file.read().decode(errors="replace").splitlines()[1:])
        _say(output.group, f"failed: {detail}".splitlines()[:1])

    def _show(self, output: _Output, is_last: bool = False) -> None:
        """Only whole lines, unless no more will come."""
        if (shown := self._shown_lines[output.group]) > MOST_LINES:
            return
        data = b""
        with suppress(OSError), output.file.open("rb") as file:
            file.seek(output.read_bytes)
            data = file.read(_READ_BYTES)
        if not is_last and len(data) < _READ_BYTES:
            data = data[: data.rfind(b"\n") + 1]
        lines, first = data.decode(errors="replace").splitlines(), output.read_lines
        output.read_bytes += len(data)
        output.read_lines += len(lines)
        if output.read_lines > shown:
            self._shown_lines[output.group] = output.read_lines
            _say(output.group, lines[shown - first : MOST_LINES - first])
        if output.read_lines > MOST_LINES:
            _say(output.group, [f"(after {MOST_LINES:,} lines, only those before a failure are shown)"])


def _say(group: str, lines: list[str]) -> None:
    with suppress(OSError):  # its reader has gone, and this process is about to
        sys.stderr.write("".join(printable(f"{group}: {line.expandtabs()}") + "\n" for line in lines))
