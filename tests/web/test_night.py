"""Gathering a large batch from a broker, a page at a time."""

import threading
from functools import partial
from types import SimpleNamespace

from convoy.client.progress.forecast import rivals
from convoy.web import night
from convoy.web.night import PAGE_RUNS, Nights
from convoy.wire.messages.requests import RunIds, Statuses
from convoy.wire.messages.status import Recovery, RunStatus, UnitStatus


class Broker:
    """Stands for the client. With `together`, no page is answered until that many are open."""

    def __init__(self, runs, together=1):
        self.runs, self.pages = {run.id: run for run in runs}, []
        self.session = SimpleNamespace(ask=lambda *_: RunIds(list(self.runs)))
        self._barrier = threading.Barrier(together, timeout=60)

    def statuses(self, ids):
        self.pages.append(ids)
        self._barrier.wait()
        return Statuses([self.runs[id] for id in ids])


def run(number, state, **fields):
    units = {"pack": UnitStatus("voltcell/cells"), "bms": UnitStatus("voltcell/bms")}
    return RunStatus(f"b-{number}", f"night-{number}", state, 5, 10, None, units, **fields)


def test_pages_are_small_and_an_ended_run_is_asked_for_once(monkeypatch):
    monkeypatch.setattr(night, "_SHARED_S", 0.0)
    broker, nights = Broker(run(n, "finished" if n % 4 else "running") for n in range(400)), Nights()
    assert [row.id for row in nights.night(broker, "b").runs] == list(broker.runs)
    assert max(map(len, broker.pages)) == PAGE_RUNS
    broker.pages.clear()
    broker.runs["b-0"] = run(0, "failed")
    del broker.runs["b-1"]
    assert nights.night(broker, "b").overview.states == {"running": 99, "finished": 299, "failed": 1}
    assert {id for page in broker.pages for id in page} == {f"b-{n}" for n in range(0, 400, 4)}


def test_only_a_run_that_waits_for_cpu_costs_a_look_at_its_batch():
    runs = [run(0, "running"), run(1, "running", uncrowded_steps_per_s=9.0), run(2, "running")]
    broker, nights = Broker(runs), Nights()
    statuses = partial(nights.statuses, broker)
    assert (rivals(runs[0], statuses), broker.pages) == ([], [])
    assert [each.id for each in rivals(runs[1], statuses)] == ["b-0", "b-2"]


def test_slow_pages_do_not_wait_for_each_other():
    runs = [run(n, "stalled", waiting_for=["broker-2"]) for n in range(20 * PAGE_RUNS)]
    assert Nights().night(Broker(runs, together=20), "b").overview.waiting_for == {"broker-2": len(runs)}


def test_recoveries_and_moves_are_summed_by_supplier():
    pack, bms = Recovery("pack", 0, 5, 1.0), Recovery("bms", 0, 5, 3.0)
    runs = [run(0, "running", recoveries=[pack], moves=[pack]), run(1, "running", recoveries=[pack, bms])]
    assert Nights().night(Broker(runs), "b").rebuilds == [
        night.Rebuild("recovery", "voltcell", units=3, runs=2, longest_s=3.0, run="b-1"),
        night.Rebuild("move", "voltcell", units=1, runs=1, longest_s=1.0, run="b-0"),
    ]
