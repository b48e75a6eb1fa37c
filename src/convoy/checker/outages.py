"""Rules that set what clients saw against the faults that were in force."""

import itertools
from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import cache, partial
from typing import NamedTuple

from convoy.checker.events import ENDED, Call, End, Exit, Fault, Run, Status, told
from convoy.checker.record import Record
from convoy.checker.slow_starts import Starts
from convoy.checker.victims import Victims

SETTLE_S = 10.0  # twice the target for noticing a fault and for going on after it
_PROGRESS_S = 5.0
_MEMBERSHIP = ("guest", "removal")


class Spell(NamedTuple):
    """A time in which no fault came or went."""

    from_s: float
    to_s: float
    faults: list[Fault]

    @property
    def out(self) -> set[str]:
        return {node for fault in self.faults if fault.effect == "outage" for node in fault.nodes}

    @property
    def unusable(self) -> set[str]:
        """Draining hosts too."""
        return {node for fault in self.faults if fault.effect != "worker" for node in fault.nodes}

    def holds(self, call: Call, after_s: float = 0.0) -> bool:
        return self.from_s + after_s < call.asked_s and call.answered_s < self.to_s


def spells(record: Record) -> Iterator[Spell]:
    faults = [fault for fault in record.all(Fault) if fault.effect != "harmless"]
    changes = sorted(span for f in faults for span in [(f.began_s, f.held_s), (f.lifted_s, f.ended_s)])
    from_s = min((call.asked_s for call in record.all(Call)), default=0.0)
    for start_s, end_s in [*changes, (float("inf"), float("inf"))]:
        if from_s < start_s:
            yield Spell(from_s, start_s, [f for f in faults if f.held_s <= from_s and start_s <= f.lifted_s])
        from_s = max(from_s, end_s)


def _open_runs(record: Record, after_s: float) -> Iterator[tuple[Spell, list[tuple[Call, Run]]]]:
    """For each spell and run, the statuses that did not show it ended."""
    sightings = record.sightings().values()
    for spell in spells(record):
        for seen in sightings:
            age_s = seen[0][0].answered_s - spell.from_s  # a new run needs time to notice, too
            wait_s = after_s and after_s + max(age_s, 0.0)
            first, last = (bisect(seen, at_s, key=lambda pair: pair[0].asked_s) for at_s in spell[:2])
            near = seen[first:last]
            if within := [(c, run) for c, run in near if spell.holds(c, wait_s) and run.state not in ENDED]:
                yield spell, within


def _suppliers(record: Record) -> dict[str, set[str]]:
    """By the run's name."""
    return {
        name: {unit["model"].split("/")[0] for unit in scenario["units"].values()}
        for name, scenario in record.scenarios().items()
    }


def _unreachable(record: Record, nodes: set[str]) -> set[str]:
    hosts = record.setup.hosts
    return set(hosts.values()) - {supplier for host, supplier in hosts.items() if host not in nodes}


def _guests(faults: list[Fault]) -> set[str]:
    return {node for fault in faults if fault.effect == "guest" for node in fault.nodes}


def minorities_show_null(record: Record, tally: Counter[str]) -> Iterator[str]:
    removals = [fault for fault in record.all(Fault) if fault.effect == "removal"]
    for after_s in 0.0, SETTLE_S:
        for spell, seen in _open_runs(record, after_s):
            forgotten = {node for fault in removals if fault.ended_s <= spell.from_s for node in fault.nodes}
            brokers = {*record.setup.brokers, *_guests(spell.faults)} - forgotten
            too_few = len(brokers - spell.out) <= record.setup.replicas // 2
            for call, run in seen:
                isolated = call.broker in spell.out and record.setup.replicas > 1
                if not too_few and not isolated:
                    continue
                tally["statuses that had to be null"] += not after_s
                missing = brokers - {call.broker} if isolated else spell.out
                if run.saved_step is not None or (after_s and not missing & set(run.waiting_for)):
                    yield (
                        f"{run.id}: {run.state} at step {run.saved_step}, waiting for {run.waiting_for}, "
                        f"from {told(call)}, with {sorted(brokers & spell.out)} out since {spell.from_s:.2f}"
                    )
                    break


def lost_suppliers_stall(record: Record, tally: Counter[str]) -> Iterator[str]:
    suppliers = _suppliers(record)
    for spell, seen in _open_runs(record, SETTLE_S):
        lost = _unreachable(record, spell.out) & suppliers[seen[0][1].name]
        known = [(call, run) for call, run in seen if run.saved_step is not None]
        for call, run in known if lost else ():
            tally["statuses that had to name a supplier"] += 1
            first = known[0][1].saved_step
            if run.state != "stalled" or not lost <= set(run.waiting_for) or run.saved_step != first:
                yield (
                    f"{run.id}: {run.state} at step {run.saved_step} (from {first}), waiting for "
                    f"{run.waiting_for}, from {told(call)}, with {sorted(lost)} out since {spell.from_s:.2f}"
                )
                break


def others_go_on(record: Record, tally: Counter[str]) -> Iterator[str]:
    """With a majority and a host of each of its suppliers, a run is not stalled, and saves steps."""
    suppliers, every = _suppliers(record), list(spells(record))
    lacking = {spell.from_s for spell in every if _may_lack_majority(record, spell)}
    absent = {spell.from_s: spell.out | record.leavers(spell.to_s) for spell in every}
    sightings, victims = record.sightings(), defaultdict[float, set[str]](set)

    def may_wait(spell: Spell, name: str) -> bool:
        is_partial = any(fault.effect == "partial" for fault in spell.faults)
        lost = _unreachable(record, spell.unusable) & suppliers[name]
        return is_partial or bool(lost) or spell.from_s in lacking

    def is_victim(id: str, fault: Fault) -> bool:
        """A worker serves one run. A driver serves those it had, and any that begins a copy meanwhile."""
        if fault.most_runs is None or (fault.shared and _may_begin_a_copy(fault, sightings[id])):
            return True
        if len(victims[fault.began_s]) < fault.most_runs:
            victims[fault.began_s].add(id)
        return id in victims[fault.began_s]

    @cache
    def starts(id: str) -> Starts:
        waits = [(spell.from_s, spell.to_s) for spell in every if may_wait(spell, sightings[id][0][1].name)]
        return Starts(record, sightings[id], waits, SETTLE_S)

    def may_lag(id: str, saved_step: int | None) -> bool:
        """Whether saving may stand at that step while the run computes on, for want of a second copy.

        Seats may leave no room for one. A fault may cost one, until the run has saved again. If the models
        are pure, a twin takes over, unless the copy's worker only hangs.
        """
        since_s = min(call.asked_s for call, run in sightings[id] if run.saved_step == saved_step)
        until_s = max(call.answered_s for call, run in sightings[id] if run.saved_step == saved_step)
        effects = ("worker",) if record.setup.all_pure else ("worker", "outage", "partial")
        return bool(record.setup.seats) or any(
            record.setup.hosts.get(node) in suppliers[sightings[id][0][1].name]
            for fault in record.all(Fault)
            if fault.effect in effects and fault.began_s <= until_s and since_s <= fault.ended_s + SETTLE_S
            for node in fault.nodes
        )

    for spell, seen in _open_runs(record, SETTLE_S):
        id = seen[0][1].id
        if may_wait(spell, seen[0][1].name):
            continue
        seen = [(call, run) for call, run in seen if call.broker not in absent[spell.from_s]]
        tally["statuses that had to go on"] += len(seen)
        if halt := _halt(seen, starts(id), partial(may_lag, id)):
            # A paused worker looks like a slow step, and is given a minute.
            near = (f for f in spell.faults if f.effect == "worker" and _may_have_hit(f, sightings[id]))
            if not any(is_victim(id, fault) for fault in near):
                yield f"{id}: {halt}, with only {sorted(spell.unusable)} out since {spell.from_s:.2f}"


def _halt(seen: list[tuple[Call, Run]], starts: Starts, may_lag: Callable[[int | None], bool]) -> str | None:
    if stalled := [(call, run) for call, run in seen if run.state == "stalled"]:
        call, run = stalled[0]
        return f"stalled for {run.waiting_for}, from {told(call)}"
    for same in _standstills([(call, run) for call, run in seen if run.state == "running"], cache(may_lag)):
        if _too_long(same) and (halt := _too_long([pair for pair in same if not starts.excuse(*pair)])):
            return halt
    return None


def _too_long(same: list[tuple[Call, Run]]) -> str | None:
    first = min((call for call, _ in same), key=lambda call: call.answered_s, default=None)
    if first and (last := same[-1][0]).asked_s - first.answered_s > _PROGRESS_S:
        return f"no step saved from {told(first)} to {told(last)}"
    return None


def _may_have_hit(fault: Fault, seen: list[tuple[Call, Run]]) -> bool:
    """Whether the run was shown on the fault's host while it lasted, or has a copy that status leaves out."""
    during = [run for call, run in seen if fault.began_s <= call.answered_s and call.asked_s <= fault.ended_s]
    hosts = {unit.host for run in during for unit in run.units.values()}
    return not hosts.isdisjoint(fault.nodes) or any(run.is_computed for run in during)


def _may_begin_a_copy(fault: Fault, seen: list[tuple[Call, Run]]) -> bool:
    """To start, to be computed again, or to have a unit rebuilt, which shows only once that has caught up."""
    before = [run for call, run in seen if call.answered_s < fault.began_s and run.units][-1:]
    later = [(call, run) for call, run in seen if call.answered_s >= fault.began_s and run.units]
    during = before + [run for call, run in later if call.asked_s <= fault.ended_s]
    if not before or any(run.saved_step == -1 or run.is_computed for run in during):
        return True
    return any((run.recoveries, run.moves) != (before[0].recoveries, before[0].moves) for _, run in later)


def _standstills(
    seen: list[tuple[Call, Run]], may_lag: Callable[[int | None], bool]
) -> Iterable[list[tuple[Call, Run]]]:
    """For each saved step, the statuses that showed it.

    Where saving `may_lag`, a new highest computed step counts. Once the last row is saved, a new highest
    repeated step does.
    """
    calls, computed, repeated = defaultdict(list), 0, 0
    for call, run in seen:
        computed = max(computed, run.computed_step or 0) if may_lag(run.saved_step) else computed
        repeated = max(repeated, run.repeated_step or 0) if run.saved_step == run.steps else repeated
        calls[run.saved_step, computed, repeated].append((call, run))
    return calls.values()


def sound_brokers_answer(record: Record) -> Iterator[str]:
    """While there is a majority, each broker without a fault answers some request for status."""
    polls = sorted(record.all(Status), key=lambda call: call.asked_s)
    for spell in spells(record):
        if any(fault.effect == "partial" for fault in spell.faults) or _may_lack_majority(record, spell):
            continue
        settled = [call for call in polls if spell.holds(call, SETTLE_S)]
        for broker in sorted(set(record.setup.brokers) - spell.out - record.leavers(spell.to_s)):
            calls = [call for call in settled if call.broker == broker]
            for silent, group in itertools.groupby(calls, lambda c: bool(c.error) and not c.refused):
                first, *_, last = [*group] * 2
                if silent and last.asked_s - first.asked_s > _PROGRESS_S:
                    yield f"no answer from {told(first)} to {told(last)}: {last.error}"


def exits_have_causes(record: Record) -> Iterator[str]:
    """Of watched nodes, while the record was made."""
    from_s = min(call.asked_s for call in record.all(Call))
    to_s = max((end.at_s for end in record.all(End)), default=float("inf"))
    outages = [fault for fault in record.all(Fault) if fault.effect == "outage"]
    for exit in record.all(Exit):
        caused = any(exit.node in f.nodes and f.began_s <= exit.at_s <= f.ended_s for f in outages)
        if from_s < exit.at_s < to_s and not caused:
            yield f"{exit.node} exited by itself at {exit.at_s:.2f}, with status {exit.status}"


def _may_lack_majority(record: Record, spell: Spell) -> bool:
    """A broker that restarts while another is out may have to wait for that one, so it counts as out too."""
    brokers = {*record.setup.brokers, *_guests(record.all(Fault))}
    began_s = [f.began_s for f in spell.faults if f.effect not in _MEMBERSHIP and brokers & set(f.nodes)]
    since_s = min(began_s, default=float("inf")) - SETTLE_S
    overlapping = [f for f in record.all(Fault) if f.ended_s > since_s and f.began_s < spell.to_s]
    hit = {node for fault in overlapping if fault.effect not in _MEMBERSHIP for node in fault.nodes}
    return len(brokers & hit) > record.setup.replicas // 2 and not _share_a_spare_site(record, brokers & hit)


def _share_a_spare_site(record: Record, brokers: set[str]) -> bool:
    """Whether they are all in one site, of three or more that outlast the record."""
    sites = record.setup.sites
    removed = {node for fault in record.all(Fault) if fault.effect == "removal" for node in fault.nodes}
    lasting = {site for broker, site in sites.items() if broker not in removed}
    theirs = {sites.get(broker) for broker in brokers}
    return record.setup.logs_follow_sites and len(lasting) >= 3 and len(theirs) == 1 and None not in theirs


def only_lost_units_are_rebuilt(record: Record) -> Iterator[str]:
    """A unit has at most one recovery for each fault of a host on which it may then have been.

    A worker's fault explains those of only as many runs as it served.
    """
    faults = [fault for fault in record.all(Fault) if fault.effect in ("outage", "partial", "worker")]
    sightings, submits = record.sightings(), record.submits()
    victims = Victims({at: fault.most_runs for at, fault in enumerate(faults) if fault.most_runs})
    for run in record.final_runs():
        needed, possible = 0, set[int]()  # workers' faults
        for unit, count in Counter(recovery.unit for recovery in run.recoveries).items():
            supplier = run.units[unit].model.split("/")[0]
            trail = [(c, r.units[unit].host) for c, r in sightings[run.id] if unit in r.units]
            causes = [
                at
                for at, fault in enumerate(faults)
                if fault.ended_s > submits[run.name].asked_s - SETTLE_S
                for host in fault.nodes
                if record.setup.hosts.get(host) == supplier and _may_have_been_on(host, fault, trail)
            ]
            limited = [at for at in causes if faults[at].most_runs]
            if count > len(causes):
                hosts = [host for host, _ in itertools.groupby(host for _, host in trail if host)]
                yield f"{run.id}: {unit} was rebuilt {count} times for {len(causes)} faults, on {hosts}"
            elif (left := count - len(causes) + len(limited)) > 0:
                needed, possible = max(needed, left), possible.union(limited)
        if not all(victims.add(run.id, possible) for _ in range(needed)):
            told_faults = [faults[at].what for at in sorted(possible)]
            yield f"{run.id} had units rebuilt, as did all the runs that {told_faults} can have hit"


def _may_have_been_on(host: str, fault: Fault, trail: list[tuple[Call, str | None]]) -> bool:
    """False if the unit was seen on one other host before the fault, and on no further one until after it."""
    placed = [(call, where) for call, where in trail if where]
    before = [where for call, where in placed if call.answered_s < fault.began_s][-1:]
    during = [w for call, w in placed if call.answered_s >= fault.began_s and call.asked_s <= fault.ended_s]
    after = [where for call, where in placed if call.asked_s > fault.ended_s][:1]
    hosts = {*before, *during, *after}
    return not before or host in hosts or len(hosts) > 1
