"""Real clients, a real fleet, and a broker that wakes with a request in hand."""

import json

import pytest
from msgspec import structs
from support.fleets import convoy, running

from convoy.errors import Refused
from convoy.wire.messages import requests as rq

pytestmark = pytest.mark.xdist_group("requests")


@pytest.fixture(scope="module")
def night(tmp_path_factory):
    """Its runs last until they are cancelled."""
    with running(tmp_path_factory.mktemp("night"), "demo", runs=1, steps=20, held_at=10) as night:
        yield night


def test_a_deletion_that_a_second_broker_refused_is_not_done_by_the_first(night):
    client = night.client
    batch = client.submit(night.scenarios, scouts=False).batch
    request = structs.replace(rq.Delete(batch), ticket=client.request(rq.GetTicket()).ticket)
    [thread] = client.session._threads.values()
    first = thread.brokers._brokers[0].name
    night.fleet.pause(first)
    try:
        with pytest.raises(Refused, match="nothing was deleted"):
            client.request(request)
        client.cancel(batch)
    finally:
        night.fleet.resume(first)
    with pytest.raises(Refused, match="nothing was deleted"):
        client.request(request)
    assert client.wait(batch)[0].state == "cancelled"


def test_two_people_on_one_account_get_two_names_and_each_their_own_last(night, tmp_path):
    company = night.client.check(night.scenarios).jobs[0].customer
    invitation = convoy(
        "invite", "customer", company, "--uses", 2, profile=night.fleet.operator_profile
    ).stdout
    profiles, batches = [tmp_path / "one.toml", tmp_path / "two.toml"], []
    for profile in profiles:
        for _ in range(2):  # a repeat keeps the name
            convoy("join", invitation, "-o", profile)
        reply = convoy("submit", *night.scenarios, "--no-scouts", "--json", profile=profile).stdout
        batches.append(json.loads(reply)["batch"])
    lasts = [json.loads(convoy("status", "last", "--json", profile=p).stdout)["runs"][0] for p in profiles]
    assert [run["batch"] for run in lasts] == batches
    assert lasts[0]["submitted_by"] != lasts[1]["submitted_by"]
    by_name = json.loads(convoy("status", lasts[0]["name"], "--json", profile=profiles[0]).stdout)
    assert by_name["runs"][0]["batch"] == batches[0]
    assert "--not-mine" in convoy("cancel", batches[0], profile=profiles[1], expect=2).stderr
    convoy("cancel", batches[0], "--not-mine", profile=profiles[1])
    convoy("cancel", batches[1], profile=profiles[1])
    assert f"by {lasts[1]['submitted_by']}" in night.convoy("status", lasts[0]["id"]).stdout


def test_a_key_holds_however_the_path_is_spelt(night):
    file, profile = night.scenarios[0], night.fleet.profile
    key = "--key", "night", "--no-scouts"
    replies = [
        convoy("submit", path, *key, "--json", profile=profile, cwd=file.parent).stdout
        for path in (file, file.name, ".", f"../{file.parent.name}/{file.name}")
    ]
    (batch,) = {json.loads(reply)["batch"] for reply in replies}
    assert "other options" in night.convoy("submit", file, "--key", "night", expect=2).stderr
    assert night.convoy("submit", file, *key, "--id").stdout == f"{batch}\n"
    night.client.cancel(batch)
    assert night.convoy("submit", file, *key, "--id", "--wait", expect=1).stdout == f"{batch}\n"


def test_the_previous_batch_is_that_of_the_same_submitter(night, tmp_path):
    company, profile = night.client.check(night.scenarios).jobs[0].customer, tmp_path / "colleague.toml"
    convoy(
        "join",
        convoy("invite", "customer", company, profile=night.fleet.operator_profile).stdout,
        "-o",
        profile,
    )
    batches = []
    for who in night.fleet.profile, profile, night.fleet.profile, night.fleet.profile:
        batches.append(convoy("submit", *night.scenarios, "--id", profile=who).stdout.strip())
        convoy("cancel", batches[-1], profile=who)
    compared = night.json("compare", "previous", batches[2])
    assert (compared["before"], compared["after"]) == (batches[0], batches[2])
