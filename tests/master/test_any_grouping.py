"""A scenario gives the same bits however its units are grouped, also after a difficult start (bug 2013).

A real master and real models run on the fake clock.
"""

from functools import partial
from random import Random

import pytest
from msgspec.structs import replace
from support.fmi import interface, values_of
from support.real_workers import RealWorker
from support.stepping import Host, World
from support.tiny import Lab, U, Y, var

from convoy.reference import plain_loop
from convoy.scenario.model.definition import Scenario, Unit, Wire
from convoy.scenario.resolve.layout import grouping
from convoy.scenario.resolve.resolver import resolve
from convoy.scenario.resolve.unresolve import pinned
from convoy.wire.formats import blocks
from convoy.wire.formats.records import Kind

SUPPLIERS = ["ash", "birch", "cedar"]
SUPPLY, PLAIN, UNREADABLE, KEEPS_NAN, NEEDS_STOP, SET_FAILS, READ_FAILS, EXIT_FAILS, ROW_0_FAILS = range(9)


@pytest.fixture
def pump(tmp_path):
    """It runs unless the `other` does, and shows how it was started. Its `habit` makes that difficult."""
    return Lab(tmp_path).model(
        "pump",
        [U, Y, var("other", 3, "input"), var("habit", 4, "parameter"), var("calls", 5, "output")],
        set=f"""if (V[4] == {SET_FAILS} && ref == 3 && values[i] == 7) return ERROR; V[9]++""",
        get=f"""if (V[4] == {UNREADABLE} && !V[1] || V[4] == {READ_FAILS} && V[3] == 7) return ERROR;
            if (V[4] == {ROW_0_FAILS} && V[8] == 1 && !m->has_stop && V[3] != 5) return ERROR;
            if (V[4] == {KEEPS_NAN} && !V[1]) V[7] = 1;
            V[2] = V[7] ? NAN : V[4] == {SUPPLY} ? 12 : m->has_stop ? 5 : V[1] ? !V[3] : 7""",
        start=f"if (V[4] == {EXIT_FAILS} && !m->has_stop && V[3] != 5) return ERROR; V[8] = 1",
        step=f"if (V[4] == {NEEDS_STOP} && !m->has_stop) return ERROR; V[5] = V[9]; V[8] = 2",
    )


def plant(habits, others, suppliers, at_once=()):
    units = {f"u{n}": Unit(f"{suppliers[n]}/pump", {"habit": habit}) for n, habit in enumerate(habits)}
    wires = [Wire(f"u{habits.index(SUPPLY)}.y", f"{name}.u") for name in units]
    wires += [Wire(f"u{other}.y", f"u{n}.other", int(n not in at_once)) for n, other in enumerate(others)]
    return Scenario("plant", "plant.toml", 1.0, 3.0, units, tuple(wires))


def offers(model, scouts=False):
    return [replace(interface(model, each), scouts=scouts, exact_state=False) for each in SUPPLIERS]


def run(scenario, model, folder, scouts=False):
    """Its plan and rows. Scouts only decide the groups here, as they have no part in a start."""
    world = World()
    for offer in offers(model, scouts):
        world.hosts[offer.supplier] = Host(world, offer.supplier, offer, 0.001)
        world.hosts[offer.supplier].worker_type = partial(RealWorker, {model.sha256: model}, folder)
    log = world.submit(scenario, scouts=False)
    world.finish()
    saved = [blocks.unpack(data).rows for kind, _, data in log.records if kind == Kind.ROWS]
    return log.job.plan, values_of(log.job.plan, saved)


@pytest.mark.parametrize("seed", range(16))
def test_any_grouping_gives_the_same_bits(pump, tmp_path, monkeypatch, seed):
    random, groups = Random(seed), grouping.groups
    kinds = [[UNREADABLE] * 2, [KEEPS_NAN] * 2, [SET_FAILS, READ_FAILS], [EXIT_FAILS, ROW_0_FAILS]][seed % 4]
    first, second, third, fourth = ring = random.sample(range(4), 4)
    roles = [*kinds, SUPPLY, random.choice([PLAIN, NEEDS_STOP, *kinds])]
    habits = [roles[ring.index(n)] for n in range(4)]
    others = [ring[ring.index(n) - 1] for n in range(4)]
    if seed % 5:  # an interlocked pair, in one loop with the rest
        others[first], others[second], others[third], others[fourth] = second, first, fourth, first
    at_once = [n for n in random.sample(range(4), random.randrange(2)) if habits[n] != SUPPLY]
    plan, rows = run(plant(habits, others, ["ash"] * 4, at_once), pump, tmp_path)
    assert rows == values_of(plan, plain_loop.run(plan, {pump.sha256: pump}))
    for scouts in False, True, True:
        loners = random.sample(range(4), 2)
        monkeypatch.setattr(grouping, "groups", lambda *a, loners=loners: groups(*a[:3], loners, *a[4:]))
        scenario = plant(habits, others, random.choices(SUPPLIERS, k=4), at_once)
        plan, regrouped = run(scenario, pump, tmp_path, scouts)
        assert regrouped == rows
        assert values_of(plan, plain_loop.run(plan, {pump.sha256: pump})) == rows


def test_a_rerun_starts_in_its_originals_order_however_it_is_grouped(pump, tmp_path, monkeypatch):
    scenario = plant([SUPPLY, UNREADABLE, UNREADABLE], [1, 2, 1], ["ash", "birch", "ash"])
    stored = replace(resolve(scenario, offers(pump)), start_order=())  # as earlier releases planned it
    saved = values_of(stored, plain_loop.run(stored, {pump.sha256: pump}))
    assert (saved[0]["u2.y"], run(scenario, pump, tmp_path)[1][0]["u2.y"]) == (1, 0)
    assert run(pinned(stored), pump, tmp_path) == (replace(stored, date=0), saved)
    monkeypatch.setattr(grouping, "groups", lambda *_: [(0, [0]), (0, [1]), (0, [2])])
    assert run(pinned(stored), pump, tmp_path)[1] == saved
