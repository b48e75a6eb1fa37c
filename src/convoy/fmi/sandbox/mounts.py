"""Reads a process's mounts; see proc_pid_mountinfo(5)."""

import os
from collections.abc import Iterator
from typing import NamedTuple

from convoy.fmi.sandbox.namespaces import is_within


class Mount(NamedTuple):
    device: str
    source: str  # the folder that it shows, from the top of its file system
    point: str
    kind: str


def of(process: str) -> Iterator[Mount]:
    """`process` is a folder in /proc. Raises OSError."""
    with open(f"/proc/{process}/mountinfo", "rb") as lines:
        for line in lines:
            fields = *line.split(b" ")[2:5], line.partition(b" - ")[2].split()[0]
            yield Mount(*(os.fsdecode(each.decode("unicode_escape").encode("latin-1")) for each in fields))


def holding(real_path: str) -> Mount | None:
    """This process's mount in which that path lies. Raises OSError."""
    above = [each for each in of("self") if is_within(real_path, [each.point])]
    return max(reversed(above), key=lambda each: len(each.point), default=None)  # a later one hides the rest
