"""`convoy tune` on a real fleet. Without scouts only periods and steps can gain."""

import numpy as np
import pytest
from support.fleets import running

from convoy.examples.layout import Supplier
from convoy.examples.write import make

RULES = '[checks.calm]\nsignal = "east.x"\nmax = 9\n[figures.first]\nsignal = "east.x"\ntake = "max"\n'


@pytest.fixture(scope="module")
def night(tmp_path_factory):
    example = make("exact", 3, 150, 1)
    example.suppliers = dict.fromkeys(example.suppliers, Supplier(1, 20, cores=16))
    text = example.fleet_text()
    example.fleet_text = lambda: text.replace("scouts = true", "scouts = false")
    with running(tmp_path_factory.mktemp("tune"), example) as night:
        for file in night.scenarios:
            file.write_text(file.read_text() + RULES)
        yield night


def test_what_it_writes_has_the_error_that_it_reports(night, tmp_path):
    found = night.json(
        "tune", night.folder / "scenarios", "-o", tmp_path, "--tolerance", "20%", "--except", "west.*"
    )
    assert night.client.batches() == []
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


def test_it_writes_nothing_if_the_tolerance_leaves_no_gain(night, tmp_path):
    arguments = "tune", night.scenarios[0], "-o", tmp_path / "out", "--tolerance"
    assert "Found no tuning" in night.convoy(*arguments, "1e-7", expect=1).stdout
    assert "above 0 and below 1" in night.convoy(*arguments, "1", expect=2).stderr
    assert 'no output fits "est.*"' in night.convoy(*arguments, "0.1", "--except", "est.*", expect=2).stderr
    assert not (tmp_path / "out").exists()
