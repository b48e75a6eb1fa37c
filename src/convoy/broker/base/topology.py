"""The brokers' machines and sites, and the one rule for which of them may hold a log together.

With three sites or more, no site holds a majority of a log's replicas. With two, each holds one at least.
Within that limit, replicas share a machine only when no other is left. See journal/sites.md.
"""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from functools import cached_property

from convoy.errors import Refused
from convoy.text import listed

TEAM_BROKERS = 12  # at least, so that a dead master's runs spread over several others


class Topology:
    """The brokers that are to hold logs. One that is down still counts, and so does its site."""

    def __init__(self, machines: Mapping[str, str], sites: Mapping[str, str | None], replicas: int) -> None:
        """Both mappings are by broker. In a cluster without sites, None stands for the only one."""
        self.machines = machines
        self.sites = sites
        self._wanted_replicas = replicas
        sizes = Counter(sites.values())
        self.site_names = sorted(filter(None, sizes))
        self._most_in_a_site = max({1: replicas, 2: replicas - 1}.get(len(sizes), replicas // 2), 1)
        self.replicas = self._capacity(sizes.values())  # fewer than wanted, if the brokers allow no more

    @cached_property
    def teams(self) -> list[list[str]]:
        """The brokers in parts that each span the sites and machines. A new log's replicas come from one.

        So a broker shares logs with few others, however many there are, and its other links can rest.
        """
        names = sorted(self.machines, key=lambda name: (self.sites[name] or "", self.machines[name], name))
        count = max(len(names) // TEAM_BROKERS, 1)
        return [names[first::count] for first in range(count)]

    def fill(self, chosen: Sequence[str], candidates: Iterable[str]) -> list[str]:
        """Adds the earliest candidates that the rule allows, until a log has all its replicas."""
        members = list(chosen)
        rest = [name for name in dict.fromkeys(candidates) if name not in members]
        while len(members) < self.replicas:
            sites, machines = ([of[name] for name in members] for of in (self.sites, self.machines))
            if not (rest := [name for name in rest if sites.count(self.sites[name]) < self._most_in_a_site]):
                break
            members.append(min(rest, key=lambda name: machines.count(self.machines[name])))
            rest.remove(members[-1])
        return members

    def allows(self, members: Sequence[str]) -> bool:
        """Whether these are all the replicas of a log, with not too many in any site."""
        known = [name for name in members if name in self.machines]
        return len(self.fill([], known)) == len(members) == self.replicas

    def problem(self) -> str | None:
        """Why logs cannot be placed by the rule, in words for an operator."""
        if not self.site_names:
            return None
        if lacking := sorted({self.machines[name] for name, site in self.sites.items() if site is None}):
            return f"once one machine has a site, all need one, and none is given for {listed(lacking)}"
        site_of: dict[str, str | None] = {}
        for name, site in self.sites.items():
            if (other := site_of.setdefault(self.machines[name], site)) != site:
                return f"the machine {self.machines[name]} cannot be in both {other} and {site}"
        count, replicas = len(self.site_names), self._wanted_replicas
        if count > 1 and replicas == 1:
            return f"one replica cannot be spread over {count} sites; sites need `replicas` of 3 or 5"
        apart = self._capacity(Counter(site_of.values()).values())
        if self.replicas < min(replicas, len(self.machines)) or apart < min(replicas, len(site_of)):
            return (
                f"none of {count} sites may hold more than {self._most_in_a_site} of a log's {replicas} "
                f"replicas, so their machines have room for {apart} only; add a machine to a smallest site"
            )
        return None

    def check(self) -> None:
        if problem := self.problem():
            raise Refused(problem)

    def _capacity(self, sizes: Iterable[int]) -> int:
        return min(self._wanted_replicas, sum(min(size, self._most_in_a_site) for size in sizes))
