"""Guesses in control loops of Float64 signals: Newton's method, wrong and hostile models, and wild rows."""

import math
import struct
from array import array
from contextlib import suppress
from random import Random

import pytest
from msgspec.structs import replace
from support import toys
from support.stepping import World

from convoy.master.exact.run import ExactRun
from convoy.master.scouts import layout, scouting
from convoy.scenario.model.definition import Wire
from convoy.scenario.resolve.resolver import resolve

SUPPLIERS = ["ash", "birch", "cedar"]
SIDE_WIRES = [("x", "b"), ("switch", "c")]


def model(block, order, decay, weights, cell=0, pin=0, is_whole=False, beat=(1, 0), quantum=0):
    head = struct.pack("<ii4bHHf", block, cell, order, 1, is_whole, True, *beat, quantum or is_whole)
    return head + struct.pack("<4fi5f", decay, 0, 0, 0, pin, *weights, 0, 0, 0)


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


def fit_by_formula(monkeypatch, spoil):
    """Toy scouts send their true models, as `spoil` leaves them."""

    def scouted(group):
        gain, block = 1 / group.toys[0].parameters["memory"], group.step // 64
        models = b"".join(model(block + n, 1, max(gain, 0), (gain, gain)) for n in range(5))
        return group._answer._replace(models=spoil(models))

    monkeypatch.setattr(toys.ToyGroup, "scouted", scouted)


def seconds_for_a_servo(monkeypatch, spoil):
    world, scenario = world_of(FloatToy, 0, monkeypatch), toys.ring(SUPPLIERS, 1500, memory=3)
    scenario.units["u0"].parameters["memory"] = -20
    fit_by_formula(monkeypatch, spoil)
    log = world.submit(scenario)
    seconds = world.finish()
    assert log.rows() == toys.lockstep(scenario)
    return seconds


def test_models_settle_a_control_loop_on_the_same_bits_in_far_fewer_rounds(monkeypatch):
    assert seconds_for_a_servo(monkeypatch, bytes) < seconds_for_a_servo(monkeypatch, lambda models: b"") / 2


@pytest.mark.parametrize("seed", range(4))
def test_a_wrong_or_hostile_model_costs_no_bit_and_leaves_the_pace_of_lockstep(seed, monkeypatch):
    random, numbers = Random(seed), [0.0, 1.0, -3.0, 1e30, -1e-30, math.nan, math.inf]

    def hostile(models):
        cell, pin = random.choices([0, 0, 0, -1, 2**30], k=2)
        decay, *weights = random.choices(numbers, k=3)
        kind = random.choice([0, 0, 1, -1]), random.choices([0, 1, 1, 3, 65535], k=2), random.choice(numbers)
        return model(random.randrange(-2, 30), random.randrange(-1, 4), decay, weights, cell, pin, *kind)

    assert seconds_for_a_servo(monkeypatch, hostile) < 1.1 * 1500 * 0.08


def solver_after(values, code, *wires, rounded_cells=()):
    """Of a ring in which every group's signal has had these values."""
    ring = toys.ring(SUPPLIERS, 1000)
    plan = resolve(
        replace(ring, connections=(*ring.connections, *wires)), [toys.interface(name) for name in SUPPLIERS]
    )
    plan = replace(plan, groups=tuple(replace(each, rounded_cells=rounded_cells) for each in plan.groups))
    exact = ExactRun(plan, None, -1, -1)
    for marks, rows in zip(exact.groups, exact.sheet.rows, strict=True):
        rows.scatter(0, len(values), marks.signal_cells, array(code, values).tobytes())
    return layout.new_solver(exact.stages[0], exact.sheet), [len(values) - 1] * 3


def guesses_after(values, code):
    solver, proven = solver_after(values, code)
    assert solver.solve(proven, len(values) + 19, 1000, 200, True) == len(values) + 19
    return list(array(code, solver.expected(0, len(values), 20)))


@pytest.mark.parametrize(("unrounded", "rounded", "foretold"), [(5.0004, 5.0, 5.001), (4.9996, 5.0, 5.0)])
def test_a_scouts_unrounded_answer_foretells_how_a_changed_one_is_rounded(unrounded, rounded, foretold):
    def to_three_decimals(value):
        return array("q", [array("q", array("d", [value]).tobytes())[0] & ~31 | 3] * 64).tobytes()

    solver, proven = solver_after([5.0, 4.0, 6.0] + [5.0] * 61, "d", rounded_cells=((0, 1),))
    solver.solve(proven, 127, 1000, 200, True)
    answers = [to_three_decimals(unrounded), to_three_decimals(5.0), to_three_decimals(5.002)]
    for member, answer in enumerate(answers):
        solver.take(member, 64, 64, solver.inputs(member, 64, 64), answer)
    solver.learn(0, model(0, 0, 0, (0.2, 0)) + model(1, 0, 0, (0.2, 0)))
    solver.solve(proven, 127, 1000, 200, True)
    assert set(array("d", solver.rounded(0, answers[0]))) == {rounded}
    assert array("d", solver.expected(0, 64, 64)).tolist() == [rounded] + [foretold] * 63


def test_an_echo_is_given_only_where_it_is_allowed():
    solver, proven = solver_after([5 + math.sin(step / 9) for step in range(64)], "d")
    solver.solve(proven, 127, 1000, 200, True)
    for member in range(3):
        solver.take(member, 64, 64, bytes(8 * 3 * 64), solver.expected(member, 64, 64))
        solver.learn(member, model(0, 1, 0.1, (0.1, 0.1)) + model(1, 1, 0.1, (0.1, 0.1)))
    assert solver.echoes(0, b"\1") and not solver.echoes(0, b"\0")


def echoes_with(models, allowed, *wires):
    """The first group's, where the groups have these models."""
    solver, proven = solver_after([5 + math.sin(step / 9) for step in range(64)], "d", *wires)
    solver.solve(proven, 127, 1000, 200, True)
    for member, own in enumerate(models):
        solver.take(member, 64, 64, bytes(8 * 3 * 64), solver.expected(member, 64, 64))
        solver.learn(member, own)
    return solver.echoes(0, allowed)


def test_only_a_stepped_signal_echoes_through_a_slow_state_or_another_stepped_one():
    lag, slow = model(0, 1, 0.1, (0.1, 0.1)), model(0, 1, 0.001, (0.001, 0.001))
    stepped = model(0, 0, 0, (1, 0), quantum=0.1)
    assert not echoes_with([lag, lag, slow], b"\1") and not echoes_with([lag, stepped, lag], b"\1")
    assert echoes_with([stepped, stepped, slow], b"\1") and echoes_with([slow, lag, lag], b"\1")


def test_an_echo_is_never_cut_down_to_one_suppliers_response():
    """The second group answers the first at once, and also by way of the third's slow state."""
    lag, wires = model(0, 1, 0.1, (0.1, 0.1)), [Wire("u1.x", "u0.b"), Wire("u2.x", "u1.b")]
    both = lag[:9] + b"\2" + lag[10:] + struct.pack("<i5f", 1, 0.1, 0.1, 0, 0, 0)
    weak, strong = (
        echoes_with([lag, both, model(0, 1, 0.001, (gain, gain))], b"\0\1", *wires) for gain in (1e-4, 1e-3)
    )
    assert weak and strong and weak != strong


def after_a_surprise(values, code, then=b"", **kind):
    """The first group answers 3 too low. Gives the guesses of the second, whose gain is 2.4."""
    solver, proven = solver_after(values, code)
    solver.solve(proven, 127, 1000, 200, True)
    for member, answer in enumerate([47, 50, 50]):
        solver.take(member, 64, 64, array(code, [50] * 64).tobytes(), array(code, [answer] * 64).tobytes())
    solver.learn(1, model(0, 0, 0, (2.4, 0), **kind) + then)
    solver.solve(proven, 127, 1000, 200, True)
    return list(array(code, solver.expected(1, 64, 8)))


def test_an_integer_is_corrected_by_whole_numbers_within_its_range():
    assert after_a_surprise([0, 99] + [50] * 62, "q", is_whole=True) == [50] + [43] * 7
    assert after_a_surprise([45, 99] + [50] * 62, "q", is_whole=True) == [50] + [45] * 7


@pytest.mark.parametrize(
    ("newton", "surprise", "corrected"), [(True, 1e-9, 1), (False, 1e-9, 0), (False, 1, 1)]
)
def test_plain_relaxation_makes_only_the_coarse_corrections(newton, surprise, corrected):
    solver, proven = solver_after([0, 99] + [50] * 62, "d")
    solver.solve(proven, 127, 1000, 200, newton)
    for member, answer in enumerate([50 + surprise, 50, 50]):
        solver.take(member, 64, 64, array("d", [50] * 64).tobytes(), array("d", [answer] * 64).tobytes())
    solver.learn(1, model(0, 0, 0, (2.0, 0)))
    solver.solve(proven, 127, 1000, 200, newton)
    assert array("d", solver.expected(1, 70, 1))[0] - 50 == pytest.approx(2 * surprise * corrected, rel=1e-3)


def test_a_stepped_float_is_not_corrected_by_less_than_half_a_step():
    assert after_a_surprise([0, 99] + [50] * 62, "d", quantum=15) == [50] * 8
    assert after_a_surprise([0, 99] + [50] * 62, "d", quantum=14) == pytest.approx([50] + [42.8] * 7)


def test_an_output_at_a_limit_follows_its_last_clean_model_only_if_its_pin_moves_far():
    at_a_limit = bytes(36)
    assert after_a_surprise([0, 99] + [50] * 62, "d", at_a_limit) == [50] * 8
    assert after_a_surprise([40, 60] + [50] * 62, "d", at_a_limit) == pytest.approx([50] + [47.6] * 7)


def test_a_guess_keeps_to_the_side_of_zero_that_its_signal_has_kept_to():
    falling = [50 - 0.75 * step for step in range(64)]
    assert guesses_after(falling, "d")[-10:] == [0.0] * 10
    assert guesses_after([-1.0, *falling], "d")[-1] == pytest.approx(50 - 0.75 * 83)


def corrections_of(gains):
    """The first group's answer rises by 1 a round. The second has these gains, and its model has 2."""
    (solver, proven), given, corrections = solver_after([0, 99] + [50] * 62, "d"), 50.0, []
    for round_number, gain in enumerate([0, 0, *gains]):
        solver.solve(proven, 127, 1000, 200, True)
        corrections.append(array("d", solver.expected(1, 100, 1))[0] - given)
        given += gain
        for member, answer in enumerate([50.0 + round_number, given, 50.0]):
            solver.take(member, 64, 64, solver.inputs(member, 64, 64), array("d", [answer] * 64).tobytes())
        if not round_number:
            solver.learn(1, model(1, 0, 0, (2, 0)))
    return corrections[2:]


def test_a_model_is_followed_only_as_far_as_it_has_foretold_the_last_answer():
    assert corrections_of([2, 2, 2]) == pytest.approx([2, 2, 2])
    assert corrections_of([0, 0, 2, 2, 2]) == pytest.approx([2, 0.5, 0.125, 0.5, 2])


@pytest.mark.parametrize("has_model", [False, True])
def test_only_a_signal_with_a_model_can_keep_the_window_short(has_model):
    solver, proven = solver_after([0, 99] + [50] * 62, "d")
    solver.solve(proven, 263, 1000, 200, True)
    solver.take(0, 64, 200, solver.inputs(0, 64, 200), array("d", [0, 99] * 100).tobytes())
    solver.learn(0, model(0, 0, 0, (0.1, 0)) * has_model)
    assert (solver.solve(proven, 900, 1000, 200, True) == 463) != has_model


@pytest.mark.parametrize("hunts", [False, True])
def test_a_signal_that_hunts_is_echoed_through_a_slow_state_though_it_has_no_model(hunts):
    solver, proven = solver_after([5 + math.sin(step / 9) for step in range(64)], "d")
    solver.solve(proven, 127, 1000, 200, True)
    levels = array("d", [5 + (step // 16 % 2 if hunts else step // 16) / 4 for step in range(64)])
    for member, own in enumerate([b"", model(0, 1, 0.1, (0.1, 0.1)), model(0, 1, 0.001, (0.001, 0.001))]):
        answer = solver.expected(member, 64, 64) if member else levels.tobytes()
        solver.take(member, 64, 64, bytes(8 * 3 * 64), answer)
        solver.learn(member, own)
    assert bool(solver.echoes(0, b"\1")) == bool(solver.strength(0)) == hunts


def test_a_slower_task_is_corrected_only_on_its_beat():
    assert after_a_surprise([0, 99] + [50] * 62, "d", beat=(5, 3)) == pytest.approx([50] * 4 + [42.8] * 4)


def test_a_wild_model_leaves_nothing_behind_in_the_answers_that_are_made_up_for_a_slow_group():
    solver, proven = solver_after([0, 99] + [50] * 62, "d")
    solver.solve(proven, 127, 1000, 200, True)
    for member, count, answer in (0, 64, 47), (1, 8, 50):
        solver.take(member, 64, count, array("d", [50] * 64).tobytes(), array("d", [answer] * 64).tobytes())
    solver.learn(1, model(0, 1, 0, (1e30, 1e30)))
    solver.solve(proven, 127, 1000, 200, True)
    solver.learn(1, model(0, 0, 0, (0.1, 0)))
    solver.solve(proven, 127, 1000, 200, True)
    assert max(map(abs, array("d", solver.expected(1, 64, 64)))) < 300


def test_guesses_that_keep_leaving_a_signal_at_rest_by_last_bits_are_brought_back():
    (solver, _), lure = solver_after([2.0] * 64, "d"), array("d", [2 + 1e-15] * 20).tobytes()
    solver.solve([0] * 3, 100, 1000, 200, True)
    guesses = []
    for front in range(1, 10):
        solver.take(0, front + 2, 20, bytes(8 * 3 * 20), lure)
        solver.solve([front] * 3, 100, 1000, 200, True)
        guesses.append(array("d", solver.expected(0, front + 10, 1))[0])
    assert guesses == [2 + 1e-15] * 8 + [2.0]


def test_an_earlier_runs_rows_replace_all_guesses_even_where_a_group_has_answered_only_some():
    solver, proven = solver_after(range(64), "q")
    earlier = array("q", [step for step in range(64, 128) for _ in SUPPLIERS]).tobytes()
    for _ in range(2):
        assert solver.solve(proven, 127, 1000, 200, True, earlier) == 127
        assert list(array("q", solver.expected(1, 64, 64))) == list(range(64, 128))
        solver.take(1, 64, 8, solver.inputs(1, 64, 8), solver.expected(1, 64, 8))


def test_a_smooth_signal_is_extrapolated_and_others_are_held():
    smooth = [5 + math.sin(step / 300) for step in range(220)]
    assert guesses_after(smooth[:200], "d") == pytest.approx(smooth[200:], abs=1e-3)
    assert guesses_after(range(200), "q") == [199] * 20
    assert guesses_after([0.0] * 195 + [1.0] * 5, "d") == [1.0] * 20


@pytest.mark.parametrize("seed", range(20))
def test_the_solver_refuses_or_survives_any_bytes(seed):
    random, (solver, proven) = Random(seed), solver_after([1.0] * 10, "d")
    for _ in range(200):
        member, first, count = random.randrange(-1, 4), random.randrange(-5, 900), random.randrange(-2, 700)
        data = random.randbytes(8 * max(count, 0))
        call, *arguments = random.choice([
            (solver.solve, proven, first, 1000, 200, True), (solver.take, member, first, count, data, data),
            (solver.learn, member, model(first // 64, 1, 0.1, (1, 1)) + data[: random.choice([0, 40])]),
            (solver.inputs, member, first, count), (solver.expected, member, first, count),
            (solver.echoes, member, data[:1]), (solver.take, member, first, count // 2, data, data, first),
        ])  # fmt: skip
        with suppress(ValueError):
            call(*arguments)
    assert solver.solve(proven, 20, 20, 200, True) == 20


@pytest.mark.parametrize("seed", range(8))
def test_random_control_loops_give_the_rows_of_lockstep(seed, monkeypatch):
    """With delays, sampling, a limit, a switch, and weak paths across the cycle."""
    fit_by_formula(monkeypatch, bytes)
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
    assert log.status().loops[0].scouts_off is None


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
