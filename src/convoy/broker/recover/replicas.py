"""The replicas of one log in several old stores, of which each mends the others' damage."""

from collections.abc import Iterator, Sequence
from functools import partial
from typing import NamedTuple, Protocol

from msgspec import msgpack

from convoy.broker.runs.log_copy import LogCopy
from convoy.log.model import Head, Record

_decode_head = msgpack.Decoder(Head).decode


class Store(Protocol):
    """An old store. It gives None for what is missing or damaged."""

    name: str
    cluster: str  # its id, or empty if a release up to 0.6.0 wrote it last
    is_damaged: bool  # so that it may hide more than single records

    def logs(self) -> list[str]: ...

    def head(self, log: str) -> bytes | None: ...

    def record(self, log: str, index: int) -> Record | None: ...


class Replica(NamedTuple):
    """One store's copy of a log."""

    store: Store
    head: Head

    def epoch_at(self, index: int) -> int | None:
        """None past its end. Two replicas with the same epoch at an index are the same up to there."""
        if index > self.head.length:
            return None
        return next(epoch for epoch, first in reversed(self.head.epochs) if first <= index)

    def begins_with(self, other: "Replica", length: int) -> bool:
        return not length or self.epoch_at(length) == other.epoch_at(length)


class Replicas:
    """Those that have any record, the longest first."""

    def __init__(self, log: str, stores: Sequence[Store]) -> None:
        self._log = log
        found = (Replica(store, _decode_head(data)) for store in stores if (data := store.head(log)))
        self.all = sorted((each for each in found if each.head.length), key=lambda each: -each.head.length)

    def record(self, replica: Replica, index: int) -> Record | None:
        """From any replica that has the same one."""
        epoch = replica.epoch_at(index)
        for each in self.all:
            record = each.epoch_at(index) == epoch and each.store.record(self._log, index)
            if record and record.epoch == epoch:
                return record
        return None

    def branches(self) -> list[Replica]:
        """Without those that are only the start of another."""
        found: list[Replica] = []
        for each in self.all:
            if not any(other.begins_with(each, each.head.length) for other in found):
                found.append(each)
        return found

    def copies(self) -> Iterator[LogCopy]:
        """One for each branch that has its job."""
        copies = (LogCopy(each.head, partial(self.record, each)) for each in self.branches())
        return (copy for copy in copies if copy.job is not None)
