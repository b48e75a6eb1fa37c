"""Tells the archives what the directory has deleted or expired, so that no recovery brings it back.

It also writes the `keep_marks`, so that brokers which have forgotten what is to be kept cannot prune it.

This is a chore of its own, so a deletion never waits for a batch that is slow to archive.
"""

from convoy.broker.cluster.context import Cluster
from convoy.broker.upkeep.archive_turns import ablest
from convoy.errors import Unavailable

PERIOD_S = 0.5
_AT_ONCE = 100  # in one call, which must end within its time limit
_LISTING_S = 600.0  # after so long an archive's tombstones are listed anew, as some may have been lost
_REST_S = 5.0  # after a failure


class Tombstones:
    """Call `review` every PERIOD_S."""

    def __init__(self, cluster: Cluster) -> None:
        self.troubles: dict[str, str] = {}  # by archive
        self._cluster = cluster
        self._stores = cluster.archive.stores
        self._busy: set[str] = set()
        self._held: dict[str, tuple[set[str], bytes, float]] = {}  # by archive: with its readme, and when

    async def review(self) -> None:
        is_own_turn = ablest(self._cluster)[:1] == [self._cluster.name]
        ready = self._stores.ready if is_own_turn else {}
        self._held = {name: held for name, held in self._held.items() if ready.get(name) == held[1]}
        self.troubles = {name: text for name, text in self.troubles.items() if name in ready}
        for name in sorted(ready.keys() - self._busy):  # each by itself, as one may hang
            self._busy.add(name)
            self._cluster.tasks.spawn(self._attempt(name, ready[name]))

    async def _attempt(self, name: str, readme: bytes) -> None:
        try:
            await self._catch_up(name, readme)
            self.troubles.pop(name, None)
        except Unavailable as error:
            self.troubles[name] = (
                f"a deletion has no tombstone yet, or a keep or the retention no mark: {error}"
            )
            await self._cluster.tasks.sleep(_REST_S)
        finally:
            self._busy.remove(name)

    async def _catch_up(self, name: str, readme: bytes) -> None:
        directory, now_s = self._cluster.directory, self._cluster.tasks.now_s
        wanted = directory.keep_marks.all, directory.tombstones  # in this order, as they qualify tombstones
        if any(wanted) and (name not in self._held or now_s > self._held[name][2] + _LISTING_S):
            self._held[name] = await self._stores.marks(name), readme, now_s
        held = self._held[name][0] if name in self._held else set()
        lacking = [mark for marks in wanted for mark in sorted(marks - held)]
        for first in range(0, len(lacking), _AT_ONCE):
            await self._stores.add_marks(name, some := lacking[first : first + _AT_ONCE])
            held.update(some)
