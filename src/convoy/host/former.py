"""The terms on which this host last held each build as its owner's file, also after the build is deleted.

The host states them to its supplier's other hosts, which may have been down when a build was closed.
"""

from collections import Counter
from collections.abc import Iterable, Mapping

from convoy.host.version import Version, unlimited
from convoy.wire.terms import Names, Statement, Terms

Former = dict[str, Terms]
"""By `Version.label`, oldest first. It is stored."""

_DELETED_BUILDS = 8  # that are remembered of each model


def updated(former: Former, versions: Iterable[Version]) -> Former:
    """Terms that came from the vault may not be the last, and so do not count."""
    held = {each.label: each.terms[0] for each in versions if each.terms and each.borrowers is None}
    counts, deleted = Counter[str](), []
    for label in reversed([label for label in former if label not in held]):
        counts[_model(label)] += 1
        if counts[_model(label)] <= _DELETED_BUILDS:
            deleted.append(label)
    return {label: former[label] for label in reversed(deleted)} | held


def to_state(former: Former, present: Mapping[str, Terms]) -> Former:
    """Those that say more than their model's `present` terms, which hold for all its builds anyway."""
    return {
        label: terms
        for label, terms in former.items()
        if _model(label) in present and terms != unlimited(present[_model(label)])
    }


def recalled(former: Former, stated: Statement, replaced: Iterable[Version]) -> Former:
    """With what this host had stated before it lost its disk, or was given an old one.

    A version whose stored terms prove outdated is marked as one whose terms are lost.
    """
    alike = (label for label in stated.builds if _model(label) in stated.terms)
    earlier = stated.of_builds | {label: unlimited(stated.terms[_model(label)]) for label in alike}
    known = {label: terms for label, terms in earlier.items() if label not in former} | former
    for version in replaced:
        later = earlier.get(version.label) if version.revision < stated.revision else None
        if later and version.terms and version.borrowers is None and later != version.terms[0]:
            known[version.label], version.borrowers = later, ()
    return known


def unstated(former: Former, stated: Mapping[str, Terms]) -> Names:
    """The builds for which their model's terms stand in."""
    return tuple(sorted(label for label in former if _model(label) in stated and label not in stated))


def _model(label: str) -> str:
    return label.rpartition("/")[0]
