"""The broker as a process, on a real fleet: its port, its signals and its commands."""

import asyncio
import http.client
import json
import os
import signal
import ssl
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from support.fleets import convoy, running
from support.net import Recorder
from support.waiting import until

from convoy.broker.links import ClientLinks, HostLinks
from convoy.broker.service import Service
from convoy.broker.storage.sqlite_store import Damaged
from convoy.client.api import Client
from convoy.errors import ConvoyError
from convoy.wire.link.dialer import dial
from convoy.wire.link.route import Route
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.messages.peers import Ask, Propose
from convoy.wire.messages.saved_inputs import AskInputs, SavedInputs
from convoy.wire.trust.authority import Authority
from convoy.wire.trust.identity import CA_FILE, Identity


@pytest.fixture
def night(tmp_path, request):
    with running(tmp_path, "exact", runs=3, steps=300, held_at=getattr(request, "param", None)) as night:
        yield night
        for node in night.fleet.status():
            assert "internal error" not in open_log(node), node.name


def open_log(node):
    with open(node.log) as file:
        return file.read()


def operate(night, *arguments, expect=0):
    return convoy("broker", *arguments, profile=night.fleet.operator_profile, expect=expect)


def authority_folder(night):
    return night.fleet.folder / "authority"


def get(night, broker, path, token=None):
    context = ssl.create_default_context(cafile=authority_folder(night) / CA_FILE)
    connection = http.client.HTTPSConnection(night.fleet.status(broker)[0].address, context=context)
    connection.request("GET", path, headers={"Authorization": f"Bearer {token}"} if token else {})
    response = connection.getresponse()
    return response.status, response.read().decode()


def test_the_port_answers_each_party_only_within_its_role(night, tmp_path):
    assert get(night, "broker-2", "/health") == (200, "up\n")
    assert get(night, "broker-2", "/metrics")[0] == 401
    token = operate(night, "metrics-token").stdout.strip()
    until(lambda: get(night, "broker-2", "/metrics", token)[0] == 200)
    assert (
        'convoy_host_cores{host="eastwork-1",supplier="eastwork"} 1.0'
        in get(night, "broker-2", "/metrics", token)[1]
    )
    assert get(night, "broker-2", "/metrics", token + "x")[0] == 401
    assert "only an operator" in night.convoy("broker", "retention", "7", expect=2).stderr
    assert night.convoy("broker", "retention").stdout == "off\n"

    async def speak(identity, message):
        credentials = Authority.load(authority_folder(night)).issue(identity, tmp_path / identity.name)
        address = night.fleet.status("broker-1")[0].address
        link = await dial("broker-1", address, credentials, Recorder(), object, Route(""))
        link.send(message)
        await link.wait_closed()
        return link.close_reason

    for identity, message in [
        (Identity("customer", "rival", "bob"), Ask(1, Propose(b""))),
        (Identity("host", "cedar", "cedar-1"), Ask(1, Propose(b""))),
        (Identity("host", "cedar", "cedar-2"), rq.GetStatus()),
    ]:
        assert "malformed" in asyncio.run(speak(identity, message))

    night.client.hosts()
    with Client(night.fleet.operator_profile) as operator:
        operator.request(admin.Revoke("korvath"))
        operator.request(admin.Revoke("eastwork", "eastwork-1"))
        until(lambda: not next(host for host in operator.hosts() if host.name == "eastwork-1").connected)
    with pytest.raises(ConvoyError, match="revoked"):
        until(lambda: not night.client.hosts())


@pytest.mark.parametrize("night", [50], indirect=True, ids=["held"])
def test_a_rolling_restart_and_a_replacement_lose_nothing(night):
    batch = night.client.submit(night.scenarios, scouts=False).batch
    night.until(batch, lambda run: run.saved_step > 0)
    for name in ("broker-1", "broker-2", "broker-3"):
        [node] = night.fleet.status(name)
        night.gate.hold_at(night.gate.step + 50)  # so that rows are saved throughout
        os.kill(node.pids[0], signal.SIGTERM)
        until(lambda name=name: not night.fleet.status(name)[0].pids)
        events = [json.loads(line) for line in open_log(node).splitlines()]
        assert [event["runs_not_handed_over"] for event in events if event["event"] == "stopped"] == [0]
        night.fleet.start(name)
        night.fleet.wait_ready(name)
    night.fleet.add_broker()
    night.fleet.kill("broker-1")
    assert "broker-1 is removed" in operate(night, "remove", "broker-1", "--wait").stdout
    brokers = json.loads(operate(night, "list", "--json").stdout)["brokers"]
    assert [broker["name"] for broker in brokers] == ["broker-2", "broker-3", "broker-4"]
    night.fleet.kill("broker-2")
    night.gate.release()
    night.assert_matches_reference(night.client.wait(batch))


def test_a_damaged_store_is_not_counted_as_a_bug():
    service = SimpleNamespace(_monitor=SimpleNamespace(errors=0))
    damaged, bug = Damaged("logs.sqlite is damaged"), KeyError("run")
    for error, errors in (damaged, 0), (bug, 1), (damaged, 1):
        Service.crashed(service, error)
        assert service._monitor.errors == errors


def test_a_damaged_store_met_in_a_replay_closes_the_hosts_link_without_a_traceback():
    async def receive():
        links = HostLinks()
        links.broker = Mock(from_host=Mock(side_effect=Damaged("logs.sqlite is damaged")))
        links.received(link, None)
        await asyncio.sleep(0)

    link = Mock(closed=False, parcel_bytes=1, parcel_messages=1)
    link.peer.name = "ash-1"
    asyncio.run(receive())
    link.close.assert_called_once_with("the broker's store is damaged")


def test_a_page_of_saved_inputs_waits_behind_the_steps_of_other_runs():
    async def send():
        links = HostLinks()
        links.broker = Mock()
        links.connected(link)
        links.send(link.peer.name, page)

    link, page = Mock(is_full=False), SavedInputs(AskInputs("b-0", "pack"), count=1, inputs=bytes(8))
    asyncio.run(send())
    link.send_bulk.assert_called_once_with(page)
    link.send.assert_not_called()


def test_a_broker_that_was_given_up_and_comes_back_turns_all_callers_away(night):
    batch = night.client.submit(night.scenarios, scouts=False).batch
    night.fleet.kill("broker-1")
    until(lambda: operate(night, "list").stdout.count("down") == 1)
    assert "Nothing was changed" in operate(night, "give-up", "broker-1").stdout
    operate(night, "give-up", "broker-1", "--accept-loss")
    night.fleet.start("broker-1")
    until(lambda: "was removed from the cluster" in open_log(night.fleet.status("broker-1")[0]))
    until(lambda: get(night, "broker-1", "/health") == (503, "removed\n"))
    night.assert_matches_reference(night.client.wait(batch))
    night.fleet.kill("broker-1", "broker-2", "broker-3")
    night.fleet.start("broker-1")  # it remembers, with nobody to remind it
    until(lambda: open_log(night.fleet.status("broker-1")[0]).count('"listening"') == 3)
    assert get(night, "broker-1", "/health") == (503, "removed\n")


def test_so_does_one_that_is_met_in_a_clients_receipts():
    links, link = ClientLinks(), Mock()
    links._take = Mock(side_effect=Damaged("logs.sqlite is damaged"))
    links.received(link, None)
    link.close.assert_called_once_with("the broker's store is damaged")
