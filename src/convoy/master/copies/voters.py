"""Which hosts a group's rows must wait for. See journal/votes-by-host.md.

A row needs the votes of two hosts. One is enough only while no other can be asked, and only for so long: once
another is up, it must give those rows too before the run can finish.
"""

from collections.abc import Iterator
from itertools import islice

from convoy.master.copies.copy import Slot
from convoy.master.placement.host import DEAD_S, Host
from convoy.master.placement.hosts import Hosts

TRIES = 3  # a host that loses so many copies of a group with no progress cannot run it, until it dials again


def _failures(slot: Slot, host: Host) -> int:
    return slot.seconding.failed_on[host, host.session]


def is_able(slot: Slot, host: Host) -> bool:
    """Whether it could give the group's rows, however busy it is."""
    return _failures(slot, host) < TRIES and not host.load.disk_failed


def _may_vote(slot: Slot, host: Host) -> bool:
    has_not_offered = not (host.connected or host.models)
    return host.name not in slot.marks.votes.barred and (has_not_offered or host.could_hold(slot.marks.group))


def _is_up(slot: Slot, host: Host) -> bool:
    return host.quiet_s < DEAD_S and _may_vote(slot, host)


def present(slot: Slot, hosts: Hosts) -> Iterator[Host]:
    """Those that are up, or not yet given up. Hosts that drain count only if all able ones do.

    If none is able, those that have failed least count. So each is tried in turn, until one has recovered.
    """
    own = hosts.by_supplier[slot.marks.group.supplier]
    for may_drain in False, True:
        is_found = False
        for host in own:
            if (may_drain or not host.load.draining) and is_able(slot, host) and _is_up(slot, host):
                is_found = True
                yield host
        if is_found:
            return
    failures = {host: _failures(slot, host) for host in own if _is_up(slot, host)}
    fewest = min(failures.values(), default=0)
    yield from (host for host, count in failures.items() if count == fewest)


def enrolled(slot: Slot, hosts: Hosts) -> set[str]:
    """The names of all that may vote, however long they have been away."""
    supplier = slot.marks.group.supplier
    known = hosts.by_supplier[supplier]
    unmet = set(hosts.enrolled.get(supplier, ())).difference(host.name for host in known)
    return unmet.union(host.name for host in known if _may_vote(slot, host)) - slot.marks.votes.barred


def only(slot: Slot, hosts: Hosts) -> str | None:
    """The host whose word is enough for now, if there is one."""
    used = {copy.host for copy in (slot.working, slot.second) if copy}
    if sum(host.reachable and not host.load.draining for host in used) > 1:
        return None  # as is usual, and with no search
    found = list(islice(present(slot, hosts), 2))
    if len(found) > 1:
        return None
    if not found:
        return slot.second.host.name if slot.second and slot.second.moved else slot.marks.votes.only
    (first,) = found
    # After a cut, or to a new broker, hosts come one by one.
    absent = enrolled(slot, hosts) - hosts.heard - {first.name}
    return first.name if not absent or (first.steady and absent.isdisjoint(hosts.awaited)) else None
