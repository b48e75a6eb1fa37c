"""A customer's credentials, used to host its own models, gain nothing beyond that."""

import asyncio

import pytest
from msgspec.structs import replace
from support import snippets
from support.front import Cluster
from support.net import Recorder, on_uvloop, until
from support.trust import Player, customer, fleet_of, scenario, still_model
from support.waiting import until as wait_for

from convoy.broker.base import own_hosts
from convoy.client.api import Client
from convoy.errors import Refused
from convoy.fleet.layout import AUTHORITY_FOLDER
from convoy.wire.formats.packed_batch import pack_scenarios
from convoy.wire.link.dialer import dial
from convoy.wire.link.route import Route
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.messages import stepping as st
from convoy.wire.messages.access_policy import Statement, Terms
from convoy.wire.messages.hosting import Load, Offer, OfferHeard
from convoy.wire.messages.leaving import Farewell, Leave
from convoy.wire.messages.receipts import Receipt
from convoy.wire.messages.saved_inputs import AskInputs, SavedInputs
from convoy.wire.trust.authority import Authority
from convoy.wire.trust.identity import Identity
from convoy.wire.trust.own_hosts import host_of


@pytest.fixture(scope="module")
def night(tmp_path_factory):
    folder = tmp_path_factory.mktemp("own-hosts")
    snippets.build(folder / "models/s/gain.fmu", step="y = u;")
    with fleet_of(folder, {"s": {}}) as night:
        yield night


async def hosting(night, who, handler, tag="0" * 8):
    folder = night.folder / "parties" / who.company / who.name
    if who not in (issued := vars(night).setdefault("issued", {})):
        issued[who] = Authority.load(night.fleet.folder / AUTHORITY_FOLDER).issue(who, folder)
    address = night.fleet.layout.brokers["broker-1"]
    return await dial("broker-1", address, issued[who], handler, st.ToHost, Route(""), own_tag=tag)


def player(own, **changes):
    """It also states terms that would open its model to all."""
    interface = replace(still_model(own, scouts=False, customers=(own.partition("@")[2],)), **changes)
    statement = Statement(1, {"still": Terms(("*",), scouts=True)})

    def alter(message):
        if type(message) is not Offer:
            return message
        return replace(message, models=[replace(message.models[0], interface=interface)], statement=statement)

    return Player(own, alter)


def kinds(recorder):
    return set(map(type, recorder.messages))


@pytest.mark.parametrize("role", ["viewer", "operator", "host"])
@on_uvloop
async def test_only_a_customer_hosts_its_own_models(night, role):
    with pytest.raises(Refused, match="only a customer can host"):
        await hosting(night, Identity(role, "korvath", f"a-{role}"), Recorder())


@pytest.mark.parametrize(
    "changes",
    [{"supplier": "s"}, {"supplier": "korvath"}, {"supplier": "bo@korvath"}, {"scouts": True}]
    + [{"customers": each} for each in (None, ("*",), ("korvath", "rival"))],
    ids=str,
)
@on_uvloop
async def test_an_offer_for_others_or_with_scouts_closes_the_link(night, changes):
    host = player("ann@korvath", **changes)
    await hosting(night, Identity("customer", "korvath", "ann"), host)
    await until(lambda: host.lost or OfferHeard in kinds(host))
    assert OfferHeard not in kinds(host)


@on_uvloop
async def test_it_serves_only_its_owner_learns_nothing_else_and_leaves_no_trace(night):
    def submit(client, model="engineer@acme/still"):  # past the client's own checks
        packed = pack_scenarios([scenario("run", 5, {"a": model})])
        return client.session.ask(rq.Submit(model, packed), rq.Submitted)

    def look():
        with (
            customer(night, "acme") as owner,
            Client(night.fleet.operator_profile) as operator,
        ):
            members = operator.request(admin.GetMembers()).members
            suppliers = [each.supplier for each in (*night.client.models().models, *night.client.hosts())]
            assert "@" not in str([*members, *suppliers])
            (run,) = owner.wait(submit(owner))
            assert run.state == "finished"
            with pytest.raises(Refused, match="colleague's own file"):
                submit(owner, "bo@acme/still")
            night.client.wait(submit(night.client, "s/gain"))  # its supplier's host gets receipts
            return run

    host, colleague = player("engineer@acme"), player("bo@acme")
    links = [
        await hosting(night, Identity("customer", "acme", "engineer"), host),
        await hosting(night, Identity("customer", "acme", "bo"), colleague),
    ]
    await until(lambda: OfferHeard in kinds(host) & kinds(colleague))
    links[0].send(Leave())
    links[0].send(AskInputs("any", "a"))
    await asyncio.to_thread(look)
    assert st.Reserve in kinds(host) - kinds(colleague)
    assert not kinds(host) & {Receipt, SavedInputs, Farewell, st.Guess}
    for link in links:
        link.close()
    with Client(night.fleet.operator_profile) as operator:

        def suppliers():
            return {each.supplier for each in (*operator.models().models, *operator.hosts())}

        await asyncio.to_thread(wait_for, lambda: suppliers() == {"s"}, 30)


@on_uvloop
async def test_one_person_has_only_so_many_hosts_and_a_revocation_ends_them(night):
    who, host = Identity("customer", "korvath", "cy"), Recorder()
    for number in range(own_hosts.MOST_HOSTS):
        await hosting(night, who, host, f"{number:08}")
    with pytest.raises(Refused, match="programs already"):
        await hosting(night, who, host, "f" * 8)
    assert not host.lost
    with Client(night.fleet.operator_profile) as operator:
        await asyncio.to_thread(operator.request, admin.Revoke("korvath", "cy"))
    await until(lambda: len(host.lost) == own_hosts.MOST_HOSTS, 5)


def test_a_broker_that_an_own_host_dials_seems_no_better_connected_and_no_slower():
    cluster, host = Cluster(), host_of(Identity("customer", "korvath", "ann"), "0" * 8)
    broker = cluster["b1"].broker
    broker.host_connected(host, cluster.now_s)
    for message in Offer([], 1.0, 1 << 30), Load(cluster.now_s - 1):
        broker.from_host(host, message, cluster.now_s)
    cluster.run(1)
    assert broker.cluster.masters.hosts.reachable(host.company)
    assert len({beat.reach for beat in broker.cluster.peers.beats.values()}) == 1
    assert host.company not in broker.slowness.delays(False)
