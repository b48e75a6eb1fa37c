"""New platforms for a run that has not begun, once no host would take it on those that it has."""

from collections.abc import Hashable, Iterator

from msgspec.structs import replace

from convoy.master.placement import disputes
from convoy.master.placement.host import Host
from convoy.master.placement.hosts import Hosts
from convoy.master.placement.refusals import PATIENCE_S, Count
from convoy.scenario.model.plan import Group
from convoy.wire.formats.records import Job


class Absences:
    """How long the platforms that reruns wait for have been gone. A batch's runs share the count."""

    def __init__(self) -> None:
        self._counts: dict[Hashable, tuple[Group, Count]] = {}

    def is_final(self, batch: str, group: Group, now_s: float) -> bool:
        """Notes that no host has the group's platforms. True once it should get others."""
        platforms = frozenset((unit.model, unit.platform) for unit in group.spec.units)
        _, count = self._counts.setdefault((batch, group.supplier, platforms), (group, Count(now_s, now_s)))
        count.last_s = now_s
        return now_s - count.first_s >= PATIENCE_S

    def review(self, hosts: Hosts, now_s: float) -> None:
        """Ends the counts of platforms that are back, or that no run waits for."""
        for key, (group, count) in list(self._counts.items()):
            if not count.stands(now_s) or hosts.would_take(group, disputes.outvoted(group, hosts)):
                del self._counts[key]


def alternatives(job: Job, group: Group, hosts: Hosts) -> Iterator[tuple[Host, Group]]:
    """If no host has its platforms: those that have its builds, each with the group on its own platforms."""
    if job.bound_units is None or hosts.awaited:
        return
    outvoted = disputes.outvoted(group, hosts)
    if hosts.would_take(group, outvoted) or not hosts.has_heard_all_of(group):
        return  # one that is away may have them
    # In one order, so that the runs of a batch get the same platform, whichever broker leads them.
    for host in sorted(hosts.by_supplier[group.supplier], key=lambda host: host.name):
        is_willing = host.steady and not host.load.draining and host.name not in outvoted
        if is_willing and (moved := _moved(group, host, job.bound_units)):
            yield host, moved


def repinned(job: Job, hosts: Hosts, absences: Absences, now_s: float) -> Job | None:
    """None if there is no need, or no host that would do. Its builds stay.

    Other bits would fail a rerun, so that first waits for as long as it would for a closed model.
    """
    groups, left = list(job.plan.groups), dict[str, str]()
    for at, group in enumerate(job.plan.groups):
        if found := next((moved for _, moved in alternatives(job, group, hosts)), None):
            if job.original and not absences.is_final(job.batch, group, now_s):
                continue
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
