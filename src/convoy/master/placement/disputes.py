"""Hosts that could check a platform which only one host has ever had. See journal/disputed-probes.md.

A probe's rows are part of a platform. They set a kind of host apart once two hosts have given them. Until
then they may be one host's error.
"""

from msgspec.structs import replace

from convoy.master.placement.host import Host
from convoy.master.placement.hosts import Hosts
from convoy.master.placement.refusals import PATIENCE_S
from convoy.scenario.model import platforms
from convoy.scenario.model.plan import Group, UnitSpec
from convoy.text import listed
from convoy.wire.messages.unoffered import PREPARING


def _is_doubted(group: Group, unit: UnitSpec, hosts: Hosts) -> bool:
    seconded = hosts.seconded.get(f"{group.supplier}/{unit.model}", ())
    return platforms.has_rows(unit.platform) and (unit.sha256, unit.platform) not in seconded


def has_doubt(group: Group, hosts: Hosts) -> bool:
    return any(_is_doubted(group, unit, hosts) for unit in group.spec.units)


def rivals_group(group: Group, host: Host, hosts: Hosts) -> Group | None:
    """The group on this host's platforms, if they differ only in rows that no second host has given."""
    own = {
        unit.name: platform
        for unit in group.spec.units
        if (offered := host.models.get((unit.model, unit.sha256)))
        and platforms.dispute(platform := offered.interface.platform, unit.platform)
        and _is_doubted(group, unit, hosts)
    }
    if not (own and hosts.may_take_later(group, ())):  # a platform that is just gone has no rivals
        return None
    units = (replace(unit, platform=own.get(unit.name, unit.platform)) for unit in group.spec.units)
    moved = replace(group, spec=replace(group.spec, units=(*units,)))
    return moved if host.could_hold(moved) else None


def is_probing(group: Group, host: Host, hosts: Hosts) -> bool:
    """Whether it lacks only models that it is preparing, and its probe may be the second of one."""
    lacking = [unit for unit in group.spec.units if (unit.model, unit.sha256) not in host.models]
    is_coming = all(host.offer.unoffered.get(unit.model) == PREPARING for unit in lacking)
    return is_coming and any(_is_doubted(group, unit, hosts) for unit in lacking)


def _rivals(group: Group, hosts: Hosts) -> dict[str, Group]:
    """By host. One that is away counts for a while, or a brief outage would decide a run's platform."""
    lately = (host for host in hosts.by_supplier[group.supplier] if host.quiet_s < PATIENCE_S)
    return {host.name: moved for host in lately if (moved := rivals_group(group, host, hosts))}


def outvoted(group: Group, hosts: Hosts) -> set[str]:
    """The hosts with the group's platforms, if those are in doubt and two hosts have given a rival's."""
    rivals = [*_rivals(group, hosts).values()] if has_doubt(group, hosts) else []
    is_lost = any(rivals.count(moved) > 1 or not has_doubt(moved, hosts) for moved in rivals)
    return {host.name for host in hosts.by_supplier[group.supplier] if host.runs(group)} if is_lost else set()


def reason_to_wait(group: Group, hosts: Hosts) -> str | None:
    """A run keeps its platforms once it has begun, so it does not begin while they may be outvoted."""
    if not has_doubt(group, hosts):
        return None
    up = [host for host in hosts.by_supplier[group.supplier] if host.reachable]
    if probing := [host.name for host in up if is_probing(group, host, hosts)]:
        return f"only one host has probed its model, and {listed(probing)} is still preparing it."
    rivals = sorted(_rivals(group, hosts))
    if rivals and (outvoted(group, hosts) or not hosts.has_heard_all_of(group)):
        return (
            f"the probe on {listed(rivals)} gave other outputs than the one host with this run's platform."
            " It waits until a second host has that platform, it can take the majority's, or no host differs."
        )
    return None
