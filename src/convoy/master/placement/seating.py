"""A broker's part in its suppliers' quotas: it adds up the hosts' ledgers, and says who is next.

This counts instances, for hosts to enforce the limits with. Only runs that own seats (`seat_owners`) and
probes ask, so they mostly wait for an instance to end. Brokers that hold the same ledgers answer alike.
"""

from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from msgspec import structs

from convoy.master.placement.host import DEAD_S, UNREACHABLE_S, Host
from convoy.master.placement.seat_queue import Held, Model, SeatQueue, Wish
from convoy.scenario.model.plan import Group
from convoy.wire.messages.seating import Holding, Ledger, Tally

_REBUILT_S = DEAD_S + 1.5


@dataclass(slots=True)
class _Account:
    """One host's latest ledger, and what it was last told."""

    ledger: Ledger
    session: int  # the connection that brought it: a restarted host numbers its ledgers afresh
    told: Tally | None = None


class Seating:
    """The seats of all suppliers, as one broker counts them."""

    def __init__(self) -> None:
        self._accounts: dict[Host, _Account] = {}
        self._basis: object = None  # what the last tallies followed from
        self._queue = SeatQueue()
        self._taken: Counter[Model] = Counter()  # with those that are due
        self._awaited: set[Model] = set()

    def note(self, host: Host, ledger: Ledger) -> None:
        self._accounts[host], self._basis = _Account(ledger, host.session), None

    def forget(self, host: Host) -> None:
        """The host is gone for good."""
        if self._accounts.pop(host, None):
            self._basis = None

    def forget_earlier_life(self, host: Host) -> None:
        """It offers no model with a quota, so it may never send another ledger."""
        if (account := self._accounts.get(host)) and account.session != host.session:
            self.forget(host)

    def in_use(self) -> set[str]:
        """The suppliers of which a host holds or awaits a seat. It needs every broker's answers."""
        return {
            host.supplier for host, each in self._accounts.items() if each.ledger.held or each.ledger.waiting
        }

    def lacks_seats(self, supplier: str, copy: str) -> bool:
        """Whether this reservation waits for seats, which it would do on any other host too."""
        return (supplier, copy) in self._queue.unseated

    def is_short(self, supplier: str, copy: str) -> bool:
        """Likewise, and not merely for those that its run lacks elsewhere."""
        return (supplier, copy) in self._queue.short

    def can_spare(self, host: Host, group: Group, one_more: bool) -> bool:
        """Whether nobody waits for the group's seats, or might unseen, and they allow `one_more` copy."""
        for unit in group.spec.units:
            offered, model = host.offered(unit), (host.supplier, unit.model)
            if not offered or offered.seats != offered.shared_seats or model in self._awaited:
                return False
            more = one_more * sum(each.model == unit.model for each in group.spec.units)
            if offered.seats is not None and self._taken[model] + more > offered.seats:
                return False
        return True

    def review(self) -> Iterator[tuple[Host, Tally]]:
        """The tallies that have changed."""
        basis = [(h.steady, h.quiet_s < UNREACHABLE_S, h.quiet_s < _REBUILT_S) for h in self._accounts]
        if self._basis != basis:
            self._basis = basis
            yield from self._tell()

    def _has_heir(self, silent: Host, model: str) -> bool:
        """Whether its instances are about to be rebuilt with no probe, so that none should go first."""
        builds = {build for build in silent.models if build[0] == model}
        heirs = (
            h for h in self._accounts if h.supplier == silent.supplier and h.reachable and not h.load.draining
        )
        return silent.quiet_s < _REBUILT_S and any(not builds.isdisjoint(host.models) for host in heirs)

    def _tell(self) -> Iterator[tuple[Host, Tally]]:
        kept: Held = Counter()
        alive: dict[str, dict[Host, Ledger]] = {}  # by supplier
        wishes: list[Wish] = []
        for host, account in self._accounts.items():
            for customer, model, count in map(structs.astuple, account.ledger.held):
                if host.quiet_s < UNREACHABLE_S or self._has_heir(host, model):
                    kept[customer, (host.supplier, model)] += count
            if host.quiet_s < UNREACHABLE_S:
                ledger = alive.setdefault(host.supplier, {})[host] = account.ledger
                wishes += (Wish(host.supplier, claim, ledger.quotas) for claim in ledger.waiting)
        self._queue.serve(kept, wishes)
        short = (wish for wish in wishes if self.is_short(wish.supplier, wish.claim.copy))
        self._awaited = {(wish.supplier, name) for wish in short for name in wish.claim.instances}
        self._taken = Counter()
        for (_, model), count in kept.items():
            self._taken[model] += count
        for supplier, ledgers in alive.items():
            held = _total(ledgers.values())
            for host, ledger in ledgers.items():
                elsewhere = [Holding(*key, count) for key, count in sorted((held - _total([ledger])).items())]
                due = [each.copy for each in ledger.waiting if not self.lacks_seats(supplier, each.copy)]
                awaited = sorted({h.model for h in ledger.held if (supplier, h.model) in self._awaited})
                tally, account = Tally(ledger.number, elsewhere, due, tuple(awaited)), self._accounts[host]
                if host.steady and account.session == host.session and tally != account.told:
                    account.told = tally
                    yield host, tally


def _total(ledgers: Iterable[Ledger]) -> Counter[tuple[str, str]]:
    total: Counter[tuple[str, str]] = Counter()
    for ledger in ledgers:
        for holding in ledger.held:
            total[holding.customer, holding.model] += holding.count
    return total
