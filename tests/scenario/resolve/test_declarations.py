"""What two models declare about a signal must agree, and with itself."""

import math

import pytest
from support.scenario import interface

from convoy.errors import Refused
from convoy.scenario.model.definition import Scenario, Unit, Wire
from convoy.scenario.model.interface import BaseUnit, DisplayUnit, Variable
from convoy.scenario.model.measures import DIMENSIONS
from convoy.scenario.model.parameters import typed
from convoy.scenario.model.rules import Check, Figure, Rules
from convoy.scenario.resolve.resolver import resolve


def declared(unit, factor=1.0, offset=0.0, relative=False, **powers):
    base = BaseUnit(tuple(powers.get(each, 0) for each in DIMENSIONS), factor, offset)
    return Variable("x", unit=unit, base_unit=base, relative=relative)


def connection(source, target, rules=None, **wire):
    models = [interface("s/a", outputs=(source,)), interface("s/b", inputs=(target,))]
    units = {"a": Unit("s/a"), "b": Unit("s/b")}
    scenario = Scenario("n", "n", 1.0, 1.0, units, (Wire("a.x", "b.x", **wire),), rules=rules)
    return resolve(scenario, models).connections[0]


KELVIN, CELSIUS, BARE_CELSIUS = (
    declared("K", K=1),
    declared("degC", offset=273.15, K=1),
    declared("degC", K=1),
)
PRESSURE = {"kg": 1, "m": -1, "s": -2}


@pytest.mark.parametrize(
    ("source", "target"),
    [
        (BARE_CELSIUS, KELVIN),
        (KELVIN, BARE_CELSIUS),
        (declared("degC", offset=-273.15, K=1), KELVIN),
        (declared("%"), declared("1")),
        (declared("km/h", 3.6, m=1, s=-1), declared("m/s", m=1, s=-1)),
        (declared("kW"), declared("W")),
        (declared("deg"), declared("rad")),
        (declared("Hz", s=-1), declared("rad/s", s=-1)),
        (declared("Hz", s=-1, rad=1), declared("rad/s", s=-1, rad=1)),
        (declared("rpm", 1 / 60, s=-1), declared("rad/s", s=-1)),
        (declared("psig"), declared("barg")),
        (declared("bar", 1e5, 101325, **PRESSURE), declared("bar", 1e5, **PRESSURE)),
    ],
)
def test_a_base_unit_that_contradicts_its_name_is_refused_until_a_factor_is_given(source, target):
    for convert in (False, True):
        with pytest.raises(Refused, match="give factor and offset"):
            connection(source, target, convert=convert)
    assert connection(source, target, factor=2.0).conversion == (2, 0)


@pytest.mark.parametrize(
    ("source", "target", "conversion"),
    [
        (CELSIUS, BARE_CELSIUS, None),
        (BARE_CELSIUS, declared("°C", K=1), None),
        (declared("psig"), declared("psig"), None),
        (declared("rad/s", s=-1), declared("rad/s", s=-1, rad=1), None),
        (declared("degC", K=1, relative=True), declared("K", K=1, relative=True), None),
        (declared("rpm", 0.10472, s=-1), declared("rad/s", s=-1), (0.10472, 0)),
        (declared("rpm", 1 / 60, s=-1), declared("Hz", s=-1), (1 / 60, 0)),
        (declared("Hz", math.tau, s=-1, rad=1), declared("rad/s", s=-1, rad=1), (math.tau, 0)),
        (declared("g", 9.81, m=1, s=-2), declared("m/s2", m=1, s=-2), (9.81, 0)),
        (declared("kg/kg"), declared("%", 0.01), (100, 0)),
    ],
)
def test_equal_names_pass_unchanged_and_a_sound_definition_is_believed(source, target, conversion):
    assert connection(source, target, convert=True).conversion == conversion


def test_a_value_with_a_unit_is_not_converted_by_a_contradictory_definition():
    assert typed("20 degC", BARE_CELSIUS) == 20
    shown = Variable("x", unit="K", display_units=(DisplayUnit("degC", 1.0, 0.0, False),))
    for value, variable in ("68 degF", BARE_CELSIUS), ("50 Hz", declared("rad/s", s=-1)), ("20 degC", shown):
        with pytest.raises(Refused, match=r"contradicts|different quantities"):
            typed(value, variable)


@pytest.mark.parametrize(
    "rules",
    [
        Rules({"c": Check(signal="a.x", max="5 W")}),
        Rules(figures={"f": Figure(signal="a.x", take="integral", unit="J")}),
    ],
)
def test_nor_is_a_limit_or_a_figure(rules):
    kilowatts = declared("kW", kg=1, m=2, s=-3)
    with pytest.raises(Refused, match=r"contradicts|nothing defines"):
        connection(kilowatts, kilowatts, rules)


@pytest.mark.parametrize("unit", ["K", "degC"])
@pytest.mark.parametrize("order", [1, -1])
def test_a_difference_and_an_absolute_value_are_not_wired_even_without_base_units(unit, order):
    ends = [declared("K", K=1, relative=True), Variable("x", unit=unit)][::order]
    with pytest.raises(Refused, match="one is a difference"):
        connection(*ends, convert=True)


def gears(names):
    return Variable("x", "Enumeration", items=tuple((name, n) for n, name in enumerate(names.split(), 1)))


def test_enumerations_that_number_their_items_differently_need_a_map_or_a_factor():
    lever, gearbox = gears("park reverse drive"), gears("park drive reverse")
    for wire in ({}, {"map": (("drive", "drive"),)}):
        with pytest.raises(Refused, match='2 is "reverse" in one and "drive" in the other'):
            connection(lever, gearbox, **wire)
    assert connection(lever, gearbox, map=(("drive", "drive"), ("reverse", "reverse"))).map == (
        (3, 2),
        (2, 3),
    )
    with pytest.raises(Refused, match="number their items differently"):
        connection(lever, gears("P R D"))
    assert connection(lever, gears("P R D"), factor=1.0).map == ()
    assert connection(lever, gears("PARK Reverse drive sport")).map == ()
