"""Where one cluster's files lie in one archive. The names are stored: only add to this.

    cluster-ID/readme.txt              written by `convoy archive init`; nothing is added without it
    cluster-ID/BATCH/PART-SHA256.*     see `files`
    cluster-ID/deleted/TOMBSTONE       an empty file
    cluster-ID/kept/MARK               an empty file: see `keep_marks`. Both kinds are called marks
    cluster-ID/{begun,ended}-recovery  empty files of `recover`. With only the first, the folder is no source
    BATCH/PART-SHA256.*                as releases up to 0.6.0 wrote them, for whichever cluster
    owner/given-to-ID                  an empty file: those older batches are this cluster's to prune

ID is the start of the root certificate's SHA-256. A TOMBSTONE is BATCH, BATCH-NUMBER for a run, or BATCH.rows
for expired rows. Tombstones also name batches that were never archived, and they stay for good.

Every call blocks, and raises OSError if the archive fails. But a bucket may answer a listing with 200 and an
error, which our S3 library takes for the listing's end. So a listing on which a decision rests must show
something that is known to be there: `readme.txt` is named so that it comes last in the cluster's folder.
"""

import secrets
from collections.abc import Container, Iterable

from convoy.broker.archive import files
from convoy.broker.directory import batches, keep_marks
from convoy.objects.store import Store

_PREFIX = "cluster-"
_README, _TOMBSTONES, _KEEPS = "readme.txt", "deleted", "kept"
_BEGUN, _ENDED = "begun-recovery", "ended-recovery"
_OLD_OWNER, _GIVEN = "owner", "given-to-"
_README_TEXT = "One Convoy cluster's results. Its brokers write here only while this file exists.\n{}\n"


class NotInitialised(OSError):
    """The archive answers, but has no folder for the cluster."""

    def __init__(self) -> None:
        super().__init__(
            "it has no folder for this cluster. If it is not mounted, mount it. If it is new, or the brokers "
            "were just upgraded, run `convoy archive init`"
        )


def _cut_short(folder: str) -> OSError:
    return OSError(f"its listing of {folder} was cut short, as by a server's error; try again")


def clusters_in(store: Store) -> list[str]:
    """The ids of those that have a folder."""
    return sorted(name.removeprefix(_PREFIX) for name in store.folders() if name.startswith(_PREFIX))


def is_a_clusters_folder(store: Store) -> bool:
    """Such a folder would pass for an archive of 0.6.0, without its marks."""
    if not {_TOMBSTONES, _KEEPS}.isdisjoint(store.folders()):
        return True
    return (store.get(_README) or b"").startswith(_README_TEXT.partition("\n")[0].encode())


def path_of(mark: str) -> str:
    """Within a cluster's folder."""
    return f"{_KEEPS if keep_marks.is_one(mark) else _TOMBSTONES}/{mark}"


def _is_batch(name: str) -> bool:
    return batches.split(name) == (name, None)


class Shelf:
    """One cluster's folder in one archive. It reads older releases' batches too, but never adds to them."""

    def __init__(self, store: Store, cluster: str) -> None:
        self.store = store
        self.cluster = cluster
        self.folder = _PREFIX + cluster

    def init(self) -> bool:
        """True if it is new. Brokers never call it: they cannot tell a new archive from a missing mount."""
        if is_new := not self._is_initialised():
            self.store.put(f"{self.folder}/{_README}", _README_TEXT.format(secrets.token_hex(8)).encode())
        return is_new

    def begin_recovery(self) -> None:
        self.store.put(f"{self.folder}/{_BEGUN}", b"")
        self.init()

    def end_recovery(self) -> None:
        self.store.put(f"{self.folder}/{_ENDED}", b"")

    def is_half_recovered(self) -> bool:
        begun, ended = (self.store.get(f"{self.folder}/{name}") is not None for name in (_BEGUN, _ENDED))
        if ended or not begun:
            return False
        names = self._names(self.folder)  # so that it does not rest on one wrong answer
        if _BEGUN not in names or (_README not in names and self._is_initialised()):
            raise _cut_short(self.folder)
        return _ENDED not in names

    def require_init(self) -> bytes:
        """Gives readme.txt, whose random last line shows when other storage appears under the same path."""
        if (readme := self.store.get(f"{self.folder}/{_README}")) is None:
            raise NotInitialised
        return readme

    def get(self, batch: str, file: str) -> bytes | None:
        """None unless some copy is intact."""
        for folder in f"{self.folder}/{batch}", batch:
            if files.is_intact(file, data := self.store.get(f"{folder}/{file}")):
                return data
        return None

    def has_own(self, batch: str, file: str) -> bool:
        """Whether the cluster's own folder has it intact."""
        return files.is_intact(file, self.store.get(f"{self.folder}/{batch}/{file}"))

    def put(self, batch: str, file: str, data: bytes) -> None:
        assert files.is_intact(file, data), "a name stands for one content"
        self.require_init()
        self.store.put(f"{self.folder}/{batch}/{file}", data)

    def listing(self, batch: str) -> set[str]:
        """For brokers, who write again whatever it lacks. So it need not be proven whole."""
        return self._names(f"{self.folder}/{batch}") | self._names(batch)

    def tombstones(self) -> set[str]:
        """Likewise."""
        return self._names(f"{self.folder}/{_TOMBSTONES}")

    def marks(self) -> set[str]:
        """The tombstones and the marks of keeps. Likewise."""
        return self.tombstones() | self._names(f"{self.folder}/{_KEEPS}")

    def inventory(self) -> tuple[dict[str, set[str]], set[str]]:
        """The files of each batch, and the marks, from one whole listing of the cluster's folder."""
        names, found = self._names(self.folder), dict[str, set[str]]()
        if _README not in names:
            raise _cut_short(self.folder)
        for folder, _, file in (name.partition("/") for name in names):
            found.setdefault(folder, set()).add(file)
        marks = found.get(_TOMBSTONES, set()) | {*filter(keep_marks.is_one, found.get(_KEEPS, ()))}
        return {name: own for name, own in found.items() if _is_batch(name)}, marks

    def add_marks(self, marks: Iterable[str]) -> None:
        self.require_init()
        for each in marks:
            self.store.put(f"{self.folder}/{path_of(each)}", b"")

    def remove(self, batch: str, own: list[str], old: list[str]) -> None:
        """For `pruning` alone."""
        self.store.delete([*(f"{self.folder}/{batch}/{f}" for f in own), *(f"{batch}/{f}" for f in old)])

    def _is_initialised(self) -> bool:
        return self.store.get(f"{self.folder}/{_README}") is not None

    def _names(self, folder: str) -> set[str]:
        return {entry.key.removeprefix(f"{folder}/") for entry in self.store.list(folder)}

    # What releases up to 0.6.0 wrote

    def old_batches(self) -> list[str]:
        if self.folder not in (folders := self.store.folders()) and self._is_initialised():
            raise _cut_short("its top folder")
        return sorted(filter(_is_batch, folders))

    def old_listing(self, batch: str) -> set[str]:
        """Nothing proves it whole, and some servers keep empty folders. So callers report an empty one."""
        return self._names(batch)

    def heirs(self) -> set[str]:
        """The clusters that the old batches were given to: one at most, unless two operators raced."""
        return {name.removeprefix(_GIVEN) for name in self._names(_OLD_OWNER) if name.startswith(_GIVEN)}

    def inherit(self, submitted: Container[str] = ()) -> int:
        """Gives the old batches to this cluster, unless another has them. Says how many there are.

        `submitted` are the batches that it accepted itself, as against those that a recovery brought.
        """
        self.require_init()
        if (old := self.old_batches()) and not self.heirs():
            for batch in old:
                self._require_own(batch, batch in submitted)
            self.store.put(f"{_OLD_OWNER}/{_GIVEN}{self.cluster}", b"")
        if others := self.heirs() - {self.cluster}:
            raise OSError(f"its older batches were given to cluster {min(others)}, which can be done once")
        return len(old)

    def _require_own(self, batch: str, was_submitted: bool) -> None:
        """A trial has the real cluster's batches under the same ids, and would prune their files."""
        indexes = (
            self.get(batch, file) for file in self.old_listing(batch) if files.kind_of(file) == "index"
        )
        writers = {files.unpack_index(data).cluster for data in indexes if data} - {""}
        if (others := writers - {self.cluster}) or not (writers or was_submitted):
            whose = f"cluster {min(others)}" if others else "another cluster"
            raise OSError(
                f"its older batch {batch} is of {whose}, and only that one may adopt it. "
                "If that cluster is gone for good, move its batches away or remove them by hand"
            )
