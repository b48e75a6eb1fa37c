"""How scouts are scheduled: turns in strong cycles, and loops in series."""

from array import array
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from support import toys
from support.stepping import World

from convoy.host.survey import survey
from convoy.master.exact import marks as graph
from convoy.master.scouts import scouting
from convoy.master.scouts.rings import strong_cycles
from convoy.master.scouts.turns import Turns
from convoy.scenario.definition import Wire
from convoy.scenario.resolve import resolve

SUPPLIERS = ["ash", "birch", "cedar", "douglas"]
TRIP_S = 0.05


def test_a_survey_finds_which_outputs_follow_which_inputs():
    def scout(inputs):
        rows = array("d", inputs)
        return array("d", [y for a, b in zip(rows[::2], rows[1::2], strict=True) for y in (8 * a, a - b / 4)])

    spec = SimpleNamespace(input_cells=2, output_cells=2)
    inputs = array("d", [300.0, 0.01] * 40).tobytes()
    assert survey(spec, inputs, [0, 1], lambda u: scout(u).tobytes()) == [(0, 0, 3), (0, 1, 0), (1, 1, -2)]
    assert survey(spec, inputs, [0, 1], lambda u: scout(u).tobytes()[:80]) is None
    assert survey(spec, array("q", range(80)).tobytes(), [0], lambda u: scout(u).tobytes()) is None


def ring_with_a_chord():
    """u0 -> u1 -> u2 -> u3 -> u0 on input a, and u2 -> u0 on input b."""
    scenario = toys.ring(SUPPLIERS, 10)
    scenario = replace(scenario, connections=(*scenario.connections, Wire("u2.x", "u0.b")))
    nodes, _ = graph.build(resolve(scenario, [toys.interface(name) for name in SUPPLIERS]), 0)
    return sorted(nodes, key=lambda node: node.group.supplier)


def test_strong_cycles_do_not_depend_on_the_signals_units():
    nodes = u0, u1, u2, u3 = ring_with_a_chord()
    gains = {u0: [(0, 0, -20), (1, 0, 30)], u1: [(0, 0, -12)], u2: [(0, 0, -19)], u3: [(0, 0, -25)]}
    (hops,) = strong_cycles(gains)
    assert set(hops) == {(u0, 1, 0), (u1, 0, 0), (u2, 0, 0)}
    cycle = [hop.marks for hop in hops]
    assert (cycle * 2)[cycle.index(u0) :][:3] == [u0, u1, u2] and len(cycle) == 3
    assert strong_cycles({node: [(0, 0, -6)] for node in nodes}) == []


def test_no_turns_are_taken_where_two_strong_cycles_cross():
    u0, u1, u2, u3 = ring_with_a_chord()
    gains = {u0: [(0, 0, -1), (1, 0, 0)], u1: [(0, 0, 0)], u2: [(0, 0, 0)], u3: [(0, 0, 0)]}
    assert strong_cycles(gains) == []


def test_the_groups_of_a_strong_cycle_go_one_at_a_time():
    nodes = u0, u1, u2, u3 = ring_with_a_chord()
    turns, went = Turns(nodes), []
    turns.tick(0.0, paying=True)
    for node, gains in {u0: [(1, 0, 0)], u1: [(0, 0, 0)], u2: [(0, 0, 0)], u3: []}.items():
        turns.note_gains(node, gains)
    for hop in range(1, 31):
        now_s, before = hop * TRIP_S, len(went)
        turns.tick(now_s, paying=True)
        turns.offer(now_s, 0.0, lambda node: not went.append(node))
        for node in went[before:]:
            turns.note_asked(node, 100, TRIP_S, now_s)
            turns.note_answer(node, now_s + TRIP_S)
    in_ring = [node for node in went if node is not u3]
    assert len(in_ring) == 30 and in_ring[in_ring.index(u0) :][:27] == [u0, u1, u2] * 9
    assert went.count(u3) < 13


def world_of(round_trips_s):
    world = World()
    for name, round_trip_s in zip(SUPPLIERS, round_trips_s, strict=True):
        world.supplier(name, hosts=1, round_trip_s=round_trip_s)
    world.run(2)
    return world


@pytest.fixture
def short_windows(monkeypatch):
    """Toys are slow."""
    monkeypatch.setattr(scouting, "_WINDOW_BYTES", 128 * 24)


def test_the_pace_returns_after_a_supplier_was_cut_off(short_windows):
    world = world_of([0.06] * 4)
    log = world.submit(toys.ring(SUPPLIERS, 10**6))

    def steps_in(seconds):
        before = log.status().saved_step
        world.run(seconds)
        return log.status().saved_step - before

    world.run(3)
    before, host = steps_in(5), world.hosts["birch-1"]
    host.cut = True
    host.hang_up()
    world.run(40)
    host.cut = False
    world.run(3)
    assert log.status().loops[0].scouts_off is None
    assert steps_in(5) > 0.8 * before > 400


def test_a_loop_behind_one_in_lockstep_keeps_its_scouts_and_takes_few_rounds():
    world = world_of([0.06] * 4)
    world.supplier("elm", hosts=1, round_trip_s=0.06, scouts=False)
    slow, fast = toys.ring(["ash", "elm"], 1000), toys.ring(SUPPLIERS[2:], 1000)
    units = slow.units | {name.replace("u", "v"): unit for name, unit in fast.units.items()}
    wires = (*slow.connections, Wire("v0.x", "v1.a"), Wire("v1.x", "v0.a"), Wire("u0.x", "v0.b"))
    scenario = replace(slow, units=units, connections=wires)
    log = world.submit(scenario)
    world.finish()
    status = log.status()
    assert log.rows() == toys.lockstep(scenario)
    assert status.loops[1].scouts_off is None and world.traffic["Guess"] < 1000
    assert status.ended_at - status.started_at < 1000 * 0.06 * 1.05
