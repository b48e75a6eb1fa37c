"""A Float32 that comes as near to its limit as it can is inside it."""

import struct
from array import array

import pytest
from msgspec.structs import replace
from support.scenario import interface

from convoy.judge.evaluation import judge
from convoy.judge.notes import Notes
from convoy.scenario.model.definition import Scenario, Series, Unit
from convoy.scenario.model.interface import Variable
from convoy.scenario.model.rules import Check, Figure, Rules
from convoy.scenario.resolve.resolver import resolve
from convoy.scenario.resolve.unresolve import pinned
from convoy.scenario.semantics.stop_watch import StopWatcher
from convoy.wire.messages.verdicts import Case

MODEL = interface("s/m", outputs=(Variable("duty", "Float32"),))


def outcome(value, limit):
    """Whether each way to state the limit finds the value outside."""
    table = Series(("limit",), (None,), bytes(8), array("d", [limit]).tobytes(), "hold")
    within = Check(signal="a.duty", min=limit, max=limit)
    checks = {
        "plain": within,
        "curve": Check(signal="a.duty", minus="c.limit", min=0, max=0),
        "turned": Check(signal="c.limit", minus="a.duty", min=0, max=0),
    }
    figures = {side: Figure(signal="a.duty", take="crossing", **{side: limit}) for side in ("above", "below")}
    scenario = Scenario(
        "n", "n", 1.0, 1.0, {"a": Unit("s/m")}, (), {"c": table}, None, Rules(checks, figures), {"s": within}
    )
    plan, rows = resolve(scenario, [MODEL]), struct.pack("<f4x", value) * 2
    found = judge(Case("b-1", 1), plan, lambda step, cells: [(0, 2, rows)], Notes())
    (stop_watcher := StopWatcher(plan)).take(rows)
    crossed = any(each.value is not None for each in found.figures)
    return {*(not each.passed for each in found.checks), crossed, stop_watcher.stop is not None}


@pytest.mark.parametrize("limit", [0.8, 0.7, -0.1, 318.15])
def test_the_nearest_float32_is_inside_and_the_next_is_outside(limit):
    assert outcome(limit, limit) == {False}
    (bits,) = struct.unpack("<i", struct.pack("<f", limit))
    for step in (-1, 1):
        assert outcome(struct.unpack("<f", struct.pack("<i", bits + step))[0], limit) == {True}


def test_a_limit_beyond_the_type_is_not_rounded_to_infinity():
    assert outcome(float("inf"), 1e100) == {True}


def test_a_rerun_of_an_earlier_releases_run_stops_where_that_did():
    stops = {"full": Check(signal="a.duty", max=0.8)}
    plan = resolve(Scenario("n", "n", 1.0, 1.0, {"a": Unit("s/m")}, stops=stops), [MODEL])
    earlier = replace(plan, edition=0, endings=(replace(plan.endings[0], high=0.8),))
    assert resolve(pinned(earlier), [MODEL]).endings == earlier.endings != plan.endings
