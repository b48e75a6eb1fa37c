"""Waiting for real processes, and looking into folders that they are changing."""

import os
import time
from pathlib import Path

from convoy.vault.series import series_name
from convoy.wire.messages.stepping import SNAPSHOT_MARGIN_STEPS


def until(condition, timeout_s=120, gap_s=0.05):
    """The condition's first true value."""
    deadline_s = time.monotonic() + timeout_s
    while not (value := condition()):
        assert time.monotonic() < deadline_s, f"not within {timeout_s} s"
        time.sleep(gap_s)
    return value


def find(folder, pattern="*"):
    """Like `rglob`, which raises an error if a host removes a folder meanwhile."""
    paths = (Path(root, name) for root, folders, files in os.walk(folder) for name in (*folders, *files))
    return (path for path in paths if path.match(pattern))


def snapshots(lab):
    """A file for each that is complete in its fleet's vaults."""
    files = find(lab.dir / "vaults", "snapshots/*/*")
    return [each for each in files if each.suffix in (".whole", ".done", ".delta")]


def can_restore(vault, run, groups, saved_step):
    """Not every snapshot serves: it may be a second copy's, or too near to the saved step."""
    series = (series_name(f"{run}/{group}") for group in range(groups))
    files = (file for name in series for file in find(vault, f"snapshots/{name}/*"))
    steps = (int(file.name.partition("-")[0]) for file in files if file.suffix in (".whole", ".done"))
    return any(step + SNAPSHOT_MARGIN_STEPS <= (saved_step or 0) for step in steps)
