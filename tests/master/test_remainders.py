"""The solver learns from earlier answers where a unit's rounding will flip."""

import math
from array import array
from random import Random

import pytest
from master.test_newton import model, solver_after

STEPS, BIT = 64, math.ulp(50.0)


def adds_up(inputs, dice):
    value = 50.0
    return [value := value + each / 64 for each in inputs]


def in_levels(inputs, dice):
    return [float(round(each * 1e12 + 50)) for each in inputs]


def flips_by_chance(inputs, dice):
    return [each + BIT * (dice.random() < 0.3) for each in adds_up(inputs, dice)]


def passes(unit, fitted, size, spread, seed):
    """The second group's last answer, its guess and its next answer, as the first one's signal wavers."""
    dice, (solver, proven) = Random(seed), solver_after([-99, 199] + [0] * 62, "d")
    base, last = [dice.uniform(-size, size) for _ in range(STEPS)], None
    solver.solve(proven, 127, 1000, 200, True)
    solver.learn(1, fitted)
    for _ in range(60):
        wavering = array("d", [each + dice.uniform(-spread, spread) for each in base])
        solver.take(0, 64, STEPS, solver.inputs(0, 64, STEPS), wavering.tobytes())
        solver.solve(proven, 127, 1000, 200, True)
        inputs, guess = solver.inputs(1, 64, STEPS), list(array("d", solver.expected(1, 64, STEPS)))
        answer = unit(array("d", inputs), dice)
        solver.take(1, 64, STEPS, inputs, array("d", answer).tobytes())
        yield last, guess, answer
        last = answer


def flips(one, other):
    apart = [0, *(a - b for a, b in zip(one, other, strict=True))]
    return sum(apart[k] != apart[k + 1] for k in range(STEPS))


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("unit", "fitted", "size", "spread"),
    [
        (adds_up, model(0, 1, 0, (1 / 64, 1 / 64)), 0.1, 10 * BIT),
        (in_levels, model(0, 0, 0, (1e12, 0), quantum=1), 2e-11, 2e-13),
    ],
    ids=["last bits", "levels"],
)
def test_most_flips_come_to_be_foretold(unit, fitted, size, spread, seed):
    late = list(passes(unit, fitted, size, spread, seed))[30:]
    came = sum(flips(last, answer) for last, _, answer in late)
    missed = sum(flips(guess, answer) for _, guess, answer in late)
    assert came > 100 and missed < came / 2


def test_flips_that_come_by_chance_are_not_foretold():
    late = list(passes(flips_by_chance, model(0, 1, 0, (1 / 64, 1 / 64)), 0.1, BIT / 4, 0))[30:]
    assert all(guess == last != answer for last, guess, answer in late)
