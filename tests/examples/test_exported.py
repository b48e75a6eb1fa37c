"""The example `exported`. Only the last test needs OpenModelica."""

import io
import os
import re
import shutil
import tomllib
from pathlib import Path

import numpy as np
import pytest
from support.lab import Lab

from convoy.errors import ConvoyError
from convoy.examples import exported, openmodelica
from convoy.examples.write import make, save, write

_TOOLS = Path(__file__).parents[2] / ".tools" / "omcompiler"
OMC = os.environ.get("OMC") or shutil.which("omc") or _TOOLS.is_dir() * f"micromamba run -p '{_TOOLS}' omc"
# It notes each export, and gives the model's source for its FMU.
FAKE_OMC = r"""[ "$1" = --version ] && exec cat "$0.version"
name=$(sed -n 's/.*buildModelFMU(\([A-Za-z]*\),.*/\1/p' "$1")
echo "$name" >> "$0.log"
if grep -q mistake models.mo; then echo "Error: a mistake"; else cp models.mo "$name.fmu"; fi
"""


def declared(model, prefix):
    """The type of each such variable in the model's source, with arrays taken apart."""
    text = (openmodelica.SOURCES / f"{model.removeprefix('Fine')}.mo").read_text()
    text = re.sub(r"\([^()]*\)|= [^,;]*", "", re.sub('"[^"]*"', "", text))
    return {
        f"{name}[{index}]" if size else name: kind
        for kind, names in re.findall(rf"^  {prefix} (\w+) (.*);", text, re.MULTILINE)
        for name, size in re.findall(r"(\w+)(?:\[(\d)\])?", names)
        for index in range(1, int(size or 1) + 1)
    }


def test_every_input_has_one_wire_of_its_type_and_only_controllers_use_a_bus():
    scenario = make("exported", runs=1).scenarios[0]
    inputs, outputs = (
        {
            f"{name}.{key}": kind
            for name, u in scenario.units.items()
            for key, kind in declared(u.model, role).items()
        }
        for role in ("input", "output")
    )
    assert sorted(each.target for each in scenario.connections) == sorted(inputs)
    between = [each for each in scenario.connections if not each.source.startswith(("cycle.", "constants."))]
    assert len(between) > 100
    for wire in between:
        assert outputs[wire.source] == inputs[wire.target], wire
        models = {scenario.units[end.partition(".")[0]].model for end in (wire.source, wire.target)}
        assert not wire.period or models & set(openmodelica.CONTROLLERS), wire
        assert bool(wire.resolution) == bool(
            wire.period and inputs[wire.target] not in ("Integer", "Boolean")
        )
    for unit in scenario.units.values():
        assert unit.parameters.keys() <= declared(unit.model, "parameter").keys()
    assert len({unit.supplier for unit in scenario.units.values()}) == 14


def test_a_family_shares_a_design_that_the_seed_draws_and_has_its_part_of_the_costly_packs():
    def ratios(scenarios):
        return {each.units["gearbox"].parameters["ratio"] for each in scenarios}

    night, other = (make("exported", runs=40, seed=seed).scenarios for seed in (1, 2))
    labels = {each.label for each in night}
    assert len(labels) == len(exported.FAMILIES)
    for label in labels:
        family = [each for each in night if each.label == label]
        assert len(ratios(family)) == 1
        assert ratios(family) != ratios(each for each in other if each.label == label)
        assert len({each.units["pack"].parameters["soc0"] for each in family}) > 1
        assert sorted(each.units["pack"].model for each in family) == ["FinePack", *["Pack"] * 4]


@pytest.mark.parametrize("run", range(len(exported.FAMILIES)))
def test_a_cycle_can_be_driven_and_has_stops_and_ice_where_its_family_does(run):
    text = list(make("exported", runs=run + 1).tables.values())[run]
    assert text(180_000).startswith(text(1234))
    assert all(re.fullmatch(r"\w+ \[.+\]", each) for each in text(1).partition("\n")[0].split(","))
    time, speed, ahead, grade, _, grip = np.loadtxt(io.StringIO(text(180_000)), delimiter=",", skiprows=1).T
    route = exported.family_of(run).route
    assert time[-1] == 1800
    assert (ahead[:-1] == speed[1:]).all()
    assert abs(np.diff(speed)).max() / 3.6 < 3.3
    assert route.speeds_kmh[0] < speed.max() <= route.speeds_kmh[1]
    assert ((speed > 0) & (ahead == 0)).sum() >= 4
    assert route.grade_percent / 2 < abs(grade).max() <= route.grade_percent
    assert (grip.min() < 0.25) == route.is_icy


@pytest.fixture
def fake_omc(tmp_path, monkeypatch):
    (tmp_path / "omc").write_text(FAKE_OMC)
    (tmp_path / "omc.version").write_text("1")
    monkeypatch.setenv("OMC", f"sh {tmp_path}/omc")
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setattr(openmodelica, "SOURCES", shutil.copytree(openmodelica.SOURCES, tmp_path / "sources"))

    def exports(folder):
        (log := tmp_path / "omc.log").write_text("")
        write("exported", tmp_path / folder, runs=6, steps=100)
        return sorted(log.read_text().split())

    return exports


def test_a_model_is_exported_again_only_if_its_source_or_the_compiler_has_changed(fake_omc, tmp_path):
    assert len(fake_omc("a")) == 17
    assert fake_omc("a") == fake_omc("b") == []
    (openmodelica.SOURCES / "Pack.mo").write_text("another")
    assert fake_omc("c") == ["FinePack", "Pack"]
    (tmp_path / "omc.version").write_text("2")
    assert len(fake_omc("d")) == 17
    van = tmp_path / "d/scenarios/exported-0005-held-out-van.toml"
    assert (van.parent / tomllib.loads(van.read_text())["tables"]["cycle"]["file"]).is_file()


def test_a_failed_export_and_a_missing_compiler_are_explained(fake_omc, tmp_path, monkeypatch):
    (openmodelica.SOURCES / "Esc.mo").write_text("mistake")
    with pytest.raises(ConvoyError, match="could not export Esc:\nError: a mistake"):
        fake_omc("a")
    monkeypatch.setenv("OMC", str(tmp_path / "absent"))
    with pytest.raises(ConvoyError, match=r"needs the OpenModelica compiler.*conda-forge omcompiler"):
        fake_omc("a")
    assert not (tmp_path / "a").exists()


@pytest.mark.skipif(
    not OMC, reason="needs omc: micromamba create -p .tools/omcompiler -c conda-forge omcompiler"
)
def test_a_real_plant_and_its_controller_give_the_reference_rows_on_a_fleet(tmp_path, monkeypatch):
    monkeypatch.setenv("OMC", OMC)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    example = make("exported", runs=1, steps=200)
    (scenario,) = example.scenarios
    scenario.units = {name: scenario.units[name] for name in ("pack", "bms")}
    ends = ("pack.", "bms.")
    scenario.connections = [
        c for c in scenario.connections if c.source.startswith(ends) and c.target.startswith(ends)
    ]
    scenario.sections = {}
    pack = scenario.units["pack"].parameters
    pack["drive_current"] = 99.2
    lab = Lab(tmp_path)
    shutil.copy(*save(example, tmp_path), tmp_path / "run.toml")
    try:
        lab.up()
        rows = lab.columns(lab.submit("run.toml"))
    finally:
        lab.down()
    assert rows == lab.reference()
    assert (rows["pack.current"][10], rows["pack.current"][-1]) == (0, 100)  # the contactor closes at 0.21 s
    assert pack["soc0"] - rows["pack.soc"][-1] == pytest.approx(179 / pack["capacity"], rel=0.01)
