"""A batch's groups start evenly spread, though its masters place them in the same instant."""

from collections import Counter

import pytest
from msgspec.structs import replace
from support import front, stepping, toys
from support.loaded import Loaded

from convoy.master.placement.dealing import Dealer
from convoy.scenario.resolve.resolver import resolve
from convoy.wire.formats.records import Job
from convoy.wire.messages.requests import GetJob

pytestmark = pytest.mark.usefixtures("one_copy_at_a_time")


def dealt(hosts, jobs):
    dealer = Dealer(hosts, 0.0)
    for job in jobs:
        dealer.add(job)
    for kind in dealer.kinds():
        dealer.deal(kind)
    return [
        replace(job, first_hosts=tuple(names)) for job, names in zip(jobs, dealer.first_hosts, strict=True)
    ]


def view(world):
    return world.masters.by_name["b0"].hosts


def rings(world, count, scouts=False):
    plan = resolve(toys.ring(["ash", "elm"], 10**6), [host.interface for host in world.hosts.values()])
    first, unix_s = len(world.logs), world.now_s + 1e9
    return [Job(f"run{first + n}", "batch", "korvath", plan, unix_s, scouts=scouts) for n in range(count)]


def start(world, jobs):
    """Gives how many of these runs start on each host of ash."""
    logs = [stepping.Log(world, job) for job in jobs]
    for log in logs:
        world.costs_s[log.job.id] = 1e-5
        world.logs.append(log)
        world.masters.lead(log.job, log.epoch, log, world.now_s)
    world.run(1)
    return Counter(world.host_of(log).name for log in logs)


def with_model(job, hosts, name, step_cost_s):
    """The job with another model at ash, which all its hosts then offer."""
    groups = list(job.plan.groups)
    ((index, group),) = ((at, group) for at, group in enumerate(groups) if group.supplier == "ash")
    (unit,) = group.spec.units
    for host in hosts.by_supplier["ash"]:
        host.models[name, unit.sha256] = replace(host.offered(unit), step_cost_s=step_cost_s)
    groups[index] = replace(group, spec=replace(group.spec, units=(replace(unit, model=name),)))
    return replace(job, plan=replace(job.plan, groups=tuple(groups)))


def at_ash(job):
    (name,) = (name for name in job.first_hosts if name.startswith("ash"))
    return name


@pytest.mark.parametrize("seed", range(3))
def test_many_masters_start_a_batch_evenly(seed):
    world = Loaded(seed, masters=12, hosts=6)
    assert set(start(world, dealt(view(world), rings(world, 24))).values()) == {4}


def test_a_second_batch_fills_up_what_the_first_has_left():
    world = Loaded(masters=4, hosts=3)
    first = start(world, dealt(view(world), rings(world, 4)))
    world.run(3)
    assert set((first + start(world, dealt(view(world), rings(world, 5)))).values()) == {3}


def test_the_costliest_groups_have_a_core_each_wherever_they_stand_in_the_batch():
    world = Loaded(hosts=6)
    hosts, costs = view(world), [("light", 2e-4)] * 8 + [("heavy", 1e-3)] * 4
    jobs = [with_model(job, hosts, *cost) for job, cost in zip(rings(world, 12), costs, strict=True)]
    names = [at_ash(job) for job in dealt(hosts, jobs)]
    assert len(set(names[8:])) == 4 and set(names[8:]).isdisjoint(names[:8])
    assert set(Counter(names[:8]).values()) == {4}


def test_a_host_is_dealt_groups_in_proportion_to_its_cores_and_none_if_it_is_slow():
    world = Loaded(hosts=2)
    world.add_host(cores=4.0)
    world.run(2)
    view(world)["ash-2"].slow_until_s = float("inf")
    assert Counter(map(at_ash, dealt(view(world), rings(world, 20)))) == {"ash-1": 4, "ash-3": 16}


def test_a_run_starts_elsewhere_if_the_host_that_it_was_dealt_takes_no_more():
    world = Loaded(hosts=2)
    jobs = dealt(view(world), rings(world, 4))
    world.ash[0].agent.draining = True
    world.run(1)
    assert start(world, jobs) == {"ash-2": 4}


def test_a_run_that_has_waited_long_goes_to_the_emptiest_host():
    world = Loaded(masters=1, hosts=1)
    jobs = dealt(view(world), rings(world, 4))
    world.add_host()
    world.run(61)
    assert start(world, jobs) == {"ash-1": 2, "ash-2": 2}


def test_a_submitted_batch_starts_on_the_hosts_that_it_was_dealt():
    cluster = front.Cluster(hosts=4)
    runs = cluster.submit([front.ring(10**6)] * 8)
    cluster.run(2)
    used = Counter()
    for run, status in zip(runs, cluster.status(runs), strict=True):
        hosts = {unit.host for unit in status.units.values()}
        assert hosts == set(cluster.demand(GetJob(run)).job.first_hosts)
        used.update(hosts)
    assert set(used.values()) == {2}
