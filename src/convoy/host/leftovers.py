"""Ends the programs that a dead host's models have left running. Its agent does so too, when it starts."""

from contextlib import suppress
from pathlib import Path

from convoy.fmi import offspring

WORK = "work"  # in a host's data. It holds the workers' folders, and names their family.


def end(data: Path) -> None:
    with suppress(FileNotFoundError):  # its disk may be lost just now
        if (data / WORK).is_dir():
            offspring.end(offspring.family_of(data / WORK))
