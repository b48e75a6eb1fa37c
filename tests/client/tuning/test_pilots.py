"""Reading pilots' rows, and removing pilots."""

from types import SimpleNamespace

import pytest
from support.client import result_of, status_of, variable

from convoy.client.tuning import pilots
from convoy.errors import Unavailable


@pytest.mark.parametrize("trouble", [KeyboardInterrupt, Unavailable])
def test_pilots_are_removed_though_their_submission_was_not_answered(trouble):  # bug 2068
    batches = set()

    def submit(scenarios, key=None, **_):
        if key not in batches:
            batches.add(key)
            raise trouble
        return SimpleNamespace(batch=key)

    client = SimpleNamespace(submit=submit, cancel=id, wait=lambda *_, **__: [], delete=batches.remove)
    with pytest.raises(trouble), pilots.Pilots(client) as own:
        own.start("trial", [])
    assert not batches


def test_rows_beyond_the_memory_limit_are_read_as_they_are(monkeypatch):  # bug 2067
    outputs = [variable("y"), variable("pair", "Int32", (2,))]
    rows = [[k / 4, [k, -k]] for k in range(1001)]
    plan = result_of(outputs, rows).plan
    monkeypatch.setattr(pilots, "_MOST_VALUES", 10 * plan.row_cells)

    def result(status, stop_s=1000, **_):
        found = result_of(outputs, rows[: stop_s + 1])
        return SimpleNamespace(schema=found.schema, batches=lambda: found.batches(300))

    pilot = pilots.Pilot(SimpleNamespace(result=result), SimpleNamespace(step_s=1), status_of())
    assert len(pilot.rows(plan)["u.y"]) == 11
    pilot.read_to_end(plan)
    assert pilot.rows(plan)["u.y"].tolist() == [[y] for y, _ in rows]
    assert pilot.rows(plan)["u.pair"].tolist() == [pair for _, pair in rows]


@pytest.mark.parametrize("returns", [True, False])
def test_pilots_are_removed_after_an_outage_or_else_named(returns, monkeypatch):  # bug 3165
    batches, tries, said = {"b1"}, [], []

    def cancel(batch):
        tries.append(batch)
        if len(tries) < 3 or not returns:
            raise Unavailable("the cluster did not answer")

    monkeypatch.setattr(pilots, "PATIENCE_S", float("inf") if returns else 0, raising=False)
    client = SimpleNamespace(cancel=cancel, wait=lambda *_, **__: [], delete=batches.remove)
    with pilots.Pilots(client) as own:
        own._batches, own._say = ["b1"], said.append
    assert bool(batches) == any("Cancel and delete b1" in line for line in said) == (not returns)
