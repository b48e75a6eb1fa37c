"""Operators' requests that add brokers, remove them, or put them in sites."""

from collections.abc import Mapping

from msgspec import structs

from convoy.broker.base import halt
from convoy.broker.cluster.config import check_location
from convoy.broker.cluster.context import Cluster
from convoy.broker.cluster.idempotency import Proposal
from convoy.broker.directory import answers, entries
from convoy.broker.directory.entries import Location
from convoy.broker.upkeep import lost_logs
from convoy.errors import Refused
from convoy.log.model import DIRECTORY
from convoy.text import listed, quoted, suggestion
from convoy.wire.link.route import split_address
from convoy.wire.messages import admin
from convoy.wire.trust.identity import check_name


def add(cluster: Cluster, request: admin.AddBroker) -> Proposal:
    directory, name = cluster.directory, request.name
    location = _location(directory.brokers, request)
    check_location(name, location)
    if name in directory.removed | directory.leaving:
        raise Refused(answers.removed_text(name))
    for other, known in directory.staying().items():
        if other != name and known.address == location.address:
            raise Refused(f"{other} has the address {location.address}; remove it first, or choose another")
    sites = cluster.topology().site_names
    if sites and location.site is None:
        raise Refused(f"the cluster has the sites {listed(sites)}; say where {name} is, with --site")
    if location.site and not sites:
        raise Refused("the cluster has no sites yet; give every machine one with `convoy broker sites`")
    after = directory.staying() | {name: location}
    if request.replaces:
        after = _without(cluster, [request.replaces], after)
    _require_placeable(cluster, after)
    text = f"{name} is {'now' if name in directory.brokers else 'added,'} at {location.address}"
    text += f", on the machine {location.machine}" + (f" in the site {location.site}" if sites else "")
    if location.public_address:
        text += f"; hosts and customers reach it at {location.public_address}"
    return Proposal(entries.BrokerAdded(name, location), text)


def remove(cluster: Cluster, name: str) -> Proposal:
    if name in cluster.directory.removed:
        return Proposal(None, f"{name} is removed")
    require_broker(cluster, name)
    return _leave(cluster, [name])


def retire(cluster: Cluster, site: str) -> Proposal:
    """In one entry, as the layouts on the way there might be refused."""
    sites = cluster.directory.sites()
    if site not in sites:
        raise Refused(f"there is no site {quoted(site)}{suggestion(site, sites)}")
    return _leave(cluster, sites[site])


async def give_up(cluster: Cluster, request: admin.GiveUp) -> Proposal:
    """The directory has just shown that it has a majority without the brokers that are down or halted."""
    directory, beats = cluster.directory, cluster.peers.beats
    meanings = directory.sites() | {name: [name] for name in directory.brokers}
    for each in request.brokers:
        if each not in meanings:
            require_broker(cluster, each)
    names = sorted({name for each in request.brokers for name in meanings[each]})
    lost = {*names, *directory.lost}
    if up := [name for name in names if name in cluster.peers.ready()]:
        raise Refused(f"{up[0]} is up; name only brokers that are down or have halted, if any")
    if 2 * len(lost.intersection(members := cluster.logs.members(DIRECTORY))) >= len(members):
        raise Refused(f"the directory cannot do without {listed(names)}; {halt.RECOVER}")
    if not directory.staying().keys() - lost:
        raise Refused("no broker would be left; add another first, with `convoy broker add`")
    others = directory.brokers.keys() - lost
    if silent := sorted(name for name in others if name not in beats or beats[name].state == "data lost"):
        raise Refused(f"{listed(silent)} must say what is left. Start each on its data, or give it up too")
    statement = lost_logs.statement(directory, await lost_logs.find(cluster, lost))
    if not request.accept_loss:
        return Proposal(None, f"{statement}\nNothing was changed. To go ahead, repeat with --accept-loss.")
    text = f"{statement}\nDone."
    text += f" The cluster refuses {listed(names)} for good; add new brokers instead." if names else ""
    return Proposal(entries.BrokersLost(tuple(names)), text)


def set_sites(cluster: Cluster, sites: dict[str, str]) -> Proposal:
    directory = cluster.directory
    machines = sorted({each.machine for each in directory.brokers.values()})
    for machine, site in sites.items():
        check_name(site, "site")
        if machine not in machines:
            raise Refused(f"no broker is on a machine {quoted(machine)}{suggestion(machine, machines)}")
    after = {
        name: structs.replace(each, site=sites.get(each.machine, each.site))
        for name, each in directory.staying().items()
    }
    cluster.topology(after).check()
    text = "the sites are set, and logs move by themselves; `convoy broker list` says how far they are"
    return Proposal(entries.SitesSet(sites), text)


def require_broker(cluster: Cluster, name: str) -> None:
    if name not in cluster.directory.brokers:
        raise Refused(f"there is no broker {quoted(name)}{suggestion(name, cluster.directory.brokers)}")


def _location(known: Mapping[str, Location], request: admin.AddBroker) -> Location:
    """A new broker is taken to be on the machine of those that have its HOST, and in its machine's site."""
    host = split_address(request.address)[0]
    beside = {each.machine for each in known.values() if split_address(each.address)[0] == host}
    guess = Location(request.address, beside.pop() if len(beside) == 1 else host.replace(":", "_"))
    before = known.get(request.name, guess)
    machine = request.machine or before.machine
    site = next((each.site for each in known.values() if each.machine == machine), before.site)
    public_address = request.public_address or before.public_address
    return Location(request.address, machine, public_address, site if request.site is None else request.site)


def _leave(cluster: Cluster, names: list[str]) -> Proposal:
    after = _without(cluster, names, cluster.directory.staying())
    _require_placeable(cluster, after)
    text = (
        f"the logs of {listed(names)} are moving; `convoy broker list` drops "
        f"{'them' if names[1:] else 'it'} when the others hold them all"
    )
    left = cluster.topology(after).site_names
    if len(left) < min(len(cluster.topology().site_names), 3):
        text += f"\nWith only {' and '.join(left)} left, the cluster does not survive the loss of a site."
    return Proposal(entries.BrokerLeaving(names[0], tuple(names[1:])), text)


def _without(cluster: Cluster, names: list[str], before: dict[str, Location]) -> dict[str, Location]:
    """The brokers that stay, if they are enough."""
    after, replicas = {name: each for name, each in before.items() if name not in names}, cluster.replicas
    had, left = (len({each.machine for each in brokers.values()}) for brokers in (before, after))
    if after != before and (len(after) < replicas or left < min(replicas, had)):
        raise Refused(
            f"without {listed(names)}, too few brokers or machines are left for {replicas} replicas of each "
            "log; add another first, with `convoy broker add`"
        )
    return after


def _require_placeable(cluster: Cluster, brokers: dict[str, Location]) -> None:
    """Giving up brokers can leave a layout that has a problem, which may take several steps to mend."""
    before, after = cluster.topology(), cluster.topology(brokers)
    if after.problem() != before.problem() or after.replicas < before.replicas:
        after.check()
