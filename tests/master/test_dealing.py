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


def dealt(hosts, jobs, masters=1):
    """The masters take the runs in turn, as those of `Loaded` do."""
    dealer = Dealer(hosts, 0.0)
    for job in jobs:
        dealer.add(job)
    for kind in dealer.kinds():
        dealer.deal(kind, [f"b{number % masters}" for number in range(len(jobs))])
    return [
        replace(job, first_hosts=tuple(firsts), second_hosts=tuple(seconds))
        for job, firsts, seconds in zip(jobs, dealer.first_hosts, dealer.second_hosts, strict=True)
    ]


def copy_counts(world):
    world.run(3)
    return [len(host.agent.copies) for host in world.ash]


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
    assert set(start(world, dealt(view(world), rings(world, 24), 12)).values()) == {4}
    assert max(counts := copy_counts(world)) <= 9 and sum(counts) == 48


@pytest.mark.parametrize(("masters", "hosts"), [(8, 8), (3, 10), (12, 5)])
def test_runs_that_share_a_master_share_hosts_but_a_hosts_partners_are_spread(masters, hosts):
    world = Loaded(masters=1, hosts=hosts)
    jobs = dealt(view(world), rings(world, 400), masters)
    assert len({(number % masters, at_ash(job)) for number, job in enumerate(jobs)}) < masters + hosts
    pairs = [pair for job in jobs for pair in zip(job.first_hosts, job.second_hosts, strict=True)]
    pairs = [(first, second) for first, second in pairs if first.startswith("ash")]
    assert all(first != second for first, second in pairs) and len(set(pairs)) > 0.9 * hosts * (hosts - 1)
    counts = Counter(name for pair in pairs for name in pair).values()
    assert max(counts) - min(counts) <= 2


def test_a_second_batch_fills_up_what_the_first_has_left():
    world = Loaded(masters=4, hosts=3)
    start(world, dealt(view(world), rings(world, 4)))
    world.run(3)
    start(world, dealt(view(world), rings(world, 5)))
    assert max(counts := copy_counts(world)) <= 7 and sum(counts) == 18


def test_the_costliest_groups_have_a_core_each_wherever_they_stand_in_the_batch():
    world = Loaded(hosts=6)
    hosts, costs = view(world), [("light", 2e-4)] * 10 + [("heavy", 1e-2)] * 2
    jobs = [with_model(job, hosts, *cost) for job, cost in zip(rings(world, 12), costs, strict=True)]
    used = [{n for n in job.first_hosts + job.second_hosts if "ash" in n} for job in dealt(hosts, jobs)]
    assert len(heavy := used[10] | used[11]) == 4 and all(each.isdisjoint(heavy) for each in used[:10])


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


def late_start(world, leaders, count):
    """Runs of a large batch that nobody has dealt. Gives the working copies at ash, by broker and host."""
    brokers, links = world.masters.by_name, Counter()
    for name, masters in brokers.items():
        masters.hosts.homes.review(name, brokers)
    for number, job in enumerate(rings(world, count)):
        log, masters = stepping.Log(world, replace(job, batch_runs=1000)), leaders[number % len(leaders)]
        world.costs_s[job.id], world.masters._of[job.id] = 1e-5, brokers[masters]
        brokers[masters].lead(log.job, log.epoch, log, world.now_s)
        world.run(0.05)
    world.run(4)
    for name, masters in brokers.items():
        working = (copy.host for copy in masters._copies.values() if copy is copy.slot.working)
        links.update((name, host.name) for host in working if host.supplier == "ash")
    assert links.total() == count
    return links


@pytest.mark.parametrize(("masters", "hosts"), [(6, 3), (3, 4), (6, 18)])
def test_runs_that_start_late_share_few_hosts_with_their_masters_others(masters, hosts):
    world = Loaded(masters=masters, hosts=hosts, round_trip_s=0.3)
    links = late_start(world, list(world.masters.by_name), 72)
    assert len(links) < masters + hosts
    assert max(counts := copy_counts(world)) <= 1.2 * min(counts) + 4


def test_a_broker_that_leads_all_runs_fills_other_hosts_too():
    world = Loaded(masters=3, hosts=3, cores=0.2, round_trip_s=0.3)
    late_start(world, ["b0"], 72)
    assert max(counts := copy_counts(world)) <= 1.5 * min(counts)
