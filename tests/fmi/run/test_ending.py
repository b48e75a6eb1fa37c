"""Runs that end at a stop, or because a model asks to."""

import random
import struct

import pytest
from msgspec.structs import replace
from support import snippets
from support.fmi import interface
from support.tiny import CLOCK, Y

from convoy.client.results.selection import Selection
from convoy.errors import Refused
from convoy.fmi.probe.describe import unpack
from convoy.fmi.run.group import ModelError
from convoy.reference.results import reference_results
from convoy.scenario.model.plan import Ending
from convoy.scenario.read import file
from convoy.scenario.resolve import resolver, unresolve
from convoy.scenario.semantics.stop_watch import StopWatcher


def ends_at(lab, time_s, version=3):
    step = f"if (t + h > {time_s} - 1e-9) m->ends = true, *reached = m->time = fmin(t + h, {time_s});"
    return lab.model("m", [Y], version, step=step + "V[2] = m->time")


@pytest.mark.parametrize("version", [2, 3])
def test_a_model_may_end_with_the_last_step(lab, version):
    ends_at(lab, 1, version)
    assert lab.run({"a": "m"})["a.y"][-1] == 1


@pytest.mark.parametrize("answer", [None, "return 2", "return 0", "return *time = 0"])
def test_an_fmi_2_model_that_tells_no_time_may_end_in_the_last_step_alone(lab, answer):
    top = "int fmi2GetBooleanStatus(void *m, int kind, int *ends) { return *ends = 1, 0; }\n"
    top += f"int fmi2GetRealStatus(void *m, int kind, double *time) {{ {answer}; }}" * bool(answer)
    fmu = snippets.build(lab.folder / "m.fmu", top, step="if (++y == 10) return 2;")
    lab.models["m"] = unpack(fmu, lab.folder / "m")
    assert lab.run({"a": "m"}, checked=False)["a.y"] == list(range(11))
    with pytest.raises(ModelError, match="step 10: the model asked to end"):
        lab.run({"a": "m"}, stop=1.1, checked=False)


def test_a_model_may_end_in_an_event_after_the_last_step(lab):
    lab.model("m", [Y, CLOCK], flags='hasEventMode="true"', new="m->next = 1", event="m->ends = m->time > 0")
    assert len(lab.run({"a": "m"})["a.y"]) == 11


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize(("time_s", "step"), [(0.95, 10), (0.5, 5)])
def test_any_earlier_end_fails_the_run_unless_the_unit_may_end_it(lab, version, time_s, step):
    ends_at(lab, time_s, version)
    lab.model("clock", [Y], step="V[2] = t")
    with pytest.raises(ModelError, match=f"step {step}: the model asked to end"):
        lab.run({"a": "m"})
    columns = lab.run({"a": "m\nmay_end = true", "b": "clock"})
    assert (list(columns), len(columns["a.y"]), columns["a.y"][-1]) == (["a.y", "b.y"], step + 1, time_s)


@pytest.mark.parametrize(
    ("lines", "last"),
    [
        ("max = 3", 4),
        ("min = 1", 0),
        ("min = 2\nfrom = 0.2", 5),
        ("max = 1\nlonger_than = 0.2", 4),
        ("max = 1\nlonger_than = 0.3", 10),
        ("max = 3\nto = 0.3", 10),
    ],
)
def test_a_stop_ends_the_run_with_the_row_that_meets_it(lab, lines, last):
    lab.model("m", [Y], step="V[2] = fmod(V[2] + 1, 5)")
    assert len(lab.run({"a": "m"}, more=f'[stops.s]\nsignal = "a.y"\n{lines}')["a.y"]) == last + 1


def test_a_reference_result_that_stopped_is_whole_whatever_would_follow(lab):
    model = lab.model("m", [Y], step="if (++V[2] > 4) abort()")
    arguments = {
        "units": {"a": "m", "b": "m"},
        "more": 'keep = ["b.y"]\n[stops.full]\nsignal = "a.y"\nmax = 3',
    }
    path = lab.scenario(**arguments)
    with reference_results(file.load(path), lab.folder / "models", Selection()) as (result,):
        manifest = result.manifest()
    assert (manifest.rows, manifest.partial, manifest.stopped_by) == (5, False, "full: a.y was above 3")
    plan = lab.plan(**arguments)
    assert resolver.resolve(unresolve.pinned(plan), [interface(model, "s")]) == plan


@pytest.mark.parametrize(
    ("lines", "words"),
    [
        ('signal = "a.z"\nmax = 1', "no signal"),
        ('signal = "a.y"', "no limit"),
        ('signal = "a.y"\nminus = "a.y"\nmax = 1', "difference"),
    ],
)
def test_a_stop_that_cannot_work_is_refused(lab, lines, words):
    lab.model("m", [Y])
    with pytest.raises(Refused, match=f"stops.s: .*{words}"):
        lab.plan({"a": "m"}, more=f"[stops.s]\n{lines}")


@pytest.mark.parametrize(
    ("kind", "code", "base"),
    [("Float64", "d", 0), ("Float32", "f4x", 0), ("Int64", "q", -(2**60)), ("UInt64", "Q", 2**63)],
)
def test_the_last_row_does_not_depend_on_how_rows_are_cut_into_blocks(lab, kind, code, base):
    lab.model("m", [Y])
    plan, rng = lab.plan({"a": "m"}), random.Random(1)
    for _ in range(200):
        values, allowed = [base + rng.randrange(4) for _ in range(40)], rng.randrange(5)
        ending = Ending("e", 0, 1, kind, 3, 35, base + 1, base + 2, allowed)
        met = (
            k for k in range(3 + allowed, 36) if all(v - base in (0, 3) for v in values[k - allowed : k + 1])
        )
        stop_watcher = StopWatcher(replace(plan, endings=(ending,)))
        while not stop_watcher.stop and (block := values[stop_watcher.next_step :][: rng.randint(1, 9)]):
            stop_watcher.take(b"".join(struct.pack(f"<{code}", value) for value in block))
        assert (stop_watcher.stop and stop_watcher.stop.step) == next(met, None)
