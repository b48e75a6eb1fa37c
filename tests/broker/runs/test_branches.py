"""Runs that start from earlier ones. See also `sim.branches` and `test_branches_fleet`."""

import pytest
from msgspec.structs import replace
from sim.archive.world import ArchivingCluster
from sim.branches import story
from support import archives, toys
from support.front import RIVAL, Cluster, batch_of, ring

from convoy.broker.runs import branches
from convoy.master import saver
from convoy.scenario.model.definition import Event, StartFrom
from convoy.scenario.model.rules import Check
from convoy.wire.formats.records import Kind
from convoy.wire.messages import requests as rq


def what_if(parent, at=200.0, steps=220, **fields):
    events = (Event("u0.a", at, set=5),) * (at < steps)
    return replace(ring(steps), **{"events": events, "start_from": StartFrom(parent, at), **fields})


def finished(cluster, scenario):
    (status,) = cluster.finish(cluster.submit([scenario]))
    assert (status.state, status.error) == ("finished", None)
    assert cluster.rows(status.id) == toys.lockstep(scenario)[: status.steps + 1]
    return status


@pytest.mark.parametrize("is_archived", [False, True])
def test_it_replays_with_no_round_trips_and_has_its_parents_date(is_archived):
    cluster = ArchivingCluster(hosts=2, archives=is_archived)
    parent = finished(cluster, ring(200))
    if is_archived:
        archives.await_archiving(cluster)
    child = finished(cluster, what_if(parent.id))
    assert child.took_s() < parent.took_s() / 4
    assert (child.start_from.step, child.recoveries, child.on_one_host) == (200, [], [])
    assert child.notes[0] == f"It starts from the rows of {parent.id} up to step 200."
    assert len({cluster.demand(rq.GetJob(run.id)).job.plan.date for run in (parent, child)}) == 1


def test_what_is_refused():
    cluster = Cluster()
    parent, other = finished(cluster, ring(200)).id, cluster.submit([ring(20), ring(20)])

    def refusal(scenario, **options):
        return cluster.refusal(cluster.submission([scenario]), **options)

    assert refusal(what_if(parent, events=(Event("u0.a", 150.0, set=5),))) == (
        f"ring.toml: start_from: it does not agree with {parent} up to 200 s: "
        "the events of u0.a differ from 150 s on; start at 150 s or earlier"
    )
    assert "has rows only up to 200 s" in refusal(what_if(parent, 210.0))
    assert "is after stop" in refusal(what_if(parent, 221.0))
    assert "not a whole number of steps" in refusal(what_if(parent, 20.5, events=()))
    assert "stands for several runs" in refusal(what_if(batch_of(other), 10.0))
    assert "there is no run with the name" in refusal(what_if("nothing"))
    assert "there is no run or batch with the id" in refusal(what_if(parent), who=RIVAL)
    assert "there is no run with the name" in refusal(what_if("ring"), who=RIVAL)
    cluster.demand(rq.Delete(parent))
    assert "deleted" in refusal(what_if(parent))


def test_a_name_stands_for_the_newest_run_and_a_run_may_be_cut_short():
    cluster = Cluster()
    parent = [finished(cluster, ring(50)) for _ in range(2)][-1]
    assert finished(cluster, what_if("ring", 30.0, 30)).start_from.run == parent.id


def test_it_waits_for_a_parent_that_is_under_way_and_can_be_cancelled_meanwhile():
    cluster = Cluster()
    (parent,) = cluster.submit([ring(200)])
    runs = cluster.submit([what_if(parent), what_if(parent)])
    cluster.run(3)
    (waiting, _) = cluster.status(runs)
    assert (waiting.state, waiting.notes) == ("queued", [f"It waits for {parent} to save step 200."])
    cluster.hosts["ash-1"].kill()
    cluster.run(15)
    assert [(each.state, each.waiting_for) for each in cluster.status(runs)] == [("stalled", ["ash"])] * 2
    (cancelled,) = cluster.demand(rq.Cancel(runs[1])).runs
    assert (cancelled.state, cancelled.start_from.run) == ("cancelled", parent)
    cluster.hosts["ash-1"].start()
    assert "up to step 200." in cluster.finish(runs)[0].notes[0]


@pytest.mark.parametrize("fate", [rq.Pause, rq.Cancel, rq.Delete])
def test_it_computes_what_its_parent_will_not_give(fate):
    cluster = Cluster()
    (parent,) = cluster.submit([ring(200)])
    runs = cluster.submit([scenario := what_if(parent)])
    cluster.run(5)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(branches, "_AT_ONCE", 0)
        for request in (rq.Cancel, rq.Delete) if fate is rq.Delete else (fate,):
            cluster.demand(request(batch_of([parent])))
    (child,) = cluster.finish(runs)
    assert child.state == "finished" and cluster.rows(child.id) == toys.lockstep(scenario)
    assert ("rows are gone" if fate is rq.Delete else "has no later rows") in child.notes[0]


@pytest.mark.parametrize("fault", ["master", "deletion"])
def test_a_fault_in_the_middle_of_the_copy_changes_no_row(monkeypatch, fault):
    monkeypatch.setattr(branches, "_UNSAVED_BYTES", 1)
    monkeypatch.setattr("convoy.broker.runs.reading._PAGE_BYTES", 1)
    monkeypatch.setattr(saver, "_RECORD_STEPS", 2)
    cluster = Cluster()
    parent = finished(cluster, ring(200)).id
    (run,) = cluster.submit([scenario := what_if(parent)])
    cluster.clock.run_until(lambda: cluster["b1"].logs.last_index(run, Kind.DRAFT_ROWS) > 20, 9, 0.001)
    (master,) = (name for name in cluster.live() if run in cluster[name].broker.held.branches.waiting)
    cluster[master].kill() if fault == "master" else cluster.demand(rq.Delete(parent))
    (child,) = cluster.finish([run])
    assert child.state == "finished" and cluster.rows(run) == toys.lockstep(scenario)
    assert ("up to step 200." if fault == "master" else "no further, as that run's rows") in child.notes[0]


@pytest.mark.parametrize("after_s", [1.0, 1.5, 2.5])
def test_a_new_master_rebuilds_no_unit_that_is_replaying_its_warnings(after_s):  # bug 4660
    cluster = story.World(seed=1, is_coupled=False)
    cluster.has_warnings, cluster.flaw = True, story.Flaw()
    parent = finished(cluster, ring(200))
    for host in cluster.hosts.values():
        host.slice_s = 1.0
    (run,) = cluster.submit([what_if(parent.id)])
    cluster.run(after_s)
    (before,) = cluster.status([run])
    assert before.state == "running" and before.saved_step < 200
    workers = [len(host.workers) for host in cluster.hosts.values()]
    cluster[before.master].kill()
    (child,) = cluster.finish([run])
    assert child.warnings["u1"].steps == sum(story.warns("u1", step) for step in range(1, 221))
    assert not child.recoveries and workers == [len(host.workers) for host in cluster.hosts.values()]


@pytest.mark.parametrize("step", [1, 120, 200])
def test_rows_that_its_own_units_do_not_give_are_never_saved(step):
    """As when a library has changed on the hosts since."""
    cluster, is_changed = Cluster(hosts=2), []
    cluster.flaw = lambda what, at: 10**6 * (at == step and not is_changed)
    (parent,) = cluster.finish(cluster.submit([ring(200)]))
    assert cluster.rows(parent.id) != toys.lockstep(ring(200))
    is_changed.append(True)
    assert f"did not give the same at step {step}" in finished(cluster, what_if(parent.id)).notes[0]


def test_a_stop_that_its_parent_lacked_ends_it_at_the_same_row():
    cluster = Cluster()
    parent = finished(cluster, ring(200)).id
    highs = [row["u0.x"] for row in toys.lockstep(ring(200))]
    stops = {"high": Check(signal="u0.x", max=max(highs[:3]))}
    plain, child = (
        finished(cluster, what_if(parent, stops=stops, **more)) for more in ({"start_from": None}, {})
    )
    assert 2 < child.steps == plain.steps < 200 and child.stopped_by == plain.stopped_by


def test_its_replay_gets_none_of_the_precedence_of_a_recovery(monkeypatch):
    cluster, recoveries = Cluster(hosts=2), []
    parent = finished(cluster, ring(200)).id
    monkeypatch.setattr(
        "convoy.host.admission.turns.Gate.begin_recovery", lambda gate: recoveries.append(gate)
    )
    finished(cluster, what_if(parent))
    assert recoveries == []


def test_a_model_that_now_fails_in_an_inherited_step_fails_its_run_there(monkeypatch):
    """As one does that asked to end in its parent's last step."""
    cluster = Cluster(hosts=2)
    parent, begin = finished(cluster, ring(200)).id, toys.Toy.__post_init__

    def begin_to_fail(toy):
        toy.parameters = toy.parameters | {"error_at": 200}
        begin(toy)

    monkeypatch.setattr(toys.Toy, "__post_init__", begin_to_fail)
    plain, child = cluster.finish(cluster.submit([what_if(parent, start_from=None), what_if(parent)]))
    assert (child.state, child.saved_step, child.error) == ("failed", 199, plain.error)


def test_a_date_that_is_too_old_gives_way_to_todays_and_no_row_changes(monkeypatch):
    cluster = Cluster()
    parent = finished(cluster, ring(200)).id
    monkeypatch.setattr("convoy.scenario.resolve.dates.DAY_S", 0)  # so that any earlier date is
    child = finished(cluster, what_if(parent))
    assert "up to step 200." in child.notes[0]
    assert len({cluster.demand(rq.GetJob(run)).job.plan.date for run in (parent, child.id)}) == 2


def test_its_scouts_go_out_at_once_unlike_those_of_a_run_that_is_taken_over():
    cluster, scenario = Cluster(hosts=2), toys.ring(["ash", "birch"], 300, memory=3)
    (parent,) = cluster.finish(cluster.submit([scenario], scouts=True))
    longer = replace(scenario, stop_s=600.0, start_from=StartFrom(parent.id, 300.0))
    children = cluster.finish(cluster.submit([longer] * 6, scouts=True))
    assert max(child.took_s() for child in children) < 1.5 * parent.took_s()
