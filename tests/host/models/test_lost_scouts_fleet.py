"""An open model that loses its scouts only after the probe's last step."""

import json

import pytest
from support.lab import U, Y


@pytest.fixture
def scenario(lab):
    looks = 'struct stat s; if (t > 2) stat("stop.flag", &s);'
    lab.fmu("a", [U, Y], top="#include <sys/stat.h>", step=looks + "R[2] += h * (1 - R[2] - 0.1 * R[1]);")
    lab.fmu("b", [U, Y], supplier="t", step="R[2] += h * (R[1] - R[2]);")
    lab.up(hosts=2, round_trip_ms=10, more="scouts = true\ndefaults.images = false")
    return lab.scenario("run", {"x": "a", "y": "t/b"}, [("x.y", "y.u"), ("y.y", "x.u")], step=0.01, stop=5)


def problems(lab):
    models = json.loads(lab.convoy("models", "--json").stdout)["models"]
    return {model["name"]: model.get("scouts_problem") for model in models}


def test_a_run_that_loses_its_scouts_takes_them_from_no_later_run(lab, scenario):
    (loop,) = lab.wait(lab.submit(scenario))["loops"]
    assert "uses files" in loop["scouts_off"]
    later = lab.convoy("submit", scenario, "--wait", "--set", "stop=1", "--set", "coupling.within=1e-5")
    assert later.returncode == 0, later.stderr
    assert problems(lab) == {"a": None, "b": None}


@pytest.mark.xfail(strict=True, reason="bug 115: only a run shows what a model does after the probe's steps")
def test_it_is_known_before_its_first_run(lab, scenario):
    assert problems(lab)["a"]
