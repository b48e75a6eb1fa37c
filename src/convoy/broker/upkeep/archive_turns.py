"""Which brokers do the archives' work, so that one with a full disk or a missing mount holds up no batch."""

from convoy.broker.cluster.context import Cluster


def ablest(cluster: Cluster) -> list[str]:
    """Those that are best placed for it. While brokers disagree about that, some work is done twice."""
    willing, beats = cluster.peers.willing(), cluster.peers.beats
    ranks = {name: (name in willing, beat.archive_reach) for name, beat in beats.items() if beat.has_archive}
    best = max(ranks.values(), default=None)
    return sorted(name for name, rank in ranks.items() if rank == best)
