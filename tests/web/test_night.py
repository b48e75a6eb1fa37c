"""Gathering a large batch from a broker, a page at a time."""

import threading
from collections import Counter
from functools import partial
from types import SimpleNamespace

import pytest

from convoy.client.progress.forecast import rivals
from convoy.client.reports.report import assemble
from convoy.web import large_batch, night
from convoy.web.night import PAGE_RUNS, Nights
from convoy.web.verdicts import Verdicts
from convoy.wire.messages.requests import RunIds, Statuses, Unlisted
from convoy.wire.messages.status import Recovery, RunStatus, UnitStatus
from convoy.wire.messages.verdicts import CheckResult, Judgement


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


def test_a_row_says_how_far_its_run_has_computed_beyond_what_is_saved():  # bug 4261
    broker = Broker([run(0, "running", computed_step=9), run(1, "running")])
    assert [row.computed_step for row in Nights().night(broker, "b").runs] == [9, None]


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


class Campaign:
    """Stands for the client of a batch whose every seventh run breaks a limit."""

    def __init__(self, size):
        self.runs = {each.id: each for each in (run(n, "queued") for n in range(size))}
        self.session, self.asked = SimpleNamespace(ask=lambda *_: RunIds(list(self.runs))), set()

    def go_to(self, ended):
        for n in range(min(ended + 5, len(self.runs))):
            self.runs[f"b-{n}"] = run(n, "finished" if n < ended else "running", started_at=1.0, ended_at=n)

    def statuses(self, ids, brief=False, summary=False):
        if not summary:
            self.asked.update(ids)
            return Statuses([self.runs[id] for id in ids])
        counts = Counter(each.state for each in self.runs.values() if each.state != "running")
        live = [each for each in self.runs.values() if each.state == "running"]
        return Statuses(live, unlisted=[Unlisted("b", counts, 0, "")])

    def judge(self, runs, brief=False):
        def check(is_broken):
            return CheckResult("cool", not is_broken, 3.0, 1 if is_broken else None, 1, "u.x", "K", None, 2.0)

        return {each.id: Judgement(0.1, {}, [check(int(each.id[2:]) % 7 == 6)]) for each in runs}

    def verdicts(self, runs):
        return assemble(runs, self.judge(runs).get)


def test_a_large_batch_lists_some_runs_and_counts_each_once(monkeypatch):
    for name, value in {"LISTED_RUNS": 100, "_KEPT_RUNS": 20, "_PAGE_RUNS": 10}.items():
        monkeypatch.setattr(large_batch, name, value)
    client, nights, verdicts = Campaign(700), Nights(), Verdicts()

    def look():
        sheet = verdicts.sheet(client, *nights.to_judge(client, "b"))
        return sheet, nights.night(client, "b")

    client.go_to(70)
    sheet, shown = look()
    assert (sheet.counts, sheet.unjudged) == ({"passed": 60, "broke a limit": 10}, 630)
    assert shown.overview.states == {"queued": 625, "running": 5, "finished": 70}
    assert (len(shown.runs), shown.left_out, len(client.asked)) == (20 + 10 + 5, 665, 75)
    client.go_to(700)
    assert look()[1].ended_at == 699
    sheet, shown = look()
    assert (sheet.counts, sheet.unjudged, len(shown.runs)) == ({"passed": 600, "broke a limit": 100}, 0, 40)
    del client.runs["b-6"]
    assert look()[0].counts == {"passed": 600, "broke a limit": 99}


def test_a_large_batchs_forecast_leaves_out_its_pause(monkeypatch):
    monkeypatch.setattr(large_batch, "LISTED_RUNS", 100)

    def remaining_s(paused_s):
        monkeypatch.setattr(night.time, "time", lambda: 1000.0 + paused_s)
        client, nights = Campaign(700), Nights()
        client.go_to(70)
        client.runs["b-3"].paused_s = paused_s
        nights.to_judge(client, "b")
        return nights.night(client, "b").overview.remaining_s

    assert remaining_s(5000) == remaining_s(0) > 0


def test_the_page_follows_status_while_the_archive_is_away(monkeypatch):  # bug 2033
    monkeypatch.setattr(night, "_SHARED_S", 0.0)
    finished, away = ([run(n, state) for n in range(3)] for state in ("finished", "stalled"))
    for each in away:
        each.saved_step, each.waiting_for = None, ["the archive"]
    nights = Nights()
    for runs in finished, away, finished:
        assert nights.night(Broker(runs), "b").overview.states == {runs[0].state: 3}


def test_a_large_batchs_forecast_leaves_out_each_of_several_pauses_once(monkeypatch):  # bug 2033
    monkeypatch.setattr(large_batch, "LISTED_RUNS", 100)

    def remaining_s(paused_s):
        monkeypatch.setattr(night.time, "time", lambda: 1000.0 + 7 * paused_s)
        client, nights = Campaign(700), Nights()
        client.go_to(70)
        for number in range(70):  # ten at a time, and each ten meet a pause
            each, began = client.runs[f"b-{number}"], 1 + number // 10 * (100 + paused_s)
            each.started_at, each.ended_at, each.paused_s = began, began + 100 + paused_s, paused_s
        nights.to_judge(client, "b")
        return nights.night(client, "b").overview.remaining_s

    assert remaining_s(5000) == remaining_s(0) > 0


def test_a_large_batchs_forecast_leaves_out_a_pause_between_its_runs(monkeypatch):
    monkeypatch.setattr(large_batch, "LISTED_RUNS", 100)

    def remaining_s(paused_s):
        monkeypatch.setattr(night.time, "time", lambda: 100.0 + paused_s)
        client, nights = Campaign(700), Nights()
        client.go_to(70)
        for number in range(70, 75):
            client.runs[f"b-{number}"].started_at = 70.0 + paused_s
        nights.to_judge(client, "b")
        return nights.night(client, "b").overview.remaining_s

    assert remaining_s(5000) == remaining_s(0) > 0


def test_a_large_batch_counts_the_limits_that_unfinished_runs_broke(monkeypatch):  # bug 2560
    monkeypatch.setattr(large_batch, "LISTED_RUNS", 10)
    client = Campaign(14)
    client.go_to(14)
    client.runs["b-0"].state = client.runs["b-6"].state = "failed"
    client.runs["b-13"].state = "cancelled"
    _, tally = Nights().to_judge(client, "b")
    assert tally.verdicts == {"passed": 11, "broke a limit": 2, "did not finish": 1}


def test_a_large_batch_lists_the_runs_that_failed_before_they_started(monkeypatch):  # bug 2900
    monkeypatch.setattr(large_batch, "LISTED_RUNS", 10)
    client = Campaign(14)
    client.runs["b-0"].state, client.runs["b-1"].state = "cancelled", "failed"
    assert [each.id for each in Nights().to_judge(client, "b")[0]] == ["b-1"]


def test_a_large_batch_counts_a_limit_that_a_run_under_way_broke_and_does_so_once(monkeypatch):  # bug 3161
    monkeypatch.setattr(large_batch, "LISTED_RUNS", 10)
    client, nights, verdicts = Campaign(14), Nights(), Verdicts()
    client.go_to(3)
    earlier = nights.to_judge(client, "b")
    sheet = verdicts.sheet(client, *earlier)
    assert (sheet.counts, sheet.unjudged, sheet.ended) == ({"passed": 3, "broke a limit": 1}, 10, 3)
    assert sheet.runs["b-6"].broken == ["cool"]
    client.go_to(7)
    for asked in nights.to_judge(client, "b"), earlier:  # two viewers share the tally
        sheet = verdicts.sheet(client, *asked)
        assert (sheet.counts, sheet.unjudged) == ({"passed": 6, "broke a limit": 1}, 7)


@pytest.mark.parametrize(("look_s", "looks"), [(3600.0, 1), (0.0, 14)])
def test_a_large_batch_finds_the_runs_that_ended_behind_a_queue(monkeypatch, look_s, looks):  # bug 3162
    for name, value in {"LISTED_RUNS": 100, "_PAGE_RUNS": 10, "_LOOK_S": look_s}.items():
        monkeypatch.setattr(large_batch, name, value)
    client, nights = Campaign(140), Nights()
    for count, number in enumerate((139, 6, 69), 1):
        client.runs[f"b-{number}"] = run(number, "finished", started_at=1.0, ended_at=2.0)
        for _ in range(looks):
            listed, tally = nights.to_judge(client, "b")
        assert (tally.verdicts, len(listed)) == ({"broke a limit": count}, count)


def test_a_large_batch_judges_again_what_it_could_not_judge_at_first(monkeypatch):  # bug 3341
    monkeypatch.setattr(large_batch, "LISTED_RUNS", 10)
    client, nights = Campaign(14), Nights()
    client.go_to(14)
    client.judge = lambda runs, brief=False: {each.id: Judgement(error="its judge died") for each in runs}
    for _ in range(2):
        assert Verdicts().sheet(client, *nights.to_judge(client, "b")).counts == {"not judged": 14}
    del client.judge
    for _ in range(2):
        sheet = Verdicts().sheet(client, *nights.to_judge(client, "b"))
        assert sheet.counts == {"passed": 12, "broke a limit": 2}
