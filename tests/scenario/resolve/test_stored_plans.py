"""A rerun takes its numbers from the stored plan, whatever today's rules would make of what was written."""

import math

import pytest
from msgspec.structs import replace
from support.scenario import interface, wire

from convoy.errors import Refused
from convoy.scenario.model import measures
from convoy.scenario.model.interface import Variable
from convoy.scenario.read.file import load
from convoy.scenario.resolve.cases import Cases
from convoy.scenario.resolve.resolver import resolve, resolve_all
from convoy.scenario.resolve.unresolve import pinned

MODELS = [
    interface(
        "acme/m",
        inputs=(Variable("u", unit="m/s"),),
        outputs=(Variable("y", unit="km/h"),),
        parameters=(Variable("top", unit="m/s"),),
    )
]
UNITS = 'step = 1\nstop = 2\n[units.a]\nmodel = "acme/m"\n'
USES = {
    "a connection": wire("a.y", "a.u", "convert = true"),
    "a constant": '[constants]\nv = "36 km/h"\n' + wire("constants.v", "a.u", "convert = true"),
    "a parameter": 'parameters = { top = "36 km/h" }',
    "a stop": '[stops.fast]\nsignal = "a.y"\nmax = "10 m/s"',
}


def planned(folder, text):
    (path := folder / "car.toml").write_text(UNITS + text)
    return resolve_all(load(path), MODELS)


def refuse(*_):
    raise Refused("today's rules leave a doubt")


@pytest.mark.parametrize("use", USES)
@pytest.mark.parametrize("today", [refuse, lambda *_: (7.0, 1.0)], ids=["refuses", "differs"])
def test_a_change_in_how_units_are_read_does_not_reach_a_rerun(tmp_path, monkeypatch, use, today):  # bug 4043
    [plan] = planned(tmp_path, USES[use])
    monkeypatch.setattr(measures, "conversion", today)
    assert resolve(pinned(plan), MODELS) == plan


def test_each_run_of_a_sweep_keeps_what_was_written_for_it(tmp_path):
    stored = planned(tmp_path, '[sweep.grid]\na.top = ["36 km/h", "72 km/h", "5 m/s"]')
    cases = Cases(lambda scenario: (resolve(scenario, MODELS), MODELS))
    again = [cases.plan(each, (), lambda each=each: each) for each in map(pinned, stored)]
    assert [plan for plan, _ in again] == stored
    assert all(first is again[0][0] for _, first in again)
    assert pinned(again[1][0], current_models=True).units["a"].parameters == {"top": "72 km/h"}


def test_stored_numbers_are_not_trusted(tmp_path):
    scenario = pinned(*planned(tmp_path, USES["a connection"]))
    forged = replace(scenario.stored, conversions={"a.u": (math.inf, 0.0)})
    with pytest.raises(Refused, match="not finite"):
        resolve(replace(scenario, stored=forged), MODELS)
