"""What `models` and `check` say of an open model that loses its scouts only after the probe's last step."""

import json
import time

import pytest
from support.lab import U, Y

from convoy.scenario.model.interface import SCOUTS_LOST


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


def test_a_build_that_has_lost_its_scouts_is_known_for_it(lab, scenario):
    (loop,) = lab.wait(lab.submit(scenario))["loops"]
    assert "uses files" in loop["scouts_off"]
    deadline_s = time.monotonic() + 60
    while problems(lab) != {"a": SCOUTS_LOST, "b": None}:
        assert time.monotonic() < deadline_s, problems(lab)
    checked = lab.convoy("check", scenario)
    assert "without scouts, as x (s) could have none: in a run" in checked.stdout + checked.stderr
    while len(list(lab.dir.glob("nodes/s-*/data/builds-that-lost-scouts"))) < 2:
        assert time.monotonic() < deadline_s
        time.sleep(0.1)


@pytest.mark.xfail(strict=True, reason="bug 115: only a run shows what a model does after the probe's steps")
def test_it_is_known_before_its_first_run(lab, scenario):
    assert problems(lab)["a"]
