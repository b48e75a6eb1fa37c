"""The few hosts of each supplier on which one broker starts a large batch's runs, so that they share frames.

A supplier's hosts are laid in a row by name, each as long as its cores, and the brokers divide that row
evenly by name. So they need not agree on anything, and the runs that `dealing` has placed lie in the same
order. See journal/many-links.md.
"""

from collections.abc import Callable, Collection

from convoy.master.placement.host import Host

LEAST_RUNS = 32  # of a batch. Fewer share no frames, and may all have one master


class HomeHosts:
    """One broker's."""

    def __init__(self, serving: Callable[[str], list[Host]]) -> None:
        self._serving = serving
        self._number, self._brokers = 0, 1
        self._by_supplier: dict[str, list[Host]] = {}

    def review(self, broker: str, brokers: Collection[str]) -> None:
        """Call it every second or so, with the brokers that are up."""
        names = sorted({broker, *brokers})
        self._number, self._brokers, self._by_supplier = names.index(broker), len(names), {}

    def of(self, supplier: str) -> list[Host]:
        """Empty for a lone broker."""
        if self._brokers > 1 and supplier not in self._by_supplier:
            hosts = sorted(self._serving(supplier), key=lambda host: host.name)
            each_cores = sum(host.offer.cores for host in hosts) / self._brokers
            start, self._by_supplier[supplier] = -self._number * each_cores, []
            for host in hosts:
                end = start + host.offer.cores
                if min(end, each_cores) - max(start, 0.0) > 1e-9:
                    self._by_supplier[supplier].append(host)
                start = end
        return self._by_supplier.get(supplier, [])
