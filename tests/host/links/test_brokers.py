"""A host finds the cluster's brokers, whichever were replaced, emptied or restored."""

import shutil
import socket
import tomllib

import pytest
import tomli_w
from support import front
from support.brokers import Cluster, until

from convoy.broker.upkeep.host_lists import HostLists
from convoy.client.api import Client
from convoy.host.links.brokers import BrokerBook
from convoy.wire.messages.hosting import Brokers


def listing(names, index, overrides=0, proven=True):
    return Brokers((overrides, 1, index), {name: f"{name}:1" for name in names}, proven)


def test_a_list_that_is_not_proven_only_adds_brokers():
    book = BrokerBook({name: f"{name}:2" for name in "def"})
    book.hear("d", listing("abc", 0, proven=False))
    assert sorted(book.to_dial()) == [*"abcdef"]
    book.hear("e", listing("efg", 9))
    assert book.to_dial() == {"e": "e:2", "f": "f:2", "g": "g:1"}


def test_removed_brokers_are_dialled_again_when_a_restore_may_have_brought_them_back():
    book = BrokerBook({"a": "a:1"})
    book.hear("b", listing("bcd", 5))
    book.hear("b", listing("efg", 9))
    assert sorted(book.to_dial()) == [*"efg"]
    book.lose("b")
    assert sorted(book.to_dial()) == [*"abcdefg"]
    book.hear("b", listing("bcd", 5, overrides=1))
    assert sorted(book.to_dial()) == [*"bcd"]


def test_a_broker_proves_its_list_only_with_a_majority():
    cluster, sent = front.Cluster(), []
    cluster["b2"].kill()
    cluster["b3"].kill()
    broker = cluster["b1"].broker.cluster
    lists = HostLists(broker, {"host": "ash"}, lambda _, message: sent.append(message.proven))
    lists.greet("host")
    broker.tasks.repeat(0.25, lists.prove)
    cluster.run(20)
    assert sent == [False]
    cluster["b2"].boot()
    cluster.run(20)
    assert sent == [False, True]


def replace_the_founder(cluster):
    new = cluster.fleet.add_broker()
    assert not cluster.operator("remove", "broker-1", "--wait").returncode
    cluster.fleet.kill("broker-1")
    cluster.finish()
    return new


def finishes(cluster):
    batch, (run,) = until(cluster.submit, 60)
    return until(lambda: cluster.states(batch) == {run: "finished"}, 60)


def test_a_host_that_restarts_with_empty_data_finds_the_broker_that_replaced_those_of_its_file(lab):
    cluster = Cluster(lab, 1)
    new = replace_the_founder(cluster)
    kept = lab.dir / "nodes/s-1/credentials"
    until(lambda: any(new.encode() in path.read_bytes() for path in kept.glob("brokers-*")), 20)
    cluster.fleet.kill("s-1")
    cluster.empty("s-1")
    cluster.fleet.start("s-1")
    assert finishes(cluster)


def test_a_host_reaches_a_broker_at_its_listed_address_if_that_in_its_file_is_dead(lab):
    cluster = Cluster(lab, 1)
    until(lambda: any((lab.dir / "nodes/s-1/credentials").glob("brokers-*")), 20)
    cluster.fleet.kill("s-1")
    config = tomllib.loads((file := lab.dir / "nodes/s-1/host.toml").read_text())
    with socket.socket() as dead:
        dead.bind((config["brokers"]["broker-1"].rpartition(":")[0], 0))
        config["brokers"]["broker-1"] = "{}:{}".format(*dead.getsockname())
        file.write_text(tomli_w.dumps(config))
        cluster.fleet.start("s-1")
        assert finishes(cluster)


@pytest.mark.xfail(strict=True, reason="bug 5930: a client dials only the brokers of its profile")
def test_a_customers_profile_outlasts_its_brokers(lab):
    cluster = Cluster(lab, 1)
    profile = shutil.copy(lab.dir / "profile.toml", lab.dir / "kept.toml")
    cluster.fleet.add_broker()
    with Client(profile) as client:
        assert client.models()
    assert not cluster.operator("remove", "broker-1", "--wait").returncode
    cluster.fleet.kill("broker-1")
    with Client(profile, timeout_s=5) as client:
        assert client.models()
