"""`[sweep.sample]` draws a sweep's cases."""

import subprocess
import sys

import numpy as np
import pytest
from scipy import stats
from support.scenario import plans, refusal, unit, vehicle

from convoy.scenario.read.file import load
from convoy.scenario.resolve.settings import settings

UNIFORM = '{ distribution = "uniform", min = 0, max = 1 }'
METHODS = ["random", "latin-hypercube", "sobol"]


def sample(draw=f"pack.soc0 = {UNIFORM}", count=4, seed=7, method="random"):
    options = f'count = {count}\nseed = {seed}\nmethod = "{method}"'
    return f"[sweep.sample]\n{options}\n[sweep.sample.draw]\n{draw}\n"


def values(folder, text, parameter="soc0"):
    (path := folder / "night.toml").write_text(vehicle(text))
    return [scenario.units["pack"].parameters[parameter] for scenario in load(path)]


@pytest.mark.parametrize("method", METHODS)
@pytest.mark.parametrize(
    ("keys", "law"),
    [
        ('"uniform", min = -2, max = 6', stats.uniform(-2, 8)),
        ('"log-uniform", min = 1e-3, max = 10', stats.loguniform(1e-3, 10)),
        ('"normal", mean = 5, sd = 2', stats.norm(5, 2)),
        ('"normal", mean = 5, sd = 2, min = 4', stats.truncnorm(-0.5, np.inf, 5, 2)),
        ('"triangular", min = 1, mode = 2, max = 5', stats.triang(0.25, 1, 4)),
    ],
)
def test_values_have_the_stated_distribution(tmp_path, method, keys, law):
    drawn = values(tmp_path, sample(f"pack.soc0 = {{ distribution = {keys} }}", 2000, method=method))
    assert stats.kstest(drawn, law.cdf).statistic < (0.04 if method == "random" else 0.003)
    assert law.support()[0] <= min(drawn) and max(drawn) <= law.support()[1]


def test_a_log_normal_values_mean_and_sd_are_its_own_and_not_its_logarithms(tmp_path):
    draw = 'pack.soc0 = { distribution = "log-normal", mean = 50, sd = 20 }'
    drawn = values(tmp_path, sample(draw, 4096, method="sobol"))
    assert (np.mean(drawn), np.std(drawn)) == pytest.approx((50, 20), rel=0.01)
    assert abs(stats.skew(np.log(drawn))) < 0.05


def test_integers_include_both_ends_and_choices_go_by_their_weights(tmp_path):
    draw = f'pack.a = {{ distribution = "integer", min = {2**62}, max = {2**62 + 3} }}\n'
    draw += 'pack.b = { distribution = "choice", values = ["x", "y", "z"], weights = [3, 0, 1] }'
    text = sample(draw, 8, method="latin-hypercube")
    assert sorted(values(tmp_path, text, "a")) == [2**62 + n // 2 for n in range(8)]
    assert sorted(values(tmp_path, text, "b")) == ["x"] * 6 + ["z"] * 2


@pytest.mark.parametrize("method", METHODS)
def test_a_seed_gives_the_same_cases_and_keys_are_independent(tmp_path, method):
    def drawn(parameter="soc0", count=1000, seed=7):
        draw = f"pack.soc0 = {UNIFORM}\npack.other = {UNIFORM}"
        return values(tmp_path, sample(draw, count, seed, method), parameter)

    assert drawn() == drawn() and not set(drawn()) & set(drawn(seed=8))
    assert abs(np.corrcoef(drawn(), drawn("other"))[0, 1]) < 0.1
    assert (drawn(count=10) == drawn()[:10]) == (method != "latin-hypercube")


def test_every_draw_runs_at_each_case_and_grid_point_and_is_stored_in_its_plan(tmp_path):
    (tmp_path / "cases.csv").write_text("name,pack.series\nsmall,48\nlarge,96\n")
    draw = 'pack.T0 = { distribution = "uniform", min = 10, max = 30, unit = "degC" }'
    text = '[sweep]\ncases = "cases.csv"\ngrid.stop = [1, 2]\n' + sample(draw, 2)
    batch = plans(tmp_path, vehicle(text))
    assert [(plan.name, unit(plan, "pack").parameters["series"]) for plan in batch] == [
        (f"night-{case}-000{n}_stop={stop}", series)
        for case, series in (("small", 48), ("large", 96))
        for n in (1, 2)
        for stop in (1, 2)
    ]
    kelvin = [settings(plan)["pack.T0"] for plan in batch]
    assert kelvin == [kelvin[0], kelvin[0], kelvin[2], kelvin[2]] * 2 and kelvin[0] != kelvin[2]
    assert all(283.15 < each < 303.15 for each in kelvin)


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ('"gauss", mean = 1, sd = 1', 'distribution: unknown choice "gauss"'),
        ('"normal", mean = 1, std = 1', 'unknown key "std"'),
        ('"normal", mean = 1', '"normal" needs sd'),
        ('"normal", mean = 1, sd = 0', "sd: must be a finite number above 0"),
        ('"normal", mean = nan, sd = 1', "mean: must be a finite number"),
        ('"normal", mean = 0, sd = 1, min = 40', "almost none of the distribution"),
        ('"normal", mean = "1 K", sd = 1', "mean: must be a number"),
        ('"uniform", min = 0, max = 1, sd = 1', "not sd"),
        ('"uniform", min = 2, max = 1', "min must be less than max"),
        ('"log-uniform", min = 0, max = 1', "min: must be a finite number above 0"),
        ('"triangular", min = 0, mode = 2, max = 1', "mode must lie between"),
        ('"integer", min = 0.5, max = 3', "must be whole numbers"),
        ('"choice", values = []', "at least one"),
        ('"choice", values = [1, 2], weights = [1]', "weights: must be 2 numbers"),
        ('"choice", values = [1, 2], weights = [1, nan]', "weights: must be 2 numbers"),
    ],
)
def test_a_bad_distribution_is_refused_with_its_place(tmp_path, keys, message):
    said = refusal(tmp_path, vehicle(sample(f"pack.soc0 = {{ distribution = {keys} }}")))
    assert "sweep.sample.draw: pack.soc0: " in said and message in said


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (sample().replace("seed = 7", ""), 'sweep.sample: the key "seed" is missing'),
        (sample(count=10**9), "1,000,000,000 scenarios are more than the limit"),
        (sample(""), "is empty"),
        (sample("pack.soc0 = [0, 1]"), "must be a distribution, such as"),
        (sample("pack.soc0 = { min = 0, max = 1 }"), "names no distribution"),
        (sample(f"pakc.soc0 = {UNIFORM}"), 'did you mean "pack.soc0"'),
        (sample(f"stop = {UNIFORM}"), 'use distribution = "choice"'),
        ("[sweep]\ngrid.pack.soc0 = [1]\n" + sample(), "is set twice"),
        (sample('pack.soc0 = { distribution = "uniform", min = 2, max = 3 }'), "draw 1: "),
    ],
)
def test_a_bad_sample_is_refused(tmp_path, text, message):
    assert message in refusal(tmp_path, vehicle(text))


def test_only_a_sample_loads_its_library():
    script = "import sys, convoy.scenario.read.file; assert 'scipy' not in sys.modules"
    subprocess.run([sys.executable, "-c", script], check=True)
