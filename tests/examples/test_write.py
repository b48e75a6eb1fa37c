import tomllib

import pytest

from convoy.errors import Refused
from convoy.examples.write import EXAMPLES, make, write
from convoy.scenario.read.file import load_all


def contents(folder):
    return {str(path.relative_to(folder)): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def test_the_files_are_where_the_fleet_and_scenarios_say(tmp_path):
    paths = write("night", tmp_path, runs=3, steps=1234)
    assert paths == [tmp_path / f"scenarios/night-000{run}.toml" for run in range(3)]
    assert [path.read_text().split(":")[0] for path in paths] == ["# driver", "# thermal", "# driver"]
    suppliers = tomllib.loads((tmp_path / "fleet.toml").read_text())["suppliers"]
    for path in paths:
        scenario = tomllib.loads(path.read_text())
        assert (scenario["step"], scenario["stop"]) == (0.01, 12.34)
        for unit in scenario["units"].values():
            supplier, model = unit["model"].split("/")
            assert (tmp_path / suppliers[supplier]["models"] / f"{model}.fmu").is_file()


def test_a_campaign_is_a_few_files_whose_runs_all_differ(tmp_path):
    def drawn(seed):
        scenarios = load_all(files := write("campaign", tmp_path / str(seed), runs=1001, seed=seed))
        assert len(files) == 4 and {len(each.units) for each in scenarios} == {5, 6, 7, 8}
        return {each.units["pack"].parameters["soc0"] for each in scenarios}

    assert len(drawn(-1) | drawn(1)) == 2002


@pytest.mark.parametrize("name", sorted(EXAMPLES.keys() - {"campaign"}))
def test_each_seed_and_each_run_has_its_own_data(name):
    def texts(seed):
        return [scenario.text(100) for scenario in make(name, runs=3, seed=seed).scenarios]

    assert texts(1) == texts(1)
    assert len({text for seed in (-1, 0, 1, 2) for text in texts(seed)}) == 12


def test_writing_again_is_harmless_but_nothing_else_is_overwritten_or_left_over(tmp_path):
    (tmp_path / "notes.txt").write_text("mine")
    write("exact", tmp_path, runs=2)
    before = contents(tmp_path)
    write("exact", tmp_path, runs=2)
    for name, runs, seed in (("exact", 2, 2), ("exact", 1, 1), ("ring", 2, 1)):
        with pytest.raises(Refused, match="is in the way"):
            write(name, tmp_path, runs=runs, seed=seed)
    assert contents(tmp_path) == before


def test_a_file_in_the_folders_place_is_refused(tmp_path):
    (tmp_path / "taken").write_text("mine")
    with pytest.raises(Refused, match=r"cannot write the example to .*taken"):
        write("exact", tmp_path / "taken")
    assert contents(tmp_path) == {"taken": b"mine"}


@pytest.mark.parametrize(
    ("name", "options", "message"),
    [
        ("nihgt", {}, 'did you mean "night"'),
        ("night", {"runs": 0}, "--runs must be from 1"),
        ("night", {"runs": 10**9}, "--runs must be from 1"),
        ("night", {"steps": -5}, "--steps must be from 1"),
    ],
)
def test_bad_arguments_change_nothing(name, options, message, tmp_path):
    with pytest.raises(Refused, match=message):
        write(name, tmp_path / "out", **options)
    assert not (tmp_path / "out").exists()
