"""Checks, figures, `report` and tolerances on a real fleet."""

import csv
import json
import os
import time
from dataclasses import replace
from pathlib import Path
from xml.etree import ElementTree

import numpy as np
import psutil
import pyarrow.parquet
import pytest
from support.fleets import convoy, running

from convoy.examples.write import make

pytestmark = pytest.mark.xdist_group("report")

CAR = """step = 0.01
stop = {stop}
keep = ["cycle.*", "cycle.wanted"]
connections = [{{ from = "cycle.push", to = "east.u" }}]
tables.cycle = {{ file = "cycle.csv", extend = true }}
units.east = {{ model = "eastwork/linear2", parameters = {{ x0 = 0.0 }} }}

[checks.low]
signal = "east.x"
max = 10.0

[figures]
peak = {{ signal = "east.x", take = "max" }}
error = {{ signal = "east.x", minus = "cycle.wanted", take = "rms" }}
"""
SWEEP = """base = "car.toml"
sweep.grid.east.gain = [0.5, 1.0, 3.0]
figures.area = { signal = "east.x", take = "integral", from = 10, to = "2 min" }
"""


@pytest.fixture(scope="module")
def night(tmp_path_factory):
    folder, example = tmp_path_factory.mktemp("report"), make("exact")
    example.suppliers = {name: replace(s, round_trip_ms=2) for name, s in example.suppliers.items()}
    (folder / "cycle.csv").write_text("time,push,wanted\n0,0,0\n100,1,1\n200,0,0.5\n")
    (folder / "car.toml").write_text(CAR.format(stop=200))
    (folder / "endless.toml").write_text(CAR.format(stop=2_250_000))
    (folder / "sweep.toml").write_text(SWEEP)
    with running(folder, example) as night:
        night.submitted = night.convoy("submit", folder / "sweep.toml", "--wait", "--json", expect=1)
        night.batch = json.loads(night.submitted.stdout)["batch"]
        yield night


def test_waiting_fails_on_a_broken_limit(night):
    assert "1 of 3 runs did not pass. sweep_gain=3.0: low: east.x is outside from" in night.submitted.stderr
    night.convoy("status", night.batch, "--wait", expect=1)
    night.convoy("status", f"{night.batch}-1", "--wait")


def test_the_report_agrees_with_the_rows(night):
    runs = night.json("report", night.batch, expect=1)["runs"]
    assert [(run["passed"], run["parameters"]) for run in runs] == [
        (gain < 2, {"east.gain": gain}) for gain in (0.5, 1.0, 3.0)
    ]
    for run in runs:
        rows = night.client.result(run["id"]).dataframe()
        assert list(rows) == ["time", "east.x", "cycle.push", "cycle.wanted"]
        x, (check,) = rows["east.x"].to_numpy(), run["checks"]
        assert rows["cycle.wanted"].to_numpy() == pytest.approx(
            np.interp(rows.time, [0, 100, 200], [0, 1, 0.5])
        )
        assert (check["worst"], check["first_step"]) == (x.max(), min(np.flatnonzero(x > 10), default=None))
        assert {each["name"]: each["value"] for each in run["figures"]} == {
            "peak": x.max(),
            "error": pytest.approx(np.sqrt(np.mean((x - rows["cycle.wanted"]) ** 2)), rel=1e-13),
            "area": pytest.approx(np.trapezoid(x[1000:12001], dx=0.01), rel=1e-13),
        }


def test_kept_columns_are_those_of_the_reference_and_survive_a_rerun(night):
    again = night.client.wait(night.client.rerun(f"{night.batch}-3"))
    night.assert_matches_reference(again, [night.folder / "sweep.toml"])
    assert night.client.report(again[0]).runs[0].verdict == "broke a limit"


def test_every_form(night, tmp_path):
    files = {kind: tmp_path / f"night.{kind}" for kind in ("xml", "html", "csv", "parquet", "json")}
    shown = night.convoy("report", night.batch, *(f"-o{path}" for path in files.values()), expect=1).stdout
    assert "3 runs: 2 passed, 1 broke a limit" in shown and "east.gain" in shown
    cases = ElementTree.parse(files["xml"]).findall("testsuite/testcase")
    assert [case.get("name") for case in cases if case.find("failure") is not None] == ["sweep_gain=3.0"]
    assert len(cases) == 3 and files["html"].read_text().count("<svg") == 1
    table = pyarrow.parquet.read_table(files["parquet"])
    assert table["low.passed"].to_pylist() == [True, True, False]
    with files["csv"].open() as file:
        assert [float(row["peak"]) for row in csv.DictReader(file)] == table["peak"].to_pylist()
    assert json.loads(files["json"].read_text())["runs"][2]["verdict"] == "broke a limit"
    assert "broken" in night.convoy("report", f"{night.batch}-3", expect=1).stdout
    assert ".xml" in night.convoy("report", night.batch, "-o", tmp_path / "night.pdf", expect=2).stderr


def test_changed_checks_are_judged_without_running_again(night, tmp_path):
    (changed := tmp_path / "checks.toml").write_text('checks.low = { signal = "east.x", max = 20 }')
    night.convoy("report", night.batch, "--checks", changed)
    changed.write_text('checks.low = { signal = "east.y", max = 20 }')
    assert (
        'did you mean "east.x"' in night.convoy("report", night.batch, "--checks", changed, expect=2).stderr
    )
    night.convoy("report", night.batch, expect=1)


def test_a_new_figure_may_read_a_table_alone_or_beside_an_output(night, tmp_path):
    run = night.client.status(night.batch)[0]
    rows = night.client.result(run).table()
    for signal in ("cycle.push", "east.x"):
        figure = f'figures.gap = {{ signal = "cycle.wanted", minus = "{signal}", take = "min" }}'
        (tmp_path / "gap.toml").write_text(figure)
        (judged,) = night.client.report(run.id, checks=tmp_path / "gap.toml").runs
        assert judged.figures[0].value == min(rows["cycle.wanted"].to_numpy() - rows[signal].to_numpy())


def test_tolerances_and_the_ranking(night):
    (near := night.folder / "near").mkdir()
    (near / "car.toml").write_text(
        CAR.format(stop=200).replace("0.0 }", "0.001 }").replace('"cycle.csv', '"../cycle.csv')
    )
    (near / "sweep.toml").write_text(SWEEP)
    night.client.wait(batch := night.client.submit(near / "sweep.toml").batch)
    lines = night.convoy("compare", night.batch, batch, "--exit-code", expect=1).stdout.splitlines()
    assert [line.split()[0][-3:] for line in lines[-3:]] == ["0.5", "1.0", "3.0"]
    night.convoy("compare", night.batch, batch, "--exit-code", "--abs-tol", "0.0005", expect=1)
    shown = night.convoy("compare", night.batch, batch, "--exit-code", "--abs-tol", "east.*=0.001").stdout
    assert "3 within tolerance" in shown
    night.convoy("compare", night.batch, batch, "--abs-tol", "west.*=1", expect=2)


def test_a_timeout_leaves_the_runs_going_and_only_the_failed_are_run_again(night):
    files = night.folder / "car.toml", night.folder / "endless.toml"
    waited = night.json("submit", *files, "--timeout", "1.5", expect=1)
    assert "timeout" in waited["error"]
    car, endless = (run["id"] for run in waited["runs"])
    night.client.wait(car)
    open_run = night.json("report", endless, expect=1)["runs"][0]
    assert (open_run["verdict"], open_run["checks"][0]["passed"]) == ("did not finish", None)
    night.client.cancel(endless)
    again = night.json("rerun", waited["batch"], "--failed")
    night.client.cancel(again["batch"])
    assert [run["name"] for run in again["runs"]] == ["endless"]
    assert night.json("rerun", night.batch, "--failed")["runs"] == []
    again = night.json("rerun", night.batch, "--failed", "--current-models")
    assert [run["name"] for run in again["runs"]] == ["sweep_gain=3.0"]


def test_a_few_repeated_runs_do_not_stand_for_last_night(night):
    client, sweep = night.client, night.folder / "sweep.toml"
    whole = client.submit(sweep)
    repeated = client.rerun(whole.runs[0].id)
    tonight = client.submit(sweep)
    assert client.batch_before(tonight) == whole.batch
    assert client.batch_before(tonight.runs[0].id) == repeated.batch
    assert client.batch_before(repeated) == whole.batch


def test_a_run_that_ends_early_is_judged_on_its_rows(night):
    stop = 'stops.full = { signal = "east.x", max = 1 }\n'
    late = 'checks.late = { signal = "east.x", max = 9, from = 150 }\n'
    for name, more in (("short", stop), ("too-short", stop + late)):
        text = CAR.format(stop=200).replace("[checks.low]", more + "[checks.low]")
        (night.folder / f"{name}.toml").write_text(text)
    batch = night.client.submit([night.folder / "short.toml", night.folder / "too-short.toml"])
    rows = night.client.result(night.client.wait(batch)[0]).table()
    short, too_short = night.client.report(batch).runs
    assert (short.verdict, too_short.verdict) == ("passed", "not judged") and "full" in short.stopped_by
    assert short.figures[0].value == rows["east.x"][-1].as_py() and len(rows) < 10_000


def test_another_company_gets_no_verdict(night, tmp_path):
    from convoy import Client
    from convoy.errors import Refused

    invitation = convoy("invite", "customer", "rival", profile=night.fleet.operator_profile).stdout.strip()
    convoy("join", invitation, "--name", "spy", "--output", tmp_path / "rival.toml")
    with Client(tmp_path / "rival.toml") as rival, pytest.raises(Refused, match="there is no run"):
        rival.judge(night.client.status(night.batch))


def notes_of(night, batch):
    """Unlike `Path.glob`, `os.walk` bears a folder that is deleted under it."""
    return [
        Path(folder, name)
        for folder, subfolders, files in os.walk(night.folder / "fleet")
        if folder.endswith(f"/notes/{batch}")
        for name in subfolders + files
    ]


def test_runs_are_judged_unasked_and_their_notes_go_with_them(night):
    night.client.wait(batch := night.client.submit(night.folder / "car.toml").batch)
    while not notes_of(night, batch):
        time.sleep(0.1)
    night.client.delete(batch)
    while notes_of(night, batch):
        time.sleep(0.1)


def test_a_long_run_without_checks_is_noted_for_later_ones(night):
    bare = CAR.format(stop=200).partition("[checks.low]")[0].replace("keep = [", 'keep = ["east.x", ')
    (night.folder / "bare.toml").write_text(bare)
    night.client.wait(batch := night.client.submit(night.folder / "bare.toml").batch)
    while not notes_of(night, batch):
        time.sleep(0.1)
    (judged,) = night.client.report(batch, checks=night.folder / "car.toml").runs
    assert judged.checks[0].worst == max(night.client.result(batch).table()["east.x"].to_pylist())


def test_lost_judges_brokers_and_notes_change_no_verdict(night):
    expected = night.client.report(night.batch)
    for path in notes_of(night, night.batch):
        data = bytearray(path.read_bytes())
        data[len(data) // 50] ^= 1
        path.write_bytes(data)
    for node in night.json("fleet", "status", "--dir", night.folder / "fleet")["nodes"]:
        for process in map(psutil.Process, node["pids"][1:] if node["role"] == "broker" else ()):
            process.kill()
    assert night.client.report(night.batch) == expected
    night.fleet.kill("broker-2")
    assert night.client.report(night.batch) == expected
    night.fleet.start("broker-2")
