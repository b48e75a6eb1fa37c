"""Which brokers this one dials, and where.

Its own directory is not enough. After an empty or old disk it lacks the brokers that were added or moved
later, and two such brokers must merge from each other before either is sent the directory again.
"""

from operator import itemgetter

from convoy.broker.directory.directory_log import DirectoryLog
from convoy.broker.directory.state import Directory
from convoy.log.model import Position

Rank = Position
"""Of a list of brokers: where the directory has its last change."""


class Addresses:
    """The brokers in this one's directory and in its peers', each at its address in the newest of those."""

    def __init__(self, directory: Directory, directory_log: DirectoryLog) -> None:
        self._directory = directory
        self._directory_log = directory_log
        self._heard: dict[str, tuple[Rank, dict[str, str]]] = {}  # by the peer that lists them
        self._last: object = None
        self._last_sources: object = None  # what `_last` was worked out from; None after news from a peer

    def own(self) -> dict[str, str]:
        return {name: each.address for name, each in self._directory.brokers.items()}

    def rank(self) -> Rank:
        return self._directory_log.brokers_position

    def all(self) -> dict[str, str]:
        lists = sorted([*self._heard.values(), (self.rank(), self.own())], key=itemgetter(0))
        removed = self.removed()
        return {name: at for _, listed in lists for name, at in listed.items() if name not in removed}

    def others(self) -> dict[str, list[str]]:
        """By broker, where other lists have it. It may have gone back there, with its old machine.

        The broker's file counts too, as it alone outlasts a restore of every directory.
        """
        in_file = {name: each.address for name, each in self._directory.founders.items()}
        lists = [in_file, self.own(), *(listed for _, listed in self._heard.values())]
        return {
            name: sorted({each[name] for each in lists if name in each} - {newest})
            for name, newest in self.all().items()
        }

    def removed(self) -> set[str]:
        return self._directory.removed | self._directory.lost

    def hear(self, peer: str, listed: dict[str, str], rank: Rank) -> bool:
        """True if that is news. Then call `have_changed`."""
        is_news = self._heard.get(peer) != (rank, listed)
        self._heard[peer] = rank, listed  # the next is likely to be the same object, which compares at once
        if is_news:
            self._last_sources = None
        return is_news

    def have_changed(self) -> bool:
        """Since the last call. The lists are merged only if one of them is new."""
        directory = self._directory
        sources = self.rank(), {**directory.brokers}, self.removed()
        if sources == self._last_sources:
            return False
        before, self._last_sources = self._last, sources
        self._last = self.all(), self.others(), {*self.removed()}
        return self._last != before
