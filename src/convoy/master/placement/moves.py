"""When copies should leave a host, and for which others. See journal/one-scheduler.md.

Copies move only to end a wait. A host that lags far more than some others, whether it is busy, weak or slow,
hands over as much work as those have cores to spare. Masters share no view but the hosts' reports. So each
works out the same share, and draws that many of its own copies by lot.
"""

from math import inf
from random import Random
from statistics import fmean, median
from zlib import crc32

from convoy.master.placement.host import Host
from convoy.wire.messages.stepping import Outlook

_SLACK_STEPS = 64
_LEAST_LEFT_S = 10.0  # a run that will end sooner after a move gains nothing by it

_SLOWER = 2.5  # times another host's wait, and more than the mean...
_SLOWER_ROUND_TRIPS = 0.1  # ...by this much...
_SLOWER_S = 0.003  # ...or this...
_REVIEWS = 4  # ...in so many reviews on end
_SETTLING_REVIEWS = 2  # more after a move, until the hosts' reports show it
_SLICE_S = 0.02  # what a copy that waits for a core counts as
_FULL_WAIT_S = 0.05  # a host on which work waits so long does all that it can, and may lose all
_SLOW_SHARE = 0.25  # of its cores. A host that lags far more than most, and gets less done, is slow
_WATCHED_S = 10.0  # after a round, it is found so at once
_PROBATION_S = 120.0  # an emptied host cannot show that it is still slow
_REMEMBERED_S = 600.0  # nor one with less work how much it could bear


def review(hosts: list[Host], now_s: float, is_overloaded: bool = False) -> None:
    """Judge one supplier's hosts against each other. Call it every second.

    A broker that `is_overloaded` moves copies only off slow hosts, as each move adds to its load.
    """
    for host in hosts:
        host.rival_cores = 0.0
    hosts = [host for host in hosts if host.reachable and not host.load.draining]
    waits_s = [_wait_s(host) for host in hosts if host.slow_until_s <= now_s] or [inf]
    usual_s = median(waits_s)
    for host in hosts:
        # An emptied host cannot lag, so its last wait is compared with the others' present ones.
        if host.slow_until_s <= now_s or host.slow_wait_s <= _SLOWER * usual_s < inf:
            host.slow_until_s, host.slow_wait_s = -inf, 0.0
    least_s, mean_s = min(waits_s), fmean(waits_s)
    lagging = [host for host in hosts if _lags(host, least_s) and _wait_s(host) > mean_s + _margin_s(host)]
    for host in hosts:
        goes_on = host.lagging_reviews < 0 or host in lagging
        host.lagging_reviews = host.lagging_reviews + 1 if goes_on else 0
    for host in lagging:
        is_due = host.lagging_reviews >= _REVIEWS
        if (is_due or now_s < host.relieved_s + _WATCHED_S) and _is_slow(host, hosts):
            host.slow_until_s, host.slow_wait_s = now_s + _PROBATION_S, max(host.slow_wait_s, _wait_s(host))
            spare_cores = sum(_spare_cores(each, now_s) for each in _takers(host, hosts, now_s))
            is_due |= spare_cores > 2 * _done_cores(host)  # with room for all, none waits for its round
        if is_due and (host.slow_until_s > now_s or not is_overloaded):
            host.rival_cores, host.relieved_s = sum(each.offer.cores for each in lagging), now_s
            host.borne_cores = _done_cores(host) if _wait_s(host) >= _FULL_WAIT_S else host.offer.cores
            note_leaving(host)


def _is_slow(host: Host, hosts: list[Host]) -> bool:
    usual_s = median([_wait_s(each) for each in hosts if each is not host])
    return _wait_s(host) > _SLOWER * usual_s and _done_cores(host) < _SLOW_SHARE * host.offer.cores


def _leaving_share(host: Host, takers: list[Host], now_s: float) -> float:
    """Of its copies. The hosts that lag share the takers' spare cores, and fill at most half at a time."""
    all_cores = host.rival_cores + max(sum(each.offer.cores for each in takers), host.rival_cores)
    handed_cores = sum(_spare_cores(each, now_s) for each in takers) * host.offer.cores / all_cores
    share = handed_cores / _done_cores(host) if handed_cores < _done_cores(host) else 1.0
    return share if host.slow_until_s > now_s else min(share, _wait_s(host) / _FULL_WAIT_S)


def _wait_s(host: Host) -> float:
    """A copy with many steps in hand shows no lag, but wants more CPU. Second copies do so in bursts."""
    busy, wanted = (each / host.offer.cores for each in (host.load.busy_cores, host.load.wanted_cores))
    return host.lag_s + _SLICE_S * max(wanted - busy, 0.0) * min(busy, 1.0) ** 2


def _margin_s(host: Host) -> float:
    """Some waiting comes with much work."""
    busy = min(_done_cores(host) / host.offer.cores, 1.0)
    return max(_SLOWER_S, _SLOWER_ROUND_TRIPS * host.round_trip_s) * (1 + busy)


def _lags(host: Host, others_s: float) -> bool:
    return _wait_s(host) > _SLOWER * others_s + _margin_s(host)


def _done_cores(host: Host) -> float:
    """Its work, as it would be on a processor that is not throttled."""
    return host.load.busy_cores / max(host.load.slowdown, 1.0)


def _spare_cores(host: Host, now_s: float) -> float:
    most_cores = host.borne_cores if now_s < host.relieved_s + _REMEMBERED_S else host.offer.cores
    return max(min(most_cores - _done_cores(host), host.offer.cores - host.load.busy_cores), 0.0)


def _takers(giver: Host, hosts: list[Host], now_s: float) -> list[Host]:
    quicker = (host for host in hosts if host.slow_until_s <= now_s and _lags(giver, _wait_s(host)))
    return [host for host in quicker if _spare_cores(host, now_s) > 0]


def note_leaving(host: Host) -> None:
    """Call it while a copy is on its way from this host, so that no others follow for the same reason."""
    host.lagging_reviews = -_SETTLING_REVIEWS


def is_worth_it(outlook: Outlook, steps_left: int, steps_per_s: float) -> bool:
    """Whether a move would be done well before the run ends."""
    return steps_left > steps_per_s * (outlook.move_s + _LEAST_LEFT_S)


def is_due(host: Host, is_worth_it: bool) -> bool:
    """Whether a copy should look for `destinations` now."""
    return host.reachable and (host.load.draining or (is_worth_it and host.rival_cores > 0))


def lot(name: str) -> float:
    """From 0 up to 1, and the same on every broker."""
    return crc32(name.encode()) / 2**32


def destinations(copy: str, here: Host, candidates: list[Host], now_s: float) -> list[Host]:
    """Empty if the copy is not among those that leave."""
    if here.load.draining:
        return [host for host in candidates if host is not here]
    takers = _takers(here, candidates, now_s)
    return takers if lot(f"{here.relieved_s} {copy}") < _leaving_share(here, takers, now_s) else []


def drawn(here: Host, hosts: list[Host], random: Random, now_s: float) -> list[Host]:
    """One of a copy's `destinations`, by their spare cores, as every master would find the same emptiest."""
    weights = [_spare_cores(host, now_s) for host in hosts]
    return random.choices(hosts, weights) if any(weights) and not here.load.draining else hosts


def takeover_steps(target: Host, draining: bool, steps_per_s: float) -> float:
    """How far behind a successor may be when it takes over. Its rows are always a round trip old.

    Its run stands until it has made up the rest. On a full host, that goes little faster than the run did.
    """
    slack = _SLACK_STEPS if draining else min(_SLACK_STEPS, 8 + steps_per_s)
    return slack + steps_per_s * (2 * target.round_trip_s + 0.3)
