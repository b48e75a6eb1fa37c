"""Files that `convoy tune` wrote, up to 0.6.0, keep their meaning and their runs' names."""

import pytest
from support.scenario import plans, refusal, unit, vehicle, wire

from convoy.scenario.read.file import load

LOOP = (
    wire("pack.voltage", "inverter.dc_voltage", "sample_steps = 2")
    + wire("pack.wear", "inverter.demand", "factor = 1000")
    + wire("pack.count", "inverter.count", "factor = 1")
    + wire("inverter.current", "pack.current", "resolution = 0.5")
)
TUNING = '[tuning]\npack = { step = 0.2 }\n"inverter.dc_voltage" = { period = 0.4, resolution = 0.01 }\n'


def test_a_tuning_stands_in_for_the_units_and_connections_own_keys(tmp_path):
    (plan,) = plans(tmp_path, vehicle(LOOP) + TUNING)
    first, *others = plan.connections
    assert (unit(plan, "pack").stride, first.sample_steps, first.resolution) == (2, 4, 0.01)
    assert others == list(plans(tmp_path, vehicle(LOOP))[0].connections[1:])


@pytest.mark.parametrize(
    ("line", "message"),
    [("pak = { step = 1 }", 'did you mean "pack"'), ("pack = { period = 1 }", "a unit takes only step"),
     ('"pack.current" = { step = 1 }', "only a unit has a step"), ("pack = { step = 0.3 }", "not divide"),
     ('"pack.current" = { resolution = 0 }', "above 0"), ('"pack.current" = { perod = 1 }', '"period"')],
)  # fmt: skip
def test_a_bad_tuning_is_refused(tmp_path, line, message):
    assert message in refusal(tmp_path, vehicle(f"{LOOP}[tuning]\n{line}"))


def test_runs_are_named_after_the_paths_that_their_files_first_had(tmp_path):
    def names(folder, paths, more=""):
        folder.mkdir(exist_ok=True)
        text = f'[tables.a]\nfile = "{paths[0]}"\n[sweep.grid]\na.file = {paths}\n{more}'
        (folder / "n.toml").write_text(vehicle(wire("a.x", "inverter.demand")) + text)
        return [each.name for each in load(folder / "n.toml")]

    for folder in "st":
        (tmp_path / folder).mkdir()
        (tmp_path / folder / "w.csv").write_text("time,x\n0,1\n1000,2\n")
    first, moved = names(tmp_path, ["s/w.csv", "t/w.csv"]), ["../s/w.csv", "../t/w.csv"]
    named_as = '[sweep.named_as]\n"../s/w.csv" = "s/w.csv"\n"../t/w.csv" = "t/w.csv"'
    assert names(tmp_path / "tuned", moved, named_as) == first != names(tmp_path / "tuned", moved)
