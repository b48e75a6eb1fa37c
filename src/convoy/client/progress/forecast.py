"""When runs will finish, and why not sooner. No I/O, and nothing here changes a scenario."""

import time
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from typing import Literal, NamedTuple

from msgspec import Struct

from convoy.client.base.wording import count, duration
from convoy.client.progress import advice
from convoy.client.progress.overview import is_young, queue_remaining_s, times_left_s
from convoy.client.progress.pace import Conditions, Graph, Lockstep
from convoy.scenario.model import own_models
from convoy.scenario.model.plan import Connection
from convoy.text import listed
from convoy.wire.formats.records import Job
from convoy.wire.messages.status import ENDED, LoopLimit, LoopStatus, RunStatus, StopCause, WaitCause

Cause = StopCause | WaitCause | Literal["no scouts"]
Basis = Literal["measured", "earlier runs", "model", "guess"]

# The steps a round trip that scouts gain in a loop that has never run: the least, the likely and the most.
_THERMAL_GAINS, _OTHER_GAINS = (60.0, 300.0, 600.0), (3.0, 70.0, 250.0)
_ADAPTIVE_GAINS = 1.0, 4.0, 250.0  # where an exporter has put its own solver around a model's equations
_GUESSED_SCOUT_STEPS = 6.0  # of the costliest group, that a step waits for
_START_CPU_S = 0.05  # of a host, to start and end both copies of a group; see journal/starts-and-shares.md
_WARM_TRIPS = 50  # before a loop has its pace


class Hop(Struct):
    """A group of the limiting cycle, and a connection by which it feeds the next."""

    units: list[str]
    supplier: str
    round_trip_s: float
    step_cost_s: float
    connection: Connection


class Saving(Struct):
    """What a whole run would take with a declared delay, even without scouts. A delay changes the results."""

    where: str
    connections: list[str]  # their inputs, as UNIT.VARIABLE
    delay_steps: int
    delay_s: float
    total_s: float
    saved_s: float


class RunForecast(Struct):
    """When one run will finish, and what limits it."""

    name: str
    run: str | None
    remaining_s: float | None  # None while it is stalled
    total_s: float  # of the whole run at this pace
    lockstep_s: float  # of the whole run without scouts
    basis: Basis
    cause: Cause
    suppliers: list[str]  # whose delay, CPU or missing scouts
    reason: str
    units: list[str]  # of the limiting loop, or the limiting group
    cycle: list[Hop]
    savings: list[Saving] = []
    may_gain_by_coupling: bool = False  # an exact loop across suppliers limits it
    hoped_s: float | None = None  # beside a guess: the whole run, if its loops suit scouts well...
    feared_s: float | None = None  # ...and if they suit them badly
    limit: LoopLimit | None = None  # what the limiting loop's master has seen, if it has scouts
    remedy: str | None = None


class Forecast(Struct):
    """When the last of some runs will finish."""

    remaining_s: float | None  # None while a run is stalled
    finish_at: float | None  # a Unix time
    reason: str | None  # if something other than the slowest run sets the finish
    runs: list[RunForecast]  # the last to finish comes first, and it alone has savings


class _Stage(NamedTuple):
    """The expected pace of one stage of a run."""

    groups: list[int]
    lockstep: Lockstep
    step_s: float
    cpu_step_s: float  # the part of that for which its costliest group computes
    basis: Basis
    scouts_off: str | None
    steps_per_trip: float
    guesses_s: Sequence[float] = ()  # a step's time, for each of the gains that are thought possible


def forecast(
    jobs: Sequence[Job],
    statuses: Sequence[RunStatus] | None,
    conditions: Conditions,
    delay_steps: int | None = None,
    now_s: float | None = None,
    others: Sequence[RunStatus] = (),
) -> Forecast:
    """For a batch, with `statuses` parallel to `jobs` once it is submitted. `now_s` is a Unix time.

    `others` are further runs that compete with these for CPU.
    """
    now_s = time.time() if now_s is None else now_s
    if statuses:
        lefts_s = times_left_s([*statuses, *others])
        runs = [_Run(job, conditions, statuses[index], lefts_s[index]) for index, job in enumerate(jobs)]
    else:
        runs = [_Run(job, conditions) for job in jobs]
    runs.sort(key=lambda run: (run.remaining_s is not None, -(run.remaining_s or 0), -run.step_s))
    forecasts = [run.forecast() for run in runs]
    if not runs:
        return Forecast(0.0, now_s, None, [])
    forecasts[0].savings = runs[0].savings(delay_steps) if delay_steps else []
    if pause := next(filter(None, (status.pause for status in statuses or ())), None):
        return Forecast(None, None, pause, forecasts)
    if runs[0].remaining_s is None:
        lacking = {name for status in statuses or () for name in status.waiting_for}
        return Forecast(None, None, f"stalled, waiting for {listed(sorted(lacking)) or 'a host'}", forecasts)
    remaining_s, reason = max([(runs[0].remaining_s, ""), *_shared_limits(runs, conditions, now_s)])
    return Forecast(remaining_s, now_s + remaining_s, reason or None, forecasts)


def rivals(run: RunStatus, runs_of: Callable[[str], Sequence[RunStatus]]) -> list[RunStatus]:
    """The rest of its batch, if it waits for CPU: its forecast then depends on them."""
    return [other for other in runs_of(run.batch) if other.id != run.id] if run.uncrowded_steps_per_s else []


def _shared_limits(runs: Sequence["_Run"], conditions: Conditions, now_s: float) -> list[tuple[float, str]]:
    """The times that runs need because they share hosts, each with its reason."""
    demand_s: dict[str, float] = defaultdict(float)
    for run in runs:
        for group, cost_s in zip(run.graph.plan.groups, run.graph.step_costs_s, strict=True):
            demand_s[group.supplier] += cost_s * (run.steps_left + run.steps_to_repeat)
            demand_s[group.supplier] += _START_CPU_S * (not run.status or run.status.state == "queued")
    limits = [
        (cpu_s / cores, f"{supplier} has {duration(cpu_s)} of starting and stepping to do on {cores:g} cores")
        for supplier, cpu_s in demand_s.items()
        if cpu_s and (cores := conditions.cores.get(supplier))
    ]
    statuses = [run.status for run in runs if run.status]
    states = Counter(status.state for status in statuses)
    if states["queued"] and states["running"]:
        waves_s = (
            queue_remaining_s(statuses, now_s)
            or sum(run.remaining_s or 0 for run in runs) / states["running"]
        )
        limits.append(
            (waves_s, f"{count(states['queued'], 'run')} queued, with room for {states['running']}")
        )
    return limits


def _measured_step_s(run: RunStatus, left_s: float | None) -> float | None:
    """The time of a step: in the rest of a running run, or else so far."""
    reached = max(run.reached_step or 0, 0)
    if left_s and reached < run.steps:
        return (left_s - run.repeating_s) / (run.steps - reached)
    if (took_s := run.took_s()) is not None and reached:
        return took_s / reached
    return 1 / run.steps_per_s if run.steps_per_s and not run.is_starting else None


class _Run:
    """Works out one run's forecast from its stages."""

    def __init__(
        self, job: Job, conditions: Conditions, status: RunStatus | None = None, left_s: float | None = None
    ) -> None:
        self.job = job
        self.status = status
        self.steps = status.steps if status else job.plan.steps  # fewer, if it has finished early
        self.graph = Graph(job.plan, conditions, status)
        self.measured_s = _measured_step_s(status, left_s) if status else None
        self.stages = [self._stage(groups, conditions) for groups in self.graph.stages.values()]
        # A loop that is held back shows the pace of whatever holds it, so it must not win the tie.
        self.limit = max(self.stages, key=lambda stage: stage.step_s * (1 - self._held_share(stage) / 2))
        live = self._live(self.limit.groups)
        self.seen = live.limit if live and not self.limit.scouts_off else None
        if self.limit.basis == "earlier runs" and status and is_young(status):
            self.measured_s = None
        self.step_s = self.measured_s or self.limit.step_s
        self.basis: Basis = "measured" if self.measured_s else self.limit.basis
        self.steps_left = self.steps_to_repeat = self.steps
        if status:
            self.steps_to_repeat = 0 if status.state in ENDED else status.steps - (status.repeated_step or 0)
            self.steps_left = 0 if status.state in ENDED else status.steps - max(status.reached_step or 0, 0)
        stands_still = status and (status.state == "stalled" or status.pause)
        self.remaining_s = None if stands_still else self.steps_left * self.step_s
        if self.remaining_s and not self.measured_s:
            self.remaining_s += self.graph.start_s()
        if status and self.remaining_s is not None:
            self.remaining_s += status.repeating_s

    def _live(self, groups: list[int]) -> LoopStatus | None:
        units, loops = set(self.graph.units(groups)), self.status.loops if self.status else ()
        return next((loop for loop in loops if units & {*loop.units}), None)

    def _held_share(self, stage: _Stage) -> float:
        live = self._live(stage.groups) if stage.basis == "measured" else None
        return live.held_share if live else 0.0

    def _stage(self, groups: list[int], conditions: Conditions) -> _Stage:
        plain = self.graph.lockstep(groups)
        live = self._live(groups)
        scouts_off = self._why_no_scouts(groups, live)
        if not plain.cycle or scouts_off:
            return _Stage(groups, plain, plain.step_s, plain.cpu_step_s, "model", scouts_off, 0.0)
        trip_s = max(self.graph.round_trips_s[index] for index in groups)
        basis: Basis = "guess"
        cpu_s = plain.cpu_step_s * _GUESSED_SCOUT_STEPS
        gains = _THERMAL_GAINS if self.graph.is_thermal(groups) else _OTHER_GAINS
        plan = self.job.plan
        if not plan.coupled and not set(plan.stated.integrable).isdisjoint(self.graph.units(groups)):
            gains = _ADAPTIVE_GAINS
        warming_s = trip_s * _WARM_TRIPS / plan.steps
        feared_s, step_s, hoped_s = (trip_s / gain + cpu_s + warming_s for gain in gains)
        guesses_s = [feared_s + cpu_s, hoped_s - (cpu_s + warming_s) / 2]
        if earlier_s := conditions.scouted_step_s.get(self.graph.key(groups)):
            basis, step_s = "earlier runs", earlier_s
        too_early = self.status and (self.status.is_starting or (earlier_s and is_young(self.status)))
        if live and live.steps_per_round_trip and not too_early:
            cpu_s = plain.cpu_step_s * (1 + live.scout_steps_per_step)
            ended_s = self.measured_s if self.status and self.status.state in ENDED else None
            basis, step_s = "measured", ended_s or trip_s / live.steps_per_round_trip
        step_s = min(step_s, plain.step_s)
        cpu_s = min(cpu_s, step_s) if step_s < plain.step_s else min(plain.cpu_step_s, step_s)
        guesses_s = [min(each, plain.step_s) for each in guesses_s] if basis == "guess" else []
        return _Stage(
            groups, plain, step_s, cpu_s, basis, None, trip_s / step_s if step_s else 0.0, guesses_s
        )

    def _without_scouts(self, groups: Sequence[int]) -> list[str]:
        return sorted({group.supplier for i in groups if not (group := self.job.plan.groups[i]).scouts})

    def _why_no_scouts(self, groups: list[int], live: LoopStatus | None) -> str | None:
        if not self.job.scouts:
            return "they were switched off for this run"
        if suppliers := self._without_scouts(groups):
            has_own = any(map(own_models.is_own, suppliers))
            return own_models.NO_SCOUTS if has_own else f"they are not switched on at {listed(suppliers)}"
        return live.scouts_off if live else None

    def forecast(self) -> RunForecast:
        plan, graph, limit = self.job.plan, self.graph, self.limit
        connections = {edge: connection for connection, edge in reversed(graph.crossings.items())}
        cause, suppliers, reason = self._cause()
        may_couple = advice.may_add_coupling(plan)
        return RunForecast(
            name=plan.name,
            run=self.status.id if self.status else None,
            remaining_s=self.remaining_s,
            total_s=self.steps * self.step_s,
            lockstep_s=self.steps * max(stage.lockstep.step_s for stage in self.stages),
            basis=self.basis,
            cause=cause,
            suppliers=suppliers,
            reason=reason,
            units=graph.units(limit.groups),
            cycle=[
                Hop(
                    graph.units([edge.producer]),
                    plan.groups[edge.producer].supplier,
                    graph.round_trips_s[edge.producer],
                    graph.step_costs_s[edge.producer],
                    connections[edge],
                )
                for edge in limit.lockstep.cycle
            ],
            hoped_s=self._bound_s(min),
            feared_s=self._bound_s(max),
            limit=self.seen,
            remedy=advice.remedy_of(self.seen, may_couple) if self.seen else None,
            may_gain_by_coupling=may_couple and len({plan.groups[g].supplier for g in limit.groups}) > 1,
        )

    def _bound_s(self, choose: Callable[[Sequence[float]], float]) -> float | None:
        if self.measured_s or not any(stage.guesses_s for stage in self.stages):
            return None
        return self.steps * max(choose(stage.guesses_s or [stage.step_s]) for stage in self.stages)

    def _farthest(self) -> int:
        on_cycle = (edge.producer for edge in self.limit.lockstep.cycle)
        return max(on_cycle, key=self.graph.round_trips_s.__getitem__)

    def _cause(self) -> tuple[Cause, list[str], str]:
        graph, limit, groups = self.graph, self.limit, self.job.plan.groups
        if self.seen:
            return self.seen.cause, [self.seen.supplier], advice.reason_of(self.seen)
        if limit.cpu_step_s >= limit.step_s / 2:
            index = max(limit.groups, key=graph.step_costs_s.__getitem__)
            supplier, cost = groups[index].supplier, duration(graph.step_costs_s[index])
            scouting = ", many times over for scouts" if limit.cpu_step_s > limit.lockstep.cpu_step_s else ""
            reason = f"CPU at {supplier}: a step of {listed(graph.units([index]))} takes {cost}{scouting}"
            return "cpu", [supplier], reason
        far = self._farthest()
        supplier = groups[far].supplier
        delay = f"the {duration(graph.round_trips_s[far])} round trip to {supplier}"
        if limit.scouts_off is None:
            return "delay", [supplier], f"{delay}, at {limit.steps_per_trip:,.1f} steps a trip with scouts"
        pace = f"{duration(limit.step_s)} a step"
        lacking = self._without_scouts(limit.groups)
        if lacking and limit.scouts_off != own_models.NO_SCOUTS:
            return "no scouts", lacking, f"missing scouts at {listed(lacking)}: {delay} makes it {pace}"
        return "delay", [supplier], f"{delay}, at {pace} without scouts: {limit.scouts_off}"

    def savings(self, steps: int) -> list[Saving]:
        """With a delay of so many steps on ever more connections."""
        if not self.limit.lockstep.cycle:
            return []
        plan, graph, far = self.job.plan, self.graph, self._farthest()
        in_loop = {c: edge for c, edge in graph.crossings.items() if edge.consumer in self.limit.groups}
        into_far = [c for c, edge in in_loop.items() if edge.consumer == far]
        choices = {
            f"the loop's connections into {listed(graph.units([far]))}": into_far,
            "all the loop's connections between suppliers": list(in_loop),
        }
        if len(in_loop) < len(graph.crossings):
            choices["every loop's connections between suppliers"] = list(graph.crossings)
        savings = []
        for where, connections in choices.items():
            step_s = self._delayed_step_s(set(connections), steps)
            total_s, saved_s = self.steps * step_s, self.steps * (self.step_s - step_s)
            inputs = [connection.target for connection in connections]
            savings.append(Saving(where, inputs, steps, steps * plan.step_s, total_s, saved_s))
        return savings

    def _delayed_step_s(self, connections: set[Connection], delay_steps: int) -> float:
        """Scouts are given no credit for what they might make of the delay."""
        stages_s = []
        for stage in self.stages:
            now_s = self.step_s if stage is self.limit else min(stage.step_s, self.step_s)
            if any(self.graph.crossings[each].consumer in stage.groups for each in connections):
                now_s = min(now_s, self.graph.lockstep(stage.groups, connections, delay_steps).step_s)
            stages_s.append(now_s)
        return max(stages_s)
