"""Each party can do only what its role allows."""

import pytest
from msgspec import structs
from support import toys
from support.front import CUSTOMER, OPERATOR, RIVAL, Cluster, batch_of, ring

from convoy.errors import Refused
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.messages.hosting import Offer, Offered
from convoy.wire.trust.identity import Identity
from convoy.wire.trust.revocation import Holder

TOKEN = "a" * 64


def test_another_companys_run_looks_like_none():
    cluster = Cluster()
    runs = cluster.submit([ring(1000)])
    for target in (runs[0], batch_of(runs)):
        for kind in (rq.GetJob, rq.GetRows, rq.Cancel, rq.Delete, lambda each: rq.GetStatus([each])):
            unknown = cluster.refusal(kind("b0123456789"), who=RIVAL)
            assert cluster.refusal(kind(target), who=RIVAL) == unknown.replace("b0123456789", target)
    assert cluster.status(who=RIVAL) == cluster.demand(rq.GetBatches(), who=RIVAL).batches == []
    for who in (Identity("customer", CUSTOMER.company, "colleague"), OPERATOR):
        assert [status.id for status in cluster.status(who=who)] == runs


def test_a_customer_sees_and_runs_only_the_models_shared_with_it():
    cluster = Cluster()
    cluster.start_host("cedar-1", structs.replace(toys.interface("cedar"), customers=("korvath", "other")))
    cluster.run(1)
    models = cluster.demand(rq.GetModels()).models
    assert [(model.model, model.customers) for model in models][-1] == ("cedar/toy", None)
    assert "cedar" not in repr([cluster.demand(kind(), who=RIVAL) for kind in (rq.GetModels, rq.GetHosts)])
    request = cluster.submission([toys.ring(["cedar"], 5)])
    assert "unknown model" in cluster.refusal(request, who=RIVAL)
    assert cluster.demand(request).runs


@pytest.mark.parametrize(
    "order",
    [
        admin.AddBroker("b4", "b4:443", "m4"),
        admin.RemoveBroker("b1"),
        admin.GiveUp(["b1"], True),
        admin.Vouch(),
        admin.SetRetention(1),
        admin.Invite(TOKEN, "operator", "korvath", 2e9),
        admin.Revoke("ash"),
        admin.SetMetricsToken(TOKEN),
    ],
)
def test_only_an_operator_administers(order):
    cluster = Cluster()
    assert "only an operator" in cluster.refusal(order)
    assert "no requests" in cluster.refusal(order, who=Identity("host", "ash", "ash-1"))


def test_a_host_cannot_pose_as_another_supplier():
    cluster = Cluster()
    broker = cluster["b1"].broker
    offer = Offer([Offered(structs.replace(toys.interface("birch"), name="fake"), 1e-6, 1)], 1.0, 1 << 30)
    with pytest.raises(Refused, match="offered a model of"):
        broker.from_host(Identity("host", "ash", "ash-1"), offer, cluster.now_s)
    assert not broker.admits(Identity("host", "ash", "birch-1"))
    assert "fake" not in repr(cluster.demand(rq.GetModels(), "b1"))


def test_a_broker_that_was_told_of_other_founders_is_turned_away():
    cluster, other = Cluster(), Cluster(brokers=2)
    beat = other["b2"].broker.cluster.peers.beats["b2"]
    with pytest.raises(Refused, match="must be the same in every broker"):
        cluster["b1"].broker.from_peer("b2", beat)


def invited(uses=1, company="cedar"):
    cluster = Cluster()
    cluster.demand(admin.Invite(TOKEN, "host", company, cluster.unix_s + 60, uses), who=OPERATOR)
    return cluster


def redeem(cluster, name, key, token=TOKEN):
    outcome = cluster[cluster.random.choice(cluster.live())].broker.redeem(token, name, key)
    cluster.until(lambda: outcome.done)
    return outcome.value


def test_an_invitation_is_spent_once_even_on_two_brokers_at_once():
    cluster = invited()
    outcomes = [cluster[f"b{n}"].broker.redeem(TOKEN, f"cedar-{n}", f"key-{n}") for n in (1, 2)]
    cluster.run(1)
    [winner] = [outcome.value for outcome in outcomes if isinstance(outcome.value, Holder)]
    assert (winner.role, winner.company) == ("host", "cedar")
    assert redeem(cluster, winner.name, f"key-{winner.name[-1]}") == winner  # its answer was lost
    assert "has been used" in str(redeem(cluster, winner.name, "another key"))


def test_an_invitation_must_be_known_and_current_and_the_name_free():
    cluster = invited(uses=5)
    assert "no such invitation" in str(redeem(cluster, "cedar-1", "key", token="b" * 64))
    assert isinstance(redeem(cluster, "cedar-1", "key"), Holder)
    assert "is enrolled" in str(redeem(cluster, "cedar-1", "another key"))
    assert "another supplier" in str(redeem(cluster, "ash-1", "another key"))
    cluster.unix_offset_s += 61
    cluster.run(0.1)
    assert "expired" in str(redeem(cluster, "cedar-2", "another key"))


def test_a_revoked_host_cannot_use_its_invitation_again_but_its_name_is_free():
    cluster = invited(uses=5)
    redeem(cluster, "cedar-1", "key")
    assert 'did you mean "cedar"' in cluster.demand(admin.Revoke("ceder"), who=OPERATOR).text
    assert 'did you mean "ash-1"' in cluster.demand(admin.Revoke("ash", "ash1"), who=OPERATOR).text
    assert cluster.demand(admin.Revoke("cedar", "cedar-1"), who=OPERATOR).text.endswith(
        "from `convoy deploy`"
    )
    assert "revoked" in str(redeem(cluster, "cedar-1", "key"))
    assert "revoked" in str(redeem(cluster, "cedar-2", "key"))
    cluster.demand(admin.Invite("b" * 64, "host", "cedar", cluster.unix_s + 60), who=OPERATOR)
    assert isinstance(redeem(cluster, "cedar-1", "new key", token="b" * 64), Holder)
