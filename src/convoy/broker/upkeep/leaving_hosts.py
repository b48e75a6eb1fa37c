"""Forgets hosts that say so, short-lived ones that no broker hears, and customers' own that have hung up.

That bans nobody: a host that dials again with its key is a member again. So a wrong lapse costs nothing.
See journal/hosts-can-leave.md.
"""

import logging
from collections.abc import Awaitable, Callable

from convoy.broker.cluster.context import Cluster
from convoy.broker.directory.entries import HostLeft
from convoy.broker.restore.startup_check import StartupCheck
from convoy.errors import ConvoyError
from convoy.scenario.model import own_models
from convoy.wire.messages.leaving import Farewell
from convoy.wire.trust.identity import Identity

log = logging.getLogger(__name__)

PERIOD_S = 1.0


class LeavingHosts:
    """Call `review` every PERIOD_S, while the broker is in no doubt."""

    def __init__(
        self, cluster: Cluster, startup_check: StartupCheck, record: Callable[[], Awaitable[None]]
    ) -> None:
        """`record` tells the directory of the parties that have dialled."""
        self._cluster = cluster
        self._record = record
        self._startup_check = startup_check
        self._unheard_s: dict[tuple[str, str], float] = {}  # by supplier and host, counted in reviews

    async def leave(self, host: Identity) -> Farewell:
        cluster = self._cluster
        try:
            await self._startup_check.require_no_doubt()
            await cluster.directory_log.catch_up()
            await self._record()  # or that would bring it back
            await cluster.directory_log.propose(HostLeft(host.company, host.name))
        except ConvoyError as error:
            return Farewell(str(error))
        return Farewell()

    async def review(self) -> None:
        cluster, before = self._cluster, self._unheard_s
        hosts, identities = cluster.masters.hosts, cluster.directory.identities
        left = [h for h in hosts if own_models.is_own(h.name) or identities.has_left(h.supplier, h.name)]
        cluster.masters.forget_hosts(left)
        self._unheard_s = {}
        for holder in list(identities.holders()) if cluster.directory_log.epoch is not None else ():
            who, lapse_s = (holder.company, holder.name), identities.lapse_s(holder)
            if lapse_s is None or holder.name in hosts.heard or holder.name in hosts.heard_elsewhere:
                continue
            self._unheard_s[who] = before.get(who, -PERIOD_S) + PERIOD_S
            if self._unheard_s[who] >= lapse_s:
                await cluster.directory_log.propose(HostLeft(*who))
                log.info("host lapsed", extra={"host": holder.name, "supplier": holder.company})
