"""How long the cluster has run since each batch ended. `upkeep.retention` does the counting."""

from collections.abc import Callable

from convoy.broker.directory.entries import Counted


class RunningTime:
    """The sum of the directory's `Counted` entries. It does not depend on where a batch's logs lie."""

    def __init__(self) -> None:
        self.total_s = 0.0
        self.version = 0  # the index of the last entry that took effect
        self._ended_at_s: dict[str, float] = {}  # by batch: the total when its end had been seen

    def count(self, index: int, entry: Counted, is_held: Callable[[str], bool]) -> None:
        if entry.follows not in (None, self.version):
            return
        self.total_s, self.version = max(self.total_s, entry.total_s), index
        for batch in filter(is_held, entry.ended):
            self._ended_at_s.setdefault(batch, self.total_s)

    def forget(self, batch: str) -> None:
        self._ended_at_s.pop(batch, None)

    @property
    def has_batches(self) -> bool:
        return bool(self._ended_at_s)

    def has_ended(self, batch: str) -> bool:
        return batch in self._ended_at_s

    def held_s(self, batch: str) -> float:
        return self.total_s - self._ended_at_s[batch] if self.has_ended(batch) else 0.0
