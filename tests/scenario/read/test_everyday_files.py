"""Sheets and tables as engineers have them."""

import pytest
from support.scenario import floats, interface, plans, refusal, unit, vehicle, wire

from convoy.scenario.model.interface import Variable
from convoy.scenario.read.file import load
from convoy.scenario.resolve.resolver import resolve_all
from convoy.scenario.resolve.unresolve import pinned
from convoy.scenario.semantics.table_sampling import table_rows

CYCLE = wire("cycle.v", "inverter.speed", "convert = true") + '[tables.cycle]\nfile = "cycle.csv"\n'


@pytest.mark.parametrize(
    ("heading", "own", "values"),
    [("deg C", "K", [293.15, 303.15]), ("°C", "K", [293.15, 303.15]), ("t", "kg", [20_000, 30_000])],
)
def test_a_sheet_of_cases_spells_units_as_a_table_does(tmp_path, heading, own, values):  # bug 4600
    models = [interface("s/m", parameters=(Variable("p", unit=own),))]
    (tmp_path / "cases.csv").write_text(f"name,a.p [{heading}]\nfirst,20\nsecond,30\n")
    (tmp_path / "a.toml").write_text('step = 1\nstop = 1\nunits.a.model = "s/m"\nsweep.cases = "cases.csv"')
    found = resolve_all(load(tmp_path / "a.toml"), models)
    found += resolve_all([pinned(plan, current_models=True) for plan in found], models)
    assert [unit(plan, "a").parameters["p"] for plan in found] == values * 2


def test_a_sheet_of_cases_gives_each_table_its_unit(tmp_path):  # bug 4202
    (tmp_path / "cycle.csv").write_text("time [s],v\n0,36\n1,36\n")
    (tmp_path / "cases.csv").write_text("name,cycle.units.v\nmetric,km/h\nsi,m/s\n")
    found = plans(tmp_path, text := vehicle(CYCLE + '[sweep]\ncases = "cases.csv"'))
    assert [plan.connections[0].conversion for plan in found] == [(1 / 3.6, 0), None]
    assert [plan.stated.labels["cycle.units.v"] for plan in found] == ["km/h", "m/s"]
    (tmp_path / "cases.csv").write_text("name,cycle.units.w\nmetric,km/h\n")
    assert "cases.csv: line 2: cycle.units.w: nothing reads that column" in refusal(tmp_path, text)


@pytest.mark.parametrize("start", [86_400, 1_700_000_000])
def test_a_table_may_start_later(tmp_path, start):  # bug 4605
    rows = "".join(f"{start + k / 10:.1f},{k}\n" for k in range(-2, 11))
    (tmp_path / "cycle.csv").write_text(f"time [s],v [m/s]\n{rows}")
    text = vehicle(CYCLE + 'interpolation = "hold"\n')
    assert "add start = " in refusal(tmp_path, text)
    (plan,) = plans(tmp_path, text + f"start = {start}")
    assert floats(table_rows(plan.tables[0], 0.1, 0, 11)) == list(range(11))
    (tmp_path / "cycle.csv").write_text(f"time [s],v [m/s]\n{start},0\n{start + 0.15},1\n{start + 1},1\n")
    assert "line 3" in refusal(tmp_path, text + f"start = {start}")
