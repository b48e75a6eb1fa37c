"""Tells hosts which brokers there are.

A directory from an empty or old disk lists the wrong ones. So a list counts as proven only once this broker
has caught up, after the host dialled.
"""

from collections.abc import Callable, Mapping

from convoy.broker.cluster.context import Cluster
from convoy.wire.messages.hosting import Brokers, Message

PROVE_S = 0.25


class HostLists:
    """Call `prove` every PROVE_S."""

    def __init__(
        self, cluster: Cluster, hosts: Mapping[str, str], send: Callable[[str, Message], None]
    ) -> None:
        """`hosts` stays up to date with those that have a link."""
        self._cluster = cluster
        self._hosts = hosts
        self._send = send
        self._told: dict[str, Brokers] = {}  # by host, on its present link
        self._told_to_all: Brokers | None = None

    def greet(self, host: str) -> None:
        self._told[host], self._told_to_all = self._list(proven=False), None
        self._send(host, self._told[host])

    def _list(self, proven: bool) -> Brokers:
        cluster = self._cluster
        sites = cluster.directory.brokers
        version = cluster.logs.past.overrides, *cluster.directory_log.brokers_position
        return Brokers(version, {name: at.public_address or at.address for name, at in sites.items()}, proven)

    async def prove(self) -> None:
        wanted = self._list(proven=True)
        if wanted == self._told_to_all:
            return
        self._told = {host: told for host, told in self._told.items() if host in self._hosts}
        if not (due := {host: told for host, told in self._told.items() if told != wanted}):
            self._told_to_all = wanted
            return
        self._told_to_all = None
        await self._cluster.directory_log.catch_up()
        proven = self._list(proven=True)
        for host, told in sorted(due.items()):
            if self._told.get(host) is told:
                self._told[host] = proven
                self._send(host, proven)
