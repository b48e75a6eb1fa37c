"""What the rig's judge lets a pause or a fault explain, and which records show nothing."""

import json
from types import SimpleNamespace

import pytest

from convoy.checker.events import Rebuild
from rig import excuses, more_rules
from rig.judge import Judge


def copies(*spans):
    return [{"host": "osprey-1", "started": started, "ended": ended} for started, ended in spans]


@pytest.mark.parametrize(
    ("pauses", "hit", "most"),
    [([], None, 2), ([(1.5, 3)], None, 3), ([(2.5, 3)], None, 2), ([], "osprey-1", 3), ([], "osprey-2", 2)],
)
def test_only_a_copy_that_was_cut_short_may_be_started_again(pauses, hit, most):
    faults = [{"began": 1.5, "ended": 1.6, "nodes": [hit]}] if hit else []
    assert excuses.most_starts([1, 4, 6], copies((1, 2), (4, 5), (6, 7)), pauses, faults) == most


@pytest.mark.parametrize("faults", [[], [{"began": 1.5, "ended": 1.6, "nodes": ["osprey-1"]}]])
def test_a_listed_move_excuses_one_start_even_if_a_fault_caused_it(faults):  # bug 3420
    assert excuses.most_starts([1, 4, 6], copies((1, 2), (4, 5), (6, 7)), [], faults, moves=1) == 3


def test_stand_ins_and_images_excuse_no_start():  # bug 3420
    moves = [
        Rebuild("stood in", 10, 30, stood_in=True),
        Rebuild("image", 10, 30, from_image=True),
        Rebuild("moved", 0, 30),
    ]
    assert excuses.moved_units(SimpleNamespace(moves=moves)) == ["moved"]


def judge_of(tmp_path, events, model="ash/m"):
    plan = {"lanes": [], "settings": {}, "tuned": True}
    facts = {"op": "facts", "t0": 0, "plan": plan, "scenarios": {"s": {"units": {"u": model}, "last": 99}}}
    facts["one instance"] = ["osprey"]
    (tmp_path / "record.jsonl").write_text("".join(json.dumps(each) + "\n" for each in [facts, *events]))
    return Judge(tmp_path)


def status(t, rebuilds):
    details = {"hosts": {}, "recoveries": [["u", 0, n, 1] for n in range(rebuilds)], "moves": 0, "scouts": []}
    run = ["b-1", "s", "running", t, [], "broker-1", None, {}]
    return {"op": "status", "t0": t, "t1": t, "full": True, "runs": [run], "details": {"b-1": details}}


@pytest.mark.parametrize(("rebuilds", "violations"), [((1, 1, 1), 0), ((1, 2, 2), 1), ((0, 0, 1), 1)])
def test_a_pause_explains_one_rebuild_until_its_run_goes_on(tmp_path, rebuilds, violations):
    pause = [
        {"op": op, "t0": t, "t1": t, "target": "b", "outcome": "ok"}
        for op, t in [("pause", 1), ("resume", 2)]
    ]
    judge = judge_of(tmp_path, [*pause, *map(status, (20, 30, 40), rebuilds)])
    judge.rebuilds()
    assert [each["rule"] for each in judge.violations] == ["only lost units are rebuilt"] * violations


def sighting(t, state, saved, **more):
    return {"op": "list", "t0": t, "t1": t, "runs": [["b-1", "s", state, saved, [], "broker-1", None, more]]}


@pytest.mark.parametrize(
    ("model", "saved", "computed", "violations"),
    [
        ("ash/m", (1, 2, 3), (9, 9, 9), 0),
        ("ash/m", (-1, -1, -1), (1, 2, 3), 1),
        ("osprey/m", (-1, -1, -1), (1, 2, 3), 0),
        ("osprey/m", (-1, -1, -1), (3, 3, 3), 1),
        ("osprey/m", (-1, -1, -1), (3, 2, 3), 1),
        ("osprey/m", (1, 2, 3), (99, 99, 99), 0),
        ("osprey/m", (3, 3, 3), (99, 99, 99), 1),
    ],
)
def test_only_a_run_with_one_instance_goes_on_by_computing(tmp_path, model, saved, computed, violations):
    steps = zip((0, 4, 8), saved, computed, strict=True)
    judge = judge_of(tmp_path, [sighting(t, "running", s, computed_step=c) for t, s, c in steps], model)
    judge.others_go_on()
    assert [each["rule"] for each in judge.violations] == ["others go on"] * violations


@pytest.mark.parametrize("repeated", [98, 99])
def test_a_run_finishes_only_once_all_its_steps_are_repeated(tmp_path, repeated):
    judge = judge_of(tmp_path, [sighting(0, "finished", 99, repeated_step=repeated)])
    more_rules.repeats(judge)
    assert len(judge.violations) == (repeated < 99)


@pytest.mark.parametrize("finished", [0, 1])
def test_a_record_in_which_no_run_finished_fails(tmp_path, finished):
    judge = judge_of(tmp_path, [])
    judge.counts["runs finished"] = finished
    judge.aftermath()
    assert any(each["text"] == "no run finished" for each in judge.violations) == (not finished)
