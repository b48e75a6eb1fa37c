"""A broker that serves a certificate from an authority in the machine's store."""

import asyncio
import socket
import ssl
import subprocess

import pytest
from cryptography.hazmat.primitives.serialization import Encoding
from support.net import Keys, Note, Recorder, broker, on_uvloop, until

from convoy.broker.cluster import config
from convoy.errors import Refused
from convoy.fleet import deploy
from convoy.wire.link import dialer, server
from convoy.wire.link.dialer import dial
from convoy.wire.link.route import Route, split_address
from convoy.wire.link.server import PublicTls
from convoy.wire.trust.identity import CA_FILE, CERTIFICATE_FILE, KEY_FILE, Denied, Identity
from convoy.wire.trust.key_files import read_certificates


@pytest.fixture
def keys(tmp_path):
    return Keys(tmp_path / "cluster")


@pytest.fixture
def web(tmp_path, monkeypatch):
    """Issues certificates that this process's store trusts."""
    authority = Keys(tmp_path / "web").authority
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "web" / "authority" / CA_FILE))
    monkeypatch.setattr(dialer, "_public_addresses", set())
    dialer._public_tls.cache_clear()

    def issue(hostname):
        folder = authority.issue(Identity("broker", "web", "site"), tmp_path / hostname, [hostname]).folder
        return PublicTls(folder / CERTIFICATE_FILE, folder / KEY_FILE)

    yield issue
    dialer._public_tls.cache_clear()


async def reach(keys, listening, role="host"):
    """The certificate that the broker showed."""
    link = await dial("broker-1", listening.address, keys.issue(role, "other"), Recorder(), Note, Route(""))
    shown = link.tls_certificate()
    link.close()
    return shown


def der(public):
    return read_certificates(public.certificate)[0].public_bytes(Encoding.DER)


@on_uvloop
async def test_hosts_check_the_name_and_brokers_reach_each_other_by_any(keys, web):
    async with broker(keys, public=(public := web("127.0.0.1"))) as listening:
        assert await reach(keys, listening) == await reach(keys, listening) == der(public)
    async with broker(keys, public=(public := web("convoy.test"))) as listening:
        with pytest.raises(Denied, match="mismatch"):
            await reach(keys, listening)
        assert await reach(keys, listening, "broker") == der(public)


@pytest.mark.parametrize("role", ["host", "broker"])
@on_uvloop
async def test_a_trusted_certificate_that_the_broker_does_not_vouch_for_is_refused(keys, web, role):
    """So the dialler sees things when someone ends TLS in the middle, and passes the challenge on."""
    async with broker(keys, public=web("127.0.0.1")) as listening:
        listening.public_sha256s.clear()
        with pytest.raises(Denied, match="not the one that the broker serves"):
            await reach(keys, listening, role)


@on_uvloop
async def test_a_public_certificate_does_not_make_another_clusters_broker_ours(keys, web, tmp_path):
    async with broker(Keys(tmp_path / "other"), public=web("127.0.0.1")) as listening:
        with pytest.raises(Denied, match="not issued by this cluster's authority"):
            await reach(keys, listening)


@on_uvloop
async def test_renewed_files_are_picked_up_and_half_renewed_ones_are_not(keys, web, monkeypatch, caplog):
    monkeypatch.setattr(server, "_RENEWAL_PERIOD_S", 0.02)
    async with broker(keys, public=(public := web("127.0.0.1"))) as listening:
        old = der(public)
        public.key.write_bytes(web("convoy.test").key.read_bytes())
        while "must be a certificate chain and its unencrypted key" not in caplog.text:
            assert await reach(keys, listening) == old
        assert await reach(keys, listening) == old
        known = listening.public_sha256s[-1]
        web("127.0.0.1")
        await until(lambda: listening.public_sha256s[-1] != known)
        assert await reach(keys, listening) == der(public) != old


@on_uvloop
async def test_a_certificate_that_is_renewed_with_another_kind_of_key_is_served(keys, web, monkeypatch):
    monkeypatch.setattr(server, "_RENEWAL_PERIOD_S", 0.02)
    async with broker(keys, public=(public := web("127.0.0.1"))) as listening:
        known = listening.public_sha256s[-1]
        files = "-keyout", public.key, "-out", public.certificate
        subprocess.run(
            ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=b", *files], check=True
        )
        await until(lambda: listening.public_sha256s[-1] != known)
        served = await asyncio.to_thread(ssl.get_server_certificate, split_address(listening.address))
        assert ssl.PEM_cert_to_DER_cert(served) == der(public)


@on_uvloop
async def test_the_second_address_of_a_name_is_tried_while_the_first_drops_everything(keys):
    async def vet(host, proxied):
        return ["127.0.0.2", host]

    async with broker(keys) as listening:
        first = "127.0.0.2", split_address(listening.address)[1]
        with socket.create_server(first, backlog=0), socket.create_connection(first):  # its queue is full
            credentials, way = keys.issue("host", "other"), Route("", None, vet)
            link = await dial("broker-1", listening.address, credentials, Recorder(), Note, way)
            assert link.peer.name == "broker-1"
            link.close()


@on_uvloop
async def test_files_that_are_no_pair_stop_the_start(keys, web):
    with pytest.raises(Refused, match=r"certificate\.pem and .*key\.pem must be"):
        async with broker(keys, public=PublicTls(web("a.test").certificate, web("b.test").key)):
            pass


def test_deploy_passes_the_files_on(tmp_path):
    sites = tmp_path / "sites.toml"
    text = 'replicas = 1\n[brokers.a]\naddress = "a.test:443"\ntls = { certificate = "/c.pem", key = "%s" }'
    sites.write_text(text % "/k.pem")
    deploy.write(sites, tmp_path / "out")
    tls = config.load(tmp_path / "out/machines/a/a-1/broker.toml").tls
    assert (str(tls.certificate), str(tls.key)) == ("/c.pem", "/k.pem")
    sites.write_text(text % "k.pem")
    with pytest.raises(Refused, match="key: must be an absolute path"):
        deploy.write(sites, tmp_path / "out")
