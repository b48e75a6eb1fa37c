"""What a run costs the brokers does not grow with their number, or with the hosts'. Nor is it less safe."""

from collections import Counter, defaultdict
from random import Random
from statistics import mean
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from sim.system.story import Story
from support import counted, toys
from support.front import SUPPLIERS, Cluster

from convoy.broker.admission import admitter
from convoy.broker.base.replica_placement import Placer
from convoy.broker.base.topology import Topology
from convoy.errors import Refused, Unavailable
from convoy.log.model import DIRECTORY


def cost(brokers, hosts):
    return counted.cost_of_a_run(brokers, hosts, seconds=1.2)


def mean_cost(brokers, hosts):
    """Of three seeds, as one's messages are out by up to a tenth (bug 2101). Lines are slow to count."""
    first = cost(brokers, hosts)
    more = [counted.cost_of_a_run(brokers, hosts, seconds=1.2, seed=n, with_lines=False) for n in (1, 2)]
    return first | {what: mean(each[what] for each in [first, *more]) for what in first.keys() - {"lines"}}


def test_twice_the_brokers_do_about_the_same_for_a_run():
    few, many = mean_cost(12, 4), mean_cost(24, 4)
    assert {what: ratio for what in few if (ratio := many[what] / few[what]) > 1.15} == {}


def test_four_times_the_hosts_add_only_their_heartbeats():
    assert cost(3, 136)["lines"] < 1.25 * cost(3, 34)["lines"]


@pytest.mark.parametrize("has_early_copies", [True, False])
def test_a_broker_with_many_runs_does_less_for_each_and_still_mends_a_lost_link_at_once(
    monkeypatch, request, has_early_copies
):
    def lines(many_runs, loan_s=0.0):
        """Of the same stretch of the same runs."""
        monkeypatch.setattr("convoy.master.surroundings._MANY_RUNS", many_runs)
        monkeypatch.setattr("convoy.master.surroundings._LOAN_S_A_RUN", loan_s)
        cluster = counted.Cluster(3, 4)
        cluster.run(3)
        cluster.submit([replace(toys.ring(SUPPLIERS, 100), name=f"case {n}") for n in range(30)])
        cluster.run(3.2)
        return cluster, cluster.count(1.2)["lines"]

    if not has_early_copies:
        request.getfixturevalue("one_copy_at_a_time")
    (_, usual), (many, fewer), (lending, fewest) = lines(11), lines(10), lines(10, loan_s=1.0)
    assert 0.95 * usual > fewer > fewest
    for cluster in many, lending:
        host = cluster.hosts["ash-1"]
        host.hang_up()
        cluster.until(lambda host=host: host.links)
        cluster.run(0.2 + host.round_trip_s)
        assert host.agent.copies and all(copy.master for copy in host.agent.copies.values())


@pytest.mark.parametrize("seed", range(3))
def test_runs_that_are_seldom_reviewed_survive_every_fault(seed, monkeypatch):
    monkeypatch.setattr("convoy.master.surroundings._MANY_RUNS", 0)
    Story(seed).run()


def test_the_directorys_master_gets_no_runs_among_many_brokers(monkeypatch):
    monkeypatch.setattr("convoy.broker.cluster.context._SPARED_FROM_BROKERS", 5)
    cluster = Cluster(brokers=5)
    cluster.submit([replace(toys.ring(SUPPLIERS, 1000), name=f"case {n}") for n in range(20)])
    cluster.run(10)
    masters = cluster.masters()
    assert masters.pop(cluster["b1"].logs.master(DIRECTORY)) == 0 and set(masters.values()) == {5}


def placer(topology, down=(), full=()):
    live = {name: 0 for name in topology.machines if name not in down}
    beats = dict.fromkeys(live, SimpleNamespace(trips_ms={}, lag_s=0.0))
    return Placer(
        topology, live, live, beats, {m: 10**9 * (m not in full) for m in topology.machines.values()}
    )


def topology_of(sizes, sites, replicas=3):
    """`sizes` has each machine's number of brokers."""
    machines = {f"b{machine}.{n}": machine for machine, size in enumerate(sizes) for n in range(size)}
    site_of = {name: f"s{machine % sites}" if sites else None for name, machine in machines.items()}
    return Topology({name: f"m{machine}" for name, machine in machines.items()}, site_of, replicas)


@pytest.mark.parametrize("lost_site", [None, "s1"])
def test_each_of_96_brokers_leads_its_share_and_has_logs_with_eight_others(lost_site):
    topology = topology_of([8] * 12, 3)
    down = [name for name, site in topology.sites.items() if site == lost_site]
    place, partners, masters = placer(topology, down).place, defaultdict(set), Counter()
    for number in range(50 * (96 - len(down))):
        master, *others = place(str(number), 1)
        masters[master] += 1
        partners[master].update(others)
    assert set(masters.values()) == {50} and set(map(len, partners.values())) == {8}


def test_replicas_are_as_far_apart_and_as_many_are_up_as_without_teams():
    def outcomes(topology):
        place = placer(topology, down, full).place
        try:
            placed = [place(str(number), 1) for number in range(12)]
        except (Refused, Unavailable):
            return None
        return {
            (len(each), len({topology.machines[n] for n in each}), len({*each} - down)) for each in placed
        }

    for seed in range(300):
        random = Random(seed)
        sizes = [random.choice([1, 2, 8, 30]) for _ in range(random.randint(3, 9))]
        shape = sizes, random.choice([0, 2, 3]), random.choice([3, 5])
        with_teams, without = topology_of(*shape), topology_of(*shape)
        without.teams = [list(without.machines)]
        dead, full = (f"m{random.randrange(12)}" for _ in range(2))
        down = {
            name for name, machine in without.machines.items() if machine == dead or random.random() < 0.2
        }
        full = [full]
        if expected := outcomes(without):
            assert min(outcomes(with_teams)) >= min(expected), seed


def test_drawn_hosts_share_a_batch_and_leave_out_those_that_drain_or_are_full(
    monkeypatch, one_copy_at_a_time
):
    for limit in "_LEAST_AT_ONCE", "_MOST_AT_ONCE":
        monkeypatch.setattr(f"convoy.broker.submit.submission.{limit}", 0)
    cluster = Cluster(hosts=18)
    cluster.start_host("ash-small", toys.interface("ash"), memory_bytes=1)
    cluster.hosts["ash-1"].agent.draining = True
    for number in range(2, 19):  # so that a draw finds too few
        cluster.hosts[f"birch-{number}"].agent.draining = True
    asked = []
    for name in "ash-1", "ash-small":
        cluster.hosts[name].agent._reserve = lambda broker, place: asked.append(place)
    cluster.run(4)
    scenarios = [replace(toys.ring(SUPPLIERS, 60, x0=n), name=f"case {n}") for n in range(68)]
    runs = cluster.submit(scenarios)
    cluster.run(2.5)
    copies = {name: len(host.agent.copies) for name, host in cluster.hosts.items()}
    assert copies["birch-1"] == 68 and not asked
    assert all(2 <= copies[f"ash-{number}"] <= 6 for number in range(2, 19))
    assert {status.state for status in cluster.finish(runs)} == {"finished"}
    assert [cluster.rows(run) for run in runs] == [toys.lockstep(scenario) for scenario in scenarios]


def test_a_broker_that_answers_slowly_does_not_shrink_the_queue_of_admitted_runs(monkeypatch):  # bug 5541
    async def late(cluster, held, question, answer=admitter.answer):
        await cluster.tasks.sleep(0.9 * (cluster.name == "b3"))
        return await answer(cluster, held, question)

    monkeypatch.setattr(admitter, "answer", late)
    monkeypatch.setattr(admitter, "QUEUE_RUNS", 4)
    for limit in "_LEAST_AT_ONCE", "_MOST_AT_ONCE":
        monkeypatch.setattr(f"convoy.broker.submit.submission.{limit}", 0)
    cluster = counted.Cluster(3, 4)
    cluster.run(3)
    cluster.submit([replace(toys.ring(SUPPLIERS, 3), name=f"case {n}") for n in range(1000)])
    cluster.run(12)
    assert cluster.count(12, with_lines=False)["runs"] > 100, "the least queue gives about 36"
