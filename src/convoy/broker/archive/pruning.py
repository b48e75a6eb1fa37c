"""Frees an archive of what its cluster has deleted. This is the only code that removes an archived file.

It goes by the running cluster's directory, and never by a tombstone, which a clone of the brokers may have
written. It removes whole batches or all their rows, so no file that it removes can be needed for another run.
"""

from collections.abc import Callable
from dataclasses import dataclass, field

from convoy.broker.archive import files
from convoy.broker.archive.shelf import Shelf
from convoy.broker.directory.batches import rows_tombstone
from convoy.wire.messages.admin import Archives

_PARTS_OF_ROWS = "rows", "exchange"


@dataclass
class Pruned:
    """What became of one archive."""

    deleted: list[str] = field(default_factory=list)  # batches that lost all their files
    expired: list[str] = field(default_factory=list)  # batches that lost their rows
    files: int = 0
    not_adopted: list[str] = field(
        default_factory=list
    )  # due, but of an older release, and not ours to prune
    unknown: list[str] = field(default_factory=list)  # batches and tombstones that the cluster did not write
    unsure: list[str] = field(default_factory=list)  # due, with an old folder that listed no file
    error: str | None = None  # why there may be more to remove


def prune(shelf: Shelf, ask: Callable[[], Archives], dry_run: bool = False) -> Pruned:
    """`ask` gives the cluster's present word. Stopping at any point leaves the rest for the next time."""
    pruned = Pruned()
    try:
        _prune(shelf, ask, dry_run, pruned)
    except OSError as error:
        pruned.error = error.strerror or str(error)
    return pruned


def _prune(shelf: Shelf, ask: Callable[[], Archives], dry_run: bool, pruned: Pruned) -> None:
    shelf.require_init()
    own, written = shelf.inventory()
    answer = ask()  # after the listings, so that it knows of all in them
    assert answer.cluster == shelf.cluster
    due, old = set(answer.tombstones), set(shelf.old_batches())
    is_heir = shelf.heirs() == {shelf.cluster}
    pruned.unknown = sorted(own.keys() - set(answer.batches)) + [
        f"deleted/{t}" for t in sorted(written - due)
    ]
    for batch in sorted(own.keys() | old):
        if not ((is_deleted := batch in due) or rows_tombstone(batch) in due):
            continue
        try:
            doomed = _doomed(own.get(batch, set()), is_deleted)
            old_listing = shelf.old_listing(batch) if batch in old else set()
            if batch in old and not old_listing:
                pruned.unsure.append(batch)
            old_doomed = _doomed(old_listing, is_deleted)
            if old_doomed and not is_heir:
                pruned.not_adopted.append(batch)
                old_doomed = []
            if doomed or old_doomed:
                if not dry_run:
                    shelf.remove(batch, doomed, old_doomed)
                (pruned.deleted if is_deleted else pruned.expired).append(batch)
                pruned.files += len(doomed) + len(old_doomed)
        except OSError as error:  # one batch's trouble keeps no other
            pruned.error = f"{batch}: {error.strerror or error}"


def _doomed(listing: set[str], is_deleted: bool) -> list[str]:
    """Only files that brokers write. Indexes come first, so that none is left that names a missing file."""
    if is_deleted:
        ours = (file for file in listing if files.kind_of(file) or file.endswith(".draft"))
        return sorted(ours, key=lambda file: (files.kind_of(file) != "index", file))
    return sorted(file for file in listing if files.kind_of(file) in _PARTS_OF_ROWS)
