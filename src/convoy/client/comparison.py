"""What changed between two runs: in what was asked, and in the bits that came out."""

from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, Literal

import numpy as np
import pyarrow as pa
from msgspec import Struct

from convoy.client import columns
from convoy.client.manifest import ConnectionManifest, ScenarioManifest, describe
from convoy.client.result import Result
from convoy.scenario import patterns
from convoy.scenario.definition import at
from convoy.scenario.wording import listed
from convoy.wire.status import RunStatus

Verdict = Literal["identical", "different", "incomplete", "not comparable", "only before", "only after"]

_PIECES_A_BATCH = 8  # so that both sides' pieces stay in the CPU's cache


class Change(Struct, frozen=True):
    what: str
    before: str | None  # None: it was not there
    after: str | None


class Difference(Struct):
    """Where one signal first differs, and by how much at most."""

    signal: str
    step: int
    time_s: float
    before: Any
    after: Any
    rows: int = 0  # that differ
    largest: float | None = None  # None for text


class Comparison(Struct):
    """`incomplete`: the saved rows are the same, but a run did not finish, or not all signals are in both."""

    name: str
    before: str | None  # the runs' ids
    after: str | None
    verdict: Verdict
    rows: int = 0  # that both have
    models: list[Change] = []
    changes: list[Change] = []
    differences: list[Difference] = []  # the earliest first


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
) -> Comparison:
    """Compares bits, so 0.0 and -0.0 differ. Both results are streamed, unless they have the `same_rows`."""
    if before is None or after is None:
        run = before or after
        assert run is not None
        ids = before.id if before else None, after.id if after else None
        return Comparison(run.name, *ids, "only before" if before else "only after")
    old, new = result_of(before), result_of(after)
    scenarios = describe(old.plan), describe(new.plan)
    found = Comparison(after.name, before.id, after.id, "not comparable")
    platforms = {unit.platform for scenario in scenarios for unit in scenario.units.values()}
    versioned = bool(old.plan.stated.versions and new.plan.stated.versions)  # 0.1.0 stored none
    found.models = _changes(*(_builds(scenario, len(platforms) > 1, versioned) for scenario in scenarios))
    found.changes = _changes(*map(_settings, scenarios))
    if before.state != after.state:
        found.changes.append(Change("state", before.state, after.state))
    kinds = [{field.name: field.type for field in result.schema} for result in (old, new)]
    names = [name for name in kinds[1] | kinds[0] if name != "time"]
    if signals:
        with at(after.name):
            wanted = patterns.select(signals, names)
        names = [name for name in names if name in wanted]
    common = [name for name in names if kinds[0].get(name) == kinds[1].get(name)]
    if len(common) < len(names):
        apart = set(names).difference(common)
        own = (listed(name for name in of_run if name in apart) or None for of_run in kinds)
        found.changes.append(Change("signals", *own))
    if old.plan.step_s != new.plan.step_s or not common:
        return found
    found.rows = min(len(old.steps), len(new.steps))
    found.differences = [] if same_rows else _differences(old, new, common)
    whole = before.state == after.state == "finished" and old.steps == new.steps and common == names
    found.verdict = "different" if found.differences else "identical" if whole else "incomplete"
    return found


def _changes(before: Mapping[str, str], after: Mapping[str, str]) -> list[Change]:
    return [
        Change(k, before.get(k), after.get(k)) for k in {**before, **after} if before.get(k) != after.get(k)
    ]


def _builds(scenario: ScenarioManifest, with_platforms: bool, with_versions: bool) -> dict[str, str]:
    return {
        name: f"{unit.model} {unit.sha256[:12]}"
        + (f" (version {unit.version})" if with_versions and unit.version else "")
        + (f" on {unit.platform}" if with_platforms else "")
        for name, unit in scenario.units.items()
    }


def _settings(scenario: ScenarioManifest) -> dict[str, str]:
    return {
        "step": f"{scenario.step_s!r} s",
        "steps": f"{scenario.steps:,}",
        **{
            f"parameter {name}.{key}": repr(value)
            for name, unit in scenario.units.items()
            for key, value in unit.parameters.items()
        },
        **{f"connection to {c.target}": _wiring(c) for c in scenario.connections},
        **{f"table {name}": sha256[:12] for name, sha256 in scenario.tables.items()},
    }


def _wiring(connection: ConnectionManifest) -> str:
    text = f"from {connection.source}"
    for key in ("delay_steps", "sample_steps"):
        if (steps := getattr(connection, key)) != 1:
            text += f", {key} = {steps}"
    return text + (
        ", factor = {!r}, offset = {!r}".format(*connection.conversion) if connection.conversion else ""
    )


def _differences(old: Result, new: Result, names: Sequence[str]) -> list[Difference]:
    found: dict[str, Difference] = {}
    batch_rows = max(min(old.batch_rows, new.batch_rows) // _PIECES_A_BATCH, 1)
    laid_out_alike = old.columns == new.columns
    for index, pieces in enumerate(zip(old.cells(batch_rows), new.cells(batch_rows), strict=False)):
        if laid_out_alike and np.array_equal(*pieces):
            continue
        first, second = map(Result.record_batch, (old, new), pieces, [index * batch_rows] * 2)
        rows = min(len(first), len(second))
        for name in names:
            before, after = first.column(name)[:rows], second.column(name)[:rows]
            differing, largest = _unequal(columns.flat(before), columns.flat(after), rows)
            if not len(differing):
                continue
            if name not in found:
                row = int(differing[0])
                step = index * batch_rows + row
                found[name] = Difference(
                    name, step, step * old.plan.step_s, before[row].as_py(), after[row].as_py()
                )
            found[name].rows += len(differing)
            if largest is not None:
                found[name].largest = max(found[name].largest or 0.0, largest)
    return sorted(found.values(), key=lambda difference: difference.step)


def _unequal(before: pa.Array, after: pa.Array, rows: int) -> tuple[Any, float | None]:
    """The rows that differ, and the largest distance between numbers."""
    if not len(before):
        return (), None
    if columns.is_text(before):
        unequal = np.array([a != b for a, b in zip(before.to_pylist(), after.to_pylist(), strict=True)])
        return np.flatnonzero(unequal.reshape(rows, -1).any(axis=1)), None
    a, b = columns.numbers(before), columns.numbers(after)
    unequal = a.view(f"u{a.itemsize}") != b.view(f"u{a.itemsize}")
    high, low = np.maximum(a[unequal], b[unequal]), np.minimum(a[unequal], b[unequal])
    wide = np.float64 if a.dtype.kind == "f" else np.uint64  # in which a distance cannot overflow to below 0
    with np.errstate(over="ignore"):
        largest = float((high.astype(wide) - low.astype(wide)).max(initial=0))
    return np.flatnonzero(unequal.reshape(rows, -1).any(axis=1)), largest
