"""A coupled run whose model would turn open only after the run has stopped."""

import shutil

import pytest
from support.tiny import Lab, var
from within.test_models import on_a_master, scenario_of

from convoy.scenario.model.within import Within

LOOP = """step = 1
stop = 400
units = {a = {model = "ash/m"}, b = {model = "birch/m"}}
connections = [{from = "a.y", to = "b.u"}, {from = "b.y", to = "a.u"}]
stops.late = {signal = "a.k", max = 299.5}
"""
STEP = """V[2] = 0.9 * V[2] + 0.05 * V[1] + sin(t / 20), V[3] = t;
    int socket(); if (t == 320) socket(1, 1, 0)"""


@pytest.mark.xfail(strict=False, reason="bug 5070: a scout meets that call beyond the stop")
def test_a_socket_after_the_stop_fails_no_coupled_run(tmp_path):
    variables = [var("u", 1, "input"), var("y", 2, "output"), var("k", 3, "output")]
    model = Lab(tmp_path).model("m", variables, step=STEP)
    for supplier in "ash", "birch":
        shutil.copytree(tmp_path / "models" / "s", tmp_path / "models" / supplier)
    log, _ = on_a_master(scenario_of(tmp_path, LOOP, Within(1e-5, 0.1)), model, tmp_path)
    assert log.status().state == "finished", log.status().error
