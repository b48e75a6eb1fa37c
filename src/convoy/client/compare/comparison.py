"""What changed between two runs: in what was asked, and in the values that came out."""

import math
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from fractions import Fraction
from typing import Literal

import numpy as np
from msgspec import Struct

from convoy.client.base.wording import count, unfinished, warned
from convoy.client.compare.distances import Difference as Difference
from convoy.client.compare.distances import differences
from convoy.client.compare.tolerances import Tolerances
from convoy.client.results.manifest import ConnectionManifest, ScenarioManifest, describe
from convoy.client.results.result import Result
from convoy.errors import Refused
from convoy.scenario.model import measures, patterns
from convoy.scenario.model.definition import at
from convoy.scenario.model.interface import Variable
from convoy.scenario.model.plan import Event, Plan, Table, connection_key
from convoy.scenario.model.platforms import agree
from convoy.scenario.resolve.settings import basis, settings
from convoy.text import listed
from convoy.wire.messages.status import RunStatus

Verdict = Literal[
    "identical", "within tolerance", "different", "incomplete", "not comparable", "only before", "only after"
]
ALIKE: tuple[Verdict, ...] = ("identical", "within tolerance")
_MOST_STEPS_APART = 100_000  # of either run, between two times that both have


class Change(Struct, frozen=True):
    """One setting or model that differs between two runs."""

    what: str
    before: str | None  # None: it was not there
    after: str | None


class Comparison(Struct):
    """`incomplete`: the saved rows are alike, but a run did not finish, or not all signals are in both."""

    name: str
    before: str | None  # the runs' ids
    after: str | None
    verdict: Verdict
    rows: int = 0  # at times that both have
    models: list[Change] = []
    changes: list[Change] = []
    differences: list[Difference] = []  # the earliest first
    # Signals with another type, shape, unit or items. Their values are not compared.
    redefined: list[str] = []
    caveats: list[str] = []  # a sentence for each of the two that has not finished, or whose units warned
    interfaces: list[Change] = []  # what differs in the published variables and defaults of the `models`
    outcomes: list[Change] = []  # in the verdict, the checks and the figures

    @property
    def furthest(self) -> Difference | None:
        """The signal that moved most, of those outside their tolerance if there are any."""
        return max(self.differences, key=lambda each: (each.rows_outside > 0, each.moved), default=None)


def ranked(comparisons: Sequence[Comparison]) -> list[Comparison]:
    """Those that differ come first and those that are alike last, each by how far they moved."""
    return sorted(
        comparisons,
        key=lambda each: (
            each.verdict != "different",
            each.verdict in ALIKE,
            -(each.furthest.moved if each.furthest else -1),
        ),
    )


def paired(
    before: Sequence[RunStatus], after: Sequence[RunStatus]
) -> list[tuple[RunStatus | None, RunStatus | None]]:
    """Runs by name, and repeated names in order. Two single runs are a pair whatever their names."""
    if len(before) == len(after) == 1:
        return [(before[0], after[0])]

    def by_name(runs: Sequence[RunStatus]) -> Iterator[tuple[tuple[str, int], RunStatus]]:
        seen: Counter[str] = Counter()
        for run in runs:
            seen[run.name] += 1
            yield (run.name, seen[run.name]), run

    old, new = dict(by_name(before)), dict(by_name(after))
    return [(old.get(key), new.get(key)) for key in new | old]


def compare(
    before: RunStatus | None,
    after: RunStatus | None,
    result_of: Callable[[RunStatus], Result],
    signals: Sequence[str] = (),
    same_rows: bool = False,
    tolerances: Tolerances | None = None,
) -> Comparison:
    """Where there is no tolerance it compares bits, so 0.0 and -0.0 differ.

    Both results are streamed, unless they have the `same_rows`.
    """
    if before is None or after is None:
        run = before or after
        assert run is not None
        ids = before.id if before else None, after.id if after else None
        return Comparison(run.name, *ids, "only before" if before else "only after", caveats=_caveats(run))
    old, new = result_of(before), result_of(after)
    scenarios = describe(old.plan), describe(new.plan)
    found = Comparison(after.name, before.id, after.id, "not comparable", caveats=_caveats(before, after))
    first, last = (scenario.units for scenario in scenarios)
    moved = {n for n in first.keys() & last.keys() if not agree(first[n].platform, last[n].platform)}
    versioned = bool(old.plan.stated.versions and new.plan.stated.versions)  # 0.1.0 stored none
    found.models = changes(*(_builds(scenario, moved, versioned) for scenario in scenarios))
    found.changes = changes(*map(_settings, (old.plan, new.plan), scenarios))
    if before.state != after.state:
        found.changes.append(Change("state", before.state, after.state))
    was, now = ({column.name: column.variable for column in result.columns} for result in (old, new))
    names = list(now | was)
    if signals:
        with at(after.name):
            wanted = patterns.select(signals, names)
        names = [name for name in names if name in wanted]
    shared = [name for name in names if name in was and name in now]
    if apart := set(names).difference(shared):
        own = (listed(name for name in of_run if name in apart) or None for of_run in (was, now))
        found.changes.append(Change("signals", *own))
    common = [name for name in shared if mean_the_same(was[name], now[name])]
    found.redefined = sorted(set(shared).difference(common))
    found.changes += [Change(f"signal {n}", meaning(was[n]), meaning(now[n])) for n in found.redefined]
    ends_s = [len(each.steps) and each.steps[-1] * each.plan.step_s for each in (old, new)]
    ratio = Fraction(old.plan.step_s / new.plan.step_s).limit_denominator(_MOST_STEPS_APART)
    has_common_times = math.isclose(ratio * new.plan.step_s, old.plan.step_s, rel_tol=1e-12)
    if has_common_times and ratio != 1:
        old, new, same_rows = old.thinned(ratio.denominator), new.thinned(ratio.numerator), False
        found.caveats.append(f"Their steps differ, so only rows {old.spacing_s:.12g} s apart are compared")
    tolerances = tolerances or Tolerances()
    allowed, refusals = dict.fromkeys(shared), {}
    for name in shared:
        try:
            allowed[name] = tolerances.of(name, was[name], old.spacing_s)
        except Refused as refusal:  # which matters only if the signal's bits differ
            refusals[name] = refusal
    if not (has_common_times and shared):
        return found
    found.rows = min(len(old.steps), len(new.steps))
    found.differences = [] if same_rows else differences(old, new, {name: allowed[name] for name in common})
    for each in found.differences:
        if each.signal in refusals:
            raise refusals[each.signal]
    whole = (
        before.state == after.state == "finished" and math.isclose(*ends_s, rel_tol=1e-11) and common == names
    )
    if found.redefined or any(each.rows_outside for each in found.differences):
        found.verdict = "different"
    else:
        found.verdict = (
            "incomplete" if not whole else "within tolerance" if found.differences else "identical"
        )
    return found


def _caveats(*runs: RunStatus) -> list[str]:
    found = []
    for run in runs:
        if run.state != "finished":
            found.append(f"{run.id} {unfinished(run.state, run.error)}")
        if run.warnings:
            found.append(f"In {run.id}, {warned(run.warnings)}")
    return found


def mean_the_same(old: Variable, new: Variable) -> bool:
    """Whether equal bits are equal values. A unit may be spelt otherwise, and items may have been added."""
    items = set(old.items), set(new.items)
    if (old.type, old.shape, bool(old.unit)) != (new.type, new.shape, bool(new.unit)):
        return False
    if not (items[0] <= items[1] or items[0] >= items[1]):
        return False
    if (old.unit, old.base_unit, old.relative) == (new.unit, new.base_unit, new.relative):
        return True
    try:
        return measures.conversion(old, new) is None
    except Refused:
        return False


def meaning(variable: Variable) -> str:
    text = variable.type + (f"[{','.join(map(str, variable.shape))}]" if variable.shape else "")
    if variable.unit:
        text += f", {'a difference ' * variable.relative}in {variable.unit}"
    return ", ".join([text, *(f"{item} = {value}" for item, value in variable.items)])


def changes(before: Mapping[str, str], after: Mapping[str, str]) -> list[Change]:
    return [
        Change(k, before.get(k), after.get(k)) for k in {**before, **after} if before.get(k) != after.get(k)
    ]


def _builds(scenario: ScenarioManifest, with_platforms: set[str], with_versions: bool) -> dict[str, str]:
    return {
        name: f"{unit.model} {unit.sha256[:12]}"
        + (f" (version {unit.version})" if with_versions and unit.version else "")
        + (f" on {unit.platform}" if name in with_platforms else "")
        for name, unit in scenario.units.items()
    }


def _settings(plan: Plan, scenario: ScenarioManifest) -> dict[str, str]:
    measured = basis(plan).units | plan.stated.parameter_units

    def quantity(name: str, value: object) -> str:
        return f"{value!r} {measured[name].unit or ''}".rstrip() if name in measured else repr(value)

    tables, given = {}, settings(plan)
    for table in plan.tables:
        if f"{table.name}.file" in given:
            tables[f"table {table.name}"] = _table(plan, table, scenario.tables[table.name])
        else:
            names = {f"constant {column}": f"{table.name}.{column}" for column in table.columns}
            tables |= {what: quantity(name, given[name]) for what, name in names.items()}
    return {
        "step": f"{scenario.step_s!r} s",
        "steps": f"{scenario.steps:,}",
        **{
            f"parameter {name}.{key}": quantity(f"{name}.{key}", value)
            for name, unit in scenario.units.items()
            for key, value in unit.parameters.items()
        },
        **{f"start of {name}": f"{u.start_s!r} s" for name, u in scenario.units.items() if u.start_s},
        **{f"tolerance of {name}": repr(u.tolerance) for name, u in scenario.units.items() if u.tolerance},
        **{f"solver of {name}": u.solver for name, u in scenario.units.items() if u.solver != "own"},
        **({"coupling": plan.coupled.within.label} if plan.coupled else {}),
        **{f"step of {name}": f"{u.step_s!r} s" for name, u in scenario.units.items() if u.step_s},
        **{f"event {number}": _event(event) for number, event in enumerate(scenario.events, 1)},
        "endings": "; ".join(scenario.endings) or "none",
        **{f"connection to {connection_key(c.target, c.term)}": _wiring(c) for c in scenario.connections},
        **tables,
    }


def _table(plan: Plan, table: Table, sha256: str) -> str:
    """Its file's name is known only if a sweep chose it. The hash tells apart tables that look alike."""
    times_s, values = np.frombuffer(table.times_s, "<f8"), np.frombuffer(table.values, "<f8")
    parts = [plan.stated.labels.get(f"{table.name}.file"), listed(table.columns, 3)]
    if len(values):
        parts.append(
            f"{count(len(values), 'value')} from {values.min():g} to {values.max():g}, "
            f"with a mean of {values.mean():g}, up to {times_s.max():g} s"
        )
    return f"{': '.join(filter(None, parts))} ({sha256[:12]})"


def _event(event: Event) -> str:
    keys = {"at": event.at, "until": event.until, "set": event.set, "add": event.add}
    return ", ".join([event.input, *(f"{key} = {each!r}" for key, each in keys.items() if each is not None)])


def _wiring(connection: ConnectionManifest) -> str:
    text = f"from {connection.source}"
    for key in ("delay_steps", "sample_steps"):
        if (steps := getattr(connection, key)) != 1:
            text += f", {key} = {steps}"
    if connection.average:
        text += ", average = true"
    if connection.map:
        text += f", map = {list(map(list, connection.map))}"
    if connection.resolution:
        text += f", resolution = {connection.resolution!r}"
    return text + (
        ", factor = {!r}, offset = {!r}".format(*connection.conversion) if connection.conversion else ""
    )
