"""A host that errs alike in every step, and that no other checks."""

import os
from random import Random

import pytest
from msgspec.structs import replace
from support import toys
from support.front import Cluster
from support.stepping import World

from convoy.master.placement.refusals import PATIENCE_S
from convoy.wire.messages.requests import GetJob
from convoy.wire.messages.unoffered import PREPARING

SCENARIO = toys.ring(["ash", "cedar"], 20)
RIGHT, WRONG = "x86_64/1@names:right", "x86_64/1@names:wrong"


def start_faulty_host(cluster, **differences):
    cluster.start_host("cedar-1", replace(toys.interface("cedar"), **differences))
    host = cluster.hosts["cedar-1"]
    host.make_group = lambda spec: toys.ToyGroup(spec, host.files, lambda what, step: what == "step")
    cluster.run(5)


def start_sound_hosts(cluster, names=("cedar-2", "cedar-3"), **differences):
    for name in names:
        cluster.start_host(name, replace(toys.interface("cedar"), **differences))
    cluster.run(15)


def finishes_wrongly(cluster):
    (status,) = cluster.finish(cluster.submit([SCENARIO]))
    return status.state == "finished" and cluster.rows(status.id) != toys.lockstep(SCENARIO)


def test_one_whose_probe_shows_nothing_is_outvoted():
    start_faulty_host(cluster := Cluster())
    start_sound_hosts(cluster)
    assert not finishes_wrongly(cluster)


def test_so_is_one_that_probes_first_and_errs_there():  # bug 5330
    start_faulty_host(cluster := Cluster(), platform=WRONG)
    start_sound_hosts(cluster, platform=RIGHT)
    assert not finishes_wrongly(cluster)


def outvoted_and_left_alone():
    start_sound_hosts(cluster := Cluster(), platform=RIGHT)
    start_faulty_host(cluster, platform=WRONG)
    for name in "cedar-2", "cedar-3":
        cluster.hosts[name].kill()
    cluster.run(15)
    return cluster


def test_one_that_was_outvoted_yields_to_the_first_that_returns():  # bug 5592
    (cluster := outvoted_and_left_alone()).hosts["cedar-2"].start()
    cluster.run(15)
    assert not finishes_wrongly(cluster)


def test_a_sound_one_that_was_outvoted_serves_once_the_others_are_gone():
    start_sound_hosts(cluster := Cluster(), platform="x86_64/1@names:old")
    start_sound_hosts(cluster, ["cedar-1"], platform="x86_64/1@names:new")
    for name in "cedar-2", "cedar-3":
        cluster.hosts[name].kill()
    cluster.run(15)
    (status,) = cluster.finish(cluster.submit([SCENARIO]))
    assert status.state == "finished"


def test_the_first_platform_stays_if_it_differs_in_more_than_its_rows():
    (cluster := Cluster()).start_host("cedar-1", replace(toys.interface("cedar"), platform="old/1@names:a"))
    cluster.run(5)
    start_sound_hosts(cluster, platform="new/1@names:b")
    (status,) = cluster.finish(cluster.submit([SCENARIO]))
    assert status.units["u1"].host == "cedar-1"


def test_one_that_errs_in_its_probe_finishes_no_run_beside_one_sound_host():  # bug 5581
    start_faulty_host(cluster := Cluster(), platform=WRONG)
    start_sound_hosts(cluster, ["cedar-2"], platform=RIGHT)
    (status,) = cluster.finish(cluster.submit([SCENARIO]))
    assert "gave other rows on one host than on another" in status.error and status.saved_step < 1


def test_a_probe_that_alone_was_wrong_fails_no_run():
    start_sound_hosts(cluster := Cluster(), ["cedar-1"], platform=WRONG)
    start_sound_hosts(cluster, ["cedar-2"], platform=RIGHT)
    runs = cluster.submit([toys.ring(["ash", "cedar"], 100)])
    cluster.run(4)
    assert "cedar-2 gave other outputs in the model's probe than cedar-1" in cluster.status(runs)[0].notes[0]
    (status,) = cluster.finish(runs)
    assert (status.state, status.on_one_host) == ("finished", [])


def test_two_kinds_of_host_never_check_each_other():
    start_sound_hosts(cluster := Cluster(), platform=RIGHT)
    start_sound_hosts(cluster, ["cedar-1", "cedar-4"], platform=WRONG)
    for name in "cedar-1", "cedar-4":
        cluster.hosts[name].make_group = None
    cluster.hosts["cedar-3"].kill()
    cluster.hosts["cedar-4"].kill()
    cluster.run(15)
    (status,) = cluster.finish(cluster.submit([SCENARIO]))
    assert (status.state, status.on_one_host) == ("finished", ["u1"])


def test_a_host_that_starts_to_probe_during_a_run_checks_it_before_it_finishes():
    start_faulty_host(cluster := Cluster(), platform=WRONG)
    runs = cluster.submit([toys.ring(["ash", "cedar"], 100)])
    cluster.run(2)
    start_probing(cluster, "cedar-2", 30)
    cluster.run(20)
    assert "cedar-2 is still preparing" in cluster.status(runs)[0].notes[0]
    (status,) = cluster.finish(runs)
    assert status.state == "failed" and "may be wrong" in status.error


@pytest.mark.parametrize("is_stopped", [True, False])
def test_while_the_last_old_host_drains_new_runs_wait_for_its_update(is_stopped):  # bug 5921
    """Nothing tells the updated host from one that has begun to err."""
    start_sound_hosts(cluster := Cluster(), platform=RIGHT)
    updated, old = cluster.hosts["cedar-2"], cluster.hosts["cedar-3"]
    updated.interface, old.agent.draining = replace(old.interface, platform=WRONG), True
    updated.agent.offer()
    cluster.run(5)
    runs = cluster.submit([SCENARIO])
    cluster.run(30)
    assert "the probe on cedar-3 gave other outputs" in cluster.status(runs)[0].notes[0]
    old.kill()
    if not is_stopped:
        old.interface = updated.interface
        old.start()
    assert cluster.finish(runs, 30 + PATIENCE_S * is_stopped)[0].state == "finished"


def test_an_outvoted_host_gets_no_run_while_the_others_are_briefly_away():  # bug 5924
    runs = (cluster := outvoted_and_left_alone()).submit([SCENARIO])
    cluster.run(60)
    assert "the probe on cedar-2, cedar-3 gave other outputs" in cluster.status(runs)[0].notes[0]
    for name in "cedar-2", "cedar-3":
        cluster.hosts[name].start()
    (status,) = cluster.finish(runs)
    assert (status.state, cluster.rows(status.id)) == ("finished", toys.lockstep(SCENARIO))


def start_probing(cluster, name, seconds):
    """A sound host that offers the model only after so long."""

    def finish():
        del host.offers
        host.unoffered = {}
        if host.agent:
            host.agent.offer()

    cluster.start_host(name, replace(toys.interface("cedar"), platform=RIGHT))
    host = cluster.hosts[name]
    host.offers, host.unoffered = list, {"toy": PREPARING}
    cluster.after(seconds, finish)


def test_a_run_gives_up_its_seat_for_the_probe_that_it_waits_for():  # bug 5922
    (cluster := Cluster()).start_host("cedar-1", replace(toys.interface("cedar"), platform=RIGHT), seats=1)
    cluster.run(5)
    runs = cluster.submit([toys.ring(["ash", "cedar"], 100)])
    cluster.run(2)
    start_probing(cluster, "cedar-2", 30)
    cluster.run(20)
    assert not cluster.hosts["cedar-1"].agent.copies
    (status,) = cluster.finish(runs)
    assert (status.state, status.on_one_host) == ("finished", [])


def test_no_wrong_row_is_saved_beside_a_rival_that_drains():  # bug 5923
    start_faulty_host(cluster := Cluster(), platform=WRONG)
    start_sound_hosts(cluster, ["cedar-2"], platform=RIGHT)
    cluster.hosts["cedar-2"].agent.draining = True
    cluster.run(6)
    (status,) = cluster.finish(cluster.submit([SCENARIO]))
    assert status.state == "failed" and status.saved_step < 1


def test_a_run_that_comes_while_the_others_still_probe_gets_their_rows_and_platform():  # bug 5581
    cluster = Cluster()
    start_probing(cluster, "cedar-2", 20)
    start_probing(cluster, "cedar-3", 40)
    start_faulty_host(cluster, platform=WRONG)
    runs = cluster.submit([SCENARIO])
    cluster.run(10)
    assert "still preparing" in cluster.status(runs)[0].notes[0]
    (status,) = cluster.finish(runs)
    assert (status.state, cluster.rows(status.id)) == ("finished", toys.lockstep(SCENARIO))
    assert RIGHT in {
        each.platform for g in cluster.demand(GetJob(status.id)).job.plan.groups for each in g.spec.units
    }


@pytest.mark.parametrize("seed", range(int(os.environ.get("STORIES", 8))))
def test_no_run_goes_wrong_or_fails_while_a_sound_host_is_up_whoever_probes_first(seed):
    random, cluster = Random(seed), Cluster(seed=seed)
    for name in "cedar-2", "cedar-3":
        start_probing(cluster, name, random.uniform(0, 25))
    start_faulty_host(cluster, platform=WRONG)
    runs = []
    for _ in range(4):
        runs += cluster.submit([SCENARIO])
        cluster.run(random.uniform(0, 4))
        host = cluster.hosts[random.choice(["cedar-1", "cedar-2"])]
        if fault := random.choice([None, "kill", "hang up", "worker", "drain"]):
            World.befall(cluster, host, fault, random)
        else:
            broker = cluster[random.choice(cluster.live())]
            broker.kill()
            broker.boot()
        cluster.run(random.uniform(3, 8))
    for status in cluster.finish(runs):
        assert (status.state, status.error) == ("finished", None)
        assert cluster.rows(status.id) == toys.lockstep(SCENARIO)


def test_one_that_was_outvoted_yields_also_after_the_brokers_restart():  # bug 5593
    cluster = outvoted_and_left_alone()
    for name in list(cluster.live()):
        cluster[name].kill()
        cluster[name].boot()
        cluster.run(15)
    cluster.hosts["cedar-2"].start()
    cluster.run(15)
    (status,) = cluster.finish(cluster.submit([SCENARIO]))
    assert (status.state, cluster.rows(status.id)) == ("finished", toys.lockstep(SCENARIO))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5331: a lone host confirms itself")
def test_one_that_is_left_alone_finishes_no_run():
    start_faulty_host(cluster := Cluster())
    start_sound_hosts(cluster)
    for name in "cedar-2", "cedar-3":
        cluster.hosts[name].kill()
    cluster.after(60, cluster.hosts["cedar-2"].start)
    cluster.after(60, cluster.hosts["cedar-3"].start)
    assert not finishes_wrongly(cluster)
