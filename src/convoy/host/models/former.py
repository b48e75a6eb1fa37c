"""The terms on which this host last held each build as its owner's file, also after the build is deleted.

The host states them to its supplier's other hosts, which may have been down when a build was closed.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from functools import partial
from itertools import accumulate
from pathlib import Path

from msgspec import msgpack

from convoy.host.models import unpacked
from convoy.host.models.version import Version
from convoy.vault.access import in_thread
from convoy.wire.messages.access_policy import Names, Statement, Terms, model_of, unlimited
from convoy.wire.messages.offers import MAX_STATEMENT_BYTES

Former = dict[str, Terms]
"""By `Version.label`, oldest first. It is stored."""

Sources = dict[str, int]
"""By label, for terms that were taken back from a broker: the revision of that statement. It is stored."""

_DELETED_BUILDS = 8  # that are remembered of each model on its newest build's terms, and as many on others


class FormerBuilds:
    """What the host remembers of its builds, and the two files on its shelf that keep it."""

    def __init__(self, folder: Path) -> None:
        self.terms: Former = {}
        self._sources: Sources = {}
        self._stored: tuple[Former, Sources] = {}, {}  # those two, as the disk has them
        self._terms_file, self._sources_file = folder / "former", folder / "sources"

    def load(self) -> None:
        """Raises OSError if a file may be there, but cannot be read."""
        self.terms = unpacked.read_surely(self._terms_file, Former) or {}
        self._sources = unpacked.read_surely(self._sources_file, Sources) or {}

    def follow(self, versions: Collection[Version]) -> None:
        """Takes the terms of these versions, which are all that are on the shelf."""
        self.terms = updated(self.terms, versions)
        self._sources = _second_hand(self._sources, self.terms, versions)

    def recall(self, stated: Statement, versions: Collection[Version], files: Collection[str]) -> bool:
        """Takes this host's earlier statement back from a broker. True if that changes any terms."""
        before = self.terms
        self.terms = updated(_recalled(before, self._sources, stated, versions, files), versions)
        return self.terms != before

    async def store(self) -> None:
        terms, sources = self.terms, dict(self._sources)
        if (terms, sources) != self._stored:
            await in_thread(partial(unpacked.write, self._sources_file, sources))
            await in_thread(partial(unpacked.write, self._terms_file, terms))
            self._stored = terms, sources


def _held(versions: Iterable[Version]) -> Former:
    """Terms that came from the vault may not be the last, and so do not count."""
    current_last = sorted(versions, key=lambda each: each.stamp is not None)
    return {each.label: each.terms[0] for each in current_last if each.terms and each.borrowers is None}


def updated(former: Former, versions: Iterable[Version]) -> Former:
    """With the terms of these versions, which are on the shelf, and without the oldest of the others."""
    held = _held(versions)
    newest = {model_of(label): terms for label, terms in (*former.items(), *held.items())}
    counts, deleted = Counter[tuple[str, bool]](), []
    for label in reversed([label for label in former if label not in held]):
        kind = model_of(label), former[label] == newest[model_of(label)]
        counts[kind] += 1
        if counts[kind] <= _DELETED_BUILDS:
            deleted.append(label)
    return {label: former[label] for label in reversed(deleted)} | held


def _second_hand(sources: Sources, former: Former, versions: Iterable[Version]) -> Sources:
    """Without the builds that are forgotten, or that the host has since seen as its owner's file."""
    return {label: sources[label] for label in (sources.keys() & former.keys()) - _held(versions).keys()}


def to_state(former: Former, present: Mapping[str, Terms]) -> Former:
    """Those that say more than their model's `present` terms, which hold for all its builds anyway.

    Of models that are gone, the newest that fit in half of the room that is left.
    """
    stated = {
        label: terms
        for label, terms in former.items()
        if model_of(label) in present and terms != unlimited(present[model_of(label)])
    }
    if gone := [each for each in reversed(former.items()) if model_of(each[0]) not in present]:
        room_bytes = (MAX_STATEMENT_BYTES - len(msgpack.encode((stated, present)))) // 2
        totals = accumulate(len(msgpack.encode(each)) for each in gone)
        fitting = [each for each, total in zip(gone, totals, strict=True) if total <= room_bytes]
        return dict(reversed(fitting)) | stated
    return stated


def _recalled(
    former: Former, sources: Sources, stated: Statement, versions: Collection[Version], files: Collection[str]
) -> Former:
    """With what this host had stated before it lost its disk, or was given an old one.

    `files` are the labels of the owner's files. It notes in `sources` what it takes, and marks a version
    whose stored terms prove outdated as one whose terms are lost.
    """
    earlier = stated.of_all_builds
    disk = max((each.revision for each in versions), default=0)
    newer = [label for label in former if sources.get(label, disk) >= stated.revision]
    older = [label for label in former if label not in earlier]
    taken = {
        label
        for label in earlier
        if label not in former or (label in sources and sources[label] <= stated.revision)
    }
    for version in versions:
        is_behind = version.label not in files and version.revision < stated.revision
        later = earlier.get(version.label) if is_behind else None
        if later and version.terms and version.borrowers is None and later != version.terms[0]:
            taken.add(version.label)
            version.borrowers = ()
    sources.update(dict.fromkeys(taken, stated.revision))
    places = {label: place for place, label in enumerate((*older, *earlier, *newer))}
    return {
        label: (earlier if label in taken else former)[label]
        for label in sorted(places, key=places.__getitem__)
    }


def in_order(former: Former, stated: Mapping[str, Terms]) -> Names:
    """The builds that `stated` has terms for, their own or their model's, oldest first."""
    return tuple(label for label in former if label in stated or model_of(label) in stated)
