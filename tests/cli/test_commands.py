"""The client's commands against a real fleet."""

import json
import signal
import subprocess
import sys

import numpy
import pyarrow.parquet
import pytest
from msgspec.structs import replace
from support import fmus
from support.fleets import convoy, running

from convoy.client.api import load_scenarios
from convoy.errors import Refused, Unavailable
from convoy.fleet.fleet import Fleet
from convoy.scenario.model.definition import Series


@pytest.fixture
def night(tmp_path):
    with running(tmp_path, "exact", runs=2, steps=100) as night:
        yield night


def variant(night, name, old, new):
    path = night.folder / f"{name}.toml"
    text = night.scenarios[0].read_text()
    assert old in text
    path.write_text(text.replace(old, new, 1))
    return path


def test_an_evening_and_a_morning(night, tmp_path):
    assert night.json("models", "eastwork")["hosts"] == {"eastwork/linear2": 2}
    assert len(night.json("hosts")["hosts"]) == 4
    typo = variant(night, "typo", "west.x", "west.y")
    assert "typo.toml: connection 1" in night.convoy("submit", *night.scenarios, typo, expect=2).stderr
    assert [run["steps"] for run in night.json("check", tmp_path / "scenarios")["runs"]] == [100, 100]
    assert "west.x → east.u" in night.convoy("explain", night.scenarios[0]).stdout
    assert night.client.batches() == []

    first = night.json("submit", *night.scenarios, "--wait", "--no-scouts", "--key", "monday")
    assert [(run["name"], run["state"]) for run in first["runs"]] == [
        (p.stem, "finished") for p in night.scenarios
    ]
    assert night.client.submit(night.scenarios, scouts=False, key="monday").batch == first["batch"]
    assert night.json("status", first["batch"]) == {"runs": first["runs"]}

    written = night.json("results", "last", "-o", tmp_path / "out")["results"]
    expected = json.loads(convoy("reference", *night.scenarios, "-o", tmp_path / "ref", "--json").stdout)
    assert [each["digest"] for each in written] == [each["digest"] for each in expected["results"]]
    some = "-s", "east.*", "--from", 0.1, "--to", 0.5, "--every", 20
    night.convoy("results", first["runs"][0]["id"], "-o", tmp_path / "some.parquet", *some)
    whole = pyarrow.parquet.read_table(written[0]["file"]).select(["time", "east.x"])
    assert pyarrow.parquet.read_table(tmp_path / "some.parquet").equals(whole.take([20, 40]))

    night.convoy("rerun", first["batch"], "--wait")
    assert "2 identical" in night.convoy("compare", "--exit-code").stdout
    delayed = night.client.submit(variant(night, "late", 'to = "east.u"', 'to = "east.u"\ndelay_steps = 3'))
    night.client.wait(delayed.batch)
    night.convoy("rerun", first["batch"], "--wait")
    assert (
        "2 identical" in night.convoy("compare", "--exit-code").stdout
    )  # the trial in between is passed over
    assert f"now stands for {delayed.runs[0].id}" in night.convoy("delete", "late", expect=2).stderr
    (found,) = night.json("compare", first["runs"][0]["id"], "late", "--exit-code", expect=1)["runs"]
    assert [change["what"] for change in found["changes"]] == ["connection to east.u"]
    assert (found["differences"][0]["signal"], found["differences"][0]["step"]) == ("east.x", 2)

    night.convoy("delete", first["batch"])
    night.convoy("status", first["batch"], expect=2)


def test_equal_rows_are_compared_without_fetching_them_and_a_late_difference_is_found(night, monkeypatch):
    monkeypatch.setattr("convoy.client.compare.digests._FIRST_DIGEST_STEPS", 3)
    monkeypatch.setattr("convoy.client.results.result.BATCH_BYTES", 200)
    client, (scenario,) = night.client, load_scenarios(night.scenarios[0])
    steps = round(scenario.stop_s / scenario.step_s)

    def fed(last_value):
        """Its first connection comes from a table, whose last value reaches only the last step."""
        times_s, values = numpy.array([0, (steps - 1.5) * scenario.step_s]), numpy.array([1.0, last_value])
        table = Series(("v",), (None,), times_s.tobytes(), values.tobytes(), "hold", extend=True)
        first, *others = scenario.connections
        return replace(scenario, tables={"t": table}, connections=(replace(first, source="t.v"), *others))

    one, same, other = client.wait(client.submit([fed(1.0), fed(1.0), fed(2.0)]))
    (found,) = client.compare(one, other)
    assert (found.verdict, found.differences[0].step) == ("different", steps)
    monkeypatch.setattr(
        "convoy.client.results.result.Result.cells", lambda *_: pytest.fail("rows were fetched")
    )
    (found,) = client.compare(one, same)
    assert (found.verdict, found.rows) == ("identical", steps + 1)


def test_python_takes_numpys_values_and_its_own_answers(night):
    client, (scenario,) = night.client, load_scenarios(night.scenarios[0])
    east = scenario.units["east"]
    units = scenario.units | {"east": replace(east, parameters=east.parameters | {"x0": numpy.float32(0.5)})}
    batch = client.submit(replace(scenario, units=units))
    (run,) = client.wait(batch)
    assert client.result(batch.runs[0]).table()["east.x"][0].as_py() == 0.5
    with pytest.raises(Refused, match="not a list"):
        client.status(batch.runs)
    client.delete(run)


def test_a_long_run_through_failovers_to_its_cancellation(night, tmp_path, monkeypatch):
    def noted(*arguments, ask=night.client.run, **keywords):
        shown.append(ask(*arguments, **keywords))
        return shown[-1]

    shown = []  # the last is the one that a result was made from
    monkeypatch.setattr(night.client, "run", noted)
    endless = variant(night, "endless", "stop = 1.0", "stop = 100000")
    command = [sys.executable, "-m", "convoy", "submit", endless, night.scenarios[0], "--wait", "--json"]
    with subprocess.Popen(
        [*command, "--profile", night.fleet.profile],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    ) as waiting:
        try:
            batch = waiting.stderr.readline().split()[2].rstrip(":")
            run = night.until(batch, lambda run: (run.saved_step or 0) > 0)
            for fault, repair in (("pause", "resume"), ("cut", "heal"), ("kill", "start")):
                before, master = run.saved_step, run.master
                getattr(night.fleet, fault)(master)
                rows = night.client.result(run, partial=True).table().num_rows
                assert rows == shown[-1].saved_step + 1
                assert before < rows <= night.until(run.id, lambda run: run.saved_step).saved_step + 1
                run = night.until(
                    run.id, lambda run, b=before, m=master: run.master != m and (run.saved_step or 0) > b
                )
                getattr(night.fleet, repair)(master)
                night.fleet.wait_ready(master)
                run = night.until(run.id, lambda run: run.state == "running")
            night.client.wait(night.client.status(batch)[1].id)
            assert "--partial" in night.convoy("results", run.id, "-o", tmp_path / "r.csv", expect=2).stderr
            some = night.json("results", batch, "-o", tmp_path / "out", expect=1)["results"]
            assert [each["file"] is None for each in some] == [True, False]
            assert night.client.explain(run.id).remaining_s > 0
            night.convoy("cancel", batch)
            out, err = waiting.communicate()
        finally:
            waiting.kill()
    assert [each["state"] for each in json.loads(out)["runs"]] == ["cancelled", "finished"]
    assert (waiting.returncode, "1 of 2 runs did not finish" in err) == (1, True)
    (partial,) = night.json("results", run.id, "-o", tmp_path / "r.csv", "--partial")["results"]
    assert (partial["partial"], partial["rows"]) == (True, night.client.run(run.id).saved_step + 1)

    night.fleet.kill("broker-1", "broker-2", "broker-3")
    night.client.session.timeout_s = 1
    with pytest.raises(Unavailable, match="broker-3"):
        night.client.status()


def test_every_type_comes_through_a_cluster(tmp_path):
    fmus.build("echo", tmp_path / "models" / "acme", 3)
    (tmp_path / "fleet.toml").write_text(
        '[brokers]\ncount = 1\n[suppliers.acme]\nhosts = 1\nround_trip_ms = 0\nmodels = "models/acme"\n'
    )
    scenario = tmp_path / "echo.toml"
    scenario.write_text(
        'step = 1\nstop = 3\n[units.a]\nmodel = "acme/echo"\n'
        'parameters = { Int64_start = 9007199254740993, String_start = "größe" }\n'
    )
    with Fleet.up(tmp_path / "fleet.toml", tmp_path / "fleet") as fleet:
        convoy("submit", scenario, "--wait", profile=fleet.profile)
        convoy("results", "echo", "-o", tmp_path / "r.parquet", profile=fleet.profile)
    convoy("reference", scenario, "-o", tmp_path / "reference.parquet")
    table = pyarrow.parquet.read_table(tmp_path / "r.parquet")
    assert table.equals(pyarrow.parquet.read_table(tmp_path / "reference.parquet"))
    row = table.to_pylist()[0]
    assert (row["a.Int64_out"], row["a.String_out"], len(row["a.Matrix_out"])) == (2**53 + 1, "größe", 6)


def no_process_is_left(folder):
    return not any(node.pids for node in Fleet(folder / "fleet").status())


def test_the_demo_checks_its_results_and_stops_its_fleet(tmp_path):
    done = convoy("demo", "--dir", tmp_path, "--runs", 2)
    assert done.stdout.count(" identical\n") == 2
    assert ", the host of " in done.stderr and ", the master of " in done.stderr
    assert no_process_is_left(tmp_path)


def test_a_demo_that_is_terminated_stops_its_fleet(tmp_path):
    command = [sys.executable, "-m", "convoy", "demo", "--dir", tmp_path, "--runs", "1", "--steps", "1000000"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as demo:
        assert any("Running" in line for line in demo.stdout)
        demo.terminate()
    assert demo.returncode == 128 + signal.SIGTERM
    assert no_process_is_left(tmp_path)
