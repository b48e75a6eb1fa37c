"""What the archives hold of one batch."""

from collections.abc import Collection
from dataclasses import dataclass, field

from convoy.broker.archive import files
from convoy.broker.archive.files import Index
from convoy.broker.archive.reader import Archive
from convoy.broker.archive.stores import Missing
from convoy.errors import Unavailable


@dataclass
class Folder:
    """A batch's folders, as they were just now."""

    batch: str
    listings: dict[str, set[str]] = field(default_factory=dict)  # by archive
    indexes: dict[str, Index] = field(default_factory=dict)  # by file: those that are intact somewhere
    error: Unavailable | None = None  # why there may be more than this
    has_unread_index: bool = False
    broken_index: str = ""  # one that is listed, and intact nowhere: it may still be arriving

    def present(self) -> set[str]:
        return set[str]().union(*self.listings.values())

    def holders(self, file: str) -> list[str]:
        return [name for name, listing in self.listings.items() if file in listing]


async def look_into(archive: Archive, batch: str, names: Collection[str]) -> Folder:
    """One archive's failure hides nothing that another has."""
    folder = Folder(batch)
    for name in names:
        try:
            folder.listings[name] = await archive.stores.listing(name, batch)
        except Unavailable as error:
            folder.error = error
    for file in sorted(file for file in folder.present() if files.kind_of(file) == "index"):
        try:
            folder.indexes[file] = await archive.load(batch, file, folder.holders(file))
        except Missing:
            folder.broken_index = file
        except Unavailable as error:
            folder.error, folder.has_unread_index = error, True
    return folder
