"""The rule for placing replicas in sites, and what an operator does and learns about them."""

from collections import Counter
from itertools import combinations
from random import Random

import msgspec
import pytest
from sim.disk import Image
from support.front import OPERATOR, Cluster, ring
from support.restores import back_up, cut, reboot

from convoy.broker.base.topology import Topology
from convoy.broker.cluster.addresses import Addresses
from convoy.broker.directory.entries import AnyEntry, BrokerAdded, Location
from convoy.broker.upkeep import rereplication
from convoy.cli.admin import broker
from convoy.errors import Refused
from convoy.log.model import DIRECTORY
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.messages.receipts import Receipts

THREE = {"b1": "x", "b2": "x", "b3": "y", "b4": "y", "b5": "z", "b6": "z"}


def with_sites(sites, replicas=3, **options):
    return Cluster(brokers=len(sites), replicas=replicas, sites=sites, **options)


def finished(cluster, count):
    runs = cluster.submit([ring(2)] * count)
    assert {status.state for status in cluster.finish(runs)} == {"finished"}
    return runs


def survives(cluster):
    return cluster.demand(rq.GetBrokers(survival=True), who=OPERATOR).survives


def spreads(cluster):
    """The sites of each log's members."""
    return {
        "".join(sorted(each.broker.cluster.directory.brokers[name].site for name in each.logs.members(log)))
        for each in map(cluster.__getitem__, cluster.live())
        for log in each.logs.names()
    }


def kill(cluster, *names):
    for name in names:
        cluster[name].kill()
    cluster.run(3)


def test_the_rule_is_kept_whenever_any_choice_of_members_keeps_it():
    random, outcomes = Random(1), Counter()
    for _ in range(1500):
        replicas = random.choice([1, 3, 5])
        site_of = {
            f"m{n}": random.choice("wxyz"[: random.randint(1, 4)]) for n in range(random.randint(5, 7))
        }
        machines = {f"b{n}": each for n, each in enumerate([*site_of, *random.choices(list(site_of), k=2)])}
        sites = {name: site_of[machine] for name, machine in machines.items()}

        def is_right(members, machines=machines, sites=sites, replicas=replicas):
            counts, all_sites = Counter(sites[name] for name in members), len({*sites.values()})
            spread = 2 * max(counts.values()) < replicas if all_sites >= 3 else len(counts) == all_sites
            return spread and len({machines[name] for name in members}) == replicas

        topology, possible = (
            Topology(machines, sites, replicas),
            any(map(is_right, combinations(sites, replicas))),
        )
        assert (topology.problem() is None) == possible
        order = random.sample(list(sites), len(sites))
        assert is_right(topology.fill(order[:1], order)) == possible
        outcomes[replicas, possible] += 1
    assert min(outcomes[5, False], outcomes[5, True], outcomes[1, False]) > 20


def test_a_cluster_gains_sites_and_promises_nothing_until_its_logs_have_moved():
    cluster = Cluster(brokers=6)
    runs = finished(cluster, 12)
    assert "It has no sites" in survives(cluster).sentences()[1]
    cluster.demand(admin.SetSites(THREE), who=OPERATOR)
    logs = {log: cluster[name].logs.members(log) for name in THREE for log in cluster[name].logs.names()}
    said = survives(cluster)
    assert said.logs_to_move == sum(len({THREE[name] for name in each}) < 3 for each in logs.values()) > 1
    assert not said.sites["x"] and "any one site" not in said.sentences()[0]
    cluster.run(10)
    assert survives(cluster).sentences() == [
        "The cluster survives the loss of any one site, or of any one machine."
    ]
    assert spreads(cluster) == {"xyz"}
    kill(cluster, "b1", "b2")
    assert all(cluster.rows(run) for run in runs)
    assert survives(cluster).sentences()[0].startswith("With b1, b2 not up, the cluster may not survive")


@pytest.mark.parametrize("disks", ["empty", "old"])
def test_a_site_that_once_had_majorities_returns_without_its_data_and_halts_nothing(disks):
    cluster = Cluster(brokers=6)
    runs = finished(cluster, 12)
    backups = {
        name: cluster[name].disk.platter.copy() if disks == "old" else Image() for name in ("b1", "b2")
    }
    cluster.demand(admin.SetSites(THREE), who=OPERATOR)
    cluster.run(10)
    kill(cluster, *backups)
    cluster.network.cut(list(backups), ["b3", "b4", "b5", "b6"])  # they hear each other before the far sites
    for name, image in backups.items():
        cluster[name].disk.swap(image)
        cluster[name].boot()
    cluster.run(1.5)
    cluster.network.heal()
    cluster.run(15)
    assert {cluster[name].broker.state for name in THREE} == {"up"}
    assert all(survives(cluster).sites.values()) and all(cluster.rows(run, "b1") for run in runs)


@pytest.mark.parametrize("rebooted", [[], ["b3"]])
def test_a_loss_counts_though_the_broker_that_showed_it_falls_silent(rebooted):
    cluster = Cluster(1, brokers=6)
    [run] = cluster.submit([ring(100_000)])
    cluster.run(1)
    cluster[cluster.status([run])[0].master].logs.change_members(run, ["b4", "b5", "b6"])
    cluster.run(3)
    backup = cluster["b4"].disk.platter.copy()
    kill(cluster, "b6")  # so only b4 and b5 save the next rows
    cut(cluster, cluster.hosts)
    cluster.network.cut(["b4"], ["b5"])
    reboot(cluster, ["b4", "b5"], {"b4": backup, "b5": Image()})
    cluster.run(0.8)
    cluster.network.heal()
    cluster.run(1.2)
    cluster["b4"].kill()
    reboot(cluster, rebooted)  # a new life voids every answer
    cluster.run(5)
    assert any("b4 and b5 came back" in evidence for evidence in cluster["b5"].logs.losses)
    for name in "b6", "b4":
        cluster[name].boot()
        cluster.run(10)
        assert not any(cluster[each].logs.leads(run) for each in cluster.live())


def test_a_site_that_is_being_retired_is_vital_while_it_has_a_majority():
    cluster = with_sites("xxyyyy")
    cluster.demand(admin.SetSites({"b4": "w", "b5": "z"}), who=OPERATOR)
    cluster.demand(admin.RetireSite("x"), who=OPERATOR)
    said = survives(cluster)
    assert ("b1", "b2", "b3") in cluster["b3"].logs.member_sets(DIRECTORY)
    assert "any one site" not in said.sentences()[0] and not said.sites["x"]


def with_a_rebuilt_site_that_is_cut_off(founders, seed=0, has_run=False):
    cluster, first = Cluster(brokers=founders, seed=seed), ["b1", "b2", "b3"]
    for name in ["b4", "b5"][founders - 3 :]:
        cluster.demand(admin.AddBroker(name, f"{name}:443"), who=OPERATOR)
        cluster.start_machine(name)
    runs = finished(cluster, 3)
    cluster.demand(admin.SetSites(dict(zip(cluster.machines, "xxxyz", strict=True))), who=OPERATOR)
    cluster.run(10)
    kill(cluster, *first)
    cluster.network.cut(first, ["b4", "b5"])
    for host in cluster.hosts.values():
        host.blocked = set(first)
    for name in first:
        cluster[name].disk.swap(Image())
        cluster[name].disk.lose_power()
        cluster[name].disk.has_run = has_run
        cluster[name].boot()
    cluster.run(10)
    return cluster, runs


def test_a_rebuilt_site_that_cannot_reach_the_other_founders_founds_no_second_directory():
    cluster, runs = with_a_rebuilt_site_that_is_cut_off(5)
    assert "waiting for b4, b5" in str(cluster.ask(rq.GetBrokers(current=True), "b1", OPERATOR))
    cluster.network.heal()
    cluster.run(15)
    assert all(cluster.rows(run, "b1") for run in runs)


@pytest.mark.parametrize("rebooted", [[], ["b4", "b5"]])
def test_a_second_founding_from_outdated_files_halts_itself_and_nobody_else(rebooted):  # bugs 760, 761
    cluster, runs = with_a_rebuilt_site_that_is_cut_off(3)
    cluster.demand(admin.SetSites({"b1": "p", "b2": "q", "b3": "r"}), "b1", OPERATOR)  # a use
    receipt = cluster["b1"].broker.receipts.for_clients()
    reboot(cluster, rebooted)
    heal(cluster)
    cluster["b4"].broker.receipts.check(Receipts([receipt]))
    cluster.run(15)
    assert not cluster.ask(rq.GetJob(runs[0]), "b1").refused  # so it does not call the run unknown
    assert all(cluster[name].logs.losses for name in ("b1", "b2", "b3"))
    assert not any(cluster[name].logs.losses for name in ("b4", "b5"))
    assert rebooted or cluster.rows(runs[0], "b4")
    for name in "b1", "b2", "b3":
        cluster[name].kill(empty_disk=True)
    for name in "b1", "b2", "b3":
        cluster[name].boot()
    cluster.run(30)
    assert all(cluster.rows(run, "b1") for run in runs)


def heal(cluster):
    cluster.network.heal()
    for host in cluster.hosts.values():
        host.blocked = set()


@pytest.mark.parametrize("seed", range(5))
def test_rebuilt_founders_that_have_run_found_nothing_and_serve_once_they_are_heard(seed):  # bug 760
    cluster, runs = with_a_rebuilt_site_that_is_cut_off(3, seed, has_run=True)
    assert not cluster.ask(rq.GetJob(runs[0]), "b1").refused and not cluster["b1"].logs.origin.founding
    heal(cluster)
    cluster.run(30)
    assert all(cluster.rows(run, "b1") for run in runs)


def with_backups_from_before_two_sites(seed):
    cluster = Cluster(seed)
    runs, backups = finished(cluster, 1), back_up(cluster)
    for name in "b4", "b5":
        cluster.demand(admin.AddBroker(name, f"{name}:443"), who=OPERATOR)
        cluster.start_machine(name)
    cluster.demand(admin.SetSites(dict(zip(cluster.machines, "xxxyz", strict=True))), who=OPERATOR)
    cluster.run(10)
    runs += finished(cluster, 1)
    return cluster, runs, backups


@pytest.mark.parametrize("late", [["b3"], ["b2", "b3"]])
@pytest.mark.parametrize("seed", range(3))
def test_a_site_on_early_backups_catches_up_though_some_of_it_hears_the_others_late(late, seed):  # bug 3191
    cluster, runs, backups = with_backups_from_before_two_sites(seed)
    cluster.network.cut(late, ["b4", "b5"])
    reboot(cluster, list(backups), backups)
    cluster.run(1.5)
    cluster.network.heal()
    cluster.run(30)
    assert not any(machine.logs.losses for machine in cluster.machines.values())
    assert all(cluster.rows(run, "b1") for run in runs)


def restore_and_cut_off(cluster, backups, seconds):
    cluster.network.cut(list(backups), ["b4", "b5"])
    reboot(cluster, list(backups), backups)
    cluster.run(seconds)


@pytest.mark.parametrize("hosts_are_late", [False, True])
@pytest.mark.parametrize("first_call_s", [0, 1])
@pytest.mark.parametrize("seed", range(3))
def test_a_site_on_early_backups_notes_no_loss_before_the_others_have_called(
    seed, first_call_s, hosts_are_late
):  # bug 3500
    cluster, runs, backups = with_backups_from_before_two_sites(seed)
    for host in cluster.hosts.values():
        host.blocked = set(backups) if hosts_are_late else set()
    restore_and_cut_off(cluster, backups, first_call_s)
    cluster.network.heal()
    for host in cluster.hosts.values():
        host.blocked = set()
    cluster.run(30)
    assert not [loss for machine in cluster.machines.values() for loss in machine.logs.losses]
    assert all(cluster.rows(run, "b1") for run in runs)


@pytest.mark.parametrize("seed", range(3))
def test_but_it_halts_if_those_never_call_again(seed):
    cluster, _, backups = with_backups_from_before_two_sites(seed)
    restore_and_cut_off(cluster, backups, 0)
    cluster.until(lambda: all(cluster[name].logs.losses for name in backups))
    assert all(cluster[name].logs.is_unvouched for name in backups)


def test_a_new_cluster_names_the_founder_that_it_waits_for(monkeypatch):
    start = Cluster.start_machine
    monkeypatch.setattr(Cluster, "start_machine", lambda cluster, name: name == "b4" or start(cluster, name))
    cluster = Cluster(brokers=4)
    assert "waiting for b4" in cluster.ask(rq.GetStatus([]), "b1").text
    start(cluster, "b4")
    cluster.run(5)
    finished(cluster, 1)


def test_repair_gives_no_site_a_majority_until_the_lost_one_is_retired(monkeypatch):
    monkeypatch.setattr(rereplication, "_LOST_S", 3.0)
    cluster = with_sites("xxyyzz")
    runs = finished(cluster, 6)
    kill(cluster, "b5")
    cluster.until(lambda: cluster["b6"].runs() == set(runs))
    kill(cluster, "b6")
    finished(cluster, 6)
    cluster.run(15)
    assert spreads(cluster) == {"xyz"}
    assert "only x and y left" in cluster.demand(admin.RetireSite("z"), who=OPERATOR).text
    cluster.until(lambda: cluster["b1"].broker.cluster.directory.removed == {"b5", "b6"})
    assert spreads(cluster) == {"xxy", "xyy"}
    assert (survives(cluster).machines, survives(cluster).sites) == (1, {"x": False, "y": False})


def test_a_fourth_site_takes_the_place_of_a_lost_one(monkeypatch):
    monkeypatch.setattr(rereplication, "_LOST_S", 5.0)
    cluster = with_sites("wxyz")
    finished(cluster, 6)
    kill(cluster, "b1")
    assert not survives(cluster).sites["x"]
    cluster.run(15)
    assert spreads(cluster) == {"xyz"} and all(survives(cluster).sites.values())


def test_while_a_site_is_down_new_runs_avoid_a_broker_that_has_rebooted_since():
    cluster = with_sites("xxyyzz", witness=False)
    finished(cluster, 1)
    kill(cluster, "b5", "b6", "b2")
    cluster["b2"].boot()
    cluster.run(8)
    assert cluster["b2"].broker.state == "starting"
    finished(cluster, 12)


def test_runs_that_are_handed_to_a_new_broker_stay_in_all_sites():
    cluster = with_sites("xyz")
    cluster.submit([ring(100_000)] * 12)
    cluster.demand(admin.AddBroker("b4", "b4:443", "b4", site="x"), who=OPERATOR)
    cluster.start_machine("b4")
    cluster.until(lambda: "b4" in cluster["b4"].broker.cluster.directory.brokers)
    cluster.until(lambda: spreads(cluster) - {""} != {"xyz"} or cluster.masters()["b4"] >= 3)
    assert spreads(cluster) == {"xyz"}


def test_of_two_sites_the_one_with_the_directory_goes_on_once_the_other_is_given_up():
    cluster = with_sites("xxxyyy")
    runs = finished(cluster, 12)
    assert spreads(cluster) == {"xxy", "xyy"} and cluster["b1"].logs.members(DIRECTORY) == ("b1", "b2", "b4")
    cluster.run(1)
    kill(cluster, "b4", "b5", "b6")
    cluster.run(4)
    assert "refuses b4, b5, b6" in cluster.demand(admin.GiveUp(["y"], True), who=OPERATOR).text
    cluster.run(20)
    assert {status.state for status in cluster.status(runs)} == {"finished"} and spreads(cluster) == {"xxx"}


@pytest.mark.parametrize(
    ("sites", "request_", "words"),
    [
        ("", admin.SetSites({"b1": "x"}), "none is given for b2, b3"),
        ("", admin.SetSites({"b11": "x"}), 'did you mean "b1"'),
        ("", admin.SetSites({"b1": "x y"}), "not a valid name"),
        ("", admin.AddBroker("b9", "b9:1", site="x"), "convoy broker sites"),
        ("xxxyyz", admin.AddBroker("b9", "b9:1"), "with --site"),
        ("xxxyyz", admin.AddBroker("b9", "b1:1", site="y"), "b1 cannot be in both x and y"),
        ("xxxxxy", admin.AddBroker("b9", "b9:1", site="z"), "room for 4 only"),
        ("xxxyyz", admin.RemoveBroker("b4"), "room for 4 only"),
        ("xxxyyz", admin.AddBroker("b9", "b9:1", site="x", replaces="b4"), "room for 4 only"),
        ("xxxyyz", admin.SetSites({"b4": "x"}), "room for 4 only"),
        ("xxxyyz", admin.RetireSite("y"), "too few brokers or machines"),
        ("xxxyyz", admin.RetireSite("w"), "choose from x, y, z"),
    ],
)
def test_a_change_that_would_break_the_rule_is_refused(sites, request_, words):
    assert words in Cluster(brokers=6, replicas=5, sites=sites).refusal(request_, who=OPERATOR)


def test_a_new_broker_is_in_the_site_of_its_machine():
    assert "b2 in the site y" in with_sites("xyz").demand(admin.AddBroker("b4", "b2:1"), who=OPERATOR).text


@pytest.mark.parametrize("groups", [["x"], ["=b1"], ["x=b1,"], ["x=b1", "y=b1"]])
def test_the_command_refuses_what_it_cannot_read(groups):
    with pytest.raises(Refused, match=r"not of the form|two sites"):
        broker.sites(groups)


def test_a_broker_does_not_start_if_sites_in_its_file_would_found_another_directory():
    cluster = Cluster(brokers=6)
    cluster["b6"].kill()
    cluster.founders = {name: Location(f"{name}:443", name, site=site) for name, site in THREE.items()}
    with pytest.raises(Refused, match=r"founded by b1, b2, b3.*b1, b3, b5.*convoy broker sites"):
        cluster["b6"].boot()


def test_a_broker_that_was_stored_before_there_were_sites_is_read():
    stored = {"type": "BrokerAdded", "name": "b4", "site": {"address": "b4:1", "machine": "m"}}
    assert msgspec.convert(stored, AnyEntry) == BrokerAdded("b4", Location("b4:1", "m"))


def test_heartbeats_without_news_merge_no_lists_of_addresses(monkeypatch):
    cluster, merges = Cluster(), []
    monkeypatch.setattr(Addresses, "others", lambda addresses: merges.append(addresses))
    cluster.run(2)
    assert not merges
