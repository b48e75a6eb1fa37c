"""Resolving a batch costs what its sender chooses, so a process with caps does it, and not the broker."""

import json
import os
import re
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from support import front
from support.front import CUSTOMER, RIVAL, Cluster, ring
from support.lab import Y

import convoy
from convoy.broker.base.tasks import Future
from convoy.errors import Refused
from convoy.scenario.model.definition import Scenario, Unit
from convoy.wire.formats.packed_batch import pack_scenarios
from convoy.wire.messages import requests as rq


def broker_pid(lab):
    nodes = json.loads(lab.fleet("status", "--json").stdout)["nodes"]
    return next(node["pids"][0] for node in nodes if node["role"] == "broker")


def peak_bytes(pid):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) << 10


def resolvers(pid):
    children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    return [int(each) for each in children if b"resolver" in Path(f"/proc/{each}/cmdline").read_bytes()]


def scenario(**parameters):
    return Scenario("x", "x", 0.1, 1.0, {"a": Unit("s/m", parameters)})


@pytest.fixture
def client(lab):
    lab.fmu("m", [Y])
    lab.up()
    with convoy.Client(lab.dir / "profile.toml") as client:
        yield client


def test_a_tiny_request_that_unpacks_to_much_takes_none_of_the_brokers_memory(lab, client):
    pid = broker_pid(lab)
    before_bytes = peak_bytes(pid)
    with pytest.raises(Refused):
        client.check(scenario(p=[[]] * 3_000_000))
    assert peak_bytes(pid) - before_bytes < 50 << 20
    assert len(client.check(scenario()).jobs) == 1


@pytest.mark.heavy
def test_a_scenario_that_passes_the_cap_on_memory_is_refused(client):
    with pytest.raises(Refused, match="too large to resolve in"):
        client.check(scenario(p=[[]] * 40_000_000))
    assert len(client.check(scenario()).jobs) == 1


def test_a_resolver_that_is_held_up_stops_no_other_request_and_is_replaced_when_it_dies(lab, client):
    client.check(scenario())
    (spare,) = resolvers(broker_pid(lab))
    os.kill(spare, signal.SIGSTOP)
    with ThreadPoolExecutor() as pool:
        checks = [pool.submit(client.check, scenario()) for _ in range(2)]
        assert lab.run({"a": "m"})
        assert [check.done() for check in checks].count(False) == 1
        os.kill(spare, signal.SIGKILL)
        assert [len(check.result().jobs) for check in checks] == [1, 1]


@pytest.fixture
def endless(monkeypatch):
    """The resolutions that are open. Those of the customer's checks never end."""
    opened, resolve = [], front.Machine.resolve

    class Endless:
        next = Future

        def close(self):
            opened.remove(self)

    def begin(machine, order):
        if order.batch or order.customer != CUSTOMER.company:
            return resolve(machine, order)
        opened.append(Endless())
        return opened[-1]

    monkeypatch.setattr(front.Machine, "resolve", begin)
    return opened


def test_one_companys_checks_take_turns_and_hold_up_nobody_else(endless):
    cluster, request, gone = Cluster(), rq.Check(pack_scenarios([ring()])), []
    replies = [cluster["b1"].broker.ask(CUSTOMER, request, lambda: bool(gone)) for _ in range(20)]
    cluster.demand(request, "b1", RIVAL)
    cluster.submit([ring()], "b1")
    assert len(endless) == 2
    gone.append(True)
    cluster.run(1)
    assert not endless and all(reply.done for reply in replies)


def test_a_batch_that_takes_too_long_is_refused_before_its_client_gives_up(endless):
    cluster = Cluster()
    reply = cluster.begin(rq.Check(pack_scenarios([ring()])), "b1")
    cluster.until(lambda: reply.done, 149)
    assert reply.value.refused and "in parts" in reply.value.text and not endless
