"""Replacing a damaged record with a peer's copy. Two records with the same epoch and index are equal."""

from convoy.log.messages import Fetch, Mend
from convoy.log.model import Record
from convoy.log.replica import Replica
from convoy.log.state import LogState

FETCH_AGAIN_S = 1.0


class Repairs:
    """The records that were found damaged and are not yet replaced."""

    def __init__(self, state: LogState) -> None:
        self._state = state
        self.damaged: dict[tuple[str, int], float] = {}  # when to ask next

    def read(self, replica: Replica, index: int) -> Record | None:
        """The record, or None while it is being repaired."""
        record = replica.record(index)
        if record is None:
            self.damaged.setdefault((replica.log, index), 0.0)
        return record

    def poll(self) -> None:
        state = self._state
        for (log, index), at_s in list(self.damaged.items()):
            replica = state.replicas.get(log)
            if replica is None or index > replica.head.length:
                del self.damaged[log, index]
            elif state.now_s >= at_s:
                self.damaged[log, index] = state.now_s + FETCH_AGAIN_S
                state.tell_involved(replica, Fetch(log, replica.position_at(index)))

    def on_fetch(self, peer: str, replica: Replica, fetch: Fetch) -> None:
        if replica.has(fetch.position) and (record := self.read(replica, fetch.position[1])):
            self._state.outbox.send(peer, Mend(replica.log, record))

    def on_mend(self, replica: Replica, mend: Mend) -> None:
        record = mend.record
        if (replica.log, record.index) in self.damaged and replica.has((record.epoch, record.index)):
            del self.damaged[replica.log, record.index]
            replica.put(record)
            self._state.announce_saved(replica)
