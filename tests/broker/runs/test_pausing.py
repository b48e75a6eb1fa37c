"""A paused run is a state in its log. It keeps all that it had, under any master."""

import pytest
from support import toys
from support.front import Cluster, batch_of, ring
from support.restores import cut, reboot

from convoy.broker.runs import memory_budget
from convoy.host.owner.config import Policy
from convoy.master.warning_count import WarningCount
from convoy.wire.messages import requests as rq
from convoy.wire.messages.status import Warnings

SCENARIO = ring(1500)


def under_way(cluster, scenario=SCENARIO):
    [run] = cluster.submit([scenario])
    cluster.until(lambda: status(cluster, run).saved_step > 20 or is_alone_beyond(cluster, run, 20))
    return run


def is_alone_beyond(cluster, run, step):
    now = status(cluster, run)
    return now.computed_step > step and any("only one instance" in note for note in now.notes)


def status(cluster, run):
    return cluster.status([run])[0]


def pause(cluster, run):
    cluster.demand(rq.Pause(batch_of([run])))
    cluster.until(lambda: status(cluster, run).state == "queued", 5)


def resume(cluster, run):
    cluster.demand(rq.Pause(batch_of([run]), resumes=True))


def hosted(cluster):
    return {copy.place.run for host in cluster.hosts.values() for copy in host.agent.copies.values()}


def watch(cluster, run, seconds):
    for _ in range(seconds):
        cluster.run(1)
        yield status(cluster, run)


def with_one_seat():
    """Of ash's. The others have no limit."""
    cluster = Cluster(hosts=0)
    for name in "ash-1", "ash-2":
        cluster.start_host(name, toys.interface("ash"), defaults=Policy(seats=1))
    for supplier in "birch", "cedar":
        cluster.start_host(f"{supplier}-1", toys.interface(supplier))
    cluster.run(6)
    return cluster


@pytest.mark.parametrize("fails_over", [False, True])
def test_a_run_keeps_its_history_while_it_is_paused_and_if_it_is_cancelled_then(monkeypatch, fails_over):
    def history(run):
        return run.warnings, run.units["u0"].warnings, run.started_at, run.recoveries, run.moves

    monkeypatch.setattr(
        WarningCount, "note_beginnings", lambda it, _: setattr(it, "_units", {"u0": Warnings(5, 3)})
    )
    monkeypatch.setattr("convoy.master.report.Report._treatments", lambda *_: ["u0 was told the stop time."])
    cluster = Cluster(hosts=2)
    run = under_way(cluster)
    cluster.hosts[status(cluster, run).units["u0"].host].kill()
    cluster.until(lambda: status(cluster, run).recoveries)
    before = status(cluster, run)
    assert before.warnings and before.started_at
    pause(cluster, run)
    if fails_over:
        cluster[before.master].kill()
    paused = status(cluster, run)
    cluster.run(5)
    [end] = cluster.demand(rq.Cancel(run)).runs
    assert end.state == "cancelled" and history(end) == history(paused) == history(before)
    assert end.computed_step == end.saved_step == paused.saved_step
    assert end.notes == paused.notes[1:] == ["u0 was told the stop time."]


def test_a_pause_stops_a_run_that_always_has_rows_on_their_way_to_the_disks(monkeypatch):
    monkeypatch.setattr("convoy.master.saver._RECORD_STEPS", 1)
    cluster = Cluster()
    run = under_way(cluster, scenario := ring(300))
    cluster.network.delay_s = 0.15
    pause(cluster, run)
    assert len({each.saved_step for each in (status(cluster, run), *watch(cluster, run, 10))}) == 1
    assert not hosted(cluster)
    cluster.network.delay_s = 0.002
    resume(cluster, run)
    assert cluster.finish([run])[0].state == "finished" and cluster.rows(run) == toys.lockstep(scenario)


@pytest.mark.parametrize("fails_over", [False, True])
def test_a_resumed_run_that_waits_for_a_seat_is_queued_and_holds_nothing(fails_over):
    cluster = with_one_seat()
    pause(cluster, run := under_way(cluster, scenario := ring(100)))
    other = under_way(cluster)
    resume(cluster, run)
    cluster.run(2)
    if fails_over:
        reboot(cluster, [status(cluster, run).master])
        cluster.run(5)
    for each in watch(cluster, run, 40):
        assert (each.state, each.waiting_for) == ("queued", [])
        assert each.notes == ["u0: waiting for seats, as ash limits how many instances run at once."]
    assert hosted(cluster) == set(cluster["b1"].broker.cluster.directory.seats) == {other}
    cluster.demand(rq.Cancel(other))
    assert cluster.finish([run])[0].state == "finished" and cluster.rows(run) == toys.lockstep(scenario)


def test_the_next_master_of_a_stalled_run_that_gave_its_seat_away_does_not_take_it_back():
    cluster = with_one_seat()
    run = under_way(cluster)
    cut(cluster, ["birch-1"])
    [other] = cluster.submit([toys.ring(["ash", "cedar"], 1500)])
    cluster.until(lambda: list(cluster["b1"].broker.cluster.directory.seats) == [other], 100)
    reboot(cluster, [status(cluster, run).master])
    cluster.run(10)
    assert set(cluster["b1"].broker.cluster.directory.seats) == {other}


@pytest.mark.parametrize("fault", ["is out", "refuses"])
def test_a_resumed_run_stalls_for_just_the_supplier_that_keeps_it_back(fault):
    cluster = Cluster()
    pause(cluster, run := under_way(cluster))
    if fault == "is out":
        cut(cluster, ["birch-1"])
    else:
        cluster.hosts["birch-1"].refusal = lambda *_, **__: "it is not on offer to you"
    cluster.run(5)
    resume(cluster, run)
    cluster.run(3)
    assert {(each.state, *each.waiting_for) for each in watch(cluster, run, 10)} == {("stalled", "birch")}


def test_a_pause_frees_the_hosts_of_a_run_that_waits_for_its_new_masters_memory(monkeypatch):
    cluster = Cluster()
    run = under_way(cluster)
    monkeypatch.setattr(memory_budget.MemoryBudget, "_lacking_bytes", lambda *_: 1)
    cluster[status(cluster, run).master].kill()
    cluster.until(lambda: "memory" in "".join(status(cluster, run).notes))
    pause(cluster, run)
    cluster.until(lambda: not hosted(cluster), 10)


def test_a_pause_counts_in_no_forecast_or_time():
    cluster = Cluster()
    run = under_way(cluster)
    cluster.run(10)
    pace = status(cluster, run).expected_steps_per_s
    pause(cluster, run)
    cluster.run(100)
    resume(cluster, run)
    for _ in "itself", "its successor":
        cluster.until(lambda: status(cluster, run).expected_steps_per_s)
        assert status(cluster, run).expected_steps_per_s == pytest.approx(pace, rel=0.3)
        reboot(cluster, [status(cluster, run).master])
    pause(cluster, run)
    cluster.run(50)
    [end] = cluster.demand(rq.Cancel(run)).runs
    assert end.took_s() == pytest.approx(end.ended_at - end.started_at - 150, abs=2)
