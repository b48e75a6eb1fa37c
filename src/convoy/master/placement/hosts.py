"""What one broker knows of the suppliers' hosts, and which of them a group should go to."""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Container, Iterable, Iterator, Mapping
from math import inf
from random import Random

from convoy.master.placement import packing
from convoy.master.placement.home_hosts import HomeHosts
from convoy.master.placement.host import JUST_NOW_S, REST_S, SUSPECT_S, UNREACHABLE_S, Host
from convoy.scenario.model.plan import Group, Plan
from convoy.wire.messages.hosting import Load, Offer, Offered, Pulse
from convoy.wire.messages.status import HostStatus

_RETIRED_S = 600.0  # after so long a silence, no run is accepted in the hope that a host returns changed...
_FORGOTTEN_S = 86_400.0  # ...and after this its name is free
_WATCH_S = 20.0  # for so long after the last need of a supplier, its links do not rest
_DIALLING_S = 20.0  # from the first host's dialling a new or cut-off broker, until the last one's
_FULL_AS_LOSSES = 4
# A home host comes first while it has no more than so many times the emptiest's share, and this much more.
_HOME_TIMES, _HOME_SHARE = 1.15, 0.1


def crowding(hosts: list[Host]) -> dict[Host, float]:
    """The cores that are taken on each of one supplier's hosts, by the measure of reservations."""
    # Places are sized from a short probe. What they turn out to use, scouts included, says by how much.
    reserved_cores = sum(host.load.reserved_cores for host in hosts)
    scale = max(sum(host.load.wanted_cores for host in hosts) / (reserved_cores or 1.0), 1.0)

    def taken_cores(load: Load) -> float:
        return max(load.reserved_cores, (load.reserved_cores + load.wanted_cores / scale) / 2)

    return {host: taken_cores(host.load) + host.promised_cores for host in hosts}


class Hosts:
    """All the hosts that one broker has heard of."""

    def __init__(self, seed: int) -> None:
        self.random = Random(seed)
        self.heard = frozenset[str]()  # those that are reachable
        self.heard_elsewhere = frozenset[str]()  # by any other broker, while this one `is_meeting` hosts
        self.upsets = 0  # how often one has become suspect, or has dialled again
        self.woken: list[str] = []  # suppliers whose hosts must get a Pulse at once
        self._watched_until_s: dict[str, float] = {}  # by supplier
        self._rested_s = 0.0  # its age when the other suppliers' hosts were last aged
        self._heard_of: dict[str, list[str]] = {}  # `heard`, by supplier
        self.enrolled: Mapping[str, Collection[str]] = {}  # by supplier: all its hosts, however long away
        self.seconded: Mapping[str, Container[tuple[str, str]]] = {}  # by model: see `disputes`
        self._age_s = self._deaf_s = 0.0  # the latter: its age when it last heard none
        self._by_name: dict[str, Host] = {}
        self.by_supplier: defaultdict[str, list[Host]] = defaultdict(list)
        self._unfaithful: defaultdict[str, set[str]] = defaultdict(set)  # by supplier: builds' hashes
        self._rationed: dict[str, set[str]] = {}  # by supplier: the models that have seats on any host
        self._unlike_scouts: defaultdict[str, set[str]] = defaultdict(set)  # likewise
        self.customers: defaultdict[str, set[str]] = defaultdict(set)  # by supplier
        self.shares: dict[str, float] = {}  # by company
        self.homes = HomeHosts(self.serving)

    def __iter__(self) -> Iterator[Host]:
        return iter(self._by_name.values())

    def __getitem__(self, name: str) -> Host:
        return self._by_name[name]

    def get(self, name: str, supplier: str) -> Host:
        """A host that has not been heard of has been silent all this broker's life, but is not yet dead."""
        if name not in self._by_name:
            self._by_name[name] = Host(name, supplier, quiet_s=min(self._age_s, UNREACHABLE_S))
            self.by_supplier[supplier].append(self._by_name[name])
            self.watch(supplier)
        return self._by_name[name]

    def note_offer(self, host: Host, offer: Offer) -> None:
        if not offer.cores > 0:
            raise ValueError(f"{host.name} offers no cores")
        self.watch(host.supplier)
        host.offer, host.connected, host.quiet_s = offer, True, 0.0
        self.distrust_snapshots(host.supplier, offer.unfaithful)
        self._unlike_scouts[host.supplier].update(offer.unlike_scouts)
        host.models = {(m.interface.name, m.interface.sha256): m for m in offer.models}
        offers = (m for each in self.by_supplier[host.supplier] for m in each.models.values())
        self._rationed[host.supplier] = {m.interface.name for m in offers if m.seats is not None}

    def ration(self, group: Group) -> bool:
        """Whether the group needs seats, on any of them."""
        models = self._rationed.get(group.supplier)
        return bool(models and any(unit.model in models for unit in group.spec.units))

    @property
    def rations_any(self) -> bool:
        return any(self._rationed.values())

    def rations(self, supplier: str, model: str) -> bool:
        return model in self._rationed.get(supplier, ())

    def note_load(self, host: Host, load: Load, now_s: float) -> None:
        host.load, host.quiet_s = load, 0.0
        host.rests = bool(load.rest_s) and not self.is_watched(host.supplier)
        host.excused_s = (REST_S + 1) * host.rests
        host.promised_cores /= 2
        if not load.overtakes:
            host.answered_s = min(load.echo_s, now_s) or now_s
        if load.echo_s and (sample_s := now_s - load.echo_s) > 0:
            # Queues only ever add to a round trip, so it is the least of late. A new route shows in seconds.
            host.trips_s.extend([sample_s] * (REST_S + 1 if host.rests else 1))
            host.round_trip_s, host.least_trip_s = min(host.trips_s), min(host.least_trip_s, sample_s)
            host.late_s += (min(sample_s - host.round_trip_s, 0.25) - host.late_s) / 10

    @property
    def watches_any(self) -> bool:
        return bool(self._watched_until_s)

    def is_watched(self, supplier: str) -> bool:
        return supplier in self._watched_until_s

    def watch(self, supplier: str, doubts: bool = False) -> None:
        """Its hosts' silence counts from now on. If it `doubts` them, none has been heard just now."""
        if not self.is_watched(supplier):
            self.woken.append(supplier)
            for host in (each for each in self.by_supplier.get(supplier, ()) if each.rests):
                host.rests, host.excused_s = False, 0.0
                host.quiet_s = max(host.quiet_s, JUST_NOW_S * doubts)
        self._watched_until_s[supplier] = self._age_s + _WATCH_S

    def heard_just_now(self) -> frozenset[str]:
        """The suppliers, as far as links that rest can tell."""
        suppliers = self.by_supplier.items()
        return frozenset(
            s for s, hosts in suppliers if any(h.connected and h.quiet_s < JUST_NOW_S for h in hosts)
        )

    def is_long_silent(self, supplier: str) -> bool:
        """Whether other brokers would no longer claim to hear it, if it had died."""
        return all(host.quiet_s >= JUST_NOW_S for host in self.by_supplier.get(supplier, ()))

    def heard_counts(self) -> dict[str, int]:
        """By supplier, how many of its hosts are reachable."""
        return {supplier: len(names) for supplier, names in self._heard_of.items() if names}

    @property
    def is_meeting(self) -> bool:
        """Whether it has lately heard no host, so that some may still be dialling."""
        return self._age_s < self._deaf_s + _DIALLING_S

    @property
    def awaited(self) -> frozenset[str]:
        """The hosts that other brokers hear, and that may still be dialling this one."""
        return self.heard_elsewhere - self.heard if self.is_meeting else frozenset()

    def age(self, elapsed_s: float) -> None:
        """The hosts of suppliers that are not watched are aged only once a second."""
        self._age_s += elapsed_s
        if not self.heard:
            self._deaf_s = self._age_s
        steps_s = dict.fromkeys(self._watched_until_s, elapsed_s)
        if (rested_s := self._age_s - self._rested_s) >= 1:
            self._rested_s, steps_s = self._age_s, dict.fromkeys(self.by_supplier, rested_s) | steps_s
            self._watched_until_s = {
                s: at_s for s, at_s in self._watched_until_s.items() if at_s > self._age_s
            }
        awaited = self.awaited
        heard = {supplier: self._age(supplier, step_s, awaited) for supplier, step_s in steps_s.items()}
        if any(names != self._heard_of.get(supplier, []) for supplier, names in heard.items()):
            self._heard_of |= heard
            self.heard = frozenset[str]().union(*self._heard_of.values())

    def _age(self, supplier: str, elapsed_s: float, awaited: frozenset[str]) -> list[str]:
        """Gives the names of its hosts that are reachable."""
        heard, deaf = [], not self.heard
        for host in self.by_supplier.get(supplier, ()):
            if host.excused_s > 0:
                host.excused_s -= elapsed_s
            else:
                self.upsets += host.quiet_s < SUSPECT_S <= host.quiet_s + elapsed_s
                host.quiet_s += elapsed_s
            if host.reachable:
                host.met = True
                host.steady_s += elapsed_s
                heard.append(host.name)
                continue
            host.met, host.steady_s = host.met and not deaf, 0.0
            if host.name in awaited and not host.met:
                host.quiet_s = min(host.quiet_s, UNREACHABLE_S)
        return heard

    def has_heard_all_of(self, group: Group) -> bool:
        """Whether every host of its supplier is here, and has prepared what it has of the group's models."""
        hosts = self.by_supplier[group.supplier]
        here = {host.name for host in hosts if host.steady and not host.prepares(group)}
        return here.issuperset(self.enrolled.get(group.supplier, (host.name for host in hosts)))

    def long_gone(self) -> list[Host]:
        return [host for host in self if host.quiet_s >= _FORGOTTEN_S]

    def forget(self, host: Host) -> None:
        del self._by_name[host.name]
        self.by_supplier[host.supplier].remove(host)

    def pulses(self, supplier: str, now_s: float) -> Callable[[Host], Pulse]:
        """Makes the present Pulse for any of the supplier's hosts."""
        hosts = [each for each in self.by_supplier[supplier] if each.reachable]
        cores = {host: host.offer.cores for host in hosts if not host.load.draining}
        all_cores, rest_s = sum(cores.values()), 0 if self.is_watched(supplier) else REST_S
        unfaithful, unlike = sorted(self._unfaithful[supplier]), sorted(self._unlike_scouts[supplier])
        shares = {name: each for name, each in self.shares.items() if name in self.customers[supplier]}

        def pulse(host: Host) -> Pulse:
            heir_cores = max(all_cores - cores.get(host, 0.0), 0.0)
            return Pulse(now_s, heir_cores, unfaithful, unlike, rest_s, shares)

        return pulse

    def candidates(self, group: Group, avoid: Container[str] = ()) -> list[Host]:
        """The hosts that would take the group now."""
        return [host for host in self._willing(group) if host.name not in avoid]

    def would_take(self, group: Group, avoid: Container[str] = ()) -> bool:
        return any(host.name not in avoid for host in self._willing(group))

    def may_take_later(self, group: Group, avoid: Container[str]) -> bool:
        """Hosts that are away or draining count too."""
        return any(host.name not in avoid and host.runs(group) for host in self.by_supplier[group.supplier])

    def _willing(self, group: Group) -> Iterator[Host]:
        return (host for host in self.by_supplier[group.supplier] if host.takes(group))

    def choose(
        self,
        group: Group,
        candidates: list[Host],
        losses: Counter[Host],
        now_s: float,
        orphan: bool = False,
        dealt: str = "",
        homes: Collection[Host] = (),
    ) -> Host:
        """The one that would be least crowded. A little chance keeps masters from all picking the same.

        The group's recent `losses` count first, since a host whose workers die is always the emptiest.
        A full host counts as a few: it must be asked in the end, as only its refusals end a deadlock.
        For an `orphan` it draws two hosts and takes the emptier, so that masters who place a dead host's
        groups in the same instant do not all pick one. A `dealt` host comes before emptier ones, and so
        do `homes` unless their reports show them much fuller: the other brokers are filling their own.
        """
        taken_cores = crowding(candidates)
        if homes:
            reported = {h: (cores - h.promised_cores) / h.offer.cores for h, cores in taken_cores.items()}
            most = _HOME_TIMES * min(reported.values()) + _HOME_SHARE
            homes = {host for host in homes if reported.get(host, inf) <= most}

        def cost(host: Host) -> tuple[int, bool, bool, bool, float]:
            cores, full = host.demand(group)[0], host.lacks_room(group)
            share = (taken_cores[host] + cores) / host.offer.cores * self.random.uniform(1.0, 1.05)
            unfit = losses[host] + _FULL_AS_LOSSES * full, host.slow_until_s > now_s
            return *unfit, host.name != dealt, host not in homes, share

        costs = {host: cost(host) for host in [h for h in candidates if h.could_hold(group)] or candidates}
        best = min(costs, key=costs.__getitem__)
        as_fit = [host for host in costs if costs[host][:-1] == costs[best][:-1]] if orphan else []
        return min(self.random.choices(as_fit, k=2), key=costs.__getitem__) if as_fit else best

    def distrust_snapshots(self, supplier: str, builds: Iterable[str]) -> None:
        """These builds get no more. Hosts and brokers pass that on to each other."""
        self._unfaithful[supplier].update(builds)

    def distrust_scouts(self, group: Group) -> None:
        """Likewise. Nothing shows which of the group's units differed from its scout."""
        self._unlike_scouts[group.supplier].update(unit.sha256 for unit in group.spec.units)

    def trusts_snapshots(self, group: Group) -> bool:
        return self._unfaithful[group.supplier].isdisjoint(unit.sha256 for unit in group.spec.units)

    def reachable(self, supplier: str) -> bool:
        return any(host.reachable for host in self.by_supplier[supplier])

    def serving(self, supplier: str) -> list[Host]:
        """Its hosts that take new groups."""
        return [host for host in self.by_supplier[supplier] if host.reachable and not host.load.draining]

    def offers(self) -> list[Offered]:
        """Each version that a connected host offers, current ones first."""
        offers = {
            (host.supplier, version, offered.interface.platform, offered.current): offered
            for host in self
            if host.connected
            for version, offered in host.models.items()
        }
        return sorted(offers.values(), key=lambda offered: not offered.current)

    def never_fits(self, plan: Plan) -> packing.Search:
        """Why no wait would get this run its places, as far as the hosts' last offers show."""
        for supplier in dict.fromkeys(group.supplier for group in plan.groups):
            groups = [group for group in plan.groups if group.supplier == supplier]
            hosts = list(self.by_supplier[supplier])
            reason = next(filter(None, (packing.outdated(group, hosts) for group in groups)), None)
            reason = reason or (yield from packing.over_quota(supplier, groups, hosts))
            # A host that is away may come back with more, and so may one that is preparing a model.
            settled = (not h.prepares(*groups) if h.connected else h.quiet_s > _RETIRED_S for h in hosts)
            all_met = self._age_s > _RETIRED_S or all(
                n in self._by_name for n in self.enrolled.get(supplier, ())
            )
            if any(h.connected for h in hosts) and all_met and all(settled):
                reason = reason or (yield from packing.obstacle(supplier, groups, hosts))
            if reason:
                return reason
        return None

    def status(self) -> list[HostStatus]:
        return [
            HostStatus(
                host.name,
                host.supplier,
                host.reachable,
                host.load.draining,
                host.offer.cores,
                host.load.busy_cores,
                host.load.units,
                host.round_trip_s,
                host.load.step_cpu_s,
                host.load.scout_cpu_s,
                host.load.lag_s,
                host.late_s,
                version=host.software.version,
            )
            for host in self
        ]
