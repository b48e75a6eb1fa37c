"""Keeps brokers apart whose stores have different histories, as when a cluster has been founded twice."""

import logging

from msgspec import Struct, msgpack

from convoy.broker.cluster.addresses import Addresses
from convoy.broker.cluster.context import Cluster
from convoy.errors import Unavailable
from convoy.log.model import Origin

logger = logging.getLogger(__name__)

_APART = (
    "have data of different histories, and ignore each other. Stop the one that was restored from before an "
    "override, or that has founded the cluster anew, and empty its `data`"
)
_decode_origin = msgpack.Decoder(Origin).decode


class Caller(Struct, array_like=True):
    """What a broker says of itself when it dials another."""

    origin: bytes  # these two are as in its beats
    code_digest: bytes


class Histories:
    def __init__(self, cluster: Cluster, addresses: Addresses) -> None:
        self.unheeded: set[str] = set()  # peers whose last beat was of another history
        self._name, self._logs, self._peers = cluster.name, cluster.logs, cluster.peers
        self._directory, self._addresses = cluster.directory, addresses

    def origin(self) -> bytes:
        """Of this broker's store."""
        return msgpack.encode(self._logs.origin)

    def caller(self) -> bytes:
        """For the `screen` of the broker that it dials."""
        return msgpack.encode(Caller(self.origin(), self._peers.beats[self._name].code_digest))

    def screen(self, peer: str, encoded: bytes) -> None:
        """Raises Unavailable for a broker that must get no link. Call it before `Broker.admits`."""
        caller = msgpack.decode(encoded, type=Caller)
        # Each start has another code. A broker's old machine may come back after the broker has moved.
        if (beat := self._peers.beats.get(peer)) and beat.code_digest != caller.code_digest:
            raise Unavailable(f"another {peer} is up in this cluster, so the caller is a copy")
        self.meet(peer, caller.origin)
        if peer in self.unheeded:
            raise Unavailable(f"{peer} and {self._name} {_APART}")

    def meet(self, peer: str, origin: bytes) -> None:
        """Call it with the `origin` of each beat, and then see whether the peer is `unheeded`."""
        own, other = self._logs.origin, _decode_origin(origin)
        if not own.is_foreign(other):
            self.unheeded.discard(peer)
            return
        if peer not in self.unheeded:
            logger.error("%s and %s %s", peer, self._name, _APART)
            self.unheeded.add(peer)
            self._peers.lose(peer)
        # Only a cluster that was there before this one can have added that broker.
        if own.founding != other.founding and peer not in {
            *self._directory.brokers,
            *self._addresses.removed(),
        }:
            self._logs.note_loss(
                f"they have founded a second cluster, and {peer} is of the first: empty their `data`"
            )
