"""Removes what was deleted from a batch's folders, and mends them. Each archive stands by itself."""

from collections.abc import Iterable
from contextlib import suppress
from functools import partial

from convoy.broker.archive import files
from convoy.broker.archive.files import Index, Members, Piece
from convoy.broker.archive.folder import Folder
from convoy.broker.archive.stores import Missing
from convoy.broker.cluster.context import Cluster
from convoy.broker.upkeep.ownership import Ownership
from convoy.broker.upkeep.retrieval import may_be_fuller
from convoy.broker.upkeep.sealing import deleted_numbers
from convoy.errors import Unavailable


class Tidier:
    """The only code that removes a batch's files. A failure is noted in the folder, and raised at the end."""

    def __init__(self, cluster: Cluster, ownership: Ownership) -> None:
        self._cluster = cluster
        self._archive, self._stores = cluster.archive, cluster.archive.stores
        self._ownership = ownership

    async def clear(self, folder: Folder) -> None:
        """Of a batch that is deleted."""
        doomed = {file for file in folder.present() if files.kind_of(file) or _is_draft(file)}
        await self._delete(folder, doomed, folder.listings)
        if folder.error:
            raise folder.error

    async def free(self, folder: Folder, rows_too: bool) -> None:
        """Removes the files of rows that no run needs. That takes no room, and reads none of them."""
        deleted = deleted_numbers(self._cluster, folder.batch)
        pieces = (piece for index in folder.indexes.values() for piece in index.pieces.get("rows", ()))
        doomed = {piece.file for piece in pieces if deleted.issuperset(piece.numbers)}
        await self._delete(folder, _rows(folder) if rows_too else doomed, folder.listings)

    async def free_unindexed(self, folder: Folder) -> None:
        """Like `free`, for a batch whose index is lost."""
        deleted, doomed = deleted_numbers(self._cluster, folder.batch), set()
        for file in sorted(_rows(folder)) if deleted else ():
            with suppress(Unavailable):
                if await self._numbers(folder, file) <= deleted:
                    doomed.add(file)
        await self._delete(folder, doomed, folder.listings)

    async def tidy(self, folder: Folder, sealed: str, names: list[str], rows_too: bool) -> None:
        """An archive gives up a file that other runs share only once it has those that replace it."""
        needed = folder.indexes[sealed].files() | {sealed}
        await self.free(folder, rows_too)
        suspects = self._stores.suspects.pop(folder.batch, set())
        lost: set[str] = set()
        complete = [name for name in names if await self._mend(folder, name, needed, suspects, lost)]
        for piece in (each for each in folder.indexes[sealed].all_pieces() if each.file in lost):
            if data := await self._rebuild(folder, folder.indexes[sealed], piece):
                for name in names:
                    with suppress(Unavailable):  # the next attempt checks and mends each archive
                        await self._stores.put(name, folder.batch, piece.file, data, may_use_reserve=True)
        if not folder.has_unread_index:  # which may need them
            deleted = deleted_numbers(self._cluster, folder.batch).intersection(
                folder.indexes[sealed].without
            )
            if not folder.indexes[sealed].has_rows:  # any rows that are left have only lost their index
                await self.free_unindexed(folder)
                needed |= _rows(folder)
            kinds = set(map(files.kind_of, lost))  # an old file of these may be some run's last sound copy
            strays = sorted(f for f in folder.present() - needed if files.kind_of(f) not in kinds)
            void = {file for file in strays if await self._is_void(folder, file, deleted, rows_too)}
            left = folder.present() - void
            void.update(
                f for f in strays if f in folder.indexes and _is_earlier_step(folder, f, sealed, left)
            )
            if void or not folder.broken_index:  # the batch stays due while a fuller version is arriving
                await self._spare_arrivals(folder, folder.indexes[sealed], strays)
            await self._delete(folder, void, complete)
        if folder.error:
            raise folder.error

    async def _mend(
        self, folder: Folder, name: str, needed: set[str], suspects: set[str], lost: set[str]
    ) -> bool:
        """Whether the archive now has all of the files that any has. The others are added to `lost`."""
        absent, is_complete = needed - folder.listings[name], True
        for file in sorted(absent | (needed & suspects), key=lambda f: (files.kind_of(f) == "index", f)):
            try:
                await self._stores.mend(name, folder.batch, file, folder.listings)
            except Unavailable as error:
                folder.error = error
                is_complete &= file not in absent or isinstance(error, Missing)
                if isinstance(error, Missing):
                    lost.add(file)
        return is_complete

    async def _rebuild(self, folder: Folder, index: Index, piece: Piece) -> bytes | None:
        """Makes a lost piece again from one that it replaced. Its name shows whether the bytes are right."""
        part = files.kind_of(piece.file) or ""
        order = [
            run + 1 for run in self._cluster.directory.deletions.get(folder.batch, ()) if run is not None
        ]
        for file in sorted(f for f in folder.present() - index.files() if files.kind_of(f) == part):
            with suppress(Unavailable):
                old: Members = await self._archive.load(folder.batch, file, folder.holders(file))
                left = {key: data for key, data in old.items() if piece.first <= key <= piece.last}
                held = {number for number, _ in left}
                for deleted in [None, *(n for n in order if n in held)]:  # it may predate the last deletions
                    left = {key: data for key, data in left.items() if key[0] != deleted}
                    if piece.first in left and piece.last in left:
                        name, data = await self._stores.offload(partial(files.pack, part, left))
                        if name == piece.file:
                            return data
        return None

    async def _spare_arrivals(self, folder: Folder, sealed: Index, strays: list[str]) -> None:
        """Raises Missing if another version of the batch may be arriving, as it may need any old file."""
        if folder.broken_index:
            raise Missing(
                f"{folder.batch}/{folder.broken_index} is incomplete or damaged, "
                "so the batch's old files stay until it is put back or removed"
            )
        for file in strays:
            if await may_be_fuller(self._cluster, folder, file, sealed):
                raise Missing(
                    f"{folder.batch}/{file} may be part of a fuller version of a run, so the batch's old "
                    "files stay until all of that version is copied in, or this file is removed"
                )

    async def _is_void(self, folder: Folder, file: str, deleted: set[int], rows_too: bool) -> bool:
        """Whether it holds what has been given up, so that no later index can name it."""
        if (kind := files.kind_of(file)) is None:
            return _is_draft(file)
        if kind == "exchange" and rows_too:
            return True
        if kind == "index":
            other = folder.indexes.get(file)
            return bool(other and ((rows_too and other.has_rows) or not deleted.issubset(other.without)))
        try:
            return bool(deleted) and not deleted.isdisjoint(await self._numbers(folder, file))
        except Unavailable as error:
            if not isinstance(error, Missing):
                folder.error = error
            pieces = (each for index in folder.indexes.values() for each in index.all_pieces())
            return any(each.file == file and not deleted.isdisjoint(each.numbers) for each in pieces)

    async def _numbers(self, folder: Folder, file: str) -> set[int]:
        return {number for number, _ in await self._archive.load(folder.batch, file, folder.holders(file))}

    async def _delete(self, folder: Folder, doomed: set[str], names: Iterable[str]) -> None:
        """The marks are read anew, as another cluster may have claimed an archive since the work began."""
        if names := [n for n in names if n in self._ownership.access.owned and doomed & folder.listings[n]]:
            access = await self._ownership.survey()
            for name in names:
                try:
                    if name not in access.owned:
                        raise Unavailable(access.trouble)
                    await self._stores.delete(name, folder.batch, doomed & folder.listings[name])
                    folder.listings[name] -= doomed
                except Unavailable as error:
                    folder.error = error


def _rows(folder: Folder) -> set[str]:
    return {file for file in folder.present() if files.kind_of(file) == "rows"}


def _is_earlier_step(folder: Folder, file: str, sealed: str, left: set[str]) -> bool:
    """Whether an index has the sealed one's runs, in some piece that has been purged since."""
    index, later = folder.indexes[file], folder.indexes[sealed]
    is_same = (index.without, index.has_rows, index.ended_at) == (
        later.without,
        later.has_rows,
        later.ended_at,
    )
    return is_same and not left.issuperset(index.unpurged)


def _is_draft(file: str) -> bool:
    """A broker that is still writing it will begin again."""
    return file.endswith(".draft")
