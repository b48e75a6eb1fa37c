"""A host that errs alike in every step, and that no other checks."""

import pytest
from msgspec.structs import replace
from support import toys
from support.front import Cluster

SCENARIO = toys.ring(["ash", "cedar"], 20)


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
    start_faulty_host(cluster := Cluster(), platform="x86_64/1@names:wrong")
    start_sound_hosts(cluster, platform="x86_64/1@names:right")
    assert not finishes_wrongly(cluster)


def outvoted_and_left_alone():
    start_sound_hosts(cluster := Cluster(), platform="x86_64/1@names:right")
    start_faulty_host(cluster, platform="x86_64/1@names:wrong")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5581: one against one is no dispute")
def test_one_that_errs_in_its_probe_finishes_no_run_beside_one_sound_host():
    start_faulty_host(cluster := Cluster(), platform="x86_64/1@names:wrong")
    start_sound_hosts(cluster, ["cedar-2"], platform="x86_64/1@names:right")
    assert not finishes_wrongly(cluster)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5593: a vote is kept only in memory")
def test_one_that_was_outvoted_yields_also_after_the_brokers_restart():
    cluster = outvoted_and_left_alone()
    for name in list(cluster.live()):
        cluster[name].kill()
        cluster[name].boot()
        cluster.run(15)
    cluster.hosts["cedar-2"].start()
    cluster.run(15)
    assert not finishes_wrongly(cluster)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5331: a lone host confirms itself")
def test_one_that_is_left_alone_finishes_no_run():
    start_faulty_host(cluster := Cluster())
    start_sound_hosts(cluster)
    for name in "cedar-2", "cedar-3":
        cluster.hosts[name].kill()
    cluster.after(60, cluster.hosts["cedar-2"].start)
    cluster.after(60, cluster.hosts["cedar-3"].start)
    assert not finishes_wrongly(cluster)
