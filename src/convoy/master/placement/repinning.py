"""New platforms for a run that has not begun, once no host would take it on those that it has."""

from msgspec.structs import replace

from convoy.master.placement.host import Host
from convoy.master.placement.hosts import Hosts
from convoy.scenario.plan import Group
from convoy.wire.records import Job


def repinned(job: Job, hosts: Hosts) -> Job | None:
    """None if there is no need, or no host that would do. Its builds stay."""
    if job.bound_units is None or hosts.awaited:
        return None
    groups, left = list(job.plan.groups), dict[str, str]()
    for at, group in enumerate(job.plan.groups):
        if hosts.would_take(group) or not hosts.has_heard_all_of(group):  # one that is away may have them
            continue
        # In one order, so that the runs of a batch get the same platform, whichever broker leads them.
        steady = sorted((h for h in hosts.by_supplier[group.supplier] if h.steady), key=lambda h: h.name)
        moved = (_moved(group, host, job.bound_units) for host in steady if not host.load.draining)
        if found := next(filter(None, moved), None):
            groups[at] = found
            pairs = zip(group.spec.units, found.spec.units, strict=True)
            left |= {old.name: old.platform for old, new in pairs if old.platform != new.platform}
    if not left:
        return None
    return replace(job, plan=replace(job.plan, groups=(*groups,)), first_platforms=left | job.first_platforms)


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
