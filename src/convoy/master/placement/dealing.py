"""The hosts that a batch's groups should start on, chosen at once by the broker that accepts the batch.

A batch's masters all place their runs in the same instant, and none sees what the others choose. That broker
sees every run, so it can give the costliest groups the emptiest hosts, and fill up with the rest.
It also knows their masters. So runs that share one also share hosts, and each link in use carries many runs.
Second copies are spread instead, so that all hosts share the work of one that dies.
"""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from heapq import heapify, heappop, heappush
from statistics import median

from convoy.master.placement.host import PLACE_CORES, Host
from convoy.master.placement.hosts import Hosts, crowding
from convoy.scenario.model.plan import Group
from convoy.wire.formats.records import Job

DEALT_S = 60.0  # after so long, the hosts that a run was dealt need no longer be the emptiest
_SCOUTED_STEPS = 12  # that a group in a loop with scouts takes for each real one, about


@dataclass(slots=True)
class Kind:
    """A batch's groups that have the same models, and that all have scouts or none."""

    supplier: str
    hosts: list[Host]
    reserved_cores: float  # of each group
    weight: float  # likewise, with its scouts
    groups: list[tuple[int, int]] = field(default_factory=list)  # the run's number, and the group's


class Dealer:
    """Give it every job, and then `deal` each of its `kinds` in turn."""

    def __init__(self, hosts: Hosts, now_s: float) -> None:
        self._hosts = hosts
        self._now_s = now_s
        self._kinds: dict[object, Kind] = {}
        self._weights: dict[Host, float] = {}  # of what each has, or has been dealt
        self.first_hosts: list[list[str]] = []  # by run and group. Empty where it is left to the master
        self.second_hosts: list[list[str]] = []  # likewise

    def add(self, job: Job) -> None:
        groups = job.plan.groups
        sizes = Counter(group.stage for group in groups)
        unscouted = {group.stage for group in groups if not group.scouts}
        for index, group in enumerate(groups):
            scouted = job.scouts and sizes[group.stage] > 1 and group.stage not in unscouted
            key = group.supplier, scouted, *sorted((unit.model, unit.sha256) for unit in group.spec.units)
            if key not in self._kinds:
                self._kinds[key] = self._kind(group, _SCOUTED_STEPS if scouted else 1)
            self._kinds[key].groups.append((len(self.first_hosts), index))
        self.first_hosts.append([""] * len(groups))
        self.second_hosts.append([""] * len(groups))

    def _kind(self, group: Group, steps: int) -> Kind:
        candidates = self._hosts.candidates(group)
        hosts = [host for host in candidates if host.could_hold(group) and host.slow_until_s <= self._now_s]
        # One host's probe is too noisy to say that it is faster than another.
        cores = median(host.demand(group)[0] for host in hosts) if hosts else PLACE_CORES
        return Kind(group.supplier, hosts, cores, PLACE_CORES + steps * (cores - PLACE_CORES))

    def kinds(self) -> list[Kind]:
        """The costliest first."""
        kinds = [kind for kind in self._kinds.values() if kind.hosts]
        for supplier in dict.fromkeys(kind.supplier for kind in kinds):
            own = [kind for kind in kinds if kind.supplier == supplier]
            # What a host has already is taken to have as many scouts as this batch.
            scale = sum(k.weight * len(k.groups) for k in own) / sum(
                k.reserved_cores * len(k.groups) for k in own
            )
            hosts = list(dict.fromkeys(host for kind in own for host in kind.hosts))
            self._weights |= {host: scale * cores for host, cores in crowding(hosts).items()}
        return sorted(kinds, key=lambda kind: -kind.weight)

    def deal(self, kind: Kind, masters: Sequence[str]) -> None:
        """`masters` is by run."""
        groups = sorted(kind.groups, key=lambda each: masters[each[0]])
        firsts = sorted(self._emptiest(kind.hosts, kind.weight, [""] * len(groups)))
        seconds = self._emptiest(kind.hosts, kind.reserved_cores, firsts) if kind.hosts[1:] else firsts
        for (run, group), first, second in zip(groups, firsts, seconds, strict=True):
            self.first_hosts[run][group], self.second_hosts[run][group] = first, second

    def _emptiest(self, hosts: list[Host], weight: float, partners: list[str]) -> list[str]:
        """A host for each of so many copies, other than that of its partner."""

        def entry(host: Host) -> tuple[float, float, Host]:
            return (self._weights[host] + weight) / host.offer.cores, self._hosts.random.random(), host

        emptiest, names = [entry(host) for host in hosts], []
        heapify(emptiest)
        # Partners come in runs of one name, so they are taken in another order.
        for index in self._hosts.random.sample(range(len(partners)), len(partners)):
            skipped = heappop(emptiest) if emptiest[0][-1].name == partners[index] else None
            host = heappop(emptiest)[-1]
            self._weights[host] += weight
            for each in filter(None, (skipped, entry(host))):
                heappush(emptiest, each)
            names.append((index, host.name))
        return [name for _, name in sorted(names)]
