"""Limits and failures in a coupled loop that its bands do not yet respect."""

import shutil

import pytest
from support.tiny import Lab, U, Y, var
from within.test_models import SUPPLIERS, columns, offers, on_a_master, plain, scenario_of

from convoy.client.results.selection import Selection
from convoy.reference.results import reference_results
from convoy.scenario.model.within import Within
from convoy.scenario.resolve.agreement import agreement
from convoy.scenario.resolve.resolver import resolve

LOOP = """step = 0.01
stop = 10
units.a = {model = "ash/m", parameters = {leads = 1}}
units.b = {model = "birch/m"}
connections = [{from = "a.y", to = "b.v"}, {from = "b.y", to = "a.u"}%s]
"""
BAND = Within(1e-5, 0.1)


def model_of(folder, top=0.9, limit="", other="", guard=""):
    """`a.y` rests on `top`, and `b.got` shows what `b.v` was given for it."""
    inputs = [U, var("v", 3, "input", typed=limit), var("w", 4, "input", typed=other)]
    model = Lab(folder).model(
        "m",
        [*inputs, Y, var("leads", 5, "parameter"), var("got", 6, "output")],
        step=f"""if (!V[5]) {{ {guard} }}
            V[7] += 2 * h * ((V[5] ? 1.5 : 1) * sin(t) + (V[1] + V[3]) / 2 - V[7]);
            V[2] = V[5] ? fmax(fmin(V[7], {top}), 0.1) : V[7], V[6] = V[3]""",
    )
    for supplier in SUPPLIERS:
        shutil.copytree(folder / "models" / "s", folder / "models" / supplier)
    return model


def most_given(folder, model, text, within):
    plan = resolve(scenario_of(folder, text, within), offers(model))
    return columns(plan, model, plain(plan, model))["b.got"].max()


def test_an_input_with_an_added_event_keeps_its_declared_limit(tmp_path):
    model = model_of(tmp_path, top=0.6, limit='max="0.9"')
    text = LOOP % "" + 'events = [{input = "b.v", at = 0, add = 0.3}]'
    assert most_given(tmp_path, model, text, None) <= 0.9
    assert most_given(tmp_path, model, text, BAND) <= 0.9


@pytest.mark.parametrize("other", ["", 'max="0.9"'], ids=["alone", "beside another limit"])
@pytest.mark.parametrize("stride", [1, 3])
def test_a_limit_follows_its_events_step_by_step(tmp_path, other, stride):  # bug 5590
    model = model_of(tmp_path, top=0.6, limit='max="0.9"', other=other)
    text = (LOOP % ', {from = "a.y", to = "b.w"}').replace("stop = 10", "stop = 9.9")
    text = text.replace('"birch/m"', f'"birch/m", step = {stride / 100}')
    text += """events = [
        {input = "b.v", at = 0.3, until = 1.5, add = 0.3},
        {input = "b.v", at = 6, add = 0.25},
        {input = "b.v", at = 6.3, until = 8.1, add = 0.04999},
    ]"""
    scenario = scenario_of(tmp_path, text, Within(1e-3, 0.1, 256))
    plan = resolve(scenario, offers(model))
    assert len(plan.coupled.banded) == 2
    assert 0.8999 < columns(plan, model, plain(plan, model))["b.got"].max() <= 0.9
    log, _ = on_a_master(scenario, model, tmp_path)
    assert log.status().state == "finished", log.status().error


def test_a_late_added_event_changes_nothing_before_it(tmp_path):  # bugs 5590, 5591
    model, band = model_of(tmp_path, limit='min="-100"'), Within(1e-5, 0.1, 100)
    texts = LOOP % "", LOOP % "" + 'events = [{input = "b.v", at = 8, add = -0.5}]'
    parent, branch = (resolve(scenario_of(tmp_path, text, band), offers(model)) for text in texts)
    assert branch.coupled.banded == parent.coupled.banded
    assert agreement(parent, branch).step == 800
    before, now = (columns(plan, model, plain(plan, model))["b.got"] for plan in (parent, branch))
    assert (before != now).argmax() == 801


def test_an_input_keeps_its_declared_limit_while_its_signal_is_beyond_anothers(tmp_path):
    model = model_of(tmp_path, limit='max="0.9"', other='max="0.5"')
    text = LOOP % ', {from = "a.y", to = "b.w"}'
    assert most_given(tmp_path, model, text, None) <= 0.9
    assert most_given(tmp_path, model, text, BAND) <= 0.9


@pytest.mark.parametrize(
    ("limit", "other", "wire", "event"),
    [
        ('max="0.9"', 'max="0.9"', "", "set"),
        ('max="0.9"', 'min="0"', "", "set"),
        ("", "", ", factor = 10", "add"),
        ('max="1.7e308"', 'max="0.5"', "", "add"),
    ],
)
def test_an_input_whose_limits_a_band_can_keep_still_has_one(tmp_path, limit, other, wire, event):
    model = model_of(tmp_path, limit=limit, other=other)
    text = LOOP % f', {{from = "a.y", to = "b.w"{wire}}}'
    text += f'events = [{{input = "b.v", at = 1, {event} = 0.3}}]'
    assert len(resolve(scenario_of(tmp_path, text, BAND), offers(model)).coupled.banded) == 2


LATE = pytest.mark.xfail(strict=False, reason="bug 5442: only the failing step gets exact inputs")
SEALED = pytest.mark.xfail(strict=False, reason="bug 5443: a forbidden call on a guess is a strike")


@pytest.mark.parametrize(
    "guard",
    [
        pytest.param("if (V[6] > 0.9) return ERROR;", marks=LATE, id="a step later"),
        pytest.param("if (V[3] > 0.9) { int dup(int); dup(2); exit(1); }", id="as perror does"),
        pytest.param('if (V[3] > 0.9) fopen("dump", "w"), exit(1);', marks=SEALED, id="with a dump"),
    ],
)
def test_a_check_that_the_signal_always_passes_fails_no_run(tmp_path, guard):
    model = model_of(tmp_path, guard=guard)
    assert most_given(tmp_path, model, LOOP % "", None) == 0.9
    log, _ = on_a_master(scenario_of(tmp_path, LOOP % "", BAND), model, tmp_path)
    assert log.status().state == "finished", log.status().error


def test_the_reference_names_the_step_of_a_crash(tmp_path):  # bug 5444
    model_of(tmp_path, guard='if (t < 0) fopen("x", "r"); if (t > 3.295) abort();')
    scenario = scenario_of(tmp_path, LOOP % "", BAND)
    with (
        pytest.raises(Exception, match=r"b ended its process \(Aborted\) at step 331"),
        reference_results([scenario], tmp_path / "models", Selection()) as (result,),
    ):
        result.table()
