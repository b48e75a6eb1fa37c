"""A coupled run whose model would turn open only after the run has stopped."""

import shutil
from functools import partial

import pytest
from support.tiny import Lab, var
from within.test_models import offers, on_a_master, plain, scenario_of

from convoy.errors import ConvoyError
from convoy.scenario.model.within import Within
from convoy.scenario.resolve.resolver import resolve

LOOP = """step = 1
stop = 400
units = {a = {model = "ash/m"}, b = {model = "birch/m"}}
connections = [{from = "a.y", to = "b.u"}, {from = "b.y", to = "a.u"}]
stops.late = {signal = "a.k", max = 299.5}
"""
STEP = """V[2] = 0.9 * V[2] + 0.05 * V[1] + sin(t / 20), V[3] = t;
    int socket(); if (t == 320) socket(1, 1, 0)"""


def on_both(folder, text):
    """A master's log and rows, and what gives the reference's."""
    variables = [var("u", 1, "input"), var("y", 2, "output"), var("k", 3, "output")]
    model = Lab(folder).model("m", variables, step=STEP)
    for supplier in "ash", "birch":
        shutil.copytree(folder / "models" / "s", folder / "models" / supplier)
    scenario = scenario_of(folder, text, Within(1e-5, 0.1))
    return *on_a_master(scenario, model, folder), partial(plain, resolve(scenario, offers(model)), model)


def test_a_socket_after_the_stop_fails_no_coupled_run(tmp_path):  # bug 5070
    log, rows, reference = on_both(tmp_path, LOOP)
    assert (log.status().state, log.status().saved_step) == ("finished", 301), log.status().error
    assert rows == reference()


def test_a_socket_before_the_stop_still_fails_it(tmp_path):
    log, _, reference = on_both(tmp_path, LOOP.replace("299.5", "350"))
    assert "can have no scout near step 321" in log.status().error
    assert log.status().saved_step == 320
    with pytest.raises(ConvoyError, match="needs scouts, and has none"):
        reference()
