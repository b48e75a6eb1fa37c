"""Event mode is entered for each cause that FMI 3.0 lists, and for no other."""

import math

import pytest
from support.fmi import floats, pack, started, unit
from support.tiny import CLOCK, U, Y, var

from convoy.scenario.model.plan import Feed

EVENTS = 'hasEventMode="true"'
IN_PARTS = EVENTS + ' canHandleVariableCommunicationStepSize="true"'
COUNT = var("count", 3, "output")
ONLY_IN_EVENTS = "if (ref == 1 && m->mode == STEPPING) return ERROR"
ALARM = "if (m->time >= m->next) V[2] = m->time, m->next = (++V[3] + 1) * {}"


@pytest.mark.parametrize("kind", ["Float64", "Int32", "Boolean"])
def test_a_discrete_input_changes_in_event_mode(lab, kind):
    lab.model("lever", [var("y", 2, "output", kind)], step="V[2] = t > 0.25 && t < 0.65")
    gear = var("u", 1, "input", kind, variability="discrete")
    lab.model("box", [gear, Y, COUNT, CLOCK], flags=EVENTS, set=ONLY_IN_EVENTS, event="V[2] = V[1], V[3]++")
    columns = lab.run({"a": "lever", "b": "box"}, [("a.y", "b.u")])
    assert columns["b.y"] == [0, *columns["a.y"][:-1]] == [0] * 5 + [1] * 4 + [0] * 2
    assert columns["b.count"] == [1] * 5 + [2] * 4 + [3] * 2


def test_a_continuous_input_is_no_event(lab):
    lab.model("ramp", [Y], step="V[2] = t")
    lab.model("m", [U, Y, COUNT, CLOCK], flags=EVENTS, step="V[2] = V[1]", event="V[3]++")
    columns = lab.run({"a": "ramp", "b": "m"}, [("a.y", "b.u")])
    assert (columns["b.y"][1:], columns["b.count"]) == (columns["a.y"][:-1], [1] * 11)


@pytest.mark.parametrize("period", [0.25, 0.03, 0.1, 0.2])
def test_a_step_is_cut_at_each_time_event(lab, period):
    lab.model("m", [Y, COUNT, CLOCK], flags=IN_PARTS, new=f"m->next = {period}", event=ALARM.format(period))
    columns = lab.run({"a": "m"}, stop=6)
    assert columns["a.count"] == [math.floor(k * 0.1 / period + 1e-9) for k in range(61)]
    assert columns["a.y"] == pytest.approx([count * period for count in columns["a.count"]], abs=1e-12)


def test_a_time_event_waits_for_the_end_of_a_step_that_cannot_be_cut(lab):
    hooks = {"new": "m->next = 0.25", "event": ALARM.format(10), "step": "if (h != 0.1) return ERROR"}
    lab.model("m", [Y, COUNT, CLOCK], flags=EVENTS, **hooks)
    assert lab.run({"a": "m"})["a.y"] == pytest.approx([0] * 3 + [0.3] * 8)


def test_the_model_may_ask_for_event_mode(lab):
    lab.model("m", [COUNT, CLOCK], flags=EVENTS, step="*event = t > 0.75", event="V[3]++")
    assert lab.run({"a": "m"})["a.count"] == [1] * 9 + [2, 3]


def test_a_snapshot_holds_the_next_event_and_the_last_inputs(lab, bench, tmp_path):
    variables = [var("u", 1, "input", variability="discrete"), Y, COUNT, CLOCK]
    event = "V[2] += 100 + m->time; if (m->time >= m->next) m->next += 0.025"
    model = lab.model("m", variables, flags=IN_PARTS, new="m->next = 0.025", event=event)
    first, second = (started(bench.group(unit(model, feeds=[Feed("u", 0)]))) for _ in range(2))
    first.advance(pack([7.0] * 6), 6, math.inf)
    first.save(tmp_path / "state")
    second.restore(tmp_path / "state")
    rows = [floats(group.advance(pack([7.0] * 9), 9, math.inf)[1]) for group in (first, second)]
    assert rows[0] == rows[1]
    assert len(set(rows[0])) == 5


@pytest.mark.parametrize("flags", [EVENTS, IN_PARTS])
@pytest.mark.parametrize("first", [0, 0.02, -0.04])
def test_every_time_event_that_is_due_has_been_handled(lab, flags, first):
    event = f"if (V[4]++ && m->time >= m->next - 1e-9) m->next = {first} + 0.02 * ++V[3]"
    lab.model("m", [COUNT, CLOCK], flags=flags, new=f"m->next = {first}", event=event)
    assert lab.run({"a": "m"})["a.count"] == [5 * k + 1 - round(first / 0.02) for k in range(11)]


def test_so_has_one_that_a_change_of_input_makes_due(lab):
    lab.model("lever", [Y], step="V[2] = t > 0.25")
    event = "if (m->time >= m->next) V[3]++, m->next = 99; if (V[1] > V[4]) V[4] = 1, m->next = m->time"
    variables = [var("u", 1, "input", variability="discrete"), Y, CLOCK]
    lab.model("m", variables, flags=IN_PARTS, new="m->next = 99", event=event, step="V[2] = V[3]")
    assert lab.run({"a": "lever", "b": "m"}, [("a.y", "b.u")])["b.y"] == [0] * 5 + [1] * 6


def test_a_model_that_keeps_naming_a_past_time_gets_one_event_a_step(lab):
    lab.model("m", [COUNT, CLOCK], flags=EVENTS, new="m->next = 0.25", event="V[3]++")
    assert lab.run({"a": "m"})["a.count"] == [1, 1, 1, *range(2, 10)]
