"""New platforms for a run, once no host would take it on those that it has.

A run that has begun gets them only after they have given its saved rows again: see `copies/repeats.py`.
"""

from collections.abc import Iterator, Mapping

from msgspec.structs import replace

from convoy.master.placement.host import Host
from convoy.master.placement.hosts import Hosts
from convoy.scenario.plan import Group
from convoy.wire.records import Job


def alternatives(job: Job, group: Group, hosts: Hosts) -> Iterator[tuple[Host, Group]]:
    """If no host has its platforms: those that have its builds, each with the group on its own platforms."""
    if job.bound_units is None or hosts.awaited:
        return
    if hosts.would_take(group) or not hosts.has_heard_all_of(group):  # one that is away may have them
        return
    # In one order, so that the runs of a batch get the same platform, whichever broker leads them.
    for host in sorted(hosts.by_supplier[group.supplier], key=lambda host: host.name):
        if host.steady and not host.load.draining and (moved := _moved(group, host, job.bound_units)):
            yield host, moved


def firsts(job: Job, hosts: Hosts) -> dict[int, Group]:
    """By each group's index: the first of its `alternatives`."""
    found = (next(alternatives(job, group, hosts), None) for group in job.plan.groups)
    return {at: each[1] for at, each in enumerate(found) if each}


def repinned(job: Job, moved: Mapping[int, Group], saved_step: int) -> Job | None:
    """With these groups in place of its own. None if that changes nothing."""
    groups, left = list(job.plan.groups), dict[str, str]()
    for at, found in moved.items():
        pairs = zip(groups[at].spec.units, found.spec.units, strict=True)
        left |= {old.name: old.platform for old, new in pairs if old.platform != new.platform}
        groups[at] = found
    if not left:
        return None
    plan = replace(job.plan, groups=(*groups,))
    return replace(job, plan=plan, first_platforms=left | job.first_platforms, repinned_step=saved_step)


def _moved(group: Group, host: Host, bound_units: tuple[str, ...]) -> Group | None:
    """The group on this host's platforms, if it would then run there."""
    units = []
    for unit in group.spec.units:
        offered = host.models.get((unit.model, unit.sha256))
        if offered and offered.interface.repeatable and not (host.offered(unit) or unit.name in bound_units):
            unit = replace(unit, platform=offered.interface.platform)
        units.append(unit)
    moved = replace(group, spec=replace(group.spec, units=(*units,)))
    return moved if host.runs(moved) else None
