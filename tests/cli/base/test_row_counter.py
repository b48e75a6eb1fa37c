"""`convoy reference` says how far it has come (bug 4612)."""

from support import tiny
from support.waiting import until

from convoy.cli.base import progress
from convoy.client.api import load_scenarios
from convoy.client.results.selection import Selection
from convoy.reference.results import reference_results


def test_rows_are_counted_as_they_are_computed(tmp_path, monkeypatch):
    (lab := tiny.Lab(tmp_path)).model("m", [tiny.Y])
    said, scenarios = [], load_scenarios(lab.scenario({"a": "m"}))
    monkeypatch.setattr(progress, "_LINE_GAP_S", 0.01)
    monkeypatch.setattr(progress, "say", lambda text, err: said.append(text))
    with (
        progress.RowCounter(22) as counter,
        reference_results(scenarios, tmp_path / "models", Selection(), note_rows=counter.add) as (result,),
    ):
        until(lambda: said and said[-1].endswith("no rows yet"))
        result.table()
        until(lambda: said[-1].endswith(" 11 of 22 rows"))
