"""A broker's part in its suppliers' quotas: it adds up the hosts' ledgers, and says who is next.

Brokers that hold the same ledgers give the same answer, so masters need not talk. Hosts have the last word.
"""

from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

from convoy.master.placement.host import UNREACHABLE_S, Host
from convoy.master.placement.seat_queue import Held, Model, SeatQueue, Wish
from convoy.scenario.model.plan import Group
from convoy.wire.messages.seating import Holding, Ledger, Tally

_KEPT_S = 15.0  # a silent host's seats go to the recovery of its groups, and only then to waiting runs
_RESTART_KEPT_S = 3.0  # likewise, those of a host that has come back without them
_BACK_S = 5.5  # by then a host that has come back has been asked to take the groups of the others


@dataclass(slots=True)
class _Account:
    """One host's latest ledger, and what it was last told."""

    ledger: Ledger
    session: int  # the connection that brought it: a restarted host numbers its ledgers afresh
    told: Tally | None = None
    former: Counter[tuple[str, str]] = field(default_factory=Counter)  # what an earlier connection held...
    former_until_s: float = 0.0  # ...and until when that counts


class Seating:
    """The seats of all suppliers, as one broker counts them."""

    def __init__(self) -> None:
        self._accounts: dict[Host, _Account] = {}
        self._basis: object = None  # what the last tallies followed from
        self._queue = SeatQueue()
        self._taken: Counter[Model] = Counter()  # with those that are due
        self._awaited: set[Model] = set()
        self._now_s = 0.0
        self._back: set[str] = set()  # the suppliers that have a host to which groups could go of late

    def note(self, host: Host, ledger: Ledger) -> None:
        before, account = self._accounts.get(host), _Account(ledger, host.session)
        if before and before.session == host.session:
            account.former, account.former_until_s = before.former, before.former_until_s
        elif before:
            account.former, account.former_until_s = self._kept(before), self._now_s + _RESTART_KEPT_S
        self._accounts[host], self._basis = account, None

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

    def is_overdrawn(self, supplier: str, copy: str) -> bool:
        """Likewise, and more are in use than its owner now allows, so one that is given up frees none."""
        return (supplier, copy) in self._queue.overdrawn

    def taken_share(self, host: Host, group: Group, with_it: bool) -> float:
        """Of the seats of the group's scarcest model. It is 1 if anyone waits, or might do so unseen."""
        shares = [0.0]
        for unit in group.spec.units:
            offered, model = host.offered(unit), (host.supplier, unit.model)
            if not offered or offered.seats != offered.shared_seats or model in self._awaited:
                return 1.0
            if offered.seats:
                more = with_it * sum(each.model == unit.model for each in group.spec.units)
                shares.append((self._taken[model] + more) / offered.seats)
        return max(shares)

    def review(self, now_s: float) -> Iterator[tuple[Host, Tally]]:
        """The tallies that have changed."""
        self._now_s = now_s
        self._back = {host.supplier for host in self._accounts if host.steady_s >= _BACK_S}
        states = [
            (host.steady, host.quiet_s < UNREACHABLE_S, self._keeps(host), now_s < each.former_until_s)
            for host, each in self._accounts.items()
        ]
        stranded = self._stranded()
        if self._basis != (basis := (states, stranded)):
            self._basis = basis
            yield from self._tell(stranded)

    def _stranded(self) -> set[Model]:
        """The models whose seats silent hosts hold, and that no other host offers.

        No run can take such seats, and their groups recover only after a probe, which needs one.
        """
        held = {
            (host.supplier, model)
            for host, account in self._accounts.items()
            if host.quiet_s >= UNREACHABLE_S and self._keeps(host)
            for _, model in self._kept(account)
        }
        heard = (host for host in self._accounts if held and host.quiet_s < UNREACHABLE_S)
        return held - {(host.supplier, model) for host in heard for model, _ in host.models}

    def _keeps(self, host: Host) -> bool:
        """No group can recover while its whole supplier is away."""
        return host.quiet_s < _KEPT_S or host.supplier not in self._back

    def _kept(self, account: _Account) -> Counter[tuple[str, str]]:
        held = _total([account.ledger])
        return held | account.former if self._now_s < account.former_until_s else held

    def _tell(self, stranded: set[Model]) -> Iterator[tuple[Host, Tally]]:
        kept: Held = Counter()
        alive: dict[str, dict[Host, Ledger]] = {}  # by supplier
        wishes: list[Wish] = []
        for host, account in self._accounts.items():
            for (customer, name), count in self._kept(account).items() if self._keeps(host) else ():
                if host.quiet_s < UNREACHABLE_S or (host.supplier, name) not in stranded:
                    kept[customer, (host.supplier, name)] += count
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
                tally, account = Tally(ledger.number, elsewhere, due), self._accounts[host]
                if host.steady and account.session == host.session and tally != account.told:
                    account.told = tally
                    yield host, tally


def _total(ledgers: Iterable[Ledger]) -> Counter[tuple[str, str]]:
    total: Counter[tuple[str, str]] = Counter()
    for ledger in ledgers:
        for holding in ledger.held:
            total[holding.customer, holding.model] += holding.count
    return total
