"""Ends the programs that a dead host's models have left running. Its agent does so too, when it starts."""

import fcntl
from contextlib import suppress
from pathlib import Path

from convoy.fmi.sandbox import child_programs

WORK = "work"  # in a host's data. It holds the workers' folders, and names their family.


def end(data: Path) -> None:
    with suppress(FileNotFoundError):  # its disk may be lost just now
        if (data / WORK).is_dir():
            child_programs.end(child_programs.family_of(data / WORK), folders=(data / WORK).iterdir())
    end_of_probes(data)


def end_of_probes(data: Path) -> None:
    """Each trial's folder names a family. It stays beside the unpacked model if its probe is killed."""
    with suppress(OSError):
        for trial in list(data.glob("models/*/convoy-trial-*/*")):
            # A probe that lives holds the lock. It ends its own, and would take a kill for a crash.
            with suppress(OSError), (trial.parents[1] / "lock").open("w") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                child_programs.end(child_programs.family_of(trial), folders=[trial])
