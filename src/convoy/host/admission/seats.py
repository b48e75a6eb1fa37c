"""One host's part in keeping all of its supplier's hosts within the owner's quotas.

A host first tells the brokers that it holds a seat, and uses it only once each broker in reach has answered
with what the other hosts hold. Of two hosts that reach for the last seat, a broker that both reach tells at
least one about the other. The queue's order decides only who reaches.
"""

from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import islice, zip_longest

from convoy.host.base.io_interface import Shell
from convoy.host.owner.config import HostConfig, Policy
from convoy.wire.messages import seat_times
from convoy.wire.messages.access_policy import Terms
from convoy.wire.messages.seating import MOST_WAITING, Claim, Holding, Ledger, Quota, Tally
from convoy.wire.messages.stepping import Reserve


class Seats:
    """What this host and the others hold, and which copies wait for seats."""

    def __init__(self, config: HostConfig, shell: Shell) -> None:
        self._config = config
        self._shell = shell
        self._held: dict[str, tuple[Claim, int]] = {}  # by copy, with the first ledger that counts it
        self._waiting: dict[str, Claim] = {}
        self._ledger = Ledger(0, [], [], {})
        self._changed = False
        self._pulse_s: dict[str, float] = {}  # by connected broker: its last, or its next if it rests
        self._tallies: dict[str, Tally] = {}
        self._masterless_s: dict[str, float] = {}  # by copy
        self.in_force = self._any_quota()

    def _any_quota(self) -> bool:
        config = self._config
        others = (terms for each in config.elsewhere.values() for terms in each)
        policies: list[Policy | Terms] = [config.defaults, *config.policy.values(), *others]
        return any(each.seats is not None or each.instances is not None for each in policies)

    def recount(self, holding: Iterable[Reserve], waiting: Iterable[Reserve]) -> None:
        """After a change of policy. Copies that run count against a new quota, and keep their seats."""
        self.in_force = self.in_force or self._any_quota()
        for place in holding:
            self.take(place)
        for place in waiting:
            self.wait(place)

    def _quota(self, model: str) -> Quota:
        rules = self._config.rules_of(model)
        return Quota(rules.seats, rules.instances)

    def _claim(self, place: Reserve) -> Claim | None:
        if not self.in_force:
            return None
        models = [unit.model for unit in place.spec.units if self._quota(unit.model) != Quota(None, None)]
        return (
            Claim(place.copy, place.rank, place.customer, dict(Counter(models)), place.second)
            if models
            else None
        )

    def connected(self, broker: str) -> None:
        self.note_pulse(broker)
        if self.in_force:
            self._shell.send(broker, self._ledger)

    def disconnected(self, broker: str) -> None:
        self._pulse_s.pop(broker, None)
        self._tallies.pop(broker, None)

    def note_pulse(self, broker: str, rest_s: float = 0.0) -> None:
        self._pulse_s[broker] = self._shell.now_s() + rest_s

    def note_tally(self, broker: str, tally: Tally) -> None:
        self._tallies[broker] = tally

    def wait(self, place: Reserve) -> None:
        if claim := self._claim(place):
            self._changed |= self._waiting.get(place.copy) != claim
            self._waiting[place.copy] = claim
        else:
            self.free(place)  # its quota may have been lifted

    def is_due(self, place: Reserve, broker: str) -> bool:
        """Whether the broker that made the reservation sees seats for it."""
        tally = self._tallies.get(broker)
        return place.copy not in self._waiting or (tally is not None and place.copy in tally.due)

    def is_due_everywhere(self, place: Reserve) -> bool:
        """For a place that no broker has made."""
        brokers = self.in_reach()
        return bool(brokers) and all(self.is_due(place, broker) for broker in brokers)

    def is_used_elsewhere(self, model: str) -> bool:
        """By a customer."""
        return any(h.model == model and h.customer for each in self._tallies.values() for h in each.elsewhere)

    def take(self, place: Reserve) -> bool:
        """False if it needs no seat. Else it may start once `is_counted`, unless there is an `excess`."""
        self.free(place)
        if claim := self._claim(place):
            self._held[place.copy] = claim, self._ledger.number + 1
            self._changed = True
        return claim is not None

    def free(self, place: Reserve) -> None:
        if self._waiting.pop(place.copy, None) or self._held.pop(place.copy, None):
            self._changed = True

    def abandoned(self, masterless: list[Reserve], awaited: set[str], elapsed_s: float) -> list[str]:
        """The copies that have long had no master, and whose seats are `awaited` here or on other hosts."""
        self._masterless_s = {p.copy: self._masterless_s.get(p.copy, 0.0) + elapsed_s for p in masterless}
        awaited = awaited.union(*(tally.awaited for tally in self._tallies.values()))
        late = (place for place in masterless if self._masterless_s[place.copy] >= seat_times.ABANDONED_S)
        return [place.copy for place in late if any(unit.model in awaited for unit in place.spec.units)]

    def is_counted(self, place: Reserve) -> bool:
        if place.copy not in self._held:
            return True
        number, brokers = self._held[place.copy][1], self.in_reach()
        return bool(brokers) and all(
            b in self._tallies and self._tallies[b].number >= number for b in brokers
        )

    def in_reach(self) -> list[str]:
        """The brokers that it has heard of late."""
        now_s = self._shell.now_s()
        return [
            broker for broker, pulse_s in self._pulse_s.items() if now_s - pulse_s < seat_times.OUT_OF_REACH_S
        ]

    def excess(self, place: Reserve) -> str | None:
        """Why the seats that it has taken are too many, by any broker's count."""
        if place.copy not in self._held:
            return None
        here = _holdings(claim for claim, _ in self._held.values())
        for broker in self.in_reach():
            held = [*here, *self._tallies[broker].elsewhere]
            for model in self._held[place.copy][0].instances:
                if reason := _excess(held, place.customer, model, self._quota(model)):
                    return reason
        return None

    def publish(self) -> None:
        if not self._changed:
            return
        self._changed = False
        waiting = _foremost(self._waiting.values())
        quotas = {model: self._quota(model) for model in sorted({m for c in waiting for m in c.instances})}
        held = _holdings(claim for claim, _ in self._held.values())
        self._ledger = Ledger(self._ledger.number + 1, held, waiting, quotas)
        for broker, pulse_s in self._pulse_s.items():
            if held or waiting:  # that ends any rest
                self._pulse_s[broker] = min(pulse_s, self._shell.now_s())
            self._shell.send(broker, self._ledger)


def _foremost(claims: Iterable[Claim]) -> list[Claim]:
    """As many as a ledger holds. A long queue for some models hides no run that waits for others."""
    runs: dict[tuple[int, float, str], list[Claim]] = {}
    for claim in sorted(claims, key=lambda claim: claim.rank):
        runs.setdefault(claim.rank, []).append(claim)
    queues: dict[object, list[list[Claim]]] = {}
    for run in runs.values():
        kind = run[0].customer, frozenset(model for claim in run for model in claim.instances)
        queues.setdefault(kind, []).append(run)
    in_turn = (claim for row in zip_longest(*queues.values()) for run in row for claim in run or ())
    return list(islice(in_turn, MOST_WAITING))


def _holdings(claims: Iterable[Claim]) -> list[Holding]:
    counts: Counter[tuple[str, str]] = Counter()
    for claim in claims:
        counts.update({(claim.customer, model): count for model, count in claim.instances.items()})
    return [Holding(*key, count) for key, count in counts.items()]


def _excess(held: Sequence[Holding], customer: str, model: str, quota: Quota) -> str | None:
    held = [each for each in held if each.model == model]
    if not quota.allows_all(sum(each.count for each in held)):
        return f"all {quota.seats} seats of {model} are taken"
    if not quota.allows_customer(sum(each.count for each in held if each.customer == customer)):
        return f"a customer may run {quota.instances} instances of {model} at once"
    return None
