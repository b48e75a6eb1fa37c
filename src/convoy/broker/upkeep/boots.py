"""Whether the brokers can be clones. A cloned disk has a machine's id and name, but its kernel boots anew.

The directory has each broker's last known boot. While one of those still runs, these are the brokers that
wrote it, and it may be brought up to date. Otherwise only an operator can tell a clone from a power cut.
"""

from convoy.broker.cluster.context import Cluster
from convoy.broker.directory.entries import Booted
from convoy.broker.runs.unread_archive import has_archive


def are_originals(cluster: Cluster) -> bool:
    known, beats = cluster.directory.boots, cluster.peers.beats
    if not known:  # either they are founding a cluster, or an older build wrote their data
        return 2 * sum(beat.began_empty for beat in beats.values()) > len(beats)
    return any(known.get(name) == beat.boot for name, beat in beats.items())


async def record(cluster: Cluster) -> None:
    known, beats = cluster.directory.boots, cluster.peers.beats
    if new := {name: beat.boot for name, beat in beats.items() if known.get(name, "") != beat.boot}:
        await cluster.directory_log.propose(Booted(new))


async def review(cluster: Cluster) -> None:
    """A cluster without an archive has none to guard, and so needs no claim for its first."""
    is_master = cluster.directory_log.epoch is not None
    if is_master and (are_originals(cluster) or not (cluster.directory.seals or has_archive(cluster))):
        await record(cluster)
