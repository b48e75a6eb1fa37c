"""A model whose outputs follow the choice of clock is offered only once its owner has chosen (bug 5054)."""

import time

import pytest
from fmi.runner.conftest import _where_runners_work  # noqa: F401
from support import snippets
from support.lab import Y, var

from convoy.fmi.probe.describe import unpack
from convoy.fmi.probe.qualify import probe

# No probe takes an hour, but one of its steps lasts for two.
WATCHDOG = "static time_t then; R[2] += !then || time(0) - then < 3600; then = time(0);"
EXPERIMENT = {"experiment": '<DefaultExperiment stepSize="7200"/>'}


def test_it_is_refused_until_its_owner_chooses(lab):
    for name in "unsaid", "hosts", "runs":
        lab.fmu(name, [Y], top="#include <time.h>", step=WATCHDOG, xml=EXPERIMENT)
    lab.up(more='policy.hosts.images = false\npolicy.runs.clock = "run"')
    columns = lab.columns(lab.submit(lab.scenario("run", {"a": "hosts", "b": "runs"}, step=7200, stop=21600)))
    assert (columns["a.y"], columns["b.y"]) == ([0, 1, 2, 3], [0, 1, 1, 1])
    assert lab.convoy("submit", lab.scenario("other", {"a": "unsaid"}, step=7200, stop=21600)).returncode
    (config,) = lab.dir.glob("nodes/s-*/host.toml")
    assert (
        'or `clock = "run"`, under [policy."unsaid"]'
        in lab.convoy("host", "check", "--config", config).stdout
    )


@pytest.mark.parametrize("seed", ["time(0)", "time(0) / 60"])
def test_a_seed_from_the_clock_needs_no_choice(tmp_path, seed):
    fmu = snippets.build(tmp_path / "m.fmu", "long seed;", start=f"seed = {seed};", step="y = seed;")
    found = probe(unpack(fmu, tmp_path / "m"))
    assert found.repeatable and not found.needs_clock_choice


def test_an_open_model_that_follows_the_date_is_refused_until_its_owner_says_so(lab):  # bug 661
    for name in "unsaid", "said", "hidden":
        lab.fmu(
            name,
            [Y, var("z", 4, "output")],
            top="#include <time.h>",
            step=f"R[2] = fmin(time(0) / 86400 - {int(time.time()) // 86400}, 0);",
        )
    lab.up(more='defaults.images = false\npolicy.said.clock = "host"\npolicy.hidden.outputs = ["z"]')
    assert lab.run({"a": "said", "b": "hidden"})["a.y"][-1] == 0
    assert lab.convoy("submit", lab.scenario("other", {"a": "unsaid"})).returncode
    (config,) = lab.dir.glob("nodes/s-*/host.toml")
    assert (
        '`clock = "host"` under [policy."unsaid"]' in lab.convoy("host", "check", "--config", config).stdout
    )
