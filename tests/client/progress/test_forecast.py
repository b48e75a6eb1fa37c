import itertools
import random

import pytest
from msgspec.structs import replace
from support.client import status_of, wired_plan

from convoy.client.progress.crowd import Crowded, ends_s
from convoy.client.progress.cycles import Edge, slowest_cycle
from convoy.client.progress.forecast import forecast
from convoy.client.progress.overview import overview, times_left_s
from convoy.client.progress.pace import Conditions
from convoy.scenario.model.interface import Interface, Variable
from convoy.scenario.model.schedule import Schedule, steps_per_lap
from convoy.scenario.resolve.resolver import notes
from convoy.wire.formats.records import Job
from convoy.wire.messages.requests import Models
from convoy.wire.messages.status import HostStatus, LoopLimit, LoopStatus, ProofStop

TRIPS_S = {"a-co": 0.02, "b-co": 0.04, "c-co": 0.08}
STAR = [("a", "b"), ("b", "a"), ("a", "c"), ("c", "a")]


def conditions(costs_s=None, earlier=(), warm=""):
    """The models of the units `warm` give temperatures."""
    models = [Interface(f"{n}-co", "m", "", "", "", (), (Variable("y", unit="degC"),)) for n in warm]
    hosts = [HostStatus(f"{s}-1", s, True, False, 1, 0, 0, trip_s, 0, 0) for s, trip_s in TRIPS_S.items()]
    return Conditions.of(hosts, Models(models, {}, [], costs_s or {}), earlier)


def job(wires=STAR, scouts=True, **options):
    return Job("b1-0", "b1", "me", wired_plan(wires, **options), 0.0, scouts=scouts)


def ratio(cycle, seconds):
    return sum(seconds[edge.consumer] for edge in cycle) / sum(edge.schedule.delay_steps for edge in cycle)


@pytest.mark.parametrize("seed", range(40))
def test_the_slowest_cycle_is_the_slowest_of_all_cycles(seed):
    dice = random.Random(seed)
    seconds = {node: dice.uniform(0.02, 0.08) for node in range(5)}
    edges = {
        pair: Edge(*pair, Schedule(dice.choice([1, 1, 3, 50]))) for pair in itertools.permutations(seconds, 2)
    }
    edges = dict(dice.sample(list(edges.items()), 9))
    laps = (itertools.pairwise((*p, p[0])) for n in range(2, 6) for p in itertools.permutations(seconds, n))
    cycles = [cycle for lap in laps if all(cycle := [edges.get(pair) for pair in lap])]
    found = slowest_cycle(list(edges.values()), seconds)
    assert (found in cycles) if cycles else not found
    assert all(ratio(cycle, seconds) <= ratio(found, seconds) + 1e-9 for cycle in cycles)


@pytest.mark.parametrize(
    ("timings", "steps"),
    [([(1, 1), (1, 1)], 2), ([(7, 1), (1, 1)], 8), ([(1, 10), (1, 1)], 10), ([(5, 10)] * 2, 20)],
)
def test_delays_and_bus_periods_let_steps_through(timings, steps):
    assert steps_per_lap([Schedule(*timing) for timing in timings]) == steps


def test_lockstep_costs_the_mean_round_trip_of_the_slowest_cycle():
    run = forecast([job(scouts=False)], None, conditions()).runs[0]
    assert run.total_s == pytest.approx(1000 * (0.02 + 0.08) / 2)
    assert (run.cause, run.suppliers, run.basis) == ("delay", ["c-co"], "model")
    assert [hop.connection.target for hop in run.cycle] == ["c.from_a", "a.from_c"]


def test_a_supplier_without_scouts_is_named_even_if_it_is_near():
    run = forecast([job(without_scouts=["b"])], None, conditions()).runs[0]
    assert (run.cause, run.suppliers) == ("no scouts", ["b-co"])


def test_a_costly_model_downstream_is_the_limit():
    run = forecast([job([("a", "b"), ("b", "a"), ("b", "c")])], None, conditions({"c-co/m": 0.1})).runs[0]
    assert (run.cause, run.suppliers, run.cycle, run.savings) == ("cpu", ["c-co"], [], [])
    assert run.total_s == pytest.approx(100)


def test_a_saving_is_what_the_changed_scenario_would_take():
    near, everywhere = forecast([job(scouts=False)], None, conditions(), delay_steps=10).runs[0].savings
    assert near.connections == ["c.from_a"]
    assert near.total_s == pytest.approx(30)  # the cycle of a and b is left
    changed = job([(*wire, 10, 1) for wire in STAR], scouts=False)
    assert everywhere.total_s == pytest.approx(forecast([changed], None, conditions()).runs[0].total_s)
    assert everywhere.saved_s == pytest.approx(45)


def test_what_scouts_gained_before_replaces_the_guess():
    loop = LoopStatus(["a", "b", "c"], TRIPS_S, 40.0, 256, 12.0, 3.0, 1000, None)
    guess = forecast([job()], None, conditions()).runs[0]
    assert guess.basis == "guess" and guess.hoped_s < guess.total_s < guess.feared_s < guess.lockstep_s
    run = forecast(
        [job()],
        None,
        conditions(earlier=[status_of(units="abc", loops=[loop], started_at=1.0, ended_at=3.0)]),
    ).runs[0]
    assert (run.basis, run.total_s) == ("earlier runs", pytest.approx(2))


@pytest.mark.parametrize(
    ("expected", "left_s"), [(10.0, 90), (None, 30)], ids=["its master's", "older broker"]
)
def test_a_live_run_is_forecast_from_its_own_pace(expected, left_s):
    status = running(steps_per_s=30.0, expected_steps_per_s=expected)
    whole = forecast([job()], [status], conditions(), now_s=60.0)
    assert (whole.remaining_s, whole.finish_at) == pytest.approx((left_s, 60 + left_s))
    assert overview([status]).remaining_s == pytest.approx(left_s)


@pytest.mark.parametrize(
    ("warm", "thermal"), [("a", True), ("bc", True), ("b", False), ("", False)], ids=lambda each: str(each)
)
def test_a_loop_is_thermal_unless_two_units_exchange_something_else(warm, thermal):
    other, run = (forecast([job(steps=100_000)], None, conditions(warm=w)).runs[0] for w in ("", warm))
    assert run.total_s < other.total_s / 3 if thermal else run.total_s == other.total_s


def running(*loops, saved_step=100, **more):
    return status_of(state="running", saved_step=saved_step, started_at=50.0, loops=list(loops), **more)


def scouting(units, steps_per_trip, held_share=0.0):
    trips_s = {f"{unit}-co": TRIPS_S[f"{unit}-co"] for unit in units if unit in "abc"}
    return LoopStatus([*units], trips_s, steps_per_trip, 200, 20.0, 1.0, 1, None, held_share)


def crowded(steps_left, steps_per_s=10.0, uncrowded=1000.0):
    return running(
        saved_step=1000 - steps_left, expected_steps_per_s=steps_per_s, uncrowded_steps_per_s=uncrowded
    )


@pytest.mark.parametrize(("uncrowded", "last_s"), [(1000.0, 30), (20.0, 42), (None, 90)])
def test_the_last_run_gets_the_cpu_that_the_others_leave_as_far_as_it_can_use_it(uncrowded, last_s):
    last, others = crowded(900, uncrowded=uncrowded), [crowded(100)] * 3
    assert times_left_s([last, *others]) == pytest.approx([last_s, 10, 10, 10])
    assert overview([last, *others]).remaining_s == pytest.approx(last_s)
    assert forecast([job()], [last], conditions(), others=others).remaining_s == pytest.approx(last_s)


def test_a_crowd_does_not_thin_while_runs_are_queued():
    runs = [crowded(900), crowded(100), status_of(state="queued", saved_step=-1)]
    assert times_left_s(runs) == [90, 10, None]


def test_a_quick_run_in_a_crowd_will_give_way():
    quick_s, slow_s = times_left_s([crowded(900, 30.0), crowded(900, 10.0)])
    assert 30 < quick_s < slow_s < 60


@pytest.mark.parametrize("seed", range(20))
def test_a_crowd_of_any_size_ends_when_its_cpu_has_done_the_work(seed):
    dice = random.Random(seed)
    runs = [Crowded(dice.randint(500, 1000), 10.0, 1e9) for _ in range(dice.choice([1, 5, 50, 400]))]
    ends = ends_s(runs)
    assert max(ends) == pytest.approx(sum(run.steps for run in runs) / (10 * len(runs)), rel=0.02)
    in_order = [end_s for _, end_s in sorted(zip(runs, ends, strict=True))]
    assert in_order == pytest.approx(sorted(ends), rel=0.01)


def test_a_loop_that_waits_for_another_is_not_blamed():
    wires = [("a", "b"), ("b", "a"), ("b", "c"), ("c", "d"), ("d", "c")]
    first, second = scouting("ab", steps_per_trip=4.0), scouting("cd", steps_per_trip=7.5, held_share=0.9)
    (run,) = forecast([job(wires)], [running(first, second, steps_per_s=95.0)], conditions(), now_s=51.0).runs
    assert (run.units, run.suppliers) == (["a", "b"], ["b-co"])


def test_a_queue_is_forecast_from_its_throughput_once_runs_have_finished():
    runs = [
        status_of(started_at=50.0, ended_at=60.0),
        status_of(state="running", saved_step=500, started_at=60.0, steps_per_s=100.0),
        *[status_of(state="queued", saved_step=-1)] * 4,
    ]
    whole = forecast([job()] * 6, runs, conditions(), now_s=65.0)
    assert (whole.remaining_s, whole.reason) == (pytest.approx(45), "4 runs queued, with room for 1")


def test_a_queued_run_needs_all_its_time_though_a_place_beside_it_stays_empty():
    runs = [running(steps_per_s=10.0)] * 2 + [status_of(state="queued", saved_step=-1)]
    assert forecast([job()] * 3, runs, conditions(), now_s=60.0).remaining_s == pytest.approx(90 + 100)


@pytest.mark.parametrize(("now_s", "left_s"), [(60.1, 20), (64.0, 40)], ids=["just now", "for good"])
def test_a_place_that_a_run_has_left_counts_until_it_has_stayed_empty(now_s, left_s):
    runs = [
        status_of(started_at=50.0, ended_at=60.0),
        status_of(state="running", saved_step=1000, started_at=now_s - 10, steps_per_s=100.0),
        *[status_of(state="queued", saved_step=-1)] * 4,
    ]
    assert overview(runs, now_s).remaining_s == pytest.approx(left_s)


@pytest.mark.parametrize(
    ("started_at", "id", "left_s"),
    [(61.0, "b1-1", 9.9), (50.0, "b1-1", 990), (61.0, "b2-0", 990)],
    ids=["a latecomer", "a straggler", "another batch"],
)
def test_finished_runs_stand_in_for_one_that_has_only_just_started(started_at, id, left_s):
    young = status_of(state="running", saved_step=10, id=id, started_at=started_at, steps_per_s=1.0)
    runs = [status_of(started_at=50.0, ended_at=60.0), young]
    assert overview(runs, 62.0).remaining_s == pytest.approx(left_s)


def test_a_run_that_is_starting_is_not_forecast_by_its_own_pace():
    starting = running(scouting("abc", 0.1), saved_step=5, steps_per_s=1.0, is_starting=True)
    sibling = running(expected_steps_per_s=100.0)
    assert times_left_s([starting, sibling]) == [None, 9]
    assert overview([starting, sibling], 52.0).remaining_s is None
    (run,) = forecast([job()], [starting], conditions()).runs
    assert run.basis == "guess" and run.hoped_s < run.feared_s
    starting.started_at += 20
    assert times_left_s([starting, sibling]) == [9.95, 9]


@pytest.mark.parametrize(("uncrowded", "least_s", "most_s"), [(50.0, 9, 20), (1.02, 850, 990)])
def test_a_young_run_catches_up_with_its_crowd_if_it_is_slow_for_lack_of_cpu(uncrowded, least_s, most_s):
    runs = [crowded(990, 1.0, uncrowded), *[crowded(900, 100.0)] * 20]
    assert least_s < times_left_s(runs)[0] < most_s


def test_a_stalled_run_has_no_forecast():
    whole = forecast([job()], [status_of(state="stalled", waiting_for=["c-co"])], conditions())
    assert (whole.remaining_s, whole.reason) == (None, "stalled, waiting for c-co")


def test_a_batch_is_limited_by_the_cores_that_its_runs_share():
    whole = forecast([job([("a", "b")])] * 400, None, conditions({"b-co/m": 1e-4}))
    assert whole.remaining_s == pytest.approx(2 * 40 + 400 * 0.05)  # every step twice, and the starts
    assert whole.reason.startswith("b-co has")


def limited(cause, steps_per_trip, **more):
    loop = scouting("abc", steps_per_trip)
    loop.limit = LoopLimit(cause, "b-co", ["b"], None, ProofStop("b.y", 0.4, cause))
    status = running(loop, expected_steps_per_s=steps_per_trip / 0.08)
    return forecast([job()], [status], conditions(), now_s=51.0, **more).runs[0]


def test_a_scouted_loop_is_explained_by_what_its_master_saw_and_not_by_its_farthest_supplier():
    run = limited("noise", 3.0)
    assert (run.cause, run.suppliers, run.savings) == ("noise", ["b-co"], [])
    assert "b.y in 40% of the rounds" in run.reason and "fixed-step" in run.remedy
    assert limited("noise", 3.0, delay_steps=10).savings


def test_no_change_is_advised_whose_error_nobody_has_measured():
    run = forecast([job(scouts=False)], None, conditions()).runs[0]
    assert (run.savings, run.may_gain_by_coupling) == ([], True)
    assert not forecast([job([("a", "b")])], None, conditions()).runs[0].may_gain_by_coupling


@pytest.mark.parametrize(("lacking", "is_advised"), [("a", False), ("feeder", False), ("reader", True)])
def test_coupling_is_advised_only_where_it_would_be_accepted(lacking, is_advised):  # bug 4720
    wires = [*STAR, ("feeder", "b"), ("b", "reader")]
    run = forecast([job(wires, without_scouts=[lacking])], None, conditions()).runs[0]
    assert run.may_gain_by_coupling == is_advised


def test_a_loop_of_exporters_own_solvers_is_guessed_to_gain_little():  # bug 4840
    plan = wired_plan(STAR, steps=180_000)
    exported = replace(plan, stated=replace(plan.stated, integrable=("b",)))
    run = forecast([Job("b1-0", "b1", "me", exported, 0.0)], None, conditions()).runs[0]
    assert run.basis == "guess" and 180_000 / 5 * TRIPS_S["c-co"] < run.total_s < run.feared_s


def test_nobody_is_told_to_switch_on_scouts_for_their_own_model():  # bug 4720
    plan = wired_plan(STAR, without_scouts="b")
    groups = tuple(each if each.scouts else replace(each, supplier="me@korvath") for each in plan.groups)
    plan = replace(plan, groups=groups)
    run = forecast([Job("b1-0", "b1", "me", plan, 0.0)], None, conditions()).runs[0]
    for text in run.reason, notes(plan)[-1]:
        assert text.endswith("a customer's own model never has any")
