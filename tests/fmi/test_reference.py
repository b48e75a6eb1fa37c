"""The reference loop against plain FMPy calls."""

import random
import struct

import pytest
from msgspec.structs import replace
from support import plain_fmpy
from support.fmi import bits, interface, lag, plan_of, started, unit, values_of
from support.plain_fmpy import Link

from convoy.fmi.run.group import ModelError
from convoy.reference import plain_loop, process
from convoy.scenario.read import file
from convoy.scenario.resolve import resolver


def both_ways(bench, folder, units, links, steps):
    plan = plan_of(folder, units, links, steps)
    ours = values_of(plan, plain_loop.run(plan, {model.sha256: model for _, model, _ in units.values()}))
    fmus = {name: (bench.folder / f"{model.name}.fmu", values) for name, (_, model, values) in units.items()}
    return bits(ours), bits(plain_fmpy.run(fmus, links, plan.step_s, steps))


@pytest.mark.parametrize("seed", range(12))
def test_a_random_graph_gives_what_fmpy_gives(bench, tmp_path, monkeypatch, seed):
    monkeypatch.setattr("convoy.scenario.semantics.wiring.BLOCK_BYTES", 1000)
    rng = random.Random(seed)
    units = {
        f"unit{index}": (
            rng.choice(["acme", "bolt"]),
            bench.model(rng.choice(["plain", "feedthrough", "global_gain"]), rng.choice([2, 3])),
            {"gain": rng.uniform(-2, 2), "y0": rng.random()},
        )
        for index in range(rng.randint(1, 6))
    }
    links = [
        Link(
            f"{rng.choice(list(units))}.y",
            f"{name}.u",
            rng.choice([1, 1, 2, 9, 500]),
            rng.choice([1, 1, 3, 8]),
            rng.choice([None, rng.random()]),
            rng.random(),
        )
        for name in units
        if rng.random() < 0.9
    ]
    ours, theirs = both_ways(bench, tmp_path, units, links, 90)
    assert ours == theirs


def test_values_that_are_not_floats_give_what_fmpy_gives(bench, tmp_path):
    model = bench.model("echo", 2)
    starts = {"Int32_start": -5, "Boolean_start": True, "String_start": "grüß", "Enumeration_start": 40}
    units = {"a": ("acme", model, starts), "b": ("bolt", model, {})}
    links = [
        Link(f"{source}.{kind}_out", f"{target}.{kind}_in", delay)
        for kind in ("Int32", "Boolean", "String", "Enumeration")
        for source, target, delay in (("a", "b", 1), ("b", "a", 2))
    ]
    ours, theirs = both_ways(bench, tmp_path, units, links, 9)
    assert ours == theirs
    assert {row["b.String_out"] for row in ours} == {b"", "grüß".encode()}


def test_a_python_model_gives_what_fmpy_gives(bench, tmp_path):
    units = {"a": ("acme", bench.model("python"), {"gain": 2.0}), "b": ("bolt", bench.model("plain"), {})}
    ours, theirs = both_ways(bench, tmp_path, units, [Link("a.y", "b.u"), Link("b.y", "a.u")], 30)
    assert ours == theirs


def test_a_table_is_read_like_a_unit(bench, tmp_path):
    model = bench.model("plain")
    (tmp_path / "steps.csv").write_text("time,u\n0,1\n0.025,5\n1,5\n")
    (tmp_path / "s.toml").write_text("""
        step = 0.01
        stop = 0.06
        units.a.model = "acme/plain"
        tables.given = { file = "steps.csv", interpolation = "hold", round_times = 0 }
        connections = [{ from = "given.u", to = "a.u" }]
    """)
    plan = resolver.resolve(file.load(tmp_path / "s.toml")[0], [interface(model, "acme")])
    rows = values_of(plan, plain_loop.run(plan, {model.sha256: model}))
    assert [row["a.y"] for row in rows[1:]] == lag([1, 1, 1, 5, 5, 5])


def test_a_failure_comes_after_the_rows_before_it(bench, tmp_path):
    model = bench.model("nan")
    plan = plan_of(tmp_path, {"a": ("acme", model, {})}, [], 20)
    blocks = []
    with pytest.raises(ModelError) as caught:
        for block in plain_loop.run(plan, {model.sha256: model}):
            blocks.append(block)
    assert (caught.value.unit, caught.value.step, caught.value.kind) == ("a", 5, "nan")
    assert len(values_of(plan, blocks)) == 5


def test_a_map_replaces_the_values_that_it_lists_here_and_in_a_group(bench, tmp_path):
    model = bench.model("echo", 2)
    maps = {"Int32": "[[0, -5], [-5, 7]]", "Boolean": "[[true, false], [false, true]]"}
    text = 'step = 1\nstop = 2\nunits.a.model = "acme/m"\nunits.b.model = "acme/m"\n'

    for kind, pairs in maps.items():
        text += f'[[connections]]\nfrom = "a.{kind}_out"\nto = "b.{kind}_in"\nmap = {pairs}\n'
    (tmp_path / "s.toml").write_text(text.replace("acme/m", f"acme/{model.name}"))
    plan = resolver.resolve(file.load(tmp_path / "s.toml")[0], [interface(model, "acme")])
    last = values_of(plan, plain_loop.run(plan, {model.sha256: model}))[-1]
    assert (last["a.Int32_out"], last["b.Int32_out"], last["b.Boolean_out"]) == (
        0,
        -5,
        not last["a.Boolean_out"],
    )
    [feed] = [
        replace(each, cell=0) for each in plan.groups[1].spec.units[0].feeds if each.variable == "Int32_in"
    ]
    group = started(bench.group(unit(model, feeds=[feed], outputs=["Int32_out"])))
    assert group.advance(struct.pack("<3q", 0, -5, 1), 3, 1) == (3, struct.pack("<3q", -5, 7, 1))


def test_units_that_bring_a_library_give_together_what_each_gives_alone(bench, tmp_path):
    """That library keeps the gain, and changes the rounding mode as it is loaded."""

    def columns(units):
        plan, models = plan_of(tmp_path, units, [], 40), {m.sha256: m for _, m, _ in units.values()}
        coming = process.blocks(plan, models, 60, 0)
        rows = values_of(plan, [next(coming)[2]])
        coming.close()
        return {name: [row[name] for row in rows] for name in rows[0]}

    kinds = {"a": ("bundled", 2.0), "b": ("bundled", 3.0), "c": ("plain", 1.0)}
    units = {
        name: ("acme", bench.model(kind), {"y0": gain, "gain": gain}) for name, (kind, gain) in kinds.items()
    }
    alone = {key: column for name in units for key, column in columns({name: units[name]}).items()}
    assert columns(units) == alone and len(alone["a.y"]) == 41
