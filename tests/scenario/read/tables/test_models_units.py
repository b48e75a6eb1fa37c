"""Cells that only a model can make sense of: its own units (bugs 715 and 716), and its Strings."""

import pytest
from support.scenario import interface, unit, wire

from convoy.errors import Refused
from convoy.scenario.model.interface import DisplayUnit, Variable
from convoy.scenario.read.file import load
from convoy.scenario.resolve.resolver import resolve_all

SHOWN = (DisplayUnit("N/mm", 1e-3, 0, False), DisplayUnit("N per m", 1, 0, False))
SPRING = interface(
    "chassis/spring",
    inputs=(Variable("u", unit="N/m", display_units=SHOWN),),
    outputs=(Variable("y"),),
    parameters=(Variable("k", unit="N/m", display_units=SHOWN), Variable("engine", "String")),
)
CASES = '[sweep]\ncases = "c.csv"\n'


def plans(folder, sheet, rest=CASES):
    (folder / "c.csv").write_text(sheet)
    (folder / "n.toml").write_text(f'step = 1\nstop = 1\n[units.a]\nmodel = "chassis/spring"\n{rest}')
    return resolve_all(load(folder / "n.toml"), [SPRING])


def rates(*arguments):
    settings = (unit(plan, "a").parameters for plan in plans(*arguments))
    return [dict(each)["k"] for each in settings]


@pytest.mark.parametrize("cell", ["25.000 N/m", "1,250 N/mm", "1.200 N per m"])
def test_a_number_before_such_a_unit_may_have_decimals_or_thousands(tmp_path, cell):
    with pytest.raises(Refused, match="decimals or thousands"):
        rates(tmp_path, f"name;a.k\nsoft;{cell}\n")


@pytest.mark.parametrize("name", ["N/m", "N per m"])
def test_one_column_is_not_read_by_two_marks(tmp_path, name):
    with pytest.raises(Refused, match="both decimal points"):
        rates(tmp_path, f"name;a.k;stop\nsoft;0.875 {name};1,5\nhard;1.125 {name};2,5\n")


@pytest.mark.parametrize(
    "sheet, rest, expected",
    [
        ("name;a.k\nsoft;1.200 N per m\n", 'decimal = ","', [1200]),
        ("name;a.k\nsoft;25.000 N/m\n", 'decimal = "."', [25]),
        ("name,a.k\nsoft,25.000 N/m\n", "", [25]),
        ("name;a.k\nsoft;25 000 N/m\n", "", [25000]),
        ("name;a.k\nsoft;0.875 N per m\nhard;1.125 N/m\n", "", [0.875, 1.125]),
        ("name;a.k [N/m];a.engine\nsoft;1,5;2.0 TDI\nhard;2.500;1.6 TSI evo\n", "", [1.5, 2500]),
        ("name,a.k\nsoft,25\n", 'units = { "a.k" = "N/mm" }', [25000]),
    ],
)
def test_what_leaves_no_doubt_is_read(tmp_path, sheet, rest, expected):
    assert rates(tmp_path, sheet, CASES + rest) == expected


@pytest.mark.parametrize(
    "sheet, rest",
    [
        ("name,a.k\nsoft,25 N/mm\nhard,30\n", CASES),
        (",N/mm\nname,a.k\nsoft,25\n", CASES),
        ("name,a.k,unit\nsoft,25,N/mm\n", CASES),
        (",Unit: N/mm\nname,a.k\nsoft,25\n", CASES),
        ("Unit,N/mm\nDescription,Front spring\n\nname,a.k\nsoft,25\n", CASES),
        ("", '[sweep.grid]\na.k = [25, "30 N/mm"]'),
        (",N/mm\ntime,u\n0,25\n1,25\n", '[tables.c]\nfile = "c.csv"\n' + wire("c.u", "a.u")),
    ],
)
def test_a_plain_number_near_a_display_unit_is_refused(tmp_path, sheet, rest):
    with pytest.raises(Refused, match=r"states no unit|give each its unit"):
        plans(tmp_path, sheet, rest)


@pytest.mark.parametrize(
    "cell", ["250 N.m/rad", "900 J/(kg.K)", "12 W/(m2 K)", "250 N m", "5 kg m^2", "2 Nms/rad", "7 l/100km"]
)
def test_a_column_of_numbers_with_a_long_unit_is_no_label(tmp_path, cell):  # bug 719
    with pytest.raises(Refused, match="only a label"):
        plans(tmp_path, f"name,Stiffness\nsoft,{cell}\n")
    for label in "2 passengers", "50 km/h cruise", "4WD/Winter", "2 incl. trailer", "01_run.mat", "2 of 3":
        assert plans(tmp_path, f"name,Stiffness,a.engine\nsoft,{label},V8\n")


@pytest.mark.parametrize("cell", ["#N/A", "#REF!", "#NV", "#DIV/0!", "#¡VALOR!", "Err:502"])
def test_a_formulas_error_is_no_text_for_a_parameter(tmp_path, cell):  # bug 722
    with pytest.raises(Refused, match="formula's error"):
        plans(tmp_path, f"name,a.engine\nsoft,{cell}\n")
    assert plans(tmp_path, "name,a.engine\nsoft,#2\n")
