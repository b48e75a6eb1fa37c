"""Who gets a link, and who does not."""

import asyncio
import random
import ssl
import time

import pytest
from picows import WSListener, WSMsgType, ws_connect
from support.net import Keys, Note, Recorder, broker, on_uvloop, until

from convoy.errors import Refused, Unavailable
from convoy.wire.link import channel, dialer
from convoy.wire.link import server as server_module
from convoy.wire.link.dialer import Greeter, dial, greet
from convoy.wire.link.route import Route
from convoy.wire.link.server import listen
from convoy.wire.trust import handshake
from convoy.wire.trust.handshake import Proof
from convoy.wire.trust.identity import DAY_S, Certificate, Credentials, Denied, Identity
from convoy.wire.trust.revocation import Revocation


@pytest.fixture
def keys(tmp_path):
    return Keys(tmp_path / "ours")


def connect(server, credentials, name="broker-1"):
    return dial(name, server.address, credentials, Recorder(), Note)


def answer_with(server, ca, answer):
    return greet(None, server.address, Route(), Greeter(None, ca, answer, lambda *_: None))


@on_uvloop
async def test_both_ends_learn_who_the_other_is(keys):
    far = Recorder()
    async with broker(keys, far) as server:
        link = await connect(server, keys.issue("host", "voltcell-1", "voltcell"))
    assert link.peer == Identity("broker", "korvath", "broker-1")
    assert far.links[0].peer == Identity("host", "voltcell", "voltcell-1")


@on_uvloop
async def test_a_dialler_accepts_only_the_broker_that_it_asked_for(keys, tmp_path):
    host = keys.issue("host", "voltcell-1")
    async with broker(keys, name="broker-2") as server:
        with pytest.raises(Denied, match="broker broker-2 of korvath answers at that address"):
            await connect(server, host)
    async with broker(Keys(tmp_path / "theirs")) as server:
        with pytest.raises(Denied, match="TLS certificate is not trusted"):
            await connect(server, host)


@on_uvloop
async def test_a_host_cannot_pose_as_a_broker_in_tls_or_inside_it(keys):
    victim, impostor = keys.issue("host", "voltcell-1"), keys.issue("host", "broker-9")
    server = await listen("127.0.0.1:0", impostor, lambda peer: (Recorder(), Note))
    with pytest.raises(Denied, match="TLS certificate is not trusted"):
        await connect(server, victim, "broker-9")
    server.close()
    async with broker(keys) as server:
        server.credentials = impostor  # as behind a proxy that ends TLS
        with pytest.raises(Denied, match="host broker-9 of korvath answers"):
            await connect(server, victim, "broker-9")


@on_uvloop
async def test_a_broker_wants_a_current_certificate_of_its_own_authority_with_its_key(keys, tmp_path):
    far = Recorder()
    honest, thief = keys.issue("host", "voltcell-1"), keys.issue("host", "driveline-1")
    foreign = Keys(tmp_path / "theirs").issue("operator", "root")
    overheard = []

    def prove_aloud(statement):
        overheard.append(Proof(honest.certificate.der, honest.sign(statement)))
        return overheard[0]

    async with broker(keys, far) as server:
        await answer_with(server, honest.ca, prove_aloud)
        for answer, reason in [
            (lambda text: Proof(foreign.certificate.der, foreign.sign(text)), "not issued by this cluster"),
            (lambda text: Proof(honest.certificate.der, thief.sign(text)), "not signed with the key"),
            (lambda text: overheard[0], "not signed with the key"),
        ]:
            with pytest.raises(Denied, match=reason):
                await answer_with(server, honest.ca, answer)
        with pytest.raises(Denied, match="expired on"):
            await connect(server, keys.issue("host", "old", lifetime_s=-60))
    assert len(far.links) == 1


@on_uvloop
async def test_accept_decides_by_role(keys):
    def accept(peer):
        return (Recorder(), Note) if peer.role == "broker" else None

    server = await listen("127.0.0.1:0", keys.issue("broker", "broker-1"), accept)
    with pytest.raises(Denied, match="customer ann of korvath is not allowed"):
        await connect(server, keys.issue("customer", "ann"))
    assert not (await connect(server, keys.issue("broker", "broker-2"))).closed
    server.close()


@on_uvloop
async def test_a_stranger_gets_no_message_through_and_little_room(keys):
    far = Recorder()
    async with broker(keys, far) as server:
        for answer, reason in (Note(1), "malformed"), (Proof(bytes(9000), b""), "more than 8192 bytes"):
            with pytest.raises(Unavailable, match=reason):
                await answer_with(server, keys.authority.ca, lambda _, answer=answer: answer)
    assert not far.links and not far.messages


@on_uvloop
async def test_a_stranger_cannot_stay_by_making_noise(keys, monkeypatch):
    monkeypatch.setattr(channel, "HANDSHAKE_LIMIT_S", 0.5)
    async with broker(keys) as server:
        url = f"wss://{server.address}{handshake.PATH}{handshake.PROTOCOL}.{'0' * 32}"
        tls = ssl.create_default_context(cafile=keys.folder / "authority" / "ca.pem")
        transport, _ = await ws_connect(WSListener, url, ssl_context=tls)
        for _ in range(1000):
            transport.send(WSMsgType.BINARY, b"\x04")
            await asyncio.sleep(0.02)
            if transport.is_disconnected:
                break
        assert transport.is_disconnected


@pytest.mark.parametrize("other", [6, 99])  # builds between 0.5.0 and 0.6.0 gave 6 other meanings
@on_uvloop
async def test_another_protocol_is_refused_with_both_numbers(keys, monkeypatch, other):
    monkeypatch.setattr(dialer, "PROTOCOL", other)
    async with broker(keys) as server:
        with pytest.raises(Denied, match=f"protocol {handshake.PROTOCOL} and this program speaks {other}"):
            await connect(server, keys.issue("host", "voltcell-1"))


@on_uvloop
async def test_revoking_closes_open_links_and_a_new_invitation_lets_the_name_back(keys):
    async with broker(keys) as server:
        one, two = (keys.issue("host", f"voltcell-{n}", "voltcell") for n in (1, 2))
        first, second = await connect(server, one), await connect(server, two)
        other = await connect(server, keys.issue("host", "voltcell-1x", "driveline"))
        server.set_revocations([Revocation("voltcell", "voltcell-1", time.time())])
        await first.wait_closed()
        assert "revoked" in first.close_reason and not second.closed
        one.renew(keys.authority.renew(one.certificate, one.next_key()))
        with pytest.raises(Denied, match="were revoked"):
            await connect(server, one)
        again = await connect(server, keys.issue("host", "voltcell-1", "voltcell"))
        server.set_revocations([Revocation("voltcell", None, time.time())])
        await until(lambda: again.closed and second.closed)
        assert not other.closed


@on_uvloop
async def test_certificates_renew_on_connecting_and_on_links_that_stay_open(keys, monkeypatch):
    def days_left(credentials):
        return (Credentials.load(credentials.folder).certificate.expires_unix_s - time.time()) / DAY_S

    monkeypatch.setattr(server_module, "_RENEWAL_PERIOD_S", 0.05)
    own = keys.issue("broker", "broker-1", lifetime_s=DAY_S)
    server = await listen("127.0.0.1:0", own, lambda peer: (Recorder(), Note), authority=keys.authority)
    assert days_left(own) > 364
    old, newer = (keys.issue("host", f"h{days}", lifetime_s=days * DAY_S) for days in (1, 300))
    links = [await connect(server, old), await connect(server, newer)]
    await until(lambda: days_left(old) > 364)
    assert days_left(newer) < 301
    monkeypatch.setattr("convoy.wire.trust.identity.RENEW_WITHIN_S", 310 * DAY_S)
    await until(lambda: days_left(newer) > 364)
    assert not any(link.closed for link in links)
    assert (await connect(server, Credentials.load(old.folder))).peer == own.identity
    server.close()


def test_no_damaged_certificate_is_accepted_as_anyone_else(keys):
    chance, original = random.Random(1), keys.issue("host", "voltcell-1").certificate
    for _ in range(3000):
        der = bytearray(original.der)
        at = chance.randrange(len(der))
        der[at : at + chance.randint(0, 2)] = chance.randbytes(chance.randint(0, 2))
        try:
            assert Certificate(bytes(der), keys.authority.ca).identity == original.identity
        except Denied as error:
            assert "not issued" in str(error)


@pytest.mark.parametrize("name", ["key.pem", "certificate.pem", "ca.pem"])
def test_credentials_that_are_missing_damaged_or_mixed_up_are_refused_by_file(keys, tmp_path, name):
    path = keys.issue("host", "one").folder / name
    assert path.stat().st_mode & 0o077 == 0
    foreign = Keys(tmp_path / "theirs").issue("host", "one").folder / name
    for spoil in path.unlink, lambda: path.write_text("junk"), lambda: foreign.replace(path):
        spoil()
        with pytest.raises(Refused, match=f"^{path.parent}/"):
            Credentials.load(path.parent)
