"""Tells whether this broker is slow, by its commits and by hosts' delays. See journal/a-slow-broker.md."""

import logging
from collections.abc import Callable
from math import ceil, floor, log2
from operator import attrgetter
from random import Random
from statistics import median_high

from convoy.broker.cluster.context import Cluster
from convoy.scenario.model import own_models
from convoy.wire.messages.peers import Delay, GetDelays

log = logging.getLogger(__name__)

PERIOD_S = 1.0
_ASKED = 4  # peers, in each review
_MEASURED_HOSTS = 12  # of a supplier, at most. Every broker takes the same
_ASKING_S = 2.0
_IDLE_REVIEWS = 15  # with no runs, only one in so many is made
_MARGIN_S, _OTHER_SITES_MARGIN_S = 0.015, 0.15
_REVIEWS = 5  # in a row, before it gives way. By then the peers' figures are fresh too
_BUSY_SHARE = 0.5  # of a core. Its own runs then delay it, and they would delay any other master too
_SLOW_COMMIT_S, _COMMIT_RATIO = 0.4, 4  # a disk is slow if it takes so long, and so many times the others'
_FIRST_REST_S, _LONGEST_REST_S = 20.0, 600.0

Delays = dict[str, Delay]
"""By supplier."""


def is_slower(own: Delays, others: list[Delays], margin_s: float) -> bool:
    """Whether most suppliers wait clearly longer for it than for most of the others.

    What those add to their best round trips shows how busy all are, and raises the bar.
    """
    votes = []
    for supplier, delay in own.items():
        if theirs := [each[supplier] for each in others if supplier in each]:
            bars_s = (each.usual_s + 3 * (each.usual_s - each.least_s) + each.least_s / 4 for each in theirs)
            votes.append(delay.usual_s > median_high(bars_s) + margin_s)
    return 2 * sum(votes) > len(votes)


class Slowness:
    """Call `review` every PERIOD_S."""

    def __init__(self, cluster: Cluster, random: Random) -> None:
        self.cpu_s: Callable[[], float] = float  # of this process, if its shell can tell
        self.trips_ms: dict[str, int] = {}  # for its heartbeats
        self._cluster = cluster
        self._random = random
        self._strikes = self._reviews = 0
        self._used = cluster.tasks.now_s, 0.0  # when it last read its CPU time, and that
        self._rest_s = _FIRST_REST_S
        self._until_s = float("-inf")

    @property
    def is_slow(self) -> bool:
        return self._cluster.tasks.now_s < self._until_s

    @property
    def commit_s(self) -> float:
        """For its heartbeats, which are short while they repeat. So it is rounded down to a power of two."""
        longest_s = max(self._cluster.logs.commit_times_s())
        return 2.0 ** floor(log2(longest_s)) if longest_s > _SLOW_COMMIT_S / _COMMIT_RATIO else 0.0

    def _has_slow_disk(self) -> bool:
        """Whether most brokers are much quicker, so that the cluster need not wait for this one.

        Its usual commit is held against their longest. So disks that all become slow single out nobody.
        """
        cluster = self._cluster
        usual_s = median_high(cluster.logs.commit_times_s())
        quick = sum(_COMMIT_RATIO * beat.commit_s <= usual_s for beat in cluster.peers.ready().values())
        return usual_s >= _SLOW_COMMIT_S and 2 * quick > len(cluster.directory.brokers)

    def delays(self, watch: bool) -> Delays:
        """With `watch`, hosts that rest are measured twice a second for a while."""
        found, hosts = {}, self._cluster.masters.hosts
        for supplier, own in hosts.by_supplier.items():
            if own_models.is_own(supplier):  # its customer could make a broker seem slow
                continue
            if watch:
                hosts.watch(supplier)
            some = sorted(own, key=attrgetter("name"))[:: ceil(len(own) / _MEASURED_HOSTS) or 1]
            if trips_s := [trip_s for host in some if host.reachable for trip_s in host.trips_s]:
                found[supplier] = Delay(min(trips_s), median_high(trips_s))
        return found

    async def review(self) -> None:
        self._reviews += 1
        if self._has_slow_disk():
            self._give_way("this broker's disk is much slower than the others'")
        if (own := self._cluster.directory.brokers.get(self._cluster.name)) and own.site:
            self.trips_ms = {name: round(1000 * delay.least_s) for name, delay in self.delays(False).items()}
        if (
            not (self._strikes or self._cluster.peers.beats[self._cluster.name].masters)
            and self._reviews % _IDLE_REVIEWS
        ):
            return
        now_s, (then_s, cpu_s) = self._cluster.tasks.now_s, self._used
        self._used = now_s, self.cpu_s()
        is_busy = self._used[1] - cpu_s > _BUSY_SHARE * (now_s - then_s)
        self._strikes = self._strikes + 1 if not is_busy and await self._lags() else 0
        if self._strikes >= _REVIEWS:
            self._give_way("hosts wait longer for this broker than for the others")

    def _give_way(self, why: str) -> None:
        now_s = self._cluster.tasks.now_s
        if not self.is_slow:  # one that relapses rests longer each time
            has_relapsed = now_s < self._until_s + _LONGEST_REST_S
            self._rest_s = min(2 * self._rest_s, _LONGEST_REST_S) if has_relapsed else _FIRST_REST_S
            log.warning("%s, so it hands its runs over", why)
        self._until_s = now_s + self._rest_s

    async def _lags(self) -> bool:
        """Another site may lie further from the suppliers, so it is held to a wider margin."""
        cluster, brokers = self._cluster, self._cluster.directory.brokers
        names = sorted(cluster.peers.ready().keys() & brokers.keys() - {cluster.name})
        site = brokers[cluster.name].site if cluster.name in brokers else None
        near = [name for name in names if brokers[name].site == site]
        groups = [(names, _OTHER_SITES_MARGIN_S)] * (near != names) + [(near, _MARGIN_S)] * bool(near)
        own, question = self.delays(bool(self._strikes)), GetDelays(bool(self._strikes))
        for group, margin_s in groups if own else ():
            drawn = self._random.sample(group, min(_ASKED, len(group)))
            asked = [
                cluster.tasks.spawn(cluster.peers.ask(name, question, Delays, _ASKING_S)) for name in drawn
            ]
            answers = [await answer for answer in asked]
            if is_slower(own, list(filter(None, answers)), margin_s):
                return True
        return False
