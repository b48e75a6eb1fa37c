"""What each party of one cluster can see and do, with its real credentials on real connections."""

import asyncio
import http.client
import json
import ssl
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace
from support import fmus
from support.fleets import convoy
from support.net import Recorder, on_uvloop, until
from support.trust import connect, customer, fleet_of, offered, playing, scenario, still_model
from support.waiting import until as wait_for

from convoy.errors import ConvoyError, Refused
from convoy.log.messages import Envelope
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.messages import stepping as st
from convoy.wire.messages.hosting import Brokers, Elsewhere, Offer, Offered, OfferHeard, Pins, Pulse
from convoy.wire.messages.peers import Ask, Propose, ReadJob
from convoy.wire.messages.receipts import Receipt
from convoy.wire.trust.identity import CA_FILE, Denied, Identity

POLICY = {
    "plain": {"parameters": ["gain", "y0"]},
    "exclusive": {"customers": ["korvath"], "parameters": ["gain"], "outputs": ["y"]},
    "seated": {"seats": 2, "instances": 1},
}


@pytest.fixture(scope="module")
def night(tmp_path_factory):
    folder = tmp_path_factory.mktemp("parties")
    for name in "plain", "error", "crash":
        fmus.build(name, folder / "models" / "ash")
    fmus.build("plain", folder / "models" / "ash", file_name="exclusive")
    fmus.build("slow", folder / "models" / "ash", file_name="seated")
    fmus.build("slow", folder / "models" / "birch")
    with fleet_of(
        folder, {"ash": {"defaults": {"customers": ["*"]}, "policy": POLICY}, "birch": {}}
    ) as night:
        yield night
        assert "Traceback" not in Path(night.fleet.status("broker-1")[0].log).read_text()


def endless(client, model):
    return client.submit(scenario("endless", 1_000_000, {"a": model})).runs[0].id


@on_uvloop
async def test_a_supplier_cannot_take_anothers_host_name_or_offer_its_models(night):
    with pytest.raises(Denied, match="not allowed to connect"):
        await connect(night, Identity("host", "cedar", "ash-1"))
    link = await connect(night, Identity("host", "cedar", "cedar-1"))
    link.send(Offer([Offered(still_model("ash", name="plain"), 0.0, 0)], 1.0, 1 << 30))
    await link.wait_closed()
    assert "offered a model of" in link.close_reason
    assert "0" * 64 not in [model.sha256 for model in night.client.models().models if model.supplier == "ash"]
    assert night.client.models().hosts["ash/plain"] == 1


@on_uvloop
async def test_a_supplier_gets_only_its_own_signals_and_cannot_speak_for_other_units(night):
    units = {
        "hidden_feeder": ("ash/plain", {"y0": 1234.5}),
        "hidden_reader": ("birch/slow", {"y0": 6789.5}),
        "own": "dogwood/still",
    }
    wires = [("hidden_feeder.y", "own.u"), ("own.y", "hidden_reader.u")]
    secret = scenario("hidden_scenario", 200, units, wires)

    def forge(message):
        if (
            type(message) is st.Outputs
        ):  # copies are numbered in turn, so the others' names are easily guessed
            run, _, number = message.copy.partition(".")
            others = [f"{run}.{int(number, 16) + offset:x}" for offset in (-2, -1, 1, 2)]
            player.links[0].send(st.Strays(dict.fromkeys(others, run)))
            for copy in others:
                turn = int(copy.partition(".")[2], 16)
                for forged in (
                    st.Outputs(copy, turn, message.first_step, 1, bytes(16), 0, 0.0, False),
                    st.Failed(copy, 0, 5, "error", "", 0),
                    st.Lost(copy, "crashed", 0, 5),
                    st.Declined(copy, "forged"),
                ):
                    player.links[0].send(forged)
        return message

    async with playing(night, "dogwood", forge) as player:
        await offered(night, "dogwood/still")
        batch = await asyncio.to_thread(lambda: night.client.submit(secret).batch)
        (run,) = await asyncio.to_thread(night.client.wait, batch)
    assert (run.state, run.recoveries) == ("finished", [])
    result = night.client.result(run).table()
    assert result["hidden_reader.count"].to_pylist() == list(range(201))

    heard = [message for message in player.messages if not isinstance(message, Pulse | Brokers)]
    everything = msgspec.msgpack.encode([m.saved if type(m) is Receipt else m for m in heard])
    assert [word for word in (b"hidden", b"ash", b"birch", b"plain", b"slow") if word in everything] == []
    kinds = {Elsewhere, OfferHeard, Pins, Receipt, st.Reserve, st.Start, st.Exchange, st.Inputs, st.Release}
    assert {type(m) for m in heard} <= kinds
    fed = b"".join(
        player.inputs_of(message) for message in heard if type(message) in (st.Inputs, st.Exchange)
    )
    assert fed == 2 * result["hidden_feeder.y"].to_numpy()[:-1].tobytes()  # for each computation
    assert {m.inputs for m in heard if type(m) is st.Exchange} == {fed[:8], None}


def test_a_customer_sees_only_its_own_runs_and_what_is_shared_with_it(night):
    run = endless(night.client, "birch/slow")
    night.until(run, lambda run: (run.saved_step or 0) > 0)
    with customer(night, "rival") as rival:
        for request in rq.GetStatus([run]), rq.GetJob(run), rq.GetRows(run), rq.Cancel(run), rq.Delete(run):
            with pytest.raises(Refused, match="there is no run or batch"):
                rival.request(request)
        seen = repr([rival.status(), rival.batches(), rival.models(), rival.hosts()])
        assert "ash-1" in seen
        assert [word for word in ("birch", "exclusive", "korvath", run) if word in seen] == []
        for model in "birch/slow", "ash/exclusive":
            with pytest.raises(Refused, match="unknown model") as refusal:
                endless(rival, model)
            assert str(refusal.value).count(model.partition("/")[2]) == 1
        with pytest.raises(Refused, match="only an operator"):
            rival.request(admin.Invite("0" * 64, "customer", "korvath", 4e9))
    assert night.client.run(run).state == "running"
    night.client.cancel(run)


def test_a_customer_can_use_only_what_the_owner_publishes(night):
    (model,) = [model for model in night.client.models().models if model.name == "exclusive"]
    assert [variable.name for variable in (*model.outputs, *model.parameters)] == ["y", "gain"]
    with pytest.raises(Refused, match='has no parameter "y0"'):
        endless(night.client, ("ash/exclusive", {"y0": 1}))
    with pytest.raises(Refused, match="count"):
        night.client.submit(replace(scenario("s", 5, {"a": "ash/exclusive"}), keep=("a.count",)))
    with pytest.raises(Refused, match="could name a file"):
        endless(night.client, ("ash/error", {"path": "../../host.toml"}))


@pytest.mark.parametrize(
    ("model", "detail"), [("error", "secret_state is out of range"), ("crash", "signal 11")]
)
def test_an_error_is_neutral_and_its_owner_can_look_it_up(night, model, detail):
    (run,) = night.client.wait(endless(night.client, f"ash/{model}"))
    assert run.state == "failed" and "at step 5" in run.error
    told = night.convoy("status", run.id, "--json").stdout
    assert [word for word in (detail, "secret", str(night.folder)) if word in told] == []
    reference = run.error.rstrip(".").split()[-1]
    found = convoy("host", "audit", reference, "--json", "--config", night.fleet.status("ash-1")[0].config)
    (entry,) = json.loads(found.stdout)["entries"]
    assert (entry["customer"], entry["run"]) == ("korvath", run.id)
    assert detail in entry["detail"] + entry["log"]


def test_seats_and_a_customers_share_of_them_hold_until_a_run_ends(night):
    def started(client, run):
        return wait_for(lambda: (client.run(run).reached_step or 0) > 0)

    with customer(night, "second") as second, customer(night, "third") as third:
        with pytest.raises(Refused, match="2 instances of ash/seated, but may have only 1"):
            third.submit(scenario("two", 5, dict.fromkeys("ab", "ash/seated")))
        started(second, first := endless(second, "ash/seated"))
        over_share = endless(second, "ash/seated")
        started(third, other := endless(third, "ash/seated"))  # it need not wait behind the other's quota
        over_seats = endless(night.client, "ash/seated")
        step = third.run(other).reached_step
        wait_for(lambda: third.run(other).reached_step > step + 100)
        assert second.run(over_share).state == night.client.run(over_seats).state == "queued"
        third.cancel(other)
        started(night.client, over_seats)
        second.cancel(first)
        started(second, over_share)
        second.cancel(over_share)
        night.client.cancel(over_seats)


def test_a_stranger_learns_only_that_the_broker_is_up(night):
    run = night.client.wait(endless(night.client, "ash/error"))[0].id
    context = ssl.create_default_context(cafile=night.fleet.folder / "authority" / CA_FILE)

    def get(method, path):
        connection = http.client.HTTPSConnection(night.fleet.layout.brokers["broker-1"], context=context)
        connection.request(method, path, headers={"Authorization": "Bearer ", "Cookie": "convoy="})
        response = connection.getresponse()
        return response.status, response.read()

    assert get("GET", "/health") == (200, b"up\n")
    for path in "/metrics", "/api/night", f"/api/runs/{run}", "/../broker.toml", "/static/../../broker.toml":
        for method in "GET", "POST":
            status, body = get(method, path)
            assert 400 <= status < 500 and len(body) < 200, (path, body)


@pytest.mark.parametrize("role", ["host", "customer", "operator"])
@on_uvloop
async def test_only_a_broker_speaks_the_replica_protocol_and_only_a_host_the_hosts(night, role):
    foreign = rq.GetStatus() if role == "host" else Offer([], 1.0, 1)
    unasked = {"Pulse", "Brokers", "Elsewhere", "Pins"}
    if role == "host":
        unasked.add("Receipt")  # a timer sends one to every host that is connected just then
    for message in (
        Envelope(1, 1, True, {}, ("broker-1",), []),
        Ask(1, Propose(b"")),
        Ask(1, ReadJob("b0-0")),
        foreign,
    ):
        link = await connect(night, Identity(role, "elm", f"elm-{role}"), heard := Recorder())
        link.send(message)
        await link.wait_closed()
        assert "malformed" in link.close_reason
        assert {message[0] for message in heard.messages} <= unasked


@on_uvloop
async def test_revoking_closes_open_connections_and_a_mistyped_name_is_refused(night):
    def revoke(*arguments, expect=0):
        profile = night.fleet.operator_profile
        return asyncio.to_thread(convoy, "revoke", *arguments, profile=profile, expect=expect)

    async with playing(night, "fir") as first, playing(night, "fir", number=2) as second:
        with customer(night, "fir") as client:
            client.hosts()
            assert 'did you mean "fir-1"' in (await revoke("fir", "fir1", expect=2)).stderr
            assert "--force" in (await revoke("firr", "--all", expect=2)).stderr
            await revoke("fir", "fir-1")
            await until(lambda: first.lost)
            assert "revoked" in first.links[0].close_reason and not second.lost
            await revoke("fir", "engineer", "--force")
            with pytest.raises(ConvoyError, match="revoked"):
                client.hosts()
