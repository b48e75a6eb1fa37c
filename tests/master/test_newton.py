"""Guesses in control loops of Float64 signals: Newton's method, and rows that have run wild."""

import math
from array import array
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from support import toys
from support.stepping import World

from convoy.host.survey import step_response
from convoy.master.exact import marks as graph
from convoy.master.exact.proof import Proof, Trial
from convoy.master.exact.sheet import Sheet
from convoy.master.scouts import scouting
from convoy.master.scouts.newton import Newton
from convoy.master.scouts.rings import Hop
from convoy.scenario.definition import Wire
from convoy.scenario.resolve import resolve

SUPPLIERS = ["ash", "birch", "cedar"]
STEPS = 600
SIDE_WIRES = [("x", "b"), ("switch", "c")]
SPEC = SimpleNamespace(input_cells=1, output_cells=1)


class Loop:
    """Each group's output at a step follows its input, which is the row before of the group before."""

    def __init__(self):
        self.plan = resolve(toys.ring(SUPPLIERS, STEPS), [toys.interface(name) for name in SUPPLIERS])
        self.nodes = sorted(graph.build(self.plan, 0)[0], key=lambda node: node.group.supplier)
        self.newton, self.eagerness = Newton(), 0.25
        self.newton.follow([Hop(node, 0, 0) for node in self.nodes])

    def scout(self, node, inputs, count=STEPS):
        place, rows = self.nodes.index(node), array("d")
        x = (0.0, 0.0, 17.0)[place]
        for step, u in enumerate(array("d", inputs)):
            pedal = self.eagerness * (18 + math.sin(step / 300) - u)
            rows.append(x := (pedal, x + (300 * u - x) / 5, x + (28 * u - 0.4 * x * x) / 190_000)[place])
        return rows.tobytes()

    def lap(self, speeds, spoil):
        """Gives the controller's next inputs."""
        inputs = speeds
        for node, start in zip(self.nodes, (0.0, 0.0, 17.0), strict=True):
            inputs = self.newton.improve(node, 1, inputs)
            if cells := self.newton.wanted(node, STEPS):
                response = step_response(SPEC, inputs, STEPS, cells, lambda u, _, at=node: self.scout(at, u))
                self.newton.note_response(node, inputs, spoil(response))
            inputs = array("d", [start]).tobytes() + self.scout(node, inputs)[:-8]
        return inputs

    def settle(self, spoil=lambda response: response):
        """The laps until one gives the same bits as the one before, and those bits."""
        speeds, before, laps = array("d", [17.0] * STEPS).tobytes(), None, 0
        while speeds != before:
            speeds, before, laps = self.lap(speeds, spoil), speeds, laps + 1
            assert laps < STEPS
        return laps, speeds


@pytest.fixture(scope="module")
def plain():
    return Loop().settle(spoil=lambda response: b"")


def test_a_control_loop_settles_on_the_same_bits_in_far_fewer_laps(plain):
    laps, speeds = Loop().settle()
    assert speeds == plain[1] and laps < plain[0] / 2


@pytest.mark.parametrize("factor", [-1, -0.5, 3, 1e200, 0, math.nan, math.inf])
def test_a_wrong_response_costs_few_laps_and_no_bit(plain, factor):
    laps, speeds = Loop().settle(lambda given: array("d", [y * factor for y in array("d", given)]).tobytes())
    assert speeds == plain[1] and laps <= plain[0] * 1.25


def test_a_model_that_stops_being_true_is_set_aside():
    loop, other = Loop(), Loop()
    loop.settle()
    loop.eagerness = other.eagerness = 0.01
    (laps, speeds), plain = loop.settle(), other.settle(spoil=lambda response: b"")
    assert speeds == plain[1] and laps <= plain[0] + 6


@pytest.mark.parametrize("response", [bytes(801), bytes(1 << 20)], ids=["ragged", "long"])
def test_a_response_of_the_wrong_size_is_refused(response):
    with pytest.raises(ValueError, match="wrong size"):
        Loop().settle(lambda _: response)


@pytest.mark.parametrize("cells", [(1, 0), (0, 1), (-1, 0)])
def test_a_host_traces_only_cells_that_the_group_has(cells):
    with pytest.raises(ValueError, match="lacks"):
        step_response(SPEC, bytes(800), 100, cells, lambda inputs, count: inputs)


def test_the_wild_end_of_a_long_window_is_not_guessed_again_after_a_shorter_one():
    loop = Loop()
    sheet, (producer, reader, _) = Sheet(loop.plan, 0), loop.nodes
    proof, cells = Proof(loop.nodes, sheet), producer.group.spec.output_cells
    sheet.rows[producer.index].put(0, 1, bytes(8 * cells))
    for values in ([1.0] * 5 + [1e300] * 95, [1.0] * 5):
        rows = array("d", [value for value in values for _ in range(cells)]).tobytes()
        proof.take(producer, Trial(1, len(values), bytes(8 * len(values))), rows)
    assert set(array("d", sheet.inputs(reader.index, 2, 99, guessed=True))) == {1.0}


class FloatToy(toys.Toy):
    """Its cells hold Float64s. `memory` is its time constant, and a negative one makes it a servo."""

    def __post_init__(self):
        self.value = 10.0 + self.parameters["x0"] / 1000

    def read(self):
        return {"x": array("q", array("d", [self.value]).tobytes())[0], "switch": int(self.value > 10.5)}

    def step(self, k):
        a, b = array("d", array("q", [self.inputs["a"], self.inputs["b"]]).tobytes())
        memory, pull = self.parameters["memory"], (b + self.inputs["c"]) / 1000
        goal = a - self.value if memory > 0 else min(max(10 + math.sin(k / 200) - a, -1), 1)
        self.value += (goal + pull) / abs(memory)


def world_of(toy, seed, monkeypatch):
    monkeypatch.setattr(toys, "Toy", toy)
    monkeypatch.setattr(scouting, "_WINDOW_BYTES", 256 * 40)  # toys are slow
    world = World(seed)
    for name in SUPPLIERS:
        world.supplier(name, hosts=1, round_trip_s=world.random.uniform(0.02, 0.08), exact_state=False)
    world.run(2)
    return world


@pytest.mark.parametrize("seed", range(8))
def test_random_control_loops_give_the_rows_of_lockstep(seed, monkeypatch):
    """With delays, sampling, a limit, a switch, and weak paths across the cycle."""
    corrected, improve = [], Newton.improve

    def noting(newton, node, first_step, inputs):
        corrected.append((improved := improve(newton, node, first_step, inputs)) != inputs)
        return improved

    monkeypatch.setattr(Newton, "improve", noting)
    world = world_of(FloatToy, seed, monkeypatch)
    random = world.random
    scenario = toys.ring(SUPPLIERS, 1500, memory=random.choice([1, 3]))
    scenario.units["u0"].parameters["memory"] = -random.randint(60, 150)
    wires = [replace(wire, delay_steps=random.choice([1, 1, 3])) for wire in scenario.connections]
    wires[0] = replace(wires[0], sample_steps=random.choice([1, 1, 2]))
    wires += [Wire(f"u{random.randrange(3)}.{x}", f"u{random.randrange(3)}.{u}") for x, u in SIDE_WIRES]
    scenario = replace(scenario, connections=tuple(wires))
    log = world.submit(scenario)
    world.finish()
    assert log.rows() == toys.lockstep(scenario)
    assert log.status().loops[0].scouts_off is None and any(corrected)


def seconds_for_a_ring_of(toy, monkeypatch):
    world, scenario = world_of(toy, 0, monkeypatch), toys.ring(SUPPLIERS, 1500, memory=100)
    log = world.submit(scenario)
    seconds = world.finish()
    assert log.rows() == toys.lockstep(scenario)
    return seconds


def test_a_scout_that_blows_up_on_early_guesses_does_not_hold_its_loop_back(monkeypatch):
    blown = []

    class Fragile(FloatToy):
        def step(self, k):
            super().step(k)
            if k == 700 and len(blown) < 4:  # scouts get there often before a real unit does
                blown.append(k)
                self.value = 1e250

    assert seconds_for_a_ring_of(Fragile, monkeypatch) < 1.2 * seconds_for_a_ring_of(FloatToy, monkeypatch)


def test_a_true_leap_is_not_taken_for_a_wild_row_for_long(monkeypatch):
    class Leaping(FloatToy):
        def step(self, k):
            super().step(k)
            self.value *= 1e30 if k == 700 else 1

    assert seconds_for_a_ring_of(Leaping, monkeypatch) < 2 * seconds_for_a_ring_of(FloatToy, monkeypatch)
