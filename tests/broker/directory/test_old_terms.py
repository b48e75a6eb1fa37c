"""A broker that lags puts no limit back in force that a supplier has lifted, and lifts none itself."""

from unittest.mock import Mock

import pytest
from support.front import Cluster

from convoy.host.policy_watcher import PolicyWatcher
from convoy.wire.messages.access_policy import Statement, Terms, Undone
from convoy.wire.messages.hosting import Elsewhere

NARROW, WIDE = Terms(customers=("*",), parameters=()), Terms(customers=("*",), parameters=("*",))


def state(cluster, name, revision, terms, **acts):
    undone = (Undone("toy", NARROW.digest, revision - 1),) if terms == WIDE else ()
    statement = Statement(revision, {"toy": terms}, files=("toy/1",), undone=undone, **acts)
    cluster.hosts[name].agent.statement = statement
    cluster.hosts[name].agent.offer()
    cluster.run(2)


def reopen(cluster, name, revision):
    state(cluster, name, revision, WIDE, reopened={"toy/1": (1 << 50, 0)})


def stop(cluster, name):
    cluster.hosts[name].cut = True
    cluster.hosts[name].hang_up()


def watch(host):
    """A watcher that hears what the host does from its next links, and all the terms that it has had."""
    agent = Mock()
    watcher, history, deliver = PolicyWatcher(agent), [], host.from_broker
    watcher._update = Mock()

    def from_broker(broker, message):
        if isinstance(message, Elsewhere):
            watcher.hear(broker, message, host.links)
            history.append({each.terms for each in watcher.shared})
        deliver(broker, message)

    host.from_broker = from_broker
    host.hang_up()
    return history


def with_a_broker_that_missed(change):
    cluster = Cluster(hosts=2)
    state(cluster, "ash-2", 1, NARROW)
    cluster["b3"].kill()
    if change == "a wider policy":
        state(cluster, "ash-2", 2, WIDE)
    else:
        reopen(cluster, "ash-1", 1)
    stop(cluster, "ash-2")
    return cluster


@pytest.mark.parametrize("change", ["a wider policy", "a reopening"])
def test_a_broker_that_returns_brings_no_old_limit_back(change):
    cluster = with_a_broker_that_missed(change)
    history = watch(cluster.hosts["ash-1"])
    cluster.run(2)
    cluster["b3"].boot()
    cluster.run(5)
    assert len(history) > 2 and not any(NARROW in terms for terms in history)
    assert history[-1] == {WIDE}


def test_a_host_that_is_left_with_a_lagging_broker_keeps_the_newer_terms():
    cluster = with_a_broker_that_missed("a wider policy")
    history = watch(cluster.hosts["ash-1"])
    cluster.run(2)
    for name in "b1", "b2":
        cluster[name].kill()
    cluster["b3"].boot()
    cluster.run(5)
    assert history[2:] == [{WIDE}]


def test_a_new_limit_reaches_the_other_hosts_through_a_broker_without_a_majority():
    cluster = Cluster(hosts=2)
    state(cluster, "ash-2", 1, WIDE)
    history = watch(cluster.hosts["ash-1"])
    cluster.run(2)
    for name in "b2", "b3":
        cluster[name].kill()
    cluster.run(5)
    state(cluster, "ash-2", 2, NARROW)
    assert NARROW in history[-1]
    stop(cluster, "ash-2")
    state(cluster, "ash-1", 1, WIDE)
    cluster.hosts["ash-1"].hang_up()
    cluster.run(2)
    assert NARROW in history[-1], "it stays when its host has gone"


def test_brokers_that_all_hear_many_hosts_terms_share_the_work_of_saving_them():
    cluster = Cluster(hosts=30)
    cluster.run(2)
    brokers = [cluster[name].broker for name in ("b1", "b2", "b3")]
    directory = brokers[0].cluster.directory
    before = directory.version
    for broker in brokers:
        for host in cluster.hosts:
            broker.cluster.catalogue.statements.hear("ash", host, Statement(9, {"toy": NARROW}))
        broker.cluster.tasks.spawn(broker._record_terms())
    cluster.run(10)
    assert [directory.suppliers.closings["ash"].statements[host].revision for host in cluster.hosts] == [
        9
    ] * len(cluster.hosts)
    assert directory.version - before < 1.5 * len(cluster.hosts)
