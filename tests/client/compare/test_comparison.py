import struct

import pytest
from msgspec.structs import replace
from support.client import result_of, status_of, variable

from convoy.client.compare.comparison import Change, Difference, compare, paired
from convoy.client.compare.distances import Element, Peak
from convoy.scenario.model.definition import CONSTANTS
from convoy.scenario.model.plan import Stated, Table

X, COUNT, WORDS = variable("x"), variable("count", "Int64"), variable("words", "String", (2,))
ROWS = [(float(k), k, ["a", "b"]) for k in range(10)]


def compared(old, new, state="finished", signals=()):
    results = {"b1-0": old, "b2-0": new}
    return compare(status_of(), status_of(id="b2-0", state=state), lambda run: results[run.id], signals)


def result(changes=(), rows=ROWS, **options):
    rows = [list(row) for row in rows]
    for step, column, value in changes:
        rows[step][column] = value
    return result_of([X, COUNT, WORDS], rows, **options)


def test_a_new_build_with_the_same_bits_is_identical_and_named():
    found = compared(result(), result(sha256="b" * 64, parameters={"gain": 2.0}, block_rows=7))
    assert (found.verdict, found.rows) == ("identical", 10)
    assert found.models == [Change("u", f"acme/m {'a' * 12}", f"acme/m {'b' * 12}")]
    assert found.changes == [Change("parameter u.gain", None, "2.0")]


def test_a_suppliers_version_is_named_if_both_runs_know_it():
    def versioned(version, **options):
        made = result(**options)
        made.plan = replace(made.plan, stated=Stated(versions={"u": version}))
        return made

    (change,) = compared(versioned("1.4"), versioned("1.5", sha256="b" * 64)).models
    assert (change.before, change.after) == (
        f"acme/m {'a' * 12} (version 1.4)",
        f"acme/m {'b' * 12} (version 1.5)",
    )
    assert compared(result(), versioned("1.4")).models == []


def test_equal_rows_differ_if_their_signals_have_changed_places():
    rows = [(1.0, 2.0)] * 4
    found = compared(result_of([X, variable("y")], rows), result_of([variable("y"), X], rows))
    assert {each.signal for each in found.differences} == {"u.x", "u.y"}


def test_each_signals_first_difference_is_found_across_batches(monkeypatch):
    monkeypatch.setattr("convoy.client.results.result.BATCH_BYTES", 300)
    found = compared(result(), result([(8, 0, 8.5), (9, 0, 7.0), (5, 1, -(2**63)), (7, 2, ["a", "c"])]))
    word = Element("u.words[2]", "b", "c")
    assert found.verdict == "different"
    assert found.differences == [
        Difference(
            "u.count", 5, 0.5, 5, -(2**63), 1, float(2**63 + 5), 1.0, 1, 5, peak=Peak("u.count", 5, 0.5)
        ),
        Difference("u.words", 7, 7 * 0.1, ["a", "b"], ["a", "c"], 1, None, 1.0, 1, 7, None, word),
        Difference("u.x", 8, 0.8, 8.0, 8.5, 2, 2.0, 2 / 9, 2, 8, peak=Peak("u.x", 9, 0.9)),
    ]


def test_bits_count_and_not_values():
    assert compared(result(), result([(0, 0, -0.0)])).differences[0].largest == 0
    assert compared(result([(1, 1, 2**62)]), result([(1, 1, 2**62 + 1)])).differences[0].largest == 1


def test_only_the_chosen_signals_count():
    assert compared(result(), result([(3, 0, 0.5)]), signals=["u.count"]).verdict == "identical"


@pytest.mark.parametrize(("old_s", "new_s", "rows"), [(0.1, 0.05, 13), (0.05, 0.1, 13), (0.2, 0.3, 3)])
def test_runs_with_different_steps_are_compared_at_their_common_times(old_s, new_s, rows):
    def ramp(step_s, bump_s=None, stop_s=1.2):
        times_s = (round(k * step_s, 9) for k in range(round(stop_s / step_s) + 1))
        return result_of([X], [(each + (each == bump_s),) for each in times_s], step_s=step_s)

    alike = compared(ramp(old_s), ramp(new_s))
    assert (alike.verdict, alike.rows) == ("identical", rows) and "steps differ" in alike.caveats[0]
    assert compared(ramp(old_s), ramp(new_s, stop_s=1.2 + new_s)).verdict == "incomplete"
    (bump,) = compared(ramp(old_s), ramp(new_s, 0.6)).differences
    assert bump.step == bump.step_outside == bump.peak.step == round(0.6 / old_s)
    assert (bump.time_s, bump.rows) == (pytest.approx(0.6), 1)


def test_what_cannot_be_compared_is_never_called_identical():
    assert compared(result(), result(rows=ROWS[:4], steps=9), "failed").verdict == "incomplete"
    assert compared(result(), result(step_s=0.1 * 2**0.5)).verdict == "not comparable"
    fewer = compared(result(), result_of([X], [row[:1] for row in ROWS]))
    assert (fewer.verdict, fewer.changes) == ("incomplete", [Change("signals", "u.count, u.words", None)])


def gear(*names):
    return variable("x", "Enumeration", items=tuple((name, value) for value, name in enumerate(names, 1)))


@pytest.mark.parametrize(
    ("old", "new", "value"),
    [
        (variable("x", unit="kW"), variable("x", unit="W"), 5),
        (variable("x", unit="K"), variable("x", unit="degC"), 5),
        (variable("x", unit="V"), variable("x", unit="A"), 5),
        (variable("x", unit="kW"), variable("x"), 5),
        (variable("x", shape=(2, 3)), variable("x", shape=(3, 2)), range(6)),
        (gear("reverse", "drive"), gear("drive", "reverse"), 1),
        (gear("reverse", "drive"), variable("x", "Int64"), 1),
    ],
)
def test_equal_bits_that_mean_something_else_are_different(old, new, value):
    found = compared(*(result_of([each, COUNT], [(value, 1)] * 3) for each in (old, new)))
    (change,) = found.changes
    assert (found.verdict, found.redefined, change.what) == ("different", ["u.x"], "signal u.x")
    assert change.before != change.after


@pytest.mark.parametrize(
    ("old", "new"),
    [(variable("x", unit="N.m"), variable("x", unit="Nm")), (gear("low"), gear("low", "high"))],
)
def test_another_spelling_or_a_further_item_changes_nothing(old, new):
    assert compared(result_of([old], [[1]] * 3), result_of([new], [[1]] * 3)).verdict == "identical"


def test_batches_are_paired_by_name():
    before = [status_of(name, id=f"b1-{index}") for index, name in enumerate("aab")]
    after = [status_of(name, id=f"b2-{index}") for index, name in enumerate("caa")]
    ids = [tuple(run and run.id for run in pair) for pair in paired(before, after)]
    assert ids == [(None, "b2-0"), ("b1-0", "b2-1"), ("b1-1", "b2-2"), ("b1-2", None)]


def test_runs_that_failed_alike_are_both_said_to_have_failed():
    runs = [status_of(id=f"b{n}-0", state="failed", error="It broke.") for n in (1, 2)]
    results = {"b1-0": result(), "b2-0": result([(3, 0, 0.5)])}
    found = compare(*runs, lambda run: results[run.id])
    assert found.caveats == ["b1-0 has failed: It broke.", "b2-0 has failed: It broke."]


def test_changed_constants_files_and_parameters_show_their_values_and_units():
    def fed(level):
        made = result(parameters={"gain": level})
        constants = Table(CONSTANTS, ("ambient", "same"), bytes(8), struct.pack("<2d", level, 1), "hold")
        cycle = Table("cycle", ("speed",), struct.pack("<2d", 0, 9), struct.pack("<2d", 0, level), "hold")
        stated = Stated(
            column_units={f"{CONSTANTS}.ambient": "degC"},
            parameter_units={"u.gain": variable("", unit="V")},
            labels={"cycle.file": f"{level:g}.csv"},
        )
        made.plan = replace(made.plan, tables=(constants, cycle), stated=stated)
        return made

    gain, ambient, cycle = compared(fed(20.0), fed(30.0)).changes
    assert gain == Change("parameter u.gain", "20.0 V", "30.0 V")
    assert ambient == Change("constant ambient", "20.0 degC", "30.0 degC")
    assert cycle.after.startswith("30.csv: speed: 2 values from 0 to 30, with a mean of 15, up to 9 s")


def test_another_solver_is_named():
    solved = result()
    (group,) = solved.plan.groups
    spec = replace(group.spec, units=tuple(replace(unit, solver=1) for unit in group.spec.units))
    solved.plan = replace(solved.plan, groups=(replace(group, spec=spec),))
    assert compared(result(), solved).changes == [Change("solver of u", None, "convoy 1")]
