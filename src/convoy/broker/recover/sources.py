"""Gathers what the stores and archives know of each batch, once they are shown to be of one cluster.

Companies are known by name. So if two clusters' sources were mixed, each one's customers would get the
results of their namesakes in the other. And a trial's folder in an archive has deletions that were not meant.
"""

from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass

from convoy.broker.archive import contents
from convoy.broker.archive.contents import Contents, Found
from convoy.broker.archive.shelf import NotInitialised, Shelf, clusters_in, is_a_clusters_folder
from convoy.broker.directory import batches
from convoy.broker.directory.entries import Inherited
from convoy.broker.recover import old_directory
from convoy.broker.recover.old_directory import History, Known
from convoy.broker.recover.replicas import Store
from convoy.broker.upkeep.retention import BY_RETENTION
from convoy.errors import Refused
from convoy.objects import store as objects
from convoy.text import listed
from convoy.wire.messages.requests import Act

EARLY = "0.6.0"
"""In place of a cluster's id: the batches that releases up to that one archived, in no cluster's folder."""


@dataclass
class Sources:
    """Everything that there is to recover from."""

    stores: Sequence[Store]
    shelves: list[Shelf]
    known: dict[str, Known]  # by batch, as are the next two
    archived: dict[str, list[Found]]
    logs: dict[str, set[int]]  # the indexes of those that some store names
    unreadable: set[str]  # batches that have files in an archive, but no intact index
    notes: list[str]
    doubtful: list[Store]  # whose directory has records that are intact nowhere
    unclaimed: set[str]  # early batches that were left out, as they may be another cluster's
    closings: list[Inherited]


def gather(
    stores: Sequence[Store],
    archives: Mapping[str, objects.Store],
    clusters: Sequence[str] = (),
    mix: bool = False,
    abandoned: Collection[str] = (),
) -> Sources:
    """`clusters` names the folders to read in the archives. With `mix`, sources need not be related.

    `abandoned` are the clusters that earlier tries of this recovery have begun.
    """
    histories = old_directory.read(stores)
    notes, doubtful = [*_notes(stores, histories)], [s for h in histories if h.has_gaps for s in h.stores]
    doubtful += [] if histories else [store for store in stores if any(map(_is_run, store.logs()))]
    known, closings = old_directory.merge(histories), old_directory.closings(histories)
    sources = Sources(stores, [], known, {}, {}, set(), notes, doubtful, set(), closings)
    signs = {store.name: {store.cluster} - {""} for store in stores}
    for store in stores:
        for batch, index in map(batches.split, store.logs()):
            if batch and index is not None:
                sources.logs.setdefault(batch, set()).add(index)
                signs[store.name].add(batch)
    for history in histories:
        for store in history.stores:
            signs[store.name].update([str(history.founding)], history.batches)
    named = {each.cluster for each in stores} - {""}
    present = {name: _clusters(name, store, abandoned, sources) for name, store in archives.items()}
    chosen = _shelves(archives, present, clusters or named, sources)
    real, tombstones, kept = named.union(*present.values()), set[str](), set[str]()
    for cluster, shelves in chosen.items():
        held = _read(shelves, histories)
        writers = sorted({each.index.cluster for each in held.batches.values()} - {""})
        real.update(writers, *(shelf.heirs() for shelf in shelves))
        if cluster == EARLY and len(writers) > 1 and not mix:
            raise Refused(
                f"the archive has batches of the clusters {listed(writers)}; choose one with --cluster"
            )
        if cluster == EARLY and (owners := _upgraded_owners(shelves, writers) - chosen.keys()):
            raise Refused(
                f"the batches of {EARLY} belong to a cluster that was upgraded, and may have deleted some "
                f"since; choose it with --cluster {min(owners)}"
            )
        if cluster != EARLY and not mix:
            for batch in held.unclaimed.intersection(held.batches) - sources.known.keys():
                sources.unclaimed.add(held.batches.pop(batch).batch.id)
        sources.shelves += shelves
        _take(held, sources)
        tombstones, kept = tombstones | held.tombstones, kept | held.kept
        sources.notes.append(f"Batches in the archive of cluster {cluster}: {len(held.batches):,}.")
        signs[f"the archive of cluster {cluster}"] = {cluster, *held.batches, *held.tombstones}
    if archives and (unknown := sorted({*clusters} - real)):
        raise Refused(
            f"--cluster: no source has anything whole of {listed(unknown)}, only of {listed(sorted(real))}"
        )
    if not mix:
        _require_related(signs)
    for batch in (sources.archived.keys() | kept) - tombstones:
        _undo_expiry(sources.known[batch])
    return sources


def _is_run(log: str) -> bool:
    return batches.split(log)[1] is not None


def _read(shelves: Sequence[Shelf], histories: Sequence[History]) -> Contents:
    try:
        return contents.read(shelves, [history.marks for history in histories])
    except NotInitialised:
        raise OSError(
            f"an archive gives no {shelves[0].folder}/readme.txt. If that is lost, put any file in its place"
        ) from None


def _notes(stores: Sequence[Store], histories: Sequence[History]) -> Iterator[str]:
    for history in histories:
        names = listed(store.name for store in history.stores)
        yield f"Batches known to {names}: {len(history.batches):,}."
    for store in stores:
        if not any(store in history.stores for history in histories):
            yield f"{store.name} has no directory that can be read."


def _clusters(name: str, store: objects.Store, abandoned: Collection[str], sources: Sources) -> list[str]:
    """Those that can be recovered from one archive."""
    if is_a_clusters_folder(store):
        raise Refused(f"{name} is one cluster's folder; give the archive, in which that lies as cluster-ID")
    found = []
    for cluster in clusters_in(store):
        if cluster in abandoned or Shelf(store, cluster).is_half_recovered():
            sources.notes.append(
                f"{name} has cluster-{cluster} from a recovery that has not ended. It was not read."
            )
        else:
            found.append(cluster)
    return [*found, *[EARLY] * bool(Shelf(store, "").old_batches())]


def _shelves(
    archives: Mapping[str, objects.Store],
    held: Mapping[str, list[str]],
    wanted: Collection[str],
    sources: Sources,
) -> dict[str, list[Shelf]]:
    """By cluster. If nothing names one, the archives must have only one."""
    present = sorted({cluster for clusters in held.values() for cluster in clusters})
    if not wanted and len(present) > 1:
        raise Refused(
            f"the archive has the clusters {listed(present)}, and no store says which is meant; choose with "
            "--cluster. An id is the start of the SHA-256 of that cluster's ca.pem, and ends the name of "
            "`receipts-ID` among its members' credentials"
        )
    shelves: dict[str, list[Shelf]] = {}
    for name, store in archives.items():
        # The early batches are read through the shelf of the cluster that wrote them.
        left_out = {*clusters_in(store)} - {*held[name]}
        able = {*wanted, *present} - left_out if EARLY in held[name] else {*held[name]}
        clusters = sorted(able.intersection(wanted or present))
        if not clusters:
            raise Refused(
                f"the archive {name} has nothing of {listed(sorted(wanted)) or 'any cluster'}, but only "
                f"{listed(held[name]) or 'other files'}. Mount it, leave it out, or choose with --cluster"
            )
        for cluster in clusters:
            shelves.setdefault(cluster, []).append(Shelf(store, "" if cluster == EARLY else cluster))
    if others := [each for each in present if each not in shelves and each != EARLY]:
        sources.notes.append(f"The archive's folders of other clusters were not read: {listed(others)}.")
    return shelves


def _upgraded_owners(shelves: Sequence[Shelf], writers: Sequence[str]) -> set[str]:
    """The clusters that have adopted the early batches, or that wrote them and now have a folder."""
    return {each for s in shelves for each in s.heirs() | set(writers).intersection(clusters_in(s.store))}


def _take(held: Contents, sources: Sources) -> None:
    for name, found in held.batches.items():
        sources.archived.setdefault(name, []).append(found)
        (known := sources.known.setdefault(name, Known())).offer(found.batch)
        known.rank = known.rank or found.rank
    for name in held.kept:
        known = sources.known.setdefault(name, Known())
        known.kept = known.kept or Act("somebody", known.record.submitted_at if known.record else 0.0)
    for batch, index in map(batches.split, sorted(held.tombstones)):
        if batch:  # or else it is for expired rows, and has decided which index was found
            sources.known.setdefault(batch, Known()).deletions.setdefault(index, None)
    sources.unreadable.update(held.unreadable)


def _undo_expiry(known: Known) -> None:
    """For a batch that the archives do not give up. The stores may have forgotten why it is to be kept."""
    if (act := known.deletions.get(None)) and act.by == BY_RETENTION:
        del known.deletions[None]


def _require_related(signs: dict[str, set[str]]) -> None:
    """Two sources are related if they share a cluster's id, a founding or a batch, or by way of others."""
    families: list[tuple[list[str], set[str]]] = []
    for name, own in signs.items():
        kin = [family for family in families if not own.isdisjoint(family[1])]
        families = [family for family in families if own.isdisjoint(family[1])]
        families.append(([*(n for names, _ in kin for n in names), name], own.union(*(s for _, s in kin))))
    with_batches = [names for names, own in families if any(batches.split(each)[0] for each in own)]
    if len(with_batches) > 1:
        raise Refused(
            f"nothing shows that {listed(with_batches[0])} and {listed(with_batches[1])} are of one cluster. "
            "A company would get the results of its namesake in the other. Leave one out, or add --mix if "
            "their customers are the same"
        )
