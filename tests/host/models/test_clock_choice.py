"""A model whose outputs follow the choice of clock is offered only once its owner has chosen (bug 5054)."""

import pytest
from fmi.runner.conftest import _where_runners_work  # noqa: F401
from support import snippets
from support.lab import Lab, Y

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5059: a probe takes only default steps")
def test_a_timeout_that_only_a_longer_step_trips_is_found(tmp_path):
    fmu = Lab(tmp_path).fmu("m", [Y], top="#include <time.h>", step=WATCHDOG)
    assert probe(unpack(fmu, tmp_path / "m")).needs_clock_choice
