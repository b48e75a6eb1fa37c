"""`convoy tune` on a real fleet. Without scouts only periods and steps can gain.

No outcome depends on the machine's speed: pilots have a day's time, and their pace is counted, not timed.
"""

import json
import math

import numpy as np
import pytest
from support.fleets import running
from typer.testing import CliRunner

from convoy.cli.main import build
from convoy.client.api import Client
from convoy.client.tuning import pilots
from convoy.client.tuning.yardstick import Yardstick
from convoy.examples.layout import Supplier
from convoy.examples.write import make

RULES = '[checks.calm]\nsignal = "east.x"\nmax = 9\n[figures.first]\nsignal = "east.x"\ntake = "max"\n'


@pytest.fixture(scope="module")
def night(tmp_path_factory):
    example = make("exact", 4, 150, 1)
    example.suppliers = dict.fromkeys(example.suppliers, Supplier(1, 20, cores=16))
    text = example.fleet_text()
    example.fleet_text = lambda: text.replace("scouts = true", "scouts = false")
    with running(tmp_path_factory.mktemp("tune"), example) as night:
        for file in night.scenarios:
            file.write_text(file.read_text() + RULES)
        yield night


@pytest.fixture
def tune(night, tmp_path, monkeypatch):
    """A pilot is as fast as its units and wires are seldom due."""
    note, submit = pilots.Pilot.note, Client.submit

    def counted(pilot, status, now_s):
        note(pilot, status, now_s)
        own = pilot.scenario
        times_s = [each.period_s for each in own.connections] + [each.step_s for each in own.units.values()]
        pilot.steps_per_s = math.prod(each / own.step_s for each in times_s if each)

    def only_cold(client, *arguments, **options):
        assert client is night.client or options["cold"]
        return submit(client, *arguments, **options)

    monkeypatch.setattr(pilots.Pilot, "note", counted)
    monkeypatch.setattr(Client, "submit", only_cold)

    def run(source, *more, expect=0):
        options = "-o", tmp_path, "--tolerance", "20%", "--except", "west.*", "--minutes", 1440
        arguments = map(str, ("tune", source, *options, "--profile", night.fleet.profile, *more))
        result = CliRunner().invoke(build("tune"), list(arguments), catch_exceptions=False)
        assert result.exit_code == expect, result.output
        return result

    return run


def test_what_it_writes_has_the_error_that_it_reports(night, tune, tmp_path):
    batches = night.client.batches()
    found = json.loads(tune(night.folder / "scenarios", "--json").stdout)
    assert night.client.batches() == batches
    assert found["is_confirmed"] and found["unchecked_runs"] == 1
    text = (tmp_path / night.scenarios[0].name).read_text()
    assert (
        "# The tolerance held over the whole of 3 runs.\n# Nothing was measured of the family's 1 other"
        in text
    )
    assert all(run["tuned"]["run_s"] < run["untuned"]["run_s"] / 1.2 for run in found["runs"])
    assert found["tuning"] and all(set(each) <= {"period", "step"} for each in found["tuning"].values())
    assert found["runs"][0]["chosen_by_s"] > found["runs"][2]["chosen_by_s"] == 0
    assert 0 < found["half_step"]["error"]["share"] < found["half_step"]["tuned_error"]["share"]
    batches = [night.client.submit(each) for each in (night.folder / "scenarios", tmp_path)]
    untuned, tuned = ({run.name: run for run in night.client.wait(each)} for each in batches)
    night.assert_matches_reference(list(tuned.values()), found["files"])
    for run in found["runs"]:
        before, after = (night.client.result(each[run["name"]]).table() for each in (untuned, tuned))
        shares = {each["name"]: each["share"] for each in run["errors"] + run["excepted"]}
        assert [each["name"] for each in run["excepted"]] == ["west.x"]
        for name in "east.x", "west.x":
            old, new = before[name].to_numpy(), after[name].to_numpy()
            assert 0 < shares[name] == pytest.approx(np.sqrt(np.mean((new - old) ** 2)) / np.ptp(old))
        assert shares["east.x"] <= 0.2 and shares["calm"] == 0 and shares["first"] <= 0.02


def test_a_tuning_that_was_compared_in_part_is_not_confirmed(night, tune, tmp_path, monkeypatch):
    monkeypatch.setattr(
        pilots, "_MOST_VALUES", 100 * night.client.check(night.scenarios[0]).jobs[0].plan.row_cells
    )
    said = tune(night.scenarios[0], expect=1).stdout
    for text in " ".join(said.split()), (tmp_path / night.scenarios[0].name).read_text():
        assert "NOT CONFIRMED: whole runs may exceed the tolerance. Only 1 of 1.5 s" in text
        assert "tolerance held" not in text


def test_a_finished_run_of_the_same_plan_gives_the_untuned_rows(night, tune, tmp_path_factory, monkeypatch):
    file = tmp_path_factory.mktemp("own") / "own.toml"
    text = night.scenarios[0].read_text()
    runs = []
    for ending in "", "[tuning]\neast = { step = 0.05 }\n":
        file.write_text(text + ending)
        runs += night.client.wait(night.client.submit(file))
    file.write_text(text)
    used, checked = [], Yardstick.checked
    monkeypatch.setattr(
        Yardstick, "checked", lambda run, *more: used.append(run.exact.status.id) or checked(run, *more)
    )
    assert json.loads(tune(file, "--json").stdout)["is_confirmed"]
    assert used == [runs[0].id]
    night.assert_matches_reference([night.client.run(runs[0].id)], [file])


def test_it_writes_nothing_if_the_tolerance_leaves_no_gain(night, tmp_path):
    arguments = "tune", night.scenarios[0], "-o", tmp_path / "out", "--minutes", 1440, "--tolerance"
    assert "Found no tuning" in night.convoy(*arguments, "1e-7", expect=1).stdout
    assert "above 0 and below 1" in night.convoy(*arguments, "1", expect=2).stderr
    assert 'no output fits "est.*"' in night.convoy(*arguments, "0.1", "--except", "est.*", expect=2).stderr
    assert not (tmp_path / "out").exists()
