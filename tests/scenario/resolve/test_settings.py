"""A column of settings has one unit, and tells different runs apart."""

import pytest
from msgspec.structs import replace
from support.scenario import CELSIUS, MODELS, interface, plans, vehicle, wire

from convoy.scenario.model.interface import Variable
from convoy.scenario.read.file import load
from convoy.scenario.resolve.resolver import resolve_all
from convoy.scenario.resolve.settings import aligned, basis, settings, varied


def columns(found):
    runs = aligned([(settings(plan), basis(plan)) for plan in found])
    return {name: [run.get(name) for run in runs] for name in varied(runs)}


def swept(folder, values, more=""):
    grid = f"[constants]\nt = 0\n[sweep.grid]\nconstants.t = {values}\n"
    return columns(plans(folder, 'keep = ["*", "constants.t"]\n' + vehicle(grid + more)))


def test_a_constant_in_several_units_is_converted_as_its_input_takes_it(tmp_path):
    values = ["20 degC", "253.15 K"]
    absolute, difference = (
        wire("constants.t", f"inverter.{u}", "convert = true") for u in ("coolant", "rise")
    )
    assert swept(tmp_path, values, absolute) == {"constants.t [degC]": [20, -20]}
    assert swept(tmp_path, values, difference) == {"constants.t [degC]": [20, 253.15]}
    assert swept(tmp_path, ["1 kW", "5 W"]) == {"constants.t [kW]": [1, 0.005]}
    assert swept(tmp_path, ["1 kW", "5 kW"]) == {"constants.t": [1, 5]}


def test_what_cannot_be_converted_safely_gets_a_column_for_each_unit(tmp_path):
    (tmp_path / "cases.csv").write_text("constants.t,stop\n20 degC,1\n5 K,1\n,1\n")
    night = 'keep = ["*", "constants.t"]\n' + vehicle('[constants]\nt = 7\n[sweep]\ncases = "cases.csv"')
    assert columns(plans(tmp_path, night)) == {
        "constants.t [degC]": [20, None, None],
        "constants.t [K]": [None, 5, None],
        "constants.t": [None, None, 7],
    }
    assert len(swept(tmp_path, ["20 degC", "5 K"])) == 2


def test_a_parameter_that_two_models_take_in_different_units(tmp_path):
    other = interface("voltcell/other", parameters=(Variable("T0", unit="degC", base_unit=CELSIUS),))
    grid = '[sweep.grid]\npack.model = ["voltcell/cells", "voltcell/other"]\npack.T0 = ["0 degC", "20 degC"]'
    (tmp_path / "night.toml").write_text(vehicle(grid))
    found = columns(resolve_all(load(tmp_path / "night.toml"), [*MODELS, other]))
    assert found["pack.T0 [K]"] == [273.15, 293.15] * 2


def test_files_of_one_name_are_told_apart(tmp_path):
    for speed, name in enumerate(["eu/day.csv", "us/day.csv", "us/night.csv"]):
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text(f"time,speed [m/s]\n0,{speed}\n1,{speed}\n")
    car = vehicle('[tables.c]\nfile = "eu/day.csv"\n' + wire("c.speed", "inverter.speed"))
    found = plans(tmp_path, car + '[sweep.grid]\nc.file = ["eu/day.csv", "us/day.csv", "us/night.csv"]')
    assert columns(found) == {"c.file": ["eu/day.csv", "us/day.csv", "night.csv"]}
    of_two_sweeps = [replace(p, stated=replace(p.stated, labels={"c.file": "day.csv"})) for p in found[:2]]
    assert len(set(columns(of_two_sweeps)["c.file"])) == 2


def test_enumerations_that_are_numbered_differently_show_their_items(tmp_path):
    def modes(items, value):
        other = interface("voltcell/other", parameters=(Variable("mode", "Enumeration", items=items),))
        grid = f'[sweep.grid]\npack.model = ["voltcell/cells", "voltcell/other"]\npack.mode = {value}'
        (tmp_path / "night.toml").write_text(vehicle(grid))
        found = resolve_all(load(tmp_path / "night.toml"), [*MODELS, other])
        return [run["pack.mode"] for run in aligned([(settings(plan), basis(plan)) for plan in found])]

    assert modes((("sport", 10), ("eco", 20)), ["eco"]) == ["eco", "eco"]
    assert modes((("sport", 10), ("eco", 20)), [10]) == ["eco", "sport"]
    assert modes((("eco", 10), ("race", 30)), ["eco"]) == [10, 10]


@pytest.mark.parametrize("name", ["pack.cell.model", "pack.parameters.model"])
def test_a_parameter_called_model_varies_like_any_other(name):  # bug 721
    assert varied([{"pack.model": "a/b"}, {"pack.model": "a/b", name: 2}]) == [name]
