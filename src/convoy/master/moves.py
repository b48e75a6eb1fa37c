"""When a group should leave its host, and for which other."""

from convoy.master.context import Context
from convoy.master.copy import Copy
from convoy.master.hosts import Host

_SLOW = 2.0  # a host's slowdown from which its groups look for another
_BETTER = 2.0  # how many times less crowded the other must be
_SETTLE_S = 5.0  # a copy stays at least this long
_GAP_S = 0.1  # between this broker's moves off one host, so that loads can follow


def may_be_due(copy: Copy, now_s: float) -> bool:
    load = copy.host.load
    if not copy.attached or not copy.host.reachable:
        return False
    rested = now_s - copy.placed_s > _SETTLE_S and now_s - copy.host.moved_s > _GAP_S
    return load.draining or (load.slowdown > _SLOW and rested)


def destination(copy: Copy, candidates: list[Host], context: Context) -> Host | None:
    here, group = copy.host, copy.node.group
    here.moved_s = context.now_s
    if not here.load.draining:
        candidates = [host for host in candidates if host.load.slowdown * _BETTER < here.load.slowdown]
    return context.hosts.choose(group, candidates) if candidates else None


def takeover_steps(successor: Copy, steps_per_s: float) -> float:
    """How far behind a successor may be when it takes over. Its rows are always a round trip old."""
    return 64 + steps_per_s * (2 * successor.host.round_trip_s + 0.3)
