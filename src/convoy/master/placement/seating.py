"""A broker's part in its suppliers' quotas: it adds up the hosts' ledgers, and says who is next.

Brokers that hold the same ledgers give the same answer, so masters need not talk. Hosts have the last word.
"""

from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from convoy.master.placement.host import UNREACHABLE_S, Host
from convoy.wire.seating import Claim, Holding, Ledger, Quota, Tally

_KEPT_S = 15.0  # a silent host's seats go to the recovery of its groups, and only then to waiting runs


@dataclass(slots=True)
class _Account:
    """One host's latest ledger, and what it was last told."""

    ledger: Ledger
    session: int  # the connection that brought it: a restarted host numbers its ledgers afresh
    told: Tally | None = None


class Seating:
    """The seats of all suppliers, as one broker counts them."""

    def __init__(self) -> None:
        self._accounts: dict[str, dict[Host, _Account]] = {}  # by supplier
        self._bases: dict[str, object] = {}  # what each supplier's last tallies followed from
        self._unseated: dict[str, set[str]] = {}

    def note(self, host: Host, ledger: Ledger) -> None:
        self._accounts.setdefault(host.supplier, {})[host] = _Account(ledger, host.session)
        self._bases.pop(host.supplier, None)

    def forget(self, host: Host) -> None:
        """The host is gone for good, or offers no model with a quota since its restart."""
        if self._accounts.get(host.supplier, {}).pop(host, None):
            self._bases.pop(host.supplier, None)

    def lacks_seats(self, supplier: str, copy: str) -> bool:
        """Whether this reservation waits for seats, which it would do on any other host too."""
        return copy in self._unseated.get(supplier, ())

    def review(self) -> Iterator[tuple[Host, Tally]]:
        """The tallies that have changed."""
        for supplier, accounts in self._accounts.items():
            basis = [(h.steady, h.quiet_s < UNREACHABLE_S, h.quiet_s < _KEPT_S) for h in accounts]
            if self._bases.get(supplier) != basis:
                self._bases[supplier] = basis
                yield from self._tell(supplier, accounts)

    def _tell(self, supplier: str, accounts: dict[Host, _Account]) -> Iterator[tuple[Host, Tally]]:
        alive = {host: account.ledger for host, account in accounts.items() if host.quiet_s < UNREACHABLE_S}
        kept = _total(account.ledger for host, account in accounts.items() if host.quiet_s < _KEPT_S)
        waiting = [(claim, ledger.quotas) for ledger in alive.values() for claim in ledger.waiting]
        due = _due(kept, waiting)
        self._unseated[supplier] = {claim.copy for claim, _ in waiting} - due
        held = _total(alive.values())
        for host, ledger in alive.items():
            elsewhere = [Holding(*key, count) for key, count in sorted((held - _total([ledger])).items())]
            tally = Tally(ledger.number, elsewhere, [c.copy for c in ledger.waiting if c.copy in due])
            account = accounts[host]
            if host.steady and account.session == host.session and tally != account.told:
                account.told = tally
                yield host, tally


def _total(ledgers: Iterable[Ledger]) -> Counter[tuple[str, str]]:
    total: Counter[tuple[str, str]] = Counter()
    for ledger in ledgers:
        for holding in ledger.held:
            total[holding.customer, holding.model] += holding.count
    return total


def _due(held: Counter[tuple[str, str]], waiting: list[tuple[Claim, dict[str, Quota]]]) -> set[str]:
    """Each model's seats go strictly by rank, but a customer at its own limit holds up no other."""
    due, unlimited = set(), Quota(None, None)
    in_all: Counter[str] = Counter()
    for (_, model), count in held.items():
        in_all[model] += count
    of_runs: Counter[tuple[object, str]] = Counter()  # a rank is one run's
    for claim, _ in waiting:
        of_runs.update({(claim.rank, model): count for model, count in claim.instances.items()})
    awaited: set[tuple[str | None, str]] = set()  # by an earlier claim: a customer's share, or any seat
    for claim, quotas in sorted(waiting, key=lambda pair: (pair[0].rank, pair[0].copy)):
        customer = claim.customer
        needs = [(model, count, quotas.get(model, unlimited)) for model, count in claim.instances.items()]
        totals = [(of_runs[claim.rank, model], quota) for model, _, quota in needs]
        if not all(quota.allows_all(total) and quota.allows_customer(total) for total, quota in totals):
            continue  # its owner has lowered the quota, and it must not hold up the runs that still fit
        if any((customer, m) in awaited or not q.allows_customer(held[customer, m] + n) for m, n, q in needs):
            awaited.update((customer, model) for model in claim.instances)
        elif any((None, m) in awaited or not q.allows_all(in_all[m] + n) for m, n, q in needs):
            awaited.update((None, model) for model in claim.instances)
        else:
            due.add(claim.copy)
            for model, count, _ in needs:
                held[customer, model] += count
                in_all[model] += count
    return due
