"""A passing fault changes no more of a run than it must."""

from functools import partial

import pytest
from msgspec.structs import replace
from support import toys
from support.front import SUPPLIERS, Cluster, ring
from support.stepping import World

from convoy.master.placement.refusals import PATIENCE_S
from convoy.scenario.model.definition import Original
from convoy.wire.messages import requests as rq


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 279: it gets another after 5 s")
def test_a_run_that_has_not_begun_keeps_its_platform_through_a_short_absence():
    cluster = Cluster(hosts=0)
    for supplier in SUPPLIERS:
        cluster.start_host(f"{supplier}-1", replace(toys.interface(supplier), platform="first"))
    cluster.run(6)
    (host := cluster.hosts["birch-1"]).kill()
    runs = cluster.submit([ring()])
    for platform in "another", "first":
        host.kill()
        host.interface = replace(host.interface, platform=platform)
        host.start()
        cluster.run(15)
    cluster.finish(runs)
    groups = cluster.demand(rq.GetJob(runs[0])).job.plan.groups
    assert {unit.platform for group in groups for unit in group.spec.units} == {"first"}


def come_back_with(host, platform):
    host.kill()
    host.interface = replace(host.interface, platform=platform)
    host.start()


def stranded_reruns():
    cluster = Cluster(hosts=0)
    for supplier in SUPPLIERS:
        cluster.start_host(f"{supplier}-1", replace(toys.interface(supplier), platform="first"))
    cluster.run(6)
    (first,) = cluster.finish(cluster.submit([ring(3)]))
    (host := cluster.hosts["birch-1"]).kill()
    rerun = replace(ring(3), original=Original(first.id, "finished", 3))
    runs = cluster.submit([replace(rerun, name=f"r{number}") for number in range(4)])
    come_back_with(host, "another")
    return cluster, runs


def platforms_at_birch(cluster, runs):
    groups = [group for run in runs for group in cluster.demand(rq.GetJob(run)).job.plan.groups]
    return {group.spec.units[0].platform for group in groups if group.supplier == "birch"}


@pytest.mark.parametrize(("absent_s", "platform"), [(PATIENCE_S - 20, "first"), (PATIENCE_S + 30, "another")])
def test_reruns_wait_five_minutes_for_their_platform(absent_s, platform):  # bug 279
    cluster, runs = stranded_reruns()
    cluster.run(absent_s)
    come_back_with(cluster.hosts["birch-1"], "first")
    assert {each.state for each in cluster.finish(runs)} == {"finished"}
    assert platforms_at_birch(cluster, runs) == {platform}


def test_a_rerun_that_got_another_platform_fails_if_its_bits_differ(monkeypatch):
    cluster, runs = stranded_reruns()
    step = toys.Toy.step
    monkeypatch.setattr(toys.Toy, "step", lambda toy, k: step(toy, k + 1))
    cluster.run(PATIENCE_S + 30)
    for status in cluster.finish(runs):
        assert status.state == "failed" and "u0.x differs at step 1." in status.error
    assert platforms_at_birch(cluster, runs) == {"another"}


def test_two_absences_of_a_platform_are_counted_apart():  # bug 3444
    cluster, runs = stranded_reruns()
    cluster.hosts["ash-1"].kill()  # so that they cannot begin in between
    for platform, lasts_s in ("another", PATIENCE_S - 30), ("first", 10), ("another", 60), ("first", 0):
        come_back_with(cluster.hosts["birch-1"], platform)
        cluster.run(lasts_s)
        assert platforms_at_birch(cluster, runs) == {"first"}
    cluster.hosts["ash-1"].start()
    assert {each.state for each in cluster.finish(runs)} == {"finished"}
    assert platforms_at_birch(cluster, runs) == {"first"}


def test_a_later_wave_of_reruns_does_not_wait_afresh():
    world = World()
    world.supplier("birch", hosts=1)
    gone = [replace(toys.interface("birch"), platform="gone")]
    for limit_s in PATIENCE_S + 10, 1:
        log = world.submit(
            toys.ring(["birch"], 3), gone, original=Original("r", "finished", 3), bound_units=()
        )
        world.until(partial(world.masters.repinned, log.job.id), limit_s)


def test_a_takeover_rebuilds_no_unit_whose_own_step_has_failed():
    for moment in range(10):
        world = World()
        for supplier in SUPPLIERS:
            world.supplier(supplier)
        world.run(1)
        log = world.submit(toys.ring(SUPPLIERS, 100, error_at=50))
        while not world.traffic["Failed"]:
            world.run(0.01)
        world.run(0.05 * moment)
        world.fail_over()
        world.finish()
        assert (log.status().state, log.status().recoveries) == ("failed", [])
