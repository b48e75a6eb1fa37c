"""How fast each part of a scenario can step, from round trips and step costs."""

import statistics
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple, Self

from msgspec import Struct

from convoy.client.progress.cycles import Edge, slowest_cycle
from convoy.scenario.model import measures
from convoy.scenario.model.plan import Connection, Plan
from convoy.scenario.model.schedule import steps_per_lap
from convoy.wire.messages.requests import Models
from convoy.wire.messages.status import HostStatus, RunStatus

LoopKey = tuple[tuple[str, str], ...]  # a loop's units, each with its model


class Conditions(Struct):
    """What is known of the cluster."""

    round_trips_s: dict[str, float]  # by supplier
    cores: dict[str, float]  # by supplier, of the hosts that take work
    step_costs_s: dict[str, float]  # by model
    scouted_step_s: dict[LoopKey, float]  # the median pace of earlier runs in which each loop had scouts
    temperatures: set[tuple[str, str]]  # the outputs that are temperatures, each after its model

    @classmethod
    def of(cls, hosts: Iterable[HostStatus], models: Models, earlier: Iterable[RunStatus] = ()) -> Self:
        suppliers = defaultdict(list)
        for host in hosts:
            if host.connected:
                suppliers[host.supplier].append(host)
        loops = defaultdict(list)
        for run in earlier:
            if run.state == "finished" and run.steps and (took_s := run.took_s()):
                for loop in run.loops:
                    if loop.scout_cpu_s and not loop.reused_steps:
                        key = tuple(sorted((name, run.units[name].model) for name in loop.units))
                        loops[key].append(took_s / run.steps)
        return cls(
            {name: statistics.median(h.round_trip_s for h in own) for name, own in suppliers.items()},
            {name: sum(h.cores for h in own if not h.draining) for name, own in suppliers.items()},
            models.step_costs_s,
            {key: statistics.median(steps_s) for key, steps_s in loops.items()},
            {(m.model, v.name) for m in models.models for v in m.outputs if measures.is_temperature(v)},
        )


class Lockstep(NamedTuple):
    """A stage without scouts. It steps at the slower of its two paces."""

    cycle: list[Edge]  # empty if the stage is no loop across suppliers
    network_step_s: float
    cpu_step_s: float

    @property
    def step_s(self) -> float:
        return max(self.network_step_s, self.cpu_step_s)


class Graph:
    """A plan's groups, with what each costs and how far away it is."""

    def __init__(self, plan: Plan, conditions: Conditions, status: RunStatus | None = None) -> None:
        self.plan = plan
        self._temperatures = conditions.temperatures
        self.stages: dict[int, list[int]] = defaultdict(list)
        self.round_trips_s: list[float] = []
        self.step_costs_s: list[float] = []
        trips_s = dict(conditions.round_trips_s)
        for loop in status.loops if status else ():
            trips_s.update((supplier, seconds) for supplier, seconds in loop.round_trips_s.items() if seconds)
        group_of: dict[str, int] = {}
        for index, group in enumerate(plan.groups):
            units = group.spec.units
            group_of.update((unit.name, index) for unit in units)
            measured = status.units.get(units[0].name) if status else None
            probed_s = sum(
                conditions.step_costs_s.get(f"{group.supplier}/{u.model}", 0.0) / u.stride for u in units
            )
            self.stages[group.stage].append(index)
            self.round_trips_s.append(trips_s.get(group.supplier, 0.0))
            self.step_costs_s.append((measured and measured.step_cost_s) or probed_s)
        self.crossings: dict[Connection, Edge] = {}  # the connections inside a loop and between suppliers
        for connection, schedule in plan.schedules().items():
            producer = group_of.get(connection.source.partition(".")[0])
            consumer = group_of[connection.target.partition(".")[0]]
            if producer in self.stages[plan.groups[consumer].stage] and producer != consumer:
                assert producer is not None
                self.crossings[connection] = Edge(producer, consumer, schedule)

    def units(self, groups: Sequence[int]) -> list[str]:
        return [unit.name for index in groups for unit in self.plan.groups[index].spec.units]

    def key(self, groups: Sequence[int]) -> LoopKey:
        members = (self.plan.groups[index] for index in groups)
        return tuple(sorted((u.name, f"{g.supplier}/{u.model}") for g in members for u in g.spec.units))

    def is_thermal(self, groups: Sequence[int]) -> bool:
        """Whether a loop carries temperatures, and no two suppliers' units exchange anything else directly.

        Such a pair, as of torque and speed or of current and voltage, is coupled far more tightly.
        """
        models, pairs, warm = dict(self.key(groups)), set(), False
        for connection, edge in self.crossings.items():
            if edge.consumer in groups:
                producer, _, output = connection.source.partition(".")
                if (models[producer], output) in self._temperatures:
                    warm = True
                else:
                    pairs.add((producer, connection.target.partition(".")[0]))
        return warm and not any(pair[::-1] in pairs for pair in pairs)

    def start_s(self) -> float:
        """Roughly: finding places, then the initial values and the first rows passing every stage."""
        trips_s = self.round_trips_s
        return 3 * max(trips_s) + 2 * sum(max(trips_s[i] for i in groups) for groups in self.stages.values())

    def lockstep(
        self, groups: Sequence[int], delayed: Collection[Connection] = (), delay_steps: int = 1
    ) -> Lockstep:
        """A stage's pace, if the connections `delayed` had a delay of at least `delay_steps`."""
        seconds = {index: self.round_trips_s[index] + self.step_costs_s[index] for index in groups}
        edges = {
            edge._replace(schedule=edge.schedule._replace(delay_steps=delay_steps))
            if connection in delayed and connection.delay_steps < delay_steps
            else edge
            for connection, edge in self.crossings.items()
            if edge.consumer in seconds
        }
        cycle = slowest_cycle(sorted(edges), seconds)
        lap_s = sum(seconds[edge.consumer] for edge in cycle)
        network_s = lap_s / steps_per_lap([edge.schedule for edge in cycle]) if cycle else 0.0
        return Lockstep(cycle, network_s, max(self.step_costs_s[index] for index in groups))
