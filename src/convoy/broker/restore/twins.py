"""Keeps a cluster that serves from believing a copy of itself. See journal/trial-restores.md.

A backup that is tried elsewhere has the real broker's name and key, but another home: its machine and data
folder. It is a twin, and not that broker after a move, if the cluster has been serving all the while and
still hears the broker at its own home. Nothing that a twin says or has signed is believed.
"""

import logging

from msgspec import Struct

from convoy.broker.cluster.addresses import Addresses
from convoy.broker.cluster.context import Cluster
from convoy.broker.restore.startup_check import StartupCheck
from convoy.errors import Unavailable
from convoy.wire.messages.receipts import Signer

log = logging.getLogger(__name__)


class Caller(Struct, array_like=True):
    """What a broker says of itself when it dials another."""

    origin: bytes  # of its store: an encoded `log.model.Origin`
    home: str
    since_unix_s: float  # when its store came to that home
    code_digest: bytes  # as in its beats; each start has another


class Twins:
    """Call `hear` with each beat that is heeded, this broker's own included."""

    def __init__(self, cluster: Cluster, startup_check: StartupCheck, addresses: Addresses) -> None:
        self._cluster = cluster
        self._logs, self._beats = cluster.logs, cluster.peers.beats
        self._startup_check = startup_check
        self._addresses = addresses
        self._their_hosts: set[str] = set()  # those that have shown a twin's receipt

    def hear(self, broker: str, home: str) -> None:
        if home and home != self._home_of(broker)[0]:
            # A store that has moved may be the copy, or part of a cluster that has moved as a whole.
            others = {} if broker == self._cluster.name else self._logs.homes
            self._logs.note_homes(others | {broker: (home, self._cluster.clock.own_unix_s())})

    def _home_of(self, broker: str) -> tuple[str, float]:
        return self._logs.homes.get(broker, ("", 0.0))

    def _is_serving(self) -> bool:
        logs = self._logs
        is_settled = not logs.losses and self._cluster.directory.settled_overrides >= logs.overrides
        return is_settled and self._startup_check.state == "sure" and logs.origin.is_serving

    def _has_served_since(self, unix_s: float) -> bool:
        return self._is_serving() and self._startup_check.sure_since_unix_s < unix_s

    # Receipts and notices

    def signer(self) -> Signer:
        name = self._cluster.name
        return Signer(name, self._home_of(name)[0], self._cluster.clock.own_unix_s())

    def is_twin(self, signer: Signer | None) -> bool:
        if signer is None:
            return False
        home, since_unix_s = self._home_of(signer.broker)
        if signer.home == home or signer.unix_s <= since_unix_s:
            return False
        if not home and signer.broker in {*self._cluster.directory.removed, *self._logs.written_off()}:
            return False  # it left before this broker could meet it
        # Any broker that is out of touch may have gone on elsewhere, and added a broker of a new name.
        is_heard = (
            signer.broker in self._beats or self._cluster.directory.brokers.keys() <= self._beats.keys()
        )
        # Hosts that have moved to the other cluster never call here to say so.
        return is_heard and self._has_served_since(signer.unix_s) and self._startup_check.has_most_hosts

    def note_host_of_twin(self, host: str) -> None:
        """The cluster that most hosts have worked for is the real one, though this one has run on."""
        if host not in self._their_hosts:
            log.warning("a host has worked for a copy of this cluster", extra={"host": host})
            self._their_hosts.add(host)
            if self._startup_check.are_most_hosts(self._their_hosts):
                self._startup_check.sure_since_unix_s = self._cluster.clock.own_unix_s()

    # Links

    def caller(self, origin: bytes) -> Caller:
        name = self._cluster.name
        return Caller(origin, *self._home_of(name), self._beats[name].code_digest)

    def screen(self, broker: str, caller: Caller) -> None:
        """Raises Unavailable for a caller that may be a twin. One that has moved gets in by being dialled."""
        if (beat := self._beats.get(broker)) is not None:
            if beat.code_digest != caller.code_digest:
                raise Unavailable(f"another {broker} is up in this cluster, so the caller is a copy")
            return
        home = self._home_of(broker)[0]
        if caller.home == home or (not home and broker in self._addresses.all()):
            return
        if self._has_served_since(caller.since_unix_s) or self._startup_check.puts_off_caller():
            raise Unavailable(
                f"this cluster does not know {broker} on that machine and in that folder, so it may be a "
                "copy. If it is new or has moved, give its address with `convoy broker add`"
            )
