"""When groups should leave a host, and for which other.

Masters share no view, so none of them picks "the" group to move. Each works out from the hosts' reports
what share of a host's groups should leave each second, and lets each of its own go with that chance.
"""

from random import Random
from statistics import median

from convoy.master.copy import Copy
from convoy.master.hosts import Host

_SETTLE_S = 10.0  # a copy stays at least this long
_DEAREST_S = 10.0  # a group that would take longer to catch up is not moved just to even out load

_BUSIER = 1.1  # than the supplier's mean, and...
_BUSIER_SHARE = 0.03  # ...by this share of its cores
_EVEN_OUT_S = 10.0  # the time over which the excess is moved

_SLOWER = 2.5  # times the lag of the supplier's other hosts, and...
_SLOWER_ROUND_TRIPS = 0.1  # ...by this much
_SLOWER_S = 0.003
_SLOW_REVIEWS = 4  # in a row
_FLEE_S = 3.0
_PROBATION_S = 120.0  # an emptied host cannot show that it is still slow


def review(hosts: list[Host], now_s: float) -> None:
    """Judge one supplier's hosts against each other. Call it every second."""
    for host in hosts:
        host.leaving_per_s = host.spare_cores = 0.0
    hosts = [host for host in hosts if host.reachable and not host.load.draining]
    sound = [host for host in hosts if not host.slow_until_s > now_s]
    if len(hosts) < 2 or not sound:
        return
    mean_share = sum(host.load.wanted_cores for host in sound) / sum(host.offer.cores for host in sound)
    working = sorted((host for host in sound if host.load.units), key=lambda host: host.lag_s) or sound
    for host in hosts:
        share = host.load.wanted_cores / host.offer.cores
        busier = share > max(mean_share * _BUSIER, mean_share + _BUSIER_SHARE)
        others = [other.lag_s for other in working if other is not host] or [0.0]
        margin_s = max(_SLOWER_S, _SLOWER_ROUND_TRIPS * host.round_trip_s)
        # A host that lags because it has more than its share is not slow, and keeps the rest.
        overloaded = busier and share / max(host.load.slowdown, 1.0) > mean_share * _BUSIER
        lagging = host.lag_s > _SLOWER * median(others) + margin_s and not overloaded and len(working) > 1
        host.lagging_reviews = host.lagging_reviews + 1 if lagging else 0
        if host.lagging_reviews >= _SLOW_REVIEWS:
            host.slow_until_s = now_s + _PROBATION_S
            host.leaving_per_s = 1 / _FLEE_S
        elif busier:
            host.leaving_per_s = (1 - mean_share / share) / _EVEN_OUT_S
        elif host in sound:
            host.spare_cores = max(mean_share - share, 0.0) * host.offer.cores


def is_due(copy: Copy, elapsed_s: float, now_s: float, random: Random) -> bool:
    host = copy.host
    if not copy.attached or not host.reachable:
        return False
    if host.load.draining:
        return True
    if not host.leaving_per_s or random.random() > host.leaving_per_s * elapsed_s:
        return False
    return host.slow_until_s > now_s or (
        now_s - copy.placed_s > _SETTLE_S and copy.recovery_s is not None and copy.recovery_s < _DEAREST_S
    )


def destinations(copy: Copy, candidates: list[Host], now_s: float, random: Random) -> list[Host]:
    here = copy.host
    others = [host for host in candidates if host is not here]
    if here.load.draining:
        return others
    if here.slow_until_s > now_s:
        return [host for host in others if host.slow_until_s <= now_s]
    # Moving a group that nearly fills the gap would only turn the imbalance around.
    share = here.load.wanted_cores / here.offer.cores
    roomy = [
        host
        for host in others
        if host.spare_cores and (host.load.wanted_cores + 1.5 * copy.cores) / host.offer.cores < share
    ]
    return random.choices(roomy, [host.spare_cores for host in roomy]) if roomy else []


def takeover_steps(successor: Copy, steps_per_s: float) -> float:
    """How far behind a successor may be when it takes over. Its rows are always a round trip old."""
    return 64 + steps_per_s * (2 * successor.host.round_trip_s + 0.3)
