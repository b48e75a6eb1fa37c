"""Rules for who gets places: the owners' seats, and the order of the runs that wait."""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from convoy.checker.events import Cancel, Fault, Submit
from convoy.checker.outages import SETTLE_S
from convoy.checker.record import Record

_START_S = 5.0  # a run that has its places shows `queued` until it has initialised


def seats_are_kept(record: Record, tally: Counter[str]) -> Iterator[str]:
    changes = defaultdict[str, list[tuple[float, int]]](list)
    for model, from_s, to_s in _tenancies(record):
        changes[model] += [(from_s, 1), (to_s, -1)]
    for model, steps in changes.items():
        steps.sort()
        held = list(itertools.accumulate(step for _, step in steps))
        tally["models whose seats were all taken"] += max(held) == record.setup.seats
        if record.setup.seats and max(held) > record.setup.seats:
            yield f"{model} had {max(held)} instances at {steps[held.index(max(held))][0]:.2f}"


def _tenancies(record: Record) -> Iterator[tuple[str, float, float]]:
    """When a unit surely had a seat: its run was under way, and its host had had no fault since it came."""
    faults, submits = record.all(Fault), record.submits()
    cancelled_s = {call.target: call.asked_s for call in sorted(record.all(Cancel), key=lambda c: -c.asked_s)}
    for id, seen in record.sightings().items():
        started = [(c, r) for c, r in seen if r.is_under_way and r.has_begun and not r.is_computed]
        if not started:
            continue
        first, run = started[0]
        since_s = submits[run.name].asked_s - SETTLE_S
        for name, unit in run.units.items():
            trail = ((call, name in each.units and each.units[name].host) for call, each in started)
            _, stay = next(itertools.groupby(trail, lambda sighting: sighting[1]))
            *_, (last, _) = stay
            ends_s = [f.began_s for f in faults if unit.host in f.nodes and f.ended_s > since_s]
            to_s = min(last.asked_s, *ends_s, *(cancelled_s.get(each, math.inf) for each in (id, run.batch)))
            if unit.host and first.answered_s < to_s:
                yield unit.model, first.answered_s, to_s


class _Wait(NamedTuple):
    """A run's time in the queue, as far as the statuses show it."""

    id: str
    submit: Submit
    accepted_s: float
    queued_s: float  # it had not started by then
    started_s: float  # it had by then


def queue_keeps_its_order(record: Record, tally: Counter[str]) -> Iterator[str]:
    """Of two runs of one scenario, the higher priority starts first, and then the earlier submission."""
    faults, submits = [f for f in record.all(Fault) if f.effect != "harmless"], record.submits()
    waits = defaultdict(list)
    for id, seen in record.sightings().items():
        submit = submits[name := seen[0][1].name]
        queued_s = max((call.asked_s for call, run in seen if run.state == "queued"), default=submit.asked_s)
        started_s = [c.answered_s for c, run in seen if run.has_begun]
        wait = _Wait(id, submit, seen[0][0].answered_s, queued_s, min(started_s, default=math.inf))
        waits[submit.scenarios[name]].append(wait)
    for ahead, behind in (pair for same in waits.values() for pair in itertools.permutations(same, 2)):
        outranks = (ahead.submit.priority, behind.submit.asked_s) > (behind.submit.priority, ahead.accepted_s)
        if not outranks or not ahead.accepted_s + _START_S < behind.queued_s:
            continue
        from_s, to_s = max(ahead.accepted_s, behind.submit.asked_s), min(ahead.started_s, behind.started_s)
        if from_s < ahead.queued_s and not any(
            f.began_s < to_s + _START_S and f.ended_s + SETTLE_S > min(behind.queued_s, to_s) for f in faults
        ):
            tally["pairs of runs that had to start in order"] += 1
            if behind.started_s + _START_S < ahead.queued_s:
                yield (
                    f"{behind.id} had started by {behind.started_s:.2f}, "
                    f"and {ahead.id}, which is ahead of it, was queued until {ahead.queued_s:.2f}"
                )
