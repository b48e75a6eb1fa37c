"""Replacing a damaged record with a peer's copy. Two records with the same epoch and index are equal."""

from convoy.log.messages import Fetch, Mend
from convoy.log.model import Record
from convoy.log.node import Node
from convoy.log.replica import Replica

FETCH_AGAIN_S = 1.0


class Repairs:
    """The records that were found damaged and are not yet replaced."""

    def __init__(self, node: Node) -> None:
        self._node = node
        self.damaged: dict[tuple[str, int], float] = {}  # when to ask next

    def read(self, replica: Replica, index: int) -> Record | None:
        """The record, or None while it is being repaired."""
        record = replica.record(index)
        if record is None:
            self.damaged.setdefault((replica.log, index), 0.0)
        return record

    def poll(self) -> None:
        node = self._node
        for (log, index), at_s in list(self.damaged.items()):
            replica = node.replicas.get(log)
            if replica is None or index > replica.head.length:
                del self.damaged[log, index]
            elif node.now_s >= at_s:
                self.damaged[log, index] = node.now_s + FETCH_AGAIN_S
                node.tell_involved(replica, Fetch(log, replica.position_at(index)))

    def on_fetch(self, peer: str, replica: Replica, fetch: Fetch) -> None:
        if replica.has(fetch.position) and (record := self.read(replica, fetch.position[1])):
            self._node.outbox.send(peer, Mend(replica.log, record))

    def on_mend(self, replica: Replica, mend: Mend) -> None:
        record = mend.record
        if (replica.log, record.index) in self.damaged and replica.has((record.epoch, record.index)):
            del self.damaged[replica.log, record.index]
            replica.put(record)
            self._node.announce_saved(replica)
