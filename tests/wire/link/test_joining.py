"""Invitations, from the text to a serving host."""

import random
import signal
import textwrap
import time
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.serialization import Encoding
from support.fleets import convoy, running
from support.net import Keys, broker, on_uvloop, own_address
from support.waiting import until_on_every_broker

from convoy.errors import Refused, Unavailable
from convoy.fleet import processes
from convoy.wire.link.enrolment import Invitation, join, new_token
from convoy.wire.link.route import Route
from convoy.wire.trust.identity import Denied, Identity
from convoy.wire.trust.revocation import Holder


@pytest.fixture
def keys(tmp_path):
    return Keys(tmp_path / "ours")


def invitation(keys, brokers):
    ca_der = keys.authority.ca.public_bytes(Encoding.DER)
    return Invitation("host", "voltcell", new_token(), time.time() + 60, brokers, ca_der)


class Office:
    """Grants every applicant, after failing a number of times."""

    def __init__(self, failures=0):
        self.applicants = []
        self.failures = failures

    async def redeem(self, applicant):
        self.applicants.append(applicant)
        if len(self.applicants) <= self.failures:
            raise Unavailable("no majority")
        return Holder("host", "voltcell", applicant.name, applicant.key_sha256, 0.0, applicant.token_sha256)


def test_an_invitation_survives_mail_and_never_turns_into_another(keys):
    chance, original = random.Random(1), invitation(keys, {"broker-1": "broker.test:443"})
    text = original.text()
    assert Invitation.parse("> " + "\r\n> ".join(textwrap.wrap(text, 70)) + "\n") == original
    assert Invitation.parse(f'"{text}"') == original
    for _ in range(2000):
        at = chance.randrange(len(text))
        damaged = text[:at] + chance.choice(["", "A", "é", "%"]) + chance.choice(["", text[at + 1 :]])
        try:
            assert Invitation.parse(damaged) == original
        except Refused as error:
            assert "invitation" in str(error)


@on_uvloop
async def test_joining_passes_a_dead_broker_and_asks_again_with_the_same_key(keys, tmp_path):
    office = Office(failures=1)
    async with broker(keys, authority=keys.authority, redeem=office.redeem) as server:
        brokers = {"broker-0": own_address(), "broker-1": server.address}
        first = invitation(keys, brokers)
        with pytest.raises(Unavailable, match=r"(?s)broker-0.*refused.*broker-1.*no majority"):
            await join(first, "v1", tmp_path / "host", Route())
        for _ in range(2):
            credentials = await join(first, "v1", tmp_path / "host", Route())
        assert credentials.identity == Identity("host", "voltcell", "v1")
        assert office.applicants == [office.applicants[0]] * 2
        assert first.token not in repr(office.applicants)

        renewed = await join(invitation(keys, brokers), "v1", tmp_path / "host", Route())
        assert renewed.certificate.key != credentials.certificate.key
        with pytest.raises(Refused, match="holds the credentials of host v1"):
            await join(first, "v2", tmp_path / "host", Route())


@on_uvloop
async def test_the_token_goes_only_to_a_broker_of_the_pinned_authority(keys, tmp_path):
    office, theirs = Office(), Keys(tmp_path / "theirs")
    async with broker(theirs, authority=theirs.authority, redeem=office.redeem) as server:
        route = Route(ca_file=theirs.folder / "authority" / "ca.pem")  # even if TLS lets it through
        with pytest.raises(Denied, match="not issued by this cluster's authority"):
            await join(invitation(keys, {"broker-1": server.address}), "v1", tmp_path / "host", route)
    assert not office.applicants


def test_a_customer_and_a_host_join_a_running_cluster_and_are_revoked(tmp_path):
    with running(tmp_path, "exact", steps=20) as night:

        def operator(*words, expect=0):
            return convoy(*words, profile=night.fleet.operator_profile, expect=expect).stdout.strip()

        night.convoy("invite", "operator", "korvath", expect=2)
        text, profile = operator("invite", "customer", "acme"), tmp_path / "acme" / "profile.toml"
        convoy("join", text, "-o", profile, "--name", "ann")
        assert "offers you" in convoy("submit", *night.scenarios, profile=profile, expect=2).stderr
        for host in night.fleet.status(*night.fleet.layout.lines):
            file = Path(host.config)
            file.write_text(file.read_text().replace('"korvath"', '"korvath", "acme"'))
        count = len(night.client.models().models)
        until_on_every_broker(profile, lambda acme: len(acme.models().models) == count)
        convoy("submit", *night.scenarios, "--wait", profile=profile)
        assert "has been used" in convoy("join", text, "-o", tmp_path / "bob.toml", expect=2).stderr
        operator("revoke", "acme", expect=2)
        operator("revoke", "acme", "ann")
        assert "revoked" in convoy("status", profile=profile, expect=2).stderr

        home, text = tmp_path / "newcomer", operator("invite", "host", "newwork")
        home.mkdir()
        models = str(tmp_path / "models" / "eastwork")
        options = "--models", models, "--name", "new-1", "--customers", "korvath", "--no-scouts"
        options += "--broker-network", "127.0.0.0/8"
        processes.start(home, "convoy", "host", "--invitation", text, *options)
        try:
            for wanted in True, False:
                while any(h.name == "new-1" and h.connected for h in night.client.hosts()) != wanted:
                    assert processes.is_running(home)
                    time.sleep(0.1)
                operator("revoke", "newwork", "--all")
        finally:
            processes.send([home], signal.SIGKILL)
