"""Tells when a damaged store that was set aside is no longer needed."""

from convoy.broker.cluster.context import Cluster
from convoy.errors import Unavailable
from convoy.wire.messages.peers import Findings, Survey

_SURVEYED_LOGS = 2000
_SURVEY_S = 10.0


async def all_logs_are_held(cluster: Cluster) -> bool:
    """Whether the directory, and each log that it names, has a proven master or a saved end somewhere."""
    try:
        await cluster.directory_log.catch_up()
    except Unavailable:
        return False
    directory = cluster.directory
    logs = [log for batch in directory.batches.values() for log in directory.logs_of(batch)]
    for first in range(0, len(logs), _SURVEYED_LOGS):
        lacking = set(logs[first : first + _SURVEYED_LOGS])
        for peer in list(cluster.peers.beats):
            question = Survey(directory.version, sorted(lacking), cancel=False, brief=True)
            if findings := await cluster.peers.ask(peer, question, Findings, _SURVEY_S):
                lacking.difference_update(findings.statuses)
        if lacking:
            return False
    return True
