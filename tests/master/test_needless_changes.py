"""A passing fault changes no more of a run than it must."""

import pytest
from msgspec.structs import replace
from support import toys
from support.front import SUPPLIERS, Cluster, ring
from support.stepping import World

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


def test_a_takeover_rebuilds_no_unit_whose_own_step_has_failed(late_second_copies):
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
