"""The declarations that are worth a pilot, going by recorded signals and by what holds scouts back.

Nothing here is believed: a move counts only once a pilot has shown its pace and its error.
"""

import math
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import asdict

from convoy.client.tuning import errors
from convoy.client.tuning.errors import LEAST_EARLY_RANGE, Rows
from convoy.scenario.model.definition import Scenario
from convoy.scenario.model.interface import FLOATS
from convoy.scenario.model.plan import Connection, Plan
from convoy.scenario.model.tuning import Declaration, Tuning
from convoy.scenario.resolve.checks import column_name
from convoy.text import listed

# Resolutions, as shares of the tolerance times a signal's range. At 1% these are 16, 14, 12 and 7 bits.
STAND_IN, FINEST, MEDIUM, COARSE = 1 / 500, 1 / 125, 1 / 30, 1.0
_MULTIPLES = (2, 5, 10, 20, 50, 100)  # of a period or a step
_HOLDS = (50, 10, 2)  # the same, for a signal that stops the proof
_HELD_SHARES = (1 / 20, 1 / 100)  # of the tolerance: how far holding may move a signal
_STEPPED_SHARES = (1 / 10, 1 / 30)  # the same for a unit's outputs, which its longer step holds and delays
_UNMOVED = 0.03  # of the middle range in its unit of measure: what a signal gets that has only been 0
_CPU_GAIN = 1.5  # what a costly unit's longer step counts as
_SAMPLE_ROWS = 50_000


class Move(NamedTuple):
    """Changes to a tuning. If they cost too much error, the `milder` ones follow."""

    words: str
    changes: Tuning
    milder: tuple[Tuning, ...] = ()
    saves_cpu: bool = False  # in some run, so it need not make the trials' faster
    is_aimed: bool = False  # it only rounds signals at which proofs stop

    def retreat(self, blamed: Collection[str]) -> "Move | None":
        """Spares the units whose outputs moved too far, or is milder if that is none of them, or all."""
        spared = {name: each for name, each in self.changes.items() if name.partition(".")[0] not in blamed}
        if 0 < len(spared) < len(self.changes):
            return self._replace(changes=spared)
        return self._replace(changes=self.milder[0], milder=self.milder[1:]) if self.milder else None


def merged(*tunings: Tuning) -> Tuning:
    """The coarsest of each value."""
    values: dict[str, dict[str, float]] = {}
    for name, declared in (pair for tuning in tunings for pair in tuning.items()):
        own = values.setdefault(name, {})
        own |= {key: max(value, own.get(key, 0.0)) for key, value in asdict(declared).items() if value}
    return {name: Declaration(**own) for name, own in values.items()}


class Kept(NamedTuple):
    """A move that its trial bore out."""

    gain: float  # in pace
    move: Move


def better_half(kept: Sequence[Kept]) -> list[Kept]:
    """For a tuning that goes too far. The output with the error seldom tells which move caused it."""
    ranked = sorted(kept, key=lambda each: -max(each.gain, _CPU_GAIN * each.move.saves_cpu))
    return ranked[: len(ranked) // 2]


class Moves:
    """For one wiring, given recordings of its signals. `plan` keeps every connected output."""

    def __init__(self, scenario: Scenario, plan: Plan, recordings: Sequence[Rows], tolerance: float) -> None:
        self._step_s, self._tolerance = plan.step_s, tolerance
        self._recordings = recordings
        self._variables = {column.name: column.variable for column in plan.columns}
        self._strides = {unit.name: unit.stride for _, unit in plan.unit_specs()}
        stages = {unit.name: group.stage for group in plan.groups for unit in group.spec.units}
        shared = Counter(stage for stage, _ in {(group.stage, group.supplier) for group in plan.groups})
        # By the input as the file spells it: the connections within a loop that has several suppliers.
        self._wires = {
            wire.target: each
            for wire, each in zip(scenario.connections, plan.connections, strict=True)
            if stages.get(each.units[0]) == stages[each.units[1]] and shared[stages[each.units[1]]] > 1
        }
        self._ranges = self._measure()
        lacking = {group.stage for group in plan.groups if not group.scouts}
        self._unscouted = {unit for unit, stage in stages.items() if stage in lacking}
        figures = [each for each in plan.rules.figures.values() if each.take in ("integral", "mean", "final")]
        self._summing = {each.signal.partition(".")[0] for each in figures}

    def record(self, rows: Rows) -> None:
        """Stands in for the first recording, which it carries on."""
        self._recordings = [rows, *self._recordings[1:]]
        self._ranges = self._measure()

    def _output(self, connection: Connection) -> str:
        return column_name(connection.source, self._variables)

    def _measure(self) -> dict[str, float]:
        """Of the floating-point outputs. One that has hardly moved yet may do so later, and needs one too."""
        ranges, by_unit = {}, dict[str | None, list[float]]()
        for name in (name for name, each in self._variables.items() if each.type in FLOATS):
            extents = [errors.extent(rows[name]) for rows in self._recordings]
            ranges[name] = max(max(each.range, LEAST_EARLY_RANGE * each.size) for each in extents)
            by_unit.setdefault(self._variables[name].unit, []).append(ranges[name])
        usual = {unit: float(np.median(each)) or max(each) or 1.0 for unit, each in by_unit.items()}
        return {name: each or _UNMOVED * usual[self._variables[name].unit] for name, each in ranges.items()}

    def rounded(self, share: float, inputs: Iterable[str] | None = None) -> Tuning:
        """By default all inputs that have no resolution of their own."""
        found = {}
        for name in [n for n, c in self._wires.items() if not c.resolution] if inputs is None else inputs:
            if (wire := self._wires[name]).units[1] in self._unscouted:
                continue  # only a guess gains by rounding
            size = self._ranges.get(self._output(wire), 0.0) * abs((wire.conversion or (1.0,))[0])
            resolution = float(f"{size * self._tolerance * share:.0e}")
            while resolution > size * self._tolerance * FINEST * 1.5 and self._is_biased(wire, resolution):
                resolution = float(f"{resolution / 2:.0e}")
            if (wire.resolution or 0.0) < resolution < math.inf:
                found[name] = Declaration(resolution=resolution)
        return found

    def _is_biased(self, wire: Connection, resolution: float) -> bool:
        """A signal that rests between two multiples is off in one direction, which a figure may add up."""
        if wire.units[1] not in self._summing:
            return False
        factor, offset = wire.conversion or (1.0, 0.0)
        values = factor * max(self._recordings, key=errors.length)[self._output(wire)] + offset
        bias = np.abs((np.rint(values / resolution) * resolution - values).mean(axis=0))
        return bool((bias > self._tolerance * errors.FIGURE_SHARE * np.abs(values).mean(axis=0)).any())

    def _held(self, steps: Mapping[str, int]) -> Tuning:
        """Each period stays a multiple of the input's own."""
        found = {}
        for name, count in steps.items():
            own = self._wires[name].sample_steps
            if count // own > 1 and not self._wires[name].average:
                found[name] = Declaration(period=self._seconds(count // own * own))
        return found

    def _seconds(self, steps: int) -> float:
        return float(f"{steps * self._step_s:.12g}")

    def _longest(self, outputs: Iterable[str], own: int, share: float, is_late: bool) -> int:
        """The most steps for which these outputs can be held, within that share of the tolerance."""
        longest = own
        for steps in (own * multiple for multiple in _MULTIPLES):
            for values in (rows[name][:_SAMPLE_ROWS] for name in outputs for rows in self._recordings):
                read = np.maximum(np.arange(len(values)) // steps * steps - is_late * (steps - own) // 2, 0)
                if (
                    len(values) < 10 * steps
                    or errors.distance(values, values[read]) > share * self._tolerance
                ):
                    return longest
            longest = steps
        return longest

    def _slowed(self, units: Iterable[str], share: float) -> Tuning:
        found = {}
        for unit in units:
            outputs, own = [n for n in self._variables if n.partition(".")[0] == unit], self._strides[unit]
            if outputs and (steps := self._longest(outputs, own, share, True)) > own:
                found[unit] = Declaration(step=self._seconds(steps))
        return found

    def slower(self, unit: str) -> Move:
        """A costly unit may use up more of the tolerance than the others."""
        tunings = (self._slowed([unit], share) for share in (1 / 2, 1 / 4, 1 / 8))
        return move_of(f"a longer step for {unit}", tunings, saves_cpu=True)

    def general(self) -> Iterator[Move]:
        """For the whole system: fewer bits, longer steps for slow units, and periods for slow signals."""
        yield move_of("coarser resolutions everywhere", [self.rounded(MEDIUM)])
        yield move_of(
            "longer steps for slow units", (self._slowed(self._strides, s) for s in _STEPPED_SHARES)
        )
        periods = (
            self._held(
                {
                    n: self._longest([self._output(c)], c.sample_steps, share, False)
                    for n, c in self._wires.items()
                }
            )
            for share in _HELD_SHARES
        )
        yield move_of("periods for slow signals", periods)

    def _readers(self, signals: Iterable[str]) -> list[str]:
        outputs = {column_name(signal, self._variables) for signal in signals}
        return [name for name, each in self._wires.items() if self._output(each) in outputs]

    def alike(self, signals: Iterable[str]) -> list[list[str]]:
        """In groups with one producer and one unit of measure, as the loads on four wheels have."""
        groups: dict[tuple[str, str | None], list[str]] = {}
        for signal in signals:
            variable = self._variables.get(column_name(signal, self._variables))
            groups.setdefault((signal.partition(".")[0], variable.unit if variable else None), []).append(
                signal
            )
        return list(groups.values())

    def coarser(self, signals: Sequence[str]) -> Move:
        """For signals at which proofs stop. Noise goes round a cycle until all of its signals hide it."""
        floats = [each for each in signals if column_name(each, self._variables) in self._ranges]
        tunings = (self.rounded(share, self._readers(floats)) for share in (COARSE, COARSE / 4, MEDIUM))
        return move_of(f"a coarser {listed(sorted(floats))}", tunings)._replace(is_aimed=True)

    def period(self, signal: str) -> Move:
        """For one of those."""
        tunings = (self._held(dict.fromkeys(self._readers([signal]), steps)) for steps in _HOLDS)
        return move_of(f"a period for {signal}", tunings)


def move_of(words: str, tunings: Iterable[Tuning], saves_cpu: bool = False) -> Move:
    first, *milder = [each for each in tunings if each] or [{}]
    return Move(words, first, tuple(milder), saves_cpu)
