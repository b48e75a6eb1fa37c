"""Hosts that have left, and short-lived ones, are not waited for."""

import json
import subprocess
import sys

from support import toys
from support.front import OPERATOR, ring
from support.lab import Y
from support.restores import ANYTHING, cut, reboot, with_known_hosts
from support.waiting import until

from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.messages.access_policy import Statement, Terms
from convoy.wire.messages.leaving import Leave
from convoy.wire.trust.revocation import Holder

TOKEN = "a" * 64


def enrol(cluster, count, lapse_s=None, terms=ANYTHING):
    """More hosts of ash, by name, with the credentials of each."""
    cluster.demand(admin.Invite(TOKEN, "host", "ash", cluster.unix_s + 1e6, 9, lapse_s), who=OPERATOR)
    holders = {}
    for name in (f"new-{number}" for number in range(count)):
        outcome = cluster["b1"].broker.redeem(TOKEN, name, name, ())
        cluster.until(lambda outcome=outcome: outcome.done)
        holders[name] = outcome.value
        cluster.start_host(name, toys.interface("ash"))
        cluster.hosts[name].agent.statement = Statement(1, {"toy": terms}, files=())
        cluster.hosts[name].agent.offer()
    cluster.run(3)
    return holders


def leave(cluster, name):
    cut(cluster, [name])
    cluster["b2"].broker.from_host(cluster.hosts[name].identity, Leave(), cluster.now_s)
    cluster.run(7)


def members(cluster):
    return {each.name for each in cluster.demand(admin.GetMembers(), who=OPERATOR).members}


def serves_after_a_reboot(cluster, run):
    reboot(cluster, list(cluster.machines))
    cluster.run(10)
    served = isinstance(cluster.ask(rq.GetStatus([run])), rq.Statuses)
    assert {each.broker.health for each in cluster.machines.values()} == {"up" if served else "in doubt"}
    return served


def test_stopped_hosts_lock_customers_out_after_a_reboot_only_until_they_have_left():
    cluster, run = with_known_hosts()
    names = list(enrol(cluster, 5))
    cut(cluster, names)
    assert not serves_after_a_reboot(cluster, run)
    cut(cluster, names, False)
    cluster.run(5)
    for name in names:
        leave(cluster, name)
    assert members(cluster).isdisjoint(names)
    assert {host.name for host in cluster.demand(rq.GetHosts()).hosts}.isdisjoint(names)
    assert serves_after_a_reboot(cluster, run)


def test_a_deployed_host_that_has_left_returns_by_dialling_and_not_with_a_brokers_restart():  # bug 1280
    cluster, _ = with_known_hosts()
    issued = [Holder("host", "ash", "ash-1", "key", 0.0)]
    cluster["b1"].broker.membership.expect(issued)
    cluster.run(1)
    leave(cluster, "ash-1")
    reboot(cluster, ["b3"])
    cluster["b3"].broker.membership.expect(issued)  # as from issued.pem, before it has read the directory
    cluster.run(10)
    assert "ash-1" not in members(cluster)
    cluster["b3"].broker.membership.meet(issued[0])
    cluster.run(3)
    assert "ash-1" in members(cluster)


def test_what_a_host_has_closed_stays_closed_when_it_leaves():
    cluster, _ = with_known_hosts()
    (name,) = enrol(cluster, 1, terms=Terms())
    leave(cluster, name)
    assert "unknown model" in cluster.refusal(cluster.submission([ring(2)]))


def test_short_lived_hosts_are_never_waited_for_and_lapse_only_while_unheard_and_may_return():
    cluster, run = with_known_hosts()
    holders = enrol(cluster, 6, lapse_s=40)
    stays, *gone = holders
    cut(cluster, gone)
    assert serves_after_a_reboot(cluster, run) and members(cluster) >= holders.keys()
    cluster.run(45)
    assert members(cluster) & holders.keys() == {stays}
    cluster["b3"].broker.membership.meet(holders[gone[0]])
    cut(cluster, gone[:1], False)
    cluster.run(7)
    directory = cluster["b1"].broker.cluster.directory
    assert directory.suppliers.statements["ash"].keys() & holders.keys() == {stays, gone[0]}
    assert directory.identities.uses_left(TOKEN) == 3
    cluster.demand(admin.Revoke("ash", gone[1]), who=OPERATOR)
    cluster.run(1)
    assert directory.identities.is_revoked(holders[gone[1]]) and not directory.identities.uses_left(TOKEN)


def test_a_host_joins_for_a_while_and_another_leaves_as_the_manual_says(lab):
    def operator(*words):
        return json.loads(lab.convoy(*words, "--json", "--profile", lab.dir / "operator.toml").stdout)

    def hosts():
        return {m["name"]: m["short_lived"] for m in operator("members")["members"] if m["role"] == "host"}

    lab.fmu("m", [Y], step="R[2] = t;")
    lab.up(hosts=2)
    text = operator("invite", "host", "s", "--lapse", 0.05)["invitation"]
    joining = (
        f"host --invitation {text} --models models/s --customers * --scouts --broker-network 127.0.0.0/8"
    )
    with subprocess.Popen([sys.executable, "-m", "convoy", *joining.split()], cwd=lab.folder) as agent:
        try:
            until(lambda: sum(host["connected"] for host in operator("hosts")["hosts"]) == 3, 60)
            assert sorted(hosts().values()) == [False, False, True]
        finally:
            agent.terminate()
    leaving = "host", "leave", "--config", lab.dir / "nodes/s-2/host.toml"
    assert "is running" in lab.convoy(*leaving).stderr
    lab.fleet("kill", "s-2")
    assert "s-2 has left" in lab.convoy(*leaving).stdout
    assert lab.convoy("host", "--config", leaving[-1]).returncode == 2
    until(lambda: list(hosts()) == ["s-1"], 30)
    assert lab.run({"a": "m"}) == lab.reference()
