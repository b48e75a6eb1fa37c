"""The models that a scout fits to stepped signals, and to units with a slower task of their own."""

import math
import struct
from array import array
from types import SimpleNamespace

import pytest
from support.fmi import started, unit
from support.tiny import U, Y, var

from convoy.fmi.run.scout_process import Window

WHOLE_U, WHOLE_Y = var("u", 1, "input", "Int32"), var("y", 2, "output", "Int32")
WAVE = [math.sin(step / 20) for step in range(512)]


def last_model(bench, model, code, passes):
    """Of the last block, once a scout has been over each of these inputs."""
    group = started(bench.group(unit(model)))
    for inputs in passes:
        window = Window(array(code, inputs).tobytes(), len(inputs), 60, bytes(4), bytes(4), nudge=1e-3)
        group.begin_scouting(window)
        answer = group._scouts.answer(wait=True)
    group.close()
    assert not answer.failed
    models, head = answer.models, struct.Struct("<ii4BHH3f8x")
    while models:
        _, _, order, terms, is_whole, is_clean, period, phase, quantum, decay, _ = head.unpack_from(models)
        gain = struct.unpack_from("<if", models, head.size)[1] if terms else None
        models = models[head.size + 24 * terms :]
    return SimpleNamespace(
        order=order,
        is_whole=is_whole,
        is_clean=is_clean,
        quantum=quantum,
        beat=(period, phase),
        decay=decay,
        gain=gain,
    )


def twice(values, shift):
    return values, [value + shift for value in values]


def test_nudges_grow_until_they_show_the_gain_under_an_integer_output(bench, lab):
    sensor = lab.model("m", [U, WHOLE_Y], step="V[2] = (int)(100 * V[1] + 500)")
    model = last_model(bench, sensor, "d", twice(WAVE, 0.01))
    assert (model.is_whole, model.order) == (1, 0) and model.gain == pytest.approx(100, rel=0.05)


@pytest.mark.parametrize(
    ("step", "quantum", "gain"),
    [
        ("V[2] = (int)(100 * V[1] + 500) / 7.0", 1 / 7, 100 / 7),
        ("V[2] += 0.5 * ((int)(100 * V[1] + 500) - V[2])", 0.5, 50),
        ("V[2] = 100 * V[1] / 7", 0, 100 / 7),
        ("V[2] = V[1] > 0 ? V[1] : 0", 0, None),
        ("V[2] += 1 + 1e-7 * V[1]", 0, 1e-7),
    ],
    ids=["rounded", "rounded and then filtered", "smooth", "often at a limit", "slow"],
)
def test_a_stepped_float_is_told_from_a_smooth_one(bench, lab, step, quantum, gain):
    model = last_model(bench, lab.model("m", [U, Y], step=step), "d", twice(2 * WAVE, 0.0123))
    assert quantum / 2 <= model.quantum <= 3 * quantum  # behind a filter, the noise of a fit overstates it
    assert not gain or model.gain == pytest.approx(gain, rel=0.1)


def test_an_output_that_is_a_mode_gets_no_model(bench, lab):
    switch = lab.model("m", [U, WHOLE_Y], step="V[2] = V[1] > 0.5")
    assert last_model(bench, switch, "d", twice([0.5 + value / 1e6 for value in WAVE], 1e-7)).gain is None


@pytest.mark.parametrize("version", [2, 3])
def test_a_measured_integer_input_is_nudged_within_the_values_that_it_has_had(bench, lab, version):
    step = "if (V[1] < -50 || V[1] > 50) abort(); V[2] += 0.25 * (2 * V[1] - V[2])"
    counts = [round(50 * value) for value in WAVE]
    model = last_model(bench, lab.model("m", [WHOLE_U, Y], version, step=step), "q", [counts[::-1], counts])
    assert (model.is_whole, model.decay, model.gain) == pytest.approx((0, 0.25, 0.5))


@pytest.mark.parametrize(
    "value",
    [lambda k: k % 16, lambda k: k // 2, lambda k: k * k * 37 % 256, lambda k: k // 64 % 4 * 10],
    ids=["rolling counter", "slow counter", "checksum", "mode"],
)
def test_other_integers_are_not_nudged(bench, lab, value):
    values = [value(step) for step in range(512)]
    assert (
        last_model(bench, lab.model("m", [WHOLE_U, Y], step="V[2] = V[1]"), "q", twice(values, 2)).gain
        is None
    )


def test_a_model_that_refuses_a_nudged_integer_is_then_probed_without(bench, lab):
    picky = lab.model("m", [WHOLE_U, Y], step="if ((int)V[1] % 2) return ERROR; V[2] = V[1]")
    even = [2 * round(50 * value) for value in WAVE]
    assert last_model(bench, picky, "q", twice(even, 4)).gain is None


@pytest.mark.parametrize(("period", "phase"), [(2, 0), (5, 3), (10, 1)])
def test_a_unit_with_a_slower_task_gets_a_model_of_that_task(bench, lab, period, phase):
    step = f"if ((int)++V[5] % {period} == {phase}) V[2] += 0.25 * (2 * V[1] - V[2])"
    model = last_model(bench, lab.model("m", [U, Y], step=step), "d", twice(WAVE, 0.01))
    assert model.is_clean and model.beat == (period, phase)
    assert (model.decay, model.gain) == pytest.approx((0.25, 0.5))
