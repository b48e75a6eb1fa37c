"""A sweep changes the unit of its vehicle's constant or column only where that is converted."""

import pytest
from support.scenario import interface, wire

from convoy.errors import Refused
from convoy.scenario.model.interface import Variable
from convoy.scenario.read.file import load
from convoy.scenario.resolve.resolver import resolve_all

SOURCES = pytest.mark.parametrize("source", ["w.air", "constants.air"])
OTHER_MODEL = 'a.model = ["acme/other"]'


def swept(folder, source, use, measure, declared=None, more="", own="own.csv"):
    for name, each in ("own", "degC"), ("new", measure):
        (folder / f"{name}.csv").write_text(f"time [s],air [{each}]\n0,20\n2,20\n")
    given, grid = f'[tables.w]\nfile = "{own}"', 'w.file = ["new.csv"]'
    if source == "constants.air":
        given, grid = '[constants]\nair = "20 degC"', f'constants.air = ["30 {measure}"]'
    (folder / "car.toml").write_text(
        f'step = 1\nstop = 2\n[units.a]\nmodel = "acme/m"\n{given}\n{use}\n[sweep.grid]\n{grid}\n{more}'
    )
    ends = {"inputs": (Variable("u", unit=declared),), "outputs": (Variable("y", unit=declared),)}
    return resolve_all(load(folder / "car.toml"), [interface(f"acme/{n}", **ends) for n in ("m", "other")])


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
