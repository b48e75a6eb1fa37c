"""Frees an archive of what its cluster has deleted. This is the only code that removes an archived file.

It goes by the running cluster's directory, and never by a tombstone, which a clone of the brokers may have
written. It removes whole batches or all their rows, so no file that it removes can be needed for another run.

Brokers that were put back in time may have forgotten a `keep` or a retention. So if any archive holds a batch
or a mark that the cluster does not know, nothing is removed from any of them.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field

from convoy.broker.archive import files
from convoy.broker.archive.shelf import Shelf, path_of
from convoy.broker.directory import keep_marks
from convoy.broker.directory.batches import rows_tombstone, split
from convoy.wire.messages.admin import Archives

_PARTS_OF_ROWS = "rows", "exchange"
_REFUSAL = "nothing was removed, as an archive holds what these brokers do not know"


@dataclass
class Pruned:
    """What became of one archive."""

    deleted: list[str] = field(default_factory=list)  # batches that lost all their files
    expired: list[str] = field(default_factory=list)  # batches that lost their rows
    files: int = 0
    not_adopted: list[str] = field(
        default_factory=list
    )  # due, but of an older release, and not ours to prune
    unknown: list[str] = field(default_factory=list)  # paths of batches and marks that the cluster lacks
    unsure: list[str] = field(default_factory=list)  # due, with an old folder that listed no file
    error: str | None = None  # why there may be more to remove


def prune(shelves: Sequence[Shelf], ask: Callable[[], Archives], dry_run: bool = False) -> list[Pruned]:
    """`ask` gives the cluster's present word. Stopping at any point leaves the rest for the next time."""
    outcomes, listed = [Pruned() for _ in shelves], []
    for shelf, pruned in zip(shelves, outcomes, strict=True):
        with _noting_failure(pruned):
            shelf.require_init()
            listed.append((shelf, pruned, *shelf.inventory()))
    answer = ask()  # after the listings, so that it knows of all in them
    for shelf, pruned, own, marks in listed:
        assert answer.cluster == shelf.cluster
        pruned.unknown = _unknown(own, marks, answer)
    is_refused = any(each.unknown for each in outcomes)
    for shelf, pruned, own, _ in listed:
        if is_refused:
            pruned.error = _REFUSAL
        else:
            with _noting_failure(pruned):
                _prune(shelf, own, set(answer.tombstones), dry_run, pruned)
    return outcomes


@contextmanager
def _noting_failure(pruned: Pruned) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        pruned.error = error.strerror or str(error)


def _unknown(own: Iterable[str], marks: set[str], answer: Archives) -> list[str]:
    """The paths of what brokers have written, and these brokers do not remember."""
    due = set(answer.tombstones)
    # A tombstone of a run or of rows says nothing new once its whole batch is deleted.
    news = (
        mark
        for mark in marks.difference(due, answer.keep_marks, map(keep_marks.unstamped, answer.keep_marks))
        if keep_marks.is_one(mark) or ((batch := split(mark.removesuffix(".rows"))[0]) and batch not in due)
    )
    return sorted([*set(own).difference(answer.batches), *map(path_of, news)])


def _prune(shelf: Shelf, own: dict[str, set[str]], due: set[str], dry_run: bool, pruned: Pruned) -> None:
    old, is_heir = set(shelf.old_batches()), shelf.heirs() == {shelf.cluster}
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
                    if not is_deleted:  # or a recovery would take the rows for lost
                        with suppress(OSError):  # the brokers write it too, once there is room
                            shelf.add_marks([rows_tombstone(batch)])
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
