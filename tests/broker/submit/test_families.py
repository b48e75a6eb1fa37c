"""Runs of one batch that share their first steps unasked."""

import pytest
from broker.runs.test_kept_states import cluster_of, kept
from msgspec.structs import replace
from support import toys
from support.front import ring

from convoy.broker.submit import families
from convoy.scenario.model.definition import Event
from convoy.wire.messages import requests as rq


@pytest.fixture(autouse=True)
def cheap_branches(monkeypatch):
    monkeypatch.setattr(families, "_LEAST_S", 1e-4)


def case(at, value=5, steps=100, to="u0.a", **parameters):
    scenario = toys.ring(["ash", "birch"], steps, **parameters)
    return replace(scenario, events=(Event(to, float(at), set=value),))


def night(cluster, scenarios):
    """Each run's parent, by its place in the batch, and the step of the branch."""
    runs = cluster.finish(ids := cluster.submit(scenarios))
    assert [cluster.rows(run) for run in ids] == list(map(toys.lockstep, scenarios))
    return [run.start_from and (ids.index(run.start_from.run), run.start_from.step) for run in runs]


def test_each_family_computes_its_first_steps_once():
    cluster = cluster_of()
    scenarios = [case(80, value, x0=x0) for value in range(3) for x0 in (1, 2)]
    assert night(cluster, scenarios) == [None, None, *[(0, 80), (1, 80)] * 2]
    assert (cluster.taken[80], cluster.taken[81]) == (2 * 4, 6 * 4)
    assert {name.is_asked_for for name in kept(cluster)} == {False}


def test_a_sweep_over_the_time_of_an_event_takes_no_step_twice_in_any_order():
    cluster, times = cluster_of(), [50, 30, 70, 40, 90, 71]
    assert night(cluster, list(map(case, times))) == [None, (0, 30), (0, 50), (0, 40), (2, 70), (2, 70)]
    assert [cluster.taken[step] // 4 for step in (30, 31, 41, 51, 71)] == [1, 2, 3, 4, 6]


def test_a_sweep_over_the_length():
    assert night(cluster_of(), [ring(60), ring(100), ring(40)]) == [None, (0, 60), (0, 39)]


@pytest.mark.parametrize(
    ("settings", "scenarios"),
    [
        ({"is_pure": False}, [case(80), case(80, 6)]),
        ({}, [case(80), case(80)]),
        ({}, [case(1), case(1, 6)]),
        ({}, [ring(100), case(80, to="u0.c")]),
    ],
    ids=["impure", "repeats", "too little", "another input"],
)
def test_nothing_is_shared_that_would_be_replayed_or_is_not_worth_it(settings, scenarios):
    assert night(cluster_of(**settings), scenarios) == [None, None]


def test_cancelling_the_first_run_harms_no_other():
    cluster, scenarios = cluster_of(), [case(80), case(80, 6)]
    first, second = cluster.submit(scenarios)
    cluster.run(3)
    cluster.demand(rq.Cancel(first))
    assert cluster.finish([second])[0].state == "finished"
    assert cluster.rows(second) == toys.lockstep(scenarios[1])


def test_in_a_large_batch_whose_runs_wait_for_admission(monkeypatch):
    monkeypatch.setattr("convoy.broker.submit.submission._MOST_AT_ONCE", 3)
    monkeypatch.setattr("convoy.broker.admission.admitter.QUEUE_RUNS", 1)
    monkeypatch.setattr("convoy.broker.admission.admitter._IDLE_BRANCHES", 1)
    scenarios = [case(20, value, 30, x0=x0) for x0 in range(3) for value in range(6)]
    assert night(cluster_of(), scenarios) == [(n - n % 6, 20) if n % 6 else None for n in range(18)]
