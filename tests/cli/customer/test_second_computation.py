"""The reference's second computation harms no sound scenario, and is not dropped in silence."""

import pytest
from fmi.runner.conftest import _where_runners_work  # noqa: F401
from support.fmi import interface
from support.lab import Y

from convoy.fmi.probe.describe import unpack
from convoy.fmi.run import progress
from convoy.fmi.run.contained import ContainedGroup
from convoy.fmi.run.group import Group
from convoy.reference import plain_loop
from convoy.reference.second_computation import second_computation
from convoy.scenario.read import file
from convoy.scenario.resolve import resolver

THREADS = "#include <pthread.h>\nstatic void *work(void *a) { return 0; }"
THREAD = "pthread_t th; pthread_create(&th, 0, work, 0); pthread_join(th, 0);"  # which ends a runner
IN_RUNNER = "((long)m >> 41 == 1)"  # by the address of its heap


def reference(lab, units, *options, **keys):
    done = lab.convoy("reference", lab.scenario("run", units, **keys), "-o", "out.csv", *options)
    return done.returncode, " ".join(done.stderr.split())


def test_a_runner_that_was_ended_in_a_call_is_not_taken_for_hung(lab):  # bug 2240
    model = unpack(lab.fmu("m", [Y], top=THREADS, step=f"if (m->s.k == 5) {{ {THREAD} }}"), lab.folder / "m")
    for _ in checked_blocks(lab, model, ["a"]):
        assert progress.read_file(lab.folder / "progress/0").unit_index == -1


def test_a_scenario_has_one_runner_at_work_at_a_time(lab, monkeypatch):  # bug 2243
    def start(group):
        at_work.append(group)
        counts.append(len(at_work))
        row = Group.start(group)
        at_work.remove(group)
        return row

    at_work, counts = [], []
    monkeypatch.setattr(ContainedGroup, "start", start)
    model = unpack(lab.fmu("m", [Y], leave="usleep(100000);"), lab.folder / "m")
    list(checked_blocks(lab, model, ["a", "b", "c"]))
    assert counts == [1, 1, 1]


def checked_blocks(lab, model, names):
    (scenario,) = file.load(lab.scenario("run", dict.fromkeys(names, "m")))
    plan = resolver.resolve(scenario, [interface(model, "s")])
    (folder := lab.folder / "progress").mkdir()
    with second_computation(Group) as second:
        for rows in plain_loop.run(plan, {model.sha256: model}, folder, lab.folder, make=second.make):
            assert not second.first_difference()
            yield rows


@pytest.mark.parametrize("order", [1, -1])  # that of the progress files decided
def test_a_crash_is_not_laid_on_a_unit_whose_runner_was_ended_in_a_call(lab, order):  # bug 2244
    lab.fmu("cabin", [Y], top=THREADS, new=THREAD)
    lab.fmu("pump", [Y], step="if (m->s.k == 50) abort();")
    units = dict([("pump", "pump"), ("cabin", ("cabin", "step = 1"))][::order])
    assert "pump ended its process" in reference(lab, units, step=0.01, stop=2)[1]


@pytest.mark.parametrize("failure", ["return 3;", "abort();", "R[2] = NAN;"])
def test_a_step_that_fails_only_the_second_time_fails_the_scenario(lab, failure):  # bug 2430
    lab.fmu("m", [Y], step=f"if (m->s.k == 7 && {IN_RUNNER}) {failure}")
    status, said = reference(lab, {"a": "m"})
    assert status == 1 and "only its second computation failed, at step 7" in said
    assert reference(lab, {"a": "m"}, "--once") == (0, "")


def test_a_unit_that_starts_in_no_runner_is_said_to_be_unchecked(lab):  # bug 2430
    lab.fmu("m", [Y], leave=f"if {IN_RUNNER} return 3;")
    status, said = reference(lab, {"a": "m"})
    assert status == 0 and "a was computed only once" in said


def test_a_nan_in_only_the_second_row_0_fails_the_scenario(lab):  # bug 2662
    lab.fmu("m", [Y], leave=f"if {IN_RUNNER} R[2] = NAN;")
    status, said = reference(lab, {"a": "m"})
    assert status == 1 and "only its second computation failed, at step 0" in said
