"""On random graphs, stepping groups by a plan's feeds and sources gives the plain loop."""

import contextlib
import copy
import random
import zlib
from array import array

import msgspec
import pytest
from msgspec.structs import replace
from support.scenario import MODELS, floats, interface, vehicle, wire

from convoy.errors import Refused
from convoy.scenario.model.definition import Scenario, Series, Unit, Wire
from convoy.scenario.model.interface import Variable
from convoy.scenario.read.file import load
from convoy.scenario.resolve.layout import graph, grouping
from convoy.scenario.resolve.resolver import resolve, resolve_all
from convoy.scenario.resolve.unresolve import pinned
from convoy.scenario.semantics.table_sampling import table_rows

STEPS = 12
VARIABLES = {"a": 1, "b[1].c": 1, "v": 3}  # and their cells
PORTS = tuple(Variable(name, shape=(n,) if n > 1 else (), cells=n) for name, n in VARIABLES.items())
OFFERED = [interface(f"{supplier}/m", inputs=PORTS, outputs=PORTS) for supplier in "pqr"]
TABLE = {
    column: [float(k * k + shift) for k in range(STEPS + 1)] for shift, column in enumerate(("a", "b[1].c"))
}


def random_scenario(rng: random.Random) -> Scenario:
    names = [f"u{n}" for n in range(rng.randint(1, 9))]
    density = rng.random()
    wires = [
        Wire(
            f"{rng.choice(names + ['table'] * (variable in TABLE))}.{variable}",
            f"{name}.{variable}",
            delay_steps=rng.choice([1, 1, 2, 5]),
            sample_steps=rng.choice([1, 1, 3]),
            factor=rng.choice([None, None, 0.1]),
            offset=rng.choice([None, None, 7.0]),
            resolution=rng.choice([None, None, 8.0, 1000.0]),
        )
        for name in names
        for variable in VARIABLES
        if rng.random() < density
    ]
    rng.shuffle(wires)
    signals = [f"{name}.{variable}" for name in names for variable in VARIABLES]
    keep = tuple(rng.sample(signals, rng.randint(1, len(signals)))) if rng.random() < 0.5 else None
    values = array("d", (value for row in zip(*TABLE.values(), strict=True) for value in row))
    table = Series(tuple(TABLE), (None, None), array("d", range(STEPS + 1)).tobytes(), values.tobytes())
    units = {name: Unit(f"{rng.choice('pqr')}/m") for name in names}
    return Scenario("n", "n.toml", 1.0, STEPS, units, tuple(wires), {"table": table}, keep)


def outputs(name: str, step: int, inputs: dict[str, list[float]]) -> dict[str, list[float]]:
    """A model whose every output cell depends on every input cell."""
    seen = (name, step, sorted(inputs.items()))
    return {
        v: [float(zlib.crc32(repr((seen, v, i)).encode())) for i in range(n)] for v, n in VARIABLES.items()
    }


def finished(x, factor, offset, resolution):
    x = factor * x + offset
    return round(x / resolution) * resolution if resolution else x


def plain_loop(scenario: Scenario) -> list[dict[str, list[float]]]:
    rows = []
    for k in range(STEPS + 1):
        inputs = {name: {} for name in scenario.units}
        for each in scenario.connections if k else ():
            value = rows[max(k - each.delay_steps, 0) // each.sample_steps * each.sample_steps][each.source]
            name, variable = each.target.split(".", 1)
            inputs[name][variable] = [
                finished(x, each.factor or 1.0, each.offset or 0.0, each.resolution) for x in value
            ]
        row = {f"{n}.{v}": value for n in scenario.units for v, value in outputs(n, k, inputs[n]).items()}
        rows.append(row | {f"table.{column}": [values[k]] for column, values in TABLE.items()})
    return rows


def by_plan(plan) -> list[list[float]]:
    """Saved rows. Each stage runs to its end before the next starts, which only a true order survives."""
    table = [floats(table_rows(plan.tables[0], 1.0, k, 1)) for k in range(STEPS + 1)]
    rows = [*([] for _ in plan.groups), table]

    def read(producer, at, k, offset=0):
        return rows[producer][max(k - at.delay_steps, 0) // at.sample_steps * at.sample_steps][
            at.cell + offset
        ]

    def step(index, group, k):
        input_row = [
            finished(read(s.producer, s, k), s.factor, s.offset, s.resolution) for s in group.sources if k
        ]
        row = []
        for unit in group.spec.units:
            inputs = {}
            for feed in unit.feeds if k else ():
                cells = range(VARIABLES[feed.variable])
                value = [read(index, feed, k, i) if feed.inside else input_row[feed.cell + i] for i in cells]
                factor, offset = feed.conversion or (1.0, 0.0)
                inputs[feed.variable] = [finished(x, factor, offset, feed.resolution) for x in value]
            row += [x for variable in unit.outputs for x in outputs(unit.name, k, inputs)[variable]]
        assert len(row) == group.spec.output_cells and len(group.sources) == group.spec.input_cells
        rows[index].append(row)

    for stage in dict.fromkeys(group.stage for group in plan.groups):
        for k in range(STEPS + 1):
            for index, group in enumerate(plan.groups):
                if group.stage == stage:
                    step(index, group, k)
    return [[x for of_group in rows[:-1] for x in of_group[k]] for k in range(STEPS + 1)]


def reachable(edges: set[tuple], nodes) -> set[tuple]:
    paths = edges | {(node, node) for node in nodes}
    for via in nodes:
        paths |= {(a, b) for a in nodes for b in nodes if (a, via) in paths and (via, b) in paths}
    return paths


@pytest.mark.parametrize("seed", range(150))
def test_a_plan_means_the_plain_loop(seed):
    scenario = random_scenario(random.Random(seed))
    plan = resolve(scenario, OFFERED)
    signals = [f"{name}.{variable}" for name in scenario.units for variable in VARIABLES]
    kept = [signal for signal in signals if scenario.keep is None or signal in scenario.keep]
    assert [column.name for column in plan.columns] == kept
    for saved, expected in zip(by_plan(plan), plain_loop(scenario), strict=True):
        assert [saved[c.cell : c.cell + c.variable.cells] for c in plan.columns] == [
            expected[s] for s in kept
        ]

    in_rows = {f"{u.name}.{v}" for group in plan.groups for u in group.spec.units for v in u.outputs}
    assert in_rows == {*kept, *(each.source for each in scenario.connections)} & set(signals)
    assert all(len(set(group.sources)) == len(group.sources) for group in plan.groups)
    edges = {(each.source.split(".")[0], each.target.split(".")[0]) for each in scenario.connections}
    paths = reachable(edges, scenario.units)
    groups = {unit.name: group for group in plan.groups for unit in group.spec.units}
    prompt = tuple(replace(each, delay_steps=1, sample_steps=1) for each in scenario.connections)
    without_lags = resolve(replace(scenario, connections=prompt), OFFERED)
    whole = {unit.name: group for group in without_lags.groups for unit in group.spec.units}
    for a, first in scenario.units.items():
        for b, second in scenario.units.items():
            in_one_loop = (a, b) in paths and (b, a) in paths
            assert (groups[a].stage == groups[b].stage) == in_one_loop
            assert (whole[a] is whole[b]) == (in_one_loop and first.model == second.model)
            assert whole[a] is whole[b] or groups[a] is not groups[b]
    assert resolve(pinned(plan), OFFERED) == plan


@pytest.mark.parametrize("seed", range(150))
def test_costs_change_no_value_and_part_no_units_that_are_wired_to_each_other(seed):
    scenario = random_scenario(random.Random(seed))
    cheap, [costly] = (
        resolve(scenario, OFFERED),
        resolve_all([scenario], OFFERED, {m.model: 1.0 for m in OFFERED}),
    )
    values = [
        [[row[c.cell : c.cell + c.variable.cells] for c in plan.columns] for row in by_plan(plan)]
        for plan in (cheap, costly)
    ]
    assert values[0] == values[1]
    crossing = [
        sum(not feed.inside for group in plan.groups for unit in group.spec.units for feed in unit.feeds)
        for plan in (cheap, costly)
    ]
    assert crossing[0] == crossing[1]


def test_costly_modules_around_a_hub_get_up_to_eight_groups_and_cheap_ones_share_one():
    def sizes(costs_s):
        producers = [list(range(1, len(costs_s) + 1)), *[[0] for _ in costs_s]]
        groups = grouping.groups(producers, ["hub", *["cells"] * len(costs_s)], [0, *costs_s])
        return sorted(len(units) for _, units in groups if 0 not in units)

    assert sizes([1e-6] * 20) == [20]
    assert sizes([1e-6, 1e-4, 1e-6, 1e-4]) == [1, 1, 2]
    assert sizes([1e-4] * 20) == [2] * 4 + [3] * 4


def test_a_long_chain_meets_no_recursion_limit():
    count = 50_000
    assert graph.stages([[n + 1] for n in range(count)] + [[]]) == [[n] for n in range(count, -1, -1)]


def test_a_broker_answers_any_damaged_scenario_with_a_plan_or_a_refusal(tmp_path):
    (tmp_path / "c.csv").write_text("time,speed [km/h],gear\n0,1,1\n1,2,2\n")
    (tmp_path / "n.toml").write_text(
        vehicle(
            '[tables.c]\nfile = "c.csv"\n'
            + wire("c.speed", "inverter.speed", "convert = true")
            + wire("c.gear", "inverter.gear")
            + wire("pack.T", "inverter.coolant", "factor = 2\ndelay_steps = 2"),
            top='step = 0.5\nstop = 1\nkeep = ["pack.*"]',
            pack='version = "2.0"\nparameters = {soc0=1, mode=10, map=[1,2,3,4], key="00", aged=true}',
        )
    )
    sound = msgspec.msgpack.decode(msgspec.msgpack.encode(load(tmp_path / "n.toml")[0]))
    junk = [
        None,
        True,
        0,
        -1,
        2**64 - 1,
        1e308,
        float("nan"),
        "",
        ".",
        "*[",
        "pack.T",
        "1e999 K",
        [],
        [[]],
        {},
    ]
    junk += [
        b"",
        b"1234567",
        bytes(16),
        b"\xff" * 16,
        b"\xff" * 32,
        ["a", "a"],
        {"a": 1},
        msgspec.msgpack.Ext(1, b""),
    ]

    def paths(value, path=()):
        inner = (
            value.items() if isinstance(value, dict) else enumerate(value) if isinstance(value, list) else ()
        )
        return [found for key, item in inner for found in [(*path, key), *paths(item, (*path, key))]]

    refused = 0
    for *parents, last in paths(sound):
        for value in junk:
            damaged = inner = copy.deepcopy(sound)
            for key in parents:
                inner = inner[key]
            inner[last] = value
            with contextlib.suppress(msgspec.ValidationError):
                try:
                    plan = resolve(
                        msgspec.msgpack.decode(msgspec.msgpack.encode(damaged), type=Scenario), MODELS
                    )
                    assert len(table_rows(plan.tables[0], plan.step_s, 0, 3)) == 48
                except Refused:
                    refused += 1
    assert refused > 200
