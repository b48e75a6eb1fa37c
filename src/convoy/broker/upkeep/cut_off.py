"""Keeps a broker that cannot follow the directory from leading runs. See journal/bugs/3140.

One failed link can part it from the directory's master, and still leave it a majority for every run. It would
then miss pauses, cancellations and revocations, so it leads no run meanwhile. If the others cannot carry its
runs, the directory moves to a member that hears both ends of the link. See journal/without-the-directory.md.
"""

import logging

from convoy.broker.cluster.context import Cluster
from convoy.broker.runs.local_runs import LocalRuns
from convoy.broker.upkeep.leader_balance import Balancer
from convoy.log.model import DIRECTORY

log = logging.getLogger(__name__)

PERIOD_S = 0.25
_LASTING_S = 3.0  # by then the others have missed a dead master too
_NEEDED_S = 2.0  # a broker that has just started has dialled all its peers by then
_BLIND_S = 10.0  # longer than any election. Its master may be beyond a cut that no peer reaches across


class CutOff:
    """Call `review` every PERIOD_S."""

    def __init__(self, cluster: Cluster, held: LocalRuns, balancer: Balancer) -> None:
        self.is_certain = False  # that others follow a master which it cannot reach
        self._cluster = cluster
        self._held = held
        self._balancer = balancer
        self._since_s: float | None = None
        self._needed_since_s: float | None = None

    async def review(self) -> None:
        cluster, held, now_s = self._cluster, self._held, self._cluster.tasks.now_s
        if cluster.logs.master(DIRECTORY):
            self._since_s = None
        elif self._since_s is None:
            self._since_s = now_s
        cluster.masters.starts_runs = self._since_s is None
        lacking_s = 0.0 if self._since_s is None else now_s - self._since_s
        followed = {beat.directory_master for beat in cluster.peers.beats.values() if beat.directory_master}
        missed = followed.difference(cluster.logs.alive()) if lacking_s >= _LASTING_S else None
        if missed and not self.is_certain:
            log.warning("this broker cannot reach %s, so it hands its runs over", min(missed))
        self.is_certain = bool(missed)
        held.stand_back(self.is_certain or lacking_s >= _BLIND_S)
        if self.is_certain:
            self._balancer.hand_over_all(cluster.peers.willing())
        for run in list(held.led) if lacking_s >= _BLIND_S else ():
            cluster.logs.resign(run)
        self._move_directory(now_s)

    def _move_directory(self, now_s: float) -> None:
        """While a run lacks memory or a supplier, the master yields to a member that hears more brokers.

        It never moves to one that hears as few, so several failed links cannot send it to and fro.
        """
        cluster, beats = self._cluster, self._cluster.peers.beats
        leads = cluster.directory_log.epoch is not None
        members = cluster.peers.ready(cluster.logs.members(DIRECTORY)) if leads else {}
        better = [name for name, beat in members.items() if beat.heard_brokers > len(beats)]
        if not (better and any(beat.lacks_memory or beat.missed_suppliers for beat in beats.values())):
            self._needed_since_s = None
        elif self._needed_since_s is None:
            self._needed_since_s = now_s
        elif now_s - self._needed_since_s >= _NEEDED_S:
            cluster.logs.hand_over(DIRECTORY, max(better, key=lambda name: members[name].heard_brokers))
