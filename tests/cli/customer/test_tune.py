"""`convoy tune` on a real fleet. Without scouts only periods and steps can gain.

No outcome depends on the machine's speed: pilots have a day's time, and their pace is counted, not timed.
"""

import json
import math
import re
import shlex

import numpy as np
import pytest
from support.fleets import running
from typer.testing import CliRunner

from convoy.cli.main import build
from convoy.client.api import Client
from convoy.client.tuning import errors, pilots, search
from convoy.client.tuning.moves import Moves
from convoy.client.tuning.yardstick import Yardstick
from convoy.examples.layout import Supplier
from convoy.examples.write import make

RULES = '[checks.calm]\nsignal = "east.x"\nmax = 9\n[figures.first]\nsignal = "east.x"\ntake = "max"\n'
# Two more units, which stay balanced only while each is the exact opposite of the other.
SADDLE = f"""
[units.left]
model = "eastwork/linear2"
parameters = {{ x0 = 1, gain = 35 }}
[units.right]
model = "westwork/linear3"
parameters = {{ x0 = -1, gain = 35 }}
[[connections]]
from = "left.x"
to = "right.u"
delay_steps = 2
[[connections]]
from = "right.x"
to = "left.u"
delay_steps = 2
resolution = {2.0**-200}
[figures.fall]
signal = "left.x"
take = "final"
"""


@pytest.fixture(scope="module")
def night(tmp_path_factory):
    example = make("exact", 4, 150, 1)
    example.suppliers = dict.fromkeys(example.suppliers, Supplier(1, 4, cores=16))
    text = example.fleet_text()
    example.fleet_text = lambda: text.replace("scouts = true", "scouts = false")
    with running(tmp_path_factory.mktemp("tune"), example) as night:
        for file in night.scenarios:
            file.write_text(file.read_text() + RULES)
        yield night


@pytest.fixture
def tune(night, tmp_path, monkeypatch):
    submit = Client.submit

    def only_cold(client, *arguments, **options):
        assert client is night.client or options["cold"]
        return submit(client, *arguments, **options)

    monkeypatch.setattr(Client, "submit", only_cold)

    def run(source, *more, expect=0):
        options = "-o", tmp_path, "--tolerance", "20%", "--except", "west.*", "--minutes", 1440
        arguments = map(str, ("tune", source, *options, "--profile", night.fleet.profile, *more))
        result = CliRunner().invoke(build("tune"), list(arguments), catch_exceptions=False)
        assert result.exit_code == expect, result.output
        return result

    return run


def test_what_it_writes_is_faster_and_has_the_error_that_it_reports(night, tune, tmp_path):
    batches = night.client.batches()
    found = json.loads(tune(night.folder / "scenarios", "--json").stdout)
    assert night.client.batches() == batches
    assert found["is_confirmed"] and found["unchecked_runs"] == 1
    text = (tmp_path / night.scenarios[0].name).read_text()
    assert (
        "# The tolerance held over the whole of 3 runs.\n# Nothing was measured of the family's 1 other"
        in text
    )
    assert found["tuning"] and all(set(each) <= {"period", "step"} for each in found["tuning"].values())
    assert [run["chosen_by_s"] for run in found["runs"]] == [1.5, 1.5, 0]
    assert 0 < found["half_step"]["error"]["share"] < found["half_step"]["tuned_error"]["share"]
    batches = [night.client.submit(each) for each in (night.folder / "scenarios", tmp_path)]
    untuned, tuned = ({run.name: run for run in night.client.wait(each)} for each in batches)
    night.assert_matches_reference(list(tuned.values()), found["files"])
    for name, run in untuned.items():
        assert run.loops[0].steps_per_round == 1 and tuned[name].loops[0].steps_per_round > 1.9
    for run in found["runs"]:
        before, after = (night.client.result(each[run["name"]]).table() for each in (untuned, tuned))
        shares = {each["name"]: each["share"] for each in run["errors"] + run["excepted"]}
        assert [each["name"] for each in run["excepted"]] == ["west.x"]
        for name in "east.x", "west.x":
            old, new = before[name].to_numpy(), after[name].to_numpy()
            assert 0 < shares[name] == pytest.approx(np.sqrt(np.mean((new - old) ** 2)) / np.ptp(old))
        assert shares["east.x"] <= 0.2 and shares["calm"] == 0 and shares["first"] <= 0.02


def test_it_backs_off_if_the_check_shows_what_the_search_missed(night, tune, tmp_path_factory, monkeypatch):
    """The search is made blind, as one is that sees only a run's start. Its boldest steps move `swing` 4%."""
    monkeypatch.setattr(search, "_MARGIN", math.inf)
    monkeypatch.setattr(errors, "FIGURE_SHARE", 0.03)
    file = tmp_path_factory.mktemp("strict") / "strict.toml"
    file.write_text(night.scenarios[0].read_text() + '[figures.swing]\nsignal = "east.x"\ntake = "rms"\n')
    result = tune(file, "--json", "--tolerance", "90%")
    assert "It moves swing by 4.3% in strict, so it backs off" in result.stderr
    found = json.loads(result.stdout)
    assert found["is_confirmed"] and found["tuning"]["east"] == {"step": 0.05}  # of 0.1
    assert 0 < {each["name"]: each["share"] for each in found["runs"][0]["errors"]}["swing"] < 0.9 * 0.03


def test_with_no_time_to_check_again_a_tuning_is_refused_and_kept(night, tune, tmp_path, monkeypatch):
    for name in "_MARGIN", "_RECHECK":
        monkeypatch.setattr(search, name, math.inf)
    monkeypatch.setattr(errors, "FIGURE_SHARE", 0.03)
    file, out = tmp_path / "strict.toml", tmp_path / "out"
    file.write_text(night.scenarios[0].read_text() + '[figures.swing]\nsignal = "east.x"\ntake = "rms"\n')
    said = tune(file, "--tolerance", "90%", "-o", out, expect=1).stdout
    assert said.endswith(f"To accept that: convoy submit {out / 'refused'}\n")
    assert [each.name for each in out.iterdir()] == ["refused"]
    text = (out / "refused" / file.name).read_text()
    assert "# REFUSED" in text and "# Too far: swing by 4.3% (last bits" in text


def test_a_tuning_that_saves_too_little_is_refused_and_kept(night, tune, tmp_path, monkeypatch):
    monkeypatch.setattr(search, "_LEAST_GAIN", math.inf)
    tune(file := night.scenarios[0], expect=1)
    assert [each.name for each in tmp_path.iterdir()] == ["refused"]
    comments, table = (tmp_path / "refused" / file.name).read_text().split("[tuning]")
    assert "# REFUSED: no tuning within the tolerance saves" in comments and table.strip()


def test_what_last_bits_move_is_accepted_in_one_step(night, tune, tmp_path, tmp_path_factory, monkeypatch):
    """Without scouts nothing is rounded, so the search is given a rounding that upsets the balance."""
    monkeypatch.setattr(Moves, "rounded", lambda moves, *_: moves.nudged({}))
    file = tmp_path_factory.mktemp("saddle") / "saddle.toml"
    file.write_text(night.scenarios[0].read_text() + SADDLE)
    result = tune(file, expect=1)
    assert "a change of last bits alone moves" in result.stderr.split("It checks the fastest")[0]
    assert [each.name for each in tmp_path.iterdir()] == ["within-scatter"], result.output
    text = (written := tmp_path / "within-scatter" / file.name).read_text()
    assert "# ONLY WITHIN SCATTER" in text and "tolerance held" not in text
    assert set(re.findall(r"# Within scatter: (\S+) by .*last bits", text)) == {"fall", "left.x", "right.x"}
    night.convoy(*shlex.split(result.stdout.split("To accept that: convoy")[1]))
    (run,) = night.client.wait(night.client.batches()[-1].id)
    night.assert_matches_reference([run], [written])
    assert min(loop.steps_per_round for loop in run.loops) > 1.2


def test_a_run_with_more_values_than_memory_holds_is_confirmed(night, tune, monkeypatch):  # bug 2067
    cells = night.client.check(night.scenarios[0]).jobs[0].plan.row_cells
    monkeypatch.setattr(pilots, "_MOST_VALUES", 100 * cells)
    assert "tolerance held over the whole" in " ".join(tune(night.scenarios[0]).stdout.split())


def test_a_tuning_that_was_compared_in_part_is_not_confirmed(night, tune, tmp_path, monkeypatch):
    monkeypatch.setattr(pilots.Pilot, "read_to_end", lambda *_: None)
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
