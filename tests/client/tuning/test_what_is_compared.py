"""`convoy tune` compares all that a report shows, and writes files that run what it has compared."""

import math
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace
from support.client import plan_of, status_of, variable
from support.scenario import vehicle, wire

from convoy.client.tuning import errors, files
from convoy.client.tuning.yardstick import Yardstick
from convoy.scenario.model.definition import Scenario, Unit
from convoy.scenario.model.rules import Check, Figure, Rules
from convoy.scenario.read.file import load
from convoy.wire.messages.status import UNSETTLED, Warnings
from convoy.wire.messages.verdicts import CheckResult, FigureResult, Judgement

RAMP = np.linspace(0, 1, 1001)[:, None]
ROWS = {"u.state": np.hstack([RAMP, -1e5 * RAMP]), "u.grid": np.hstack([1e5 * RAMP] * 2 + [RAMP, RAMP / 2])}
PLAN = plan_of([variable("state", shape=(2,)), variable("grid", shape=(2, 2))], 1000)


def pilot(checks=(), figures=(), step_s=None, **status):
    return SimpleNamespace(
        scenario=Scenario("run", "test", 0.1, 100, {"u": Unit("acme/m", step_s=step_s)}),
        step=1000, is_whole=True, is_done=True, status=status_of(**status), rows=lambda plan: dict(ROWS),
        judged=lambda step: Judgement(0.1, {}, list(checks), list(figures)),
    )  # fmt: skip


def too_far(rules, untuned, tuned, excepted=()):
    """The names of what breaks a tolerance of 1%."""
    run = Yardstick(None, replace(PLAN, rules=rules), {}, set(excepted), untuned, untuned)
    return [each.name for each in run.errors_of(tuned, is_final=True) if each.of(0.01) > 1]


@pytest.mark.parametrize("signal", ["u.state[1]", "u.state", "u.grid[2,1]"])
def test_a_figure_is_held_against_the_range_of_no_wider_element(signal):
    rules = Rules(figures={"peak": Figure(signal=signal, take="max")})
    untuned, near, far = (pilot(figures=[FigureResult("peak", each, None)]) for each in (1, 1.0009, 1.0011))
    assert (too_far(rules, untuned, near), too_far(rules, untuned, far)) == ([], ["peak"])


def test_a_check_of_a_difference_is_not_held_against_its_signals_range():  # bug 2492
    rules = Rules({"gap": Check(signal="u.state[1]", minus="u.grid[2,1]", max=1)})
    assert too_far(
        rules,
        *(
            pilot([CheckResult("gap", True, each, None, 0, "u.state[1]", "K", None, 1)])
            for each in (1e-4, 2e-4)
        ),
    ) == ["gap"]


def test_a_figure_that_was_infinite_has_moved_too_far_and_widens_no_range():
    rules = Rules(figures={"peak": Figure(signal="u.state[1]", take="max")})
    assert too_far(rules, *(pilot(figures=[FigureResult("peak", each, None)]) for each in (math.inf, 1.0)))
    values = np.array([[300.0], [301.0], [math.inf], [300.0]])
    assert errors.extent(values).range == 1
    assert errors.distance(values, values + 1) == pytest.approx(0.75**0.5)


@pytest.mark.parametrize(
    ("before", "after", "found"),
    [((True, 1.0, None), (True, 1.009, None), []),
     ((True, 1.0, None), (True, 1.9, None), ["cool"]),
     ((True, 1.0, None), (True, None, None), ["cool", "cool"]),  # which a report shows as not judged
     ((False, 3.0, 100), (False, 3.0, 109), []),
     ((False, 3.0, 100), (False, 3.0, 600), ["cool"])],
)  # fmt: skip
def test_a_checks_worst_value_and_first_breach_are_compared(before, after, found):
    rules = Rules({"cool": Check(signal="u.state[1]", max=2)})
    pair = [pilot([CheckResult("cool", *each, 0, "u.state[1]", None, None, 2)]) for each in (before, after)]
    assert too_far(rules, *pair) == found
    assert too_far(rules, *pair, ["cool"]) == too_far(rules, *pair, ["u.state"]) == found[1:]


def test_a_tuning_may_not_change_who_warns_or_which_stop_ends_a_run():
    seldom, often = (pilot(warnings={"u": Warnings(steps, 7)}) for steps in (1, 9))
    assert too_far(Rules(), pilot(), seldom) == too_far(Rules(), seldom, pilot()) == ["whether u warns"]
    assert not too_far(Rules(), seldom, often)
    assert too_far(Rules(), pilot(stopped_by="it is too hot"), pilot(stopped_by="it is empty"))


@pytest.mark.parametrize(
    "draw",
    ['[sweep.sample.draw]\ncycle.file = { distribution = "choice", values = ["a.csv", "b.csv"] }',
     '[sweep.sample.draw]\n"Cycle.File" = { distribution = "choice", values = ["a.csv", "b.csv"] }',
     '[sweep.sample.draw.cycle.file]\ndistribution = "choice"\nvalues = ["a.csv", \'..\\in\\b.csv\']',
     'draw.cycle.file.values = ["a.csv", "b.csv"]\ndraw.cycle.file.distribution = "choice"'],
)  # fmt: skip
def test_a_written_sample_draws_the_same_files(tmp_path, draw):
    for folder, name, value in ("in", "a", 1), ("in", "b", 2), ("far/out", "a", 7), ("far/out", "b", 7):
        (tmp_path / folder).mkdir(parents=True, exist_ok=True)
        (tmp_path / folder / f"{name}.csv").write_text(f"time,v\n0,{value}\n9,3")
    table = '[tables.cycle]\nfile = "a.csv"\n' + wire("cycle.v", "inverter.trim")
    source = tmp_path / "in" / "night.toml"
    source.write_text(vehicle(f"{table}[sweep.sample]\ncount = 16\nseed = 7\n{draw}\n"))
    written = files.write(source, files.read(source), tmp_path / "far/out", ["cycle"], "")
    before, after = ([replace(each, origin="") for each in load(path)] for path in (source, written))
    assert after == before and len({each.tables["cycle"].values for each in after}) == 2


def test_a_longer_step_at_which_a_model_always_warns_is_too_far():  # bug 2381
    always = pilot(step_s=10, warnings={"u": Warnings(10, 100)})
    assert too_far(Rules(), pilot(), always) == ["whether u warns"]
    assert too_far(Rules(), pilot(warnings={"u": Warnings(10, 0)}), always) == ["the time for which u warns"]
    assert not too_far(Rules(), pilot(warnings={"u": Warnings(1000, 1)}), always)


def test_a_tuning_may_not_unsettle_the_start():  # bug 2380
    assert too_far(Rules(), pilot(), pilot(notes=[UNSETTLED])) == ["whether the initial values settle"]


@pytest.mark.parametrize(
    ("top", "end"),
    [
        ("", "[sweep.grid]\ncycle.file = FILES"),
        ("", "[sweep]\ngrid.cycle.file = FILES"),
        ("", "[sweep.grid.cycle]\nfile = FILES\n[checks]\n[sweep.units]"),
        ("sweep.grid.cycle.file = FILES", ""),
        ("sweep.labels = []\nsweep.grid.cycle.file = FILES", ""),
        ("sweep = { grid = { cycle.file = FILES } }", ""),
    ],
)
def test_a_written_grid_keeps_its_runs_names(tmp_path, top, end):  # bug 3175
    for value, name in enumerate(["summer/wltp.csv", "winter/wltp.csv", "a/w.csv", "b/plain.csv"]):
        (tmp_path / name).parent.mkdir()
        (tmp_path / name).write_text(f"time,v\n0,{value}\n9,3")
    table = '[tables.cycle]\nfile = "a/w.csv"\n' + wire("cycle.v", "inverter.trim")
    names = r"['summer/wltp.csv', './winter/wltp.csv', 'a\w.csv', 'b/plain.csv']"
    source = tmp_path / "night.toml"
    source.write_text(f"{top}\n{vehicle(table + end)}\n".replace("FILES", names))
    written = files.write(source, files.read(source), tmp_path / "far/out", ["cycle"], "")
    before, after = ([(each.name, each.tables) for each in load(path)] for path in (source, written))
    assert after == before and before[0][0] == "night_cycle=wltp-155f5704"
