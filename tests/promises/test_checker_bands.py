"""The checker's bands are as wide as docs/coupling.md says, and only the inputs named there have one."""

import math
import shutil

import numpy as np
import pytest
from support import tiny

from convoy.checker import lockstep

STEPS = 601
LOOP = 'from = "b.y"\nto = "a.u"'


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    """Whatever its input, `y` climbs from `base` by `slope` in each of 100 steps. `z` repeats the input."""
    lab = tiny.Lab(tmp_path_factory.mktemp("bands"))
    others = [tiny.U, tiny.var("z", 3, "output")]
    others += [tiny.var("base", 4, "parameter"), tiny.var("slope", 5, "parameter")]
    hooks = {"step": "V[3] = V[1], V[6] = fmin(t + h, 100)", "get": "V[2] = V[4] + V[5] * V[6]"}
    lab.model("ramp", [tiny.Y, *others], **hooks)
    lab.model("tall", [tiny.var("y", 2, "output", typed='nominal="50"'), *others], **hooks)
    lab.model("stepped", [tiny.var("y", 2, "output", variability="discrete"), *others], **hooks)
    lab.model("limited", [tiny.Y, tiny.var("u", 1, "input", typed='max="100.5"'), *others[1:]], **hooks)
    shutil.copytree(lab.folder / "models/s", lab.folder / "models/t")
    return lab.folder


def taken(
    folder,
    miss,
    coupling="within = 1e-3",
    a="s/ramp",
    ramp=(0.5, 1),
    wire='from = "a.y"',
    back=LOOP,
    b="t/ramp",
):
    """By how much `b.u` is off in the last step, if the run says that it was off by `miss`."""
    exact = f"""step = 1\nstop = {STEPS}\nunits.b.model = "{b}"
        units.a = {{ model = "{a}", parameters = {{ base = {ramp[0]}, slope = {ramp[1]} }} }}
        [[connections]]\n{back}\n[[connections]]\nto = "b.u"\n{wire}\n"""
    (file := folder / "run.toml").write_text(exact)
    right = lockstep.run(file, folder / "models", STEPS + 1)
    given = {"a.u": right["a.z"], "b.u": right["b.z"] + np.append(np.zeros(STEPS), miss)}
    file.write_text(f"{exact}[coupling]\n{coupling}")
    return lockstep.run(file, folder / "models", STEPS + 1, given)["b.z"][-1] - right["b.z"][-1]


WIDTHS = {
    "range": (0.1, {}),
    "size": (1.0001005, {"ramp": (-1e6 - 0.5, -1)}),
    "no nominal": (1e-5, {"ramp": (0.5, 0)}),
    "nominal": (5e-4, {"ramp": (0.5, 0), "a": "s/tall"}),
    "change": (
        0.2 * math.sqrt(11 / 511),
        {"ramp": (0.5, 2), "coupling": "within = 1e-9\nwithin_change = 0.1"},
    ),
    "the wider of both": (0.1, {"coupling": "within = 1e-3\nwithin_change = 0.1"}),
    "factor": (0.3, {"wire": 'from = "a.y"\nfactor = -3\noffset = 7'}),
}


@pytest.mark.parametrize("name", WIDTHS)
def test_an_input_is_taken_just_inside_its_band_and_refused_just_outside(folder, name):
    width, scenario = WIDTHS[name]
    for miss in 0.9999 * width, -0.9999 * width:
        assert taken(folder, miss, **scenario) == pytest.approx(miss)
    for miss in 1.0001 * width, -1.0001 * width, math.nan, math.inf:
        with pytest.raises(ValueError, match=f"in step {STEPS}, b.u got .* too far"):
            taken(folder, miss, **scenario)


def test_a_whole_number_must_arrive_as_it_is(folder):
    with pytest.raises(ValueError, match="too far"):
        taken(folder, 0.01, ramp=(0, 1))


def test_no_input_may_pass_a_declared_limit_that_its_signal_keeps(folder):
    assert taken(folder, -0.01, b="t/limited") == pytest.approx(-0.01)
    with pytest.raises(ValueError, match="too far"):
        taken(folder, 0.01, b="t/limited")


EXACT = {
    "a sum": {"wire": 'from = ["a.y", "a.y"]'},
    "a discrete output": {"a": "s/stepped"},
    "a resolution": {"wire": 'from = "a.y"\nresolution = 1'},
    "a resolution by pattern": {"wire": 'from = "a.y"\n[resolutions]\n"b.*" = 1'},
    "one supplier": {"a": "t/ramp"},
    "no loop": {"back": 'from = "a.y"\nto = "a.u"'},
}


@pytest.mark.parametrize("name", EXACT)
def test_any_other_input_is_exact_whatever_the_run_says(folder, name):
    assert taken(folder, 0.01, **EXACT[name]) == 0
