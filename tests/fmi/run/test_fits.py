"""The linear models that a scout fits to its units' answers."""

import math
import select
import struct
from random import Random
from typing import NamedTuple

import pytest
from support import snippets
from support.fmi import pack, started, unit

from convoy.fmi.probe.describe import unpack
from convoy.fmi.run.scout_process import Window
from convoy.scenario.model.plan import Feed

BLOCKS = 24
SECOND_INPUT = snippets._DESCRIPTION.replace('causality="parameter" variability="fixed"', 'causality="input"')


class Fitted(NamedTuple):
    period: int
    decays: tuple
    weights: dict  # by pin

    def step_response(self, beats):
        states, (weights,), outputs = [0.0] * 5, self.weights.values(), []
        for _ in range(beats):
            outputs.append(y := states[0] + weights[0])
            states[:4] = (states[j] + states[j + 1] + weights[j + 1] - self.decays[j] * y for j in range(4))
        return outputs


def fitted(bench, folder, step, inputs, top=""):
    """A model for each block. `inputs` gives `u` and `gain` for a step."""
    fmu = snippets.build(folder / "m.fmu", top, step=step, files={"modelDescription.xml": SECOND_INPUT})
    member = unit(unpack(fmu, folder / "m"), feeds=[Feed("u", 0), Feed("gain", 1)])
    group, rows = (
        started(bench.group(member, input_cells=2)),
        [x for k in range(64 * BLOCKS) for x in inputs(k)],
    )
    for first in 0.0, 1.0:  # a block is probed on its second pass
        rows[0] += first
        group.begin_scouting(
            Window(pack(rows), 64 * BLOCKS, 60, bytes(4), struct.pack("<2i", 0, 1), nudge=1e-3)
        )
        while (answer := group.scouted()) is None:
            select.select([group.awaited_scout[0]], [], [], 1)
    group.close()
    data, models = answer.models, []
    while data:
        terms, period, *decays = struct.unpack_from("<9xb2xH6x4f", data)
        weights = {pin: rest for pin, *rest in struct.iter_unpack("<i5f", data[36 : 36 + 24 * terms])}
        models.append(Fitted(period, decays, weights))
        data = data[36 + 24 * terms :]
    assert len(models) == BLOCKS
    return models


def waving(k):
    return 2 + math.sin(k / 20), 1.0


def test_a_mass_on_a_shaft_needs_a_higher_order(bench, tmp_path):
    step = "v += 0.2 * (u - x) - 0.1 * v; x += v; y += 0.01 * x + v;"
    v = x = y = 0.0
    response = []
    for _ in range(300):
        x += (v := v + 0.2 * (1 - x) - 0.1 * v)
        response.append(y := y + 0.01 * x + v)
    model = fitted(bench, tmp_path, step, waving, "double v, x;")[-1]
    assert model.step_response(300) == pytest.approx(response, rel=1e-2)


def test_a_task_with_few_steps_in_a_block_is_fitted_over_several(bench, tmp_path):
    model = fitted(bench, tmp_path, "if (k++ % 25 == 3) y += 0.5 * (u - y);", waving, "long k;")[-1]
    assert model.period == 25
    assert model.step_response(3) == pytest.approx([0.5, 0.75, 0.875], rel=1e-3)


def test_an_input_that_stands_for_blocks_between_its_steps_is_still_nudged(bench, tmp_path):
    models = fitted(bench, tmp_path, "y = 3 * u;", lambda k: (2 + k // 320 % 2, 1.0))
    assert [model.step_response(1) for model in models[5:]] == [pytest.approx([3])] * (BLOCKS - 5)


def test_no_nudge_takes_an_input_below_zero_if_it_has_never_been_there(bench, tmp_path):
    fitted(bench, tmp_path, "y = sqrt(u);", lambda k: (max(math.sin(k / 9), 0), 1.0), "double sqrt(double);")


@pytest.mark.parametrize("seed", range(3))
def test_rounding_residue_gets_no_weight_by_chance(bench, tmp_path, seed):
    dice, step = Random(seed), "x += 0.2 * (u * u + gain - x); v += 0.1 * (x - v); y += 0.02 * (v - y);"
    models = fitted(bench, tmp_path, step, lambda k: (waving(k)[0], dice.choice([0, 1e-15])), "double v, x;")
    assert [set(model.weights) for model in models] == [{0}] * BLOCKS


@pytest.mark.xfail(strict=True, reason="bug 1320: nudges follow the angles' range, and not their difference")
def test_a_gear_with_backlash_is_fitted_on_the_flank_that_it_rests_on(bench, tmp_path):
    step = "double d = u - gain; y = 40 * (d > 0.03 ? d - 0.03 : d < -0.03 ? d + 0.03 : 0);"
    model = fitted(bench, tmp_path, step, lambda k: (k / 50 + 0.035, k / 50))[-1]
    assert [weights[0] for weights in model.weights.values()] == pytest.approx([40, -40], rel=0.01)
