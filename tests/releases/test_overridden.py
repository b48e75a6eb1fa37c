"""A cluster that 0.6.0 overrode twice opens whole and goes on. record_overridden.py made its archive."""

import asyncio
import json
import shutil
import ssl
import tarfile
from http.client import HTTPSConnection
from pathlib import Path

import pytest
from msgspec.structs import replace
from releases.test_stored import use_platform, with_keys
from support.brokers import until
from support.fleets import Night, convoy

from convoy.client.api import Client
from convoy.errors import Refused
from convoy.fleet import description, provision
from convoy.fleet.fleet import Fleet
from convoy.wire.link import enrolment
from convoy.wire.link.route import Route
from convoy.wire.messages import requests as rq

pytestmark = pytest.mark.xdist_group("overridden")
WRITTEN_OFF, LEFT = ["broker-1", "broker-2"], ["broker-3", "broker-4", "broker-5"]


@pytest.fixture(scope="module")
def stored(tmp_path_factory):
    folder = tmp_path_factory.mktemp("overridden")
    with tarfile.open(Path(__file__).with_name("overridden") / "0.6.0.tar.xz") as tar:
        tar.extractall(folder)
    return folder


@pytest.fixture(scope="module")
def facts(stored):
    return json.loads((stored / "facts.json").read_text())


@pytest.fixture(scope="module")
def night(stored, facts):
    """At new addresses. The brokers that were written off start too, on the data that they had."""
    folder, path = stored / "upgraded", stored / "fleet.toml"
    for kept in [*stored.glob("fleet/nodes/*/data"), *with_keys(stored)]:
        shutil.copytree(kept, folder / kept.relative_to(stored / "fleet"))
    provision.plan(description.read(path), path, None).save(folder)
    with pytest.MonkeyPatch.context() as patch:
        use_platform(patch, stored, facts["platform"])
        with Fleet.up(path, folder) as fleet, Client(fleet.profile) as client:
            fleet.start(*WRITTEN_OFF)  # the fleet may have stopped them
            for node in fleet.status(*WRITTEN_OFF):
                assert until(
                    lambda node=node: "was removed from the cluster" in Path(node.log).read_text(), 60
                )
            until(lambda: all(get(fleet, name, "/health") == 200 for name in LEFT), 120)  # none is in doubt
            yield Night(stored, [], fleet, client)


def get(fleet, broker, path, token=""):
    context = ssl.create_default_context(cafile=fleet.folder / "authority/ca.pem")
    context.check_hostname = False
    connection = HTTPSConnection(fleet.layout.brokers[broker], context=context, timeout=30)
    try:
        connection.request("GET", path, headers={"Authorization": f"Bearer {token}"})
        return connection.getresponse().status
    finally:
        connection.close()


def test_every_run_that_it_had_finishes_and_the_undone_one_stays_gone(night, facts):
    assert [run["name"] for run in facts["runs"]] == ["before", "between", "after", "unfinished"]
    runs = [night.client.wait(run["id"])[0] for run in facts["runs"]]
    night.assert_matches_reference(runs, [night.folder / f"{run.name}.toml" for run in runs])
    with pytest.raises(Refused):
        night.client.status(facts["undone"])


def test_the_brokers_that_were_left_are_up_and_a_new_disk_is_refilled(night, facts):
    night.fleet.kill("broker-5")
    shutil.rmtree(night.fleet.status("broker-5")[0].data)
    night.fleet.start("broker-5")
    with Client(night.fleet.operator_profile) as operator:

        def states():
            return {each.name: each.state for each in operator.request(rq.GetBrokers(current=True)).brokers}

        assert until(lambda: states() == dict.fromkeys(LEFT, "up"), 60)
        listing = operator.request(rq.GetBrokers(current=True))
    assert (listing.retention_days, listing.suspended_retention_days) == (None, 36500)
    assert get(night.fleet, "broker-5", "/v1/batches", facts["void"]["token"]) == 401


@pytest.mark.parametrize(("kind", "status"), [("void", 401), ("valid", 200)])
def test_only_what_was_issued_since_the_overrides_opens_anything(night, facts, kind, status, tmp_path):
    assert get(night.fleet, "broker-3", "/metrics", facts[kind]["metrics_token"]) == status
    assert get(night.fleet, "broker-3", "/v1/batches", facts[kind]["token"]) == status
    invitation = enrolment.Invitation.parse(facts[kind]["invitation"])
    invitation = replace(invitation, brokers={name: night.fleet.layout.brokers[name] for name in LEFT})
    joining = enrolment.join(invitation, "ann", tmp_path / "ann", Route(""))
    if kind == "valid":
        asyncio.run(joining)
    else:
        with pytest.raises(Refused, match="invitation"):
            asyncio.run(joining)


def test_a_supplier_that_had_not_reopened_stays_closed_until_it_does(night):
    scenario = night.folder / "birch.toml"
    with pytest.raises(Refused):
        night.client.submit(scenario)
    convoy("host", "reopen", "--all", "--config", night.fleet.folder / "nodes/birch-1/host.toml")
    night.assert_matches_reference(
        night.client.wait(until(lambda: night.client.submit(scenario), 60)), [scenario]
    )
