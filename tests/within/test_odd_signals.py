"""Signals that a band does not suit."""

import shutil

import pytest
from support.tiny import Lab, var
from within.test_models import SUPPLIERS, offers, on_a_master, plain, scenario_of

from convoy.scenario.resolve.resolver import resolve

LOOP = """
step = 0.01
stop = 9
units.a = {model = "ash/m", parameters = {first = 1}}
units.b.model = "birch/m"
connections = [{from = "a.y", to = "b.u"}, {from = "b.y", to = "a.u"}]
"""


def model_of(folder, step, u="continuous", y="continuous"):
    variables = [var("u", 1, "input", variability=u), var("y", 2, "output", variability=y)]
    model = Lab(folder).model("m", [*variables, var("first", 3, "parameter")], step=step)
    for supplier in SUPPLIERS:
        shutil.copytree(folder / "models" / "s", folder / "models" / supplier)
    return model


@pytest.mark.parametrize("end", ["u", "y"])
def test_a_discrete_signal_gets_no_band(tmp_path, end):  # bug 5063
    model = model_of(tmp_path, "V[2] = V[1];", **{end: "discrete"})
    assert not resolve(scenario_of(tmp_path, LOOP), offers(model)).coupled.banded


def test_one_that_is_briefly_infinite_keeps_within_its_band(tmp_path):  # bug 5064
    step = """long k = t / h + 1.5;
        V[5] += h * (V[3] ? V[1] - V[5] : 2 * (sin(3 * t) + 0.01 * fmin(V[1], 500) - V[5]));
        V[2] = !V[3] ? V[5] : k % 200 < 3 ? INFINITY : 100 + 50 * (k / 200 % 2) + sin(t) + 0.1 * V[5];"""
    model = model_of(tmp_path, step)
    log, rows = on_a_master(scenario_of(tmp_path, LOOP), model, tmp_path)
    assert log.status().state == "finished" and rows == plain(log.job.plan, model)
