"""What restored brokers must not say until they have read the archive, which may know better."""

from convoy.broker.cluster.context import Cluster
from convoy.broker.runs.status import outline
from convoy.errors import Unavailable
from convoy.wire.messages.status import MAY_HAVE_ENDED, THE_ARCHIVE, RunStatus


def has_archive(cluster: Cluster) -> bool:
    return any(beat.has_archive for beat in cluster.peers.beats.values())


def _is_unsettled(cluster: Cluster) -> bool:
    return cluster.directory.settled_overrides < cluster.logs.overrides


def may_have_ended(cluster: Cluster, batch: str) -> bool:
    """Whether the archive may have an end of it that the brokers have forgotten."""
    directory = cluster.directory
    is_unread = _is_unsettled(cluster) or batch in directory.unread
    return is_unread and directory.log_fate(batch) == "committed" and has_archive(cluster)


def withheld(cluster: Cluster, status: RunStatus) -> RunStatus:
    """Of a run that may have ended. Nothing in the archive outdoes a finish."""
    is_safe = status.state == "finished" or (status.state == "stalled" and status.saved_step is None)
    if is_safe or cluster.directory.fate(status.id) != "committed":
        return status
    stalled = outline(cluster.directory, status.id)
    stalled.waiting_for = [THE_ARCHIVE]
    stalled.notes = [MAY_HAVE_ENDED]
    return stalled


def require_none_newer(cluster: Cluster, run: str = "") -> None:
    """Raises Unavailable if the archive may have a forgotten batch: any, or one newer than this run's."""
    directory = cluster.directory
    is_old = directory.may_lack_batches and (not run or run.partition("-")[0] in directory.before_override)
    if (is_old or _is_unsettled(cluster)) and has_archive(cluster):
        raise Unavailable("the archive may have newer batches, and has yet to be read after an override")
