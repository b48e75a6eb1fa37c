"""Tells whether this broker cannot follow the directory while others can. See journal/bugs/3140.

One failed link can part it from the directory's master, and still leave it a majority for every run. It would
then miss pauses, cancellations and revocations, so it leads no run meanwhile.
"""

import logging

from convoy.broker.cluster.context import Cluster
from convoy.broker.runs.local_runs import LocalRuns
from convoy.broker.upkeep.leader_balance import Balancer
from convoy.log.model import DIRECTORY

log = logging.getLogger(__name__)

PERIOD_S = 0.25
_LASTING_S = 3.0  # by then the others have missed a dead master too
_HANDING_OVER_S = 2.0


class CutOff:
    """Call `review` every PERIOD_S."""

    def __init__(self, cluster: Cluster, held: LocalRuns, balancer: Balancer) -> None:
        self._cluster = cluster
        self._held = held
        self._balancer = balancer
        self._since_s: float | None = None

    async def review(self) -> None:
        cluster, held, now_s = self._cluster, self._held, self._cluster.tasks.now_s
        followed = {beat.directory_master for beat in cluster.peers.beats.values() if beat.directory_master}
        if cluster.logs.master(DIRECTORY) or not (missed := followed.difference(cluster.logs.alive())):
            self._since_s = None
            held.stand_back(False)
        elif self._since_s is None:
            self._since_s = now_s
        elif now_s - self._since_s >= _LASTING_S:
            if not held.stands_back:
                log.warning("this broker cannot reach %s, so it hands its runs over", min(missed))
            held.stand_back(True)
            self._balancer.hand_over_all(cluster.peers.willing())
            for run in list(held.led) if now_s - self._since_s >= _LASTING_S + _HANDING_OVER_S else ():
                cluster.logs.resign(run)
