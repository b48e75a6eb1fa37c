"""When groups should leave a host, and for which other.

Masters share no view but the hosts' reports. From those each can tell that a host is draining or slow, and
move its own groups off it. A host that is only busy names those that should leave
(host/admission/shedding.py).
"""

from math import inf
from statistics import median
from zlib import crc32

from convoy.master.placement.host import Host
from convoy.wire.messages.hosting import Level, Taker
from convoy.wire.messages.stepping import Outlook

_MOST_TAKERS = 8
_SLACK_STEPS = 64
_LEAST_LEFT_S = 10.0  # a run that will end sooner after a move gains nothing by it

_BUSIER = 1.1  # than the supplier's mean, and...
_BUSIER_SHARE = 0.03  # ...by this share of its cores
_AS_BUSY = 0.9
_SLOWER = 2.5  # times the lag of the supplier's other hosts, and...
_SLOWER_ROUND_TRIPS = 0.1  # ...by this much
_SLOWER_S = 0.003
_DOUBT_REVIEWS = 3  # a host may lag in so many, and then...
_FLIGHT_REVIEWS = 3  # ...loses all its groups over so many more
_FAR_SLOWER = (
    10.0  # times their lag. Below it the flight is slower, and ends once the host can serve the rest
)
_STILL_SLOWER = 1.25  # takes the place of _SLOWER, once a host has been found slow
_PROBATION_S = 120.0  # an emptied host cannot show that it is still slow
_REFILL_S = 120.0  # after that, until it is offered as much at once as any other


def review(hosts: list[Host], now_s: float) -> dict[Host, Level]:
    """Judge one supplier's hosts against each other. Call it every second. Gives what to tell the busier."""
    hosts = [host for host in hosts if host.reachable and not host.load.draining]
    sound = [host for host in hosts if not host.slow_until_s > now_s]
    _find_slow(hosts, sound, now_s)
    return _levels([host for host in hosts if not _fleeing_share(host)], now_s)


def _find_slow(hosts: list[Host], sound: list[Host], now_s: float) -> None:
    cores = sum(host.offer.cores for host in sound) or 1.0
    mean_wanted = sum(host.load.wanted_cores for host in sound) / cores
    mean_busy = sum(host.load.busy_cores for host in sound) / cores
    working = {host: host.lag_s for host in sound if host.load.units}
    lags_s = sorted(working.values())
    for host in hosts:
        others = lags_s.copy()
        if host in working:
            others.remove(working[host])
        margin_s = max(_SLOWER_S, _SLOWER_ROUND_TRIPS * host.round_trip_s)
        # Work piles up on a slow host too. One that lags because it has more than its share also does more.
        worth = host.offer.cores * max(host.load.slowdown, 1.0)
        wants_more = host.load.wanted_cores / worth > max(mean_wanted * _BUSIER, mean_wanted + _BUSIER_SHARE)
        overloaded = wants_more and host.load.busy_cores / worth >= mean_busy * _AS_BUSY
        usual_s = median(others) if others else inf
        was_slow = now_s < host.slow_until_s + _REFILL_S
        if host.lag_s > (_STILL_SLOWER if was_slow else _SLOWER) * usual_s + margin_s and not overloaded:
            flees = host.lagging_reviews >= _DOUBT_REVIEWS
            more = host.lag_s / max(_FAR_SLOWER * usual_s, host.lag_s) if flees else 1
            host.lagging_reviews = min(host.lagging_reviews + more, _DOUBT_REVIEWS + _FLIGHT_REVIEWS)
        else:
            host.lagging_reviews = host.lagging_reviews - 1 if _fleeing_share(host) else 0
        if _fleeing_share(host):
            host.slow_until_s = now_s + _PROBATION_S
        elif was_slow and host.lag_s > usual_s + _SLOWER_S:  # it has all that it can serve
            host.slow_until_s = max(host.slow_until_s, now_s)


def _fleeing_share(host: Host) -> float:
    """Of its groups, those that should have left by now."""
    return max(host.lagging_reviews - _DOUBT_REVIEWS, 0) / _FLIGHT_REVIEWS


def _levels(hosts: list[Host], now_s: float) -> dict[Host, Level]:
    """Deals each host below the mean to one above it, so that no two fill the same.

    A host that was slow counts with a growing part of its cores. So it is filled a little at a time, and its
    lag can stop that before it is slow again.
    """
    shares = {host: host.steady_share for host in hosts}
    sound = [host for host in hosts if host.slow_until_s < now_s]
    if not sound:
        return {}
    cores = {host: host.offer.cores * min((now_s - host.slow_until_s) / _REFILL_S, 1.0) for host in sound}
    mean = sum(shares[host] * cores[host] for host in sound) / sum(cores.values())
    excess = {host: share - mean for host, share in shares.items() if share > mean}
    levels = {host: Level(mean, shares[host], []) for host in excess}
    for taker in sorted((host for host in sound if shares[host] < mean), key=shares.__getitem__):
        givers = (
            host
            for host, level in levels.items()
            if len(level.takers) < _MOST_TAKERS and not host.models.keys().isdisjoint(taker.models)
        )
        if giver := max(givers, key=excess.__getitem__, default=None):
            levels[giver].takers.append(Taker(taker.name, cores[taker], shares[taker]))
            excess[giver] -= (mean - shares[taker]) * cores[taker] / giver.offer.cores
    return levels


def is_worth_it(outlook: Outlook, steps_left: int, steps_per_s: float) -> bool:
    """Whether its host asks for a move that would be done well before the run ends."""
    return bool(outlook.move_to) and steps_left > steps_per_s * (outlook.move_s + _LEAST_LEFT_S)


def is_due(copy: str, host: Host, outlook: Outlook | None) -> bool:
    """Whether this copy should leave its host now."""
    wished = outlook is not None and outlook.move_to is not None
    return host.reachable and (host.load.draining or wished or lot(copy) < _fleeing_share(host))


def lot(name: str) -> float:
    """From 0 up to 1, and the same on every broker."""
    return crc32(name.encode()) / 2**32


def destinations(here: Host, outlook: Outlook | None, candidates: list[Host], now_s: float) -> list[Host]:
    """For a copy that `is_due`. Its host's wish gets one try."""
    others = [host for host in candidates if host is not here]
    sound = others if here.load.draining else [host for host in others if host.slow_until_s <= now_s]
    if outlook is None or outlook.move_to is None:
        return sound
    wish, outlook.move_to = outlook.move_to, None
    if here.load.draining:
        return sound
    # The host that it names may lack this group's models.
    roomy = [h for h in sound if h.steady_share + outlook.cores / h.offer.cores < here.steady_share]
    return [host for host in roomy if host.name == wish] or roomy


def takeover_steps(target: Host, draining: bool, steps_per_s: float) -> float:
    """How far behind a successor may be when it takes over. Its rows are always a round trip old.

    Its run stands until it has made up the rest. On a full host, that goes little faster than the run did.
    """
    slack = _SLACK_STEPS if draining else min(_SLACK_STEPS, 8 + steps_per_s)
    return slack + steps_per_s * (2 * target.round_trip_s + 0.3)
