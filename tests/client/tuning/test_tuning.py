"""The parts of `convoy tune` that need no cluster."""

import math
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace
from support.scenario import MODELS, plans, refusal, unit, vehicle, wire

from convoy.client.tuning import errors, family, files, moves, scatter
from convoy.client.tuning.choice import Choice, Outcome, mended
from convoy.client.tuning.moves import Move, Moves
from convoy.client.tuning.pilots import Pilot
from convoy.client.tuning.yardstick import Yardstick
from convoy.errors import Refused
from convoy.scenario.model.interface import Variable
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
        (u.parameters["soc0"], u.model[-3:])
        for each in family.varied(cases, 3, {})
        for u in [each.units["pack"]]
    ]
    assert chosen[:2] == [(0.1, "lls"), (0.9, "lfp")] and len(set(chosen)) == 3
    assert family.varied(cases[:1], 3, {}) == cases[:1]
    for costly in "voltcell/cells", "voltcell/cells_lfp":
        chosen = family.varied(cases, 3, {costly: 1e-3})
        assert [each.units["pack"].model == costly for each in chosen] == [False, True, False]
    family.require_one(cases)
    with pytest.raises(Refused, match="another wiring"):
        family.require_one([*cases, *scenarios(tmp_path, vehicle())])


def test_an_error_is_the_rms_over_the_range_of_the_worst_element():
    pair = np.hstack([RAMP, 100 * RAMP])
    assert errors.distance(pair, pair + 0.1) == pytest.approx(0.01)
    assert errors.distance(pair, pair[:10] - 0.1) == pytest.approx(0.01)
    assert errors.distance(0 * RAMP, 0 * RAMP) == errors.distance(RAMP + math.inf, RAMP + math.inf) == 0
    assert errors.distance(0 * RAMP, 1e-9 * RAMP) == errors.distance(RAMP, RAMP + math.inf) == math.inf


def test_an_error_that_kept_growing_is_carried_on_to_the_end():
    wave = 5 * np.sin(10 * np.pi * RAMP)
    apart = {
        "steady": 0.07,
        "drifting": RAMP / 100,
        "late": np.where(RAMP > 7.5, 0.1, 0.001),
        "gear": RAMP / 100,
        "text": RAMP < 0.1,
    }
    types = dict.fromkeys(apart, "Float64") | {"gear": "Int32", "text": "String"}
    after = {name: wave + each for name, each in apart.items()}
    found = errors.of_outputs(dict.fromkeys(apart, wave), after, types, 4 * len(RAMP))
    assert [e.of(0.01) for e in found] == pytest.approx([0.7, 4 / 3**0.5, 0.5, 1 / 3**0.5, 10], rel=1e-3)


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
    status = RunStatus("b1-0", "run", "running", step, step if is_whole else 1000, None, {})
    state = {"step": step, "is_whole": is_whole, "is_done": is_whole, "status": status, "steps_per_s": 0}
    state |= {"scenario": None, "read_to_end": lambda plan: None}
    return SimpleNamespace(**state, rows=lambda plan: dict(rows), judged=lambda step: Judgement())


@pytest.mark.parametrize(
    ("step", "is_whole", "shares"), [(90, True, [0.1]), (90, False, []), (120, False, [0.2])]
)
def test_a_run_that_a_stop_ends_at_another_time_has_an_error(tmp_path, step, is_whole, shares):
    (plan,), exact = plans(tmp_path, vehicle()), pilot(100, True)
    found = Yardstick(None, plan, {}, set(), exact, exact).errors_of(pilot(step, is_whole))
    assert [each.share for each in found] == shares


def test_one_late_switch_is_forgiven_only_in_a_trial(tmp_path):
    (plan,), gear = plans(tmp_path, vehicle()), np.arange(100.0)[:, None] // 40
    late = gear.copy()
    late[40:49], late[80] = 0, 1
    exact = pilot(99, False, gear=gear)
    run = Yardstick(None, plan, {"gear": "Int32"}, set(), exact, exact)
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
    run = Yardstick(SimpleNamespace(name="a"), plan, {"x": "Float64"}, set(), exact, exact, stand_in)
    assert run.checked(tuned, 0.01, 0).is_whole == is_whole


def test_a_pilots_pace_counts_from_when_it_left_the_queue():
    status = RunStatus("id", "name", "queued", 0, 1000, None, {})
    measured = Pilot(None, None, status)
    for now_s, state, step in (1, "queued", 0), (10.5, "running", 0), (14, "running", 200):
        measured.note(replace(status, state=state, saved_step=step), now_s)
    assert measured.steps_per_s == 50
    measured.note(replace(status, state="finished", saved_step=1000, started_at=100, ended_at=110), 99)
    assert measured.steps_per_s == 100


def moves_for(folder, models=MODELS, wires=LOOP, **more):
    (scenario,) = scenarios(
        folder,
        vehicle(wires + '[figures.e]\nsignal = "pack.T"\ntake = "mean"', top="step = 0.1\nstop = 1000"),
    )
    plan = resolve(scenario, [replace(each, scouts=True) for each in models])
    rows = {column.name: 0 * RAMP for column in plan.columns}
    rows |= {"pack.voltage": 400 - RAMP, "inverter.current": 5000 * np.sin(1000 * RAMP)}
    return Moves(scenario, plan, [rows | more], 0.01)


@pytest.fixture
def possible(tmp_path):
    return moves_for(tmp_path)


def test_resolutions_follow_the_ranges_in_the_inputs_units_and_leave_a_buss_own(tmp_path):
    possible = moves_for(tmp_path, **{"pack.voltage": 400 + 5 * np.sin(100 * RAMP)})
    resolutions = {name: each.resolution for name, each in possible.rounded(0.1).items()}
    assert resolutions == {"inverter.dc_voltage": 0.01, "inverter.demand": 0.03}  # that has not moved yet


def test_a_signal_of_that_range_that_creeps_is_rounded_more_finely(possible):
    assert possible.rounded(0.1)["inverter.dc_voltage"].resolution == 0.003


def test_a_unit_that_gives_only_whole_numbers_gets_finer_inputs(tmp_path):
    models = [*MODELS[:-1], replace(MODELS[-1], outputs=(Variable("current", "Int32"),))]
    possible = moves_for(tmp_path, models, LOOP.replace("resolution = 0.5", ""))
    assert possible.rounded(0.1)["inverter.dc_voltage"].resolution == 0.0002  # for 0.003


def test_only_what_changes_slowly_is_slowed(possible):
    *_, steps, periods = possible.offered([], [])
    assert steps.changes == {"pack": Declaration(step=1.0)}
    assert periods.changes["inverter.dc_voltage"].period == 0.4 and "pack.current" not in periods.changes


def test_a_costly_units_longer_steps_are_tried_though_its_outputs_are_quick(possible):
    for name, steps_s in ("pack", [2.0, 0.5, 0.2]), ("inverter", [0.5, 0.2]):
        move = possible.slower(name)
        assert move.saves_cpu and [each[name].step for each in (move.changes, *move.milder)] == steps_s


def test_a_unit_is_costly_if_it_is_so_in_any_run_at_its_own_step(tmp_path):
    cases = scenarios(
        tmp_path, vehicle('[sweep.grid]\npack.model = ["voltcell/cells", "voltcell/cells_lfp"]')
    )
    probed_s = {"voltcell/cells": 1e-5, "voltcell/cells_lfp": 1.5e-4, "driveline/inverter": 5e-5}
    assert family.costly(cases, probed_s) == ["pack"]
    assert not family.costly([applied(each, {"pack": TUNING["pack"]}) for each in cases], probed_s)


def test_signals_that_stop_the_proof_are_rounded_and_no_others(possible):
    stops = (
        {"inverter.current": 0.2, "pack.count": 0.9},
        {"inverter.current": 0.2, "pack.voltage": 0.2, "pack.wear": 0.1},
    )
    together, *each = (move.changes for move in possible.offered(stops, []))
    assert each[:2] == [
        {"pack.current": Declaration(resolution=50.0)},
        {"inverter.dc_voltage": Declaration(resolution=0.01)},
    ]
    assert together == each[0] | each[1]


def test_a_signal_that_would_rest_between_two_multiples_is_rounded_more_finely(tmp_path):
    rest = np.full_like(RAMP, 10.0)
    rest[0] = 10_010
    possible = moves_for(tmp_path, **{"inverter.current": rest})
    assert possible.rounded(moves.COARSE, ["pack.current"]) == {"pack.current": Declaration(resolution=10.0)}


def test_a_twin_differs_in_last_bits_and_leaves_a_buss_own_resolution(possible):
    nudged = possible.nudged(moves.finer(TUNING))
    assert set(nudged) == {"inverter.dc_voltage", "inverter.demand"}
    assert 0 < nudged["inverter.dc_voltage"].resolution / 0.0025 - 1 < 1e-11
    assert nudged["inverter.dc_voltage"].period is None and nudged["inverter.demand"].resolution < 1e-10


def test_noise_excuses_only_its_own_output():
    found = [
        errors.Error("output", name, name, share) for name, share in {"a": 0.05, "b": 0.05, "c": 0.07}.items()
    ]
    excused = [(3, replace(each, share=0.02)) for each in found[1:]]
    assert [each.name for each in errors.beyond(found, 0.01, 1, excused)] == ["a", "c"]


@pytest.mark.parametrize(
    ("found", "own_twin", "other_twin", "is_scatter"),
    [({"a": 6, "b": 0.9}, {"a": 5}, {}, {"a": True}),
     ({"a": 16}, {"a": 5}, {}, {"a": False}),
     ({"a": 1.2}, {"a": 0.9}, {"b": 5}, {"a": False}),  # last bits keep the tolerance, so a tuning might
     ({"a": 6}, {}, {"a": 5}, {"a": True}),
     ({"a": 6, "b": 2, "c": 1.5}, {"a": 5, "b": 0.9, "c": 0.2}, {}, {"a": True, "b": True, "c": True}),
     ({"a": 6, "b": 2, "c": 1.5}, {"a": 5, "b": 0.9, "c": 0.1}, {}, {"a": True, "b": True, "c": False}),
     ({"a": 6, "b": 4, "c": 1.5}, {"a": 5, "b": 0.9, "c": 0.2}, {}, {"a": False, "b": False, "c": False}),
     ({"a": 6, "figure": 0.2}, {"a": 5}, {}, {"a": True, "figure": False}),
     ({"verdict": 100}, {"verdict": 100}, {}, {"verdict": False})],
)  # fmt: skip
def test_an_excess_is_scatter_only_if_last_bits_move_it_about_as_far(found, own_twin, other_twin, is_scatter):
    def listed(shares):
        return [errors.Error(n if len(n) > 1 else "output", n, n, each / 100) for n, each in shares.items()]

    over = scatter.excesses([listed(found)], [listed(own_twin), listed(other_twin)], 0.01)
    assert {each.error.name: each.is_scatter for each in over} == is_scatter


def test_mending_undoes_the_moves_that_gained_least_and_ends_with_none():
    gains = {"a": 1.0, "b": 2.2, "c": 1.2, "d": 1.1, "e": 1.05, "f": 1.5}
    kept = [Outcome(Move(name, {}, (TUNING,)), gain, True) for name, gain in gains.items()]
    for names in "bfc", "b", "b", "":
        kept = mended(kept)
        assert [each.move.words for each in kept] == list(names)


def test_a_round_keeps_its_best_move_and_the_others_return_as_they_deserve():
    def move(name, saves_cpu=False):
        bold, mild = ({name: Declaration(step=each)} for each in (2, 1))
        return Move(name, bold, (mild,), saves_cpu=saves_cpu)

    def untried():
        return {each.words: each.changes[each.words].step for each in choice.untried(offered)}

    offered = [*map(move, ["best", "good", "far", "idle", "best", "forbidden"]), move("cpu", True)]
    choice = Choice({}, lambda tuning: {} if "forbidden" in tuning else tuning)
    best, good, far, idle, cpu = choice.untried(offered)
    assert not choice.note([Outcome(far, 9, False), Outcome(idle, 1.05, True)])
    assert untried() == {"best": 2, "good": 2, "far": 1, "cpu": 2}
    assert choice.note([Outcome(good, 2, True), Outcome(best, 3, True), Outcome(cpu, 1.5, True)]) == [
        cpu,
        best,
    ]
    assert untried() == {"good": 2, "far": 1, "idle": 2} and choice.tuning == best.changes
    both = moves.merged(TUNING, {"inverter.dc_voltage": Declaration(period=0.2, resolution=1.0)})
    assert both == TUNING | {"inverter.dc_voltage": Declaration(period=0.4, resolution=1.0)}


def test_a_gain_that_may_be_chance_neither_keeps_a_move_nor_beats_an_earlier_one():
    first, second = (Move(name, {name: Declaration(resolution=1)}) for name in "ab")
    assert not Choice({}, dict).note([Outcome(first, 1.15, True)])
    assert Choice({}, dict).note([Outcome(first, 3.1, True), Outcome(second, 3.3, True)]) == [first]
