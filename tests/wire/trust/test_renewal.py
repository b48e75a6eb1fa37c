"""New keys and intermediates, between one broker's port and those who dial it."""

import shutil
import ssl
from contextlib import asynccontextmanager

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding
from support.net import Keys, Note, Recorder, on_uvloop, until

from convoy.errors import Unavailable
from convoy.wire.link import server as server_module
from convoy.wire.link.dialer import dial
from convoy.wire.link.enrolment import Invitation, join
from convoy.wire.link.route import Route
from convoy.wire.trust import authority, identity
from convoy.wire.trust.authority import INTERMEDIATE_FILE, ROOT_KEY_FILE, Authority
from convoy.wire.trust.handshake import Renew
from convoy.wire.trust.identity import DAY_S, Certificate, Credentials, Denied, new_key, point_of


@pytest.fixture
def keys(tmp_path, monkeypatch):
    """As 0.5.0 left it: no intermediate, and a root whose path length is 0."""
    able = authority._able_to_sign
    monkeypatch.setattr(server_module, "_LOOK_S", 0.02)
    with monkeypatch.context() as early:
        early.setattr(authority, "_able_to_sign", lambda builder, _: able(builder, 0))
        keys = Keys(tmp_path)
    (tmp_path / "authority/ca.pem").write_bytes(keys.authority.ca.public_bytes(Encoding.PEM))
    (tmp_path / "authority" / INTERMEDIATE_FILE).unlink()
    keys.authority = Authority.load(tmp_path / "authority")
    return keys


@asynccontextmanager
async def serving(own, held=None):
    server = await server_module.listen("127.0.0.1:0", own, lambda _: (Recorder(), Note), authority=held)
    try:
        yield server
    finally:
        server.close()


def connect(server, credentials):
    return dial(None, server.address, credentials, Recorder(), Note)


@on_uvloop
async def test_a_running_broker_changes_from_the_root_to_an_intermediate_and_renews_its_links(
    keys, monkeypatch
):
    def strict(*arguments):  # as from Python 3.13 on
        (context := usual(*arguments)).verify_flags |= ssl.VERIFY_X509_STRICT
        return context

    usual = Route.tls
    monkeypatch.setattr(Route, "tls", strict)
    own, host, away = keys.issue("broker", "b"), keys.issue("host", "h"), keys.issue("viewer", "v")
    folder, first, recorded = (
        shutil.copytree(keys.authority.folder, keys.folder / "copy"),
        host.certificate,
        [],
    )
    async with serving(own, Authority.load(folder)) as server:
        server.renewer.record = recorded.append
        links = [await connect(server, host) for _ in range(3)]
        await until(lambda: recorded[-1].has_root)
        new = keys.authority.rotate()
        new.save_for_brokers(folder)
        await until(lambda: host.certificate.number == new.number and own.certificate.record() in recorded)
        saved = Credentials.load(host.folder)
        assert saved.certificate.key != first.key and saved.certificate.holder == first.holder
        assert {key for key in recorded if key.role == "host"} == {first.record(), saved.certificate.record()}
        own.void_before(new.number)
        links += [await connect(server, each) for each in (saved, away)]
        assert not any(link.closed for link in links) and not (folder / ROOT_KEY_FILE).exists()


@on_uvloop
async def test_with_the_first_intermediate_every_ca_pem_gets_a_root_that_allows_it(keys):  # bug 2063
    own, user, ca = keys.issue("broker", "b"), keys.issue("customer", "c"), keys.authority.ca
    for each in keys.authority, own, user:
        (each.folder / "ca.pem").chmod(0o644)
    new = keys.authority.rotate()
    for false in b"text", own.certificate.pem, (new.folder / INTERMEDIATE_FILE).read_bytes():
        user.take_twin(false)
    async with serving(own, new) as server:
        await connect(server, user)
    for each in new, own, user:
        first, twin = x509.load_pem_x509_certificates((each.folder / "ca.pem").read_bytes())
        assert (first, twin.subject, twin.public_key()) == (ca, ca.subject, ca.public_key())
        assert twin.extensions.get_extension_for_class(x509.BasicConstraints).value.path_length == 1
        assert (each.folder / "ca.pem").stat().st_mode & 0o777 == 0o644, "bug 2680"
    assert Credentials.load(user.folder).cluster == user.cluster


@on_uvloop
async def test_a_broker_of_a_void_intermediate_is_believed_by_nobody_who_has_heard_of_that(keys):
    keys.authority = keys.authority.rotate()
    stale = keys.issue("broker", "stale")
    keys.authority = keys.authority.rotate()
    own, host = keys.issue("broker", "b"), keys.issue("host", "h")
    async with serving(own, keys.authority) as server, serving(stale) as other:
        await connect(server, stale)
        await connect(other, host)
        assert stale.certificate.number < own.certificate.number, "no peer renews it"
        own.void_before(keys.authority.number)
        stale.oldest, other.renewer.is_recorded = 1 << 60, lambda _: True
        await connect(other, host)
        await connect(server, host)  # so the word of an earlier intermediate voids no later one
        for listener, dialler in (
            (other, Credentials.load(host.folder)),
            (server, Credentials.load(stale.folder)),
        ):
            with pytest.raises(Unavailable, match=r"broker stale .* was replaced"):
                await connect(listener, dialler)


@on_uvloop
async def test_a_void_intermediate_serves_no_tls_for_another_broker_and_gets_no_token(keys):
    stale = keys.issue("broker", "stale")
    keys.authority = keys.authority.rotate()
    async with serving(keys.issue("broker", "b"), keys.authority) as server, serving(stale) as other:
        await connect(server, stale)
        server._tls = other._tls  # as a relay between the two would look
        with pytest.raises(Denied, match="not the one that the broker serves"):
            await connect(server, keys.issue("host", "h"))
        ca_der, brokers = keys.authority.ca.public_bytes(Encoding.DER), {"stale": other.address}
        invitation = Invitation("host", "a", "token", 1e18, brokers, ca_der, oldest=keys.authority.number)
        with pytest.raises(Unavailable, match="was replaced"):
            await join(invitation, "new", keys.folder / "new", Route())
        assert stale.certificate.number == 0, "no peer renews it"


@on_uvloop
async def test_a_damaged_earlier_or_foreign_intermediate_changes_nothing(keys, caplog):
    path = keys.authority.folder / INTERMEDIATE_FILE
    earlier, foreign = keys.authority.rotate(), Authority.create(keys.folder / "other")
    contents = b"", path.read_bytes(), path.read_bytes()[:400], (foreign.folder / path.name).read_bytes()
    keys.authority = earlier.rotate()
    async with serving(keys.issue("broker", "b"), keys.authority) as server:
        for content in contents:
            caplog.clear()
            identity.write_secret(path, content)
            await until(lambda: "stays as it was" in caplog.text, 5)
            assert server.renewer.authority.number == keys.authority.number


@on_uvloop
async def test_a_renewal_needs_the_present_keys_signature(keys):
    host = keys.issue("host", "h")
    async with serving(keys.issue("broker", "b"), keys.authority) as server:
        link = await connect(server, host)
        signature = host.sign(Renew(b"", point_of(host.next_key())).statement)
        link.send_about_keys(Renew(host.certificate.der, point_of(new_key().public_key()), signature))
        await until(lambda: link.closed, 5)
        assert "not signed with the key" in link.close_reason


def test_neither_the_root_nor_a_party_passes_for_an_intermediate(keys):
    early, ca = keys.issue("broker", "b").certificate.der, keys.authority.ca
    for false in ca.public_bytes(Encoding.DER), early:
        with pytest.raises(Denied):
            identity.intermediate_number(false, ca)
    assert Certificate(early, ca).number == 0


def test_a_renewal_that_is_cut_short_leaves_credentials_that_load(keys, monkeypatch):
    host = keys.issue("host", "h", lifetime_s=DAY_S)
    monkeypatch.setattr(identity, "sync_folder", lambda _: 1 / 0)
    with pytest.raises(ZeroDivisionError):
        keys.authority.renew_if_due(host)
    assert Credentials.load(host.folder).certificate.der == host.certificate.der
