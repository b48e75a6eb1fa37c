"""Commands that need no cluster."""

import json
import shutil
import subprocess
import sys

import pyarrow.parquet
import pytest
from support import fmus
from support.fleets import convoy

from convoy.cli.main import COMMANDS, main

HEAVY = {"numpy", "pyarrow", "pandas", "rich", "fmpy", "asammdf", "pydantic", "convoy.fmi", "convoy.vault"}


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder = tmp_path_factory.mktemp("offline")
    (folder / "scenarios").mkdir()
    for name in ("plain", "prints", "crash", "error"):
        fmus.build(name, folder / "models" / "acme")
        text = f'step = 0.1\nstop = 1\n[units.lag]\nmodel = "acme/{name}"\n'
        (folder / "scenarios" / f"{name}.toml").write_text(text)
    return folder


@pytest.fixture(autouse=True)
def own_process_settings(monkeypatch):
    monkeypatch.setattr("convoy.cli.main._prepare_process", lambda asked: None)


def run(capsys, *arguments):
    with pytest.raises(SystemExit) as ending:
        main([str(argument) for argument in arguments])
    return ending.value.code, *capsys.readouterr()


@pytest.mark.parametrize("command", COMMANDS)
def test_every_command_has_help(capsys, command):
    status, out, _ = run(capsys, command, "--help")
    assert (status, out.split()[:3]) == (0, ["Usage:", "convoy", command])


@pytest.mark.parametrize(("asked", "more"), [(None, {"asyncio", "msgspec"}), ("status", set())])
def test_help_and_status_import_nothing_heavy(asked, more):
    words = [asked, "--profile", "absent.toml"] if asked else ["--help"]
    code = f"import sys, convoy.cli.main as m\ntry: m.main({words})\nfinally: print(*sys.modules)"
    imported = set(
        subprocess.run([sys.executable, "-c", code], capture_output=True, text=True).stdout.split()
    )
    assert "typer" in imported
    assert not imported & (HEAVY | more)


@pytest.mark.parametrize("words", [["submit"], ["status", "--jsno"], ["submit", "a.toml", "--priority", "x"]])
def test_a_mistake_in_the_arguments_is_a_document_too(capsys, words):
    status, out, err = run(capsys, *words, "--json")
    assert status == 2
    assert json.loads(out)["error"] in err


def test_a_refusal_is_a_message_a_status_and_with_json_a_document(capsys, monkeypatch, tmp_path):
    monkeypatch.delenv("CONVOY_PROFILE", raising=False)
    status, out, err = run(capsys, "status", "--json")
    assert (status, json.loads(out)) == (2, {"error": err.strip()})
    assert "CONVOY_PROFILE" in err
    profile = tmp_path / "\x1b[31m.toml"
    profile.write_text('credentails = "me"\n')
    status, out, err = run(capsys, "status", "--profile", profile)
    assert (status, out) == (2, "")
    assert '\\x1b[31m.toml: unknown key "credentails"; did you mean "credentials"?' in err


def test_reference_fails_only_the_scenarios_whose_models_fail(folder, tmp_path):
    done = convoy("reference", folder / "scenarios", "-o", tmp_path / "out", "--json", expect=1)
    results = {each["name"]: each for each in json.loads(done.stdout)["results"]}  # `prints` spoils nothing
    assert "lag ended its process (Segmentation fault) at step 5" in results["crash"]["error"]
    assert "lag failed at step 5" in results["error"]["error"]
    assert results["prints"]["digest"] == results["plain"]["digest"]
    assert sorted(path.name for path in (tmp_path / "out").iterdir()) == ["plain.parquet", "prints.parquet"]
    table = pyarrow.parquet.read_table(results["plain"]["file"])
    assert table["lag.count"].to_pylist() == list(range(11))


def test_reference_stops_a_model_that_hangs(folder, tmp_path):
    fmus.build("hang", tmp_path / "models" / "acme")
    shutil.copy(folder / "models" / "acme" / "plain.fmu", tmp_path / "models" / "acme")
    scenario = tmp_path / "car.toml"
    scenario.write_text(
        'step = 0.1\nstop = 1\nunits.pump.model = "acme/plain"\nunits.fan.model = "acme/hang"\n'
    )
    done = convoy("reference", scenario, "-o", tmp_path / "r.csv", "--hang-timeout", "3", "--json", expect=1)
    assert "car: fan hung for 3 s at step 5" in done.stdout
    assert not (tmp_path / "r.csv").exists()


def test_reference_names_the_model_that_is_missing(capsys, folder, tmp_path):
    scenario = tmp_path / "typo.toml"
    scenario.write_text('step = 0.1\nstop = 1\n[units.lag]\nmodel = "acme/plane"\n')
    status, _, err = run(
        capsys, "reference", scenario, "--models", folder / "models", "-o", tmp_path / "r.csv"
    )
    assert status == 2
    assert "typo.toml: units.lag" in err and 'did you mean "acme/plain"' in err


def test_import_writes_a_scenario_that_runs_and_never_overwrites(capsys, folder, tmp_path):
    system, scenario = tmp_path / "car.ssd", tmp_path / "car.toml"
    system.write_text(
        '<SystemStructureDescription xmlns="http://ssp-standard.org/SSP1/SystemStructureDescription" '
        'version="1.0" name="car"><System name="top"><Elements><Component name="lag" source="lag.fmu"/>'
        "</Elements></System></SystemStructureDescription>"
    )
    words = (
        "import",
        system,
        "-o",
        scenario,
        "--offline",
        "--map",
        "lag=acme/plain",
        "--step",
        0.5,
        "--stop",
        2,
    )
    assert run(capsys, *words)[0] == 0
    status, out, _ = run(
        capsys, "reference", scenario, "--models", folder / "models", "-o", tmp_path / "r.csv"
    )
    assert (status, "5 rows" in out) == (0, True)
    scenario.write_text("# edited")
    assert run(capsys, *words)[0] == 2
    assert scenario.read_text() == "# edited"
