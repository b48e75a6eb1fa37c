"""The parts of `convoy tune` that need no cluster."""

import math
from collections import defaultdict
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace
from support.scenario import MODELS, plans, refusal, unit, vehicle, wire

from convoy.client.tuning import errors, family, files, moves
from convoy.client.tuning.agenda import Agenda
from convoy.client.tuning.moves import Move, Moves
from convoy.client.tuning.pilots import Pilot
from convoy.client.tuning.yardstick import Yardstick
from convoy.errors import Refused
from convoy.scenario.model.tuning import Declaration, applied
from convoy.scenario.read.file import load
from convoy.scenario.resolve.resolver import resolve
from convoy.wire.messages.status import RunStatus
from convoy.wire.messages.verdicts import CheckResult, FigureResult, Judgement

LOOP = (
    wire("pack.voltage", "inverter.dc_voltage", "sample_steps = 2")
    + wire("pack.wear", "inverter.demand", "factor = 1000")
    + wire("pack.count", "inverter.count", "factor = 1")
    + wire("inverter.current", "pack.current", "resolution = 0.5")
)
TUNING = {"pack": Declaration(step=0.2), "inverter.dc_voltage": Declaration(period=0.4, resolution=0.01)}
RAMP = np.linspace(0, 10, 10_001)[:, None]


def scenarios(folder, text):
    (folder / "night.toml").write_text(text)
    return load(folder / "night.toml")


def test_a_tuning_stands_in_for_the_units_and_connections_own_keys(tmp_path):
    (plan,) = plans(tmp_path, vehicle(LOOP) + files.table(TUNING, ["two\nlines"]))
    first, *others = plan.connections
    assert (unit(plan, "pack").stride, first.sample_steps, first.resolution) == (2, 4, 0.01)
    assert others == list(plans(tmp_path, vehicle(LOOP))[0].connections[1:])


@pytest.mark.parametrize(
    ("line", "message"),
    [("pak = { step = 1 }", 'did you mean "pack"'), ("pack = { period = 1 }", "a unit takes only step"),
     ('"pack.current" = { step = 1 }', "only a unit has a step"), ("pack = { step = 0.3 }", "not divide"),
     ('"pack.current" = { resolution = 0 }', "above 0"), ('"pack.current" = { perod = 1 }', '"period"')],
)  # fmt: skip
def test_a_bad_tuning_is_refused(tmp_path, line, message):
    assert message in refusal(tmp_path, vehicle(f"{LOOP}[tuning]\n{line}"))


def test_a_written_sweep_finds_the_same_files_and_keeps_its_comments(tmp_path):
    (home := tmp_path / "in").mkdir()
    for name, value in ("a", 1), ("b", 2):
        (home / f"{name}.csv").write_text(f"time,v\n0,{value}\n9,3")
    (home / "cases.csv").write_text("name,pack.soc0\nlow,0.2\nhigh,0.9")
    table = '[tables.cycle]\nfile = "a.csv"  # measured\n' + wire("cycle.v", "inverter.trim")
    (home / "car.toml").write_text(vehicle(LOOP + table))
    sweep = 'base = "car.toml"\n[sweep]\ncases = "cases.csv"\n[sweep.grid]\n{} = ["a.csv", "b.csv"]'
    (home / "dotted.toml").write_text(sweep.format("cycle.file"))
    (home / "quoted.toml").write_text(sweep.format('"Cycle.File"'))
    out = tmp_path / "far" / "away"
    for source in home.glob("*.toml"):
        written = files.write(source, files.read(source), out, ["cycle"], files.table(TUNING, []))
        wanted = [replace(applied(each, TUNING), origin="") for each in load(source)]
        assert [replace(each, origin="") for each in load(written)] == wanted
    assert "# measured" in (out / "car.toml").read_text()
    for sources, folder, message in (
        ([home / "dotted.toml"], home, "would be overwritten"),
        ([out / "car.toml"], tmp_path / "again", "is tuned already"),
        ([home / "car.toml"], home / "a.csv" / "below", "no folder"),
    ):
        with pytest.raises(Refused, match=message):
            files.require_writable(sources, folder)


def test_the_pilots_are_the_least_alike_runs_of_one_wiring(tmp_path):
    grid = '[sweep.grid]\npack.soc0 = [0.1, 0.2, 0.9]\npack.model = ["voltcell/cells", "voltcell/cells_lfp"]'
    cases = scenarios(tmp_path, vehicle(LOOP + grid))
    chosen = [
        (u.parameters["soc0"], u.model[-3:]) for each in family.varied(cases, 3) for u in [each.units["pack"]]
    ]
    assert chosen[:2] == [(0.1, "lls"), (0.9, "lfp")] and len(set(chosen)) == 3
    assert family.varied(cases[:1], 3) == cases[:1]
    family.require_one(cases)
    with pytest.raises(Refused, match="another wiring"):
        family.require_one([*cases, *scenarios(tmp_path, vehicle())])


def test_an_error_is_the_rms_over_the_range_of_the_worst_element():
    pair = np.hstack([RAMP, 100 * RAMP])
    assert errors.distance(pair, pair + 0.1) == pytest.approx(0.01)
    assert errors.distance(pair, pair[:10] - 0.1) == pytest.approx(0.01)
    assert errors.distance(0 * RAMP, 0 * RAMP) == errors.distance(RAMP + math.inf, RAMP + math.inf) == 0
    assert errors.distance(0 * RAMP, 1e-9 * RAMP) == errors.distance(RAMP, RAMP + math.inf) == math.inf


def test_an_error_that_was_growing_is_carried_on_to_the_end():
    before = dict.fromkeys(["steady", "drifting", "gear", "text"], RAMP)
    after = {"steady": RAMP + 0.07, "drifting": 1.01 * RAMP, "gear": 1.01 * RAMP, "text": RAMP + (RAMP < 0.1)}
    types = {"steady": "Float64", "drifting": "Float64", "gear": "Int32", "text": "String"}
    found = errors.of_outputs(before, after, types, 4 * len(RAMP))
    assert [each.of(0.01) for each in found] == pytest.approx([0.7, 4 / 3**0.5, 1 / 3**0.5, 10], rel=1e-3)


def test_figures_get_a_tenth_of_the_tolerance_and_verdicts_none(tmp_path):
    rules = '[checks.c]\nsignal = "pack.T"\nmax = 9\n' + "".join(
        f'[figures.{take}]\nsignal = "pack.T"\ntake = "{take}"\n' for take in ("final", "integral", "rms")
    )
    (plan,) = plans(tmp_path, vehicle(rules))

    def judged(passed, *values):
        check = CheckResult("c", passed, 1, None, 0, "pack.T", "K", None, 9)
        return Judgement(0.1, {}, [check], list(map(FigureResult, plan.rules.figures, values, "KKK")))

    found = errors.of_rules(
        plan, judged(True, 0, 100, 1), judged(False, 0.02, 100.05, None), {"pack.T": RAMP}
    )
    assert [each.of(0.01) for each in found] == pytest.approx([math.inf, 2, 0.5, math.inf])


def pilot(step, is_whole, **rows):
    status = SimpleNamespace(steps=step if is_whole else 1000, error=None)
    state = {"step": step, "is_whole": is_whole, "is_done": is_whole, "status": status, "steps_per_s": 0}
    return SimpleNamespace(**state, rows=lambda plan: dict(rows), judged=lambda step: Judgement())


@pytest.mark.parametrize(
    ("step", "is_whole", "shares"), [(90, True, [0.1]), (90, False, []), (120, False, [0.2])]
)
def test_a_run_that_a_stop_ends_at_another_time_has_an_error(tmp_path, step, is_whole, shares):
    (plan,), exact = plans(tmp_path, vehicle()), pilot(100, True)
    found = Yardstick(None, plan, {}, {}, exact, exact).errors_of(pilot(step, is_whole))
    assert [each.share for each in found] == shares


def test_one_late_switch_is_forgiven_only_in_a_trial(tmp_path):
    (plan,), gear = plans(tmp_path, vehicle()), np.arange(100.0)[:, None] // 40
    late = gear.copy()
    late[40:49], late[80] = 0, 1
    exact = pilot(99, False, gear=gear)
    run = Yardstick(None, plan, {"gear": "Int32"}, {}, exact, exact)
    for is_final, is_whole, rows_off in (False, False, 1), (True, False, 10), (False, True, 10):
        (error,) = run.errors_of(pilot(99, is_whole, gear=late), is_final)
        assert error.share == pytest.approx((rows_off / 100) ** 0.5 / 2)


@pytest.mark.parametrize(
    ("exact_step", "tuned_step", "read_rows", "is_whole"),
    [(1000, 1000, 1001, True), (500, 1000, 1001, False), (1000, 999, 1001, False), (1000, 1000, 900, False)],
)
def test_a_run_is_whole_only_if_every_row_met_the_untuned_runs_own(
    tmp_path, exact_step, tuned_step, read_rows, is_whole
):
    exact, stand_in, tuned = (
        pilot(step, step == 1000, x=RAMP[: min(step + 1, read_rows)])
        for step in (exact_step, 1000, tuned_step)
    )
    (plan,) = plans(tmp_path, vehicle())
    run = Yardstick(SimpleNamespace(name="a"), plan, {"x": "Float64"}, {}, exact, exact, stand_in)
    assert run.checked(tuned, 0.01, 0).is_whole == is_whole


def test_a_pilots_pace_counts_from_when_it_left_the_queue():
    status = RunStatus("id", "name", "queued", 0, 1000, None, {})
    measured = Pilot(None, None, status)
    for now_s, state, step in (1, "queued", 0), (10.5, "running", 0), (14, "running", 200):
        measured.note(replace(status, state=state, saved_step=step), now_s)
    assert measured.steps_per_s == 50
    measured.note(replace(status, state="finished", saved_step=1000, started_at=100, ended_at=110), 99)
    assert measured.steps_per_s == 100


@pytest.fixture
def possible(tmp_path):
    (scenario,) = scenarios(
        tmp_path,
        vehicle(LOOP + '[figures.e]\nsignal = "pack.T"\ntake = "mean"', top="step = 0.1\nstop = 1000"),
    )
    plan = resolve(scenario, [replace(each, scouts=True) for each in MODELS])
    rows = {column.name: 0 * RAMP for column in plan.columns}
    rows |= {"pack.voltage": 400 - RAMP, "inverter.current": 5000 * np.sin(1000 * RAMP)}
    return Moves(scenario, plan, [rows], 0.01)


def test_resolutions_follow_the_ranges_in_the_inputs_units_and_leave_a_buss_own(possible):
    resolutions = {name: each.resolution for name, each in possible.rounded(0.1).items()}
    assert resolutions == {"inverter.dc_voltage": 0.01, "inverter.demand": 0.03}  # that has not moved yet


def test_only_what_changes_slowly_is_slowed(possible):
    _, steps, periods = possible.general()
    assert steps.changes == {"pack": Declaration(step=1.0)}
    assert possible.slower("pack").changes == {"pack": Declaration(step=2.0)}
    assert not possible.slower("inverter").changes
    assert periods.changes["inverter.dc_voltage"].period == 0.4 and "pack.current" not in periods.changes


def test_signals_that_stop_the_proof_are_rounded_or_held_and_no_others(possible):
    assert possible.coarser(["inverter.current"]).changes == {"pack.current": Declaration(resolution=100.0)}
    assert possible.coarser(["pack.voltage", "pack.count"]).changes == {
        "inverter.dc_voltage": Declaration(resolution=0.1)
    }
    held = possible.period("inverter.current")
    assert [each["pack.current"].period for each in (held.changes, *held.milder)] == [5.0, 1.0, 0.2]


def test_a_signal_that_would_rest_between_two_multiples_is_rounded_more_finely(possible):
    rest = np.full_like(RAMP, 10.0)
    rest[0] = 10_010
    possible.record(defaultdict(lambda: RAMP, {"inverter.current": rest}))
    assert possible.rounded(moves.COARSE, ["pack.current"]) == {"pack.current": Declaration(resolution=10.0)}


def test_mending_undoes_the_moves_that_gained_least_and_ends_with_none():
    gains = {"a": 1.0, "b": 2.2, "cpu": 0.9, "c": 1.2, "d": 1.1, "e": 1.05}
    kept = [moves.Kept(gain, Move(name, {}, saves_cpu=name == "cpu")) for name, gain in gains.items()]
    for names in ["b", "cpu", "c"], ["b"], []:
        kept = moves.better_half(kept)
        assert [each.move.words for each in kept] == names


def test_the_agenda_offers_each_move_once_and_none_that_is_refused_or_changes_nothing(possible):
    agenda = Agenda(possible, lambda tuning: {name: each for name, each in tuning.items() if not each.step})
    for _ in range(2):
        agenda.oppose({"inverter.current": 40, "pack.count": 20, "pack.voltage": 20, "pack.wear": 10})
    taken = agenda.take(possible.rounded(moves.MEDIUM), 3) + agenda.take(possible.rounded(moves.MEDIUM), 9)
    assert [each.words for each in taken] == [
        "a coarser inverter.current, pack.voltage", "a coarser inverter.current", "periods for slow signals",
        "a coarser pack.voltage", "a period for pack.count", "a period for inverter.current",
        "a period for pack.voltage",
    ]  # fmt: skip
    agenda.renew()
    agenda.oppose({"pack.voltage": 1})
    assert [(each.words, each.is_aimed) for each in agenda.take({}, 9)] == [("a coarser pack.voltage", True)]
    possible.record(defaultdict(lambda: 100 * RAMP))
    agenda.oppose({"pack.voltage": 1})
    assert [each.changes for each in agenda.take({}, 9)] == [
        {"inverter.dc_voltage": Declaration(resolution=10.0)}
    ]


def test_a_costly_units_longer_step_waits_for_the_last_rounds(possible):
    early, late = (Agenda(possible, lambda tuning: tuning, ["pack"]) for _ in range(2))
    late.hurry()
    assert [each.saves_cpu for each in early.take({}, 9)] == [False, False, False, True]
    assert [each.saves_cpu for each in late.take({}, 9)] == [True, False, False, False]


def test_a_move_that_went_too_far_spares_the_blamed_units_and_then_grows_milder():
    move = Move("", TUNING, ({"pack": Declaration(step=0.1)},))
    spared = move.retreat({"inverter"})
    assert set(spared.changes) == {"pack"}
    assert spared.retreat({"pack"}).changes == move.retreat({"other"}).changes == move.milder[0]
    assert spared.retreat({"pack"}).retreat({"pack"}) is None
    both = moves.merged(TUNING, {"inverter.dc_voltage": Declaration(period=0.2, resolution=1.0)})
    assert both == TUNING | {"inverter.dc_voltage": Declaration(period=0.4, resolution=1.0)}
