"""Which hosts a group's rows must wait for. See journal/votes-by-host.md.

A row needs the votes of two hosts. One is enough only while no other can be asked, and only for so long: once
another is up, it must give those rows too before the run can finish.
"""

from collections.abc import Iterator
from itertools import islice

from convoy.master.copies.copy import Slot
from convoy.master.exact.run import ExactRun
from convoy.master.placement import disputes
from convoy.master.placement.host import DEAD_S, Host
from convoy.master.placement.hosts import Hosts

TRIES = 3  # a host that loses so many copies of a group with no progress cannot run it, until it dials again
_READY, _SPARED, _UNABLE = range(3)


def _failures(slot: Slot, host: Host) -> int:
    return slot.seconding.failed_on[host, host.session]


def is_able(slot: Slot, host: Host) -> bool:
    """Whether it could give the group's rows, however busy it is."""
    return _failures(slot, host) < TRIES and not host.load.disk_failed


def _may_vote(slot: Slot, host: Host, hosts: Hosts) -> bool:
    group, has_not_offered = slot.marks.group, not (host.connected or host.models)
    return host.name not in slot.marks.votes.barred and bool(
        has_not_offered
        or host.could_hold(group)
        or disputes.is_probing(group, host, hosts)
        or disputes.rivals_group(group, host, hosts)
    )


def _rank(slot: Slot, host: Host, exact: ExactRun | None) -> int:
    """Hosts are asked only if none has a lower rank.

    One that drains is spared until the run has all its rows, unless it `disputes` them and gets no copy till
    then anyway. Of those that are not able, the ones that have failed least come first. So each is tried in
    turn, until one has recovered.
    """
    if not is_able(slot, host):
        return _UNABLE + _failures(slot, host)
    is_spared = host.load.draining and (host.runs(slot.marks.group) or not host.connected)
    return _SPARED if is_spared and not (exact and exact.ready_step >= exact.end_step) else _READY


def present(slot: Slot, hosts: Hosts, exact: ExactRun | None = None) -> Iterator[Host]:
    """Those of the lowest rank that are up, or not yet given up. The first come with no full search."""
    ranks = {}
    for host in hosts.by_supplier[slot.marks.group.supplier]:
        if host.quiet_s < DEAD_S and _may_vote(slot, host, hosts):
            ranks[host] = _rank(slot, host, exact)
            if ranks[host] == _READY:
                yield host
    if (lowest := min(ranks.values(), default=_READY)) != _READY:
        yield from (host for host, rank in ranks.items() if rank == lowest)


def enrolled(slot: Slot, hosts: Hosts) -> set[str]:
    """The names of all that may vote, however long they have been away."""
    supplier = slot.marks.group.supplier
    known = hosts.by_supplier[supplier]
    unmet = set(hosts.enrolled.get(supplier, ())).difference(host.name for host in known)
    return unmet.union(host.name for host in known if _may_vote(slot, host, hosts)) - slot.marks.votes.barred


def only(slot: Slot, hosts: Hosts, exact: ExactRun) -> str | None:
    """The host whose word is enough for now, if there is one."""
    used = {copy.host for copy in (slot.working, slot.second) if copy}
    if sum(host.reachable and not host.load.draining for host in used) > 1:
        return None  # as is usual, and with no search
    found = list(islice(present(slot, hosts, exact), 2))
    if len(found) > 1:
        return None
    if not found:
        return slot.second.host.name if slot.second and slot.second.moved else slot.marks.votes.only
    (first,) = found
    # After a cut, or to a new broker, hosts come one by one.
    absent = enrolled(slot, hosts) - hosts.heard - {first.name}
    return first.name if not absent or (first.steady and absent.isdisjoint(hosts.awaited)) else None
