"""Reports, tables and `reference` keep what a scenario's values mean."""

import json

import numpy as np
import pyarrow.parquet as pq
import pytest
from support.lab import var

from convoy import Client
from convoy.client.reports.report import assemble
from convoy.scenario.model.rules import Check, Rules


@pytest.mark.parametrize("size", [280, 5000])
def test_reference_makes_room_for_a_long_text(lab, size):
    getter = f"static char text[{size + 1}]; memset(text, 'a', {size}); x[0] = text; return 0;"
    head = "int fmi3GetBinary(Model *m, unsigned *r, size_t n, size_t *sizes, char **x)"
    top = f"{head} {{ sizes[0] = {size}; {getter} }}"
    lab.fmu("talker", [var("data", 4, "output", kind="Binary")], 3, top=top)
    done = lab.convoy("reference", lab.scenario("car", {"a": "talker"}), "-o", "out.parquet")
    assert done.returncode == 0, done.stderr
    assert pq.read_table(lab.folder / "out.parquet")["a.data"].to_pylist() == [b"a" * size] * 11


def test_reference_writes_the_runs_that_finish_into_one_table(lab):
    variables = [var("u", 1, "input", 0, attrs='unit="K"'), var("y", 2, "output")]
    lab.fmu("echo", variables, get="R[2] = R[1] > 400 ? NAN : R[1];")
    more = '[constants]\nt = 0\n[sweep.grid]\nconstants.t = ["20 degC", "500 K", "253.15 K"]'
    night = lab.scenario("night", {"a": "echo"}, [("constants.t", "a.u", "convert = true")], more=more)
    done = lab.convoy("reference", night, "-o", "night.csv", "--from", 1, "--json")
    assert done.returncode == 1
    assert [bool(each.get("error")) for each in json.loads(done.stdout)["results"]] == [False, True, False]
    columns = lab.read("night.csv")
    assert (columns["constants.t [degC]"], columns["a.y"]) == ([20, -20], [293.15, 253.15])


def test_a_report_does_not_judge_by_another_limit_than_its_file_names(lab):
    lab.fmu("pack", [var("heat", 1, "output", attrs='unit="K"')], get="R[1] = 320;")
    rule = '[checks.cool]\nsignal = "a.heat"\nminus = "constants.highest"\nmax = 0\n'
    car = f'{rule}[constants]\nhighest = "330 K"\n'
    grid = '[sweep.grid]\nconstants.highest = ["330 K", "60 degC"]'
    night = lab.scenario("night", {"a": "pack"}, more=car + grid)
    lab.up()
    assert lab.convoy("submit", night, "--wait").returncode == 0

    def report(scenario):
        return lab.convoy("report", "last", "--json", "--checks", scenario)

    runs = json.loads(report(night).stdout)["runs"]
    assert [(run["verdict"], run["parameters"]) for run in runs] == [
        ("passed", {"constants.highest [K]": 330}),
        ("passed", {"constants.highest [degC]": 60}),
    ]
    runs = json.loads(report(lab.scenario("car", {"a": "pack"}, more=car)).stdout)["runs"]
    assert [run["verdict"] for run in runs] == ["passed", "not judged"]
    stricter = report(lab.scenario("stricter", {"a": "pack"}, more=car.replace("330", "310")))
    assert stricter.returncode == 2 and "is not as it was submitted" in " ".join(stricter.stderr.split())


def test_a_check_that_does_not_fit_hides_no_broken_limit(lab):  # bugs 388 and 389
    lab.fmu("echo", [var("p", 1, "parameter", 0), var("y", 2, "output")], get="R[2] = R[1];")
    night = lab.scenario("night", {"a": "echo"}, more="[sweep.grid]\na.p = [1, 9]")
    lab.up()
    with Client(lab.dir / "profile.toml") as client:
        runs = client.wait(client.submit(night))
        rules = Rules({"lost": Check(signal="a.z", max=5), "low": Check(signal="a.y", max=5)})
        report = assemble(runs, client.judge(runs, rules).get)
        assert [run.verdict for run in report.runs] == ["not judged", "broke a limit"]
        assert all("checks.lost" in run.reason for run in report.runs)
        numpy_id = np.str_(runs[0].id)
        assert client.run(numpy_id).id == client.job(numpy_id).id == runs[0].id
        assert client.result(numpy_id).table().equals(client.result(runs[0]).table())
