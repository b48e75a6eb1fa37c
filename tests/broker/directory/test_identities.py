"""Names, keys and revocations, on simulated brokers and in the directory alone."""

import time
from random import Random

import msgspec
import pytest
from msgspec.structs import replace
from support import toys
from support.front import CUSTOMER, OPERATOR, Cluster, ring

from convoy.broker.directory import catalogue_limit
from convoy.broker.directory.catalogue import Catalogue
from convoy.broker.directory.entries import (
    Decided,
    Enrolled,
    Invited,
    Met,
    ModelKnown,
    Revoked,
    RevokedAgain,
    Stated,
)
from convoy.broker.directory.state import Directory
from convoy.errors import Refused, Unavailable
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.messages.access_policy import Statement, Terms
from convoy.wire.messages.hosting import Offered
from convoy.wire.trust.authority import Authority
from convoy.wire.trust.identity import Certificate, Identity, new_key
from convoy.wire.trust.revocation import Holder, Revocation

A, B, C = (letter * 64 for letter in "abc")


def directory_of(*entries):
    directory = Directory({})
    for index, entry in enumerate(entries, 1):
        directory.apply(index, entry)
    return directory


def invited(token, role="customer", company="acme", uses=9):
    return Invited(token, role, company, 1e12, uses)


def invite(cluster, token, role="customer", company="acme"):
    cluster.demand(admin.Invite(token, role, company, cluster.unix_s + 1e6, 9), who=OPERATOR)


def redeem(cluster, token, name, key, enforced=()):
    outcome = cluster["b1"].broker.redeem(token, name, key, enforced)
    cluster.until(lambda: outcome.done)
    return outcome.value


def register_of(cluster):
    cluster.run(0.5)
    return cluster["b1"].broker.cluster.directory.identities


@pytest.mark.parametrize("seed", range(20))
def test_whatever_the_clocks_say_a_revocation_ends_exactly_those_who_came_before(seed):
    chance, directory, expected = Random(seed), Directory({}), {}
    identities = directory.identities
    for number in range(60):
        name, unix_s = chance.choice(["ann", "bo", "cy"]), chance.uniform(0, 1e9)
        if chance.random() < 0.4:
            name = chance.choice([name, name, None])
            directory.apply(number, Revoked("acme", name, unix_s, str(number)))
            expected.update({each: True for each in expected if name in (None, each.name)})
            continue
        token = str(number)
        directory.apply(number, invited(token))
        entry = Enrolled(token, name, f"key-{number}", unix_s, identities.ticket(token, name, ()))
        directory.apply(number, entry)
        is_held = any(each.name == name and not revoked for each, revoked in expected.items())
        assert (identities.granted(entry) is None) == is_held
        if holder := identities.granted(entry):
            expected[holder] = False
    assert {each: identities.is_revoked(each) for each in expected} == expected


def test_a_certificate_from_an_enrolment_that_the_directory_has_lost_is_revoked_all_the_same():
    identities = directory_of(Revoked("acme", None, 0.0, "nonce")).identities
    assert identities.is_revoked(Holder("customer", "acme", "ann", "key", 1e9, A))


@pytest.mark.parametrize("release", ["this", "0.5.0"])
def test_a_revoked_name_returns_only_by_invitation_whatever_deploy_issues(release):  # bug 726
    cluster = Cluster()
    broker = cluster["b1"].broker
    old, new = (Holder("customer", "acme", "ann", key, cluster.unix_s + 1e6) for key in ("old", "new"))
    broker.membership.meet(old)
    assert register_of(cluster).knows(old)
    if release == "this":
        cluster.demand(admin.Revoke("acme", "ann"), who=OPERATOR)
    else:
        broker._tasks.spawn(broker.cluster.directory_log.propose(Revoked("acme", "ann", cluster.unix_s, "n")))
    assert register_of(cluster).is_revoked(old)
    broker.membership.expect([new])  # as from issued.pem
    assert not register_of(cluster).knows(new)
    with pytest.raises(Unavailable, match="ask the operator for an invitation"):
        broker.membership.meet(new)
    invite(cluster, A)
    broker.membership.meet(holder := redeem(cluster, A, "ann", "invited"))
    assert not register_of(cluster).is_revoked(holder)


def test_a_key_that_0_5_let_back_in_stays():
    old, new = (Holder("host", "ash", "ash-1", key, 1e9) for key in ("old", "new"))
    identities = directory_of(Met((old,)), Revoked("ash", "ash-1", 0.0, "nonce"), Met((new,))).identities
    assert identities.is_revoked(old) and not (identities.is_revoked(new) or identities.needs_invitation(new))


def test_a_name_whose_key_was_never_seen_comes_back_only_by_invitation():
    cluster = Cluster()
    cluster.demand(admin.Revoke("acme", "ann"), who=OPERATOR)
    assert register_of(cluster).is_revoked(Holder("customer", "acme", "ann", "key", cluster.unix_s + 1e8))
    invite(cluster, A)
    assert not register_of(cluster).is_revoked(redeem(cluster, A, "ann", "new key"))


def test_a_companys_revocation_ends_an_unseen_key_that_was_issued_by_a_clock_ahead():
    cluster = Cluster()
    invite(cluster, A)
    redeem(cluster, A, "bo", "a known key")
    unseen = Holder("customer", "acme", "ann", "key", cluster.unix_s + 7200)
    cluster.demand(admin.Revoke("acme", None), who=OPERATOR)
    assert register_of(cluster).is_revoked(unseen)
    invite(cluster, B)
    assert not register_of(cluster).is_revoked(redeem(cluster, B, "ann", "new key"))


def test_entries_of_earlier_releases_keep_their_effect_and_their_revocations_gain_the_keys():
    twins = Enrolled(A, "ann", "one", 500.0), Enrolled(A, "ann", "two", 500.0)
    assert len(directory_of(invited(A), *twins).identities.holders_of("acme", "ann")) == 2
    again = invited(B), Enrolled(B, "ann", "three", 600.0)
    identities = directory_of(invited(A), *twins, Revoked("acme", "ann", 100.0), *again).identities
    certificates = [("one", 500.0), ("two", 500.0), ("unseen", 99.0), ("three", 600.0)]
    revoked = [identities.is_revoked(Holder("customer", "acme", "ann", *each)) for each in certificates]
    assert revoked == [True, True, True, False]


@pytest.mark.parametrize(("ticket", "is_taken"), [(None, False), ((), True)])
def test_a_namesake_of_an_earlier_release_locks_no_directly_issued_key_out(ticket, is_taken):
    identities = directory_of(invited(A), Enrolled(A, "ann", "invited", 500.0, ticket)).identities
    assert identities.is_taken_from(Holder("customer", "acme", "ann", "direct", 100.0)) == is_taken


def test_an_earlier_releases_kept_revocation_spares_whoever_joined_after_it():
    (kept,) = msgspec.json.decode(b'[{"company":"acme","name":"ann","unix_s":550.0}]', type=list[Revocation])
    joined = Enrolled(A, "ann", "one", 500.0), Enrolled(B, "ann", "two", 600.0)
    identities = directory_of(invited(A), invited(B), *joined, RevokedAgain(kept)).identities
    assert [each.key_sha256 for each in identities.holders()] == ["two"]
    assert (identities.uses_left(A), identities.uses_left(B)) == (0, 8)


def test_no_newcomer_gets_a_name_that_is_in_use():
    cluster = Cluster()
    cluster.submit([ring()])
    cluster["b2"].broker.membership.expect([Holder("host", "oak", "oak-1", "key", 0.0)])
    cluster.run(1)
    invite(cluster, A, "viewer", CUSTOMER.company)
    invite(cluster, B, "operator", CUSTOMER.company)
    invite(cluster, C, "host", "ash")
    assert isinstance(redeem(cluster, A, "ann", "key"), Holder)
    for token, name in (B, "ann"), (B, CUSTOMER.name), (B, "b1"), (C, "oak-1"), (C, "ash-1"):
        refusal = redeem(cluster, token, name, "another key")
        assert isinstance(refusal, Refused) and "choose another name" in str(refusal)
    assert isinstance(redeem(cluster, C, "ann", "key"), Holder)  # of another company
    with pytest.raises(Unavailable, match="another key holds"):
        cluster["b1"].broker.membership.meet(Holder("customer", CUSTOMER.company, "ann", "issued", 0.0))


def test_a_member_that_has_a_brokers_name_can_be_revoked():
    cluster = Cluster()
    members = [Holder("operator", company, "b1", "key", 0.0) for company in ("acme", OPERATOR.company)]
    assert "is a broker" in cluster.refusal(admin.Revoke(OPERATOR.company, "b1"), who=OPERATOR)
    cluster["b1"].broker.membership.expect(members)
    for member in members:
        cluster.demand(admin.Revoke(member.company, "b1", only_known=True), "b1", OPERATOR)
        assert register_of(cluster).is_revoked(member)
    assert not register_of(cluster).is_revoked(Holder("broker", OPERATOR.company, "b1", "its key", 0.0))


def test_an_enrolment_that_was_begun_before_a_revocation_does_not_land_after_it():
    cluster = Cluster()
    invite(cluster, A)
    cluster.demand(admin.Revoke("acme", "ann"), who=OPERATOR)
    assert isinstance(redeem(cluster, A, "ann", "key"), Unavailable)
    assert not list(register_of(cluster).holders())
    assert isinstance(redeem(cluster, A, "ann", "key", register_of(cluster).revocation_ids), Holder)


def test_a_late_copy_of_an_enrolment_gives_its_key_no_second_name():
    cluster = Cluster()
    invite(cluster, A)
    assert redeem(cluster, A, "anna", "key").name == "anna"
    assert "has joined as anna" in str(redeem(cluster, A, "ann", "key"))


def stated(host, *models, revision=1, revocations=0):
    return Stated("ash", host, Statement(revision, dict.fromkeys(models, Terms())), revocations)


def test_a_revocation_removes_what_its_hosts_sent_and_no_late_entry_brings_it_back():
    sent = [ModelKnown(f"ash/{name}", (b"",), 0) for name in ("own", "withdrawn", "other")]
    sent += [
        stated("ash-1", "own", revision=1 << 52),
        stated("ash-2", "other"),
        ModelKnown("oak/m", (b"",), 0),
    ]
    directory = directory_of(*sent, Revoked("ash", "ash-1", 0.0, "nonce"), *sent)
    assert (sorted(directory.suppliers.models), list(directory.suppliers.statements["ash"])) == (
        ["ash/other", "oak/m"],
        ["ash-2"],
    )
    directory.apply(99, stated("ash-1", "own", revocations=1))  # the name's next holder
    assert "ash-1" in directory.suppliers.statements["ash"]
    assert len(directory_of(*sent, Revoked("ash", "a-person", 0.0, "nonce")).suppliers.models) == 4


@pytest.mark.parametrize("successor", ["was there", "came later", "has other models"])
def test_a_revocation_of_an_earlier_release_keeps_the_models_that_another_host_holds(successor):  # bug 544
    first = ModelKnown("ash/toy", (b"",)), Stated("ash", "ash-1", Statement(1, {"toy": Terms()}))
    model = "pump" if successor == "has other models" else "toy"
    then = [Stated("ash", "ash-2", Statement(1, {model: Terms()})), Revoked("ash", "ash-1", 0.0)]
    directory = directory_of(*first, *(reversed(then) if successor == "came later" else then))
    assert ("ash/toy" in directory.suppliers.models) == (model == "toy")


def test_no_broker_remembers_a_revoked_suppliers_models():
    cluster = Cluster()
    cluster.start_host("oak-1", toys.interface("oak"))
    cluster.run(1)
    cluster.hosts["oak-1"].kill()
    cluster.run(1)

    def suppliers():
        listings = [cluster.demand(rq.GetModels(), at, OPERATOR).models for at in cluster.live()]
        return {each.supplier for listing in listings for each in listing}

    assert "oak" in suppliers()
    cluster.demand(admin.Revoke("oak"), who=OPERATOR)
    cluster.run(6)
    assert "oak" not in suppliers() and "ash" in suppliers()
    assert not cluster["b1"].broker.cluster.directory.suppliers.statements.get("oak")


@pytest.mark.parametrize("at_once", [3, 30])
def test_a_supplier_that_keeps_renaming_its_models_stays_within_its_quota(monkeypatch, at_once):
    monkeypatch.setattr(catalogue_limit, "SUPPLIER_BYTES", 200_000)
    directory = directory_of(ModelKnown("oak/m", (b"",), 0))
    catalogue, cut_off = Catalogue(directory), Catalogue(Directory({}))
    for turn in range(20):
        names = [f"m{turn}-{number}" for number in range(at_once)]
        for each in catalogue, cut_off:
            each.offer(
                "ash-1", [Offered(replace(toys.interface("ash"), name=name), 1e-6, 1) for name in names]
            )
        for _ in range(3):
            for entry in list(catalogue.news()):
                directory.apply(directory.version + 1, entry)
        assert not list(catalogue.news())  # or the directory's log would grow for ever
        assert all(catalogue.versions(f"ash/{name}") for name in names)
    cut_off.offer("ash-1", [])
    assert 10 <= len(directory.suppliers.models) <= 13 and 10 <= len(cut_off.visible(None)) <= 12
    assert {"oak/m", "ash/m19-0"} <= directory.suppliers.models.keys()


def test_a_revoked_operator_cannot_return_by_an_invitation_that_it_made():
    cluster, leaver = Cluster(), Identity("operator", "acme", "leaver")
    cluster.demand(admin.Invite(A, "operator", "other", cluster.unix_s + 1e6, 9), who=leaver)
    invite(cluster, B)
    colleague = redeem(cluster, A, "colleague", "key")
    cluster.demand(admin.Revoke("acme", "leaver"), who=OPERATOR)
    assert "was revoked" in str(redeem(cluster, A, "alias", "another key"))
    assert not register_of(cluster).is_revoked(colleague) and register_of(cluster).uses_left(B) == 9


def test_a_request_that_was_on_its_way_has_no_effect_after_its_callers_revocation():
    cluster, leaver = Cluster(), Identity("operator", "acme", "leaver")
    directory_log, held = cluster["b2"].broker.cluster.directory_log, []
    propose = directory_log.propose

    async def hold_back(entry, *limit):
        if isinstance(entry, Decided):
            held.append(entry)
            raise Unavailable("paused")
        await propose(entry, *limit)

    directory_log.propose = hold_back
    cluster.ask(admin.SetRetention(1.0), "b2", leaver)
    cluster.demand(admin.Revoke("acme", "leaver"), "b1", OPERATOR)
    (entry,) = held
    saved = cluster["b2"].broker.cluster.tasks.spawn(propose(entry))
    cluster.until(lambda: saved.done)
    assert cluster.demand(rq.GetBrokers(current=True), who=OPERATOR).retention_days is None


@pytest.mark.parametrize("days_ahead", [-400, 400])
def test_a_newcomers_certificate_is_valid_by_the_clusters_time(days_ahead, tmp_path):
    unix_s = time.time() + days_ahead * 86_400
    holder = Holder("customer", "acme", "ann", "key", unix_s, A)
    der = Authority.create(tmp_path).certify_enrolled(holder, new_key().public_key())
    made = Certificate(der, Authority.load(tmp_path).ca).x509
    assert made.not_valid_before_utc.timestamp() < unix_s < made.not_valid_after_utc.timestamp()
