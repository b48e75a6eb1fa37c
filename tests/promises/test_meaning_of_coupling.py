"""Random systems with every way of coupling give the bits of the checker's loop, however they are run."""

import math
from random import Random

import numpy as np
import pytest
from support import systems, tiny
from support.fmi import interface, values_of

from convoy.checker import lockstep
from convoy.client.api import Client
from convoy.client.results.inputs import Inputs
from convoy.fmi.run.group import Group
from convoy.master.exact.run import ExactRun
from convoy.reference import plain_loop
from convoy.scenario.read.file import load
from convoy.scenario.resolve.resolver import resolve
from convoy.scenario.resolve.unresolve import pinned
from convoy.scenario.semantics import wiring
from convoy.scenario.semantics.initialisation import Rounds, Treatments
from convoy.scenario.semantics.table_sampling import all_rows
from convoy.wire._native import digest


@pytest.fixture(scope="module")
def models(tmp_path_factory):
    systems.build(lab := tiny.Lab(tmp_path_factory.mktemp("systems")))
    return lab


def as_bits(columns):
    return {
        name: [float(value).hex() for value in values] for name, values in columns.items() if name != "time"
    }


def bits_of(plan, blocks):
    rows = values_of(plan, blocks)
    return as_bits({name: [row[name] for row in rows] for name in rows[0]})


def by_groups(plan, lab, random):
    """Each group runs as far ahead as a master would let it, and now and then goes on from its snapshot."""

    def made(spec):
        return Group(spec, [lab.models[unit.model] for unit in spec.units], lab.folder)

    exact, rounds = ExactRun(plan, None, -1, -1), Rounds(plan, Treatments())
    groups, sheet = [made(group.spec) for group in plan.groups], exact.sheet
    while (readings := [group.read() for group in groups]) and rounds.go_on(any(new for _, new in readings)):
        for marks in exact.groups:
            exact.take_first_row(marks, readings[marks.index][0])
        for index, group in enumerate(groups):
            group.set(sheet.inputs(index, 0, 1))
    for marks in exact.groups:
        exact.take_first_row(marks, groups[marks.index].start())
    while exact.saved_step < plan.steps:
        marks = random.choice(exact.groups)
        at, first = marks.index, marks.real + 1
        if (count := min(marks.limit(), plan.steps, first + random.randrange(20)) - marks.real) > 0:
            inputs = sheet.inputs(at, first, count)
            exact.take(
                marks, count, groups[at].advance(inputs, count, math.inf)[1], digest(first, count, inputs)
            )
            exact.check(marks)
        if random.random() < 0.02:
            groups[at].save(lab.folder / "state")
            groups[at] = made(marks.group.spec)
            groups[at].start()
            groups[at].restore(lab.folder / "state")
        released = exact.ready_step
        yield sheet.whole(exact.saved_step + 1, released - exact.saved_step)
        exact.note_saved(released)


@pytest.mark.parametrize("sums", [False, True])
@pytest.mark.parametrize("seed", range(25))
def test_groups_and_the_reference_give_the_checkers_bits(models, seed, sums):
    random = Random(seed)
    path = systems.write(random, models.folder / "run.toml", 150, sums=sums)
    offered = [interface(model, name) for model in models.models.values() for name in systems.SUPPLIERS]
    plan = resolve(*load(path), offered)
    expected = as_bits(lockstep.run(path, models.folder / "models", plan.steps + 1))
    assert (
        bits_of(plan, plain_loop.run(plan, {each.sha256: each for each in models.models.values()}))
        == expected
    )
    assert bits_of(plan, by_groups(plan, models, random)) == expected
    assert resolve(pinned(plan), offered) == resolve(pinned(plan, current_models=True), offered) == plan


@pytest.mark.parametrize("seed", range(12))
def test_a_results_inputs_are_what_the_reference_gave_its_units(models, seed, monkeypatch):
    random = Random(seed)
    path = systems.write(random, models.folder / "run.toml", 150, sums=True)
    offered = [interface(model, name) for model in models.models.values() for name in systems.SUPPLIERS]
    plan = resolve(*load(path), offered)
    data = b"".join(plain_loop.run(plan, {each.sha256: each for each in models.models.values()}))
    rows = np.hstack([np.frombuffer(data, np.uint64).reshape(151, -1), all_rows(plan, 0, 151)])
    monkeypatch.setattr(wiring, "BLOCK_BYTES", 1)
    inputs, first = Inputs(plan, None), random.choice([0, 77])
    found = inputs.appended(first, lambda step: [(k, rows[k : k + 3]) for k in range(step, 151, 3)])
    given = np.vstack([block for _, block in found])[first - 151 :, rows.shape[1] :]
    plain, expected = wiring.Wiring(plan, inputs._wires), np.zeros((151, inputs.cells), np.uint64)
    for step, (places, _) in enumerate(plain.prepare(0, 151)):
        plain.store(step, rows[step].tobytes())
        is_due = [step % wire.stride == 0 for wire in inputs._wires]
        expected[step] = np.where(
            is_due, np.frombuffer(plain.inputs(step, places), np.uint64), expected[step - 1]
        )
    assert given.tolist() == expected[first:].tolist()


def test_a_fleet_gives_them_too_though_a_host_dies(lab):
    systems.build(tiny.Lab(lab.folder))
    kinds = [("plain", "clocked")] * 5 + [("plain", "loner")] * 3
    paths = [systems.write(Random(n), lab.folder / f"run{n}.toml", 300, kind) for n, kind in enumerate(kinds)]
    paths += [
        systems.write(Random(n), lab.folder / f"sums{n}.toml", 300, kinds[n], sums=True) for n in range(2, 8)
    ]
    gate = lab.gate(100)
    held = [lab.write(f"held-{path.name}", path.read_text() + gate.unit()) for path in paths]
    lab.up(hosts=2, round_trip_ms=10, more="scouts = true\nexact_state = true")
    assert " s: n" in lab.convoy("check", *paths).stdout  # the loops' lags
    with Client(lab.dir / "profile.toml") as client:
        assert all(0 < run.total_s < math.inf for run in client.forecast(paths).runs)
        batch = client.submit(held)
        status = lab.wait(batch.runs[0].id, lambda status: (status["saved_step"] or 0) > 0)
        assert not lab.fleet("kill", next(iter(status["units"].values()))["host"] or "s-1").returncode
        gate.release()
        runs = client.wait(batch)
        for path, run in zip(paths, runs, strict=True):
            assert run.state == "finished", run.error
            result, expected = client.result(run), as_bits(lockstep.run(path, lab.folder / "models", 301))
            assert as_bits(result.table().drop_columns("gate.y").to_pydict()) == expected
    loops = [loop for run in runs for loop in run.loops]
    assert any(loop.scout_cpu_s for loop in loops)
    assert not any(word in (loop.scouts_off or "") for loop in loops for word in ("disagreed", "internal"))


def test_units_that_step_in_turn_are_each_told_the_stop_time_that_their_first_step_needs(lab):
    step = "if (!m->has_stop) return ERROR; V[2] = V[1] + 1"
    tiny.Lab(lab.folder).model("needy", [tiny.U, tiny.Y], step=step)
    found = lab.run({"b": "needy", "a": "needy"}, [("a.y", "b.u", "delay = 0")])
    assert found["b.y"][:2] == [0, 2] and lab.reference() == found
