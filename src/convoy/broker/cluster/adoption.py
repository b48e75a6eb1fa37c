"""Brokers use a capability only once the directory says that all of them have it. See journal/upgrades.md."""

import logging
from collections.abc import Collection

from convoy import capabilities
from convoy.broker.cluster.context import Cluster
from convoy.broker.directory.entries import Adopted
from convoy.errors import Refused
from convoy.text import listed

log = logging.getLogger(__name__)

PERIOD_S = 0.5


def _lagging(cluster: Cluster, needed: Collection[str]) -> list[str]:
    """A broker that is down may come back as it was, so it counts until it is removed."""
    announced = cluster.peers.software
    return sorted(
        name
        for name in cluster.directory.brokers
        if name not in announced or not announced[name].capabilities.issuperset(needed)
    )


async def review(cluster: Cluster) -> None:
    if cluster.directory_log.epoch is not None:
        news = cluster.peers.software[cluster.name].capabilities - cluster.directory.adopted
        if common := tuple(each for each in sorted(news) if not _lagging(cluster, [each])):
            await cluster.directory_log.propose(Adopted(common))
            log.info("all brokers now have %s", capabilities.named(common))


def require(cluster: Cluster, needed: Collection[str], what: str) -> None:
    """Raises Refused unless the brokers have adopted them. Catch up first."""
    if missing := set(needed) - cluster.directory.adopted:
        lagging = listed(_lagging(cluster, missing))
        advice = f"its operator must upgrade {lagging}" if lagging else "try again in a moment"
        raise Refused(f"{what} needs {capabilities.named(missing)}, which the cluster lacks; {advice}")
