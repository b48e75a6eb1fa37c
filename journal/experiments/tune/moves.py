# Runs at commit e58d9716, as src/convoy/client/tuning/moves.py.
"""The declarations that are worth a pilot, going by recorded signals and by what holds scouts back.

Nothing here is believed: a move counts only once a pilot has shown its pace and its error.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import asdict

from convoy.client.tuning import errors
from convoy.client.tuning.errors import LEAST_EARLY_RANGE, Rows, Values
from convoy.scenario.model.definition import Scenario
from convoy.scenario.model.interface import FLOATS
from convoy.scenario.model.plan import Connection, Plan
from convoy.scenario.model.tuning import Declaration, Tuning
from convoy.scenario.resolve.checks import column_name
from convoy.text import listed

# Resolutions, as shares of the tolerance times a signal's range. At 1% these are 14, 12 and 8 bits.
FINEST, MEDIUM, COARSE = 1 / 125, 1 / 30, 0.5
_STAND_IN = 4  # times as fine as the tuning that it checks
_LAST_BITS = 2.0**-40
# A signal that creeps would cross a threshold many steps late. So its range counts as no more than
# its change in so many steps, though as at least this share of what it is.
_CREEP_STEPS, _CREEP_SHARE = 3000, 1 / 16
_DECIDING = 16  # times as fine, for a unit that gives only whole numbers, which a threshold switches
_LEADING, _TOGETHER = 0.4, 3  # of the stops at the signal that has most; and at most so many signals
_MULTIPLES = (2, 5, 10, 20, 50, 100)  # of a period or a step
_HELD_SHARES = (1 / 20, 1 / 100)  # of the tolerance: how far holding may move a signal
_STEPPED_SHARES = (1 / 10, 1 / 30)  # the same for a unit's outputs, which its longer step holds and delays
_UNMOVED = 0.03  # of the middle range in its unit of measure: what a signal gets that has only been 0
_COSTLY_MULTIPLES = (5, 2)  # of a costly unit's step. These are tried whatever its recorded outputs say.
_WIDE_WORTH = 0.85  # of a move that changes many signals, some of which will matter only later in the run
_SAMPLE_ROWS = 50_000


class Move(NamedTuple):
    """Changes to a tuning. If they cost too much error, the `milder` ones follow."""

    words: str
    changes: Tuning
    milder: tuple[Tuning, ...] = ()
    worth: float = 1.0  # its gain in pace counts so many times
    saves_cpu: bool = False  # so it need not gain any steps a round


def merged(*tunings: Tuning) -> Tuning:
    """The coarsest of each value."""
    values: dict[str, dict[str, float]] = {}
    for name, declared in (pair for tuning in tunings for pair in tuning.items()):
        own = values.setdefault(name, {})
        own |= {key: max(value, own.get(key, 0.0)) for key, value in asdict(declared).items() if value}
    return {name: Declaration(**own) for name, own in values.items()}


def finer(tuning: Tuning) -> Tuning:
    """For a stand-in, which has none of the periods and steps."""
    return {n: Declaration(resolution=e.resolution / _STAND_IN) for n, e in tuning.items() if e.resolution}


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
        self._smooth = {each.unit for each in plan.columns if each.variable.type in FLOATS}
        figures = [each for each in plan.rules.figures.values() if each.take in ("integral", "mean", "final")]
        self._summing = {signal.partition(".")[0] for each in figures for signal in each.signals()}

    def _recorded(self, output: str) -> list[Values]:
        """Another run's model may lack it."""
        return [rows[output] for rows in self._recordings if output in rows]

    def _output(self, connection: Connection) -> str:
        return column_name(connection.source, self._variables)

    def _measure(self) -> dict[str, float]:
        """Of the floating-point outputs. One that has hardly moved yet may do so later, and needs one too."""
        ranges, by_unit = {}, dict[str | None, list[float]]()
        for name in (name for name, each in self._variables.items() if each.type in FLOATS):
            ranges[name] = max(map(_range, self._recorded(name)), default=0.0)
            by_unit.setdefault(self._variables[name].unit, []).append(ranges[name])
        usual = {unit: float(np.median(each)) or max(each) or 1.0 for unit, each in by_unit.items()}
        return {name: each or _UNMOVED * usual[self._variables[name].unit] for name, each in ranges.items()}

    def rounded(self, share: float, inputs: Iterable[str] | None = None) -> Tuning:
        """By default all inputs that have no resolution of their own."""
        found = {}
        for name in [n for n, c in self._wires.items() if not c.resolution] if inputs is None else inputs:
            if (wire := self._wires[name]).units[1] in self._unscouted:
                continue  # only a guess gains by rounding
            size = self._size(wire) / (1 if wire.units[1] in self._smooth else _DECIDING)
            resolution = float(f"{size * self._tolerance * share:.0e}")
            while resolution > size * self._tolerance * FINEST * 1.5 and self._is_biased(wire, resolution):
                resolution = float(f"{resolution / 2:.0e}")
            if (wire.resolution or 0.0) < resolution < math.inf:
                found[name] = Declaration(resolution=resolution)
        return found

    def nudged(self, rounding: Tuning) -> Tuning:
        """Changes only the last bits of inputs that are rounded so, or else exact."""
        found = {}
        for name, wire in self._wires.items():
            if own := rounding.get(name, Declaration()).resolution:
                found[name] = Declaration(resolution=own * (1 + _LAST_BITS))
            elif not wire.resolution and 0 < (least := self._size(wire) * _LAST_BITS) < math.inf:
                found[name] = Declaration(resolution=least)
        return found

    def _size(self, wire: Connection) -> float:
        return self._ranges.get(self._output(wire), 0.0) * abs((wire.conversion or (1.0,))[0])

    def _is_biased(self, wire: Connection, resolution: float) -> bool:
        """A signal that rests between two multiples is off in one direction, which a figure may add up."""
        if wire.units[1] not in self._summing:
            return False
        factor, offset = wire.conversion or (1.0, 0.0)
        values = factor * max(self._recorded(self._output(wire)), key=len) + offset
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
            for values in (each[:_SAMPLE_ROWS] for name in outputs for each in self._recorded(name)):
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
        bold, own = self._slowed([unit], 1 / 4), self._strides[unit]
        forms = [{unit: Declaration(step=self._seconds(own * each))} for each in _COSTLY_MULTIPLES]
        forms[:0] = [bold] * (merged(bold, forms[0]) != forms[0])
        return move_of(f"a longer step for {unit}", forms)._replace(saves_cpu=True)

    def offered(self, stops: Iterable[Mapping[str, float]], costly: Sequence[str]) -> Iterator[Move]:
        """The most promising first. Noise goes round a cycle until all of its signals hide it."""
        totals = defaultdict[str, float](float)
        for signal, share in (pair for each in stops for pair in each.items()):
            totals[column_name(signal, self._variables)] += share
        ranked = sorted(totals.keys() & self._ranges.keys(), key=lambda name: (-totals[name], name))
        leading = [name for name in ranked[:_TOGETHER] if totals[name] >= _LEADING * totals[ranked[0]]]
        kinds = {name: (name.partition(".")[0], self._variables[name].unit) for name in ranked}
        groups = [[name for name in ranked if kinds[name] == kinds[each]] for each in leading]
        yield self.coarser(list({name for group in groups for name in group}))
        yield from map(self.slower, costly)
        yield from map(self.coarser, groups)  # such as the loads on four wheels
        yield move_of(
            "longer steps for slow units",
            (
                self._slowed([each for each in self._strides if each not in costly], s)
                for s in _STEPPED_SHARES
            ),
            _WIDE_WORTH,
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
        yield move_of("periods for slow signals", periods, _WIDE_WORTH)

    def coarser(self, outputs: Sequence[str]) -> Move:
        """For signals at which proofs stop."""
        readers = [name for name, each in self._wires.items() if self._output(each) in outputs]
        tunings = (self.rounded(share, readers) for share in (COARSE, COARSE / 4, MEDIUM))
        return move_of(f"a coarser {listed(sorted(outputs))}", tunings)


def _range(values: Values) -> float:
    whole, size = errors.extent(values)
    changes = np.diff(np.where(np.isfinite(values), values, 0.0), axis=0)
    creep = _CREEP_STEPS * math.sqrt(np.square(changes).sum() / max(changes.size, 1))
    whole = max(whole, LEAST_EARLY_RANGE * size)
    return min(max(creep, _CREEP_SHARE * whole), whole)


def move_of(words: str, tunings: Iterable[Tuning], worth: float = 1.0) -> Move:
    first, *milder = [each for each in tunings if each] or [{}]
    return Move(words, first, tuple(milder), worth)
