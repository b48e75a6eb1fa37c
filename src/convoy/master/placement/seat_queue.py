"""Which waiting runs get seats: all that a run needs, of every supplier, or none.

A run keeps later ones only from the seats that it lacks. Runs that use its other models could so keep it out
for ever, by turns. So once it has missed its turn twice, it keeps them from all that it needs.
"""

from collections import Counter
from typing import NamedTuple

from convoy.wire.messages.seating import Claim, Quota

Model = tuple[str, str]  # its supplier and its name
Held = Counter[tuple[str, Model]]  # by customer and model
_Party = tuple[tuple[int, float, str], str]  # claims that start together: their rank, and a lone one's copy
_Queue = tuple[str | None, Model]  # for a customer's share of a model, or for any of its seats

MOST_MISSES = 2
_UNLIMITED = Quota(None, None)


class Wish(NamedTuple):
    """A claim, as one supplier's host has stated it."""

    supplier: str
    claim: Claim
    quotas: dict[str, Quota]
    turn: tuple[float, ...] = ()  # counts before the claim's rank


class SeatQueue:
    """Seats go strictly in turn, but a customer at its own limit holds up no other."""

    def __init__(self) -> None:
        self.unseated: set[tuple[str, str]] = set()  # by supplier and copy
        self.short: set[tuple[str, str]] = set()  # those of them whose own models lack seats
        self.awaited: set[_Queue] = set()
        self._turns: dict[_Party, tuple[set[Model], int]] = {}  # what each waits for, and its misses

    def serve(self, held: Held, wishes: list[Wish]) -> None:
        """Adds the seats that are due to `held`."""
        parties: dict[_Party, list[Wish]] = {}
        for wish in wishes:
            parties.setdefault((wish.claim.rank, wish.claim.copy if wish.claim.alone else ""), []).append(
                wish
            )
        in_all: Counter[Model] = Counter()
        for (_, model), count in held.items():
            in_all[model] += count
        before, self._turns, self.unseated, self.short = self._turns, {}, set(), set()
        awaited = self.awaited
        awaited.clear()
        for party, members in sorted(parties.items(), key=lambda item: (item[1][0].turn, item[0])):
            customer, (needs, quotas) = members[0].claim.customer, _needs(members)
            lacking: dict[Model, _Queue] = {}
            for model, count in needs.items():
                if (customer, model) in awaited or not quotas[model].allows_customer(
                    held[customer, model] + count
                ):
                    lacking[model] = customer, model
                elif (None, model) in awaited or not quotas[model].allows_all(in_all[model] + count):
                    lacking[model] = None, model
            if not lacking:
                in_all.update(needs)
                held.update({(customer, model): count for model, count in needs.items()})
                continue
            for supplier, claim, *_ in members:
                self.unseated.add((supplier, claim.copy))
                if any((supplier, name) in lacking for name in claim.instances):
                    self.short.add((supplier, claim.copy))
            # One whose owner has lowered a quota must not hold up the runs that still fit.
            if all(quotas[m].allows_all(n) and quotas[m].allows_customer(n) for m, n in needs.items()):
                waits_for, misses = before.get(party, (set(lacking), 0))
                still = waits_for & lacking.keys()
                _, misses = self._turns[party] = (still, misses) if still else (set(lacking), misses + 1)
                at_limit = any(who for who, _ in lacking.values())
                kept_from = needs if misses >= MOST_MISSES else lacking
                awaited.update((customer if at_limit else None, model) for model in kept_from)


def _needs(wishes: list[Wish]) -> tuple[Counter[Model], dict[Model, Quota]]:
    needs: Counter[Model] = Counter()
    quotas: dict[Model, Quota] = {}
    for supplier, claim, stated, _ in wishes:
        for name, count in claim.instances.items():
            needs[supplier, name] += count
            quotas[supplier, name] = stated.get(name, _UNLIMITED)
    return needs, quotas
