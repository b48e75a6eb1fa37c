"""What a later layer changes behind an inherited setting, and sound changes that are refused."""

import pytest
from scenario.read.test_layer_refusals import CAR, CYCLE, FED, MODEL, plans  # noqa: F401
from support.scenario import interface

from convoy.errors import Refused
from convoy.scenario.model.interface import Variable
from convoy.scenario.read.file import load_all
from convoy.scenario.resolve.resolver import resolve_all

ACCEPTED = pytest.fail.Exception
PACKS = [
    interface(f"ash/{name}", outputs=(Variable("t", unit=unit), Variable("power", unit="kW")))
    for name, unit in (("pack", "degC"), ("pack_k", "K"))
]


@pytest.mark.xfail(strict=True, raises=ACCEPTED, reason="bug 5357: only tables' and constants' units count")
@pytest.mark.parametrize(
    ("rule", "change"),
    [
        (
            'figures.peak = { signal = "p.power", take = "max", unit = "kW", max = 100 }',
            "figures.peak.unit=MW",
        ),
        ('checks.frost = { signal = "p.t", min = 0 }', "units.p.model=ash/pack_k"),
    ],
    ids=["a figure's unit", "another model"],
)
def test_a_plain_limit_stays_with_its_unit(tmp_path, rule, change):
    (file := tmp_path / "car.toml").write_text(f'{CAR}units.p.model = "ash/pack"\n{rule}')
    resolve_all(load_all([file], []), [MODEL, *PACKS])
    with pytest.raises(Refused):
        resolve_all(load_all([file], [change]), [MODEL, *PACKS])


@pytest.mark.xfail(strict=True, raises=ACCEPTED, reason="bug 5358: the base's range ends the doubt")
def test_a_range_makes_no_sample_of_another_files_totals(plans):  # noqa: F811
    totals = "time,v [km/h]\n0,5\n1,7\n2,9\n3,2\n6,23\n"
    base = f'{CYCLE}tables.t.interpolation = "hold"\ntables.t.range = "A1:B12"'
    with pytest.raises(Refused):
        plans(base, 'tables.t.file = "totals.csv"', totals=totals)


@pytest.mark.xfail(strict=True, raises=ACCEPTED, reason="bug 5359: that line passes for text")
def test_a_range_cuts_no_file_off_at_a_nan_that_nothing_reads(plans):  # noqa: F811
    lines = ["time,v,height\n", *(f"{t},{t * t % 7},{'NaN' if t == 11 else 7}\n" for t in range(21))]
    files = {"first": "".join(lines[:12]), "long": "".join(lines)}
    with pytest.raises(Refused):
        plans(f'{CYCLE}tables.t.range = "A1:C12"', 'tables.t.file = "long.csv"', **files)


@pytest.mark.xfail(strict=True, raises=Refused, reason="bug 5360: its initial value is overlooked")
def test_a_constant_counts_though_an_event_sets_its_input_from_the_start(plans):  # noqa: F811
    base = 'constants.air = 3\nevents = [{ input = "a.u", at = 0, set = 20 }]\n'
    plans(base + FED.format("constants.air", ""), "", "constants.air=7")


@pytest.mark.xfail(strict=True, raises=Refused, reason="bug 5361: the advised factor is refused too")
def test_a_factor_of_1_lets_a_batch_feed_an_input_in_two_units(tmp_path):
    for name, value in ("cabin", "20 degC"), ("cruise", "10 m/s"):
        text = f'{CAR}constants.target = "{value}"\n' + FED.format("constants.target", ", factor = 1")
        (tmp_path / f"{name}.toml").write_text(text)
    resolve_all(load_all(sorted(tmp_path.glob("*.toml")), []), [MODEL])


@pytest.mark.xfail(strict=True, raises=Refused, reason="bug 5362: each refusal advises the other form")
def test_a_constant_can_feed_parameters_with_and_without_a_unit(plans):  # noqa: F811
    shared = 'units.a.parameters = { load = "constants.x", gain = "constants.x" }\n'
    try:
        plans(f"{shared}constants.x = 1500")
    except Refused:
        plans(f'{shared}constants.x = "1500 N"')
