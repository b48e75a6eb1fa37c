"""Names each change of what a cluster keeps, as empty files in its archives. They are stored: only add.

    BATCH.keep-N.STAMP    a batch's Nth change of `keep`. Odd ones begin a keep, and even ones end it
    retention-N.STAMP     the Nth change of the retention in force
    TOMBSTONE.under-N     that tombstone is an expiry, by brokers that knew N changes of the retention

If a batch's highest N is odd, it is kept, and a tombstone of it or its rows is void, unless a directory shows
that the rows had expired first. So is an expiry if the retention has changed more than N times, unless a
prune has removed its files, or a directory has both it and all those changes. No file says who asked.

STAMP stands for the request that made the change. So brokers that were put back in time never know the mark
of a change that they have forgotten, even if somebody makes that change again.
"""

import hashlib
import re
from collections import Counter
from collections.abc import Iterable, Sequence

from convoy.broker.directory.batches import rows_tombstone

_KEEP = re.compile(r"(b[0-9a-f]{10})\.keep-([0-9]+)(?:\.[0-9a-f]+)?")
_RETENTION = re.compile(r"retention-[0-9]+\.[0-9a-f]+")
_EXPIRY = re.compile(r"(b[0-9a-f]{10}(?:\.rows)?)\.under-([0-9]+)")


class KeepMarks:
    """Those of one directory."""

    def __init__(self) -> None:
        self.all: set[str] = set()
        self.cause = ""  # the id of the request whose entry is being applied, or else that entry's index
        self._changes = Counter[str]()

    def add_keep(self, batch: str) -> None:
        self._add_change(f"{batch}.keep")

    def add_retention(self) -> None:
        self._add_change("retention")

    def add_expiry(self, tombstone: str) -> None:
        self.all.add(f"{tombstone}.under-{self._changes['retention']}")

    def _add_change(self, subject: str) -> None:
        self._changes[subject] += 1
        stamp = hashlib.sha256(self.cause.encode()).hexdigest()[:12]
        self.all.add(f"{subject}-{self._changes[subject]}.{stamp}")


def is_one(name: str) -> bool:
    return any(form.fullmatch(name) for form in (_KEEP, _RETENTION, _EXPIRY))


def unstamped(mark: str) -> str:
    """A keep's mark as 0.7.0 named it. Any other is unchanged."""
    return f"{found[1]}.keep-{found[2]}" if (found := _KEEP.fullmatch(mark)) else mark


def kept(marks: Iterable[str]) -> set[str]:
    """The batches whose last change begins a keep."""
    changes = sorted((found[1], int(found[2])) for found in map(_KEEP.fullmatch, marks) if found)
    return {batch for batch, last in dict(changes).items() if last % 2}


def kept_too_late(marks: set[str], directories: Sequence[set[str]]) -> set[str]:
    """The batches whose rows had expired for a directory that knows every change of their `keep`.

    Each of the `directories` has the marks of one, and its tombstones.
    """
    changes: dict[str, set[str]] = {}
    for found in filter(None, map(_KEEP.fullmatch, marks.union(*directories))):
        changes.setdefault(found[1], set()).add(found[0])
    return {
        batch
        for batch, all_ in changes.items()
        if any(rows_tombstone(batch) in own and all_ <= own for own in directories)
    }


def outdated_expiries(marks: set[str], directories: Iterable[set[str]] = ()) -> set[str]:
    """The tombstones of what expired before the retention's last change, or in ignorance of some change.

    Each of the `directories` has the marks of one. If it knows every change, its own expiries stand.
    """
    changes = set(filter(_RETENTION.fullmatch, marks))
    expiries = sorted((found[1], int(found[2])) for found in map(_EXPIRY.fullmatch, marks) if found)
    sure = set[str]().union(*(own for own in directories if changes <= own))
    return {
        tombstone
        for tombstone, known in dict(expiries).items()
        if known < len(changes) and f"{tombstone}.under-{known}" not in sure
    }
