"""Whether a supplier's hosts could hold their part of a run, were they empty.

For a wide run that takes seconds. So these yield as they go, each time how many units they have looked at.
"""

from collections import defaultdict
from collections.abc import Generator, Iterator

from convoy import capabilities
from convoy.master.placement.host import Host
from convoy.scenario.model.plan import Group, UnitSpec
from convoy.wire.messages.hosting import Offered

_MOST_TRIES = 2000  # in a search for a packing. One that is cut short proves nothing, and the run may wait

Search = Generator[int, None, str | None]
"""Returns why they could not, if it finds a reason."""


def outdated(group: Group, hosts: list[Host]) -> str | None:
    """Why, if hosts have its models, and all of those lack a capability that it needs."""
    units = group.spec.units
    if not (needs := units[0].needs):
        return None
    holders = [host for host in hosts if all((unit.model, unit.sha256) in host.models for unit in units)]
    if not holders or any(host.software.capabilities.issuperset(needs) for host in holders):
        return None
    lack = capabilities.lack(needs, holders[0].software, holders[0].name)
    return f"{_names(group)} needs {lack}; {group.supplier} must upgrade a host"


def over_quota(supplier: str, groups: list[Group], hosts: list[Host]) -> Search:
    for model, needed, offers in _needs(groups, [host for host in hosts if host.connected]):
        yield len(hosts)
        limit = min(
            (offer.shared_seats for offer in offers if offer.shared_seats is not None), default=needed
        )
        if limit < needed:
            return _too_many(f"{supplier}/{model}", needed, limit)
    return None


def obstacle(supplier: str, groups: list[Group], hosts: list[Host]) -> Search:
    for group in groups:
        yield len(hosts) * len(group.spec.units)
        if not any(host.could_hold(group) for host in hosts):
            return f"no host of {supplier} has the models, the memory and the seats to run {_names(group)}"
    for model, needed, offers in _needs(groups, hosts):
        yield len(hosts)
        seats = [offer.seats for offer in offers]
        if None not in seats and (offered := sum(filter(None, seats))) < needed:
            return _too_many(f"{supplier}/{model}", needed, offered)
    if not (yield from _may_be_packed(groups, hosts)):
        loops = "; ".join(_names(group) for group in groups if len(group.spec.units) > 1)
        return f"its units cannot be spread over the seats and the memory of the hosts of {supplier}" + (
            f", as those of one feedback loop must share a host ({loops})" if loops else ""
        )
    return None


def _needs(groups: list[Group], hosts: list[Host]) -> Iterator[tuple[str, int, list[Offered]]]:
    """Each model, its instances, and an offer of it from each host that has one."""
    by_model = defaultdict[str, list[UnitSpec]](list)
    for unit in (unit for group in groups for unit in group.spec.units):
        by_model[unit.model].append(unit)
    for model, units in by_model.items():
        versions = {unit.sha256: unit for unit in units}.values()
        offers = (next(filter(None, map(host.offered, versions)), None) for host in hosts)
        yield model, len(units), list(filter(None, offers))


def _too_many(model: str, needed: int, limit: int) -> str:
    return f"it needs {needed} instances of {model}, but may have only {limit}"


def _names(group: Group) -> str:
    return ", ".join(unit.name for unit in group.spec.units)


def _may_be_packed(groups: list[Group], hosts: list[Host]) -> Generator[int, None, bool]:
    """A depth-first search, largest group first."""
    groups = sorted(groups, key=lambda group: -len(group.spec.units))
    units, kinds = sum(len(group.spec.units) for group in groups), dict[Host, tuple[object, ...]]()
    for host in hosts:
        yield units
        if host.could_hold(*groups):
            return True
        kinds[host] = _kind(host, groups)
    held: dict[Host, list[Group]] = {host: [] for host in hosts}

    def placings(group: Group) -> Iterator[bool]:
        """Puts the group on each host in turn, but for those that are just like an earlier one."""
        tried = set()
        for host, beside in held.items():
            state = kinds[host], tuple(sorted(tuple(u.sha256 for u in each.spec.units) for each in beside))
            if state not in tried:
                tried.add(state)
                if host.could_hold(group, *beside):
                    beside.append(group)
                    yield True
                    beside.pop()

    path = [placings(groups[0])]
    for _ in range(_MOST_TRIES):
        yield units + len(hosts) * len(groups[len(path) - 1].spec.units)
        if not next(path[-1], False):
            path.pop()
            if not path:
                return False
        elif len(path) == len(groups):
            break
        else:
            path.append(placings(groups[len(path)]))
    return True


def _kind(host: Host, groups: list[Group]) -> tuple[object, ...]:
    """All that decides which of these groups it can hold."""
    offers = (host.offered(unit) for group in groups for unit in group.spec.units)
    return host.offer.memory_bytes, *(offer and (offer.seats, offer.memory_bytes) for offer in offers)
