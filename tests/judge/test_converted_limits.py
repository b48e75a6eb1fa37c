"""A value that equals its limit is inside it, in whichever unit that limit was written (bug 500)."""

import struct

import pytest
from msgspec.structs import replace
from support.scenario import interface

from convoy.errors import Refused
from convoy.judge.evaluation import judge
from convoy.judge.notes import Notes
from convoy.scenario.model.definition import Scenario, Unit
from convoy.scenario.model.interface import Variable
from convoy.scenario.model.parameters import scalar
from convoy.scenario.model.rules import Check, Figure, Rules
from convoy.scenario.resolve.resolver import resolve
from convoy.scenario.resolve.unresolve import pinned
from convoy.scenario.semantics.stop_watch import StopWatcher
from convoy.wire.messages.verdicts import Case


def planned(unit, limit):
    model, within = (
        interface("s/m", outputs=(Variable("y", unit=unit),)),
        Check(signal="a.y", min=limit, max=limit),
    )
    figures = {side: Figure(signal="a.y", take="crossing", **{side: limit}) for side in ("above", "below")}
    scenario = Scenario(
        "n", "n", 1.0, 1.0, {"a": Unit("s/m")}, rules=Rules({"c": within}, figures), stops={"s": within}
    )
    return resolve(scenario, [model]), model


def is_outside(unit, value, limit):
    """By a check, by crossings and by a stop."""
    (plan, _), rows = planned(unit, limit), struct.pack("<d", value) * 2
    found = judge(Case("b-1", 1), plan, lambda step, cells: [(0, 2, rows)], Notes())
    (stop_watcher := StopWatcher(plan)).take(rows)
    crossed = any(each.value is not None for each in found.figures)
    return {not found.checks[0].passed, crossed, stop_watcher.stop is not None}


@pytest.mark.parametrize(
    ("unit", "value", "limit"),
    [("K", 253.15, "-20 degC"), ("degC", -20, "253.15 K"),
     ("degC", 0, "32 degF"), ("m/s", 35, "126 km/h"), ("1", 0.07, "7 %")],
)  # fmt: skip
def test_only_rounding_is_excused(unit, value, limit):
    assert is_outside(unit, value, limit) == {False}
    for apart in -1e-12, 1e-12:
        assert is_outside(unit, value + apart, limit) == {True}


@pytest.mark.parametrize(
    ("unit", "value", "limit"),
    [
        (None, 1 + 2**-52, 1),
        ("V", 5e-324, 0),
        ("V", 0.1 + 0.2, 0.3),
        ("V", 0.1 + 0.2, "0.3 V"),
        ("K", -20 + 273.15, 253.15),
    ],
)
def test_a_limit_in_the_signals_own_unit_stays_exact(unit, value, limit):
    assert is_outside(unit, value, limit) == {True}


def test_a_rerun_of_an_earlier_releases_run_stops_where_that_did():
    plan, model = planned("K", "-20 degC")
    limit = -20 + 273.15
    earlier = replace(plan, edition=0, endings=(replace(plan.endings[0], low=limit, high=limit),))
    assert resolve(pinned(earlier), [model]).endings == earlier.endings != plan.endings
    assert resolve(pinned(plan), [model]).endings == plan.endings


def test_a_parameter_may_be_at_its_minimum():
    air = Variable("T", unit="K", minimum=233.15)
    assert (scalar("-40 degC", air), scalar("-20 degC", air)) == (233.15, -20 + 273.15)
    with pytest.raises(Refused, match="below the minimum"):
        scalar("-40.000000001 degC", air)
