"""Gears, declared limits and exits in a coupled loop, with real models and scouts."""

import shutil
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

import pytest
from support.tiny import Lab, var
from within.test_models import columns, offers, on_a_master, plain, scenario_of

from convoy.checker import lockstep
from convoy.scenario.model.within import Within
from convoy.scenario.resolve.resolver import resolve

LOOP = """step = 0.01
stop = 12
units.a = {model = "ash/m", parameters = {leads = 1}}
units.b = {model = "birch/m"}
connections = [{from = "a.x", to = "b.v"%s}, {from = "b.y", to = "a.u"}]
"""
GEAR = "1 + floor(2.5 + 2.4 * sin(3 * t + V[2]))"
SATURATED = "fmax(fmin(1.5 * sin(t) + V[2] / 4, 0.9), 0.1)"


def coupled(folder, signal, output=None, input=None, guard="", wire=""):
    """`a.x` is the signal, and `b.v` the input that gets it. Gives both as lockstep pairs them.

    A master, the reference and the checker must agree on the run.
    """
    ends = [var("x", 3, "output", **output or {}), var("v", 4, "input", **input or {})]
    model = Lab(folder).model(
        "m",
        [var("u", 1, "input"), var("y", 2, "output"), *ends, var("leads", 5, "parameter")],
        step=f"""if (!V[5]) {{ {guard} }}
            V[2] += 2 * h * (sin(t) + V[1] / 2 + fmax(fmin(V[4], 9), -9) / 4 - V[2]), V[3] = {signal}""",
    )
    for supplier in "ash", "birch":
        shutil.copytree(folder / "models" / "s", folder / "models" / supplier)
    scenario = scenario_of(folder, LOOP % wire, Within(1e-5, 0.1))
    log, rows = on_a_master(scenario, model, folder)
    assert log.status().state == "finished", log.status().error
    plan = resolve(scenario, offers(model))
    assert rows == plain(plan, model)
    found = columns(plan, model, rows)
    (file := folder / "checked.toml").write_text(
        LOOP % wire + "coupling = {within = 1e-5, within_change = 0.1}"
    )
    with ProcessPoolExecutor(1, get_context("spawn")) as pool:
        checked = pool.submit(lockstep.run, file, folder / "models", 10**6, found).result()
    assert (checked["b.y"] == found["b.y"]).all()
    return found["a.x"][:-1], found["b.v"][1:]


def test_a_gear_arrives_as_it_is_though_nothing_declares_it(tmp_path):
    signal, given = coupled(tmp_path, GEAR)
    assert len(set(signal)) > 4 and (given == signal).all()


@pytest.mark.parametrize("end", ["output", "input"])
def test_so_does_any_value_that_one_end_declares_discrete(tmp_path, end):
    signal, given = coupled(tmp_path, f"({GEAR}) / 7.3", **{end: {"variability": "discrete"}})
    assert len(set(signal)) > 4 and (given == signal).all()


@pytest.mark.parametrize(("factor", "offset"), [(1, 0), (-3.6, 0.7)])
def test_no_input_passes_a_declared_limit_that_its_signal_rests_on(tmp_path, factor, offset):
    low, high = sorted(factor * each + offset for each in (0.1, 0.9))
    wire = f", factor = {factor}, offset = {offset}" * (factor != 1)
    signal, given = coupled(tmp_path, SATURATED, input={"typed": f'min="{low}" max="{high}"'}, wire=wire)
    assert low <= given[1:].min() < low + 0.01 and high - 0.01 < given[1:].max() <= high
    assert (given != factor * signal + offset).any()


@pytest.mark.parametrize("deed", ["return ERROR", "abort()", "exit(1)"])
def test_a_limit_that_only_the_model_knows_fails_no_run(tmp_path, deed):
    assert coupled(tmp_path, SATURATED, guard=f"if (V[4] > 0.9) {deed};")[1].max() == 0.9


def test_a_model_may_first_sort_in_the_middle_of_a_span(tmp_path):
    sorts = "if (t > 5) { static int a[999]; qsort(a, 999, sizeof *a, (void *)strcmp); }"
    asks = "if (t > 7) { long facts[32]; int sysinfo(void *); if (sysinfo(facts)) return ERROR; }"
    coupled(tmp_path, "V[2]", guard=sorts + asks)
