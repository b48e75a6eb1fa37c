"""A sweep changes the unit of its vehicle's constant or column only where that is converted."""

import pytest
from support.scenario import interface, wire

from convoy.errors import Refused
from convoy.scenario.model.interface import Variable
from convoy.scenario.model.rules import Check, Rules
from convoy.scenario.read.file import load
from convoy.scenario.resolve import checks
from convoy.scenario.resolve.resolver import resolve_all
from convoy.scenario.resolve.unresolve import pinned

SOURCES = pytest.mark.parametrize("source", ["w.air", "constants.air"])
OTHER_MODEL = 'a.model = ["acme/other"]'


def swept(folder, source, use, measure, declared=None, more="", own="own.csv", first="degC"):
    for name, each in ("own", first), ("new", measure):
        (folder / f"{name}.csv").write_text(f"time [s],air [{each}],wind [m/s]\n0,20,3\n2,20,3\n")
    given, grid = f'[tables.w]\nfile = "{own}"', 'w.file = ["new.csv"]'
    if source == "constants.air":
        value = f'"20 {first}"' if first else 20
        given, grid = f"[constants]\nair = {value}", f'constants.air = ["30 {measure}"]'
    (folder / "car.toml").write_text(
        f'step = 1\nstop = 2\n[units.a]\nmodel = "acme/m"\n{given}\n{use}\n[sweep.grid]\n{grid}\n{more}'
    )
    return resolve_all(load(folder / "car.toml"), models(declared))


def models(declared=None):
    ends = {"inputs": (Variable("u", unit=declared),), "outputs": (Variable("y", unit=declared),)}
    return [interface(f"acme/{n}", **ends) for n in ("m", "other")]


@SOURCES
@pytest.mark.parametrize("how", ["", "offset = 273.15"])
@pytest.mark.parametrize("more", ["", OTHER_MODEL])
def test_an_input_without_a_unit_gets_the_vehicles(tmp_path, source, how, more):  # bug 3441
    use = wire(source, "a.u", how)
    assert swept(tmp_path, source, use, "degC", more=more)
    with pytest.raises(Refused, match='in "degF" here and in "degC"'):
        swept(tmp_path, source, use, "degF", more=more)


@SOURCES
def test_an_input_with_a_unit_may_get_another(tmp_path, source):
    assert swept(tmp_path, source, wire(source, "a.u", "convert = true"), "degF", "K")
    assert swept(tmp_path, source, wire(source, "a.u"), "degF", "degF", OTHER_MODEL)


@SOURCES
@pytest.mark.parametrize("ends", ['signal = "a.y"\nminus = "{}"', 'signal = "{}"\nminus = "a.y"'])
def test_an_output_without_a_unit_is_compared_in_the_vehicles(tmp_path, source, ends):  # bug 3440
    use = f"[checks.cool]\n{ends.format(source)}\nmax = 0"
    assert swept(tmp_path, source, use, "degC") and swept(tmp_path, source, use, "degF", "K")
    with pytest.raises(Refused, match="which declares no unit"):
        swept(tmp_path, source, use, "degF")


@SOURCES
def test_a_plain_limit_stays_in_the_vehicles_unit(tmp_path, source):  # bug 3440
    use = f'[checks.margin]\nsignal = "{source}"\nminus = "a.y"\nmin = '
    assert swept(tmp_path, source, use + '"5 K"', "degF", "K")
    with pytest.raises(Refused, match="a limit that states no unit"):
        swept(tmp_path, source, use + "5", "degF", "K")


def test_the_vehicles_file_may_be_a_placeholder(tmp_path):
    assert swept(tmp_path, "w.air", wire("w.air", "a.u"), "degF", own="missing.csv")


@pytest.mark.parametrize("own", ["missing.csv", "other.csv"])
def test_the_first_case_then_stands_in_for_it(tmp_path, own):  # bug 4041
    (tmp_path / "other.csv").write_text("time [s],wind [m/s]\n0,1\n2,1")
    swept(tmp_path, "w.air", '[checks.cool]\nsignal = "w.air"\nmax = 25', "degF", own=own)
    path = tmp_path / "car.toml"
    path.write_text(path.read_text().replace('["new.csv"]', '["new.csv", "own.csv"]'))
    with pytest.raises(Refused, match='in "degC" here and in "degF" in the vehicle or its first case'):
        resolve_all(load(path), models())


@pytest.mark.parametrize("rows", ["0,20\n2,20", "0,20\n1,\n2,20", "0,20\n2,n/a"])
def test_a_file_that_does_not_suit_the_sweep_still_states_its_units(tmp_path, rows):  # bug 3530
    (tmp_path / "narrow.csv").write_text(f"time [s],air [degC]\n{rows}\n")
    use = wire("w.air", "a.u", "offset = 273.15") + '\n[checks.calm]\nsignal = "w.wind"\nmax = 5'
    assert swept(tmp_path, "w.air", use, "degC", own="narrow.csv")
    with pytest.raises(Refused, match='in "degF" here and in "degC"'):
        swept(tmp_path, "w.air", use, "degF", own="narrow.csv")


@SOURCES
@pytest.mark.parametrize(
    "use",
    [
        wire("{}", "a.u", "offset = 273.15"),
        wire("{}", "a.u"),
        '[checks.cool]\nsignal = "a.y"\nminus = "{}"\nmax = 0',
        '[checks.cool]\nsignal = "{}"\nmax = 25',
    ],
)
def test_a_unit_where_the_vehicle_states_none_is_another(tmp_path, source, use):  # bug 3532
    assert swept(tmp_path, source, wire(source, "a.u", "convert = true"), "degF", "K", first="")
    with pytest.raises(Refused, match='in "degF" here and has no unit'):
        swept(tmp_path, source, use.format(source), "degF", first="")


@SOURCES
def test_later_checks_follow_the_same_rule_even_after_a_rerun(tmp_path, source):  # bug 3531
    use = f'[figures.air]\nsignal = "{source}"\ntake = "max"'
    (same,), (other,) = (swept(tmp_path, source, use, each) for each in ("degC", "degF"))
    for check in Check(signal="a.y", minus=source, max=0), Check(signal=source, max=25):
        assert any(checks.resolve(same, Rules({"cool": check})))
        for plan in other, *resolve_all([pinned(other)], models()):
            with pytest.raises(Refused, match='in "degF" here and in "degC"'):
                checks.resolve(plan, Rules({"cool": check}))
